#include "process/history/allowance.h"

#include <algorithm>

#include "process/history/packing.h"
#include "process/history/record.pb.h"

namespace perdure::process {
namespace {

/// A logged byte counts for so many: its next checkpoint may hold it again, and must be affordable.
constexpr std::uint64_t log_weight = 4;
/// A process may record so much between two ticks, whatever its neighbours do.
constexpr std::uint64_t little_bytes = 8 << 10;
/// A blob of this size waits for no turn.
constexpr std::uint64_t little_blob_bytes = 64 << 10;
/// At each checkpoint a process gives up this part of a reservation that it does not use.
constexpr std::uint64_t release_divisor = 64;
/// So many other nodes write to the same disks, and may act on the same news of the room.
constexpr std::uint64_t rivals = 3;
constexpr std::uint64_t jump_divisor = 16;
constexpr std::uint64_t jump_bytes_min = 256 << 10;

/// Whether its next checkpoint is much larger than it has been. Such a process is not steady,
/// however much headroom is left: many small floods would each take a step, and use it up.
bool jumps(std::uint64_t last, std::optional<std::uint64_t> reserved,
           std::optional<std::uint64_t> next) {
  const std::uint64_t usual = std::max(last, reserved.value_or(0));
  return last > 0 && next > usual + std::max(usual / jump_divisor, jump_bytes_min);
}

}  // namespace

void Allowance::on_base(std::span<const BlobId> blobs) {
  const std::uint64_t before = std::exchange(named_bytes_, 0);
  for (const BlobId id : blobs) named_bytes_ += log_.store().size_of(id);
  if (named_bytes_ < before) log_.room().on_garbage(before - named_bytes_);
  if (!reserved_bytes_) reserved_bytes_ = named_bytes_;
}

void Allowance::keep_shortcuts_of(const Checkpoint& checkpoint) {
  std::vector<Hold> holds;
  for (const std::string& id : checkpoint.shortcuts())
    holds.push_back(keep_shortcut(stored_id<BlobId>(id), nullptr));
  shortcuts_ = std::move(holds);
}

Hold Allowance::keep_shortcut(BlobId id, store::Bytes bytes) {
  return log_.store().put_blob(log_.shard(), id, std::move(bytes), {.is_local = true}, [] {});
}

void Allowance::on_stored() {
  live_bytes_ = next_bytes_.value_or(live_bytes_);
  if (is_past_share_) return;
  const std::uint64_t reserved = reserved_bytes_.value_or(0);
  reserved_bytes_ = std::max(live_bytes_, reserved - reserved / release_divisor);
}

std::uint64_t Allowance::growth() const {
  const std::uint64_t bytes = next_bytes_.value_or(live_bytes_);
  return bytes - std::min(bytes, reserved_bytes_.value_or(0));
}

Hold Allowance::on_packed(std::span<const BlobId> blobs,
                          const std::map<BlobId, double>& live_parts) {
  std::map<BlobId, std::size_t> fresh;
  for (const Put& put : puts_) fresh.emplace(put.id, put.size);
  next_bytes_ = 0;
  std::uint64_t stored = 0;
  for (const BlobId id : blobs) {
    const auto found = fresh.find(id);
    const std::size_t size = found != fresh.end() ? found->second : log_.store().size_of(id);
    const auto part = live_parts.find(id);
    const std::size_t live =
        part == live_parts.end()
            ? size
            : static_cast<std::size_t>(part->second * static_cast<double>(size));
    *next_bytes_ += live;
    if (found == fresh.end()) stored += live;
  }
  // Its new files, such as libraries, have been admitted already, so they are no growth.
  const std::uint64_t reserved = reserved_bytes_.value_or(0);
  const std::uint64_t admitted = stored - std::min(stored, std::max(live_bytes_, reserved));
  reserved_bytes_ = reserved + admitted;
  if (live_bytes_ > 0) live_bytes_ += admitted;
  start_waiting();
  return Hold(lifetime_.guard([this] { next_bytes_.reset(); }));
}

void Allowance::on_recorded(std::uint64_t bytes) {
  const std::uint64_t before = std::exchange(recorded_bytes_, bytes);
  const std::uint64_t added = bytes >= before ? bytes - before : bytes;
  recent_bytes_ += added;
  log_.room().on_recorded(added);
}

void Allowance::on_streams(std::uint64_t bytes, std::uint64_t logged_bytes) {
  settled_bytes_ = log_.room().reported().is_tight ? std::min(settled_bytes_, bytes) : bytes;
  grown_bytes_ = bytes - settled_bytes_;
  if (grown_bytes_ < ShardRoom::flood_bytes_min) {
    flood_ = {};
  } else if (!flood_) {
    flood_ = log_.room().count_flood();
  }
  unlogged_bytes_ = bytes - std::min(bytes, logged_bytes);
  unlogged_cut_bytes_ = logged_bytes - std::min(bytes, logged_bytes);
}

bool Allowance::admits_batch(std::uint64_t bytes) const {
  return bytes < little_bytes || log_.room().admits_batch(bytes);
}

bool Allowance::has_credit() const {
  return recent_bytes_ < little_bytes || !log_.room().is_in_debt();
}

Hold Allowance::put_blob(BlobId id, store::Bytes bytes, store::PutHints hints, Task done) {
  const std::size_t size = bytes->size();
  const auto put =
      puts_.insert(puts_.end(), {id, std::move(bytes), size, std::move(hints), std::move(done)});
  waiting_bytes_ += size;
  if (++waiting_ == 1) try_start(*put);
  return Hold(lifetime_.guard([this, put] {
    if (put->bytes) {
      --waiting_;
      waiting_bytes_ -= put->size;
    } else {
      put_bytes_ -= put->size;
    }
    puts_.erase(put);
  }));
}

bool Allowance::try_start(Put& put) {
  const ShardRoom& room = log_.room();
  const std::uint64_t kept = held_bytes() - std::min(held_bytes(), unlogged_cut_bytes_);
  // A first checkpoint is exempt, so that a new process still fits beside a flood.
  const bool leaves_room_for_rivals = live_bytes_ == 0 || room.affords(0, (1 + rivals) * put.size);
  const bool is_within_share = room.affords(kept + put.size, put.size) && leaves_room_for_rivals;
  const bool is_steady = next_bytes_ && !jumps(live_bytes_, reserved_bytes_, next_bytes_) &&
                         room.affords_steady(growth(), waiting_bytes_);
  is_short_ = (!is_within_share && !is_steady) || unlogged_bytes_ > room.growth_bytes_max();
  if (is_short_) {
    put.turn.reset();
    return false;
  }
  if (put.size > little_blob_bytes) {
    if (!put.turn) put.turn = log_.store().take_turn(put.size, room.reported());
    if (!log_.store().has_come(*put.turn)) return false;
  }
  is_past_share_ = !is_within_share;
  --waiting_;
  waiting_bytes_ -= put.size;
  put_bytes_ += put.size;
  put.unstored = log_.room().on_put(put.size);
  put.hold = log_.store().put_blob(log_.shard(), put.id, std::exchange(put.bytes, nullptr),
                                   put.hints, [&put] {
                                     put.unstored = {};
                                     std::exchange(put.done, nullptr)();
                                   });
  return true;
}

bool Allowance::has_room(std::uint64_t log_bytes) const {
  const ShardRoom& room = log_.room();
  const std::uint64_t log_charge = log_weight * log_bytes;
  if (grown_bytes_ + log_bytes > room.growth_bytes_max()) return false;
  // A steady one goes on with its log, while its checkpoint waits for the last one's space.
  return (!is_short() && room.affords(held_bytes() + log_charge)) ||
         (!jumps(live_bytes_, reserved_bytes_, next_bytes_) &&
          room.affords_steady(growth() + unlogged_bytes_ + log_charge));
}

bool Allowance::is_blocked() const {
  // Other shards may have taken the room since it began.
  const auto is_too_large = [&](const Put& put) {
    return put.unstored && put.size >= log_.room().reported().bytes;
  };
  return is_short() || std::ranges::any_of(puts_, is_too_large);
}

void Allowance::tick() {
  recent_bytes_ -= log_.room().is_in_debt() ? std::min(recent_bytes_, little_bytes) : recent_bytes_;
  start_waiting();
}

void Allowance::start_waiting() {
  for (auto put = puts_.begin(); waiting_ > 0; ++put) {
    if (put->bytes && !try_start(*put)) return;
  }
}

}  // namespace perdure::process
