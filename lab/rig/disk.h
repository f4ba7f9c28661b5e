#pragma once

#include <memory>

#include "base/file.h"
#include "lab/rig/rig.h"
#include "lab/rig/sandbox.h"

namespace perdure::lab {

/// A machine's disk. Its files are at `folder` while it is attached.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Result<> attach() = 0;
  /// From now on nothing more reaches the disk, so what was not synced is lost.
  virtual Result<> lose_power() = 0;
  /// Needs every user to have gone. The next attach starts with a cold cache.
  virtual Result<> detach() = 0;
  /// While attached.
  virtual Result<> keep_old() = 0;
  /// While attached. Makes a file that takes all the room that is left.
  virtual Result<> fill(const Path& file) = 0;
  virtual Result<> set_speed(const DiskSpeed& speed) = 0;

  // While detached.
  virtual Result<> wipe() = 0;
  virtual Result<> restore_old() = 0;
};

/// An ext4 image on a loop device. It keeps its files beside `folder`, and takes up any that it
/// finds there.
Result<std::unique_ptr<Disk>> make_image_disk(const Sandbox& sandbox, const Path& folder,
                                              const MachineSpec& spec, const Path& programs);

/// A plain folder, which needs no rights and loses nothing. Its users must stand still for
/// `keep_old`.
Result<std::unique_ptr<Disk>> make_folder_disk(const Path& folder);

}  // namespace perdure::lab
