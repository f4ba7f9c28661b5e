#include <random>

#include "lab/rig/wiring.h"

namespace perdure::lab {
namespace {

class LoopbackWiring final : public Wiring {
 public:
  [[nodiscard]] std::string host(int machine) const override {
    return fmt::format("127.{}.{}.{}", 1 + block_ / 32, (block_ % 32) * 8 + machine / 250,
                       1 + machine % 250);
  }
  Result<> plug(int /*machine*/) override { return {}; }
  Result<> unplug(const Victims& /*victims*/) override { return {}; }
  Result<> isolate(const std::vector<Victims>& /*islands*/) override {
    return fail(EPERM, "cut_off needs network namespaces; run the lab as root");
  }
  Result<> degrade(int /*machine*/, const LinkQuality& /*quality*/) override {
    return fail(EPERM, "a slow or lossy link needs network namespaces; run the lab as root");
  }
  Result<> inside(int /*machine*/, const std::function<Result<>()>& work) override {
    return work();
  }

 private:
  /// Drawn afresh, so that labs that run side by side use different addresses.
  unsigned block_ = std::random_device()() % (250 * 32);
};

}  // namespace

std::unique_ptr<Wiring> make_loopback_wiring() { return std::make_unique<LoopbackWiring>(); }

}  // namespace perdure::lab
