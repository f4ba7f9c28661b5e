#pragma once

#include "kernel/kernel.h"

namespace perdure::kernel {

/// Where a node gets its kernels, so that the simulator can run processes on others. Its two calls
/// are as `Kernel::create` and `Kernel::restore`.
class Factory {
 public:
  virtual ~Factory() = default;

  virtual Result<std::unique_ptr<Kernel>> create(outside::Outside& outside,
                                                 const outside::Spec& spec, Fd trace,
                                                 const Origin& origin) = 0;
  virtual Result<std::unique_ptr<Kernel>> restore(outside::Outside& outside,
                                                  const outside::Spec& spec, Fd trace,
                                                  std::string_view saved,
                                                  image::Source& source) = 0;
};

/// Its kernels run programs on this host.
Result<std::unique_ptr<Factory>> make_host_factory();

}  // namespace perdure::kernel
