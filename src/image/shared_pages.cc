#include "image/shared_pages.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/file.h"
#include "base/strong_hash.h"
#include "image/pages.pb.h"
#include "io/loop_lock.h"

namespace perdure::image {
namespace {

constexpr std::uint64_t file_bytes = SharedPages::window_bytes * SharedPages::windows_max;
constexpr std::uint64_t scan_bytes = 256 << 10;
constexpr std::uint64_t stat_block_bytes = 512;

}  // namespace

PinnedFile SharedPages::file() {
  if (!file_) {
    file_ = Fd(::memfd_create("perdure-shared", MFD_CLOEXEC));
    if (!file_ || ::ftruncate(file_.get(), file_bytes) != 0) {
      note(fail_errno("cannot make shared memory"));
    }
  }
  return {file_.get(), file_bytes};
}

std::uint64_t SharedPages::resident_bytes() const {
  struct stat status{};
  if (!file_ || ::fstat(file_.get(), &status) != 0) return 0;
  return status.st_blocks * stat_block_bytes;
}

Address SharedPages::open_window() {
  Address window = 0;
  for (auto used = windows_.begin(); used != windows_.end() && *used == window; ++used) {
    window += window_bytes;
  }
  INVARIANT(window < file_bytes);
  windows_.insert(window);
  return window;
}

void SharedPages::close_window(Address window) {
  clear({window, window + window_bytes});
  windows_.erase(window);
}

std::string SharedPages::load(Address address, std::size_t size) {
  Result<std::string> bytes = read_at(file().fd, address, size);
  if (bytes) return std::move(*bytes);
  note(std::unexpected(bytes.error()));
  return std::string(size, '\0');
}

void SharedPages::store(Address address, std::string_view bytes) {
  note(write_at(file().fd, address, bytes));
}

// Closing the file would free them all in one go.
SharedPages::~SharedPages() {
  if (file_) punch({0, file_bytes});
}

Result<> SharedPages::for_each_filled(Range range,
                                      const std::function<Result<>(Range)>& visit) const {
  for (Address next = range.start; next < range.end;) {
    const off_t start = ::lseek(file_.get(), static_cast<off_t>(next), SEEK_DATA);
    if (start < 0 && errno == ENXIO) break;
    const off_t hole = start < 0 ? -1 : ::lseek(file_.get(), start, SEEK_HOLE);
    if (hole < 0) return fail_errno("cannot list shared memory");
    const Address end = std::min<Address>(hole, range.end);
    for (next = start; next < end; next += std::min(scan_bytes, end - next)) {
      TRY(visit({next, next + std::min(scan_bytes, end - next)}));
    }
  }
  return {};
}

void SharedPages::punch(Range range) {
  note(for_each_filled(range, [&](Range piece) -> Result<> {
    if (::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    static_cast<off_t>(piece.start), static_cast<off_t>(piece.size())) != 0) {
      return fail_errno("cannot free shared memory");
    }
    return {};
  }));
}

void SharedPages::clear(Range range) {
  if (range.size() == 0 || file().fd < 0) return;
  punch(range);
  // A page that is only partly cleared is forgotten too, and so counts as new at the next save.
  const Range pages{page_floor(range.start), page_ceil(range.end)};
  pages_.forget(pages);
  digests_.erase(digests_.lower_bound(pages.start), digests_.lower_bound(pages.end));
}

void SharedPages::save(SavedPages& saved, Snapshot& snapshot) {
  if (!file_) return;
  const Result<std::vector<Range>> changed = find_changes();
  note(changed ? pages_.save(*changed, *this, saved, snapshot) : std::unexpected(changed.error()));
}

Result<> SharedPages::restore(const SavedPages& saved, Source& source) {
  return pages_.restore(saved, source, *this);
}

Result<std::vector<Range>> SharedPages::find_changes() {
  std::vector<Range> changed;
  TRY(for_each_filled({0, file_bytes}, [&](Range piece) -> Result<> {
    if (io::is_job_cancelled()) return fail(ECANCELED);
    digest(piece.start, TRY(read_at(file_.get(), piece.start, piece.size())), changed);
    return {};
  }));
  return changed;
}

void SharedPages::digest(Address start, std::string_view pages, std::vector<Range>& changed) {
  auto next = digests_.lower_bound(start);
  for (Address page = start; page < start + pages.size(); page += page_bytes, ++next) {
    const Digest now = private_hash128(pages.substr(page - start, page_bytes));
    next = digests_.try_emplace(next, page);
    if (std::exchange(next->second, now) != now) extend(changed, {page, page + page_bytes});
  }
}

Result<> SharedPages::read(std::span<const Range> ranges, char* into) {
  if (io::is_job_cancelled()) return fail(ECANCELED);
  for (const Range& range : ranges) {
    into += TRY(read_at(file_.get(), range.start, range.size())).copy(into, range.size());
  }
  return {};
}

Result<> SharedPages::write(std::span<const Range> ranges, const char* from) {
  std::vector<Range> unused;
  for (const Range& range : ranges) {
    const std::string_view pages(from, range.size());
    TRY(write_at(file().fd, range.start, pages));
    digest(range.start, pages, unused);
    from += range.size();
  }
  return {};
}

void SharedPages::note(const Result<>& outcome) {
  if (!outcome && !trouble_) trouble_ = outcome.error();
}

}  // namespace perdure::image
