#pragma once

#include <map>

#include "hosting/launcher.h"
#include "sim/machine.h"
#include "tests/call_sim/record.h"

namespace perdure::joined_sim {

/// Runs a node's replicated servers as serving/server_host.cc does: in one child, which has a loop
/// of its own, and so runs on while its node is paused.
class ServerHost final : public hosting::Launcher {
 public:
  /// `job_latency` must outlive it.
  ServerHost(sim::World& world, io::Loop& node_loop, io::Address node,
             std::vector<io::Address> all_nodes, const sim::Latency& job_latency,
             call_sim::Record& record);
  ~ServerHost() override;

  Hold launch(const Order& order, Events events) override;
  [[nodiscard]] Path log_of(const std::string& name) const override { return name + ".log"; }

  /// The child's, until it crashes.
  [[nodiscard]] sim::Loop& loop();
  void crash();
  [[nodiscard]] bool runs(const std::string& server) const;

 private:
  class Child;
  struct Launched {
    std::string name;
    Events events;
  };

  void tell_ended(std::uint64_t ticket, const std::string& how);

  sim::World& world_;
  io::Loop& node_loop_;
  io::Address node_;
  std::vector<io::Address> all_nodes_;
  const sim::Latency& job_latency_;
  call_sim::Record& record_;
  /// By ticket.
  std::map<std::uint64_t, Launched> launched_;
  std::unique_ptr<Child> child_;
  Lifetime lifetime_;
};

}  // namespace perdure::joined_sim
