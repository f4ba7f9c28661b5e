#pragma once

#include <functional>
#include <optional>

#include "process/history/history.h"
#include "process/life/facilities.h"
#include "process/life/pinned_files.h"

namespace perdure::process {

/// Carries out the calls that the node itself answers from the host's files, a stream or a stored
/// input.
class LocalReader {
 public:
  using Answer = std::function<void(CallId, const calls::Outcome&, std::shared_ptr<const Pin>)>;

  LocalReader(Facilities& facilities, Uploads& uploads, const History& history, PinnedFiles& files,
              Answer answer)
      : facilities_(facilities),
        uploads_(uploads),
        log_(history.log()),
        spec_(history.spec()),
        files_(files),
        answer_(std::move(answer)) {}

  /// A file that it pins is answered only once the shard holds it.
  void ask_host(CallId id, calls::Request request);
  /// It waits for the repair of a damaged blob, if another replica could supply that.
  void read_stream(CallId id, const calls::Operation& operation, const Streams& streams);
  /// False unless the process's standard input is stored.
  bool read_input(CallId id, std::uint64_t offset);

 private:
  void answer_when_stored(CallId id, calls::Outcome outcome, const std::shared_ptr<const Pin>& pin);

  Facilities& facilities_;
  Uploads& uploads_;
  const ShardLog& log_;
  const outside::Spec& spec_;
  PinnedFiles& files_;
  Answer answer_;
  std::map<CallId, Uploads::Claim> claims_;
  /// The reads that will be tried again.
  std::map<CallId, Hold> retries_;
  Lifetime lifetime_;
};

[[nodiscard]] calls::Outcome outcome_of(const Error& error);
[[nodiscard]] calls::Outcome outcome_of(std::string bytes);

}  // namespace perdure::process
