#include "store/log/intake.h"

#include <algorithm>
#include <ranges>

#include "base/invariant.h"

namespace perdure::store {
namespace {

/// What a source may send beyond what we have taken.
constexpr std::size_t window_bytes = 2 << 20;
/// Even urgent blobs are sought a few at a time. A node that has just started takes them for urgent
/// until it has heard a quorum.
constexpr std::ptrdiff_t sought_max = 16;
/// Other urgent blobs may have to wait behind so many.
constexpr std::size_t hurried_bytes_max = 2 << 20;
constexpr Ticks blob_wait_ticks = ticks(1s);

}  // namespace

void Intake::start(NodeId source, Ballot ballot) {
  stop();
  source_ = source;
  ballot_ = ballot;
  if (ballot == Ballot{}) just_asked_ = source;
  ++ticket_;
  send_fetch(window_bytes, log_.head());
}

void Intake::stop() {
  while (!queue_.empty()) drop_first();
  trims_.clear();
  unsought_.clear();
  sought_.clear();
  lacked_.clear();
  feed_ended_ = false;
  waited_ = 0;
  source_.reset();
  ballot_ = {};
  taken_bytes_ = 0;
  committed_ = 0;
}

std::optional<NodeId> Intake::next_source(const Roster& roster, NodeId self, bool needs_best) {
  if (ballot_ != Ballot{} && ballot_ != log_.promise()) stop();
  if (const Report* owner = roster.leader(log_.promise())) {
    // From here on it is fed as any follower is.
    ballot_ = {};
    return source_ == owner->node ? std::nullopt : std::optional(owner->node);
  }
  const Report* candidate = needs_best ? nullptr : roster.claimant(log_.promise());
  if (candidate != nullptr && source_ == candidate->node && ballot_ != Ballot{})
    return std::nullopt;
  if (!needs_best || ballot_ != Ballot{}) stop();
  if (candidate != nullptr) return candidate->node;
  if (!needs_best || source_) return std::nullopt;
  const Report* best = roster.best_log(self);
  // A log may be shorter than its last report says, so the same one is asked once a tick.
  if (best == nullptr || best->head <= log_.head() || just_asked_ == best->node)
    return std::nullopt;
  return best->node;
}

void Intake::on_session(NodeId peer) {
  if (source_ == peer) stop();
  just_asked_.reset();
}

bool Intake::has_work() const {
  return !queue_.empty() || feed_ended_ || taken_bytes_ >= window_bytes / 4;
}

void Intake::send_fetch(std::size_t credit_bytes, std::optional<Position> head) {
  wire::Fetch fetch;
  fetch.set_shard(log_.shard().value());
  fetch.set_ticket(ticket_);
  fetch.set_credit_bytes(credit_bytes);
  if (head) {
    head->copy_to(fetch.mutable_head());
    fetch.set_ballot(ballot_.value());
  }
  mesh_.send(*source_, fetch);
}

/// Of a source with that ballot, if it led, and that head.
bool Intake::may_replace_ours(Ballot leading, Position head) const {
  return leading == Ballot{} ? head > log_.head() : leading == log_.promise();
}

bool Intake::note_trim(const SliceHeader& slice) {
  Trim trim{slice.base, slice.replaced_by, slice.erasure};
  if (!trim.config.ParseFromString(std::string(*slice.base_config)) || !check_shape(trim.config) ||
      trim.config.shard() != log_.shard().value() || slice.base > slice.head) {
    return false;
  }
  // What is queued up to the trim may have lost its blobs.
  if (!log_.holds(trim.base) && !has_staged(trim.base.index)) {
    while (!queue_.empty() && queue_.front().previous.index < trim.base.index) drop_first();
    trims_.clear();
  }
  trims_.push_back(std::move(trim));
  follow_trims();
  return true;
}

void Intake::follow_trims() {
  for (; !trims_.empty(); trims_.pop_front()) {
    auto& [base, replaced_by, erasure, config] = trims_.front();
    const bool keeps_ours = log_.head().index > 0 && base.index > log_.base().index &&
                            !log_.is_partial() && !is_short_of_room_;
    const bool is_replaced = replaced_by <= base.index ||
                             (log_.holds(base) && log_.head().index >= replaced_by) ||
                             has_staged(replaced_by);
    if (keeps_ours && !is_replaced) return;
    log_.rebase(base, replaced_by, std::move(config));
    log_.erase_through(erasure);
    while (staged_ > 0 && take_first() == Outcome::taken) {
    }
  }
}

bool Intake::is_staging() const { return !trims_.empty() && !log_.holds(trims_.front().base); }

bool Intake::has_staged(std::uint64_t index) const {
  return staged_ > 0 && queue_[staged_ - 1].position().index >= index;
}

Nodes Intake::holders() const {
  if (!is_staging()) return log_.participants();
  for (std::size_t at = staged_; at-- > 0;) {
    if (queue_[at].entry.is_config()) return participants(queue_[at].entry.config());
  }
  return participants(trims_.front().config);
}

void Intake::on_slice(NodeId from, Slice& slice) {
  if (from != source_ || slice.ticket != ticket_) return;
  if (ballot_ != Ballot{} && slice.leading != ballot_) return stop();
  INVARIANT(slice.leading <= log_.promise() && slice.head.ballot <= log_.promise());
  if (slice.base_config && !note_trim(slice)) return stop();
  feed_ended_ = slice.is_last;
  if (slice.leading != Ballot{}) committed_ = slice.committed;
  log_.await(slice.awaited);

  Position previous = slice.previous;
  for (Entry& entry : slice.entries) {
    const Position position{entry.ballot(), previous.index + 1};
    if (queue_.empty() && !is_paused_ && previous == log_.head() && !entry.is_config() &&
        may_replace_ours(slice.leading, slice.head) && log_.has_blobs_of(entry)) {
      taken_bytes_ += entry.weight();
      has_progressed_ = true;
      put(previous, std::move(entry), slice.head);
    } else {
      queue(from, {std::move(entry), previous, slice.leading, slice.head});
    }
    previous = position;
  }
  follow_trims();
}

void Intake::queue(NodeId from, Arrival arrival) {
  for (const BlobId id : arrival.entry.blobs()) {
    // One that is here, or on its way to the disk, may yet turn out to need a source.
    blob_store_.retain(id, {});
    if (!blob_store_.has(id)) lacked_.push_back(id);
    if (blob_store_.misses(id)) {
      unsought_.push_back(id);
    } else {
      blob_store_.add_sources(id, {&from, 1});
    }
  }
  queue_.push_back(std::move(arrival));
}

void Intake::seek_blobs(bool urgent) {
  if (std::erase_if(sought_, [&](BlobId id) { return blob_store_.has(id); }) > 0) {
    has_progressed_ = true;
    waited_ = 0;
  }
  // One that was here when its entry came has been asked of the source alone.
  if (staged_ < queue_.size()) {
    for (const BlobId id : queue_[staged_].entry.blobs()) {
      if (!blob_store_.has_denied(id, *source_)) continue;
      Nodes others = holders();
      for (const NodeId known : blob_store_.sources(id)) std::erase(others, known);
      blob_store_.add_sources(id, others);
    }
  }
  if (unsought_.empty()) return;
  std::erase_if(sought_, [&](BlobId id) {
    const bool is_denied = blob_store_.has_denied(id, *source_);
    if (is_denied) pace_.on_denied(id);
    return is_denied || !blob_store_.retains(id);
  });
  auto awaited = std::ranges::count_if(sought_, [&](BlobId id) { return blob_store_.misses(id); });
  Nodes sources = holders();
  sources.insert(sources.begin(), *source_);
  const bool is_newcomer = !is_voter(log_.config(), self_);
  for (; !unsought_.empty(); unsought_.pop_front()) {
    const BlobId id = unsought_.front();
    if (blob_store_.misses(id)) {
      if (awaited++ >= sought_max || !(urgent || pace_.admit(id, is_newcomer))) {
        return blob_store_.keep_released();
      }
      sought_.push_back(id);
    }
    if (blob_store_.retains(id)) blob_store_.add_sources(id, sources);
  }
}

// With one entry's blobs alone in each batch, most of the disk's time would go to others.
void Intake::hurry_next_blobs() {
  std::size_t bytes = 0;
  for (const BlobId id : lacked_ | std::views::take(sought_max)) {
    if (!blob_store_.is_writing(id)) continue;
    bytes += blob_store_.size_of(id);
    if (bytes > hurried_bytes_max) return;
    blob_store_.hurry(id);
  }
}

/// One lost blob must not stop the shard. It is still sought, and its loss shows when it is read.
bool Intake::can_do_without(BlobId id, std::uint64_t index) const {
  if (!blob_store_.has_denied(id, *source_)) return false;
  const auto lacks_it = [&](NodeId node) {
    return node == self_ || blob_store_.has_denied(id, node);
  };
  // An entry that is not committed may yet be given up, so it must bring no new loss.
  return (index <= committed_ && std::ranges::all_of(holders(), lacks_it)) || log_.names(id);
}

bool Intake::has_blobs_of(const Arrival& arrival) const {
  return std::ranges::all_of(arrival.entry.blobs(), [&](BlobId id) {
    return blob_store_.has(id) || can_do_without(id, arrival.position().index);
  });
}

Intake::Outcome Intake::stage_next() {
  if (staged_ == queue_.size()) return Outcome::waiting;
  const Arrival& arrival = queue_[staged_];
  if (!may_replace_ours(arrival.leading, arrival.head)) return Outcome::refused;
  if (is_paused_ || !has_blobs_of(arrival)) return Outcome::waiting;
  has_progressed_ |= arrival.position() > furthest_staged_;
  furthest_staged_ = std::max(furthest_staged_, arrival.position());
  taken_bytes_ += arrival.entry.weight();
  ++staged_;
  return Outcome::taken;
}

Intake::Outcome Intake::take_first() {
  const Arrival& arrival = queue_.front();
  const Position position = arrival.position();
  if (position.index > log_.base().index && !log_.holds(position)) {
    if (!may_replace_ours(arrival.leading, arrival.head) || !log_.holds(arrival.previous)) {
      return Outcome::refused;
    }
    if (is_paused_ || !has_blobs_of(arrival)) return Outcome::waiting;
    put(arrival.previous, arrival.entry, arrival.head);
  }
  drop_first();
  has_progressed_ = true;
  return Outcome::taken;
}

void Intake::put(Position previous, Entry entry, Position sources_head) {
  const bool is_forgotten =
      !entry.is_record() && !entry.is_config() && entry.ballot() == previous.ballot;
  // A log that had a state of its own still has that. One that is being refilled has none until it
  // has what the record was forgotten for, which is committed.
  if (is_forgotten && (log_.is_partial() || (!log_.whole() && !log_.is_hot_copy()))) {
    log_.stay_partial_until(committed_ > 0 ? committed_ : sources_head.index);
  }
  log_.put(previous.index + 1, std::move(entry));
}

void Intake::drop_first() {
  const Entry& entry = queue_.front().entry;
  for (const BlobId id : entry.blobs()) blob_store_.release(id);
  if (staged_ > 0) {
    --staged_;
  } else {
    taken_bytes_ += entry.weight();
  }
  queue_.pop_front();
}

bool Intake::step(bool urgent) {
  Outcome outcome = Outcome::taken;
  for (follow_trims(); !queue_.empty(); follow_trims()) {
    outcome = is_staging() ? stage_next() : take_first();
    if (outcome != Outcome::taken) break;
    waited_ = 0;
  }
  if (outcome == Outcome::refused || (queue_.empty() && feed_ended_)) stop();
  seek_blobs(urgent);
  while (!lacked_.empty() && (queue_.empty() || blob_store_.has(lacked_.front()) ||
                              !blob_store_.retains(lacked_.front()))) {
    lacked_.pop_front();
  }
  if (urgent && outcome == Outcome::waiting && !is_paused_ && staged_ < queue_.size()) {
    pace_.give_way();
    blob_store_.await(queue_[staged_].entry.blobs());
    hurry_next_blobs();
  }
  // A slow disk holds the credit back, so memory stays bounded here too.
  if (taken_bytes_ >= window_bytes / 4 && log_.unwritten_bytes() < window_bytes) {
    send_fetch(std::exchange(taken_bytes_, 0), std::nullopt);
  }
  INVARIANT(source_ || queue_.empty());
  return std::exchange(has_progressed_, false);
}

bool Intake::awaits_transfer() const {
  if (is_paused_ || staged_ == queue_.size()) return false;
  const auto is_sending = [&](NodeId node) { return mesh_.is_sending_blobs(node); };
  const auto is_denied = [&](BlobId id) { return blob_store_.has_denied(id, *source_); };
  const auto is_missed = [&](BlobId id) { return blob_store_.misses(id); };
  const auto& blobs = queue_[staged_].entry.blobs();
  return (is_sending(*source_) || std::ranges::any_of(holders(), is_sending)) &&
         std::ranges::any_of(blobs, is_missed) && std::ranges::none_of(blobs, is_denied);
}

void Intake::tick() {
  just_asked_.reset();
  // The blob that we wait for may have been trimmed, and only an owner's feed is sure to say so.
  const bool is_in_the_dark = !queue_.empty() && (feed_ended_ || queue_.back().leading == Ballot{});
  if (is_in_the_dark && !awaits_transfer() && ++waited_ >= blob_wait_ticks) stop();
}

}  // namespace perdure::store
