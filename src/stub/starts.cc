#include "stub/starts.h"

#include <csignal>

#include "perdure/perdure.h"
#include "stub/copy.h"
#include "stub/records.h"

namespace perdure::stub {
namespace {

/// Of CPU time. Linux looks at such a timer only at its ticks, so setting one is cheap.
constexpr std::int64_t timer_ns = 200'000;
constexpr std::int64_t harmless_delay_ns = 500'000;
constexpr std::uint32_t prompt_starts_after_delay = 16;

/// The node would refuse any other.
bool is_acceptable(const perdure_request& request, const StartTerms& terms) {
  const auto handle = static_cast<std::uint32_t>(request.handle);
  return handle < lent_handles_max && (terms.handles[handle / 64] >> handle % 64 & 1) != 0 &&
         request.code != PERDURE_OP_ATTACH && request.code != PERDURE_OP_CLOSE &&
         request.code != PERDURE_OP_END_PROCESS && request.code != PERDURE_OP_STAND_BY &&
         request.number_count <= PERDURE_NUMBERS_MAX &&
         request.string_count <= PERDURE_STRINGS_MAX && request.tag.size <= PERDURE_TAG_MAX;
}

/// What follows a KeptStart.
class Copies {
 public:
  Copies(char* start, std::uint64_t room) : start_(start), room_(room) {}

  /// False if they do not fit, or cannot be read.
  bool add(std::uint64_t address, std::uint64_t size) {
    if (size > room_ - size_ || !copy_carefully(address_of(start_ + size_), address, size)) {
      return false;
    }
    size_ += size;
    return true;
  }

  bool add_and_point_at(perdure_bytes& bytes) {
    const std::uint64_t address = address_of(bytes.data);
    bytes.data = reinterpret_cast<const void*>(size_);
    return add(address, bytes.size);
  }

  bool add_requests(std::uint64_t address, std::uint64_t count, const StartTerms& terms) {
    if (!add(address, count * sizeof(perdure_request))) return false;
    for (std::uint64_t i = 0; i < count; ++i) {
      perdure_request& request = reinterpret_cast<perdure_request*>(start_)[i];
      if (!is_acceptable(request, terms) || !add_and_point_at(request.tag)) return false;
      for (std::uint32_t j = 0; j < request.string_count; ++j) {
        if (!add_and_point_at(request.strings[j])) return false;
      }
    }
    return true;
  }

  [[nodiscard]] std::uint64_t size() const { return size_; }

 private:
  char* start_;
  std::uint64_t room_;
  std::uint64_t size_ = 0;
};

bool set_timer() {
  State& state = shared().state;
  if (__atomic_exchange_n(&state.is_timer_set, 1, __ATOMIC_SEQ_CST) != 0) return true;
  const itimerspec once{.it_value = {0, timer_ns}};
  if (system_call(SYS_timer_settime, start_timer_id, 0, address_of(&once)) == 0) return true;
  state.is_timer_set = 0;
  return false;
}

}  // namespace

void make_start_timer() {
  const sigevent event{.sigev_signo = interrupt_signal, .sigev_notify = SIGEV_SIGNAL};
  int id = 0;
  system_call(SYS_timer_create, CLOCK_THREAD_CPUTIME_ID, address_of(&event), address_of(&id));
}

bool keep_start(mcontext_t& frame) {
  Loan& loan = shared().mailbox.loan;
  State& state = shared().state;
  const greg_t* const registers = frame.gregs;
  const auto count = static_cast<std::uint64_t>(registers[REG_RSI]);
  const std::uint32_t used = loan.start_bytes;
  if (count == 0 || count > loan.start.calls_left || used + sizeof(KeptStart) > start_bytes_max ||
      !has_records(1, start_bytes_max - used)) {
    return false;
  }
  if (state.prompt_starts_left > 0) {
    --state.prompt_starts_left;
    return false;
  }

  auto* const kept = reinterpret_cast<KeptStart*>(next_payload());
  Copies copies(reinterpret_cast<char*>(kept + 1), start_bytes_max - used - sizeof *kept);
  if (!copies.add_requests(registers[REG_RDI], count, loan.start)) return false;
  *kept = {.first_call = loan.start.next_call,
           .rip = static_cast<std::uint64_t>(registers[REG_RIP]),
           .requests = static_cast<std::uint64_t>(registers[REG_RDI]),
           .count = count,
           .calls = static_cast<std::uint64_t>(registers[REG_RDX])};

  // The numbers are stored whole or not at all, as the node would: the first round changes nothing.
  std::int64_t number = 0;
  for (std::uint64_t i = 0; i < count; ++i) {
    const std::uint64_t place = kept->calls + i * sizeof number;
    if (!copy_carefully(place, place, sizeof number)) return false;
  }
  // Before the timer is looked at, since it may go off in between.
  __atomic_store_n(&loan.start_bytes, used + sizeof *kept + copies.size(), __ATOMIC_SEQ_CST);
  if (!set_timer()) {
    loan.start_bytes = used;
    return false;
  }
  for (std::uint64_t i = 0; i < count; ++i) {
    number = loan.start.next_call++;
    copy_carefully(kept->calls + i * sizeof number, address_of(&number), sizeof number);
  }
  loan.start.calls_left -= count;
  add_record(Record::Kind::start, 0, sizeof *kept + copies.size());
  if (used == 0) state.first_start_kept_at = read_host_clock(CLOCK_THREAD_CPUTIME_ID);
  frame.gregs[REG_RAX] = 0;
  return true;
}

void on_starts_handed_over() {
  State& state = shared().state;
  if (read_host_clock(CLOCK_THREAD_CPUTIME_ID) - state.first_start_kept_at > harmless_delay_ns) {
    state.prompt_starts_left = prompt_starts_after_delay;
  }
}

void on_start_timer() {
  shared().state.is_timer_set = 0;
  if (shared().mailbox.loan.start_bytes != 0) shared().mailbox.interrupt_wanted = 1;
}

}  // namespace perdure::stub
