#include "servers/storage/files/job.h"

#include <algorithm>
#include <future>

#include "base/invariant.h"

namespace perdure::servers::storage {

Job::~Job() {
  wait();
  state_ = State::ending;
  state_.notify_all();
}

void Job::start(Work work) {
  INVARIANT(state_ == State::idle);
  work_ = std::move(work);
  is_awaited_ = false;
  state_ = State::running;
  if (!thread_.joinable()) thread_ = std::jthread([this] { run(); });
  state_.notify_all();
}

void Job::run() {
  for (State seen = state_; seen != State::ending; seen = state_) {
    if (seen != State::running) {
      state_.wait(seen);
      continue;
    }
    outcome_ = std::exchange(work_, {})();
    state_ = State::done;
    state_.notify_all();
    if (is_awaited_) wake_();
  }
}

void Job::wake_when_done() {
  is_awaited_ = true;
  if (is_done()) wake_();
}

Result<> Job::take() {
  INVARIANT(is_started());
  wait();
  state_ = State::idle;
  return std::move(outcome_);
}

Result<> run_side_by_side(std::size_t from, std::size_t to, std::size_t per_thread,
                          const std::function<Result<>(std::size_t)>& work) {
  std::future<Result<>> others;
  if (to - from > per_thread) {
    others =
        std::async(std::launch::async, run_side_by_side, from + per_thread, to, per_thread, work);
  }
  for (std::size_t index = from; index < std::min(to, from + per_thread); ++index) TRY(work(index));
  return others.valid() ? others.get() : Result<>();
}

}  // namespace perdure::servers::storage
