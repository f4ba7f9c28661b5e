#include "servers/proxy/mailbox.h"

#include <sys/eventfd.h>

#include "servers/proxy/wire.h"

namespace perdure::servers::proxy {

void Mailbox::put_prompt(std::string prompt) {
  {
    const std::scoped_lock lock(mutex_);
    prompt_ = std::move(prompt);
  }
  changed_.notify_one();
}

Result<std::string> Mailbox::take_update() {
  const std::scoped_lock lock(mutex_);
  if (!update_) return fail(has_ended_ ? ESRCH : EAGAIN);
  return *std::exchange(update_, std::nullopt);
}

void Mailbox::stop(Stop how) {
  const std::scoped_lock lock(mutex_);
  stop_ = how;
  changed_.notify_one();
  ::eventfd_write(alert_.get(), 1);
}

void Mailbox::cancel_statement() {
  wants_cancel_ = true;
  ::eventfd_write(alert_.get(), 1);
}

Result<calls::Prompt> Mailbox::await_prompt() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return prompt_ || stop_ != Stop::none; });
  if (stop_ != Stop::none) return fail(ECANCELED);
  const std::string encoded = *std::exchange(prompt_, std::nullopt);
  lock.unlock();
  calls::Prompt prompt;
  if (!prompt.ParseFromString(encoded)) return fail(EBADMSG);
  return prompt;
}

Result<calls::Prompt> Mailbox::take_turn(const calls::Update& update) {
  std::string encoded = update.SerializeAsString();
  {
    const std::scoped_lock lock(mutex_);
    update_ = std::move(encoded);
  }
  on_news_();
  const auto asked = std::chrono::steady_clock::now();
  calls::Prompt prompt = TRY(await_prompt());
  const auto delay =
      std::chrono::steady_clock::now() - asked - std::chrono::nanoseconds(prompt.pause_ns());
  const bool is_untimed = update.wish() == calls::Update::INPUT && !prompt.has_pause_ns();
  if ((update.wish() == calls::Update::INPUT && prompt.input().empty()) ||
      (!is_untimed && delay > 100ms)) {
    ++hold_ups_;
    // One ReadyForQuery may have been sent before the delay.
    answers_in_doubt_ = 2;
  }
  return prompt;
}

Result<> Mailbox::sleep(Duration time) {
  std::unique_lock lock(mutex_);
  if (changed_.wait_for(lock, time, [&] { return stop_ != Stop::none; })) return fail(ECANCELED);
  return {};
}

void Mailbox::go_on() {
  Stop expected = Stop::for_good;
  stop_.compare_exchange_strong(expected, Stop::none);
}

void Mailbox::end() {
  has_ended_ = true;
  on_news_();
}

}  // namespace perdure::servers::proxy
