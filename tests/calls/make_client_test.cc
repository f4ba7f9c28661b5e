#include "calls/make_client.h"

#include <gtest/gtest.h>

#include "calls/channel.h"
#include "io/multiplexer.h"
#include "sim/machine.h"

namespace perdure::calls {
namespace {

struct Listing final : names::Subscriber {
  [[nodiscard]] const names::Entry* find(const std::string& name) const override {
    return entries.contains(name) ? &entries.at(name) : nullptr;
  }
  [[nodiscard]] bool complete() const override { return true; }

  std::map<std::string, names::Entry> entries;
  OnChange on_change;
};

/// Takes trunks, and keeps the streams that are opened for calls.
struct Host {
  explicit Host(sim::Machine& machine)
      : network(io::accept_trunks(machine.loop(), machine.network())),
        port(network->listen({machine.host(), 7}).value()),
        serving(port->serve(std::string(service_name), [this](std::unique_ptr<io::Link> link) {
          link->start({.on_message = [](std::string_view) {}, .on_close = [](const Error&) {}});
          streams.push_back(std::move(link));
        })) {}

  std::unique_ptr<io::Network> network;
  std::unique_ptr<io::Port> port;
  Hold serving;
  std::vector<std::unique_ptr<io::Link>> streams;
};

struct Dialler {
  explicit Dialler(sim::Machine& machine)
      : client(make_client(machine.loop(), machine.network(), [this](auto on_change) {
          auto made = std::make_unique<Listing>();
          made->on_change = std::move(on_change);
          listing = made.get();
          return made;
        })) {}

  void list(const std::string& name, const std::string& host) const {
    names::Entry& entry = listing->entries[name];
    entry.set_name(name);
    entry.set_address(host + ":7");
    entry.set_trunk_port(7);
    entry.set_running(true);
    listing->on_change({name});
  }

  Listing* listing = nullptr;
  std::unique_ptr<Client> client;
};

TEST(PreparedServers, OneOnEachTrunkIsGreetedBeforeItsFirstCall) {
  sim::World world{1};
  sim::Machine east_machine(world, "east");
  sim::Machine west_machine(world, "west");
  sim::Machine node(world, "node");
  const Host& east = east_machine.start<Host>();
  const Host& west = west_machine.start<Host>();
  const Dialler& caller = node.start<Dialler>();
  caller.list("queue-0", "east");

  for (const char* name : {"queue-0", "queue-1", "queue-2", "queue-3"})
    caller.client->prepare(name);
  caller.list("queue-1", "east");
  caller.list("queue-2", "west");
  caller.list("queue-3", "west");
  world.clock.run_for(100ms);

  EXPECT_EQ(east.streams.size(), 1);
  EXPECT_EQ(west.streams.size(), 1);
}

}  // namespace
}  // namespace perdure::calls
