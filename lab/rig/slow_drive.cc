#include "lab/rig/slow_drive.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/mount.h>

#include <array>
#include <csignal>

#include "lab/rig/command.h"

namespace perdure::lab {

Result<std::unique_ptr<SlowDrive>> SlowDrive::make(const Sandbox& sandbox, const Path& programs,
                                                   const Path& place) {
  Fd host_mounts(::fcntl(sandbox.host_mounts(), F_DUPFD_CLOEXEC, 0));
  Fd speed(::memfd_create("speed", MFD_CLOEXEC));
  if (!host_mounts || !speed) return fail_errno("cannot make a slow disk");
  TRY(open_file(place, O_WRONLY | O_CREAT));
  std::unique_ptr<SlowDrive> drive(new SlowDrive(programs / "perdure-lab-drive", place,
                                                 std::move(host_mounts), std::move(speed)));
  TRY(drive->set_speed({}));
  return drive;
}

SlowDrive::~SlowDrive() {
  if (server_ != 0) ::kill(server_, SIGKILL);
  await_close();
}

Result<Fd> SlowDrive::open(const Path& image) {
  await_close();
  {
    const Fd bytes = TRY(open_file(image, O_RDWR | O_DIRECT));
    const Fd fuse = TRY(open_file("/dev/fuse", O_RDWR));
    const std::string options =
        fmt::format("fd={},rootmode=100000,user_id=0,group_id=0,allow_other", fuse.get());
    if (::mount("drive", place_.c_str(), "fuse", 0, options.c_str()) != 0) {
      return fail_errno("cannot mount {} through FUSE", image.string());
    }
    std::array<int, drive_fd::host_mounts + 1> descriptors{2, 2, 2};
    descriptors[drive_fd::fuse] = fuse.get();
    descriptors[drive_fd::image] = bytes.get();
    descriptors[drive_fd::speed] = speed_.get();
    descriptors[drive_fd::host_mounts] = host_mounts_.get();
    server_ = TRY(spawn({{program_}}, descriptors));
  }
  Result<Fd> file = open_file(place_, O_RDWR);
  ::umount2(place_.c_str(), MNT_DETACH);
  return file;
}

void SlowDrive::await_close() {
  if (server_ != 0) reap(std::exchange(server_, 0));
}

Result<> SlowDrive::set_speed(const DiskSpeed& speed) {
  return write_at(speed_.get(), 0, {reinterpret_cast<const char*>(&speed), sizeof speed});
}

}  // namespace perdure::lab
