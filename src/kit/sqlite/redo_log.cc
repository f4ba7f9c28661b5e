#include "kit/sqlite/redo_log.h"

#include <fcntl.h>
#include <sqlite3.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/hash.h"
#include "base/invariant.h"
#include "base/presence.h"
#include "io/disk.h"

namespace perdure::kit::sqlite {
namespace {

constexpr std::size_t block_bytes = io::block_bytes_max;
/// Also the most that one write takes, since SQLite's own VFS takes less than 128 KiB.
constexpr std::size_t growth_bytes = 64 << 10;
/// A segment that starts this far in is followed by one at the file's start. It is part of the
/// format.
constexpr std::uint64_t wrap_bytes = 2 << 20;

struct Header {
  std::uint64_t salt = 0;
  std::uint64_t checksum = 0;
  std::uint64_t size = 0;
};

std::uint64_t checksum_of(std::string_view bytes, std::uint64_t salt, std::uint64_t offset) {
  return hash64(bytes, salt + offset);
}

Result<> checked(int code, std::string_view verb, const Path& path) {
  if (code == SQLITE_OK) return {};
  return fail(code == SQLITE_FULL ? ENOSPC : EIO, "cannot {} {}: {} (SQLite error {})", verb,
              path.string(), sqlite3_errstr(code), code);
}

}  // namespace

RedoLog::File RedoLog::open(const Path& path, int flags) {
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  File file(static_cast<sqlite3_file*>(sqlite3_malloc(vfs->szOsFile)), [](sqlite3_file* opened) {
    if (opened->pMethods != nullptr) opened->pMethods->xClose(opened);
    sqlite3_free(opened);
  });
  INVARIANT(file != nullptr);
  file->pMethods = nullptr;
  if (vfs->xOpen(vfs, path.c_str(), file.get(), flags | SQLITE_OPEN_MAIN_JOURNAL, nullptr) !=
      SQLITE_OK) {
    file.reset();
  }
  return file;
}

RedoLog::Segment RedoLog::Segment::successor(std::uint64_t end) const {
  return {hash64(end, salt), start >= wrap_bytes ? 0 : io::round_up(end, block_bytes)};
}

Result<> RedoLog::Reader::open() {
  if (size_) return {};
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  int exists = 0;
  TRY(checked(vfs->xAccess(vfs, path_.c_str(), SQLITE_ACCESS_EXISTS, &exists), "find", path_));
  sqlite3_int64 size = 0;
  // SQLite takes any failure of its lookup for an absence.
  if (exists != 0 || TRY(is_present(path_))) {
    file_ = RedoLog::open(path_, SQLITE_OPEN_READONLY);
    if (!file_) return fail(EIO, "cannot open {}", path_.string());
    TRY(checked(file_->pMethods->xFileSize(file_.get(), &size), "read", path_));
  }
  size_ = size;
  return {};
}

Result<bool> RedoLog::Reader::reaches(std::uint64_t offset, std::uint64_t count) {
  if (offset > *size_ || count > *size_ - offset) return false;
  while (bytes_.size() < offset + count) {
    const auto start = std::ssize(bytes_);
    const int step = static_cast<int>(std::min(growth_bytes, *size_ - start));
    bytes_.resize(start + step);
    TRY(checked(file_->pMethods->xRead(file_.get(), &bytes_[start], step, start), "read", path_));
  }
  return true;
}

Result<> RedoLog::Reader::load() {
  TRY(open());
  TRY(reaches(0, *size_));
  return {};
}

Result<std::vector<std::string>> RedoLog::Reader::read_from(Segment segment) {
  TRY(open());
  for (std::vector<std::string> segments;;) {
    std::string records;
    Header header;
    std::uint64_t at = segment.start;
    for (; TRY(reaches(at, sizeof header)); at += sizeof header + header.size) {
      std::memcpy(&header, &bytes_[at], sizeof header);
      if (header.salt != segment.salt || !TRY(reaches(at + sizeof header, header.size))) break;
      const auto record = std::string_view(bytes_).substr(at + sizeof header, header.size);
      if (checksum_of(record, header.salt, at) != header.checksum) break;
      records += record;
    }
    if (records.empty()) return segments;
    segments.push_back(std::move(records));
    segment = segment.successor(at);
  }
}

void RedoLog::start_over(std::uint64_t salt) {
  salt_ = salt;
  previous_start_ = start_ = 0;
  end_ = 0;
  tail_.clear();
  is_used_ = false;
}

RedoLog::Segment RedoLog::begin_segment() {
  INVARIANT(std::cmp_greater(end_, start_));
  const Segment next = Segment{salt_.value(), start_}.successor(end_);
  salt_ = next.salt;
  previous_start_ = std::exchange(start_, next.start);
  end_ = static_cast<std::int64_t>(start_);
  tail_.clear();
  return next;
}

bool RedoLog::would_reach_previous(std::size_t size) const {
  return start_ < previous_start_ && end_ + sizeof(Header) + size > previous_start_;
}

void RedoLog::stage(std::string_view first, std::string_view second) {
  INVARIANT(salt_.has_value());
  const std::size_t size = first.size() + second.size();
  record_bytes_ = sizeof(Header) + size;
  staged_ = io::aligned_within(buffer_, io::round_up(tail_.size() + record_bytes_, block_bytes));
  char* const start = std::ranges::copy(tail_, staged_.data()).out;
  char* const end =
      std::ranges::copy(second, std::ranges::copy(first, start + sizeof(Header)).out).out;
  std::fill(end, staged_.data() + staged_.size(), '\0');
  const Header header{*salt_, checksum_of({end - size, size}, *salt_, end_), size};
  std::memcpy(start, &header, sizeof header);
}

Result<> RedoLog::append() {
  is_used_ = true;
  const std::int64_t end = end_ + static_cast<std::int64_t>(record_bytes_);
  if (end > size_) TRY(grow(static_cast<std::int64_t>(io::round_up(end, growth_bytes))));
  TRY(write(staged_, end_ - std::ssize(tail_)));
  // Whatever the cause, the record may be there.
  if (file_->pMethods->xSync(file_.get(), SQLITE_SYNC_NORMAL) != SQLITE_OK) {
    return checked(SQLITE_IOERR_FSYNC, "sync", path_);
  }
  end_ = end;
  tail_.assign(staged_.last(block_bytes).data(), end % block_bytes);
  return {};
}

Result<> RedoLog::grow(std::int64_t size) {
  if (!file_) {
    file_ = open(path_, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE);
    // SQLite does not say why, and the database can take the batch instead.
    if (!file_) return fail(ENOSPC, "cannot make {}", path_.string());
    direct_ = open_file(path_, O_WRONLY | O_DIRECT).value_or(Fd());
  }
  sqlite3_int64 found = 0;
  TRY(checked(file_->pMethods->xFileSize(file_.get(), &found), "read", path_));
  found = static_cast<std::int64_t>(io::round_up(found, block_bytes));
  if (found < size) {
    std::string buffer;
    const std::span<char> zeros = io::aligned_within(buffer, size - found);
    std::ranges::fill(zeros, '\0');
    TRY(write(zeros, found));
  }
  size_ = size;
  return {};
}

Result<> RedoLog::write(std::span<const char> blocks, std::int64_t offset) {
  if (direct_) {
    const ssize_t written = ::pwrite64(direct_.get(), blocks.data(), blocks.size(), offset);
    if (written == std::ssize(blocks)) return {};
    if (written >= 0 || errno == EDQUOT) return checked(SQLITE_FULL, "write", path_);
    if (errno != EINVAL) return fail_errno("cannot write {}", path_.string());
    direct_ = {};
  }
  for (std::size_t done = 0; done < blocks.size(); done += growth_bytes) {
    const auto size = static_cast<int>(std::min(growth_bytes, blocks.size() - done));
    TRY(checked(file_->pMethods->xWrite(file_.get(), &blocks[done], size,
                                        offset + static_cast<std::int64_t>(done)),
                "write", path_));
  }
  return {};
}

}  // namespace perdure::kit::sqlite
