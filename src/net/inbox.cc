#include "net/inbox.h"

#include <sys/eventfd.h>

#include "base/invariant.h"

namespace perdure::net {

Inbox::Inbox(Poller& poller) : bell_(::eventfd(0, EFD_CLOEXEC)), watch_(poller, [] {}) {
  INVARIANT(watch_.start(bell_.get(), EPOLLIN | EPOLLET));
}

void Inbox::post(Letter letter) {
  std::unique_lock lock(mutex_);
  posted_.push_back(std::move(letter));
  const State was = state_.exchange(State::has_mail);
  lock.unlock();
  if (was == State::asleep) ::eventfd_write(bell_.get(), 1);
}

void Inbox::withdraw(const void* sender) {
  collect();
  // They are destroyed once the queue is in order again, since one may own another sender.
  std::vector<Letter> withdrawn;
  for (std::size_t left = collected_.size(); left > 0; --left) {
    Letter letter = collected_.pop();
    if (letter.sender == sender) {
      withdrawn.push_back(std::move(letter));
    } else {
      collected_.push(std::move(letter));
    }
  }
}

bool Inbox::may_sleep() {
  State expected = State::awake;
  return collected_.empty() && state_.compare_exchange_strong(expected, State::asleep);
}

void Inbox::collect() {
  State found = State::asleep;
  if (state_.compare_exchange_strong(found, State::awake) || found == State::awake) return;
  const std::scoped_lock lock(mutex_);
  for (Letter& letter : posted_) collected_.push(std::move(letter));
  posted_.clear();
  state_ = State::awake;
}

void Inbox::run_next() { collected_.pop().task(); }

}  // namespace perdure::net
