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
/// A new process is counted as the largest of its fleet until it has loaded, and for this long.
constexpr Duration youth = 10s;
/// It has loaded once it has not grown by one part in so many for this long, which spans a
/// weighing.
constexpr std::uint64_t growth_divisor = 32;
constexpr Duration steady_for = 3s;
constexpr Duration loading_max = 1min;
/// A process of an unknown fleet starts if this much is free.
constexpr std::uint64_t unknown_bytes = 64 << 20;
/// But it is counted as so large that only this many load at once on an empty node.
constexpr std::uint64_t unknown_at_once = 8;
/// A waker that is first in line and does not fit then goes to the back, so that smaller ones pass.
constexpr Duration first_in_line_max = 10s;
/// After so long in line, it has younger ones stopped as a resume does. They may never fall asleep.
constexpr Duration in_line_max = 5min;
/// How long a node may be overfull, while its idle processes fall asleep.
constexpr Duration sleepers_wait_max = 10s;

/// Sets a claim's part of one of the room's sums.
void set_part(std::uint64_t& sum, std::uint64_t& part, std::uint64_t value) {
  sum = sum - std::exchange(part, value) + value;
}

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
  if (is_granted_ && refused_since_) room_.wakers_.remove(this);
  is_granted_ = false;
  refused_since_.reset();
  recount();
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
  bytes_ = 0;
  recount();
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
  granted_at_ = grew_at_ = room_.loop_.now();
  is_granted_ = fits;
  refused_since_ = fits ? std::nullopt : std::optional(refused_since_.value_or(granted_at_));
  recount();
  return fits;
}

void MemoryRoom::Claim::on_asleep(bool only_naps) {
  if (is_asleep_ && only_naps_ == only_naps) return;
  is_new_ = false;
  is_asleep_ = true;
  only_naps_ = only_naps;
  recount();
}

bool MemoryRoom::Claim::try_wake() {
  if (refused_since_) return false;
  if (absent_bytes_ == 0 || (room_.wakers_.empty() && can_wake())) {
    wake();
    return true;
  }
  refused_since_ = room_.loop_.now();
  if (room_.wakers_.empty()) room_.first_since_ = *refused_since_;
  room_.wakers_.push_back(this);
  recount();
  return false;
}

// If all the others are fast asleep or in line, none will make room.
bool MemoryRoom::Claim::can_wake() const {
  const std::uint64_t others = room_.held_ + (is_next_ ? 0 : room_.promised());
  return room_.awake_ == awake_ || others + absent_bytes_ <= room_.capacity_;
}

void MemoryRoom::Claim::wake() {
  is_asleep_ = is_next_ = false;
  refused_since_.reset();
  recount();
}

void MemoryRoom::Claim::on_weighed(std::uint64_t bytes, std::uint64_t absent_bytes) {
  if (std::exchange(is_weighed_, true) && bytes_ == bytes && absent_bytes_ == absent_bytes) return;
  bytes_ = bytes;
  absent_bytes_ = absent_bytes;
  if (bytes > grew_to_ + grew_to_ / growth_divisor) {
    grew_at_ = room_.loop_.now();
    grew_to_ = bytes;
  }
  tell_fleet();
  recount();
}

void MemoryRoom::Claim::on_loaded() {
  if (!std::exchange(is_loaded_, true)) tell_fleet();
}

void MemoryRoom::Claim::tell_fleet() {
  Fleet& fleet = room_.fleets_.at(holder_.fleet);
  fleet.largest_bytes = std::max(fleet.largest_bytes, bytes_);
  if (!is_loaded_ || !is_weighed_ || std::exchange(fleet.is_known, true)) return;
  for (Claim* claim : room_.claims_) {
    if (claim->holder_.fleet == holder_.fleet) claim->recount();
  }
}

std::uint64_t MemoryRoom::Claim::expected_bytes() const {
  if (!is_new_ || (is_loaded_ && room_.loop_.now() - granted_at_ >= youth)) return held_bytes();
  const Fleet& fleet = room_.fleets_.at(holder_.fleet);
  const std::uint64_t guess =
      fleet.is_known ? 0 : std::max(unknown_bytes, room_.for_starts() / unknown_at_once);
  return std::max(bytes_, within(holder_.limit_bytes, std::max(fleet.largest_bytes, guess)));
}

void MemoryRoom::Claim::recount() {
  const bool is_awake = is_granted_ && !is_asleep_;
  set_part(room_.held_, held_, is_granted_ ? held_bytes() : 0);
  set_part(room_.taken_, taken_, is_granted_ ? expected_bytes() : 0);
  set_part(room_.wanted_, wanted_, refused_since_ && !is_new_ ? bytes_ - held_ : 0);
  set_part(room_.awake_, awake_,
           is_awake || (is_granted_ && only_naps_ && !refused_since_) ? held_ : 0);
  set_part(room_.coming_, coming_, is_awake ? absent_bytes_ : 0);
  set_part(room_.refused_, refused_, refused_since_ ? 1 : 0);
  room_.admit_soon();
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

std::size_t MemoryRoom::asleep() const {
  return std::ranges::count_if(
      claims_, [](const Claim* claim) { return claim->held_bytes() < claim->bytes_; });
}

void MemoryRoom::admit_soon() {
  if (wakers_.empty() || admission_) return;
  admission_ = loop_.after(Duration{}, [this] {
    admit();
    admission_ = {};
  });
}

void MemoryRoom::admit() {
  while (!wakers_.empty() && wakers_.front()->can_wake()) {
    Claim& claim = *wakers_.front();
    wakers_.pop_front();
    first_since_ = loop_.now();
    claim.wake();
    claim.holder_.on_admitted();
  }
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
  for (Claim* claim : claims_) {
    const Instant loaded_by =
        std::min(claim->grew_at_ + steady_for, claim->granted_at_ + loading_max);
    if (claim->is_granted_ && claim->is_weighed_ && loop_.now() >= loaded_by) claim->on_loaded();
    claim->recount();
  }
  const std::uint64_t all = size_.bytes > 0 ? size_.bytes : held_ - coming_ + size_.free_on_host();
  capacity_ = all - all / own_divisor;
  if (held_ <= capacity_) fitted_at_ = loop_.now();
  // Where other programs have filled a host, ours are not the ones to stop.
  if (size_.bytes > 0 && held_ + wanted_ > capacity_ && !awaits_sleepers()) keep_the_oldest();
  if (!wakers_.empty() && loop_.now() - first_since_ >= first_in_line_max) {
    wakers_.splice(wakers_.end(), wakers_, wakers_.begin());
    first_since_ = loop_.now();
  }
  if (!std::exchange(was_short_, is_short()) && was_short_) {
    for (Claim* claim : claims_) {
      if (claim->is_granted_ && !claim->is_asleep_) claim->holder_.on_shortage();
    }
  }
}

bool MemoryRoom::needs_pages() const {
  const std::uint64_t next = wakers_.empty() ? 0 : wakers_.front()->absent_bytes_;
  return refused_ > wakers_.size() || held_ - coming_ + next > for_starts();
}

bool MemoryRoom::awaits_sleepers() const {
  if (held_ <= capacity_) return false;
  // Most wakes touch little of what they claim, and soon give the rest back.
  if (held_ - coming_ <= capacity_) return true;
  return loop_.now() - fitted_at_ < sleepers_wait_max &&
         std::ranges::any_of(
             claims_,
             [this](const Claim* claim) {
               const std::optional<Instant> since = claim->holder_.idle_since();
               return since && *since < fitted_at_ + 3 * review_every;
             });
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
    const auto fits = [&](std::uint64_t bytes) { return kept == 0 || kept + bytes <= capacity_; };
    const bool is_due =
        !claim->is_granted_ ||
        (claim->refused_since_ && loop_.now() - *claim->refused_since_ >= in_line_max);
    claim->is_next_ = is_due && fits(claim->bytes_);
    if (claim->is_next_) {
      kept += claim->bytes_;
    } else if (fits(claim->held_bytes())) {
      kept += claim->held_bytes();
    } else if (claim->is_granted_) {
      claim->is_evicted_ = claim->holder_.evict();
    }
  }
  wakers_.sort([](const Claim* a, const Claim* b) { return a->is_next_ && !b->is_next_; });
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
