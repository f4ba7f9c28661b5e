#include "servers/storage/pinned/shared/death.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace perdure::servers::storage {
namespace {

/// A file's time may be this far behind the clock.
constexpr std::int64_t tick_ns_max = Duration(20ms).count();
/// A server that ended this much later than usual had hung, and others may have come first.
constexpr Duration stall_max = 2s;
/// The same if the machine went down, whose disks may have been stalling.
constexpr Duration stall_before_boot_max = 60s;
constexpr std::size_t futex_bytes = sizeof(std::uint32_t);

std::int64_t read_clock(clockid_t clock) {
  timespec now{};
  ::syscall(SYS_clock_gettime, clock, &now);
  return Duration(std::chrono::seconds(now.tv_sec)).count() + now.tv_nsec;
}

}  // namespace

std::int64_t kernel_time_ns() { return read_clock(CLOCK_REALTIME); }

std::int64_t clock_lead_ns(const Inode& inode) {
  const Result<Inode> folder =
      inode.is_folder() ? inode : Inode::at(Path(inode.real_path().value_or("")).parent_path());
  if (!folder) return 0;
  const std::int64_t earliest = kernel_time_ns() - tick_ns_max;
  const std::int64_t time = folder->clock_ns().value_or(earliest);
  return time - std::clamp(time, earliest, std::max(earliest, kernel_time_ns()));
}

Death::Watch::Watch(void* page) {
  std::size_t length = 0;
  ::syscall(SYS_get_robust_list, 0, &earlier_, &length);
  own_.list.next = &own_.list;
  own_.list_op_pending = static_cast<robust_list*>(page);
  ::syscall(SYS_set_robust_list, &own_, sizeof own_);
}

Death::Watch::~Watch() { ::syscall(SYS_set_robust_list, earlier_, sizeof own_); }

void Death::Unmap::operator()(void* page) const { ::munmap(page, futex_bytes); }

// Only the first write through a mapping sets the time, so each thread needs its own.
Death::Page Death::map() const {
  void* page = ::mmap(nullptr, futex_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  return Page(page == MAP_FAILED ? nullptr : page);
}

Result<> Death::start(const Inode& home) {
  const Path path = Path(home.alias()) / "death";
  file_ = TRY(open_file(path, O_RDWR | O_CREAT));
  const Inode file = TRY(Inode::at(path));
  const Stamp found = Stamp::of(file.first_status());
  if (found.size == 0) {
    TRY(write_all(file_.get(), std::string(futex_bytes, '\0')));
    TRY(file.set_times(INT64_MIN, 0));
  } else {
    stamp_ns_ = found.modified_ns;
  }
  page_ = map();
  return {};
}

Result<> Death::erase_stamp() const {
  if (stamp_ns_ == 0) return {};
  const std::array<timespec, 2> never{};
  TRY(checked(::futimens(file_.get(), never.data())));
  return sync_descriptor(file_.get());
}

Result<> Death::watch(const std::function<Result<>()>& work) const {
  const Page page = map();
  const Watch watch(page.get());
  return work();
}

std::int64_t Death::latest_ns(std::int64_t begun_ns, Duration usual) const {
  if (stamp_ns_ >= begun_ns - tick_ns_max)
    return std::min(stamp_ns_, begun_ns + (usual + stall_max).count());
  const std::int64_t boot_ns = kernel_time_ns() - read_clock(CLOCK_BOOTTIME);
  if (boot_ns > begun_ns)
    return std::min(boot_ns, begun_ns + (usual + stall_before_boot_max).count());
  return begun_ns + usual.count();
}

}  // namespace perdure::servers::storage
