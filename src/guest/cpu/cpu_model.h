#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "guest/cpu/xsave_layout.h"

namespace perdure::guest {

class SavedCpu;

/// The CPU that a program sees: what `cpuid` answers, on every core and in every life.
///
/// It has the vendor, caches and XSAVE layout of the machine that the program started on, one core,
/// and no feature beyond x86-64-v3 or whose result could not be replayed.
class CpuModel {
 public:
  /// eax, ebx, ecx and edx.
  using Answer = std::array<std::uint32_t, 4>;

  [[nodiscard]] static const CpuModel& of_this_machine();
  static Result<CpuModel> restore(const SavedCpu& saved);
  void save(SavedCpu& saved) const;

  [[nodiscard]] Answer cpuid(std::uint32_t leaf, std::uint32_t subleaf) const;
  [[nodiscard]] XsaveLayout xsave_layout() const;

  /// ENOTSUP, naming what is missing, unless a program that has seen this CPU can run on `host`.
  /// Registers past AVX are hidden from it, so they are missed only once it uses them.
  Result<> check_runs_on(const CpuModel& host) const;
  /// ENOTSUP, naming what is missing, unless it has all of x86-64-v3.
  Result<> check_baseline() const;

 private:
  struct Entry {
    std::uint32_t leaf;
    std::uint32_t subleaf;
    Answer answer;
  };

  void add_identity();
  void add_caches();
  void add_xsave_layout();
  void add_unhidden_features();

  /// Whatever is not here is answered with zeros.
  std::vector<Entry> entries_;
  /// XCR0: the register sets that XSAVE covers. A program can read it without a trap.
  std::uint64_t xsave_features_ = 0;
};

/// ENOTSUP, for a program that needs what only another machine has.
[[nodiscard]] std::unexpected<Error> fail_on_this_cpu(std::string_view difference);

}  // namespace perdure::guest
