#include "servers/storage/pinned/shared/listings.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "servers/storage/files/set_ids.h"

namespace perdure::servers::storage {
namespace {

/// A folder with more is read on another thread. A page also ends once this many of its entries
/// have had to be opened for their numbers.
constexpr std::size_t quick_entries_max = 512;
/// A type and an inode number come before each name.
constexpr std::size_t header_bytes = 1 + sizeof(std::uint64_t);
/// Past either of these a listing is forgotten, and its next page reads the folder again.
constexpr unsigned idle_chores_max = 60;
constexpr std::size_t kept_bytes_max = 512 << 20;

}  // namespace

struct Listings::Reading {
  std::shared_ptr<Snapshot> snapshot = std::make_shared<Snapshot>();
  Result<> outcome;
  bool is_started = false;
  /// The other thread has no more use for the rest.
  std::atomic<bool> is_done = false;
};

Result<bool> Listings::Snapshot::fill(const Fd& descriptor, std::size_t count_max) {
  entries.clear();
  starts.clear();
  TRY(read_folder(descriptor, [&](std::string_view name, std::uint64_t inode, unsigned char type) {
    if (name == kept_links_folder) return true;
    starts.push_back(entries.size());
    entries += static_cast<char>(type);
    entries.append(reinterpret_cast<const char*>(&inode), sizeof inode).append(name) += '\0';
    return starts.size() <= count_max;
  }));
  if (starts.size() > count_max) return false;
  std::ranges::sort(starts, [&](std::size_t one, std::size_t other) {
    return std::strcmp(&entries[one + header_bytes], &entries[other + header_bytes]) < 0;
  });
  return true;
}

std::string_view Listings::Snapshot::name_at(std::size_t start) const {
  return &entries[start + header_bytes];
}

const Listings::Cursor* Listings::cursor_of(const kit::Call& call) const {
  const auto found = cursors_.find(call.holder);
  const bool goes_on = found != cursors_.end() && found->second.last_name == call.string(0) &&
                       found->second.snapshot->folder.value() == call.object.id;
  return goes_on ? &found->second : nullptr;
}

bool Listings::must_wait(const kit::Call& call, const Inode& folder,
                         std::shared_ptr<Reading>& reading) {
  if (reading && reading->is_started) return !reading->is_done;
  if (!reading && cursor_of(call) != nullptr) return false;
  auto* const job = std::ranges::find_if_not(jobs_, &Job::is_running);
  if (reading && job == jobs_.end()) return true;

  const bool is_large = reading != nullptr;
  if (!reading) reading = std::make_shared<Reading>();
  reading->snapshot->folder = ObjectId{call.object.id};
  reading->snapshot->serial = ++serial_;
  Result<Fd> descriptor = folder.reopen(O_RDONLY | O_DIRECTORY);
  const auto read = [](Reading& reading, const Result<Fd>& descriptor, std::size_t count_max) {
    const Result<bool> is_whole = descriptor ? reading.snapshot->fill(*descriptor, count_max)
                                             : std::unexpected(descriptor.error());
    if (!is_whole) reading.outcome = std::unexpected(is_whole.error());
    reading.is_done = is_whole.value_or(true);
  };
  if (!is_large) {
    read(*reading, descriptor, quick_entries_max);
    reading->is_started = reading->is_done;
    return must_wait(call, folder, reading);
  }
  reading->is_started = true;
  if (job->is_started()) std::ignore = job->take();
  job->start([read, reading, descriptor = std::move(descriptor)]() -> Result<> {
    read(*reading, descriptor, SIZE_MAX);
    return {};
  });
  job->wake_when_done();
  return true;
}

Result<kit::Outcome> Listings::next_page(const kit::Call& call, const Inode& folder,
                                         const std::shared_ptr<Reading>& reading) {
  if (reading) TRY(reading->outcome);
  if (!reading && cursor_of(call) == nullptr) {
    // The folder was missing a moment ago.
    call.context.continue_later();
    return kit::success();
  }
  const std::shared_ptr<const Snapshot> snapshot =
      reading ? reading->snapshot : cursor_of(call)->snapshot;
  auto next = std::ranges::upper_bound(snapshot->starts, call.string(0), {},
                                       [&](std::size_t start) { return snapshot->name_at(start); });
  ListingPage page(call);
  std::string_view name;
  for (std::size_t opened = 0;
       next != snapshot->starts.end() && !page.is_full() && opened < quick_entries_max; ++next) {
    name = snapshot->name_at(*next);
    std::uint64_t number = 0;
    std::memcpy(&number, &snapshot->entries[*next + 1], sizeof number);
    const bool is_shown = objects_.shows_hosts_number(folder, number);
    if (!is_shown || page.wants_details()) ++opened;
    if (!is_shown) {
      if (const Result<Inode> entry = folder.child(std::string(name)))
        number = objects_.number_of(*entry);
    }
    page.add(name, number, snapshot->entries[*next],
             page.wants_details() ? details_of(folder, name) : ListingPage::Details{});
  }
  const bool has_more = next != snapshot->starts.end();
  cursors_.erase(call.holder);
  if (has_more) keep(call.holder, {snapshot, std::string(name)});
  return page.outcome(has_more);
}

ListingPage::Details Listings::details_of(const Inode& folder, std::string_view name) const {
  const Result<Place> place = tree_.walk(folder, name);
  if (!place || !place->entry) return {.mode = place ? -ENOENT : -place.error().code};
  const Status& status = place->entry->first_status();
  const auto [size, modified_ns] = Stamp::of(status);
  return {shown_mode(*place->entry, status.stx_mode), size, modified_ns};
}

void Listings::keep(const kit::Holder& holder, Cursor cursor) {
  // A listing may go on in any later snapshot, so each folder needs only one.
  std::set<const Snapshot*> counted;
  std::size_t bytes = 0;
  for (auto next = cursors_.begin(); next != cursors_.end();) {
    auto& other = next->second.snapshot;
    if (other->folder == cursor.snapshot->folder) {
      other = cursor.snapshot = other->serial > cursor.snapshot->serial ? other : cursor.snapshot;
    } else if (counted.insert(other.get()).second) {
      bytes += other->entries.size() + other->starts.size() * sizeof(std::size_t);
    }
    next = bytes > kept_bytes_max ? cursors_.erase(next) : std::next(next);
  }
  cursors_.emplace(holder, std::move(cursor));
}

void Listings::do_chores() {
  for (auto next = cursors_.begin(); next != cursors_.end();) {
    next = ++next->second.idle_chores > idle_chores_max ? cursors_.erase(next) : std::next(next);
  }
}

}  // namespace perdure::servers::storage
