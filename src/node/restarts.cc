#include "node/restarts.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace perdure::node {
namespace {

/// A life this long was no part of a crash loop.
constexpr Duration healthy_life = 30s;
constexpr int losses_max = 20;
/// After this many, it counts as stuck even between them.
constexpr int losses_shown = 3;
constexpr Duration retry_delay_max = 2s;

}  // namespace

void Restarts::on_life_began(Instant now) {
  life_began_ = now;
  if (!due_since_) due_since_ = now;
}

std::optional<Duration> Restarts::on_caught_up(Instant now) {
  if (!due_since_) return std::nullopt;
  is_troubled_ = false;
  return now - *std::exchange(due_since_, std::nullopt);
}

std::optional<Duration> Restarts::on_lost(Instant now, std::string reason, bool awaits_repair) {
  if (now - life_began_ > healthy_life) losses_ = 0;
  losses_ = std::min(losses_ + 1, awaits_repair ? losses_max / 2 : losses_max);
  last_loss_ = std::move(reason);
  is_troubled_ = true;
  if (losses_ == losses_max) return std::nullopt;
  return std::min<Duration>(1ms * (1 << losses_), retry_delay_max);
}

bool Restarts::is_looping(Instant now) const {
  return losses_ >= losses_shown && !is_troubled_ && now - life_began_ < healthy_life;
}

std::string Restarts::describe_losses() const {
  return fmt::format("lost {} times in a row: {}", losses_, last_loss_);
}

}  // namespace perdure::node
