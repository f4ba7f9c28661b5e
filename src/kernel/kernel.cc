#include "kernel/kernel.h"

#include "kernel/hosted_kernel.h"

namespace perdure::kernel {
namespace {

std::unique_ptr<HostedKernel> make_kernel(guest::Launcher& launcher, outside::Outside& outside,
                                          const outside::Spec& spec) {
  return (spec.has_parallel_cores() ? make_parallel_kernel : make_serial_kernel)(launcher, outside,
                                                                                 spec);
}

}  // namespace

Result<std::unique_ptr<Kernel>> Kernel::create(guest::Launcher& launcher, outside::Outside& outside,
                                               const outside::Spec& spec, Fd trace,
                                               const Origin& origin) {
  auto kernel = make_kernel(launcher, outside, spec);
  TRY(kernel->system().create(trace.get(), origin));
  return kernel;
}

Result<std::unique_ptr<Kernel>> Kernel::restore(guest::Launcher& launcher,
                                                outside::Outside& outside,
                                                const outside::Spec& spec, Fd trace,
                                                std::string_view saved, image::Source& source) {
  auto kernel = make_kernel(launcher, outside, spec);
  TRY(kernel->system().restore(saved, source, trace.get()));
  return kernel;
}

}  // namespace perdure::kernel
