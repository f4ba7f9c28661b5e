#pragma once

#include <deque>

#include "kernel/factory.h"
#include "tests/call_sim/program.h"

namespace perdure::call_sim {

/// All that a fake kernel saves.
struct Snapshot {
  Program program;
  bool is_blocked = true;
  std::vector<int> signals;
};

/// What the lives of one process share, on whichever node. No fault touches it.
struct ProcessModel {
  [[nodiscard]] std::string process_name() const { return fmt::format("process-{}", number); }
  /// It lacks an executable.
  [[nodiscard]] outside::Spec make_spec() const;

  std::size_t number;
  Record& record;
  /// With one, its kernels also leave nothing to chance.
  std::optional<Routine> routine = {};
  /// An image, or an ending's reason, names one by its place here.
  std::deque<Snapshot> snapshots = {};
  /// The most calls that a life has made.
  std::size_t issued_max = 0;
  /// Each step has an input that no log holds, as from an rdrand that was not patched.
  bool diverges = false;
  std::uint64_t resident_bytes = 0;
};

/// Makes kernels that keep to kernel.h, and run a Program in place of a host process.
///
/// Each run takes a random time, now and then longer than a time slice. A forced pre-emption, and
/// any step of a parallel process, changes the program in a way that no replay repeats. So whatever
/// the gate lets out too early shows as an effect of lost work.
class FakeKernels final : public kernel::Factory {
 public:
  explicit FakeKernels(ProcessModel& model)
      : model_(model), latest_(std::make_shared<Snapshot>(Program(model.number))) {}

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

  /// How long each run of a Routine takes here.
  Duration run_time = 50us;

 private:
  class FakeKernel;

  ProcessModel& model_;
  std::shared_ptr<Snapshot> latest_;
  Task lose_ = [] {};
};

}  // namespace perdure::call_sim
