#include "stub/doze.h"

#include <linux/futex.h>
#include <poll.h>

#include <cerrno>
#include <optional>

#include "perdure/abi.h"
#include "perdure/perdure.h"
#include "stub/copy.h"
#include "stub/records.h"

namespace perdure::stub {
namespace {

constexpr std::int64_t forever = INT64_MAX;
/// A longer time is the node's business, and so cannot overflow here.
constexpr std::int64_t seconds_max = 1LL << 32;

struct Wait {
  /// A length, or else a running time.
  std::int64_t time = 0;
  bool is_length = false;
  /// At its end.
  std::int64_t result = 0;
};

template <typename T>
bool read_from(std::uint64_t address, T& value) {
  return copy_carefully(address_of(&value), address, sizeof value);
}

std::optional<Wait> wait_given_at(std::uint64_t address, bool is_length, std::int64_t result = 0) {
  timespec time{};
  if (address == 0 || !read_from(address, time) || time.tv_sec < 0 || time.tv_sec > seconds_max ||
      time.tv_nsec < 0 || time.tv_nsec >= nanoseconds_in_second) {
    return std::nullopt;
  }
  return Wait{time.tv_sec * nanoseconds_in_second + time.tv_nsec, is_length, result};
}

std::optional<Wait> wait_of_ms(greg_t argument) {
  const auto milliseconds = static_cast<std::int32_t>(argument);
  if (milliseconds < 0) return std::nullopt;
  return Wait{milliseconds * (nanoseconds_in_second / 1000), true};
}

std::optional<Wait> decode(int number, const greg_t* registers) {
  const auto first = static_cast<std::int32_t>(registers[REG_RDI]);
  const auto second = static_cast<std::int32_t>(registers[REG_RSI]);
  switch (number) {
    case PERDURE_SYS_COLLECT:
      return Wait{registers[REG_R8] < 0 ? forever : registers[REG_R8]};
    case SYS_nanosleep:
      return wait_given_at(registers[REG_RDI], true);
    case SYS_clock_nanosleep:
      if (first != CLOCK_MONOTONIC && (first != CLOCK_REALTIME || second != 0)) return std::nullopt;
      return wait_given_at(registers[REG_RDX], (second & TIMER_ABSTIME) == 0);
    case SYS_futex: {
      const int command = second & ~FUTEX_PRIVATE_FLAG;
      const bool has_bits = static_cast<std::uint32_t>(registers[REG_R9]) != 0;
      if (command != FUTEX_WAIT && (command != FUTEX_WAIT_BITSET || !has_bits)) return std::nullopt;
      return wait_given_at(registers[REG_R10], command == FUTEX_WAIT, -ETIMEDOUT);
    }
    case SYS_poll:
      return wait_of_ms(registers[REG_RDX]);
    case SYS_epoll_pwait:
      return registers[REG_R8] == 0 ? wait_of_ms(registers[REG_R10]) : std::nullopt;
    case SYS_epoll_wait:
      return wait_of_ms(registers[REG_R10]);
    default:
      return std::nullopt;
  }
}

/// Fills in the part of State that tells one poll from another. False if it is none, or too large.
bool describe_poll(int number, const greg_t* registers, State& state) {
  if (number != SYS_poll && number != SYS_epoll_wait && number != SYS_epoll_pwait) return false;
  const std::uint64_t size =
      number == SYS_poll ? static_cast<std::uint32_t>(registers[REG_RSI]) * sizeof(pollfd) : 0;
  for (std::uint64_t& word : state.idle_descriptors) word = 0;
  if (size > sizeof state.idle_descriptors ||
      !copy_carefully(address_of(state.idle_descriptors), registers[REG_RDI], size)) {
    return false;
  }
  state.idle_poll[0] = number;
  state.idle_poll[1] = registers[REG_RDI];
  state.idle_poll[2] = registers[REG_RSI];
  state.idle_poll[3] = number == SYS_poll ? 0 : registers[REG_RDX];
  return true;
}

template <std::size_t Size>
bool are_equal(const std::uint64_t (&one)[Size], const std::uint64_t (&other)[Size]) {
  for (std::size_t i = 0; i < Size; ++i) {
    if (one[i] != other[i]) return false;
  }
  return true;
}

bool repeats_idle_poll(int number, const greg_t* registers) {
  const State& before = shared().state;
  State now;
  return describe_poll(number, registers, now) && are_equal(now.idle_poll, before.idle_poll) &&
         are_equal(now.idle_descriptors, before.idle_descriptors);
}

/// So that only its time will need changing.
bool is_current_and_writable(std::uint64_t status_at, const DozeTerms& terms) {
  perdure_status status{};
  return read_from(status_at, status) && status.resumes == terms.resumes &&
         status.away_ns == terms.away_ns &&
         copy_carefully(status_at, address_of(&status), sizeof status);
}

/// Whether the node would have the call wait.
bool must_wait(int number, const greg_t* registers, const DozeTerms& terms) {
  switch (number) {
    case PERDURE_SYS_COLLECT:
      return terms.may_collect != 0 &&
             (registers[REG_R9] == 0 || is_current_and_writable(registers[REG_R9], terms));
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
      return true;
    case SYS_futex: {
      std::uint32_t word = 0;
      return registers[REG_RDI] % sizeof word == 0 && read_from(registers[REG_RDI], word) &&
             word == static_cast<std::uint32_t>(registers[REG_RDX]);
    }
    default:
      return terms.may_repeat_poll != 0 && repeats_idle_poll(number, registers);
  }
}

bool change_turn(std::uint32_t from, std::uint32_t to) {
  return __atomic_compare_exchange_n(&shared().mailbox.turn, &from, to, false, __ATOMIC_SEQ_CST,
                                     __ATOMIC_SEQ_CST);
}

/// False once `until` has come, by the host's monotonic clock.
bool wait_while_turn_is(std::uint32_t turn, const timespec* until) {
  std::uint32_t& word = shared().mailbox.turn;
  while (__atomic_load_n(&word, __ATOMIC_ACQUIRE) == turn) {
    const long result = system_call(SYS_futex, address_of(&word), FUTEX_WAIT_BITSET, turn,
                                    address_of(until), 0, FUTEX_BITSET_MATCH_ANY);
    if (result == -ETIMEDOUT) return false;
    if (result != -EAGAIN && result != -EINTR) require(Step::talk_to_node, result);
  }
  return true;
}

Doze sleep_until(std::int64_t host_time) {
  shared().mailbox.has_dozed = 1;
  if (!change_turn(may_doze, dozing)) return Doze::refused;
  const timespec until{host_time / nanoseconds_in_second, host_time % nanoseconds_in_second};
  if (host_time > 0) wait_while_turn_is(dozing, &until);
  if (change_turn(dozing, may_doze)) return Doze::over;
  wait_while_turn_is(nodes_turn, nullptr);
  return Doze::roused;
}

/// Notes when a length of time began, and when any wait ended.
Doze sit_out(int number, const greg_t* registers, const Wait& wait) {
  Mailbox& mailbox = shared().mailbox;
  Loan& loan = mailbox.loan;
  // What the stub holds would wait with it.
  if (loan.start_bytes != 0 || loan.output_bytes != 0 || !has_records(2) ||
      __atomic_load_n(&mailbox.turn, __ATOMIC_RELAXED) != may_doze ||
      !must_wait(number, registers, loan.doze)) {
    return Doze::refused;
  }
  const std::int64_t offset = loan.offsets[static_cast<std::size_t>(Clock::running)];
  const auto now = [&] { return read_host_clock(CLOCK_MONOTONIC) + offset; };
  const std::int64_t began_at = wait.is_length ? now() : 0;
  const std::int64_t deadline = began_at + wait.time;
  const bool is_too_long = deadline >= loan.doze.until;
  // A result usually ends that one long before its deadline.
  if (is_too_long && number != PERDURE_SYS_COLLECT) return Doze::refused;
  if (wait.is_length) mailbox.wait_began_at = add_note(began_at);

  const std::int64_t end = is_too_long ? loan.doze.until : deadline;
  const Doze doze = sleep_until(wait.time == 0 ? 0 : end - offset);
  if (doze != Doze::over) return doze;
  if (is_too_long) return Doze::refused;
  add_note(number == PERDURE_SYS_COLLECT ? now() : deadline);
  return Doze::over;
}

Doze replay(const Wait& wait) {
  if (wait.is_length) shared().mailbox.wait_began_at = take_note();
  if (!has_records(1)) return Doze::refused;
  take_note();
  return Doze::over;
}

}  // namespace

Doze try_to_doze(int number, mcontext_t& frame) {
  if (!has_records(1)) return Doze::refused;
  const std::optional<Wait> wait = decode(number, frame.gregs);
  if (!wait) return Doze::refused;
  const Doze doze = is_replaying() ? replay(*wait) : sit_out(number, frame.gregs, *wait);
  if (doze != Doze::over) return doze;

  if (number == PERDURE_SYS_COLLECT && frame.gregs[REG_R9] != 0) {
    copy_carefully(frame.gregs[REG_R9] + offsetof(perdure_status, running_ns),
                   address_of(&(&next_record() - 1)->value), sizeof(std::int64_t));
  }
  frame.gregs[REG_RAX] = wait->result;
  return Doze::over;
}

void note_idle_poll(int number, const mcontext_t& frame, const Registers& resumed) {
  const bool has_found_nothing = resumed.rax == 0 &&
                                 resumed.rip == static_cast<std::uint64_t>(frame.gregs[REG_RIP]) &&
                                 resumed.rsp == static_cast<std::uint64_t>(frame.gregs[REG_RSP]);
  if (has_found_nothing) describe_poll(number, frame.gregs, shared().state);
}

}  // namespace perdure::stub
