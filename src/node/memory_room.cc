#include "node/memory_room.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "remote/names.h"

namespace perdure::node {
namespace {

constexpr Duration review_every = 1s;
/// The node itself keeps one part in so many.
constexpr std::uint64_t own_divisor = 20;
/// For this long a new process is counted as the largest of its fleet.
constexpr Duration youth = 10s;
/// A process of an unknown fleet starts if this much is free.
constexpr std::uint64_t unknown_bytes = 64 << 20;
/// But it is counted as so large that only this many load at once on an empty node.
constexpr std::uint64_t unknown_at_once = 8;

std::uint64_t within(std::uint64_t limit, std::uint64_t bytes) {
  return limit == 0 ? bytes : std::min(limit, bytes);
}

}  // namespace

MemoryRoom::Claim::Claim(MemoryRoom& room, Holder holder)
    : room_(room), holder_(std::move(holder)) {
  room_.claims_.insert(this);
  ++room_.fleets_[holder_.fleet].claims;
}

MemoryRoom::Claim::~Claim() {
  room_.held_ -= held_;
  room_.taken_ -= taken_;
  room_.wanted_ -= wanted_;
  room_.claims_.erase(this);
  if (--room_.fleets_[holder_.fleet].claims == 0) room_.fleets_.erase(holder_.fleet);
}

bool MemoryRoom::Claim::try_start() {
  const Fleet& fleet = room_.fleets_.at(holder_.fleet);
  const std::uint64_t room = room_.for_starts();
  is_new_ = true;
  bytes_ =
      within(holder_.limit_bytes,
             std::max(fleet.largest_bytes, fleet.is_known ? 0 : std::min(unknown_bytes, room / 4)));
  const std::uint64_t others = room_.taken_ + room_.wanted_;
  // Processes arrive whole, so a reserve that could not hold one is of no use.
  const std::uint64_t spare = room_.size_.reserve > 0 ? bytes_ : 0;
  const bool fits = others + bytes_ <= room && others + bytes_ + spare <= room_.capacity_;
  if (!decide(others == 0 || fits)) return false;
  on_weighed(0);
  return true;
}

bool MemoryRoom::Claim::try_resume(std::uint64_t bytes) {
  is_new_ = false;
  bytes_ = bytes;
  // One that is larger than the node could otherwise never run.
  const std::uint64_t others = room_.held_ + (is_next_ ? 0 : room_.promised());
  return decide(bytes == 0 || others == 0 || others + bytes <= room_.capacity_);
}

bool MemoryRoom::Claim::decide(bool fits) {
  granted_at_ = room_.loop_.now();
  is_granted_ = fits;
  refused_since_ = fits ? std::nullopt : std::optional(refused_since_.value_or(granted_at_));
  recount();
  return fits;
}

void MemoryRoom::Claim::on_weighed(std::uint64_t bytes) {
  if (std::exchange(bytes_, bytes) == bytes) return;
  Fleet& fleet = room_.fleets_.at(holder_.fleet);
  fleet.largest_bytes = std::max(fleet.largest_bytes, bytes);
  recount();
}

void MemoryRoom::Claim::on_loaded() {
  if (std::exchange(room_.fleets_.at(holder_.fleet).is_known, true)) return;
  for (Claim* claim : room_.claims_) {
    if (claim->holder_.fleet == holder_.fleet) claim->recount();
  }
}

std::uint64_t MemoryRoom::Claim::expected_bytes() const {
  if (!is_new_ || room_.loop_.now() - granted_at_ >= youth) return bytes_;
  const Fleet& fleet = room_.fleets_.at(holder_.fleet);
  const std::uint64_t guess =
      fleet.is_known ? 0 : std::max(unknown_bytes, room_.for_starts() / unknown_at_once);
  return std::max(bytes_, within(holder_.limit_bytes, std::max(fleet.largest_bytes, guess)));
}

void MemoryRoom::Claim::recount() {
  room_.held_ -= std::exchange(held_, is_granted_ ? bytes_ : 0);
  room_.held_ += held_;
  room_.taken_ -= std::exchange(taken_, is_granted_ ? expected_bytes() : 0);
  room_.taken_ += taken_;
  room_.wanted_ -= std::exchange(wanted_, refused_since_ && !is_new_ ? bytes_ : 0);
  room_.wanted_ += wanted_;
}

std::string MemoryRoom::Claim::explain() const {
  const std::uint64_t reserve = room_.capacity_ - room_.for_starts();
  const std::string kept =
      !is_new_            ? ""
      : room_.wanted_ > 0 ? ", and others wait to resume"
      : reserve > 0 ? fmt::format(", of which {} MiB are kept for a rack's loss", reserve >> 20)
                    : "";
  return fmt::format(
      "waits for memory: it needs about {} MiB, and its node's processes take {} MiB of {}{}. It "
      "goes on once others are ended or paused, or machines are added",
      std::max<std::uint64_t>(bytes_ >> 20, 1), room_.taken_ >> 20, room_.capacity_ >> 20, kept);
}

MemoryRoom::MemoryRoom(io::Loop& loop, Size size) : loop_(loop), size_(std::move(size)) {
  review();
}

std::size_t MemoryRoom::waiting() const {
  return std::ranges::count_if(claims_, [now = loop_.now()](const Claim* claim) {
    return claim->refused_since_ && now - *claim->refused_since_ >= remote::stuck_after;
  });
}

std::uint64_t MemoryRoom::for_starts() const {
  return capacity_ - static_cast<std::uint64_t>(static_cast<double>(capacity_) * size_.reserve);
}

std::uint64_t MemoryRoom::room_for_files(std::uint64_t resident) const {
  constexpr std::uint64_t assured_bytes = 128 << 20;
  if (resident <= assured_bytes) return assured_bytes;
  const auto left_of = [&](std::uint64_t all) {
    return all - std::min(all, held_ + all / own_divisor);
  };
  std::uint64_t room = size_.bytes > 0 ? left_of(size_.bytes) : UINT64_MAX;
  if (size_.free_on_host) room = std::min(room, left_of(held_ + resident + size_.free_on_host()));
  return std::max(room, assured_bytes);
}

void MemoryRoom::review() {
  timer_ = loop_.after(review_every, [this] { review(); });
  for (Claim* claim : claims_) claim->recount();
  const std::uint64_t all = size_.bytes > 0 ? size_.bytes : held_ + size_.free_on_host();
  capacity_ = all - all / own_divisor;
  // Where other programs have filled a host, ours are not the ones to stop.
  if (size_.bytes > 0 && held_ + wanted_ > capacity_) keep_the_oldest();
}

void MemoryRoom::keep_the_oldest() {
  std::vector<std::pair<Duration, Claim*>> by_age;
  for (Claim* claim : claims_) {
    if (claim->is_evicted_ || (claim->is_new_ && !claim->is_granted_)) continue;
    by_age.emplace_back(claim->holder_.born(), claim);
  }
  std::ranges::sort(by_age);
  std::uint64_t kept = 0;
  for (const auto& [age, claim] : by_age) {
    if (kept == 0 || kept + claim->bytes_ <= capacity_) {
      kept += claim->bytes_;
      claim->is_next_ = !claim->is_granted_;
    } else if (claim->is_granted_) {
      claim->is_evicted_ = claim->holder_.evict();
    } else {
      claim->is_next_ = false;
    }
  }
}

std::uint64_t MemoryRoom::promised() const {
  if (wanted_ == 0) return 0;
  std::uint64_t bytes = 0;
  for (const Claim* claim : claims_) {
    if (claim->is_next_) bytes += claim->wanted_;
  }
  return bytes;
}

}  // namespace perdure::node
