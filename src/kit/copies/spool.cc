#include "kit/copies/spool.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/endian/arithmetic.hpp>
#include <optional>

#include "io/disk.h"

namespace perdure::kit::copies {
namespace {

using Size = boost::endian::little_uint32_t;

constexpr std::uint64_t slice_bytes = 32 << 20;
constexpr std::size_t read_bytes_min = 128 << 10;
/// Records are copied together up to this, which stays in the CPU's cache.
constexpr std::size_t gathered_bytes = 128 << 10;

}  // namespace

Result<Spool> Spool::open(const Path& path) {
  Spool spool(path, TRY(open_file(path, O_RDWR | O_CREAT)));
  TRY(sync_folder(path.parent_path()));
  if (::lseek(spool.file_.get(), 0, SEEK_END) == 0) return spool;
  // The cache may hold what a failed sync has lost.
  TRY(spool.sync());
  posix_fadvise(spool.file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  spool.end_ = TRY(spool.scan(0, UINT64_MAX, [&](const sqlite::Record& record) {
    if (spool.last_.index == 0) spool.start_ = record.previous;
    spool.last_ = record.stamp;
    return Result<>();
  }));
  spool.synced_ = spool.last_.index;
  return spool;
}

Result<std::uint64_t> Spool::scan(std::uint64_t at, std::uint64_t end, const Visit& visit) const {
  std::optional<volumes::Stamp> last;
  std::string ahead;
  std::uint64_t ahead_at = at;
  // The result lasts until the next call. It is short at the end of the file, and empty at a bad
  // sector, which must not keep the copy from being opened and seeded.
  const auto read = [&](std::uint64_t offset, std::size_t size) -> Result<std::string_view> {
    if (offset + size > ahead_at + ahead.size()) {
      Result<std::string> bytes = read_at(file_.get(), offset, std::max(size, read_bytes_min));
      if (!bytes) bytes = read_at(file_.get(), offset, size);
      if (!bytes && bytes.error().code != EIO) return std::unexpected(bytes.error());
      ahead = std::move(bytes).value_or("");
      ahead_at = offset;
    }
    return std::string_view(ahead).substr(offset - ahead_at, size);
  };
  while (at < end) {
    Size size = 0;
    TRY(read(at, sizeof size)).copy(reinterpret_cast<char*>(&size), sizeof size);
    if (size > volumes::record_bytes_max) return at;
    const auto record = sqlite::Record::decode(TRY(read(at + sizeof size, size)));
    if (!record || record->previous != last.value_or(record->previous)) return at;
    TRY(visit(*record));
    last = record->stamp;
    at += sizeof size + size;
  }
  return at;
}

// What lies beyond `end_` was cut off by a power cut, and has not been taken again.
Result<bool> Spool::read_on(const Visit& visit) {
  const std::uint64_t appended = end_ - std::exchange(end_at_last_read_, end_);
  const std::uint64_t goal = std::min(end_, read_ + appended + slice_bytes);
  read_ = TRY(scan(read_, goal, visit));
  if (read_ < goal) return fail(EBADMSG, "{} is damaged", path_.string());
  return read_ == end_;
}

Result<bool> Spool::crowds_disk() const {
  const io::DiskSpace disk = TRY(io::space_of(path_.parent_path()));
  return disk.free_bytes < std::min(end_, volumes::kept_bytes(disk.size_bytes) / 2);
}

Result<> Spool::start_after(volumes::Stamp stamp) {
  if (::ftruncate(file_.get(), 0) != 0) return fail_errno("cannot empty {}", path_.string());
  start_ = last_ = stamp;
  end_ = synced_ = 0;
  rewind();
  return {};
}

Result<> Spool::append(const sqlite::Record& record, std::string_view encoded) {
  return append(record.previous, {&encoded, 1}, record.stamp);
}

Result<> Spool::append(volumes::Stamp previous, std::span<const std::string_view> encoded,
                       volumes::Stamp last) {
  if (previous != last_) TRY(start_after(previous));
  std::uint64_t end = end_;
  std::string bytes;
  for (std::size_t i = 0; i < encoded.size(); ++i) {
    const Size size = encoded[i].size();
    bytes.append(reinterpret_cast<const char*>(&size), sizeof size).append(encoded[i]);
    if (bytes.size() < gathered_bytes && i + 1 < encoded.size()) continue;
    TRY(write_at(file_.get(), end, bytes));
    end += bytes.size();
    bytes.clear();
  }
  end_ = end;
  last_ = last;
  return {};
}

Result<> Spool::sync() {
  if (end_ > 0 && synced_ == last_.index) return {};
  if (::fdatasync(file_.get()) != 0) {
    return fail(EIO, "{}", fail_errno("cannot sync {}", path_.string()).error().message);
  }
  if (end_ > 0) synced_ = last_.index;
  return {};
}

}  // namespace perdure::kit::copies
