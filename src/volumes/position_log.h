#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "volumes/lease_clock.h"
#include "volumes/shard_link.h"

namespace perdure::volumes {

/// One incarnation of a server.
struct Start {
  std::string name;
  VolumeId volume;
  /// Its first, which is synced.
  names::Position position;
  /// Where the incarnation before it ended.
  names::Position previous;
  /// The last commit that its data knows the shard to have logged. A mere start does not count.
  std::uint64_t confirmed = 0;
  /// Its data has been copied since it last served, so only the shard can show that it is current.
  bool is_copy = false;
};

/// What to tell the operator of a Reply with `log_is_at`.
[[nodiscard]] std::string explain_being_ahead(const std::string& name, std::uint64_t confirmed,
                                              std::uint64_t log_is_at);
/// The same for one with `cannot_judge_copy`.
[[nodiscard]] std::string explain_being_a_copy(const std::string& name);

/// A server's end of its volume's shard. The server sends no reply until this allows it, so no
/// client sees a position that a later start may lack, or a state that a successor has changed.
class PositionLog {
 public:
  /// None may destroy it.
  struct Events {
    /// Is this position on the server's lineage? If not, nothing more happens.
    std::function<bool(const names::Position&)> on_lineage;
    /// The start is committed, and no earlier incarnation answers any more.
    std::function<void()> on_started;
    /// Until then, now and then: why not.
    std::function<void(const std::string& reason)> on_waiting;
    /// `allows` may have become true.
    std::function<void()> on_progress;
    /// The volume is retired or ahead of the log, or another incarnation has taken over.
    std::function<void(const Error&)> on_refused;
  };

  PositionLog(io::Loop& loop, io::Network& network, std::shared_ptr<const Layout> layout,
              Start start, Events events);

  /// Has the shard log the start. Until then it only finds the owner.
  void begin();
  /// Asks the shard for whatever `allows` lacks for a reply that is made now, on that synced
  /// commit. Returns the time.
  Instant prepare_reply(std::uint64_t commit);
  [[nodiscard]] bool allows(std::uint64_t commit, Instant made_at) const {
    return commit <= confirmed_.commit && made_at < confirmed_.asked_at + lease;
  }
  /// As in Start.
  [[nodiscard]] std::uint64_t confirmed() const {
    return confirmed_.commit > start_.position.commit() ? confirmed_.commit : start_.confirmed;
  }
  /// Why replies have waited for over a few seconds. Empty if none has.
  [[nodiscard]] std::string trouble() const;

 private:
  struct Question {
    std::uint64_t number = 0;
    std::uint64_t commit = 0;
    Instant asked_at = Instant::min();
  };

  void ask();
  void on_reply(const Reply& reply);
  void on_logged(const names::Position& logged);
  void refuse(const std::string& reason);
  void complain();

  io::Loop& loop_;
  LeaseClock clock_{loop_};
  Start start_;
  Events events_;
  bool has_begun_ = false;
  bool has_started_ = false;
  bool is_refused_ = false;
  /// The latest that was asked, and that was answered. Those between are in `open_`.
  Question asked_;
  Question confirmed_;
  std::deque<Question> open_;
  Instant waiting_since_;
  ShardLink link_;
  io::Timer complaint_{loop_, [this] { complain(); }};
};

using OpenPositionLog = std::function<std::unique_ptr<PositionLog>(Start, PositionLog::Events)>;

}  // namespace perdure::volumes
