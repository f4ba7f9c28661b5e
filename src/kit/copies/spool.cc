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

/// Reads the records of a file, at offsets that only grow.
class Cursor {
 public:
  explicit Cursor(const Fd& file) : file_(file) {}

  /// The bytes after the size at that offset, or none if they cannot be a record's. They last until
  /// the next call.
  Result<std::string_view> encoded_at(std::uint64_t offset) {
    Size size = 0;
    const std::string_view head = TRY(read(offset, sizeof size + sqlite::Record::header_bytes));
    head.copy(reinterpret_cast<char*>(&size), sizeof size);
    if (size == 0 || size > volumes::record_bytes_max || head.size() < sizeof size ||
        !sqlite::Record::may_begin_with(head.substr(sizeof size))) {
      return "";
    }
    return TRY(read(offset, sizeof size + size)).substr(sizeof size);
  }

 private:
  /// It is short only at the end of the file.
  Result<std::string_view> read(std::uint64_t offset, std::size_t size) {
    if (offset + size > ahead_at_ + ahead_.size()) {
      Result<std::string> bytes = read_at(file_.get(), offset, std::max(size, read_bytes_min));
      if (!bytes) bytes = read_at(file_.get(), offset, size);
      ahead_ = TRY(std::move(bytes));
      ahead_at_ = offset;
    }
    return std::string_view(ahead_).substr(offset - ahead_at_, size);
  }

  const Fd& file_;
  std::string ahead_;
  std::uint64_t ahead_at_ = 0;
};

Result<std::uint64_t> size_of(const Fd& file, const Path& path) {
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  if (size < 0) return fail_errno("cannot find the size of {}", path.string());
  return size;
}

Error about(const Path& path, const Error& error) {
  return {error.code, fmt::format("{}: {}", path.string(), error.message)};
}

}  // namespace

Result<Spool> Spool::open(const Path& path) {
  Spool spool(path, TRY(open_file(path, O_RDWR | O_CREAT)));
  TRY(sync_folder(path.parent_path()));
  spool.opened_bytes_ = TRY(size_of(spool.file_, path));
  if (spool.opened_bytes_ == 0) return spool;
  // The cache may hold what a failed sync has lost.
  TRY(spool.sync());
  posix_fadvise(spool.file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  TRY(spool.scan(spool.end_, spool.opened_bytes_, [&](const sqlite::Record& record) {
    if (spool.last_.index == 0) spool.start_ = record.previous;
    spool.last_ = record.stamp;
    return Result<>();
  }));
  spool.synced_ = spool.last_.index;
  return spool;
}

// A bad sector must not keep the copy from being opened and seeded.
Result<> Spool::scan(std::uint64_t& at, std::uint64_t end, const Visit& visit) {
  std::optional<volumes::Stamp> last;
  for (Cursor cursor(file_); at < end;) {
    const Result<std::string_view> encoded = cursor.encoded_at(at);
    if (!encoded) {
      read_failure_ = about(path_, encoded.error());
      return {};
    }
    const auto record = sqlite::Record::decode(*encoded);
    if (!record || record->previous != last.value_or(record->previous)) return {};
    TRY(visit(*record));
    last = record->stamp;
    at += sizeof(Size) + encoded->size();
  }
  return {};
}

Result<> Spool::comb(const Path& path,
                     const std::function<void(const sqlite::Record&, std::string_view)>& visit) {
  const Result<Fd> file = open_file(path, O_RDONLY);
  if (!file) return file.error().code == ENOENT ? Result<>() : std::unexpected(file.error());
  const std::uint64_t end = TRY(size_of(*file, path));
  Result<> outcome;
  Cursor cursor(*file);
  for (std::uint64_t at = 0; at + sizeof(Size) + sqlite::Record::header_bytes <= end;) {
    const Result<std::string_view> encoded = cursor.encoded_at(at);
    if (!encoded) {
      // The record that begins here reaches the bad block, so none begins before the next block.
      outcome = std::unexpected(about(path, encoded.error()));
      at = io::round_up(at + 1, io::block_bytes_max);
      continue;
    }
    const auto record = encoded->empty() ? fail(EBADMSG) : sqlite::Record::decode(*encoded);
    if (record) visit(*record, *encoded);
    at += record ? sizeof(Size) + encoded->size() : 1;
  }
  return outcome;
}

// What lies beyond `end_` was cut off by a power cut, and has not been taken again.
Result<bool> Spool::read_on(const Visit& visit) {
  const std::uint64_t appended = end_ - std::exchange(end_at_last_read_, end_);
  const std::uint64_t goal = std::min(end_, read_ + appended + slice_bytes);
  TRY(scan(read_, goal, visit));
  if (read_ < goal) return fail(EBADMSG, "{} is damaged, or cannot be read", path_.string());
  return read_ == end_;
}

Result<bool> Spool::crowds_disk() const {
  const io::DiskSpace disk = TRY(io::space_of(path_.parent_path()));
  return disk.free_bytes < std::min(end_, volumes::kept_bytes(disk.size_bytes) / 2);
}

Result<> Spool::start_after(volumes::Stamp stamp) {
  if (::ftruncate(file_.get(), 0) != 0) return fail_errno("cannot empty {}", path_.string());
  start_ = last_ = stamp;
  end_ = synced_ = opened_bytes_ = 0;
  read_failure_.reset();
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
