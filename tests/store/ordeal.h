#pragma once

#include <span>

#include "tests/store/coordinated_site.h"

namespace perdure::store::testing {

/// One seed's run: a site of its own shape, under load, and any fault at any time. There is one
/// limit, which is the store's: only one disk at a time may have lost synced data and not yet been
/// repaired, or two of four members if the loss is of a kind that they must find.
class Ordeal {
 public:
  /// From this seed on, the site has spares, and also loses two members of a shard at once.
  static constexpr std::uint64_t first_seed_with_spares = 1'000'000'000;

  explicit Ordeal(std::uint64_t seed);

  /// Returns the violations.
  std::vector<std::string> run();
  /// Differs between runs that differ.
  std::uint64_t digest();

 private:
  struct Fault {
    const char* name;
    /// Returns false if the fault could not strike.
    bool (Ordeal::*strike)(std::size_t node);
  };

  Ordeal(std::uint64_t seed, sim::Chance shaper);

  [[nodiscard]] std::size_t nodes() const { return site_.shape().nodes; }
  const std::string& any_host() { return site_.machine(chance_.below(nodes())).host(); }
  void wait_up_to(Duration most);
  void wait_for_a_turning_point();
  void offer_load();
  void use(TestNode& node, ShardId shard);
  void inject();
  void expect_progress();
  void expect_tombstones();
  void expect_erasure();

  // In ordeal_faults.cc.
  [[nodiscard]] std::span<const Fault> faults() const;
  void back_up(std::size_t node);
  void maybe_start_soon(std::size_t node);
  [[nodiscard]] std::set<BlobId> untrimmed_blobs();
  [[nodiscard]] bool has_rot(std::size_t node);
  [[nodiscard]] bool lacks_tombstone(std::size_t node, const ShardConfig& config);
  [[nodiscard]] bool is_repaired(std::size_t node);
  [[nodiscard]] bool may_damage(std::size_t node);
  [[nodiscard]] std::optional<coordinator::ShardView> any_owned_shard();
  bool start(std::size_t node);
  bool heal(std::size_t node);
  bool kill(std::size_t node);
  bool cut_power(std::size_t node);
  bool lose_machine(std::size_t node);
  bool crash_during_io(std::size_t node);
  bool cut_all_power(std::size_t node);
  bool pause(std::size_t node);
  bool step_clock(std::size_t node);
  bool isolate(std::size_t node);
  bool cut_one_way(std::size_t node);
  bool delay_one_way(std::size_t node);
  bool slow_disk(std::size_t node);
  bool fill_disk(std::size_t node);
  bool crowd_disk(std::size_t node);
  bool tell_secret(std::size_t node);
  bool fail_syncs(std::size_t node);
  bool wipe_disk(std::size_t node);
  bool roll_back_disk(std::size_t node);
  bool rot_log_while_off(std::size_t node);
  bool rot_log(std::size_t node);
  bool damage_two_disks(std::size_t node);
  void blot_log(std::size_t node);
  bool start_unable_to_read(std::size_t node);
  bool rot_blob(std::size_t node);
  bool change_members(std::size_t node);
  bool hand_over(std::size_t node);
  bool retire(std::size_t node);
  bool upset_coordinator(std::size_t node);
  bool upset_control_store(std::size_t node);
  bool mend(std::size_t node);
  [[nodiscard]] Nodes two_members();
  bool lose_two_members(std::size_t node);
  bool cut_off_two_members(std::size_t node);
  bool swap_halves(std::size_t node);

  bool has_spares_;
  CoordinatedSite site_;
  sim::Chance& chance_;
  /// Each seed leaves some faults out, and so goes deeper into the rest.
  std::vector<std::uint64_t> weights_;
  std::vector<sim::Disk::Image> backups_;
  std::map<std::string, control::Item> control_snapshot_;
  std::optional<std::size_t> damaged_;
  std::optional<std::size_t> also_damaged_;
  /// Files of its log that have rotted since it last started.
  std::set<std::string> rotten_logs_;
  bool loaded_ = true;
  bool has_told_secret_ = false;
};

}  // namespace perdure::store::testing
