#include "store/log/log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/invariant.h"
#include "store/log/change.pb.h"

namespace perdure::store {
namespace {

/// More would delay the batch that it rides with.
constexpr std::size_t unwritten_bytes_max = 256 << 10;

}  // namespace

Log::Log(SavedLog saved, BlobStore& blob_store)
    : shard_(saved.config.shard()),
      is_followed_(saved.config.shard() >= saved.config.shard_count()),
      changed_(saved.batch == 0),
      state_(std::move(saved)),
      blob_store_(blob_store) {
  find_head();
  first_unwritten_ = (changed_ ? base() : head_).index + 1;
  for (std::uint64_t index = base().index + 1; index <= head_.index; ++index) {
    if (at(index).is_config()) configs_[index] = at(index).config();
  }
  participants_ = store::participants(config());
  for (const SavedEntry& each : state_.entries) count_in(each.entry);
  if (changed_) unwritten_bytes_ = bytes_;
  if (!changed_) syncing_ = {promise(), whole(), head_, config_changes_, floor()};
}

const ShardConfig& Log::config_at(std::uint64_t index) const {
  const auto later = configs_.upper_bound(index);
  return later == configs_.begin() ? state_.config : std::prev(later)->second;
}

std::uint64_t Log::config_index() const { return configs_.empty() ? 0 : configs_.rbegin()->first; }

Position Log::position_at(std::uint64_t index) const {
  INVARIANT(index >= base().index && index <= head_.index);
  if (index >= same_ballot_from_) return {head_.ballot, index};
  return index == base().index ? base() : Position{at(index).ballot(), index};
}

const Entry& Log::at(std::uint64_t index) const {
  INVARIANT(index > base().index && index <= head_.index);
  return state_.entries[index - base().index - 1].entry;
}

bool Log::holds(Position position) const {
  return position.index >= base().index && position.index <= head().index &&
         position_at(position.index) == position;
}

Position Log::shared_with(Position other_head) const {
  if (holds(other_head)) return other_head;
  // Both logs' entries of one ballot are prefixes of what its owner wrote.
  const auto later = std::ranges::partition_point(state_.entries, [&](const SavedEntry& each) {
    return each.entry.ballot() <= other_head.ballot;
  });
  const Position last = position_at(base().index + (later - state_.entries.begin()));
  return last.ballot == other_head.ballot && last.index < other_head.index ? last : base();
}

bool Log::has_blobs_of(const Entry& entry) const {
  return !entry.names_blobs() ||
         std::ranges::all_of(entry.blobs(), [&](BlobId id) { return blob_store_.has(id); });
}

bool Log::names(BlobId id) const {
  return std::ranges::any_of(state_.entries, [&](const SavedEntry& each) {
    return each.entry.names_blobs() && std::ranges::count(each.entry.blobs(), id) > 0;
  });
}

std::optional<std::uint64_t> Log::first_lacking_blob() const {
  const auto found = std::ranges::find_if_not(
      state_.entries, [&](const SavedEntry& each) { return has_blobs_of(each.entry); });
  if (found == state_.entries.end()) return std::nullopt;
  return base().index + 1 + (found - state_.entries.begin());
}

void Log::raise_promise(Ballot ballot) {
  if (ballot <= promise()) return;
  state_.promise = ballot;
  note_pressing_change();
}

void Log::make_whole() {
  state_.is_only_learned = state_.is_hot_copy = false;
  if (!std::exchange(state_.whole, true)) note_pressing_change();
}

void Log::put(std::uint64_t index, Entry entry) {
  INVARIANT(index > base().index && index <= head_.index + 1);
  INVARIANT(!held_from_);
  if (index <= head_.index) {
    // An entry gives way only to another ballot's.
    INVARIANT(at(index).ballot() != entry.ballot());
    cut_from(index);
  }
  add(std::move(entry));
}

void Log::append(Entry entry) {
  if (!held_from_ && owes_blobs_of(entry)) held_from_ = head_.index + 1;
  add(std::move(entry));
}

bool Log::owes_blobs_of(const Entry& entry) const {
  const OwedBlobs& owed = blob_store_.owed();
  return entry.names_blobs() && !owed.all().empty() &&
         std::ranges::any_of(entry.blobs(), [&](BlobId id) { return owed.contains(id); });
}

void Log::review_held(bool are_awaited) {
  while (held_from_ && !owes_blobs_of(at(*held_from_))) {
    unwritten_bytes_ += at(*held_from_).weight();
    changed_ = true;
    if (++*held_from_ > head_.index) held_from_.reset();
  }
  if (held_from_ && are_awaited) blob_store_.await(at(*held_from_).blobs());
}

void Log::drop_held() {
  if (!held_from_) return;
  spdlog::debug("held entries are dropped");
  cut_from(*std::exchange(held_from_, std::nullopt));
}

void Log::add(Entry entry) {
  const std::uint64_t index = head_.index + 1;
  INVARIANT(entry.ballot() <= promise());
  INVARIANT(entry.ballot() >= head_.ballot && first_unwritten_ <= index);
  if (entry.ballot() != head_.ballot) same_ballot_from_ = index;
  head_ = {entry.ballot(), index};
  count_in(entry);
  if (!held_from_) {
    changed_ = true;
    unwritten_bytes_ += entry.weight();
  }
  const Entry& added = state_.entries.emplace_back(std::move(entry)).entry;
  if (!added.is_config()) return;
  configs_[index] = added.config();
  on_config_changed();
}

void Log::rebase(Position base, std::uint64_t replaced_by, ShardConfig config_at_base) {
  if (base.index <= state_.base.index && head().index > 0) return;
  INVARIANT(base.ballot <= promise() && config_at_base.shard() == shard_.value());
  INVARIANT(!held_from_ || std::max(base.index, replaced_by) < *held_from_);
  if (holds(base)) {
    replaced_by = std::max(replaced_by, state_.replaced_by);
  } else {
    cut_from(state_.base.index + 1);
    note_pressing_change();
  }
  const ShardConfig before = config();
  for (auto index = state_.base.index; index < base.index && !state_.entries.empty(); ++index) {
    count_out(state_.entries.front());
    state_.entries.pop_front();
  }
  state_.base = base;
  state_.replaced_by = replaced_by;
  state_.config = std::move(config_at_base);
  configs_.erase(configs_.begin(), configs_.upper_bound(base.index));
  find_head();
  INVARIANT(!state_.entries.empty() || bytes_ == 0);
  first_unwritten_ = std::max(first_unwritten_, base.index + 1);
  note_new_state();
  if (!same_config(before, config())) on_config_changed();
}

void Log::stay_partial_until(std::uint64_t index) {
  if (index <= replaced_by()) return;
  state_.replaced_by = index;
  note_new_state();
}

void Log::forget(const wire::Forget& forget) {
  if (!holds(Position::from(forget.after())) || forget.after().index() > writable()) return;
  for (const std::uint64_t index : forget.indexes()) {
    if (index <= base().index || index >= forget.after().index()) continue;
    SavedEntry& saved = state_.entries[index - base().index - 1];
    if (!saved.entry.is_record()) continue;
    saved.forgotten_bytes = saved.entry.payload().size();
    saved.entry = saved.entry.without_payload();
  }
}

void Log::erase_through(std::uint64_t index) {
  if (index <= erasure() || index > base().index) return;
  state_.erasure = index;
  state_.is_erased = false;
  ++erasures_asked_;
  note_new_state();
}

void Log::on_erased(std::uint64_t asked) {
  if (asked != erasures_asked_) return;
  state_.is_erased = true;
  note_new_state();
}

void Log::empty(ShardConfig config) {
  INVARIANT(config.shard() == shard_.value());
  // It will not hear of the shard's later erasures.
  state_.is_erased = state_.is_erased && head().index == 0;
  ++erasures_asked_;
  configs_.clear();
  cut_from(base().index + 1);
  state_.config = std::move(config);
  state_.base = {};
  state_.replaced_by = state_.erasure = 0;
  find_head();
  INVARIANT(bytes_ == 0);
  first_unwritten_ = 1;
}

void Log::reset(ShardConfig config, std::uint64_t era, bool removed) {
  INVARIANT(era >= state_.era);
  empty(std::move(config));
  // A damaged log may hold what it had as a member.
  if (removed && !state_.removed && !whole()) state_.is_erased = false;
  state_.era = era;
  state_.removed = removed;
  state_.whole = state_.is_only_learned = state_.is_hot_copy = false;
  state_.floor = {};
  disclaim();
  on_config_changed();
}

void Log::replace(SavedLog saved) {
  reset(saved.config, saved.era, saved.removed);
  raise_promise(saved.promise);
  rebase(saved.base, saved.replaced_by, std::move(saved.config));
  for (SavedEntry& each : saved.entries) put(head_.index + 1, std::move(each.entry));
  state_.whole = saved.whole;
  state_.is_hot_copy = saved.is_hot_copy;
  state_.floor = saved.floor;
  state_.erasure = saved.erasure;
  state_.is_erased &= saved.is_erased;
}

void Log::release(Position floor, ShardConfig config_at_floor) {
  INVARIANT(floor >= head_ && floor >= state_.floor && floor.ballot <= promise());
  const bool has_other_config = !same_config(config_at_floor, config());
  empty(std::move(config_at_floor));
  state_.floor = floor;
  // A damaged log may hold what it had before.
  if (!whole()) state_.is_erased = false;
  has_other_config ? on_config_changed() : note_pressing_change();
}

void Log::give_up_from(std::uint64_t index) {
  cut_from(index);
  state_.whole = false;
  disclaim();
}

void Log::on_old_disk() {
  state_.is_hot_copy |= std::exchange(state_.whole, false);
  disclaim();
}

/// What is on the disk is about to go, so it is claimed no more.
void Log::disclaim() {
  note_pressing_change();
  for (std::optional<Durable>* claimed : {&durable_, &syncing_}) {
    if (*claimed) *claimed = Durable{.promise = (*claimed)->promise};
  }
}

void Log::begin_era(std::uint64_t era, Entry config) {
  INVARIANT(era > state_.era && config.is_config());
  state_.era = era;
  state_.removed = false;
  state_.replaced_by = std::min(replaced_by(), head_.index);
  put(head().index + 1, std::move(config));
}

void Log::cut_from(std::uint64_t index) {
  // The base is committed.
  INVARIANT(index > base().index && !held_from_);
  while (base().index + state_.entries.size() >= index) {
    count_out(state_.entries.back());
    state_.entries.pop_back();
    note_pressing_change();
  }
  find_head();
  first_unwritten_ = std::min(first_unwritten_, index);
  changed_ = true;
  if (config_index() < index) return;
  spdlog::debug("a change of members is undone");
  configs_.erase(configs_.lower_bound(index), configs_.end());
  on_config_changed();
}

void Log::find_head() {
  const auto& entries = state_.entries;
  const Position head =
      entries.empty() ? base()
                      : Position{entries.back().entry.ballot(), base().index + entries.size()};
  if (std::exchange(head_, head) != head) same_ballot_from_ = head.index;
}

void Log::note_new_state() {
  encoded_state_.clear();
  changed_ = true;
}

void Log::note_pressing_change() {
  note_new_state();
  pressing_ = true;
}

void Log::on_config_changed() {
  ++config_changes_;
  note_pressing_change();
  participants_ = store::participants(config());
  for (const SavedEntry& each : state_.entries) {
    for (const BlobId id : each.entry.blobs()) blob_store_.add_sources(id, participants_);
  }
}

void Log::count_in(const Entry& entry) {
  bytes_ += entry.weight();
  if (!entry.names_blobs()) return;
  for (const BlobId id : entry.blobs()) blob_store_.retain(id, participants_);
}

void Log::count_out(const SavedEntry& saved) {
  const std::size_t bytes = saved.entry.weight() + saved.forgotten_bytes;
  INVARIANT(bytes <= bytes_);
  bytes_ -= bytes;
  if (!saved.entry.names_blobs()) return;
  std::ranges::copy(saved.entry.blobs(), std::back_inserter(dropped_blobs_));
}

bool Log::is_pressing() const {
  return changed_ && (pressing_ || first_unwritten_ <= std::min(awaited_, writable()) ||
                      unwritten_bytes_ >= unwritten_bytes_max);
}

std::uint64_t Log::oldest_batch() const {
  return first_unwritten_ > base().index + 1 ? state_.entries.front().batch : state_.batch;
}

void Log::rewrite() {
  first_unwritten_ = base().index + 1;
  note_pressing_change();
}

std::string Log::encode_state() const {
  disk::Change change;
  *change.mutable_config() = state_.config;
  change.set_era(era());
  change.set_removed(removed());
  change.set_promise(promise().value());
  change.set_whole(whole());
  change.set_is_only_learned(state_.is_only_learned);
  change.set_is_hot_copy(state_.is_hot_copy);
  change.set_erasure(erasure());
  change.set_replaced_by(replaced_by());
  change.set_is_erased(state_.is_erased);
  base().copy_to(change.mutable_base());
  if (floor().index > 0) floor().copy_to(change.mutable_floor());
  return change.SerializeAsString();
}

Log::Change Log::take_change(std::uint64_t batch) {
  INVARIANT(changed_ && !syncing_ && syncing_dropped_blobs_.empty() && batch > state_.batch);
  INVARIANT(first_unwritten_ > base().index && first_unwritten_ <= writable() + 1);
  INVARIANT(head_.ballot <= promise() && erasure() <= base().index);
  if (encoded_state_.empty()) encoded_state_ = encode_state();
  const std::uint64_t last = writable();
  const auto end = state_.entries.end() - static_cast<std::ptrdiff_t>(head_.index - last);
  const auto first = end - static_cast<std::ptrdiff_t>(last + 1 - first_unwritten_);
  Change change{encoded_state_, std::exchange(first_unwritten_, last + 1), {first, end}};
  for (SavedEntry& saved : std::ranges::subrange(first, end)) {
    saved.batch = batch;
    change.entry_bytes += saved.entry.weight();
  }
  state_.batch = batch;
  changed_ = pressing_ = is_claimed_ = false;
  unwritten_bytes_ = 0;
  const bool holds_config = held_from_ && config_index() > last;
  syncing_ = {promise(), whole(), position_at(last),
              holds_config ? durable_->config_changes : config_changes_, floor()};
  std::swap(syncing_dropped_blobs_, dropped_blobs_);
  return change;
}

void Log::on_synced() {
  INVARIANT(syncing_.has_value());
  INVARIANT(!durable_ || durable_->promise <= syncing_->promise);
  durable_ = std::exchange(syncing_, std::nullopt);
  if (syncing_dropped_blobs_.empty()) return;
  for (const auto& watcher : release_watchers_) {
    if (const auto warn = watcher.lock()) (*warn)();
  }
  for (const BlobId id : std::exchange(syncing_dropped_blobs_, {})) blob_store_.release(id);
}

}  // namespace perdure::store
