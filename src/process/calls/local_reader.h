#pragma once

#include <functional>
#include <optional>
#include <set>

#include "process/history/history.h"
#include "process/life/facilities.h"
#include "process/pins/pin_quota.h"

namespace perdure::process {

/// Carries out the calls that the node itself answers from the host's files, a stream or a stored
/// input.
class LocalReader {
 public:
  struct Events {
    std::function<void(CallId, const calls::Outcome&, std::shared_ptr<const Pin>)> answer;
    /// Runs the task once a checkpoint of this moment or a later one has been appended.
    std::function<void(Task)> checkpoint;
    std::function<void(std::string)> report;
  };

  LocalReader(Facilities& facilities, Uploads& uploads, const History& history, PinnedFiles& files,
              Events events)
      : facilities_(facilities),
        uploads_(uploads),
        log_(history.log()),
        spec_(history.spec()),
        files_(files),
        quota_(facilities.pins, history, files),
        events_(std::move(events)) {}

  /// A file that it pins is answered only once the shard holds it. Before one is refused for the
  /// quota, a checkpoint drops those that the program has closed.
  void ask_host(CallId id, calls::Request request);
  /// It waits for the repair of a damaged blob, if another replica could supply that.
  void read_stream(CallId id, const calls::Operation& operation, const Streams& streams);
  /// False unless the process's standard input is stored.
  bool read_input(CallId id, std::uint64_t offset);

 private:
  struct HostLock {
    Hold share;
    std::shared_ptr<Fd> file;
  };

  void look(CallId id, const std::shared_ptr<const calls::Request>& request, bool has_shed);
  void lock(CallId id, const calls::Operation& query);
  void refuse(CallId id, const Error& error);
  void answer_when_stored(CallId id, calls::Outcome outcome, const std::shared_ptr<const Pin>& pin);

  Facilities& facilities_;
  Uploads& uploads_;
  const ShardLog& log_;
  const outside::Spec& spec_;
  PinnedFiles& files_;
  PinQuota quota_;
  Events events_;
  /// By the wall clock.
  Duration began_at_ = facilities_.loop.wall_time();
  /// The kinds of refusal that the operator has been told of.
  std::set<int> reported_;
  std::map<CallId, Uploads::Claim> claims_;
  /// By name, the files that hold the program's locks on the host. One being taken has none yet.
  std::map<std::string, HostLock> locks_;
  /// The reads that will be tried again.
  std::map<CallId, Hold> retries_;
  Lifetime lifetime_;
};

[[nodiscard]] calls::Outcome outcome_of(const Error& error);
[[nodiscard]] calls::Outcome outcome_of(std::string bytes);

}  // namespace perdure::process
