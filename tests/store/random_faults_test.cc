// Seeded runs of random faults under load. PERDURE_SIM_SEEDS=FIRST:COUNT chooses other seeds, and
// PERDURE_SIM_LOG=1 shows what happens.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "base/hash.h"
#include "store/blobs/blob_file.h"
#include "tests/store/simulated_site.h"

namespace perdure::store::testing {
namespace {

SimulatedSite::Shape draw_shape(std::uint64_t seed) {
  sim::Chance chance(~seed);
  constexpr std::array<std::size_t, 8> sizes = {1, 2, 3, 3, 4, 4, 4, 5};
  return {.nodes = sizes.at(chance.below(sizes.size())),
          .shards = 1 + chance.below(3),
          .log_file_bytes = 4096U << chance.below(4)};
}

/// Any fault at any time, but for one limit, which is the store's: only one disk at a time may have
/// lost synced data and not yet been repaired.
class Ordeal {
 public:
  explicit Ordeal(std::uint64_t seed)
      : site_(seed, draw_shape(seed)), chance_(site_.world.chance), backups_(site_.shape().nodes) {
    for (auto& weight : weights_) weight = chance_.percent(30) ? 0 : 1 + chance_.below(4);
    weights_[0] += 4;
  }

  /// Returns the violations.
  std::vector<std::string> run() {
    if (!site_.create_shards()) return {"the shards were not created"};
    site_.world.fabric.set_latency({50us, chance_.between(100us, 8ms)});
    const Duration gap_max = chance_.between(20ms, 1500ms);
    const std::uint64_t ambush_percent = chance_.below(3) * 40;
    offer_load();
    for (int fault = 0; fault < 80 && site_.violations.empty(); ++fault) {
      chance_.percent(ambush_percent) ? wait_for_an_election() : wait_up_to(gap_max);
      inject();
    }
    expect_progress();
    // Each owner is handed its log once more, which checks all that was committed.
    for (std::size_t node = 0; node < nodes(); ++node) site_.machine(node).cut_power();
    expect_progress();
    return site_.violations;
  }

  /// Differs between runs that differ.
  std::uint64_t digest() {
    std::uint64_t digest = hash64(site_.world.fabric.bytes_sent(), chance_.next());
    for (const auto& [index, payload] : site_.history(ShardId{0}).committed()) {
      digest = hash64(payload, digest);
    }
    return digest;
  }

 private:
  using Fault = void (Ordeal::*)(std::size_t node);

  [[nodiscard]] std::size_t nodes() const { return site_.shape().nodes; }
  const std::string& any_host() { return site_.machine(chance_.below(nodes())).host(); }

  void wait_up_to(Duration most) {
    site_.run_for(chance_.between({}, chance_.percent(30) ? 5ms : most));
  }

  /// The dangerous moments are short, so some faults lie in wait for them.
  void wait_for_an_election() {
    const auto ballots = [&] {
      std::uint64_t sum = 0;
      for (std::size_t node = 0; node < nodes(); ++node) {
        if (!site_.machine(node).running() || site_.node(node).refusal()) continue;
        for (const ShardStatus& status : site_.node(node).store().status()) sum += status.ballot();
      }
      return sum;
    };
    const std::uint64_t before = ballots();
    if (site_.run_until([&] { return ballots() != before; }, 800ms)) wait_up_to(25ms);
  }

  void offer_load() {
    site_.world.clock.after(chance_.between({}, 30ms), [this] { offer_load(); });
    const ShardId shard{chance_.below(site_.shape().shards)};
    for (std::size_t number = 0; loaded_ && number < nodes(); ++number) {
      if (site_.machine(number).running() && site_.node(number).owns(shard)) {
        use(site_.node(number), shard);
      }
    }
  }

  void use(TestNode& node, ShardId shard) {
    const std::uint64_t choice = chance_.below(100);
    if (choice < 70) return node.append(shard, chance_.below(chance_.percent(5) ? 5000 : 100));
    if (choice < 78) return node.append_blob(shard, {chance_.next(), chance_.below(3000)});
    if (choice < 82) return node.append_blob(shard, {chance_.below(5), 700});
    if (choice < 86) return node.trim(shard, chance_.below(30));
    node.confirm(shard);
  }

  void inject() {
    static constexpr std::array<std::pair<const char*, Fault>, 16> faults = {{
        {"start", &Ordeal::start},
        {"heal", &Ordeal::heal},
        {"kill", &Ordeal::kill},
        {"cut power", &Ordeal::cut_power},
        {"crash in mid-write", &Ordeal::crash_during_io},
        {"cut the site's power", &Ordeal::cut_all_power},
        {"pause", &Ordeal::pause},
        {"isolate", &Ordeal::isolate},
        {"cut one way", &Ordeal::cut_one_way},
        {"delay one way", &Ordeal::delay_one_way},
        {"slow the disk", &Ordeal::slow_disk},
        {"fill the disk", &Ordeal::fill_disk},
        {"fail syncs", &Ordeal::fail_syncs},
        {"back up", &Ordeal::back_up},
        {"lose data", &Ordeal::lose_data},
        {"mend everything", &Ordeal::mend},
    }};
    std::size_t choice = chance_.below(faults.size());
    while (chance_.below(8) >= weights_.at(choice)) choice = chance_.below(faults.size());
    const std::size_t node = chance_.below(nodes());
    spdlog::info("{} ms: {}, node {}", site_.world.clock.now().time_since_epoch() / 1ms,
                 faults.at(choice).first, node);
    (this->*faults.at(choice).second)(node);
  }

  void start(std::size_t node) {
    if (site_.machine(node).running()) return;
    site_.start(node);
    if (const auto& refusal = site_.node(node).refusal()) {
      site_.violations.push_back(refusal->message);
    }
  }

  void maybe_start_soon(std::size_t node) {
    if (chance_.percent(25)) return;
    const Duration delay = chance_.between({}, chance_.percent(50) ? 10ms : 1500ms);
    site_.world.clock.after(delay, [this, node] { start(node); });
  }

  void heal(std::size_t /*node*/) { site_.world.fabric.heal(); }

  void kill(std::size_t node) {
    site_.machine(node).kill();
    maybe_start_soon(node);
  }

  void cut_power(std::size_t node) {
    site_.machine(node).cut_power();
    maybe_start_soon(node);
  }

  void crash_during_io(std::size_t node) {
    if (!site_.machine(node).running()) return;
    site_.machine(node).crash_during_io(chance_.below(12), chance_.percent(60));
    maybe_start_soon(node);
  }

  void cut_all_power(std::size_t /*node*/) {
    for (std::size_t node = 0; node < nodes(); ++node) cut_power(node);
  }

  void pause(std::size_t node) {
    if (site_.machine(node).running()) site_.machine(node).loop().pause(chance_.between({}, 2s));
  }

  void isolate(std::size_t node) { site_.world.fabric.isolate(site_.machine(node).host()); }

  void cut_one_way(std::size_t node) {
    site_.world.fabric.cut(site_.machine(node).host(), any_host());
  }

  void delay_one_way(std::size_t node) {
    const std::string& to = any_host();
    site_.world.fabric.delay(site_.machine(node).host(), to, chance_.between({}, 550ms));
  }

  void slow_disk(std::size_t node) {
    site_.machine(node).set_job_latency({100us, chance_.between(1ms, 200ms)});
  }

  void fill_disk(std::size_t node) { site_.machine(node).disk().set_full(chance_.percent(60)); }
  void fail_syncs(std::size_t node) { site_.machine(node).disk().fail_syncs(chance_.below(3)); }
  void back_up(std::size_t node) { backups_[node] = site_.machine(node).disk().image(); }

  void lose_data(std::size_t node) {
    if (nodes() == 1 || (damaged_ && damaged_ != node && !site_.is_proven(*damaged_))) return;
    damaged_ = node;
    cut_power(node);
    sim::Disk& disk = site_.machine(node).disk();
    const sim::Disk::Image image = disk.image();
    const std::uint64_t choice = chance_.below(3);
    if (choice == 0) return disk.restore({});
    if (choice == 1) return disk.restore(backups_[node]);
    for (const auto& [name, bytes] : image) {
      if (blob_of_file(name) || bytes.empty() || !chance_.percent(40)) continue;
      disk.flip_bit(name, chance_.below(bytes.size() / 512 + 1) * 512 + chance_.below(24));
    }
  }

  void mend(std::size_t /*node*/) {
    site_.world.fabric.heal();
    for (std::size_t node = 0; node < nodes(); ++node) {
      sim::Machine& machine = site_.machine(node);
      machine.set_job_latency({100us, 1ms});
      machine.disk().set_full(false);
      machine.disk().fail_syncs(0);
      start(node);
    }
  }

  void expect_progress() {
    if (!site_.violations.empty()) return;
    spdlog::info("the faults stop");
    for (std::size_t node = 0; node < nodes(); ++node) site_.machine(node).disk().thaw();
    site_.run_for(1ms);
    mend(0);
    loaded_ = true;
    site_.run_for(4s);
    loaded_ = false;
    if (site_.run_until([&] { return site_.is_settled(); }, 10s)) return;
    for (std::size_t node = 0; node < nodes() && !site_.node(node).refusal(); ++node) {
      for (const ShardStatus& status : site_.node(node).store().status()) {
        site_.violations.push_back(fmt::format("no progress: node {}, shard {}, ballot {}: {}",
                                               node, status.config().shard(), status.ballot(),
                                               status.trouble()));
      }
    }
    site_.violations.emplace_back("the site did not settle");
  }

  SimulatedSite site_;
  sim::Chance& chance_;
  /// Each seed leaves some faults out, and so goes deeper into the rest.
  std::array<std::uint64_t, 16> weights_{};
  std::vector<sim::Disk::Image> backups_;
  std::optional<std::size_t> damaged_;
  bool loaded_ = true;
};

TEST(RandomFaults, LoseNothingCommittedAndEndInProgress) {
  std::uint64_t first = 1;
  std::uint64_t count = 60;
  if (const char* seeds = std::getenv("PERDURE_SIM_SEEDS")) {
    char colon = 0;
    ASSERT_TRUE(std::istringstream(seeds) >> first >> colon >> count) << "write FIRST:COUNT";
  }
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    EXPECT_THAT(Ordeal(seed).run(), ::testing::IsEmpty()) << "PERDURE_SIM_SEEDS=" << seed << ":1";
  }
}

TEST(RandomFaults, ASeedRepeatsExactly) {
  const auto digest_of = [](std::uint64_t seed) {
    Ordeal ordeal(seed);
    ordeal.run();
    return ordeal.digest();
  };
  EXPECT_EQ(digest_of(7), digest_of(7));
  EXPECT_NE(digest_of(7), digest_of(8));
}

}  // namespace
}  // namespace perdure::store::testing
