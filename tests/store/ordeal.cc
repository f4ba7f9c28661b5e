#include "tests/store/ordeal.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"

namespace perdure::store::testing {
namespace {

CoordinatedSite draw_site(std::uint64_t seed, sim::Chance& chance) {
  constexpr std::array<std::size_t, 12> sizes = {1, 2, 3, 3, 4, 4, 4, 5, 5, 5, 6, 7};
  const bool has_spares = seed >= Ordeal::first_seed_with_spares;
  const SimulatedSite::Shape shape{
      .nodes = has_spares ? 6 + chance.below(3) : sizes.at(chance.below(sizes.size())),
      .shards = 1 + chance.below(3),
      .log_file_bytes = 4096U << chance.below(4),
      .log_scrub_every = chance.between(100ms, 2s)};
  const std::size_t racks =
      has_spares || chance.percent(60) ? shape.nodes : 1 + chance.below(shape.nodes);
  coordinator::Patience patience{.repair = chance.between(200ms, 4s),
                                 .calm = chance.between(100ms, 1500ms)};
  const Duration survey_every = chance.between(100ms, 500ms);
  patience.quarantine = chance.between(300ms, 1500ms);
  return {seed, shape, racks, patience, survey_every};
}

}  // namespace

Ordeal::Ordeal(std::uint64_t seed) : Ordeal(seed, sim::Chance(~seed)) {}

Ordeal::Ordeal(std::uint64_t seed, sim::Chance shaper)
    : has_spares_(seed >= first_seed_with_spares),
      site_(draw_site(seed, shaper)),
      chance_(site_.world.chance),
      weights_(faults().size()),
      backups_(nodes()) {
  spdlog::set_level(spdlog::level::debug);
  for (auto& weight : weights_) weight = chance_.percent(30) ? 0 : 1 + chance_.below(4);
  weights_[0] += 4;
  if (!has_spares_) return;
  // Spares help only a site that is otherwise well.
  for (auto& weight : std::span(weights_).last(4)) weight += 4;
}

std::vector<std::string> Ordeal::run() {
  // A snapshot that would have every shard created again.
  site_.world.clock.run_until([&] { return !site_.control.items.empty(); }, 10s);
  control_snapshot_ = site_.control.items;
  if (!site_.run_until([&] { return site_.is_settled(); })) return {"the shards were not created"};
  site_.world.fabric.set_latency({50us, chance_.between(100us, 8ms)});
  const Duration gap_max = chance_.between(20ms, 1200ms);
  const std::uint64_t ambush_percent = chance_.below(3) * 40;
  offer_load();
  for (int fault = 0; fault < 80 && site_.violations.empty(); ++fault) {
    chance_.percent(ambush_percent) ? wait_for_a_turning_point() : wait_up_to(gap_max);
    const std::size_t node = chance_.below(nodes());
    if (backups_[node].empty() || chance_.percent(30)) back_up(node);
    inject();
  }
  expect_progress();
  expect_tombstones();
  expect_erasure();
  // Each owner is handed its log once more, which checks all that was committed.
  for (std::size_t node = 0; node < nodes(); ++node) site_.machine(node).cut_power();
  expect_progress();
  return site_.violations;
}

std::uint64_t Ordeal::digest() {
  std::uint64_t digest = hash64(site_.world.fabric.bytes_sent(), chance_.next());
  for (const auto& [index, payload] : site_.history(ShardId{0}).committed()) {
    digest = hash64(payload, digest);
  }
  return digest;
}

void Ordeal::wait_up_to(Duration most) {
  site_.run_for(chance_.between({}, chance_.percent(30) ? 5ms : most));
}

/// The dangerous moments are short, so some faults lie in wait for a new ballot or new members.
void Ordeal::wait_for_a_turning_point() {
  const auto progress = [&] {
    std::uint64_t sum = 0;
    for (std::size_t node = 0; node < nodes(); ++node) {
      if (!site_.machine(node).running() || site_.node(node).refusal()) continue;
      for (const ShardStatus& status : site_.node(node).store().status()) {
        sum += status.ballot() + status.config().version();
      }
    }
    return sum;
  };
  const std::uint64_t before = progress();
  if (site_.run_until([&] { return progress() != before; }, 600ms, 6ms)) wait_up_to(25ms);
}

void Ordeal::offer_load() {
  site_.world.clock.after(chance_.between({}, 30ms), [this] { offer_load(); });
  const ShardId shard{chance_.below(site_.shape().shards)};
  for (std::size_t number = 0; loaded_ && number < nodes(); ++number) {
    if (site_.machine(number).running() && site_.node(number).owns(shard)) {
      use(site_.node(number), shard);
    }
  }
}

void Ordeal::use(TestNode& node, ShardId shard) {
  const std::uint64_t choice = chance_.below(100);
  if (choice < 70) {
    const std::optional<Duration> patience = choice < 50   ? std::optional(0ms)
                                             : choice < 62 ? std::optional(20ms)
                                                           : std::nullopt;
    return node.append(shard, chance_.below(chance_.percent(5) ? 5000 : 100), {}, patience);
  }
  // Some are overdue, and some come due while they wait.
  std::optional<Instant> due;
  if (choice >= 75) due = site_.world.clock.now() + 1s * (77 - static_cast<int>(choice));
  const PutHints hints{.urgency = choice % 2 == 0   ? Urgency::urgent
                                  : choice % 4 == 1 ? Urgency::background
                                                    : Urgency::bulk,
                       .may_exist = choice % 3 == 0,
                       .due = due};
  if (choice < 78) return node.append_blob(shard, {chance_.next(), chance_.below(3000)}, hints);
  if (choice < 82) return node.append_blob(shard, {chance_.below(5), 700}, hints);
  if (choice < 86) return node.trim(shard, chance_.below(30));
  if (choice < 90) node.forget(shard, choice - 86);
  node.confirm(shard);
}

void Ordeal::inject() {
  std::size_t choice = chance_.below(weights_.size());
  while (chance_.below(8) >= weights_[choice]) choice = chance_.below(weights_.size());
  const std::size_t node = chance_.below(nodes());
  const Fault& fault = faults()[choice];
  if (!(this->*fault.strike)(node)) return;
  spdlog::info("fault: {} @{}ms,node-{}", fault.name,
               site_.world.clock.now().time_since_epoch() / 1ms, node);
}

/// A node that lacks one holds back all further damage, so a store that gave none would be spared.
void Ordeal::expect_tombstones() {
  const auto are_all_there = [&] {
    for (const coordinator::ShardView& shard : site_.survey().shards) {
      for (const std::uint64_t node : shard.config().former()) {
        if (lacks_tombstone(node, shard.config())) return false;
      }
    }
    return true;
  };
  if (site_.violations.empty() && !site_.run_until(are_all_there, 30s, 100ms)) {
    site_.violations.emplace_back("a former member stays without its tombstone");
  }
}

/// A secret that was never committed is in nobody's log, so no owner asks to have it erased.
void Ordeal::expect_erasure() {
  const ShardId shard{0};
  const auto is_secret = [](const auto& record) { return record.second.ends_with(secret_text); };
  const auto is_owned = [&] { return site_.owner_of(shard).has_value(); };
  if (!site_.violations.empty() ||
      std::ranges::none_of(site_.history(shard).committed(), is_secret)) {
    return;
  }
  const auto is_erased = [&] {
    if (is_owned()) site_.node(*site_.owner_of(shard)).trim(shard, 0);
    return site_.files_with_secret().empty();
  };
  if (site_.run_until(is_erased, 30s, 1s)) return spdlog::info("a secret is erased");
  site_.violations.push_back(
      fmt::format("a secret is left in {}", fmt::join(site_.files_with_secret(), ", ")));
}

void Ordeal::expect_progress() {
  if (!site_.violations.empty()) return;
  spdlog::info("the faults stop");
  for (std::size_t node = 0; node < nodes(); ++node) site_.machine(node).disk().thaw();
  site_.run_for(1ms);
  mend(0);
  loaded_ = true;
  site_.run_for(3s);
  loaded_ = false;
  if (site_.run_until([&] { return site_.is_in_order(); }, 30s, 100ms)) return;
  for (std::size_t node = 0; node < nodes() && !site_.node(node).refusal(); ++node) {
    for (const ShardStatus& status : site_.node(node).store().status()) {
      const ShardConfig& config = status.config();
      site_.violations.push_back(fmt::format(
          "no progress: node {}{}, shard {}, ballot {}, head {}, members {} then {}, spares {} "
          "(version "
          "{}){}{}: {}",
          node, site_.is_proven(node) ? "" : " (unproven)", config.shard(), status.ballot(),
          status.head_index(), fmt::join(config.members(), ","), fmt::join(config.next(), ","),
          fmt::join(config.spares(), ","), config.version(), status.removed() ? ", removed" : "",
          !status.owned()                                           ? ""
          : site_.node(node).all_committed(ShardId{config.shard()}) ? ", owned"
                                                                    : ", owned but stuck",
          status.trouble()));
    }
  }
  std::vector<std::uint64_t> retired;
  for (const NodeId node : site_.retired()) retired.push_back(node.value());
  site_.violations.push_back(fmt::format("the site is {}, with nodes [{}] retired",
                                         site_.is_settled() ? "not in order" : "not settled",
                                         fmt::join(retired, ",")));
}

}  // namespace perdure::store::testing
