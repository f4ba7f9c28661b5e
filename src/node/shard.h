#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <string>

#include "node/idle_processes.h"
#include "node/rehearsal.h"
#include "node/upgrades.h"
#include "process/history/history_reader.h"

namespace perdure::node {

/// The processes of a shard that this node owns. Destroying it kills them, as a crash would.
///
/// Its periodic work visits only those that are *awake*. The rest are idle until something happens.
class Shard {
 public:
  /// Resumes every process in the log, from where `rehearsed` has got to if it can.
  static Result<std::unique_ptr<Shard>> open(process::Facilities& facilities, Admission& admission,
                                             ShardId id, Ballot ballot, process::HistoryReader log,
                                             std::unique_ptr<Shard> rehearsed = nullptr);
  /// For a shard that this node does not own: see Rehearsal. The result is only good for `open`.
  static std::unique_ptr<Shard> rehearse(process::Facilities& facilities, Admission& admission,
                                         ShardId id, process::HistoryReader log);

  /// Until it is opened.
  [[nodiscard]] Rehearsal& rehearsal() { return rehearsal_.value(); }
  [[nodiscard]] process::ShardLog& log() { return log_; }
  [[nodiscard]] process::Uploads& uploads() { return uploads_; }
  [[nodiscard]] process::Notes& notes() { return notes_; }
  [[nodiscard]] Upgrades& upgrades() { return upgrades_; }
  /// By name, the removed ones too.
  [[nodiscard]] const std::map<std::string, Process*>& named() const { return named_; }
  /// Also those that have lost their names.
  [[nodiscard]] auto all() const {
    return std::views::transform(processes_, [](const auto& entry) { return entry.second.get(); });
  }
  [[nodiscard]] const std::vector<Process*>& awake() const { return awake_; }
  /// Wakes it. First takes any step of its upgrade or restart that is due, so that no command meets
  /// one half done.
  [[nodiscard]] Process* find(const std::string& name);

  /// Null once it is gone. It may have lost its name.
  [[nodiscard]] Process* with_id(ProcessId id) const;

  /// It is here, or was until lately.
  [[nodiscard]] bool has_had(ProcessId id) const;
  /// Whether `has_had` could miss a process with this History::asked_at, if that is not 0.
  [[nodiscard]] bool may_have_forgotten(process::LogIndex asked_at) const;

  /// Looks after a process that is in the log. Of two with one name, the later generation has it.
  void adopt(std::unique_ptr<process::History> history);
  void give_name_to(Process& process) { named_.at(process.history().spec().name()) = &process; }
  /// Starts a process whose executable the shard holds. Any earlier one of that name has ended,
  /// and passes on its journals.
  void create(ProcessId id, process::Base base);

  /// Puts a new process in the place of an ended one. `base` is from History::restarted.
  void restart(ProcessId id, process::Base base);

  /// At each tick, `listener` gets the names of the awake processes that are new or do not run. A
  /// process stays awake for some seconds after any change.
  void on_unsettled(std::function<void(const std::string&)> listener) {
    on_unsettled_ = std::move(listener);
  }

  /// It is being stopped or handed over, so nothing should be started.
  [[nodiscard]] bool is_quiesced() const { return is_stopping_ || is_leaving_; }
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }
  /// Stops each process at a fresh checkpoint. Call it again until it says that all are at rest,
  /// and all is committed.
  [[nodiscard]] bool quiesce();
  /// Undoes that, but for what a hand-over has stopped too.
  void carry_on();
  /// A Departure is stopping its processes. Once that is over, those that have no life get one.
  void set_leaving(bool is_leaving);

  /// What its processes have lately held and spent. Empty while they may still be settling in.
  [[nodiscard]] std::optional<store::Resources> use() const;
  [[nodiscard]] remote::Tally tally();
  /// The names of the processes whose output and journals have nearly filled their limit.
  [[nodiscard]] const std::map<ProcessId, std::string>& near_disk_limit() const {
    return near_disk_limit_;
  }
  /// Keeps the log from `index` on, and so the blobs that it names, for as long as the Hold lasts.
  Hold keep_from(process::LogIndex index);

  /// Called a few times a second.
  void tick();

 private:
  Shard(process::Facilities& facilities, Admission& admission, ShardId id);

  void inherit(Inheritance inheritance);
  /// Takes any step of an upgrade that is due, or restarts a process that has failed.
  void review(const std::string& name);
  void on_wake(ProcessId id);
  /// The wall clock or the disks' room has changed in a way that concerns every process.
  [[nodiscard]] bool take_general_change(Instant now);
  void log_sleepers(Instant now);
  void forget_gone();
  /// Wakes those idle processes that `carry_forward` should copy, a batch at a time. False if some
  /// are left.
  bool wake_old(process::LogIndex too_old, process::LogIndex sweep_before);
  [[nodiscard]] bool awaits_turn(const Process& process) const;
  [[nodiscard]] bool is_cheap_to_inherit(const Process& process) const;
  void reclaim();
  /// Has the store erase what purged processes have left, once the log is trimmed past it.
  void erase_purged();
  /// Copies to the end of the log the processes that need anything before either index, if they
  /// fit. Only `too_old` spares those whose checkpoints wait their turn.
  bool carry_forward(process::LogIndex too_old, process::LogIndex sweep_before);

  process::Facilities& facilities_;
  Admission& admission_;
  process::ShardLog log_;
  process::Uploads uploads_;
  process::Notes notes_{log_};
  /// Until it is opened.
  std::optional<Rehearsal> rehearsal_;
  Upgrades upgrades_{*this};
  std::map<ProcessId, std::unique_ptr<Process>> processes_;
  std::map<std::string, Process*> named_;
  std::vector<Process*> awake_;
  IdleProcesses idle_;
  std::function<void(const std::string&)> on_unsettled_ = [](const std::string&) {};
  bool is_stopping_ = false;
  bool is_leaving_ = false;
  /// The IDs and origins of those that have gone: the latest, and as many before them. A command
  /// whose reply was lost must not start one again.
  std::array<std::set<ProcessId>, 2> gone_;
  /// ShardLog::gone_through, as it was when each of those was begun.
  std::array<process::LogIndex, 2> gone_before_;
  /// When the log last had the running times of the idle sleepers.
  Instant sleepers_logged_at_;
  /// Those that have woken since, which the log still takes to follow the clock.
  std::map<ProcessId, Duration> woken_sleepers_;
  /// As of the last general change: the wall clock less the steady one, and Room::is_tight.
  Duration wall_offset_{};
  bool is_room_tight_ = false;

  /// Finding who is stuck is dearer than counting states, so it is done seldom, and not in a
  /// resume.
  Instant stuck_counted_at_ = facilities_.loop.now();
  std::uint32_t stuck_ = 0;
  std::uint32_t crash_looping_ = 0;
  std::map<ProcessId, std::string> near_disk_limit_;

  Instant reclaimed_at_;
  /// The last record of an earlier owner. Nothing can be trimmed while any of those is needed.
  process::LogIndex inherited_;
  /// How far the log had come at each of the latest reclaims, not counting what they appended.
  std::deque<process::LogIndex> progress_;
  process::LogIndex carried_through_;
  /// ShardRoom::all_garbage_bytes, when idle processes were last carried forward.
  std::optional<std::uint64_t> garbage_at_carry_;
  process::LogIndex kept_from_;
  /// The next reclaim is to trim the log this far, without waiting for checkpoints.
  process::LogIndex sweep_before_;
  bool is_erasure_due_ = false;
  /// The purged processes that the store has been told of.
  std::set<ProcessId> erasing_;

  std::multiset<process::LogIndex> wanted_;
};

}  // namespace perdure::node
