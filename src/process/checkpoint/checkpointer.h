#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "kernel/kernel.h"
#include "process/checkpoint/burst_watch.h"
#include "process/checkpoint/schedule.h"
#include "process/life/logged_outside.h"

namespace perdure::process {

/// Takes one life's checkpoints, one at a time. It says when one is due, and the life brings the
/// program to rest for it. One that nobody waits for is due only once the node has room for it.
class Checkpointer {
 public:
  struct Events {
    /// One may have become due, or the one before has ceased to hold things up.
    std::function<void()> on_change;
    /// With the size of its new pages and files.
    std::function<void(LogIndex, std::size_t bytes, Instant taken_at)> on_appended;
    /// The one that `take_last` began has been appended.
    std::function<void()> on_last_appended;
    std::function<void(std::string reason)> on_failure;
    /// As last weighed, or 0 if this life has not been.
    std::function<std::uint64_t()> resident_bytes;
  };

  Checkpointer(Facilities& facilities, History& history, Recorder& recorder, LoggedOutside& outside,
               Events events)
      : facilities_(facilities),
        history_(history),
        recorder_(recorder),
        outside_(outside),
        events_(std::move(events)) {}

  /// The replay has ended. All the rest come after this.
  void start();
  /// Right after that, for a life that takes over from one that ran until just now: its first
  /// checkpoint is due an interval after that one's last.
  void keep_earlier_times();
  /// For so long, it begins none that nobody waits for.
  void postpone(Duration time);
  /// Drops the checkpoint that is being written.
  void abandon();

  /// For one that nobody waits for. `urgency` holds only if the node has room to spare.
  void want(store::Urgency urgency);
  void request();
  /// Runs `done` once a checkpoint of this moment or a later one has been appended.
  void request(Task done);
  /// The same, for one that may be the last before the memory goes. Where no other replica could
  /// mend it, it is read back, and what has rotted is stored again.
  void request_sound(Task done);

  /// The program is about to execute.
  void on_proceed() { has_run_since_last_ = has_run_since_tick_ = true; }
  [[nodiscard]] bool has_run_since_last() const { return has_run_since_last_; }
  /// Called a few times a second.
  void tick(const kernel::Kernel& kernel);
  /// One that waits for disk space must not hold up its neighbours'. Called as often.
  void give_up_turn_if_blocked() {
    if (writer_ && history_.allowance().is_blocked()) turn_.reset();
  }
  /// Shortcuts, and the dead pages that they excuse, go only at checkpoints. So an idle program has
  /// a few once the room is tight. Called as often.
  void give_back_space_if_tight();
  /// A resumed life's first one waits for the end of its node's rush. Called as often.
  void follow_rush();
  /// Sets the timer for the next one, if there will be anything new to save.
  void arm();

  /// One is being written, or will be.
  [[nodiscard]] bool is_pending() const {
    return timer_ || wanted_ || is_requested_ || is_writing();
  }
  [[nodiscard]] bool is_due() const;
  /// It is due by the queue, where others wait for it.
  [[nodiscard]] bool has_turn() const { return !is_writing() && turn_ && turn_->has_come(); }
  [[nodiscard]] bool is_writing() const { return writer_ || is_copying_; }
  /// The program must not execute, since its pages are being copied off the loop.
  [[nodiscard]] bool holds_program() const { return is_copying_ && held_since_; }

  /// One is due, and the program is not executing. If there is much to copy, this only starts on
  /// that, and the checkpoint becomes due again. It lets go of the loop while it uses the kernel.
  void take(kernel::Kernel& kernel);
  /// One is due, and the program has ended with writes outstanding.
  void take(const Standing& ending);
  /// Nothing is left of the process but its streams.
  void take_last(const Standing& ending);

 private:
  [[nodiscard]] Duration interval() const {
    return Duration(history_.spec().checkpoint_interval_ns());
  }
  void wait_until_due();
  void queue_if_wanted();
  [[nodiscard]] io::Worker& packer_for(std::size_t bytes) const;
  [[nodiscard]] std::optional<CheckpointStages::Stage> stage() const;
  void on_change();
  void tell_if_slow(const CheckpointStages::Waits& waits);
  void tell_of_excess(std::size_t packed_bytes);
  [[nodiscard]] store::Urgency choose_urgency(const Standing& standing) const;
  void on_appended(LogIndex index, std::size_t bytes, Instant taken_at);
  void give_way_to_bulk(Duration took);
  /// False if the rest is quick enough for a pause.
  bool start_copying(kernel::Kernel& kernel, bool is_computing);
  [[nodiscard]] bool is_abandoned() const;
  void read_back(Task done);
  [[nodiscard]] std::set<BlobId> find_lost_blobs() const;
  void add_lost_chunks(CheckpointWriter::Draft& draft) const;
  /// Copies from the image what shows whether a command is a repeat.
  void tell_commands(const Image& image, Checkpoint& checkpoint) const;
  void save_outside(Image image, CheckpointWriter::Draft& draft);
  void write(CheckpointWriter::Draft draft);

  Facilities& facilities_;
  History& history_;
  Recorder& recorder_;
  LoggedOutside& outside_;
  Events events_;

  CheckpointStages::Place place_{facilities_.meters.checkpoint_stages, facilities_.loop};
  std::optional<Schedule> schedule_;
  RedoBudget::Share redo_{facilities_.redo, interval(), facilities_.loop.random()};
  BurstWatch bursts_{interval()};
  /// The next one is for the budget, and stands in for the periodic one.
  bool is_over_budget_ = false;
  std::unique_ptr<CheckpointWriter> writer_;
  std::vector<Task> awaiting_;
  /// These two are of the next one.
  bool is_requested_ = false;
  std::optional<store::Urgency> wanted_;
  /// Of the one that is being written, or else of the next.
  std::optional<CheckpointQueue::Turn> turn_;
  /// Since when there has been something for the next one to save.
  std::optional<Instant> changed_at_;
  /// At the last `follow_rush`, of those that should be answered at once.
  std::optional<CallId> oldest_call_;
  std::size_t last_bytes_ = 256 << 10;
  bool has_told_of_excess_ = false;
  bool is_abandoned_ = false;
  bool is_copying_ = false;
  int copy_rounds_ = 0;
  /// How many more it takes to tidy the blobs that shortcuts have bypassed.
  int tidyings_owed_ = 0;
  std::optional<Instant> held_since_;
  /// The longest yet for this checkpoint.
  Duration pause_{};
  bool has_run_since_last_ = false;
  bool has_run_since_tick_ = false;
  Hold timer_;
  /// While it is set, one that is requested waits.
  Hold rest_;
  Hold postponement_;
  Lifetime lifetime_;
};

}  // namespace perdure::process
