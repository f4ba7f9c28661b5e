#pragma once

#include <functional>
#include <optional>
#include <string>

#include "outside/outside.h"
#include "process/life/image.pb.h"
#include "process/log/recorder.h"

namespace perdure::process {

/// This thread's entry for that kind, to spare each an allocation. It still has its last content,
/// so set every field of the kind.
[[nodiscard]] Entry& reused_entry(Entry::KindCase kind);

/// A life's inputs: first those in the log, then fresh ones, which it records. It keeps the clocks,
/// since each entry sets them, and notices when a replay goes another way than the log.
///
/// A parallel process cannot be replayed, so none of its entries reaches the log. Whatever waits
/// for one waits for a checkpoint instead.
class Tape {
 public:
  struct Events {
    /// The process has started or been resumed, in the log or just now.
    std::function<void(const Entry&)> on_resumed;
    /// The log is used up, and the resume has been recorded. It may come inside a step.
    std::function<void()> on_live;
  };

  Tape(io::Loop& loop, const History& history, Recorder& recorder, Events events);

  /// Starts at a checkpoint's position, with the history's batches still to come.
  void restore(Position position);
  /// The history may have gained batches since then.
  void on_history_extended();

  /// False for a parallel process.
  [[nodiscard]] bool is_logged() const { return is_logged_; }
  [[nodiscard]] const Position& position() const { return position_; }
  /// Running time as of the last entry, with no outage in it under any clock.
  [[nodiscard]] Duration time_up() const {
    return Duration(position_.running_ns()) - away_under(outside::Spec::WALL);
  }
  /// How far CLOCK_BOOTTIME is ahead of running time.
  [[nodiscard]] Duration boot_lead() const {
    return away_under(outside::Spec::SUSPEND) + Duration(position_.earlier_away_ns());
  }
  /// How far CLOCK_REALTIME is behind the host's.
  [[nodiscard]] Duration wall_lag() const { return away_under(outside::Spec::PAUSED); }
  [[nodiscard]] bool is_live() const { return live_since_.has_value(); }
  [[nodiscard]] bool has_entries() const { return next_entry_ < entries_.size(); }
  /// Why the replay cannot go on. From then on nothing is read or recorded.
  [[nodiscard]] const std::optional<std::string>& divergence() const { return divergence_; }
  /// While live.
  [[nodiscard]] Duration running_now() const { return loop_.now() - *live_since_; }
  /// Of the shard's RetentionClock.
  [[nodiscard]] Duration retention_time() const { return history_.log().clock().at(loop_.now()); }
  /// Running time, less the host's monotonic clock.
  [[nodiscard]] Duration running_offset() const { return -live_since_->time_since_epoch(); }

  void begin_step(std::uint64_t trap_fingerprint);
  /// Between steps: all that is left of the log is a mark, and the replay agrees with that.
  [[nodiscard]] bool is_at_last_mark();
  /// Passes any resumes that come next in the log, and goes live at its end. True if it did either.
  bool catch_up();

  /// Inside a step: the logged entry, or else a new one that `fill` gives its kind. Null after a
  /// divergence. The entry lasts until the next call.
  template <typename Fill>
  const Entry* observe(Entry::KindCase kind, std::uint64_t fingerprint, Fill fill) {
    if (!is_live()) catch_up();
    if (!is_live() || divergence_) return replay(kind, fingerprint);
    Entry& entry = reused_entry(kind);
    entry.set_fingerprint(fingerprint);
    fill(entry);
    return &record(entry);
  }
  /// Inside a step, where there is a choice of kinds to `observe`: whether the log has that one.
  [[nodiscard]] bool comes_next(Entry::KindCase kind) const {
    return has_entries() && peek().kind_case() == kind;
  }
  /// Between steps: the next logged event, if it came before the next step.
  const Entry* next_event() { return has_entries() ? take_event() : nullptr; }
  /// Between steps, once their events are taken: the first entry of the next, if it has any.
  [[nodiscard]] const Entry* foresee_step() const {
    return has_entries() && peek().step() == position_.step() + 1 ? &peek() : nullptr;
  }
  [[nodiscard]] bool is_awaited() const { return recorder_.was_hurried_lately(); }
  /// While live and between steps. It stamps the event with the step and the clocks.
  const Entry& record(Entry& event);

  void diverge(std::string_view how);

 private:
  [[nodiscard]] Duration away_under(outside::Spec::Clock clock) const {
    return Duration(clock_ == clock ? position_.away_ns() : 0);
  }
  [[nodiscard]] const Entry& peek() const { return entries_[next_entry_]; }
  const Entry* replay(Entry::KindCase kind, std::uint64_t fingerprint);
  const Entry* take_event();
  void load_batch();
  const Entry* take();
  void pass(const Entry& entry);
  void go_live();

  io::Loop& loop_;
  Recorder& recorder_;
  Position position_;
  /// The instant at which running time would have been zero, had the process never been away.
  std::optional<Instant> live_since_;
  bool is_logged_;
  outside::Spec::Clock clock_;
  /// The batch that is being replayed, and the place in it.
  int next_entry_ = 0;
  google::protobuf::RepeatedPtrField<Entry> entries_;
  std::optional<std::string> divergence_;

  const History& history_;
  Events events_;
  /// Among the history's batches.
  std::size_t next_batch_ = 0;
  /// The entry last taken from those.
  Entry taken_;
};

}  // namespace perdure::process
