#pragma once

#include <set>

#include "tests/joined_sim/observer.h"
#include "tests/joined_sim/store_console.h"

namespace perdure::joined_sim {

/// One seed: a site under load, its faults, and the verdict.
class Ordeal {
 public:
  explicit Ordeal(std::uint64_t seed);

  const Record& run();
  /// Of all that the run has drawn, sent and been answered.
  [[nodiscard]] std::uint64_t digest();

 private:
  struct Fault {
    const char* name;
    std::size_t weight;
    void (*strike)(Ordeal&);
  };

  // ordeal_faults.cc
  static const std::vector<Fault>& faults();
  void strike();
  void mend();
  Host& any_host();
  /// Or any, if none runs it.
  Host& host_of_ledger();
  Duration any_span();
  void cut_all_power();
  void cut_power_after_news();
  void crash_in_store();
  void crash_in_copy();
  void slow_disks();
  void partition();
  void spoil_disk(bool is_old);
  void lose_process();
  void move_shard();

  // ordeal.cc
  /// Notes a violation unless `goal` holds within the deadline.
  bool comes_to(std::string_view failure, const std::function<bool()>& goal);
  bool each_program(const std::function<bool(std::size_t, const call_sim::Program&)>& test);
  bool await_repairs();
  bool await_progress();
  bool drain();
  bool save_volume(std::size_t server);
  void finish();

  Site site_;
  sim::Chance& chance_ = site_.world.chance;
  sim::Fabric& fabric_ = site_.world.fabric;
  Record& record_ = site_.record;
  StoreConsole stores_{site_};
  Sightings sightings_;
  std::deque<sim::Machine> observers_;
  std::vector<const Fault*> menu_;
};

}  // namespace perdure::joined_sim
