#include "tests/kernel/timed_outside.h"

#include <algorithm>

namespace perdure::testing {

bool TimedOutside::pass_time() {
  std::optional<Duration> next = wake_at_;
  for (const auto& [call, at] : timeouts_) {
    if (at > running_) next = std::min(at, next.value_or(at));
  }
  if (!next || *next <= running_) return false;
  running_ = *next;
  return true;
}

outside::LoanTerms TimedOutside::lend() {
  outside::LoanTerms terms = lend_clocks();
  terms.is_live = terms.is_awaited = ends_turns;
  if (turn_ends.contains(step + 1)) terms.turn_end = &turn_ends.at(step + 1);
  return terms;
}

outside::LoanTerms TimedOutside::lend_clocks() {
  if (lending == Lending::never || std::exchange(lent_at_step_, step) == step) return {};
  if (lending == Lending::from_log) {
    return log.contains(step) ? outside::LoanTerms{.replay = log.at(step).values}
                              : outside::LoanTerms{};
  }
  offset_ = running_ - std::chrono::steady_clock::now().time_since_epoch();
  return {.offsets = {{.running = offset_, .boot = offset_}},
          .doze_until = running_ + 1h,
          .next_call = CallId{calls_started() + 1}};
}

void TimedOutside::take_readings(std::span<const stub::Note> readings, bool, std::string_view) {
  lent_at_step_ = step;
  if (lending == Lending::afresh) {
    const Duration now = std::chrono::steady_clock::now().time_since_epoch() + offset_;
    log[step] = {{readings.begin(), readings.end()}, std::max(running_, now)};
  }
  running_ = log.at(step).running;
}

outside::Clocks TimedOutside::read_clocks() {
  running_ += 1us;
  return last_clocks();
}

outside::Clocks TimedOutside::last_clocks() const {
  const Duration boot = running_ + resumes_so_far.away;
  return {running_, boot, 1'700'000'000s + boot, hidden};
}

Result<CallId> TimedOutside::attach(std::string_view server, std::string_view folder) {
  if (!server.starts_with("storage-")) return fail(EACCES);
  return FakeOutside::attach(server, folder);
}

Result<CallId> TimedOutside::call(HandleId handle, const calls::Operation& operation) {
  if (operation.code() == echo) {
    return start(handle, [this, operation] {
      ++echoes;
      outside::Answer answer;
      *answer.outcome.mutable_numbers() = operation.numbers();
      *answer.outcome.mutable_strings() = operation.strings();
      return answer;
    });
  }
  if (operation.code() != hang) return FakeOutside::call(handle, operation);
  const CallId call = start(handle, [] {
    outside::Answer answer;
    answer.outcome.set_error(ECANCELED);
    return answer;
  });
  hanging_.insert(call);
  return call;
}

const outside::Answer* TimedOutside::answer(CallId call) const {
  return hanging_.contains(call) ? nullptr : FakeOutside::answer(call);
}

void TimedOutside::set_timeout(CallId call, Duration allowance) {
  timeouts_[call] = running_ + allowance;
}

bool TimedOutside::timed_out(CallId call) const {
  return timeouts_.contains(call) && timeouts_.at(call) <= running_;
}

bool TimedOutside::withdraw_timeout(CallId call) {
  if (outdated_timeouts == 0 || !timed_out(call) || answer(call) != nullptr) return false;
  --outdated_timeouts;
  set_timeout(call, 1s);
  return true;
}

std::span<const CallId> TimedOutside::take_news() {
  const std::span<const CallId> answered = FakeOutside::take_news();
  all_news_.assign(answered.begin(), answered.end());
  for (const CallId call : std::exchange(cancelled_, {})) all_news_.push_back(call);
  for (const auto& [call, at] : timeouts_) {
    if (at <= running_) all_news_.push_back(call);
  }
  return all_news_;
}

void TimedOutside::cancel(CallId call) {
  // Answers appear only between steps.
  forget(start({}, [this, call] {
    hanging_.erase(call);
    cancelled_.push_back(call);
    return outside::Answer{};
  }));
}

void TimedOutside::forget(CallId call) {
  timeouts_.erase(call);
  FakeOutside::forget(call);
}

}  // namespace perdure::testing
