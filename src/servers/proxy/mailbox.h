#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "base/fd.h"
#include "base/id.h"
#include "base/result.h"
#include "base/time.h"
#include "calls/conversation.h"

namespace perdure::servers::proxy {

/// All that a session's thread shares with the server's.
class Mailbox {
 public:
  enum class Stop : std::uint8_t {
    none,
    /// The conversation may start over, here or elsewhere.
    for_now,
    /// No crash can bring the program back to it.
    for_good
  };

  /// `on_news` is called on the session's thread, at each Update and at its end.
  Mailbox(Fd alert, std::function<void()> on_news, ProcessId process = {})
      : alert_(std::move(alert)), on_news_(std::move(on_news)), process_(process) {}

  [[nodiscard]] ProcessId process() const { return process_; }

  // The server's side. Prompts and Updates are encoded.
  void put_prompt(std::string prompt);
  /// EAGAIN if there is none yet, and ESRCH if none will come.
  Result<std::string> take_update();
  void stop(Stop how);
  void cancel_statement();
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  /// A COMMIT of its may yet take effect. After a stop for good, the session ends only once that
  /// is no longer so.
  [[nodiscard]] bool has_open_commit() const { return has_open_commit_ && !has_ended_; }

  // The session's side. Waits fail with ECANCELED once it is told to stop.
  Result<calls::Prompt> await_prompt();
  Result<calls::Prompt> take_turn(const calls::Update& update);
  Result<> sleep(Duration time);
  /// After a stop for good: lets it tidy up, until the next stop.
  void go_on();
  void end();
  void set_has_open_commit(bool has_one) { has_open_commit_ = has_one; }
  [[nodiscard]] Stop stop_order() const { return stop_; }
  [[nodiscard]] bool take_cancel() { return wants_cancel_.exchange(false); }
  /// The program has lately been away, as in a crash, or out of reach. So PostgreSQL's wait for
  /// its next statement may not have been the program's choice.
  [[nodiscard]] bool was_held_up() const { return answers_in_doubt_ > 0; }
  /// How often that has happened.
  [[nodiscard]] std::uint64_t hold_ups() const { return hold_ups_; }
  void on_backend_ready() { answers_in_doubt_ = std::max(answers_in_doubt_ - 1, 0); }
  /// An eventfd, written at each stop and cancel.
  [[nodiscard]] int alert() const { return alert_.get(); }

 private:
  Fd alert_;
  std::function<void()> on_news_;
  ProcessId process_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<std::string> prompt_;
  std::optional<std::string> update_;
  std::atomic<Stop> stop_ = Stop::none;
  std::atomic<bool> wants_cancel_ = false;
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> has_open_commit_ = false;
  /// These two are the session's own.
  int answers_in_doubt_ = 0;
  std::uint64_t hold_ups_ = 0;
};

}  // namespace perdure::servers::proxy
