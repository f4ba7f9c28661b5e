#include "hosting/prospects.h"

#include "store/log/config.h"

namespace perdure::hosting {
namespace {

constexpr Duration tick_period = 1s;
/// Overloaded members lose touch with each other for moments.
constexpr int quorum_ticks_min = 3;
/// Callers wait much longer unasked, and a restart of the site should not fill it with signals.
constexpr int start_ticks_min = 5;
/// Calls to a server whose start hangs must time out.
constexpr int start_ticks_max = 300;

}  // namespace

std::map<std::string, Prospect> Prospects::survey(const Ownership* ownership) const {
  if (ownership != nullptr) return ownership->prospects();
  std::map<std::string, Prospect> prospects;
  const store::FollowedShard shard = copies_.shard();
  const bool is_elected = shard.owner() == facilities_.self;
  const bool lacks_quorum = !shard.owner() && !shard.hears_most_members() && !shard.is_removed() &&
                            std::ranges::count(store::voters(shard.config()), facilities_.self) > 0;
  if (!is_elected && !lacks_quorum) return prospects;
  for (const auto& [id, logged] : copies_.log().volumes()) {
    const volumes::Settings& settings = logged.volume.replication().settings();
    if (logged.volume.is_retired() || (is_elected && settings.is_stopped())) continue;
    prospects.emplace(settings.name(), is_elected ? Prospect::starts : Prospect::lacks_quorum);
  }
  return prospects;
}

void Prospects::update(const Ownership* ownership) {
  const std::map<std::string, Prospect> prospects = survey(ownership);
  std::erase_if(absences_, [&](const auto& named) {
    const auto& [name, absence] = named;
    const auto found = prospects.find(name);
    if (found != prospects.end() && found->second == absence.prospect) return false;
    if (absence.is_said_down) facilities_.signal(name, false);
    return true;
  });
  for (const auto& [name, prospect] : prospects) absences_.try_emplace(name, prospect);
  if (absences_.empty() || tick_.is_set()) return;

  tick_.set_after(tick_period);
  for (auto& [name, absence] : absences_) {
    auto& [prospect, ticks, is_said_down] = absence;
    is_said_down = prospect == Prospect::stays_down ||
                   (prospect == Prospect::lacks_quorum && ticks >= quorum_ticks_min);
    const bool starts_slowly =
        prospect == Prospect::starts && ticks >= start_ticks_min && ticks < start_ticks_max;
    if (is_said_down || starts_slowly) facilities_.signal(name, is_said_down);
    ++ticks;
  }
}

}  // namespace perdure::hosting
