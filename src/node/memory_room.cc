#include "node/memory_room.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/invariant.h"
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
/// Room that was given less than this long ago may soon be given back, so it is worth waiting for.
constexpr Duration short_job = 10s;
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
  if (place_) room_.line_.erase(*place_);
  is_granted_ = false;
  refused_since_.reset();
  recount();
  room_.claims_.erase(this);
  if (--room_.fleets_[holder_.fleet].claims == 0) room_.fleets_.erase(holder_.fleet);
}

bool MemoryRoom::Claim::try_start() {
  INVARIANT(!is_granted_ && !place_);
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
  if (others > 0 && !fits) {
    refused_since_ = refused_since_.value_or(room_.loop_.now());
    recount();
    return false;
  }
  bytes_ = 0;
  ticket_ = ++room_.last_ticket_;
  grant();
  return true;
}

bool MemoryRoom::Claim::request(std::uint64_t bytes, Purpose purpose) {
  INVARIANT(!is_granted_ && !place_);
  is_new_ = false;
  purpose_ = purpose;
  bytes_ = bytes;
  inherited_bytes_ = purpose == Purpose::succession ? bytes : 0;
  return join_line();
}

bool MemoryRoom::Claim::try_wake() {
  if (place_) return false;
  purpose_ = Purpose::take_turn;
  if (sleep_ != Sleep::awake && absent_bytes_ > 0) return join_line();
  sleep_ = Sleep::awake;
  recount();
  return true;
}

bool MemoryRoom::Claim::join_line() {
  ticket_ = ++room_.last_ticket_;
  const bool is_first = room_.line_.empty() || (comes_to_sleep() && !room_.line_.front()->is_due());
  if (bytes_ == 0 || (is_first && fits())) {
    grant();
    return true;
  }
  refused_since_ = room_.loop_.now();
  place_ = room_.line_.insert(room_.line_.end(), this);
  recount();
  return false;
}

bool MemoryRoom::Claim::fits() const {
  // One that is larger than the node runs alone. A sleeper need not wait for others that are fast
  // asleep or in line, since they will make no room.
  const bool is_alone = is_granted_ ? room_.awake_ == awake_ : room_.held_ == 0;
  return is_alone || room_.held_ - held_ + bytes_ <= room_.capacity_;
}

void MemoryRoom::Claim::grant() {
  if (place_ && is_due()) purpose_ = Purpose::take_turn;
  if (place_) room_.line_.erase(*std::exchange(place_, std::nullopt));
  refused_since_.reset();
  if (!is_evicted_) since_ = room_.loop_.now();
  if (!std::exchange(is_granted_, true)) loading_since_ = grew_at_ = since_;
  held_before_ = held_;
  sleep_ = Sleep::awake;
  recount();
}

void MemoryRoom::Claim::pass_to(Holder holder) {
  INVARIANT(can_be_passed_on() && holder.fleet == holder_.fleet);
  holder_ = std::move(holder);
  inherited_bytes_ = held_;
  absent_bytes_ = grew_to_ = 0;
  is_weighed_ = is_loaded_ = false;
  loading_since_ = grew_at_ = room_.loop_.now();
  recount();
}

void MemoryRoom::Claim::on_asleep(bool only_naps) {
  const Sleep sleep = only_naps ? Sleep::light : Sleep::deep;
  if (std::exchange(sleep_, sleep) == sleep) return;
  is_new_ = false;
  inherited_bytes_ = 0;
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
  if (!is_new_) return held_bytes();
  const Fleet& fleet = room_.fleets_.at(holder_.fleet);
  const std::uint64_t guess =
      fleet.is_known ? 0 : std::max(unknown_bytes, room_.for_starts() / unknown_at_once);
  return std::max(held_bytes(), within(holder_.limit_bytes, std::max(fleet.largest_bytes, guess)));
}

std::uint64_t MemoryRoom::Claim::lasting_bytes() const {
  if (is_leaving()) return 0;
  const bool may_be_brief = awake_ > 0 && room_.loop_.now() - since_ < short_job;
  return may_be_brief ? std::min(held_, held_before_) : held_;
}

// Where other programs have filled a host, ours are not the ones to stop.
bool MemoryRoom::Claim::can_stop() const {
  return room_.size_.bytes > 0 && !is_evicted_ && holder_.can_stop();
}

void MemoryRoom::Claim::recount() {
  const bool is_awake = is_granted_ && sleep_ == Sleep::awake;
  set_part(room_.held_, held_, is_granted_ ? held_bytes() : 0);
  set_part(room_.taken_, taken_, is_granted_ ? expected_bytes() : 0);
  set_part(room_.wanted_, wanted_, place_ ? bytes_ - held_ : 0);
  set_part(room_.awake_, awake_, sleep_ != Sleep::deep && !place_ ? held_ : 0);
  set_part(room_.coming_, coming_, is_awake ? held_ - (bytes_ - absent_bytes_) : 0);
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
  const bool takes_turns = !is_new_ && room_.size_.bytes > 0;
  return fmt::format(
      "waits for memory: it needs about {} MiB, and its node's processes take {} MiB of {}{}. It "
      "goes on {}once others are ended or paused, or machines are added",
      std::max<std::uint64_t>(bytes_ >> 20, 1), room_.taken_ >> 20, room_.capacity_ >> 20, kept,
      takes_turns ? "in its turn, or " : "");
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
  if (line_.empty() || admission_) return;
  admission_ = loop_.after(Duration{}, [this] {
    admission_ = {};
    admit();
  });
}

// One that does not fit holds up those behind it only while that may get it in: if it would fit
// once the short jobs are done, or once it is due and those before it have had their turns.
void MemoryRoom::admit() {
  std::uint64_t lasting = 0;
  for (const Claim* claim : claims_) lasting += claim->lasting_bytes();
  const std::vector<Claim*> due = find_due();
  std::uint64_t to_pass = UINT64_MAX;
  bool is_held_up = false;
  for (auto next = line_.begin(); next != line_.end();) {
    Claim& claim = **next++;
    if (is_held_up && !claim.comes_to_sleep()) continue;
    const bool is_next = !due.empty() && &claim == due.front();
    if (!claim.fits()) {
      is_held_up = is_held_up || lasting + claim.wanted_ <= capacity_;
      if (is_next && is_held_up) return;
      if (is_next) to_pass = room_to_pass(claim);
    } else if (claim.wanted_ <= to_pass) {
      to_pass -= claim.wanted_;
      claim.grant();
      claim.holder_.on_admitted();
      // The grant has scheduled another pass, which finds who is due now.
      if (is_next) return;
    }
  }
}

std::vector<MemoryRoom::Claim*> MemoryRoom::find_due() const {
  if (std::ranges::none_of(line_, &Claim::is_due)) return {};
  const auto stuck_bytes = [](const Claim* claim) {
    return claim->is_granted_ && claim->has_had_its_turn() && !claim->can_stop() ? claim->held_ : 0;
  };
  std::uint64_t stuck = 0;
  for (const Claim* claim : claims_) stuck += stuck_bytes(claim);
  std::vector<Claim*> due;
  for (Claim* claim : line_ | std::views::filter(&Claim::is_due)) {
    const std::uint64_t others = stuck - stuck_bytes(claim);
    if (others == 0 || others + claim->bytes_ <= capacity_) due.push_back(claim);
  }
  return due;
}

std::uint64_t MemoryRoom::room_to_pass(const Claim& due) const {
  std::uint64_t staying = due.wanted_;
  for (const Claim* claim : claims_) {
    const bool will_stay =
        claim->has_had_its_turn() ? !claim->can_stop() : claim->ticket_ > due.ticket_;
    if (will_stay || claim->awake_ == 0) staying += claim->held_;
  }
  return capacity_ - std::min(capacity_, staying);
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
        std::min(claim->grew_at_ + steady_for, claim->loading_since_ + loading_max);
    if (claim->is_granted_ && claim->is_weighed_ && loop_.now() >= loaded_by) claim->on_loaded();
    if (claim->is_granted_ && claim->is_loaded_ && loop_.now() >= claim->loading_since_ + youth) {
      claim->is_new_ = false;
      if (claim->is_weighed_) claim->inherited_bytes_ = 0;
    }
    claim->recount();
  }
  const std::uint64_t all = size_.bytes > 0 ? size_.bytes : held_ - coming_ + size_.free_on_host();
  capacity_ = all - all / own_divisor;
  if (held_ <= capacity_) fitted_at_ = loop_.now();
  if (held_ > capacity_ && !awaits_sleepers()) shrink_to_fit();
  make_way_for_elders();
  take_turns();
  if (!std::exchange(was_short_, is_short()) && was_short_) {
    for (Claim* claim : claims_) {
      if (claim->is_granted_ && claim->sleep_ == Claim::Sleep::awake) claim->holder_.on_shortage();
    }
  }
}

bool MemoryRoom::needs_pages() const {
  const std::uint64_t next = line_.empty() ? 0 : line_.front()->wanted_;
  return refused_ > line_.size() || held_ - coming_ + next > for_starts();
}

bool MemoryRoom::awaits_sleepers() const {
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

void MemoryRoom::shrink_to_fit() {
  std::vector<Claim*> staying;
  std::ranges::copy_if(claims_, std::back_inserter(staying), [](const Claim* claim) {
    return claim->is_granted_ && !claim->is_evicted_;
  });
  keep_the_oldest(staying, 0, Eviction::outgrown);
}

void MemoryRoom::make_way_for_elders() {
  using enum Claim::Purpose;
  std::vector<Claim*> rivals;
  std::ranges::copy_if(line_, std::back_inserter(rivals), [](const Claim* claim) {
    return claim->purpose_ == resume || claim->purpose_ == sleep;
  });
  if (rivals.empty()) return;
  std::uint64_t kept = 0;
  for (Claim* claim : claims_) {
    if (!claim->is_granted_ || claim->is_leaving()) continue;
    const bool is_on_its_turn = claim->purpose_ == take_turn && !claim->has_had_its_turn();
    if (claim->sleep_ == Claim::Sleep::awake && !is_on_its_turn && claim->can_stop()) {
      rivals.push_back(claim);
    } else {
      kept += claim->held_;
    }
  }
  keep_the_oldest(rivals, kept, Eviction::outgrown);
}

void MemoryRoom::take_turns() {
  const std::vector<Claim*> due = find_due();
  if (due.empty()) return;
  std::set<Claim*> spent;
  std::uint64_t kept = 0;
  for (Claim* claim : claims_) {
    if (!claim->is_granted_ || claim->is_leaving()) continue;
    if (claim->has_had_its_turn() && claim->can_stop()) {
      spent.insert(claim);
    } else {
      kept += claim->held_;
    }
  }
  for (Claim* claim : due) {
    const std::uint64_t others = kept - (spent.contains(claim) ? 0 : claim->held_);
    if (others > 0 && others + claim->bytes_ > capacity_) {
      if (claim == due.front()) return;
      break;
    }
    kept = others + claim->bytes_;
    spent.erase(claim);
  }
  keep_the_oldest({spent.begin(), spent.end()}, kept, Eviction::turn_over);
}

void MemoryRoom::keep_the_oldest(const std::vector<Claim*>& claims, std::uint64_t kept,
                                 Eviction why) {
  std::map<std::pair<Duration, std::uint64_t>, Claim*> by_age;
  for (Claim* claim : claims) by_age[{claim->holder_.born(), claim->ticket_}] = claim;
  // An arrival is no reason to stop any for an excess that sleep may yet end.
  const bool is_for_arrivals = !std::ranges::all_of(claims, &Claim::is_granted);
  std::vector<Claim*> next;
  bool has_evicted = false;
  for (const auto& [age, claim] : by_age) {
    const std::uint64_t bytes = claim->held_ + (claim->is_granted_ ? 0 : claim->wanted_);
    const bool is_spared = is_for_arrivals && next.empty() && claim->is_granted_;
    if (is_spared || kept == 0 || bytes == 0 || kept + bytes <= capacity_) {
      kept += bytes;
      if (!claim->is_granted_) next.push_back(claim);
    } else if (claim->is_granted_ && claim->can_stop()) {
      has_evicted = claim->is_evicted_ = true;
      claim->since_ = loop_.now();
      claim->holder_.evict(why);
    }
  }
  if (!has_evicted) return;
  for (Claim* claim : next | std::views::reverse)
    line_.splice(line_.begin(), line_, *claim->place_);
}

}  // namespace perdure::node
