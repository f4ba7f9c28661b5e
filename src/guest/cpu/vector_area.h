#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace perdure::guest {

class HostProcess;
class HostThread;

/// The XSAVE area on a stopped stub's stack, from which the program's x87, SSE and AVX registers
/// are loaded when it resumes.
class VectorArea {
 public:
  /// Learns the area's shape, so no program may have run yet.
  explicit VectorArea(HostProcess& host);
  /// The same area of another of the process's threads.
  [[nodiscard]] VectorArea of(const HostThread& thread) const;

  [[nodiscard]] std::string get() const;
  Result<> set(std::string_view state);
  void reset();
  /// For stub::Loan.
  [[nodiscard]] std::uint64_t xsave_features() const;

 private:
  [[nodiscard]] char* locate() const;
  /// Fills in the bytes that belong to Linux rather than to the CPU.
  void mark_as_frame(char* area) const;

  HostProcess& host_;
  const HostThread* thread_;
  /// The frame's `struct _fpx_sw_bytes`, as far as it is in use.
  struct {
    std::uint32_t magic;
    std::uint32_t size_with_closing_magic;
    std::uint64_t features;
    std::uint32_t size;
    std::uint32_t padding[7];
  } shape_{};
  std::uint32_t mxcsr_mask_ = 0;
};

}  // namespace perdure::guest
