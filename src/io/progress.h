#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "io/network.h"
#include "io/timer.h"

/// Silence is measured in bytes, since a message may take any time to cross a slow link.
namespace perdure::io {

/// A link tells of progress this often, for as long as bytes keep coming.
inline constexpr Duration progress_period = 100ms;

/// For the implementations of Link: when the receiver of a long message tells its own user, and
/// when it sends a *receipt*, by which the other end tells the sender. The far kernel's
/// acknowledgements would not do, because that of a frozen program sends them too.
class ProgressPace {
 public:
  struct Due {
    bool report = false;
    bool receipt = false;
  };

  /// Bytes have come that leave a message unfinished.
  [[nodiscard]] Due on_part(Instant now) {
    const Due due{.report = now >= next_report_,
                  .receipt = now >= owed_since_.value_or(now) + progress_period};
    if (due.report) next_report_ = now + progress_period;
    if (due.receipt || !owed_since_) owed_since_ = now;
    return due;
  }
  /// A message has come in one go, so the link is quick or idle, and needs no receipts.
  void on_whole() { owed_since_.reset(); }

 private:
  Instant next_report_;
  std::optional<Instant> owed_since_;
};

/// For the users of a Link: a wait for the other end, which runs out only after `limit` with no
/// progress. It has the rules of life of a Timer.
class SilenceLimit {
 public:
  SilenceLimit(Loop& loop, Duration limit, Task on_silence)
      : limit_(limit), timer_(loop, std::move(on_silence)) {}

  /// Begins it afresh.
  void start() { timer_.set_after(limit_); }
  void stop() { timer_.cancel(); }
  void on_progress() {
    if (timer_.is_set()) start();
  }
  /// For Link::Events::on_progress. This must outlive the link.
  [[nodiscard]] std::function<void(Progress)> listener() {
    return [this](Progress) { on_progress(); };
  }

 private:
  Duration limit_;
  Timer timer_;
};

}  // namespace perdure::io
