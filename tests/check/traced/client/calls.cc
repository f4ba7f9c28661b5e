// A blocking C++ call that signals interrupt, and whose handler makes a blocking call of its own.

#include <sys/time.h>

#include <array>
#include <csignal>
#include <perdure/perdure.hpp>

namespace {

constexpr int interruptions_max = 3;
perdure_request balance_request;
volatile std::sig_atomic_t interruptions = 0;
volatile std::sig_atomic_t nested_error = 0;

void set_alarm(long microseconds) {
  const itimerval timer{.it_interval = {}, .it_value = {.tv_sec = 0, .tv_usec = microseconds}};
  ::setitimer(ITIMER_REAL, &timer, nullptr);
}

void on_alarm(int /*number*/) {
  perdure_result result{};
  std::array<char, 256> buffer{};
  const int status = perdure_call(&balance_request, &result, buffer.data(), buffer.size());
  if (status != 0 || result.error != 0) nested_error = status != 0 ? -status : result.error;
  // A balance is one number, and a transfer's result is three.
  if (nested_error == 0 && result.number_count != 1) nested_error = EPROTO;
  interruptions = interruptions + 1;
  if (interruptions < interruptions_max) set_alarm(100);
}

}  // namespace

/// Pays one cent. Gives 0 or an errno value, and in `out` the result and the count of signals.
extern "C" int check_transfer(const char* memo, int restart, std::int64_t* out) {
  static const auto ledger = perdure::Ledger::open("ledger-0").value();
  balance_request = {};
  balance_request.handle = ledger.handle().descriptor();
  balance_request.code = PERDURE_OP_BALANCE;
  balance_request.string_count = 1;
  balance_request.strings[0] = {"shop", 4};
  interruptions = 0;

  struct sigaction action{};
  struct sigaction former{};
  action.sa_handler = on_alarm;
  action.sa_flags = restart != 0 ? SA_RESTART : 0;
  ::sigaction(SIGALRM, &action, &former);
  set_alarm(200);
  const auto paid = ledger.transfer("bank", "shop", 1, memo);
  set_alarm(0);
  ::sigaction(SIGALRM, &former, nullptr);

  if (!paid) return paid.error().code;
  const auto [entry, bank, shop] = *paid;
  std::ranges::copy(std::array<std::int64_t, 4>{entry, bank, shop, interruptions}, out);
  return nested_error;
}
