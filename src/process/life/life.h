#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "io/strand_loop.h"
#include "process/checkpoint/checkpointer.h"
#include "process/checkpoint/output_pace.h"
#include "process/checkpoint/restorer.h"
#include "process/claims/holding_check.h"
#include "process/life/logged_outside.h"
#include "process/life/precedence.h"
#include "process/life/weight.h"
#include "process/upgrade/reader_wait.h"

namespace perdure::process {

/// One execution of a process on this node: restore, roll forward, then run, log and checkpoint.
///
/// All that moves it on is one strand's job, `work`, which lets go of the loop whenever it is in
/// the kernel. So the loop may call the rest at any moment, and that rest leaves the kernel alone
/// while the job is running. Inputs are taken one at a time, each once the life has *settled*: it
/// has done all that it could with the one before. A replay meets them in the same states.
///
/// Destroying it kills the program and drops whatever is not yet in the history, as a crash would.
class Life {
 public:
  enum class End : std::uint8_t {
    exited,   ///< Its last checkpoint, which says so, has been appended.
    lost,     ///< Through no fault of the program. Another life may do better.
    unread,   ///< This node could not read its image. A repair may mend that.
    starved,  ///< This node has no descriptors to spare. That may pass.
    stuck,    ///< It diverged, or cannot run here. It must wait for an operator.
    parted,   ///< Its latest checkpoint is at an upgrade point, and nothing follows that.
  };

  struct Events {
    /// The life does nothing more. Posted, so it may destroy the life.
    std::function<void(End, std::string reason)> on_end;
    /// With the size of its new pages and files.
    std::function<void(LogIndex, std::size_t bytes, Instant taken_at)> on_checkpoint_appended;
    /// It has caught up, or has come to want input.
    std::function<void()> on_change;
    /// It has work for the first time since a tick.
    std::function<void()> on_wake;
    std::function<void(std::string)> on_report;
    /// A program that an upgrade has started is about to record its first lasting change.
    std::function<void()> on_first_change;
    /// It is held at an upgrade point, but to end there would lose something.
    std::function<void(std::string_view why)> on_upgrade_obstacle;
    /// It has been weighed, and runs no more until `may_wake` gives true, or `on_admitted`.
    std::function<void()> on_asleep = [] {};
    std::function<bool()> may_wake = [] { return true; };
    /// The most memory that its node could give it, or 0 if that is not known.
    std::uint64_t node_bytes = 0;
    /// A rehearsal has come as far as it can. It is called inside the life's job.
    std::function<void()> on_rehearsed = [] {};
  };

  /// A *rehearsal* is a life on a shard that is not owned. It stops short of the log's last step,
  /// or of its last entry if that is a mark. So it can neither record nor send anything, until
  /// `begin`.
  Life(Facilities& facilities, Uploads& uploads, History& history, Events events,
       bool is_rehearsal = false);
  ~Life();

  // These need a rehearsal.

  void begin(Events events);
  /// History::extend_to may have given it more to replay.
  void follow_history();
  /// It takes over from a life that still runs, so it waits for no other replay, and keeps to that
  /// life's times for checkpoints.
  void expect_planned_move();
  /// It has come as far as it can.
  [[nodiscard]] bool has_reached_end() const { return has_reached_end_; }
  /// The same, or it has stopped; and its kernel is free.
  [[nodiscard]] bool has_rehearsed() const {
    return !strand_.is_running() && (has_stopped_ || has_reached_end_);
  }
  /// It has reached a halt, but the log has output or readings that the program has yet to match.
  [[nodiscard]] bool has_unchecked_halt() const;

  [[nodiscard]] bool has_stopped() const { return has_stopped_; }
  /// As in ReplayBarrier::Place.
  [[nodiscard]] int stages_left() const { return barrier_.stages_left(); }
  [[nodiscard]] bool has_caught_up() const { return outside_.dispatcher() != nullptr; }
  [[nodiscard]] bool is_live() const { return has_caught_up() && !has_stopped_; }
  [[nodiscard]] int host_pid() const;
  [[nodiscard]] const Weight& weight() const { return weight_; }

  /// It counts as only the memory that it has, and must ask before it runs.
  [[nodiscard]] bool is_asleep() const { return sleep_ != Sleep::awake; }
  /// That is because it has given up all the pages that it can.
  [[nodiscard]] bool is_fast_asleep() const { return sleep_ == Sleep::deep; }
  [[nodiscard]] std::uint64_t held_bytes() const {
    return weight_.whole_bytes() - (is_asleep() ? weight_.absent_bytes() : 0);
  }

  // The rest need a live one.

  /// All its threads wait, and it has enough pages to give up.
  [[nodiscard]] bool could_sleep() const;
  /// When the program was last let run.
  [[nodiscard]] Instant ran_at() const { return ran_at_; }
  /// These two do nothing if the program runs first. One that naps keeps its pages, but no longer
  /// claims those that have yet to come back since its last sleep.
  void sleep();
  void nap();
  void on_admitted();

  [[nodiscard]] std::uint64_t resumes() const { return outside_.clocks().resumes().count; }
  /// Set while a file that it maps lacks a page, and its server is away.
  [[nodiscard]] std::optional<PageWait> page_wait() const { return outside_.host().page_wait(); }
  /// Perhaps in a system call, in the kernel or the stub. If that lasts, it can neither halt nor
  /// take a checkpoint until the server is back.
  [[nodiscard]] bool may_be_stuck_on_page() const {
    return (strand_.is_running() || checkpointer_.is_due()) && page_wait();
  }
  [[nodiscard]] std::string waiting_for() const {
    const std::optional<PageWait> wait = page_wait();
    return wait ? wait->server + ", for a mapped file" : outside_.dispatcher()->waiting_for();
  }
  [[nodiscard]] const Dispatcher& dispatcher() const { return *outside_.dispatcher(); }
  [[nodiscard]] LoadedCode loaded_code() const { return outside_.loaded_code(); }
  /// What its queues are to be told if it ends now.
  [[nodiscard]] calls::Parting parting() const { return outside_.parting(); }
  [[nodiscard]] const Takes& takes() const { return outside_.takes(); }
  /// The program has packed some private files at its end.
  [[nodiscard]] bool has_leftovers() {
    return outside_.streams().all().find(outside::leftovers) != nullptr;
  }
  /// The archive of a program that has ended, unless a checkpoint has some of it.
  [[nodiscard]] std::string unsaved_leftovers();
  /// As Kernel::early_status, while an upgrade watches it.
  [[nodiscard]] int early_status() const { return early_status_; }
  [[nodiscard]] bool has_kernel() const { return kernel_ != nullptr; }
  /// Whether it came to that end because this node's CPU or release cannot run it.
  [[nodiscard]] bool is_unfit_here(End end) const {
    if (!is_restored_) return end == End::stuck;
    const kernel::Kernel* last = kernel();
    return last != nullptr && last->state() == kernel::Kernel::State::lost &&
           last->ending().error == ENOTSUP;
  }
  /// Null once the program has ended, and while it is in a slow system call.
  [[nodiscard]] const kernel::Kernel* kernel() const {
    return strand_.is_running() ? nullptr : kernel_.get();
  }
  /// When it last computed, had a timer set, or made a system call.
  [[nodiscard]] Instant stirred_at() const;
  /// It is computing, or waits only for the host's files.
  [[nodiscard]] bool may_be_loading() const {
    if (!kernel_ || !is_settled_) return has_kernel();
    return (settled_state_ != State::blocked && !kernel_->is_dozing()) ||
           outside_.calls().awaits_host();
  }
  [[nodiscard]] bool awaits_host() const { return outside_.calls().awaits_host(); }
  /// The offset in standard input that it waits for.
  [[nodiscard]] std::optional<std::uint64_t> wanted_input() const;
  /// If it `logs_sleep`: its running time, less the host's monotonic clock.
  [[nodiscard]] std::optional<Duration> sleepers_offset() const;
  /// Its running time, if it `logs_sleep` and the log has not had that for a while.
  [[nodiscard]] std::optional<Duration> unlogged_sleep() const;

  void feed(std::string bytes) { outside_.dispatcher()->feed(std::move(bytes)); }
  /// Runs `done` once no crash can undo it. One whose `nonce` it has had is not delivered again.
  void signal(int number, std::uint64_t nonce, Task done);
  /// Runs `done` once a checkpoint of this moment or a later one has been appended.
  void checkpoint(Task done);
  /// Asks for one that nobody waits for.
  void checkpoint_early() { checkpointer_.want(store::Urgency::background); }
  [[nodiscard]] bool has_unsaved_work() const {
    // A checkpoint may wait for that page, which is no sign of overload.
    return checkpointer_.is_pending() && !page_wait();
  }
  /// The program gets no further than its next checkpoint.
  void hold() { is_held_ = true; }
  [[nodiscard]] bool is_held() const { return is_held_; }

  /// Sends what it has recorded to the log, unless it is in the middle of a job.
  void flush() {
    if (!strand_.is_running()) recorder_.flush();
  }
  /// A replay of its log could take over from it.
  [[nodiscard]] bool can_halt() const;
  /// Stops it at its next system call, weighs it, and ends its log with a mark. It then takes no
  /// input until `go_on`. `on_halted` is called inside its job.
  void halt(Task on_halted);
  void go_on();
  [[nodiscard]] bool is_halting() const { return halt_ != Halt::none; }
  [[nodiscard]] bool has_halted() const { return halt_ == Halt::done; }
  void postpone_checkpoints(Duration time) { checkpointer_.postpone(time); }

  [[nodiscard]] const UpgradePoint& upgrade_point() const { return point_; }
  void on_old_program_holds_none() { point_.on_old_program_holds_none(); }
  /// The program is ready to go on, but has used its share of the disks.
  [[nodiscard]] bool waits_for_room() const { return disk_wait_ == DiskWait::room; }
  /// It is ready to go on, and waits for that or for its log, a checkpoint or memory.
  [[nodiscard]] bool is_kept_waiting() const {
    return is_settled_ && settled_state_ == State::ready;
  }
  /// Drops what the history's Retention no longer keeps, and takes up its limit.
  void follow_retention();
  /// Has the program take up the history's limit on memory.
  void follow_memory_limit();
  /// An upgrade has been asked for or withdrawn.
  void on_upgrade_changed();
  /// Call it a few times a second. False if it has done nothing since the last, and needs no more
  /// until `on_wake`, or a jump of the wall clock.
  bool tick();

 private:
  using State = kernel::Kernel::State;
  enum class DiskWait : std::uint8_t { none, credit, room };
  enum class Halt : std::uint8_t { none, asked, done };
  enum class Sleep : std::uint8_t { awake, light, deep };
  enum class Wish : std::uint8_t { none, nap, sleep, awaits_checkpoint, sleep_after_checkpoint };

  /// The shortest that it may hold, or zero.
  [[nodiscard]] Duration lease_term() const;
  void on_restored(Result<Restorer::Restored>& restored);
  void on_live();
  void on_committed(Mark mark);
  void need_checkpoint();
  /// Runs `input` now if the life has settled, and otherwise in its turn.
  void when_settled(Task input);
  /// For a life that has settled.
  void on_event(Entry&& event);
  void on_alarm();
  void on_slice_over();
  void apply(const Entry& event);

  /// There may be something to do: schedules `work`.
  void run();
  /// Moves the process on until it needs the host, the log or the outside world.
  void work();
  /// Settles, and takes any input that waits. False if there was none.
  bool take_input();
  /// False if there is nothing more to do for now.
  bool advance();
  [[nodiscard]] bool is_at_last_logged_step() const;
  void find_end_of_log();
  void on_reached_end();
  /// It is asked to halt, and a mark would show all that it has done.
  [[nodiscard]] bool is_at_halt() const;
  void finish_halt();
  /// A planned move waits for its next job.
  [[nodiscard]] bool holds_up_a_move() const;
  /// The same as `run`, ahead of its neighbours if it does.
  void run_for_move();
  /// Takes a process that has replayed the log of release 0.1.0 to today's emulation.
  void convert();
  bool advance_program();
  void halt_if_restless();
  void rest();
  /// Notes it if the program must wait for its Allowance.
  [[nodiscard]] bool must_wait_for_disk();
  void wind_up();
  /// What is due a few times a second while the program runs.
  void check_on_program();
  /// A timer must not start over after a crash, and nor must the time since a restart. The log is
  /// all that shows until when a lock on a host's file was held. A paused time of day would lag by
  /// any time that the log lacks.
  [[nodiscard]] bool logs_sleep() const {
    return outside_.clocks().alarm() || holds_host_locks_ || outside_.calls().has_long_wait() ||
           history_.failures_in_a_row() > 0 || history_.spec().clock() == outside::Spec::PAUSED;
  }
  /// Replies come while the program does not run, and faster than it is weighed.
  [[nodiscard]] bool have_replies_piled_up() const;
  /// Parks a program that holds more of the host's memory than it may.
  void weigh();

  /// Falls asleep, if it has been asked to.
  void follow_sleep();
  void give_up_pages(bool has_fresh_checkpoint);
  /// The last word before the program runs. It is then awake.
  [[nodiscard]] bool may_run();
  void refill_if_long_awake();
  /// So that a resume brings back no pages that it has done without.
  void describe_sleep(Checkpoint& checkpoint) const;

  /// Holds a program that is at its upgrade point, and ends the life there.
  void follow_upgrade();
  /// The point is true of every thread and child, and only the outside has work left to do.
  [[nodiscard]] bool can_stop_for_upgrade();
  /// Why an upgrade from here would lose something, or null.
  [[nodiscard]] const char* upgrade_obstacle() const;
  void request_parting_checkpoint();
  void on_peer_stalled();
  void on_parting_checkpoint();
  /// After a checkpoint at the point, for a program that has not counted its messages.
  void check_holdings();

  void arm_alarm();
  void arm_preemption();
  void stop(End end, std::string reason);

  Facilities& facilities_;
  History& history_;
  io::Strand strand_{*facilities_.scheduler, [this] { work(); }};
  Precedence precedence_{strand_};
  /// The kernel's loop, which outlasts it.
  std::unique_ptr<io::StrandLoop> kernel_loop_ =
      std::make_unique<io::StrandLoop>(facilities_.loop, strand_);
  /// Null until it is restored, and once the program has ended.
  std::unique_ptr<kernel::Kernel> kernel_;

  bool is_restored_ = false;
  bool is_settled_ = false;
  /// The kernel's, when the life last settled.
  State settled_state_ = State::blocked;
  /// `run` was called since `advance` last began.
  bool has_news_ = false;
  bool has_worked_since_tick_ = false;
  bool has_stopped_ = false;
  bool is_held_ = false;
  /// The running thread has had its time, and is being interrupted.
  bool is_slice_over_ = false;
  DiskWait disk_wait_ = DiskWait::none;
  bool is_rehearsal_;
  ReplayBarrier::Place barrier_{facilities_.replays, [this] { run(); },
                                [this] { return lease_term(); }};
  /// The step of the log's last entry, until it may take that.
  std::optional<std::uint64_t> last_logged_step_;
  bool ends_with_mark_ = false;
  bool has_reached_end_ = false;
  bool is_moving_in_ = false;
  Halt halt_ = Halt::none;
  Task on_halted_;
  /// The step after which it last let the program run.
  std::optional<std::uint64_t> proceeded_at_step_;
  /// As in Restorer::Restored, until it is live.
  Fd trace_;
  /// The first step since it last rested.
  std::optional<Instant> restless_since_;
  /// The alarm has rung, and waits for the life to settle.
  bool is_alarm_due_ = false;
  /// So does a `follow_retention`.
  bool is_retention_due_ = false;
  /// The program has run since it was last weighed.
  bool is_unweighed_ = history_.is_asleep();
  Sleep sleep_ = is_unweighed_ ? Sleep::deep : Sleep::awake;
  Wish wish_ = Wish::none;
  Instant ran_at_ = facilities_.loop.now();
  /// Set while it is brought only the pages that it touches.
  std::optional<Instant> woke_at_ =
      history_.pages_on_demand() ? std::optional(ran_at_) : std::nullopt;
  Instant stirred_at_ = facilities_.loop.now();
  /// Of the last `check_on_program`.
  Instant checked_at_;
  /// The running time that `alarm_` is set for.
  std::optional<Duration> armed_alarm_;
  io::Timer alarm_{facilities_.loop, [this] { on_alarm(); }};
  io::Timer slice_{facilities_.loop, [this] { on_slice_over(); }};

  Events events_;
  /// The kernel refers to it, and may be built after this life has gone.
  std::shared_ptr<const outside::Spec> spec_;
  Recorder recorder_;
  LoggedOutside outside_;
  UpgradePoint& point_ = outside_.upgrade_point();
  Checkpointer checkpointer_;
  LockKeeper& lock_keeper_ = outside_.lock_keeper();
  OutputPace pace_{facilities_.loop, [this] { checkpointer_.request(); }};
  Weight weight_;
  /// Those that it had yet to collect when it was last weighed.
  std::uint64_t weighed_reply_bytes_ = 0;
  /// Operators' commands that wait for the life to settle.
  std::vector<Task> inputs_;
  /// How the program ended. The life goes on until its last writes are answered.
  std::optional<Standing> ending_;
  /// These three are as the kernel last gave them.
  int early_status_ = 0;
  mutable int host_pid_ = 0;
  bool holds_host_locks_ = false;
  std::optional<HoldingCheck> holding_check_;
  ReaderWait reader_wait_{facilities_.loop, [this] { run(); }};
  /// Runs while it is held at its point for a peer on the network.
  io::Timer peer_wait_{facilities_.loop, [this] { on_peer_stalled(); }};
  Lifetime lifetime_;
};

}  // namespace perdure::process
