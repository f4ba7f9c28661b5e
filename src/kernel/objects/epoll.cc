#include "kernel/objects/epoll.h"

#include <poll.h>

#include <algorithm>

#include "kernel/objects/edge_source.h"
#include "kernel/objects/objects.pb.h"

namespace perdure::kernel {
namespace {

/// Absent for a file that keeps no count. It reports for as long as it is ready, and so loses no
/// edge.
std::optional<std::uint64_t> changes_of(const files::File& file) {
  const auto* source = dynamic_cast<const EdgeSource*>(&file);
  return source != nullptr ? std::optional(source->changes()) : std::nullopt;
}

}  // namespace

std::uint32_t Epoll::Watch::due_events() const {
  const files::FileRef watched = file.lock();
  if (!watched || spent || (reported_at && reported_at == changes_of(*watched))) return 0;
  return watched->poll() & (event.events | EPOLLERR | EPOLLHUP);
}

Result<> Epoll::add(int descriptor, const files::FileRef& file, epoll_event event) {
  if (file->seekable()) return fail(EPERM);
  if (file.get() == this) return fail(EINVAL);
  sweep(descriptor);
  if (find(descriptor, file) != watches_.end()) return fail(EEXIST);
  if (auto* inner = dynamic_cast<Epoll*>(file.get())) {
    if (nested_ || inner->watches_an_epoll()) return fail(ELOOP);
    inner->nested_ = true;
  }
  append({descriptor, file, event});
  return {};
}

Result<> Epoll::modify(int descriptor, const files::FileRef& file, epoll_event event) {
  const auto watch = find(descriptor, file);
  if (watch == watches_.end()) return fail(ENOENT);
  *watch = {descriptor, file, event};
  return {};
}

Result<> Epoll::remove(int descriptor, const files::FileRef& file) {
  const auto watch = find(descriptor, file);
  if (watch == watches_.end()) return fail(ENOENT);
  watch->file.reset();
  sweep(descriptor);
  return {};
}

std::vector<epoll_event> Epoll::take(std::size_t count) {
  std::vector<epoll_event> events;
  std::list<Watch> reported;
  for (auto next = watches_.begin(); next != watches_.end() && events.size() < count;) {
    const auto watch = next++;
    const std::uint32_t due = watch->due_events();
    if (due == 0) continue;
    events.push_back({due, watch->event.data});
    if ((watch->event.events & EPOLLET) != 0) watch->reported_at = changes_of(*watch->file.lock());
    watch->spent = (watch->event.events & EPOLLONESHOT) != 0;
    reported.splice(reported.end(), watches_, watch);
  }
  watches_.splice(watches_.end(), reported);
  return events;
}

int Epoll::poll() {
  return std::ranges::any_of(watches_, &Watch::due_events) ? POLLIN | POLLRDNORM : 0;
}

std::list<Epoll::Watch>::iterator Epoll::find(int descriptor, const files::FileRef& file) {
  for (auto [entry, end] = by_descriptor_.equal_range(descriptor); entry != end; ++entry) {
    if (entry->second->file.lock() == file) return entry->second;
  }
  return watches_.end();
}

Epoll::Watch& Epoll::append(Watch watch) {
  const auto added = watches_.insert(watches_.end(), std::move(watch));
  by_descriptor_.emplace(added->descriptor, added);
  return *added;
}

void Epoll::sweep(int descriptor) {
  for (auto [entry, end] = by_descriptor_.equal_range(descriptor); entry != end;) {
    if (entry->second->file.expired()) {
      watches_.erase(entry->second);
      entry = by_descriptor_.erase(entry);
    } else {
      ++entry;
    }
  }
}

bool Epoll::watches_an_epoll() const {
  return std::ranges::any_of(watches_, [](const Watch& watch) {
    return std::dynamic_pointer_cast<Epoll>(watch.file.lock()) != nullptr;
  });
}

std::string Epoll::save(files::Saver& saver) const {
  SavedEpoll saved;
  saved.set_nested(nested_);
  for (const Watch& watch : watches_) {
    const files::FileRef file = watch.file.lock();
    if (!file) continue;
    SavedEpoll::Watch& entry = *saved.add_watches();
    entry.set_number(watch.descriptor);
    entry.set_file(saver.add(*file));
    entry.set_events(watch.event.events);
    entry.set_data(watch.event.data.u64);
    if (watch.reported_at) entry.set_reported_at(*watch.reported_at);
    entry.set_spent(watch.spent);
  }
  return saved.SerializeAsString();
}

void Epoll::add_kind(files::Restorer& restorer) {
  restorer.add_kind("eventpoll", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedEpoll>(file.state()));
    auto epoll = std::make_shared<Epoll>();
    epoll->nested_ = saved.nested();
    for (const SavedEpoll::Watch& entry : saved.watches()) {
      Watch& watch = epoll->append({entry.number()});
      watch.file = TRY(restorer.file(entry.file()));
      watch.event = {entry.events(), {.u64 = entry.data()}};
      if (entry.has_reported_at()) watch.reported_at = entry.reported_at();
      watch.spent = entry.spent();
    }
    return epoll;
  });
}

}  // namespace perdure::kernel
