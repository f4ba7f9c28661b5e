#pragma once

namespace perdure::lab {

/// How a disk serves its requests. The default is as fast as the host's.
struct DiskSpeed {
  /// Reads and writes together, which queue for it. 0 is no limit.
  double mib_per_s = 0;
  /// Added to each request.
  double delay_ms = 0;
  /// No request ends, and none fails.
  bool stalled = false;
  bool operator==(const DiskSpeed&) const = default;
};

/// The descriptors that perdure-lab-drive is started with.
namespace drive_fd {
inline constexpr int fuse = 3;
inline constexpr int image = 4;
/// A file that holds one DiskSpeed, which the lab rewrites at any time.
inline constexpr int speed = 5;
/// The mount namespace that the lab was started in.
inline constexpr int host_mounts = 6;
}  // namespace drive_fd

}  // namespace perdure::lab
