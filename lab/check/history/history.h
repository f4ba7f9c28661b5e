#pragma once

// The evidence, joined up: each process's tree of steps, its calls, and their effects.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lab/check/evidence/evidence.h"
#include "lab/check/history/faults.h"

namespace perdure::lab::check {

/// One step, however many lives took it. A process's steps form a tree: a restore goes back to an
/// earlier one, and then either repeats the same steps or branches off.
struct Node {
  static constexpr std::uint32_t none = UINT32_MAX;

  const trace::Step* step = nullptr;
  /// The state hash after its inputs.
  std::uint64_t state = 0;
  /// It was first traced no sooner than this, which is `seen` unless its stamp was late.
  Time not_before = 0;
  /// When it was first traced, and by which life.
  Time seen = 0;
  std::uint32_t life = 0;
  std::uint32_t parent = none;
  /// It leads to the process's last step.
  bool surviving = false;
  /// Set only on lost steps: it, or a step after it, changed a server's data or a journal.
  bool exposed = false;
};

struct Life {
  const TracedLife* traced = nullptr;
  /// The index in Process::nodes of each message's step.
  std::vector<std::uint32_t> nodes;
  /// When it began to take new steps: at its opening for a first life, and otherwise when it
  /// learned of its resume, or `never`.
  Time caught_up = never;
  /// The widest span in which its running time can have passed.
  Span running;
  /// The place among its messages of the step in which it learned of its resume.
  std::optional<std::size_t> resume = std::nullopt;
  /// It was opened as a rehearsal while the process still ran on a sound machine, as for a move.
  bool is_follower = false;
  /// From when it was the process's own life. That is its opening, or a follower's adoption.
  Time began = 0;

  /// It started from the state before this step.
  [[nodiscard]] std::uint32_t first_step() const { return traced->messages.front().step->number; }
};

struct Effect;

struct Call {
  const trace::Issue* issue = nullptr;
  const Node* issued_in = nullptr;
  /// Null if it never ended. A timeout is not an outcome.
  const trace::Outcome* outcome = nullptr;
  const Node* answered_in = nullptr;
  /// Its first row in an audit table, if any.
  const Effect* effect = nullptr;
  /// In real time.
  Time due = 0;
  /// It was in flight at a crash of its process or server, or in a checkpoint that was restored.
  bool caught = false;

  [[nodiscard]] std::uint32_t process() const { return issued_in->step->process; }
  [[nodiscard]] CallLabel tag() const { return {process(), issue->call, issued_in->state}; }
  [[nodiscard]] Time issued() const { return issued_in->seen; }
  /// For rules that rest on the call not having begun yet.
  [[nodiscard]] Time not_before() const { return issued_in->not_before; }
  [[nodiscard]] Time answered() const { return answered_in == nullptr ? never : answered_in->seen; }
  [[nodiscard]] bool succeeded() const { return outcome != nullptr && outcome->error == 0; }
  [[nodiscard]] bool failed_with(int error) const {
    return outcome != nullptr && outcome->error == error;
  }
  [[nodiscard]] bool on_server() const { return issue->op != trace::Op::journal; }
  /// It changed a server's data, or was acknowledged as journalled.
  [[nodiscard]] bool is_exposed() const;
};

/// An outcome or a timeout, and the step that took it in.
struct Report {
  const Call* call = nullptr;
  const trace::Outcome* outcome = nullptr;
  const Node* node = nullptr;
};

struct Process {
  std::uint32_t index = 0;
  /// In the order that they took over.
  std::vector<Life> lives;
  /// A step comes after its parent.
  std::vector<Node> nodes;
  /// The surviving history, in order.
  std::vector<const Node*> chain;
  /// Those issued in the surviving history, in order.
  std::vector<Call> calls;
  /// Those issued in steps that a crash undid.
  std::vector<Call> lost_calls;
  /// In the surviving history.
  std::vector<Report> timeouts;
  /// Outcomes that were taken in by lost steps, of calls of either kind.
  std::vector<Report> lost_outcomes;
  /// In the surviving history: of no call, or of one that had already ended.
  std::vector<Report> stray_outcomes;
  /// For each count of resumes: real time less running time, at its smallest.
  std::vector<Time> clock_offsets;

  /// The last life before this one that took new steps, or null.
  [[nodiscard]] const Life* former_of(const Life& life) const;
  /// The life resumed, and from a state that has every step of its former's.
  [[nodiscard]] bool carries_on(const Life& life) const;
  [[nodiscard]] Call* find(const CallLabel& tag);
  /// The real time at which the clock of a surviving step read `running_ns`.
  [[nodiscard]] Time real_time_of(const Node& node, std::int64_t running_ns) const;
  /// At most how much running time can have passed between two real times.
  [[nodiscard]] Time running_between(Time from, Time until) const;
  /// The longest part of this span in which its own log is known to have worked, since each of its
  /// journal writes was confirmed promptly, and they came without a long gap.
  [[nodiscard]] Time longest_logging(Time from, Time until) const;
  /// When it had every outcome, or `never`.
  [[nodiscard]] Time drained() const;
};

struct Volume;

struct Effect {
  const Row* row = nullptr;
  const Volume* volume = nullptr;
  /// Null if no traced call has the row's tag.
  const Call* call = nullptr;
  /// It happened between these, going by the times of its own call and of its neighbours' calls.
  Time earliest = 0;
  Time latest = never;
  /// An old disk brought back this row of the disk that it replaced.
  bool inherited = false;

  [[nodiscard]] bool applied() const { return row->error == 0; }
};

struct Volume {
  const Disk* disk = nullptr;
  std::vector<Effect> effects;
};

/// It points into the Evidence and into itself, so it can be neither copied nor moved.
class History {
 public:
  explicit History(const Evidence& from);
  History(const History&) = delete;
  History& operator=(const History&) = delete;

  /// Its server was up and reachable for the whole allowance. A blocking dequeue's never is false.
  [[nodiscard]] bool is_false_timeout(const Process& process, const Report& timeout) const;
  /// Those of Process::lost_calls.
  [[nodiscard]] std::span<const Call* const> lost_writes_to(trace::ServerId server) const;

  const Evidence& evidence;
  const Run& run;
  Faults faults;
  std::vector<Process> processes;
  std::vector<Volume> volumes;
  /// Each server's last.
  std::map<trace::ServerId, const Volume*> final_volumes;
  /// The evidence's, and those found in the numbering of steps.
  std::vector<std::string> gaps;

 private:
  void note_prompt_answers();
  /// Whether it gave other calls prompt answers in each second of that span.
  [[nodiscard]] bool was_serving(trace::ServerId server, Time from, Time until) const;

  /// Of replicated servers, in order.
  std::map<trace::ServerId, std::vector<Time>> prompt_answers_;
  std::map<trace::ServerId, std::vector<const Call*>> lost_writes_;
};

/// Fills in all but the calls' effects. Returns the first gap in its trace, if there is one.
std::optional<std::string> build_process(const std::vector<TracedLife>& lives, const Faults& faults,
                                         Process& process);

}  // namespace perdure::lab::check
