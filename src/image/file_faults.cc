#include "image/file_faults.h"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <csignal>

namespace perdure::image {
namespace {

/// All that Linux lets a process map.
constexpr Range host_range{0x10000, (1ULL << 47) - page_bytes};

/// A fault maps what is loaded of an aligned stretch of the file. Each costs about as much as
/// mapping so many bytes more.
constexpr std::uint64_t shown_bytes_max = 1 << 20;

/// Gives the bytes mapped before the first page that is there already, or a negated errno value.
std::int64_t map_pages(int tracker, Range range) {
  uffdio_continue request{.range = {range.start, range.size()},
                          .mode = UFFDIO_CONTINUE_MODE_DONTWAKE};
  return ::ioctl(tracker, UFFDIO_CONTINUE, &request) == 0 || request.mapped > 0 ? request.mapped
                                                                                : -errno;
}

/// Passes over the rest of a piece at each page that is mapped already.
void map_what_is_missing(int tracker, Range range) {
  constexpr std::uint64_t step = LazyFile::piece_bytes;
  std::uint64_t size_max = range.size();
  while (range.start < range.end) {
    const Range part{range.start, std::min(range.end, range.start + size_max)};
    const std::int64_t mapped = map_pages(tracker, part);
    if (mapped == -ENOENT && part.size() > step) {
      size_max = step;  // The host holds the range as several mappings.
    } else {
      range.start += mapped > 0 ? mapped : step;
    }
  }
}

FileFaults::View part_of(const FileFaults::View& view, Range range) {
  return {range, view.file, view.offset + (range.start - view.range.start)};
}

}  // namespace

void FileFaults::detach() {
  const std::scoped_lock lock(mutex_);
  pid_ = 0;
  // A file keeps its waiters.
  views_.clear();
}

void FileFaults::insert(const View& view) {
  const std::scoped_lock lock(mutex_);
  remove(view.range);
  views_[view.range.end] = view;
}

void FileFaults::erase(Range range) {
  const std::scoped_lock lock(mutex_);
  remove(range);
}

void FileFaults::remove(Range range) {
  auto next = views_.upper_bound(range.start);
  while (next != views_.end() && next->second.range.start < range.end) {
    const View old = std::move(next->second);
    next = views_.erase(next);
    if (old.range.start < range.start)
      views_[range.start] = part_of(old, {old.range.start, range.start});
    if (old.range.end > range.end) views_[old.range.end] = part_of(old, {range.end, old.range.end});
  }
}

std::vector<FileFaults::View> FileFaults::within(Range range) {
  const std::scoped_lock lock(mutex_);
  return cut_to(range);
}

std::vector<FileFaults::View> FileFaults::cut_to(Range range) const {
  std::vector<View> parts;
  for (auto next = views_.upper_bound(range.start);
       next != views_.end() && next->second.range.start < range.end; ++next) {
    const Range whole = next->second.range;
    parts.push_back(part_of(next->second,
                            {std::max(whole.start, range.start), std::min(whole.end, range.end)}));
  }
  return parts;
}

Result<> FileFaults::guard(Range range, bool is_writable) const {
  uffdio_register request{.range = {range.start, range.size()},
                          .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_MINOR |
                                  (is_writable ? UFFDIO_REGISTER_MODE_WP : 0)};
  if (::ioctl(tracker_.get(), UFFDIO_REGISTER, &request) == 0) return {};
  return fail_errno("cannot watch the program's mapping of a file");
}

Result<> FileFaults::overlay(Range pages, const char* bytes) const {
  uffdio_copy copy{.dst = pages.start, .src = reinterpret_cast<Address>(bytes)};
  // The host may hold the range as several mappings.
  for (const std::uint64_t size : {pages.size(), page_bytes}) {
    copy.len = size;
    if (::ioctl(tracker_.get(), UFFDIO_COPY, &copy) == 0 || copy.copy > 0 || errno == EEXIST)
      return {};
  }
  return fail_errno("cannot put a page into the program's memory");
}

void FileFaults::serve_fault() {
  uffd_msg message{};
  if (::read(tracker_.get(), &message, sizeof message) != sizeof message) return;
  const std::vector<View> found = within(page_at(page_floor(message.arg.pagefault.address)));
  found.empty() ? wake({}) : serve(found.front());
}

void FileFaults::serve(const View& page) {
  std::unique_lock lock(mutex_);
  const bool is_shown = show_locked(page.range.start);
  if (!is_shown) awaited_.insert(page.range.start);
  lock.unlock();
  is_shown ? wake({}) : page.file->request(page.offset, shared_from_this());
}

bool FileFaults::show(Address page) {
  const std::scoped_lock lock(mutex_);
  return show_locked(page);
}

// Under the lock, whatever is guarded at an address is what the table says.
bool FileFaults::show_locked(Address page) {
  const auto found = views_.upper_bound(page);
  if (found == views_.end() || found->second.range.start > page) return false;
  const View& view = found->second;
  const Address origin = view.range.start - view.offset;
  const std::uint64_t offset = page - origin;
  const std::uint64_t stretch = offset - offset % shown_bytes_max;
  const Range bounds{std::max(stretch, view.offset),
                     std::min(stretch + shown_bytes_max, view.offset + view.range.size())};
  return view.file->with_loaded(offset, bounds, [&](Range loaded) {
    if (map_pages(tracker_.get(), {page, origin + loaded.end}) == -ENOENT)
      map_pages(tracker_.get(), page_at(page));
    map_what_is_missing(tracker_.get(), {origin + loaded.start, origin + loaded.end});
  });
}

std::optional<FileFaults::View> FileFaults::find_or(Address page,
                                                    const std::function<void()>& otherwise) {
  const std::scoped_lock lock(mutex_);
  const std::vector<View> found = cut_to(page_at(page));
  if (!found.empty()) return found.front();
  otherwise();
  return std::nullopt;
}

// A thread whose own page is still missing faults again.
void FileFaults::wake(const Result<>& loaded) {
  const std::scoped_lock lock(mutex_);
  if (loaded) {
    for (const Address page : std::exchange(awaited_, {})) show_locked(page);
    const uffdio_range all{host_range.start, host_range.size()};
    ::ioctl(tracker_.get(), UFFDIO_WAKE, &all);
    return;
  }
  failure_ = loaded.error();
  if (pid_ != 0) ::kill(pid_, SIGKILL);
}

std::optional<Error> FileFaults::failure() {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

}  // namespace perdure::image
