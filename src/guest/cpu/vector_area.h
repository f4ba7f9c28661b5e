#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "guest/cpu/xsave_layout.h"

namespace perdure::guest {

class HostProcess;
class HostThread;

/// The XSAVE area on a stopped stub's stack, from which the program's x87, SSE and AVX registers
/// are loaded when it resumes.
///
/// `get` and `set` use the layout of the CPU that the program started on, and so do its checkpoints
/// and signal frames. If its registers do not fit the other layout, the process is lost with
/// ENOTSUP.
class VectorArea {
 public:
  /// Learns the area's shape, so no program may have run yet.
  VectorArea(HostProcess& host, const XsaveLayout& programs_layout);
  /// The same area of another of the process's threads.
  [[nodiscard]] VectorArea of(const HostThread& thread) const;

  [[nodiscard]] std::string get() const;
  Result<> set(std::string_view state);
  void reset();
  /// For stub::Loan.
  [[nodiscard]] std::uint64_t xsave_features() const;

 private:
  /// A frame's `struct _fpx_sw_bytes`, as far as it is in use.
  struct Shape {
    std::uint32_t magic;
    std::uint32_t size_with_closing_magic;
    std::uint64_t features;
    std::uint32_t size;
    std::uint32_t padding[7];
  };

  [[nodiscard]] char* locate() const;
  /// Fills in the bytes that belong to Linux rather than to the CPU.
  void mark_as_frame(char* area, const Shape& shape) const;

  HostProcess& host_;
  const HostThread* thread_;
  Shape shape_{};
  Shape programs_shape_{};
  /// Null if it is this machine's.
  std::shared_ptr<const XsaveLayout> foreign_layout_;
  std::uint32_t mxcsr_mask_ = 0;
};

}  // namespace perdure::guest
