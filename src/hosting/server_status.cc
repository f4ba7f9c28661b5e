#include "hosting/server_status.h"

#include <ranges>

#include "store/log/config.h"

namespace perdure::hosting {
namespace {

constexpr Duration tick_period = 1s;
/// Overloaded members lose touch with each other for moments.
constexpr int doubt_ticks_min = 1;
/// A member gives a peer up only after half a second of silence, which counts toward that.
constexpr Duration first_doubt_tick = tick_period / 2;
/// After a restart of the site, the others may only be slow to start.
constexpr int first_doubt_ticks_min = 30;
/// Callers wait much longer unasked, and a restart of the site should not fill it with signals.
/// After a long outage they may not, and then some node says that it misses a server.
constexpr int start_ticks_min = 10;
/// Each signal makes them wait as long again.
constexpr int start_ticks_apart = 5;
/// Calls to a server whose start hangs must time out.
constexpr int start_ticks_max = 300;

}  // namespace

std::optional<names::Signal::Word> ServerStatus::word_for(const Absence& absence) const {
  const int ticks = absence.ticks;
  if (absence.outlook == Outlook::stays_down) return names::Signal::DOWN;
  if (absence.outlook == Outlook::starts) {
    const bool is_needed = ticks >= start_ticks_min || facilities_.is_a_server_missed();
    if (is_needed && ticks >= absence.next_start_tick && ticks < start_ticks_max) {
      return names::Signal::STARTING;
    }
  } else if (ticks >= (has_heard_quorum_ ? doubt_ticks_min : first_doubt_ticks_min)) {
    return names::Signal::DOUBT;
  }
  return std::nullopt;
}

std::map<std::string, Outlook> ServerStatus::survey(const Ownership* ownership) const {
  if (ownership != nullptr) return ownership->outlooks();
  std::map<std::string, Outlook> outlooks;
  const store::FollowedShard shard = copies_.shard();
  const bool is_elected = shard.owner() == facilities_.self;
  const bool lacks_quorum = !shard.owner() && !shard.hears_quorum() && !shard.is_removed() &&
                            std::ranges::count(store::voters(shard.config()), facilities_.self) > 0;
  if (!is_elected && !lacks_quorum) return outlooks;
  for (const auto& [id, logged] : copies_.log().volumes()) {
    const volumes::Settings& settings = logged.volume.replication().settings();
    if (logged.volume.is_retired() || (is_elected && settings.is_stopped())) continue;
    outlooks.emplace(settings.name(), is_elected ? Outlook::starts : Outlook::lacks_quorum);
  }
  return outlooks;
}

bool ServerStatus::has_quorum(const std::string& server) const {
  const auto is_its_volume = [&](const LoggedVolume& logged) {
    return !logged.volume.is_retired() && logged.volume.replication().settings().name() == server;
  };
  return std::ranges::any_of(std::views::values(copies_.log().volumes()), is_its_volume) &&
         !copies_.shard().is_removed() && copies_.shard().hears_quorum();
}

void ServerStatus::update(const Ownership* ownership) {
  has_heard_quorum_ = has_heard_quorum_ || copies_.shard().hears_quorum();
  const std::map<std::string, Outlook> outlooks = survey(ownership);
  std::erase_if(absences_, [&](const auto& named) {
    const auto& [name, absence] = named;
    const auto found = outlooks.find(name);
    if (found != outlooks.end() && found->second == absence.outlook) return false;
    if (absence.is_given_up) facilities_.signal(name, names::Signal::STARTING);
    return true;
  });
  for (const auto& [name, outlook] : outlooks) absences_.try_emplace(name, outlook);
  if (absences_.empty() || tick_.is_set()) return;

  const Absence& first = absences_.begin()->second;
  const bool is_new_lack = first.outlook == Outlook::lacks_quorum && first.ticks == 0;
  tick_.set_after(is_new_lack ? first_doubt_tick : tick_period);
  for (auto& [name, absence] : absences_) {
    auto& [outlook, ticks, next_start_tick, is_given_up] = absence;
    const auto word = word_for(absence);
    if (word == names::Signal::STARTING) next_start_tick = ticks + start_ticks_apart;
    is_given_up = word && *word != names::Signal::STARTING;
    if (word) facilities_.signal(name, *word);
    ++ticks;
  }
}

}  // namespace perdure::hosting
