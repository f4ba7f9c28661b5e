#include "servers/storage/pinned/shared/still_copy.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/bulk_hash.h"
#include "base/file_times.h"
#include "servers/storage/pinned/shared/death.h"

namespace perdure::servers::storage {
namespace {

constexpr int tries_max = 3;
constexpr std::size_t hashed_bytes = 256 << 10;
/// Other syncs on the disk wait for no more than twice this.
constexpr std::int64_t step_bytes = 16 << 20;
/// A copy leaves as much free as it takes, up to this.
constexpr std::uint64_t spare_bytes_max = 1 << 30;

FileId hash_of(std::string_view bytes) { return std::make_from_tuple<FileId>(bulk_hash128(bytes)); }

Result<FileId> version_by_bytes(std::string times, int file) {
  for (std::uint64_t offset = 0;; offset += hashed_bytes) {
    const std::string piece = TRY(read_at(file, offset, hashed_bytes));
    times += hash_of(piece).bytes();
    if (piece.size() < hashed_bytes) return hash_of(times);
  }
}

Result<> check_room(const Status& source, int draft) {
  struct statvfs disk{};
  TRY(checked(::fstatvfs(draft, &disk)));
  const std::uint64_t needed = source.stx_blocks * S_BLKSIZE;
  if (disk.f_bavail * disk.f_frsize >= needed + std::min(needed, spare_bytes_max)) return {};
  return fail(ENOSPC, "its server has no room for a copy of {} MiB", needed >> 20);
}

/// It stops early once `has_changed`.
Result<> copy_bytes(int source, int draft, const Status& status,
                    const std::function<bool()>& has_changed) {
  if (::ioctl(draft, FICLONE, source) == 0) return {};
  TRY(check_room(status, draft));
  const std::int64_t size = Stamp::of(status).size;
  TRY(checked(::ftruncate(draft, size)));
  std::int64_t hole = 0;
  for (std::int64_t from = 0; from < size && !has_changed();) {
    // A write sets the times as it begins, and this seek waits for its end.
    from = ::lseek(source, from, SEEK_DATA);
    if (from >= hole) hole = ::lseek(source, from, SEEK_HOLE);
    if (from < 0 || hole < 0) return errno == ENXIO ? Result<>() : fail(errno);
    const std::int64_t to = std::min(hole, from + step_bytes);
    TRY(copy_range(source, draft, from, to));
    TRY(checked(
        ::sync_file_range(draft, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE)));
    from = to;
  }
  return {};
}

}  // namespace

void wait_for_next_tick(const Status& status) {
  const Duration tick = status.stx_ctime.tv_nsec == 0 ? Duration(2s) : Duration(20ms);
  const Duration age(kernel_time_ns() - to_ns(status.stx_ctime));
  std::this_thread::sleep_for(std::clamp(tick - age, Duration{}, tick));
}

std::string times_of(const Inode& file) {
  const Result<Status> found = file.status();
  // Times that cannot be read match no others.
  if (!found) return random_bytes(16);
  const Status& status = *found;
  return fmt::format("{} {} {} {} {}", file.identity(), file.cache_epoch(), status.stx_size,
                     to_ns(status.stx_mtime), to_ns(status.stx_ctime));
}

Result<> compare_with_copy(const Fd& source, const Fd& copy, std::int64_t end,
                           const std::function<bool()>& is_unwanted) {
  // After these two, a further change shows in the times. sync_file_range(2) would do nothing on
  // an overlay.
  wait_for_next_tick(TRY(TRY(Inode::of(Fd(::fcntl(source.get(), F_DUPFD_CLOEXEC, 0)))).status()));
  if (times_show_every_change(source.get())) TRY(checked(::fdatasync(source.get())));
  for (std::int64_t offset = 0; offset < end && !is_unwanted(); offset += hashed_bytes) {
    const std::size_t count = std::min<std::size_t>(hashed_bytes, end - offset);
    const std::string piece = TRY(read_at(source.get(), offset, count));
    if (piece != TRY(read_at(copy.get(), offset, count)))
      return fail(ESTALE, "another program has changed it");
    if (piece.size() < count) break;
  }
  return {};
}

std::optional<FileId> version_by_times(const Inode& file) {
  if (!times_show_every_change(file.anchor())) return std::nullopt;
  return hash_of(times_of(file));
}

Result<StillCopy> copy_while_still(const Fd& source, const Path& folder,
                                   std::span<const ObjectId> kept) {
  const Inode file = TRY(Inode::of(Fd(::fcntl(source.get(), F_DUPFD_CLOEXEC, 0))));
  const bool trusts_times = times_show_every_change(source.get());
  for (int tries = 0; tries < tries_max; ++tries) {
    const std::string times = times_of(file);
    const auto has_changed = [&] { return times_of(file) != times; };
    const auto version_of = [&](const Fd& bytes) {
      return trusts_times ? hash_of(times) : version_by_bytes(times, bytes.get());
    };
    const Status status = TRY(file.status());
    wait_for_next_tick(status);
    if (trusts_times) TRY(checked(::fdatasync(source.get())));
    const FileId version = TRY(version_of(source));
    if (std::ranges::count(kept, object_of(version)) > 0) return StillCopy{version};

    Fd draft = TRY(open_file(folder, O_TMPFILE | O_RDWR));
    TRY(copy_bytes(source.get(), draft.get(), status, has_changed));
    if (has_changed() || TRY(version_of(draft)) != version) continue;
    TRY(sync_descriptor(draft.get()));
    return StillCopy{version, TRY(Inode::of(std::move(draft)))};
  }
  return fail(EAGAIN, "another program keeps changing the file");
}

}  // namespace perdure::servers::storage
