#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "lab/rig/wiring.h"

namespace perdure::lab {
namespace {

/// Every machine knows the islands, and those on one do the dropping, in both directions.
class PeerWiring final : public Wiring {
 public:
  PeerWiring(std::vector<std::string> hosts, int self) : hosts_(std::move(hosts)), self_(self) {}
  ~PeerWiring() override { std::ignore = reach_only({}); }

  [[nodiscard]] std::string host(int machine) const override { return hosts_.at(machine); }
  Result<> plug(int /*machine*/) override { return reach_only(island_); }
  Result<> unplug(const Victims& /*victims*/) override { return reach_only({self_}); }

  Result<> isolate(const std::vector<Victims>& islands) override {
    const auto own = std::ranges::find_if(
        islands, [&](const Victims& island) { return std::ranges::count(island, self_) > 0; });
    island_ = own == islands.end() ? Victims() : *own;
    return reach_only(island_);
  }

  Result<> degrade(int /*machine*/, const LinkQuality& /*quality*/) override {
    return fail(ENOTSUP, "a slow, lossy or cut link needs one host");
  }

  Result<> inside(int /*machine*/, const std::function<Result<>()>& work) override {
    return work();
  }

 private:
  /// With no island, it reaches everyone.
  Result<> reach_only(const Victims& island) {
    std::set<std::string> lost;
    if (!island.empty()) lost.insert(hosts_.begin(), hosts_.end());
    for (const int machine : island) lost.erase(hosts_[machine]);
    // One transaction: the table is made if need be, dropped, and made again with the new rules.
    std::string rules = "table ip perdure_lab\ndelete table ip perdure_lab\n";
    if (!lost.empty()) {
      rules += fmt::format(
          "table ip perdure_lab {{\n"
          "chain arriving {{\ntype filter hook input priority 0\nip saddr {{ {0} }} drop\n}}\n"
          "chain leaving {{\ntype filter hook output priority 0\nip daddr {{ {0} }} drop\n}}\n}}\n",
          fmt::to_string(fmt::join(lost, ", ")));
    }
    TRY(run_command({{"nft", "-f", "-"}}, rules));
    return {};
  }

  std::vector<std::string> hosts_;
  int self_;
  Victims island_;
};

}  // namespace

std::unique_ptr<Wiring> make_peer_wiring(std::vector<std::string> hosts, int self) {
  return std::make_unique<PeerWiring>(std::move(hosts), self);
}

}  // namespace perdure::lab
