#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "node/admission.h"
#include "node/checkpoint_age.h"
#include "node/exit_cleanup.h"
#include "node/process_memory.h"
#include "node/rehearsal.h"
#include "node/restarts.h"
#include "node/room_wait.h"
#include "node/watchers.h"
#include "process/life/life.h"
#include "process/targets/published_port.h"
#include "remote/remote.pb.h"

namespace perdure::node {

class Upgrades;

/// Looks after one process of an owned shard: gives it a life, another when the host takes that
/// one, and does what operators ask. What it appends is uncommitted until the caller confirms it.
class Process {
 public:
  /// It starts awake. `on_wake` runs when something happens to one that has been let `rest`.
  Process(process::Facilities& facilities, process::Uploads& uploads, Admission& admission,
          Upgrades& upgrades, Inheritance inheritance, Task on_wake);

  [[nodiscard]] process::History& history() const { return *history_; }
  [[nodiscard]] process::Standing::State state() const { return history_->standing().state(); }
  [[nodiscard]] bool has_ended() const { return state() >= process::Standing::ENDED; }
  /// The state that no crash can take back.
  [[nodiscard]] process::Standing::State saved_state() const { return saved_state_; }
  /// Nothing is left of it, here or on any server.
  [[nodiscard]] bool is_gone() const;
  [[nodiscard]] bool has_run() const;
  /// Null unless it is running and has caught up.
  [[nodiscard]] process::Life* live() const;

  /// As Life::stages_left, or 0 if it has no life.
  [[nodiscard]] int stages_left() const { return life_ ? life_->stages_left() : 0; }

  // What watching/process_status.h shows.

  [[nodiscard]] process::Facilities& facilities() const { return facilities_; }
  [[nodiscard]] const process::Life* life() const { return life_.get(); }
  [[nodiscard]] const CheckpointAge& checkpoint_age() const { return checkpoint_age_; }
  [[nodiscard]] const Restarts& restarts() const { return restarts_; }
  [[nodiscard]] const RoomWait& room_wait() const { return room_wait_; }
  /// Null unless it has `--publish`, and is running or resuming.
  [[nodiscard]] const process::PublishedPort* published() const { return published_.get(); }
  /// Null unless it waits for memory.
  [[nodiscard]] const MemoryRoom::Claim* refused_claim() const { return memory_.refused(); }
  [[nodiscard]] const std::vector<std::string>& reports() const { return reports_; }
  [[nodiscard]] Instant feeder_seen_at() const { return feeder_seen_at_; }
  /// It has been told to stop at a checkpoint, and has had no life since.
  [[nodiscard]] std::optional<Instant> stopping_since() const { return stopping_since_; }

  /// Runs `watcher` once, after the next change or a few seconds.
  void watch(Task watcher) { watchers_.add(std::move(watcher)); }
  /// A command that could give it standard input has just asked after it.
  void note_feeder() { active_at_ = feeder_seen_at_ = facilities_.loop.now(); }

  /// Ends it soon, whatever its state.
  void kill(std::string_view why = "by a command");
  [[nodiscard]] bool is_killed() const { return is_killed_; }
  /// Ends it at once, as if by SIGKILL, whatever its state. Its private files are kept.
  void end_with_leftovers(std::string reason = {});
  /// Stops it at a fresh checkpoint, until `resume`. One that has yet to replay its log cannot take
  /// one, so ask again after each change.
  void pause();
  /// Also retries a parked one.
  void resume();
  /// Of one that has ended: drops its output, and with `purge` its journals too.
  void remove(bool purge) { cleanup_.remove(purge); }
  /// In place of its `--memory`.
  void limit_memory(std::uint64_t bytes);
  /// Changes the limits that `change` sets.
  void retain(const outside::Retention& change);
  /// Stops it at a fresh checkpoint, but lets the next owner run it.
  void quiesce();
  /// The same, but one whose checkpoint waits for room goes on waiting.
  void stop_for_next_owner();
  /// Has the log say how much memory it holds, if its checkpoint is far off.
  void log_weight() { memory_.log_weight(); }
  /// Another program will take its name once it has ended, so its memory is kept for that one.
  void expect_replacement() { is_being_replaced_ = true; }
  [[nodiscard]] bool is_being_replaced() const { return is_being_replaced_; }
  /// What it has kept for the next program of its name, or null.
  [[nodiscard]] std::unique_ptr<MemoryRoom::Claim> bequeath_memory() {
    return has_ended() || !life_ ? memory_.bequeath() : nullptr;
  }
  /// Undoes either stop, once any checkpoint that it began is done.
  void carry_on();
  /// It has no life, and no checkpoint on its way.
  [[nodiscard]] bool is_at_rest() const { return !life_ && !cleanup_.is_ending(); }

  /// Ends it at once, as if by SIGKILL, and drops its private files.
  void end_without_life(std::string reason = {});
  /// The same for a program that has changed nothing, so its messages go back uncounted.
  void end_unchanged(std::string reason);
  /// Gives a life to one that has none, once a quorum has confirmed all that is appended. It takes
  /// back what its failed successor has kept of its memory.
  void restart(Process& successor);
  /// If it waits to hear what it holds at its upgrade point, the old program runs again instead.
  void turn_back_from_point();
  [[nodiscard]] ExitCleanup& remains() { return cleanup_; }
  [[nodiscard]] const ExitCleanup& remains() const { return cleanup_; }
  void report(std::string text);
  void note_event(std::string_view kind, std::string_view text) const;

  /// It has stopped at its upgrade point, and is kept in case its successor fails.
  [[nodiscard]] bool is_dormant() const { return history_->is_at(process::Upgrade::REACHED); }

  /// It cannot go on, or take a checkpoint, until there is more room on its shard's disks. That is
  /// unlikely to pass by itself.
  [[nodiscard]] bool is_long_without_room() const;
  [[nodiscard]] bool is_unsealed() const { return cleanup_.is_unsealed(); }
  /// Fails if its journals need blobs before `remove` can keep them.
  [[nodiscard]] Result<> check_journals_are_sealed() const {
    return cleanup_.check_journals_are_sealed();
  }

  /// Called a few times a second while it is awake.
  void tick(Instant now);
  /// For long enough, no tick has found anything going on.
  [[nodiscard]] bool is_idle(Instant now) const;
  /// It will have no ticks until it wakes.
  void rest();
  /// Call it before any command.
  void wake();

 private:
  void start();
  void start_if_idle();
  void apply_to_start();
  [[nodiscard]] ProcessMemory::Events memory_events();
  /// If not, it starts once it has.
  [[nodiscard]] bool has_memory();
  [[nodiscard]] bool keeps_memory() const;
  void evict(MemoryRoom::Eviction why);
  void begin_life(std::unique_ptr<process::Life> rehearsed = nullptr);
  [[nodiscard]] process::Life::Events life_events();
  void begin_life_if_still_owner();
  void drop_life();
  /// A killed program has more time for as long as the archive of its leftovers grows.
  void await_end(std::uint64_t archived_bytes);
  /// Nothing if only a replay can tell.
  [[nodiscard]] std::optional<Leftovers> leftovers_at_hand();
  /// `leftovers` names the private files that it leaves.
  void on_life_parted(const std::string& leftovers);
  void ask_what_it_holds(const std::set<std::string>& servers, const std::string& leftovers);
  /// `may_hold_more` is of messages that its checkpoint has not counted.
  void reach_point(const std::string& leftovers, bool may_hold_more);
  /// Parks it, unless another member of its shard takes that over by then.
  void pass_on(std::string reason, Instant until);
  void on_life_ended(process::Life::End end, std::string reason);
  void on_checkpoint_appended(process::LogIndex index, std::size_t bytes, Instant at);
  void stop_at_checkpoint(Task done);
  void on_stopped();
  void stand(process::Standing::State state, std::string reason);
  void start_once_confirmed();
  void follow_state();
  void follow_publication();
  void follow_retention();
  void follow_room(Instant now);
  void on_life_changed();

  process::Facilities& facilities_;
  process::Uploads& uploads_;
  Admission& admission_;
  Upgrades& upgrades_;
  std::unique_ptr<process::History> history_;
  std::unique_ptr<process::PublishedPort> published_;
  std::unique_ptr<process::Life> life_;
  /// As of the latest append.
  process::Standing::State appended_state_ = state();
  process::Standing::State saved_state_ = state();
  bool is_awake_ = true;
  bool is_quiesced_ = false;
  /// Its life began before this node owned the shard.
  bool was_rehearsed_ = false;
  /// A resume withdraws a pause that is still waiting for its checkpoint.
  bool is_pause_wanted_ = false;
  bool is_killed_ = false;
  bool is_being_replaced_ = false;
  /// The last tick that found something going on.
  Instant active_at_;
  Watchers watchers_{facilities_.loop};
  CheckpointAge checkpoint_age_{history_->checkpoint(), facilities_.loop};
  RoomWait room_wait_;
  ExitCleanup cleanup_{facilities_, uploads_, admission_.memory(), *history_};
  Restarts restarts_;

  Instant feeder_seen_at_;
  std::optional<Instant> stopping_since_;
  /// Set while it waits to begin a life, or to hear what it holds at its upgrade point.
  Hold retry_;
  std::weak_ptr<process::HoldingCheck> holding_check_;
  /// The same question, once the upgrade has gone on without an answer.
  Hold late_holding_check_;
  /// Its place among the starts, until its first checkpoint.
  Hold place_;
  ProcessMemory memory_{facilities_.loop, admission_.memory(), *history_, memory_events()};
  Hold kill_deadline_;
  /// Ends the pause before a restart.
  Hold back_off_;
  /// Wakes it when its Retention next drops something.
  Hold expiry_;
  Task on_wake_;
  std::vector<std::string> reports_;
  Lifetime lifetime_;
};

}  // namespace perdure::node
