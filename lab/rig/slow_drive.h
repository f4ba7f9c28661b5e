#pragma once

#include "base/file.h"
#include "lab/rig/drive/speed.h"
#include "lab/rig/sandbox.h"

namespace perdure::lab {

/// Puts perdure-lab-drive between a disk's image and its loop device.
class SlowDrive {
 public:
  /// `place` is a path that it may use.
  static Result<std::unique_ptr<SlowDrive>> make(const Sandbox& sandbox, const Path& programs,
                                                 const Path& place);
  ~SlowDrive();

  /// Returns a file that has the image's bytes, at the speed that is set.
  Result<Fd> open(const Path& image);
  /// Waits until nothing uses that file any more.
  void await_close();
  Result<> set_speed(const DiskSpeed& speed);

 private:
  SlowDrive(Path program, Path place, Fd host_mounts, Fd speed)
      : program_(std::move(program)),
        place_(std::move(place)),
        host_mounts_(std::move(host_mounts)),
        speed_(std::move(speed)) {}

  Path program_;
  Path place_;
  Fd host_mounts_;
  Fd speed_;
  pid_t server_ = 0;
};

}  // namespace perdure::lab
