#include "kernel/objects/epoll.h"

#include <poll.h>

#include <algorithm>

#include "kernel/objects/edge_source.h"
#include "kernel/objects/objects.pb.h"

namespace perdure::kernel {

std::optional<std::uint64_t> Epoll::Watch::changes(const File& watched) const {
  if (counts_edges) {
    if (const auto edges = watched.edges(static_cast<int>(event.events))) return edges;
  }
  const auto* source = dynamic_cast<const EdgeSource*>(&watched);
  return source != nullptr ? std::optional(source->changes()) : std::nullopt;
}

std::uint32_t Epoll::Watch::due_events() const {
  const files::FileRef watched = file.lock();
  if (!watched || spent) return 0;
  if (!counts_edges && reported_at && reported_at == changes(*watched)) return 0;
  // Some files learn of an arrival only by being polled.
  const std::uint32_t ready = watched->poll() & (event.events | EPOLLERR | EPOLLHUP);
  return counts_edges && reported_at && reported_at == changes(*watched) ? 0 : ready;
}

Result<> Epoll::add(int descriptor, const files::FileRef& file, epoll_event event,
                    bool counts_edges) {
  if (file->seekable()) return fail(EPERM);
  if (file.get() == this) return fail(EINVAL);
  sweep(descriptor);
  if (find(descriptor, file) != watches_.end()) return fail(EEXIST);
  if (auto* inner = dynamic_cast<Epoll*>(file.get())) {
    if (nested_ || inner->watches_an_epoll()) return fail(ELOOP);
    inner->nested_ = true;
  }
  append({descriptor, file, event, counts_edges});
  return {};
}

Result<> Epoll::modify(int descriptor, const files::FileRef& file, epoll_event event,
                       bool counts_edges) {
  const auto watch = find(descriptor, file);
  if (watch == watches_.end()) return fail(ENOENT);
  if (counts_edges && (watch->event.events & EPOLLEXCLUSIVE) != 0) return fail(EINVAL);
  *watch = {descriptor, file, event, counts_edges};
  return {};
}

Result<> Epoll::remove(int descriptor, const files::FileRef& file) {
  const auto watch = find(descriptor, file);
  if (watch == watches_.end()) return fail(ENOENT);
  watch->file.reset();
  sweep(descriptor);
  return {};
}

std::vector<epoll_event> Epoll::take(std::size_t count, bool has_slept) {
  std::vector<epoll_event> events;
  std::list<Watch> reported;
  for (auto next = watches_.begin(); next != watches_.end() && events.size() < count;) {
    const auto watch = next++;
    const std::uint32_t due = watch->due_events();
    if (due == 0) continue;
    if (has_slept && watch->gave_way_at &&
        watch->gave_way_at == watch->changes(*watch->file.lock()))
      continue;
    events.push_back({due, watch->event.data});
    if ((watch->event.events & EPOLLET) != 0)
      watch->reported_at = watch->changes(*watch->file.lock());
    watch->spent = (watch->event.events & EPOLLONESHOT) != 0;
    reported.splice(reported.end(), watches_, watch);
  }
  watches_.splice(watches_.end(), reported);
  return events;
}

void Epoll::give_way_to(const Epoll& woken) {
  for (const Watch& theirs : woken.watches_) {
    const files::FileRef file = theirs.file.lock();
    if (!theirs.is_exclusive() || !file || (file->poll() & theirs.event.events) == 0) continue;
    for (Watch& own : watches_) {
      const bool is_same = own.file.lock() == file && own.event.events == theirs.event.events;
      if (is_same && own.is_exclusive()) own.gave_way_at = own.changes(*file);
    }
  }
}

int Epoll::poll() {
  return std::ranges::any_of(watches_, &Watch::due_events) ? POLLIN | POLLRDNORM : 0;
}

std::optional<std::uint64_t> Epoll::edges(int) const {
  std::uint64_t sum = 0;
  for (const Watch& watch : watches_) {
    const files::FileRef watched = watch.file.lock();
    if (!watched || watch.spent) continue;
    const std::optional<std::uint64_t> changes = watch.changes(*watched);
    if (!changes) return std::nullopt;
    sum += hash64(*changes, hash64(watch.event.events, watch.descriptor));
  }
  return sum;
}

std::list<Epoll::Watch>::iterator Epoll::find(int descriptor, const files::FileRef& file) {
  for (auto [entry, end] = by_descriptor_.equal_range(descriptor); entry != end; ++entry) {
    if (entry->second->file.lock() == file) return entry->second;
  }
  return watches_.end();
}

Epoll::Watch& Epoll::append(Watch watch) {
  has_had_exclusive_watch_ |= (watch.event.events & EPOLLEXCLUSIVE) != 0;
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
    if (watch.gave_way_at) entry.set_gave_way_at(*watch.gave_way_at);
    entry.set_spent(watch.spent);
    entry.set_counts_edges(watch.counts_edges);
  }
  return saved.SerializeAsString();
}

void Epoll::add_kind(files::Restorer& restorer) {
  restorer.add_kind("eventpoll", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedEpoll>(file.state()));
    auto epoll = std::make_shared<Epoll>();
    epoll->nested_ = saved.nested();
    for (const SavedEpoll::Watch& entry : saved.watches()) {
      Watch& watch = epoll->append(
          {.descriptor = entry.number(), .event = {entry.events(), {.u64 = entry.data()}}});
      watch.file = TRY(restorer.file(entry.file()));
      if (entry.has_gave_way_at()) watch.gave_way_at = entry.gave_way_at();
      if (entry.has_reported_at()) watch.reported_at = entry.reported_at();
      watch.spent = entry.spent();
      watch.counts_edges = entry.counts_edges();
    }
    return epoll;
  });
}

}  // namespace perdure::kernel
