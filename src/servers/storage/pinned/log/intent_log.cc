#include "servers/storage/pinned/log/intent_log.h"

#include <fcntl.h>

#include <algorithm>

#include "base/hash.h"

namespace perdure::servers::storage {
namespace {

using kit::sqlite::Blob;

/// Below this, the ring's own sync costs more than it saves.
constexpr std::size_t ring_payload_bytes_min = 64 << 10;
/// Each payload starts a page, so that no write touches one that a committed intent needs.
constexpr std::int64_t page_bytes = 4096;
/// An idle server keeps no more of the ring than this.
constexpr std::int64_t idle_ring_bytes_max = 8 << 20;

std::int64_t round_up(std::int64_t count, std::int64_t step) {
  return (count + step - 1) / step * step;
}

}  // namespace

Result<> IntentLog::start() {
  ring_ = TRY(open_file(ring_file_, O_RDWR | O_CREAT));
  ::fchmod(ring_.get(), S_IRUSR | S_IWUSR);  // A copy of the folder may have opened it to others.
  newest_ = database_.value<std::int64_t>("SELECT seq FROM sqlite_sequence WHERE name = 'intents'")
                .value_or(0);
  committed_ = newest_;
  database_.each<std::int64_t, std::int64_t, std::int64_t>(
      "SELECT number, ring_start, ring_end FROM intents",
      [&](std::int64_t number, std::int64_t start, std::int64_t end) {
        Entry& entry = entries_[number];
        if (end > 0) entry.ring_start = *ring_starts_.insert(start);
        ring_end_ = std::max(ring_end_, end);
      });
  return database_.status();
}

bool IntentLog::has(std::int64_t number) const {
  const auto entry = entries_.find(number);
  return entry != entries_.end() && !entry->second.is_dropped;
}

Result<std::vector<Edit>> IntentLog::load(std::optional<ObjectId> object) {
  std::vector<Edit> log;
  std::int64_t damaged = 0;
  const auto unpack = [&](Intent& intent) -> Result<> {
    if (intent.has_in_ring()) intent.set_data(TRY(read_ring(intent.in_ring())));
    if (intent.has_replaced_in_ring())
      intent.set_replaced(TRY(read_ring(intent.replaced_in_ring())));
    intent.clear_in_ring();
    intent.clear_replaced_in_ring();
    return {};
  };
  database_.each<std::int64_t, std::string_view, int, std::int64_t, std::int64_t>(
      "SELECT number, intent, changed NOT NULL, modified, changed FROM intents "
      "WHERE ? OR object = ? ORDER BY number",
      [&](std::int64_t number, std::string_view bytes, int has_times, std::int64_t modified,
          std::int64_t changed) {
        Edit& edit = log.emplace_back(number);
        if (has_times != 0) edit.left = {number, modified, changed};
        if (!edit.intent.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
            !unpack(edit.intent)) {
          damaged = number;
        }
      },
      !object, object.value_or(ObjectId{}));
  TRY(database_.status());
  if (damaged == 0) return log;
  return fail(EBADMSG, "intent {} is damaged; restore this server's folder from a backup", damaged);
}

std::int64_t IntentLog::add(Intent& intent) {
  Entry& entry = entries_[++newest_];
  std::string data;
  if (const auto place = put_in_ring(intent.data())) {
    data.swap(*intent.mutable_data());
    *intent.mutable_in_ring() = *place;
    entry.ring_start = *ring_starts_.insert(place->position());
  }
  entry.added = database_.defer(
      "INSERT INTO intents (number, object, ring_start, ring_end, intent) VALUES (?, ?, ?, ?, ?)",
      newest_, intent.object(), entry.ring_start.value_or(0), entry.ring_start ? ring_end_ : 0,
      Blob{intent.SerializeAsString()});
  if (intent.has_in_ring()) {
    intent.clear_in_ring();
    data.swap(*intent.mutable_data());
  }
  return newest_;
}

std::optional<Intent::InRing> IntentLog::put_in_ring(std::string_view payload) {
  if (payload.size() < ring_payload_bytes_min) return std::nullopt;
  const std::int64_t size = round_up(std::ssize(payload), page_bytes);
  const std::int64_t position =
      ring_end_ % ring_bytes + size <= ring_bytes ? ring_end_ : round_up(ring_end_, ring_bytes);
  if (!ring_starts_.empty() && position + size - *ring_starts_.begin() > ring_bytes) {
    return std::nullopt;
  }
  if (!write_at(ring_.get(), position % ring_bytes, payload)) return std::nullopt;
  // The disk gets on with it while the batch's other calls run.
  ::sync_file_range(ring_.get(), position % ring_bytes, size, SYNC_FILE_RANGE_WRITE);
  ring_end_ = position + size;
  needs_sync_ = true;
  Intent::InRing place;
  place.set_position(position);
  place.set_size(payload.size());
  place.set_hash(hash64(payload));
  return place;
}

Result<std::string> IntentLog::read_ring(const Intent::InRing& place) const {
  std::string bytes = TRY(read_at(ring_.get(), place.position() % ring_bytes, place.size()));
  if (hash64(bytes) != place.hash()) return fail(EBADMSG);
  return bytes;
}

void IntentLog::save(const Edit& edit) {
  database_.run("UPDATE intents SET intent = ?, ring_end = 0, changed = NULL WHERE number = ?",
                Blob{edit.intent.SerializeAsString()}, edit.number);
  if (edit.left) {
    database_.run("UPDATE intents SET modified = ?, changed = ? WHERE number = ?",
                  edit.left->modified_ns, edit.left->changed_ns, edit.number);
  }
  // Only a start calls this, and if its transaction fails, so does the start.
  leave_ring(entries_.at(edit.number));
}

void IntentLog::drop(std::int64_t number) {
  database_.defer("DELETE FROM intents WHERE number = ?", number);
  const auto entry = entries_.find(number);
  if (entry != entries_.end() && !std::exchange(entry->second.is_dropped, true))
    dropped_.push_back(number);
}

void IntentLog::leave_ring(Entry& entry) {
  if (const auto start = std::exchange(entry.ring_start, std::nullopt))
    ring_starts_.erase(ring_starts_.find(*start));
}

Result<> IntentLog::before_commit() {
  if (!std::exchange(needs_sync_, false)) return {};
  Result<> synced = checked(::fdatasync(ring_.get()));
  if (synced && !std::exchange(has_synced_name_, true))
    synced = sync_folder(ring_file_.parent_path());
  // Whatever the cause, a failed sync is not to be tried again.
  if (!synced) return fail(EIO, "cannot sync {}: {}", ring_file_.string(), synced.error().message);
  return {};
}

void IntentLog::after_commit() {
  committed_ = newest_;
  for (const std::int64_t number : std::exchange(dropped_, {})) {
    Entry entry = entries_.extract(number).mapped();
    leave_ring(entry);
    // The newest runs, so that the table remembers its number.
    database_.supersede(number == newest_ ? std::exchange(newest_added_, entry.added)
                                          : entry.added);
  }
  if (ring_starts_.empty() && std::exchange(ring_end_, 0) > idle_ring_bytes_max) {
    std::ignore = ::ftruncate(ring_.get(), idle_ring_bytes_max);
  }
}

void IntentLog::after_rollback() {
  for (const std::int64_t number : std::exchange(dropped_, {}))
    entries_.at(number).is_dropped = false;
  for (; newest_ > committed_; --newest_) {
    leave_ring(entries_.at(newest_));
    entries_.erase(newest_);
  }
}

}  // namespace perdure::servers::storage
