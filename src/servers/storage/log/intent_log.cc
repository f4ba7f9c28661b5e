#include "servers/storage/log/intent_log.h"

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
  database_.run("UPDATE intents SET is_exempt = 0 WHERE is_exempt");
  const auto [start, end] =
      database_
          .row<std::int64_t, std::int64_t>(
              "SELECT min(ring_start), max(ring_end) FROM intents WHERE ring_end > 0")
          .value_or(std::tuple(0, 0));
  ring_end_ = end;
  // One entry stands for all that earlier incarnations have left.
  if (end > 0) entries_.push_back({.number = newest_, .ring_start = start});
  return database_.status();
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
  const bool is_exempt = !is_edit(intent) || intent.cache_epoch() == 0;
  const std::int64_t start = ring_end_;
  std::string data;
  if (const auto place = put_in_ring(intent.data())) {
    data.swap(*intent.mutable_data());
    *intent.mutable_in_ring() = *place;
  }
  if (const auto place = put_in_ring(intent.replaced())) {
    intent.clear_replaced();
    *intent.mutable_replaced_in_ring() = *place;
  }
  const auto ticket = database_.defer(
      "INSERT INTO intents (number, object, ring_start, ring_end, intent, is_exempt) "
      "VALUES (?, ?, ?, ?, ?, ?)",
      ++newest_, intent.object(), start, ring_end_ > start ? ring_end_ : 0,
      Blob{intent.SerializeAsString()}, is_exempt);
  if (!is_exempt) entries_.push_back({.number = newest_, .added = ticket, .ring_start = start});
  intent.clear_replaced_in_ring();
  if (intent.has_in_ring()) {
    intent.clear_in_ring();
    data.swap(*intent.mutable_data());
  }
  return newest_;
}

void IntentLog::add_times(const TimesLeft& times) {
  const auto ticket =
      database_.defer("UPDATE intents SET modified = ?, changed = ? WHERE number = ?",
                      times.modified_ns, times.changed_ns, times.number);
  const auto entry = std::ranges::lower_bound(entries_, times.number, {}, &Entry::number);
  if (entry != entries_.end() && entry->number == times.number) entry->timed = ticket;
}

std::optional<Intent::InRing> IntentLog::put_in_ring(std::string_view payload) {
  if (payload.size() < ring_payload_bytes_min) return std::nullopt;
  const std::int64_t size = round_up(std::ssize(payload), page_bytes);
  const std::int64_t position =
      ring_end_ % ring_bytes + size <= ring_bytes ? ring_end_ : round_up(ring_end_, ring_bytes);
  if (!entries_.empty() && position + size - entries_.front().ring_start > ring_bytes) {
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

void IntentLog::save(std::int64_t number, const Intent& intent) {
  database_.run("UPDATE intents SET intent = ?, ring_end = 0 WHERE number = ?",
                Blob{intent.SerializeAsString()}, number);
}

void IntentLog::exempt(const Edit& edit) {
  save(edit.number, edit.intent);
  database_.run("UPDATE intents SET is_exempt = 1, changed = NULL WHERE number = ?", edit.number);
  if (edit.left) add_times(*edit.left);
}

void IntentLog::trim(std::int64_t last) {
  if (last <= trimming_) return;
  database_.defer("DELETE FROM intents WHERE number <= ? AND NOT is_exempt", last);
  trimming_ = last;
}

void IntentLog::drop(ObjectId object, std::int64_t last) {
  database_.defer("DELETE FROM intents WHERE object = ? AND number <= ?", object, last);
}

void IntentLog::drop(std::int64_t number) {
  database_.defer("DELETE FROM intents WHERE number = ?", number);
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
  if (std::exchange(trimmed_, trimming_) == trimming_) return;
  while (!entries_.empty() && entries_.front().number <= trimmed_) {
    const Entry entry = entries_.front();
    entries_.pop_front();
    database_.supersede(entry.timed);
    // The last one runs, so that the table remembers its number.
    if (!entries_.empty() && entries_.front().number <= trimmed_) database_.supersede(entry.added);
  }
  if (entries_.empty() && std::exchange(ring_end_, 0) > idle_ring_bytes_max) {
    std::ignore = ::ftruncate(ring_.get(), idle_ring_bytes_max);
  }
}

void IntentLog::after_rollback() {
  trimming_ = trimmed_;
  newest_ = committed_;
  while (!entries_.empty() && entries_.back().number > newest_) entries_.pop_back();
}

}  // namespace perdure::servers::storage
