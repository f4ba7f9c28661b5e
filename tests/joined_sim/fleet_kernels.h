#pragma once

#include <map>
#include <set>
#include <vector>

#include "kernel/factory.h"
#include "tests/call_sim/record.h"

namespace perdure::joined_sim {

/// The programs of a fleet and of its client, on whichever node. A Spec's first argument says which
/// one runs, and its path names the release. No fault touches this.
///
/// "client" opens an account for each job, and sends the job to a queue that allows one delivery.
/// After a SIGTERM it checks that each is paid once. "works" plans for a while on each job, and
/// goes to its upgrade point without waiting for the payment or the ack. A number exits with that.
class FleetKernels final : public kernel::Factory {
 public:
  explicit FleetKernels(call_sim::Record& record);
  ~FleetKernels() override;

  Result<std::unique_ptr<kernel::Kernel>> create(outside::Outside& outside,
                                                 const outside::Spec& spec, Fd trace,
                                                 const kernel::Origin& origin) override;
  Result<std::unique_ptr<kernel::Kernel>> restore(outside::Outside& outside,
                                                  const outside::Spec& spec, Fd trace,
                                                  std::string_view saved,
                                                  image::Source& source) override;

  /// The processes that each release has been started in.
  std::map<std::string, std::set<std::string>> started;
  /// The releases that have taken a job.
  std::set<std::string> busy;
  /// How many jobs the client has sent, once it has found them all paid.
  std::optional<std::int64_t> audited;

 private:
  struct Image;
  class Kernel;

  call_sim::Record& record_;
  /// A checkpoint names one by its place here.
  std::vector<Image> images_;
};

}  // namespace perdure::joined_sim
