#pragma once

#include <set>

#include "io/timer.h"
#include "node/answer_wait.h"
#include "node/shard.h"

namespace perdure::node {

/// The giver's side of a planned move, whose other side is a Heir. See docs/design/placement.md.
///
/// The processes run on while the heir replays their log, in rounds. Once a round is short they
/// halt, and the shard is let go when the heir has replayed that too. A process that the heir
/// cannot follow is *saved* beforehand: it stops at a checkpoint. Nothing here is needed after a
/// crash.
class Departure {
 public:
  /// `done` is as in store::Owner::on_hand_over.
  Departure(process::Facilities& facilities, Shard& shard, Task done);

  /// For when the move has been given up.
  void let_all_run();

 private:
  enum class Stage : std::uint8_t {
    resting,    ///< Until the next round.
    following,  ///< The heir replays the log so far.
    preparing,  ///< Those to be saved take a checkpoint as they run, to leave little for the last.
    saving,
    halting,
    halted,  ///< The heir replays the last of the log.
    over,
  };

  void enter(Stage stage);
  void look();
  [[nodiscard]] bool is_overdue();
  /// One that has for a while been unable to stop.
  [[nodiscard]] const Process* find_stuck();
  void begin_round();
  void ask(Stage stage);
  void on_answer(std::string_view bytes);
  /// Fails if the move must be given up.
  [[nodiscard]] Result<> take_up(const HeirsAnswer::Trouble& trouble);
  void after_round(Duration lag);
  void after_last_round();
  [[nodiscard]] bool awaits_outside();
  void postpone_checkpoints();
  /// Each start would be more for the heir to catch up with.
  void hold_starts();

  [[nodiscard]] bool is_chosen(const Process& process) const;
  /// Some that are chosen have yet to stop.
  [[nodiscard]] bool has_unsaved() const;
  void begin_saving();
  void save_chosen();
  /// Those that use outside servers do not run on while others are saved.
  void halt_clients();
  /// True once no process can add to its log.
  [[nodiscard]] bool halt_all();
  [[nodiscard]] bool can_halt(const Process& process);
  void call_off_halt();
  void release_halted();
  void give_up(std::string reason);

  [[nodiscard]] Duration in_stage() const { return facilities_.loop.now() - entered_at_; }

  process::Facilities& facilities_;
  Shard& shard_;
  ShardId id_ = shard_.log().shard();
  Task done_;
  /// Otherwise this node is drained, or cannot stay the owner.
  bool may_keep_ = facilities_.store.may_keep(id_);
  bool is_offer_ = facilities_.store.is_offered(id_);
  Stage stage_ = Stage::resting;
  Instant entered_at_;
  /// Moved on by the time that it waits for outside servers.
  Instant began_at_ = facilities_.loop.now();
  /// Set while it waits for those, which it does just before it first stops a process.
  std::optional<AnswerWait> outside_;
  Instant outside_seen_at_;
  Duration outside_waited_{};
  std::optional<Instant> postponed_at_;
  std::optional<Instant> stuck_since_;
  /// The log's end at the last question.
  process::LogIndex asked_;
  int rounds_ = 0;
  Duration last_round_{};

  /// Those that move by checkpoint.
  std::set<ProcessId> chosen_;
  bool has_saved_ = false;
  /// It lasts until each of those of `preparing` has been appended, or its life has ended.
  std::weak_ptr<bool> early_checkpoints_;
  /// The CPU time of those that were still computing when they were asked to halt.
  std::map<ProcessId, Duration> cpu_at_halt_;
  std::optional<Instant> halted_at_;
  int halted_rounds_ = 0;

  io::Deferred look_{facilities_.loop, [this] { look(); }};
  io::Timer timer_{facilities_.loop, [this] { look(); }};
  Lifetime lifetime_;
};

}  // namespace perdure::node
