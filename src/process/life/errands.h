#pragma once

#include <functional>
#include <optional>

#include "process/history/dossier.h"
#include "process/life/call_table.h"
#include "process/life/facilities.h"
#include "process/life/pinned_files.h"

namespace perdure::process {

/// Carries out the calls that the node itself answers from the host's files or from a stream.
class Errands {
 public:
  using Answer = std::function<void(CallId, calls::Outcome, const Pin*)>;

  Errands(Facilities& facilities, Uploads& uploads, const outside::Spec& spec, PinnedFiles& files,
          Answer answer)
      : facilities_(facilities),
        uploads_(uploads),
        spec_(spec),
        files_(files),
        answer_(std::move(answer)) {}

  /// A file that it pins is answered only once the shard holds it.
  void ask_host(CallId id, const Call& call);
  void read_stream(CallId id, const Call& call, const Streams& streams);

 private:
  void answer_when_stored(CallId id, calls::Outcome outcome, const std::shared_ptr<const Pin>& pin);

  Facilities& facilities_;
  Uploads& uploads_;
  const outside::Spec& spec_;
  PinnedFiles& files_;
  Answer answer_;
  std::map<CallId, Uploads::Claim> claims_;
  Lifetime lifetime_;
};

[[nodiscard]] calls::Outcome outcome_of(const Error& error);
[[nodiscard]] calls::Outcome outcome_of(std::string bytes);

}  // namespace perdure::process
