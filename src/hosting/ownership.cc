#include "hosting/ownership.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "store/log/config.h"
#include "volumes/layout.h"

namespace perdure::hosting {
namespace {

using volumes::CopyState;
using volumes::Reply;
using volumes::Request;

constexpr Duration lag_max = 10s;
/// A server flushes only once its records are committed. So while one has waited this long, a lag
/// says nothing of its disk, and an heir would wait just as long.
constexpr Duration slow_commit = 1s;
/// Nine starts in ten take half as long, even when a whole site restarts.
constexpr Duration slow_start = 1s;
/// The next member is tried after so long.
constexpr Duration rivals_time = 2s;

Instant inherited_leases_end(const store::FollowedShard& shard, const volumes::VolumeLog& log) {
  return log.rested() == shard.former_ballot() ? Instant{}
                                               : shard.unopposed_since() + volumes::lease;
}

}  // namespace

Ownership::Ownership(Facilities& facilities, ShardCopies& copies, Ballot ballot,
                     volumes::VolumeLog& log, std::function<void()> on_change)
    : facilities_(facilities),
      copies_(copies),
      ballot_(ballot),
      log_(log),
      shared_{.facilities = facilities,
              .copies = copies,
              .log = log,
              .trimmer = trimmer_,
              .hand_over = hand_over_,
              .leases_from = inherited_leases_end(copies.shard(), log),
              .on_change = std::move(on_change)} {
  supervise();
  // An heir's copies are ready, so a server that is slow to start there is so anywhere.
  if (!facilities.store.find_status(copies.shard().id()).value().inherited()) {
    race_.set_after(slow_start);
  }
}

bool Ownership::is_complete(NodeId node) const {
  const CopyReports& reports = copies_.reports();
  return std::ranges::all_of(supervisors_, [&](const auto& entry) {
    return !entry.second.is_in_service() || reports.can_serve(node, entry.first, copies_.log());
  });
}

bool Ownership::may_inherit(NodeId node) const {
  if (alone_lacks_inodes(node)) return false;
  return std::ranges::all_of(supervisors_, [&](const auto& entry) {
    // The hand-over opens such a copy, and is given up if it cannot serve.
    const bool is_unopened = copies_.reports().is_in_touch(node) &&
                             copies_.reports().of(node, entry.first).phase() == CopyState::UNKNOWN;
    return !entry.second.is_to_run() || lacks_own_copy(entry.first) || is_unopened ||
           copies_.reports().can_serve(node, entry.first, copies_.log());
  });
}

// One that is no longer a member must leave in any case.
bool Ownership::accepts_heir() const {
  return may_inherit(copies_.shard().heir().value()) ||
         !store::is_voter(copies_.shard().config(), facilities_.self);
}

bool Ownership::lacks_own_copy(VolumeId volume) const {
  const Standby* standby = copies_.standby_of(volume);
  return standby != nullptr && standby->is_unfit();
}

void Ownership::list(volumes::Listing& listing) const {
  for (const volumes::Volume* volume : log_.replicated()) {
    listing.MergeFrom(describe(volume->id()).listing());
  }
}

Reply Ownership::describe(const std::string& volume) const {
  Reply reply;
  volumes::Listing& listing = *reply.mutable_listing();
  const auto found = supervisors_.find(VolumeId::parse(volume).value());
  if (found != supervisors_.end()) {
    (*listing.add_volumes() = found->second.describe()).set_ballot(ballot_.value());
  }
  if (log_.find(volume) != nullptr && log_.find(volume)->is_retired()) reply.set_is_retired(true);
  return reply;
}

std::map<std::string, Outlook> Ownership::outlooks() const {
  std::map<std::string, Outlook> outlooks;
  for (const auto& [volume, supervisor] : supervisors_) {
    if (const auto outlook = supervisor.outlook()) outlooks[supervisor.name()] = *outlook;
  }
  return outlooks;
}

Supervisor* Ownership::expecting(std::uint64_t ticket) {
  for (auto& [volume, supervisor] : supervisors_) {
    if (supervisor.expects(ticket)) return &supervisor;
  }
  return nullptr;
}

void Ownership::serve(const Request& request, volumes::VolumeLog::Respond respond) {
  // Without one, the volume is described.
  std::optional<Reply> answer;
  switch (request.kind()) {
    case Request::CREATE:
      answer = log_.create(request, copies_.shard().era());
      break;
    case Request::CONFIGURE:
      configure(request);
      break;
    case Request::COMPARE:
      if (const auto found = supervisors_.find(VolumeId::parse(request.volume()).value());
          found != supervisors_.end()) {
        found->second.ask_for_digests();
      }
      break;
    case Request::REVERT:
      if (log_.revert(request.volume())) {
        supervisors_.erase(VolumeId::parse(request.volume()).value());
      }
      break;
    case Request::FIND:
      answer.emplace().mutable_listing()->set_is_new_name(
          copies_.shard().former_ballot() == Ballot{} && copies_.shard().era() == 0 &&
          facilities_.is_unbound(request.settings().name()));
      for (const volumes::Volume* volume : log_.replicated()) {
        if (volume->replication().settings().name() != request.settings().name()) continue;
        answer->MergeFrom(describe(volume->id()));
      }
      break;
    case Request::DESCRIBE:
      if (const volumes::Volume* volume = log_.find(request.volume());
          volume != nullptr && volume->is_retired()) {
        *answer.emplace().mutable_listing()->add_volumes()->mutable_volume() = *volume;
      }
      break;
    case Request::RETIRE:
      // Its server must get no further lease.
      log_.serve(request, std::move(respond));
      return supervise();
    default:
      return log_.serve(request, std::move(respond));
  }
  supervise();
  after_endings([this, answer, volume = request.volume(), respond = std::move(respond)]() mutable {
    log_.settle([reply = answer ? *answer : describe(volume),
                 respond = std::move(respond)]() mutable { respond(std::move(reply)); });
  });
}

void Ownership::configure(const Request& request) {
  const volumes::Volume* volume = log_.find(request.volume());
  if (volume == nullptr || volume->is_retired() || !volume->has_replication()) return;
  volumes::Replication replication = volume->replication();
  if (replication.settings().is_stopped() == request.settings().is_stopped()) return;
  replication.mutable_settings()->set_is_stopped(request.settings().is_stopped());
  log_.change(volume->id(), std::move(replication));
}

void Ownership::after_endings(Task then) {
  awaiting_endings_.push_back(std::move(then));
  shared_.on_change();
}

void Ownership::on_committed() {
  for (auto& [volume, supervisor] : supervisors_) supervisor.on_committed();
}

void Ownership::on_hand_over(Task done) {
  if (supervisors_.empty()) return facilities_.loop.post(std::move(done));
  // No conversion ends from now on, so no other server has to wait for a pinned one.
  for (const auto& [volume, supervisor] : supervisors_) {
    hand_over_.note_lease(supervisor.leases_from());
  }
  hand_over_.begin(std::move(done));
}

void Ownership::on_hand_over_given_up() {
  hand_over_.on_given_up();
  shared_.on_change();
}

void Ownership::supervise() {
  for (const volumes::Volume* volume : log_.replicated()) {
    supervisors_.try_emplace(VolumeId::parse(volume->id()).value(), shared_, *volume);
  }
  for (auto& [volume, supervisor] : supervisors_) supervisor.tend();
}

bool Ownership::tend() {
  end_race_if_won();
  const bool stays = !copies_.shard().heir();
  if (stays) finish_conversions();
  const bool seeks_heir = stays && (hand_on() || hand_on_if_stalled() || hand_on_for_inodes());
  supervise();
  const auto is_ending = [](const Supervisor& supervisor) {
    return supervisor.has_process() && !supervisor.is_to_run();
  };
  if (std::ranges::none_of(std::views::values(supervisors_), is_ending)) {
    for (Task& then : std::exchange(awaiting_endings_, {})) then();
  }
  return trimmer_.tend() || seeks_heir;
}

void Ownership::finish_conversions() {
  for (const volumes::Volume* volume : log_.replicated()) {
    if (volume->replication().source().empty()) continue;
    const auto has_it = [&](NodeId node) {
      const CopyState& copy = copies_.reports().of(node, VolumeId::parse(volume->id()).value());
      return copy.phase() == CopyState::WHOLE &&
             copy.flushed() == volume->replication().last().index() &&
             copy.flushed_hash() == volume->replication().last().hash();
    };
    const auto has_quorum = [&](const store::DecidingSet& set) { return set.has_majority(has_it); };
    const CopyState& own =
        copies_.reports().of(facilities_.self, VolumeId::parse(volume->id()).value());
    // Its own copy is worth the wait, since a hand-over interrupts the shard's other servers.
    if ((!has_it(facilities_.self) && own.phase() != CopyState::FAILED) ||
        !std::ranges::all_of(store::deciding_sets(copies_.shard().config()), has_quorum)) {
      continue;
    }
    volumes::Replication replication = volume->replication();
    replication.clear_source();
    log_.change(volume->id(), std::move(replication));
  }
}

bool Ownership::hand_on() {
  bool seeks_heir = false;
  for (const auto& [volume, supervisor] : supervisors_) {
    const bool lacks_copy = lacks_own_copy(volume);
    if (!supervisor.is_to_run() || !(lacks_copy || supervisor.keeps_crashing())) continue;
    if (!lacks_copy) copies_.note_crashes();
    seeks_heir = true;
    for (const NodeId heir : store::voters(copies_.shard().config())) {
      // One that crashes everywhere must not keep moving the shard's other servers.
      if (!lacks_copy && copies_.shard().is_failing(heir)) continue;
      if (copies_.reports().can_serve(heir, volume, copies_.log()) &&
          copies_.shard().hand_over(heir)) {
        spdlog::info("shard {}: a server cannot run here, so node-{} is to try",
                     copies_.shard().id().value(), heir.value());
        return false;
      }
    }
  }
  return seeks_heir;
}

bool Ownership::is_starting() const {
  return std::ranges::any_of(std::views::values(supervisors_), &Supervisor::is_at_first_start);
}

void Ownership::race() {
  if (!is_starting()) return;
  store::FollowedShard shard = copies_.shard();
  store::Nodes untried = store::voters(shard.config());
  std::erase_if(untried, [&](NodeId node) {
    return node == facilities_.self || std::ranges::count(rivals_, node) > 0 || !may_inherit(node);
  });
  const bool is_racing = !rivals_.empty() && shard.heir() == rivals_.back();
  if (is_racing && !untried.empty() && hand_over_.awaits_first_answer()) {
    facilities_.store.give_up_hand_over(shard.id(), "the heir is slow too");
  }
  const auto rival =
      std::ranges::find_if(untried, [&](NodeId node) { return shard.hand_over(node).has_value(); });
  race_.set_after(rival != untried.end() ? rivals_time : slow_start / 4);
  if (rival == untried.end()) return;
  rivals_.push_back(*rival);
  spdlog::info("shard {}: its servers are slow to start here, so node-{} makes ready too",
               shard.id().value(), rival->value());
}

void Ownership::end_race_if_won() {
  if (!race_.is_set() || is_starting()) return;
  race_.cancel();
  if (!rivals_.empty() && copies_.shard().heir() == rivals_.back() &&
      hand_over_.awaits_first_answer()) {
    facilities_.store.give_up_hand_over(copies_.shard().id(), "its servers have started here");
  }
}

bool Ownership::alone_lacks_inodes(NodeId node) const {
  return copies_.reports().lacks_inodes(node) && !copies_.quorum_lacks_inodes();
}

bool Ownership::hand_on_for_inodes() {
  if (!alone_lacks_inodes(facilities_.self)) return false;
  return std::ranges::none_of(store::voters(copies_.shard().config()), [&](NodeId heir) {
    return may_inherit(heir) && copies_.shard().hand_over(heir);
  });
}

bool Ownership::hand_on_if_stalled() {
  const CopyReports& reports = copies_.reports();
  const store::Nodes voters = store::voters(copies_.shard().config());
  const Instant now = facilities_.loop.now();
  for (const auto& [volume, supervisor] : supervisors_) {
    const std::uint64_t flushed = reports.of(facilities_.self, volume).flushed();
    const std::uint64_t due = copies_.log().summarized(volume);
    const auto is_ahead = [&](NodeId node) { return synced(reports.of(node, volume)) > flushed; };
    if (!supervisor.is_to_run() || flushed >= due || std::ranges::none_of(voters, is_ahead)) {
      lags_.erase(volume);
      continue;
    }
    Lag& lag = lags_.try_emplace(volume, Lag{flushed, now, now}).first->second;
    if (lag.flushed < flushed) lag = {flushed, now, now};
    const Duration passed = now - std::exchange(lag.seen_at, now);
    if (supervisor.commit_wait() >= slow_commit) lag.since += passed;
    if (now - lag.since < lag_max) continue;
    for (const NodeId heir : voters) {
      if (synced(reports.of(heir, volume)) >= due && copies_.shard().hand_over(heir)) {
        spdlog::warn("shard {}: a copy here has not been flushed for {} s, so node-{} takes over",
                     copies_.shard().id().value(), (now - lag.since) / 1s, heir.value());
        return false;
      }
    }
  }
  return !lags_.empty();
}

}  // namespace perdure::hosting
