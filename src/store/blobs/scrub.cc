#include "store/blobs/scrub.h"

#include <algorithm>

namespace perdure::store {
namespace {

/// It reads a blob at least this often, and every blob within `pass_ticks`.
constexpr Ticks pause_ticks = ticks(2s);
constexpr Ticks pass_ticks = ticks(4h);
/// Damage seldom comes alone. This hurries the scrub for as long as it keeps finding more.
constexpr std::size_t checks_after_damage = 16;
constexpr std::size_t job_suspects_max = 32;

/// Other failures, such as a want of memory, say nothing about the blob.
bool shows_damage(const Error& error) { return error.code == EIO || error.code == ENOENT; }

}  // namespace

void BlobScrub::on_read_failed(BlobId id, const Error& error) {
  if (shows_damage(error)) suspect(id);
}

void BlobScrub::suspect(BlobId id) {
  const std::scoped_lock lock(suspects_mutex_);
  suspects_.insert(id);
}

bool BlobScrub::has_suspects() const {
  const std::scoped_lock lock(suspects_mutex_);
  return !suspects_.empty() || checking_ == Urgency::urgent;
}

void BlobScrub::rest() { rest_ticks_ = pause_ticks; }

void BlobScrub::tick(std::size_t blob_count) {
  if (rest_ticks_ > 0) --rest_ticks_;
  accrued_ += std::max<Ticks>(blob_count, pass_ticks / pause_ticks);
  due_ = std::min(due_ + accrued_ / pass_ticks, blob_count);
  accrued_ %= pass_ticks;
  check_more();
}

std::vector<BlobId> BlobScrub::take_suspects() {
  const std::scoped_lock lock(suspects_mutex_);
  std::vector<BlobId> ids;
  while (!suspects_.empty() && ids.size() < job_suspects_max) {
    const BlobId id = suspects_.extract(suspects_.begin()).value();
    hooks_.has(id) ? ids.push_back(id) : hooks_.on_missed(id);
  }
  return ids;
}

std::vector<BlobId> BlobScrub::take_next_due() {
  if (due_ == 0) return {};
  while (!unchecked_.empty() && !hooks_.has(unchecked_.back())) unchecked_.pop_back();
  if (unchecked_.empty()) unchecked_ = hooks_.list();
  --due_;
  if (unchecked_.empty()) return {};
  const BlobId id = unchecked_.back();
  unchecked_.pop_back();
  return {id};
}

void BlobScrub::check_more() {
  if (checking_ || rest_ticks_ > 0) return;
  std::vector<BlobId> ids = take_suspects();
  const Urgency urgency = ids.empty() ? Urgency::background : Urgency::urgent;
  if (ids.empty()) ids = take_next_due();
  if (ids.empty()) return;
  checking_ = urgency;
  writer_.compute(
      [&pack = pack_, ids = std::move(ids), urgency] {
        std::vector<std::pair<BlobId, Result<>>> checked;
        checked.reserve(ids.size());
        for (const BlobId id : ids) checked.emplace_back(id, pack.check(id, urgency));
        return checked;
      },
      [this](const std::vector<std::pair<BlobId, Result<>>>& checked) {
        checking_.reset();
        for (const auto& [id, sound] : checked) {
          if (!hooks_.has(id)) continue;
          if (sound) hooks_.on_sound(id);
          if (sound || !shows_damage(sound.error())) continue;
          hooks_.on_damaged(id);
          due_ += checks_after_damage;
        }
        check_more();
      });
}

}  // namespace perdure::store
