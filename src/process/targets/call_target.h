#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "process/calls/inbox.h"
#include "process/history/history.h"
#include "process/log/output_commit.h"

namespace perdure::process {

/// How often a target looks again at a wait whose end nobody tells it of.
inline constexpr Duration wait_check_every = 200ms;
inline constexpr Duration wait_check_slack = 50ms;
/// The pause after a read that the node has failed for a passing cause.
inline constexpr Duration read_again_after = 250ms;

/// What all the targets of one life use. It outlives them.
struct TargetContext {
  Facilities& facilities;
  const History& history;
  /// Of a call, a target changes only what the image does not have.
  const CallTable& table;
  Recorder& recorder;
  /// Whatever can be noticed outside the process waits here, or in a calls::Gate.
  OutputCommit& output_commit;
  /// Takes the one answer of each call.
  Inbox& inbox;
  /// Tells the operator.
  std::function<void(std::string)> report;
};

/// An unanswered call, as an operator is shown it.
struct CallReport {
  std::string_view target;
  std::string operation;
  /// It has not left, and waits for a commit or for the calls ahead of it.
  bool is_held = false;
  /// It may last for as long as the program likes, with nothing wrong.
  bool may_wait = false;
  /// Only the log can end it.
  bool waits_for_log = false;
  /// What to say of a process whose call lasts long. Empty if there is nothing to say.
  std::string_view complaint;
  /// The same, while the process is held at an upgrade point.
  std::string_view complaint_in_upgrade;
};

/// Carries out one kind of a live process's calls. It lasts for one life, and a replay has none.
///
/// A new kind needs a number in SavedCall::Target, its TargetTraits if it has effects, a member of
/// the Dispatcher, and a method of outside::Calls that starts it.
class CallTarget {
 public:
  virtual void start(Call& call) = 0;
  /// Takes over a call that was started in an earlier life or in the replay, and has no answer.
  virtual void resume(Call& call) = 0;
  /// Only if its traits allow that. The call is still answered.
  virtual void cancel(Call& call) = 0;
  /// The program has dropped the call, answered or not.
  virtual void on_forgotten(Call& call) = 0;
  /// The call's answer has been recorded, and is about to be applied.
  virtual void on_recorded(Call& call) = 0;
  [[nodiscard]] virtual CallReport report_on(const Call& call) const = 0;

 protected:
  CallTarget() = default;
  /// Callbacks point to it.
  CallTarget(const CallTarget&) = delete;
  CallTarget& operator=(const CallTarget&) = delete;
  ~CallTarget() = default;
};

/// A target whose calls are harmless to repeat, and leave it nothing to clean up.
class RepeatableTarget : public CallTarget {
 public:
  void resume(Call& call) final { start(call); }
  void cancel(Call& /*call*/) final {}
  void on_forgotten(Call& /*call*/) final {}
  void on_recorded(Call& /*call*/) final {}

 protected:
  ~RepeatableTarget() = default;
};

}  // namespace perdure::process
