#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <mutex>
#include <thread>

#include "lab/rig/command.h"
#include "lab/rig/disk.h"
#include "lab/rig/slow_drive.h"

namespace perdure::lab {
namespace {

/// Images are sparse, so only what is written takes room.
constexpr off_t disk_bytes = off_t{64} << 30;

// From <linux/ext4.h> and <linux/fs.h>. Debian 12 lacks the first, and the second clashes with
// <sys/mount.h>.
constexpr unsigned long shutdown_request = _IOR('X', 125, std::uint32_t);
constexpr std::uint32_t without_flushing_the_log = 2;
constexpr unsigned long clone_request = _IOW(0x94, 9, int);

Result<Fd> make_sparse_file(const Path& path, off_t size) {
  ::unlink(path.c_str());
  Fd file = TRY(open_file(path, O_RDWR | O_CREAT | O_EXCL));
  if (::ftruncate(file.get(), size) != 0) return fail_errno("cannot size {}", path.string());
  return file;
}

/// The device clears itself once it is neither open nor mounted. It bypasses the host's cache.
Result<std::pair<Path, Fd>> attach_loop_device(const Fd& image) {
  static std::mutex one_at_a_time;
  const std::scoped_lock lock(one_at_a_time);
  const Fd control = TRY(open_file("/dev/loop-control", O_RDWR));
  for (;;) {
    const int number = ::ioctl(control.get(), LOOP_CTL_GET_FREE);
    if (number < 0) return fail_errno("cannot get a loop device");
    const Path path = fmt::format("/dev/loop{}", number);
    Fd device = TRY(open_file(path, O_RDWR));
    loop_config config{.fd = static_cast<std::uint32_t>(image.get()), .block_size = 4096};
    config.info.lo_flags = LO_FLAGS_AUTOCLEAR | LO_FLAGS_DIRECT_IO;
    if (::ioctl(device.get(), LOOP_CONFIGURE, &config) == 0)
      return std::pair(path, std::move(device));
    // EBUSY: another program took this one first.
    if (errno != EBUSY) return fail_errno("cannot set up {}", path.string());
  }
}

/// A write that the loop device has finished is on the host's disk, and survives every cut that the
/// lab makes. Flushing the host's disk as well would put all machines' syncs in one queue, which
/// separate disks do not have. So each acts as a disk without a volatile cache.
constexpr const char* without_flushes = "nobarrier";

Result<> mount_image(const Fd& image, const char* type, const Path& folder,
                     const std::string& options) {
  TRY(make_folders(folder));
  const auto [path, device] = TRY(attach_loop_device(image));
  if (::mount(path.c_str(), folder.c_str(), type, MS_NOATIME, options.c_str()) != 0) {
    return fail_errno("cannot mount {} as {}", folder.string(), type);
  }
  return {};
}

/// Atomic with respect to writes to `from`, so the copy is what a power cut would have left.
Result<> clone_file(const Path& from, const Path& to) {
  const Fd source = TRY(open_file(from, O_RDONLY));
  const Fd copy = TRY(make_sparse_file(to, 0));
  if (::ioctl(copy.get(), clone_request, source.get()) != 0) {
    return fail_errno("cannot clone {}", from.string());
  }
  return {};
}

class ImageDisk final : public Disk {
 public:
  ImageDisk(const Path& folder, bool returns_space, std::unique_ptr<SlowDrive> drive)
      : folder_(folder),
        image_(folder.string() + ".img"),
        discard_(returns_space ? "discard" : "nodiscard"),
        drive_(std::move(drive)) {}

  ~ImageDisk() override {
    ::umount2(folder_.c_str(), MNT_DETACH);
    ::umount2(pool().c_str(), MNT_DETACH);
  }

  /// Moves the image onto a file system that can clone it, which the host's may not.
  Result<> use_pool() {
    if (!has_image()) {
      TRY(make_sparse_file(image_, 3 * disk_bytes));
      TRY(run_command({{"mkfs.xfs", "-q", "-K", "-s", "size=4096", "-l", "size=64m", image_}}));
    }
    TRY(mount_image(TRY(open_file(image_, O_RDWR)), "xfs", pool(), discard_));
    image_ = pool() / "now.img";
    return {};
  }

  [[nodiscard]] bool has_image() const { return std::filesystem::exists(image_); }

  Result<> attach() override {
    const Fd image = TRY(drive_ ? drive_->open(image_) : open_file(image_, O_RDWR));
    TRY(mount_image(image, "ext4", folder_, fmt::format("{},{}", without_flushes, discard_)));
    attached_ = true;
    return {};
  }

  Result<> lose_power() override {
    // With nothing mounted there, this would shut down the host's own file system.
    if (!attached_) return {};
    const Fd root = TRY(open_file(folder_, O_RDONLY | O_DIRECTORY));
    if (::ioctl(root.get(), shutdown_request, &without_flushing_the_log) != 0) {
      return fail_errno("cannot cut the power of {}", folder_.string());
    }
    return {};
  }

  Result<> detach() override {
    if (!std::exchange(attached_, false)) return {};
    // The kernel lets go of what a dead process had in an io_uring only some time after its death.
    const Instant deadline = std::chrono::steady_clock::now() + 30s;
    while (::umount2(folder_.c_str(), 0) != 0) {
      if (errno != EBUSY || std::chrono::steady_clock::now() > deadline) {
        return fail_errno("cannot unmount {}", folder_.string());
      }
      std::this_thread::sleep_for(10ms);
    }
    if (drive_) drive_->await_close();
    // The host's own power may be cut next.
    if (const auto mounted = open_file(pool(), O_RDONLY)) ::syncfs(mounted->get());
    return {};
  }

  Result<> wipe() override {
    TRY(make_sparse_file(image_, disk_bytes));
    TRY(run_command({{"mkfs.ext4", "-q", "-b", "4096", "-i", "65536", "-J", "size=128", "-E",
                      "nodiscard,assume_storage_prezeroed=1", image_}}));
    return {};
  }

  Result<> fill(const Path& path) override {
    const Fd file = TRY(open_file(path, O_WRONLY | O_CREAT));
    // This fails, and keeps what it got.
    if (::fallocate(file.get(), 0, 0, disk_bytes) != 0 && errno == ENOSPC) return {};
    return fail_errno("cannot fill {}", folder_.string());
  }

  Result<> set_speed(const DiskSpeed& speed) override {
    if (!drive_) return fail(ENOTSUP, "{} was not made to be slowed", folder_.string());
    return drive_->set_speed(speed);
  }

  Result<> keep_old() override { return clone_file(image_, pool() / "old.img"); }
  Result<> restore_old() override { return clone_file(pool() / "old.img", image_); }

 private:
  [[nodiscard]] Path pool() const { return folder_.string() + ".pool"; }

  Path folder_;
  Path image_;
  std::string discard_;
  /// Null unless it may be slowed.
  std::unique_ptr<SlowDrive> drive_;
  bool attached_ = false;
};

}  // namespace

Result<std::unique_ptr<Disk>> make_image_disk(const Sandbox& sandbox, const Path& folder,
                                              const MachineSpec& spec, const Path& programs) {
  std::unique_ptr<SlowDrive> drive;
  if (spec.has_slow_disk)
    drive = TRY(SlowDrive::make(sandbox, programs, folder.string() + ".drive"));
  auto disk = std::make_unique<ImageDisk>(folder, spec.returns_space, std::move(drive));
  if (spec.keeps_old_disk) TRY(disk->use_pool());
  if (!disk->has_image()) TRY(disk->wipe());
  return disk;
}

}  // namespace perdure::lab
