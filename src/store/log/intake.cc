#include "store/log/intake.h"

#include <algorithm>

namespace perdure::store {
namespace {

/// What a source may send beyond what we have taken.
constexpr std::size_t window_bytes = 2 << 20;

}  // namespace

void Intake::start(NodeId source) {
  stop();
  source_ = source;
  ++ticket_;
  send_fetch(window_bytes, log_.head());
}

void Intake::stop() {
  for (const wire::Slice& slice : std::exchange(queue_, {})) {
    for (int at = std::exchange(next_entry_, 0); at < slice.entries_size(); ++at) {
      for (const BlobId id : blobs_of(slice.entries(at))) shelf_.release(id);
    }
  }
  source_.reset();
  taken_bytes_ = 0;
}

void Intake::send_fetch(std::size_t credit_bytes, std::optional<Position> head) {
  wire::Fetch fetch;
  fetch.set_shard(log_.shard().value());
  fetch.set_ticket(ticket_);
  fetch.set_credit_bytes(credit_bytes);
  if (head) head->copy_to(fetch.mutable_head());
  mesh_.send(*source_, std::move(fetch));
}

void Intake::on_slice(NodeId from, wire::Slice slice) {
  if (from != source_ || slice.ticket() != ticket_) return;
  log_.rebase(Position::from(slice.base()));
  for (const wire::Entry& entry : slice.entries()) {
    for (const BlobId id : blobs_of(entry)) {
      std::vector<NodeId> sources = log_.members();
      sources.insert(sources.begin(), from);
      shelf_.retain(id, sources);
    }
  }
  if (!slice.entries().empty() || slice.last()) queue_.push_back(std::move(slice));
}

Intake::Outcome Intake::take_entry(wire::Slice& slice) {
  wire::Entry& entry = *slice.mutable_entries(next_entry_);
  const Position previous = Position::from(slice.previous());
  const Position position{Ballot{entry.ballot()}, previous.index + 1};
  const std::vector<BlobId> blobs = blobs_of(entry);
  const std::size_t weight = weight_of(entry);

  if (position.index > log_.base().index && !log_.holds(position)) {
    const bool from_owner = slice.ballot() == log_.promise().value();
    const bool better = slice.ballot() == 0 && Position::from(slice.head()) > log_.head();
    if (!(from_owner || better) || !log_.holds(previous)) return Outcome::refused;
    if (!std::ranges::all_of(blobs, [&](BlobId id) { return shelf_.has(id); })) {
      return Outcome::waiting;
    }
    log_.put(position.index, std::move(entry));
  }
  for (const BlobId id : blobs) shelf_.release(id);
  position.copy_to(slice.mutable_previous());
  ++next_entry_;
  taken_bytes_ += weight;
  return Outcome::taken;
}

bool Intake::step() {
  bool took = false;
  while (!queue_.empty()) {
    wire::Slice& slice = queue_.front();
    if (next_entry_ < slice.entries_size()) {
      const Outcome outcome = take_entry(slice);
      if (outcome == Outcome::waiting) break;
      if (outcome == Outcome::refused) stop();
      took |= outcome == Outcome::taken;
    } else if (slice.last()) {
      stop();
    } else {
      queue_.pop_front();
      next_entry_ = 0;
    }
  }
  // A slow disk holds the credit back, so memory stays bounded here too.
  if (taken_bytes_ >= window_bytes / 4 && log_.unwritten_bytes() < window_bytes) {
    send_fetch(std::exchange(taken_bytes_, 0), std::nullopt);
  }
  return took;
}

}  // namespace perdure::store
