#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/random.h"
#include "io/loop_lock.h"
#include "net/network.h"
#include "store/open.h"
#include "tests/base/scratch_folder.h"
#include "tests/store/whole_log_owner.h"

namespace perdure::store {
namespace {

constexpr ShardId shard{0};

struct RealNode final : WholeLogOwner {
  void on_owned(ShardId, Ballot, std::vector<Record> records) override {
    owned = true;
    log.clear();
    for (Record& record : records) log.push_back(std::move(record.payload));
  }
  void on_committed(ShardId, LogIndex through) override { committed = through; }
  void on_lost(ShardId) override { owned = false; }
  void on_hand_over(ShardId, Task) override {}
  [[nodiscard]] bool is_recovering() const override { return false; }
  void on_quiesce(Task done) override { done(); }

  perdure::testing::ScratchFolder folder;
  std::unique_ptr<io::Disk> disk = io::open_disk(folder.path()).value();
  std::unique_ptr<io::Port> port;
  std::unique_ptr<Store> store;
  bool owned = false;
  std::vector<std::string> log;
  LogIndex committed;
};

class RealDevices : public ::testing::Test {
 protected:
  RealDevices() {
    for (std::size_t number = 0; number < nodes.size(); ++number) {
      nodes[number].port = network->listen({"127.0.0.1", 0}).value();
      addresses[NodeId{number}] = nodes[number].port->address();
    }
  }

  void start(std::size_t number) {
    RealNode& node = nodes[number];
    const Options options{NodeId{number}, addresses, log_file_bytes};
    node.store = open(loop, *network, *node.port, *node.disk, options, node).value();
  }

  void stop(std::size_t number) {
    nodes[number].store.reset();
    nodes[number].owned = false;
  }

  void create_shard() {
    AdminRequest request;
    ShardConfig* config = request.add_create();
    config->set_shard_count(1);
    for (const auto& [node, address] : addresses) config->add_members(node.value());
    for (const auto& [node, address] : addresses) {
      auto& link = admin_links.emplace_back(network->dial(address, "store.admin/2"));
      link->start({.on_message = [](std::string_view) {}, .on_close = [](const Error&) {}});
      link->send(request.SerializeAsString());
    }
  }

  void run_until(const std::function<bool()>& done) {
    while (!done()) {
      const Hold timer = loop.after(1ms, [&] { loop.stop(); });
      loop.run();
    }
  }

  RealNode& wait_for_owner() {
    run_until([&] { return std::ranges::any_of(nodes, &RealNode::owned); });
    return *std::ranges::find_if(nodes, &RealNode::owned);
  }

  net::Loop loop;
  /// So that the loop submits the log's writes, as a node's does.
  std::shared_ptr<io::LoopLock> lock =
      io::LoopLock::create(loop, {[this] { loop.run(); }, [this] { loop.stop(); }}).value();
  std::unique_ptr<io::Network> network =
      net::make_network(loop, {net::Key(random_bytes(net::Key::secret_bytes))});
  std::map<NodeId, io::Address> addresses;
  std::uint64_t log_file_bytes = Options{}.log_file_bytes;
  std::array<RealNode, 4> nodes;
  std::vector<std::unique_ptr<io::Link>> admin_links;
};

TEST_F(RealDevices, RecordsAndBlobsSurviveARestartWithOneNodeDarkAndOneDiskWiped) {
  for (std::size_t number = 0; number < nodes.size(); ++number) start(number);
  create_shard();
  RealNode& first = wait_for_owner();
  const BlobId id = BlobId::random();
  const auto blob = std::make_shared<const std::string>(random_bytes(3 << 20));
  bool stored = false;
  Hold hold = first.store->put_blob(shard, id, blob, {}, [&] { stored = true; });
  run_until([&] { return stored; });
  first.store->append(shard, "route", {});
  const LogIndex last = first.store->append(shard, "checkpoint", std::array{id});
  run_until([&] { return first.committed >= last; });

  for (std::size_t number = 0; number < nodes.size(); ++number) stop(number);
  const std::vector<std::string> files = nodes[1].disk->list().value();
  for (const std::string& name : files) ASSERT_TRUE(nodes[1].disk->remove(name));
  for (std::size_t number = 1; number < nodes.size(); ++number) start(number);

  RealNode& second = wait_for_owner();
  EXPECT_THAT(second.log, ::testing::ElementsAre("route", "checkpoint"));
  EXPECT_TRUE(second.store->read_blob(id).value_or("") == *blob);
}

TEST_F(RealDevices, RecordsOfEverySizeAreReadBackFromFilesThatWereReused) {
  addresses = {{NodeId{0}, addresses.at(NodeId{0})}};
  log_file_bytes = 64 << 10;
  start(0);
  create_shard();
  RealNode& node = wait_for_owner();
  std::vector<std::string> kept;
  for (std::size_t count = 0; count < 200; ++count) {
    kept.push_back(random_bytes(count % 40 == 5 ? 40'000 : count * 997 % 9000));
    const LogIndex index = node.store->append(shard, kept.back(), {});
    node.store->hurry({});
    run_until([&] { return node.committed >= index; });
    if (count % 50 != 10) continue;
    node.store->trim(shard, index);
    kept = {kept.back()};
  }

  stop(0);
  start(0);

  EXPECT_TRUE(wait_for_owner().log == kept);
}

}  // namespace
}  // namespace perdure::store
