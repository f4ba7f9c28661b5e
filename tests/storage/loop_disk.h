#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cstdlib>

#include "base/file.h"

namespace perdure::testing {

/// What a cut keeps of the unsynced writes.
enum class Keeps : std::uint8_t { everything, the_journal, nothing };

/// An ext4 file system whose power can be cut. It needs root.
class LoopDisk {
 public:
  explicit LoopDisk(Path folder) : folder_(std::move(folder)) {}
  LoopDisk(const LoopDisk&) = delete;
  LoopDisk& operator=(const LoopDisk&) = delete;
  ~LoopDisk() { ::umount2(folder_.c_str(), MNT_DETACH); }

  [[nodiscard]] const Path& folder() const { return folder_; }

  [[nodiscard]] bool make(bool has_journal = true) {
    const std::string command = fmt::format(
        "PATH=$PATH:/sbin; mkdir '{0}' && mkfs.ext4 -q -b 4096 -I 256 {1} '{0}.img' 32M >/dev/null "
        "&& "
        "mount -o loop '{0}.img' '{0}'",
        folder_.string(), has_journal ? "" : "-O ^has_journal");
    options_ = has_journal ? "commit=600" : "";
    struct stat status{};
    if (std::system(command.c_str()) != 0 || ::stat(folder_.c_str(), &status) != 0) return false;
    device_ = fmt::format("/dev/loop{}", minor(status.st_dev));
    keeps_device_ = open_file(device_, O_RDONLY).value();
    return remount();
  }

  /// Forgets the cache. The journal then commits only when it is asked to.
  [[nodiscard]] bool remount() const {
    return ::umount(folder_.c_str()) == 0 && ::ioctl(keeps_device_.get(), BLKFLSBUF) == 0 &&
           ::mount(device_.c_str(), folder_.c_str(), "ext4", 0, options_) == 0;
  }

  void cut_power(Keeps keeps) const {
    const Fd root = open_file(folder_, O_RDONLY).value();
    if (keeps == Keeps::everything) ::syncfs(root.get());
    // EXT4_IOC_SHUTDOWN, with or without a last commit of the journal.
    std::uint32_t flags = keeps == Keeps::the_journal ? 1 : 2;
    EXPECT_EQ(::ioctl(root.get(), _IOR('X', 125, std::uint32_t), &flags), 0);
  }

 private:
  Path folder_;
  Path device_;
  const char* options_ = "";
  /// The loop device goes with its last user.
  Fd keeps_device_;
};

}  // namespace perdure::testing
