#include "kernel/factory.h"

#include "guest/host/launcher.h"

namespace perdure::kernel {
namespace {

class HostFactory final : public Factory {
 public:
  explicit HostFactory(std::unique_ptr<guest::Launcher> launcher)
      : launcher_(std::move(launcher)) {}

  Result<std::unique_ptr<Kernel>> create(outside::Outside& outside, const outside::Spec& spec,
                                         Fd trace, const Origin& origin) override {
    return Kernel::create(*launcher_, outside, spec, std::move(trace), origin);
  }

  Result<std::unique_ptr<Kernel>> restore(outside::Outside& outside, const outside::Spec& spec,
                                          Fd trace, std::string_view saved,
                                          image::Source& source) override {
    return Kernel::restore(*launcher_, outside, spec, std::move(trace), saved, source);
  }

 private:
  std::unique_ptr<guest::Launcher> launcher_;
};

}  // namespace

Result<std::unique_ptr<Factory>> make_host_factory() {
  return std::make_unique<HostFactory>(TRY(guest::Launcher::create()));
}

}  // namespace perdure::kernel
