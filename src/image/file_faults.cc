#include "image/file_faults.h"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <csignal>

namespace perdure::image {
namespace {

/// All that Linux lets a process map.
constexpr Range host_range{0x10000, (1ULL << 47) - page_bytes};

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

// Noting writes turns off Linux's mapping of neighbouring pages.
Result<> FileFaults::guard(Range range, bool is_writable) const {
  uffdio_register request{
      .range = {range.start, range.size()},
      .mode = UFFDIO_REGISTER_MODE_MISSING | (is_writable ? UFFDIO_REGISTER_MODE_WP : 0)};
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
  if (loaded) {
    const uffdio_range all{host_range.start, host_range.size()};
    ::ioctl(tracker_.get(), UFFDIO_WAKE, &all);
    return;
  }
  const std::scoped_lock lock(mutex_);
  failure_ = loaded.error();
  if (pid_ != 0) ::kill(pid_, SIGKILL);
}

std::optional<Error> FileFaults::failure() {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

}  // namespace perdure::image
