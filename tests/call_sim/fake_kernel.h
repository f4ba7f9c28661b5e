#pragma once

#include "kernel/factory.h"
#include "tests/call_sim/shard.h"

namespace perdure::call_sim {

/// Makes kernels that keep to kernel.h, and run a Program in place of a host process.
///
/// Each run takes a random time, now and then longer than a time slice. A forced pre-emption, and
/// any step of a parallel process, changes the program in a way that no replay repeats. So whatever
/// the gate lets out too early shows as an effect of lost work.
class FakeKernels final : public kernel::Factory {
 public:
  explicit FakeKernels(Shard& shard)
      : shard_(shard), latest_(std::make_shared<Snapshot>(Program(shard.number))) {}

  Result<std::unique_ptr<kernel::Kernel>> create(outside::Outside& outside,
                                                 const outside::Spec& spec, Fd trace,
                                                 const kernel::Origin& origin) override;
  Result<std::unique_ptr<kernel::Kernel>> restore(outside::Outside& outside,
                                                  const outside::Spec& spec, Fd trace,
                                                  std::string_view saved,
                                                  image::Source& source) override;

  /// That of the latest kernel to be attached, which may have gone.
  [[nodiscard]] const Program& program() const { return latest_->program; }
  /// As when the host kills that kernel's process.
  void lose_kernel() { lose_(); }

 private:
  class FakeKernel;

  Shard& shard_;
  std::shared_ptr<Snapshot> latest_;
  Task lose_ = [] {};
};

}  // namespace perdure::call_sim
