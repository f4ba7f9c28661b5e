#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "lab/plan/plan.h"
#include "lab/workload/chance.h"

namespace perdure::lab {

/// A planner's bulk memory, which knows what it should hold.
///
/// It keeps the sum of its pages' digests. A rewrite takes out the digest of what the page really
/// held, so a stale page spoils the sum for good, whether it is next read or overwritten.
class Heap {
 public:
  static constexpr std::size_t page_bytes = 4096;
  static constexpr std::size_t run_pages = 16;

  struct Reading {
    /// 0 if the memory held what it should.
    std::uint64_t error = 0;
    std::uint32_t kib = 0;
  };

  Heap(const ProcessPlan& plan, Chance& chance);

  /// Rewrites this many of the working set's pages, picked at random.
  void rewrite(std::size_t pages, Chance& chance);
  [[nodiscard]] Reading read_working_set() const;
  [[nodiscard]] Reading read_everything() const;

  [[nodiscard]] std::uint64_t tally() const { return working_tally_; }
  [[nodiscard]] std::span<char> bytes() const { return {first_, pages_ * page_bytes}; }

 private:
  [[nodiscard]] std::uint64_t digest(std::size_t page) const;
  void fill(std::size_t page, Chance& chance);

  std::size_t pages_;
  /// The rest of each page is zeros, which sets how well it compresses.
  std::size_t random_bytes_;
  std::unique_ptr<char[]> storage_;
  char* first_;
  std::vector<std::uint32_t> working_pages_;
  std::uint64_t working_tally_ = 0;
  std::uint64_t idle_tally_ = 0;
};

}  // namespace perdure::lab
