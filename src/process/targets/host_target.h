#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "host/query.h"
#include "process/pins/host_answers.h"
#include "process/pins/pin_quota.h"
#include "process/targets/call_target.h"

namespace perdure::process {

/// Answers the queries of host/query.h from the files of the node's own machine.
class HostTarget final : public RepeatableTarget {
 public:
  /// `checkpoint` runs a task once a checkpoint of this moment or a later one has been appended.
  HostTarget(const TargetContext& context, Uploads& uploads, PinnedFiles& files,
             std::function<void(Task)> checkpoint)
      : context_(context),
        uploads_(uploads),
        files_(files),
        quota_(context.facilities.pins, context.history, files),
        checkpoint_(std::move(checkpoint)) {}

  /// A file that it pins is answered only once the shard holds it. Before one is refused for the
  /// quota, a checkpoint drops those that the program has closed.
  void start(Call& call) override;
  [[nodiscard]] CallReport report_on(const Call& call) const override;

 private:
  struct HostLock {
    Hold share;
    std::shared_ptr<Fd> file;
  };

  [[nodiscard]] host::Viewer viewer() const;
  /// A process has only so many threads of its node at once. `job` must lead to `end_job`.
  void begin_job(Task job);
  void end_job();
  void look(CallId id, const std::shared_ptr<const calls::Request>& request, bool has_shed);
  void on_found(CallId id, const std::shared_ptr<const calls::Request>& request, bool has_shed,
                HostAnswers::Answer found);
  void lock(CallId id, const calls::Operation& query);
  void unlock(CallId id, const std::string& name);
  void change_reservation(CallId id, const calls::Operation& query);
  void refuse(CallId id, const Error& error);
  void answer_when_stored(CallId id, calls::Outcome outcome, const std::shared_ptr<const Pin>& pin);

  const TargetContext& context_;
  Uploads& uploads_;
  PinnedFiles& files_;
  PinQuota quota_;
  std::function<void(Task)> checkpoint_;
  /// By the wall clock.
  Duration began_at_ = context_.facilities.loop.wall_time();
  /// The kinds of refusal that the operator has been told of.
  std::set<int> reported_;
  std::map<CallId, Uploads::Claim> claims_;
  /// By name, the files that hold the program's locks on the host. One being taken has none yet.
  std::map<std::string, HostLock> locks_;
  int jobs_ = 0;
  std::deque<Task> waiting_jobs_;
  /// The reads that will be tried again.
  std::map<CallId, Hold> retries_;
  /// For other threads, which must leave no reservation behind a process that has been killed.
  std::shared_ptr<std::atomic<bool>> is_gone_ = std::make_shared<std::atomic<bool>>();
  Hold going_{[this] { *is_gone_ = true; }};
  Lifetime lifetime_;
};

}  // namespace perdure::process
