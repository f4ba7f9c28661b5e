#include "hosting/shard_copies.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "hosting/sweep.h"
#include "kit/sqlite/object_room.h"
#include "store/log/config.h"
#include "volumes/layout.h"

namespace perdure::hosting {

using volumes::CopyState;

/// A node has dozens of copies.
constexpr std::size_t spool_room_factor = 32;

void ShardCopies::note_crashes() { has_crashed_.set_after(10min); }

const CopyReports& ShardCopies::reports() const {
  reports_.update(shard_.notes());
  return reports_;
}

bool ShardCopies::is_needed(VolumeId volume) const {
  const LoggedVolume* logged = log_.find(volume);
  return logged != nullptr && !logged->volume.is_retired() && !shard_.is_removed();
}

Standby* ShardCopies::standby_of(VolumeId volume) {
  if (!is_needed(volume)) return nullptr;
  if (const auto found = standbys_.find(volume); found != standbys_.end()) return &found->second;
  if (is_sweeping_ && (swept_.first || swept_reverted_.contains(volume))) return nullptr;
  Standby::Events events{.on_change = on_change_,
                         .sources = [this, volume] { return sources_of(volume); },
                         .peers = [this, volume] { return peers_of(volume); }};
  return &standbys_.try_emplace(volume, facilities_, log_, volume, std::move(events)).first->second;
}

volumes::VolumeStatus ShardCopies::describe(const volumes::Volume& volume) const {
  const VolumeId id = VolumeId::parse(volume.id()).value();
  volumes::VolumeStatus status;
  *status.mutable_volume() = volume;
  status.set_shard(shard_.id().value());
  status.set_node(facilities_.self.value());
  status.set_folder(facilities_.folder_of(id));
  for (const NodeId node : store::participants(shard_.config())) {
    CopyState& copy = (*status.mutable_copies())[node.value()] = reports().of(node, id);
    if (copy.phase() != CopyState::WHOLE || reports_.can_serve(node, id, log_)) continue;
    copy.set_phase(CopyState::SEEDING);
    copy.set_trouble("it is behind the log");
  }
  return status;
}

bool ShardCopies::follow() {
  log_.follow(shard_, facilities_.loop.turn_time(), [this](const volumes::Record& summary) {
    for (auto& [volume, standby] : standbys_) standby.on_summary(summary);
  });
  return !log_.volumes().empty() || !standbys_.empty() || shard_.is_removed() != swept_.first ||
         log_.reverted() != swept_reverted_;
}

void ShardCopies::tend() {
  for (auto standby = standbys_.begin(); standby != standbys_.end();) {
    const bool has_gone = !is_needed(standby->first) && standby->second.let_go();
    standby = has_gone ? standbys_.erase(standby) : std::next(standby);
  }
  sweep();
  reports_.update(shard_.notes());
  const std::size_t spool_bytes = spool_bytes_max();
  for (const auto& [volume, logged] : log_.volumes()) {
    Standby* standby = standby_of(volume);
    if (!logged.arrears.empty()) {
      // Their blobs may be what it cannot read, or take the room that it lacks.
      const bool are_useless =
          standby == nullptr || (standby->has_just_failed() && !logged.arrears_blobs.empty());
      log_.forget_arrears(volume, are_useless ? UINT64_MAX : synced(standby->state()));
    }
    if (standby == nullptr) continue;
    standby->allow_spool(spool_bytes);
    compare(volume, *standby);
    if (!must_yield()) standby->advance();
  }
  if (!standbys_.empty()) count_inodes();
  publish();
  if (owes_answer()) answer_if_ready();
}

void ShardCopies::set_question(const std::optional<store::HeirQuestion>& question) {
  if (!question) return inheritance_.reset();
  if (inheritance_ && inheritance_->question == *question) return;
  inheritance_ = {*question};
  on_change_();
}

void ShardCopies::answer_if_ready() {
  auto& [question, marks, is_answered] = *inheritance_;
  if (shard_.settled() < question.through) return;
  if (!marks) {
    marks.emplace();
    for (const auto& [volume, logged] : log_.volumes()) marks->emplace(volume, logged.last().index);
    facilities_.launcher->prepare();
    flush(true);
  }
  // The owner learns of the unfit ones from the note.
  const auto is_ready = [&](const auto& mark) {
    const Standby* standby = standby_of(mark.first);
    return standby == nullptr || standby->is_unfit() || standby->has_flushed(mark.second);
  };
  is_answered = std::ranges::all_of(*marks, is_ready) && facilities_.launcher->is_prepared();
  if (is_answered) facilities_.store.answer_owner(shard_.id(), question, "");
}

void ShardCopies::count_inodes() {
  constexpr Duration count_period = 500ms;
  quorum_lacks_inodes_ = !std::ranges::all_of(
      store::deciding_sets(shard_.config()), [&](const store::DecidingSet& set) {
        return set.has_majority([&](NodeId node) { return !reports_.lacks_inodes(node); });
      });
  if (lacks_inodes_ && !recount_.is_set()) recount_.set_after(count_period);
  if (facilities_.loop.now() < next_count_ || std::exchange(is_counting_inodes_, true)) return;
  next_count_ = facilities_.loop.now() + count_period;
  facilities_.applier->compute(
      [folder = facilities_.folder] { return kit::sqlite::lacks_inodes(folder); },
      [this](bool lacks_inodes) {
        is_counting_inodes_ = false;
        if (std::exchange(lacks_inodes_, lacks_inodes) == lacks_inodes) return;
        publish();
        on_change_();
      });
}

std::ptrdiff_t ShardCopies::place() const {
  const auto& members = shard_.config().members();
  return std::ranges::find(members, facilities_.self.value()) - members.begin();
}

bool ShardCopies::are_awaited() const {
  if (place() == 0 || shard_.owner() == facilities_.self ||
      facilities_.store.room(shard_.id()).is_tight ||
      log_.size_bytes() >= facilities_.limits.patient_bytes / 2) {
    return true;
  }
  const store::Nodes nodes = store::named_nodes(shard_.config());
  return std::ranges::any_of(std::views::keys(log_.volumes()), [&](VolumeId volume) {
    return std::ranges::any_of(nodes, [&](NodeId node) {
      const CopyState::Phase phase = reports_.of(node, volume).phase();
      return phase == CopyState::SEEDING || phase == CopyState::FAILED;
    });
  });
}

std::size_t ShardCopies::spool_bytes_max() const {
  const Limits& limits = facilities_.limits;
  if (place() == 0 || shard_.owner() == facilities_.self || inheritance_) return 0;
  // The records must be sure to fit later.
  const store::Room room = facilities_.store.room(shard_.id());
  if (lacks_inodes_ || room.is_tight || room.log_bytes < spool_room_factor * limits.spool_bytes) {
    return 0;
  }
  return place() == 1 ? limits.successors_spool_bytes : limits.spool_bytes;
}

bool ShardCopies::must_yield() {
  if (opens_in_turn_ && are_awaited()) stop_yielding();
  if (opens_in_turn_ && !turn_) {
    turn_ = facilities_.opening_turns.ask([this] {
      stop_yielding();
      on_change_();
    });
  }
  return opens_in_turn_;
}

void ShardCopies::stop_yielding() {
  opens_in_turn_ = false;
  turn_ = {};
}

void ShardCopies::compare(VolumeId volume, Standby& standby) const {
  standby.look_for_digest(reports_.latest_digest(volume));
  if (standby.is_condemned() || !reports_.is_odd_one(facilities_.self, volume)) return;
  // Its own report may be from before the seeding that this has caused.
  const CopyState own = standby.state();
  if (own.digest() != reports_.of(facilities_.self, volume).digest()) return;
  standby.condemn(fmt::format("it differs from the other copies at record {}", own.digest_at()));
}

void ShardCopies::publish() {
  volumes::MemberNote note;
  note.set_lacks_inodes(lacks_inodes_);
  bool stands_last = !log_.trouble().empty();
  bool is_failing = has_crashed_.is_set();
  for (const auto& [volume, standby] : standbys_) {
    if (!is_needed(volume)) continue;
    CopyState& copy = *note.add_copies() = standby.state();
    if (!log_.trouble().empty()) {
      copy.set_phase(CopyState::FAILED);
      copy.set_trouble(log_.trouble());
    }
    stands_last |= standby.is_unfit();
    is_failing |= standby.is_failing();
  }
  shard_.publish(note.SerializeAsString(), stands_last || is_failing, is_failing);
}

std::vector<io::Address> ShardCopies::sources_of(VolumeId volume) const {
  store::Nodes nodes = store::named_nodes(shard_.config());
  std::erase_if(nodes, [&](NodeId node) {
    return node == facilities_.self || reports().of(node, volume).phase() != CopyState::WHOLE;
  });
  std::ranges::stable_partition(nodes, [&](NodeId node) { return node != shard_.owner(); });
  std::map<NodeId, std::string> addresses = facilities_.store.addresses();
  std::vector<io::Address> sources;
  const auto add = [&](const std::string& text) {
    if (auto address = io::Address::parse(text)) sources.push_back(std::move(*address));
  };
  for (const NodeId node : nodes) add(addresses[node]);
  if (const LoggedVolume* logged = log_.find(volume)) add(logged->volume.replication().source());
  return sources;
}

kit::copies::Peers ShardCopies::peers_of(VolumeId volume) const {
  kit::copies::Peers peers{.has_whole = !sources_of(volume).empty(), .are_all_known = true};
  std::map<NodeId, std::string> addresses = facilities_.store.addresses();
  for (const NodeId node : store::named_nodes(shard_.config())) {
    if (node == facilities_.self) continue;
    auto address = io::Address::parse(addresses[node]);
    if (address && reports().of(node, volume).phase() != CopyState::UNKNOWN) {
      peers.addresses.push_back(std::move(*address));
    } else if (!store::is_spare(shard_.config(), node)) {
      peers.are_all_known = false;
    }
  }
  return peers;
}

void ShardCopies::sweep() {
  const auto lingers = [&](const auto& standby) { return !is_needed(standby.first); };
  if (is_sweeping_ || std::ranges::any_of(standbys_, lingers)) return;
  const auto is_retired = [](const auto& entry) { return entry.second.volume.is_retired(); };
  const decltype(swept_) now{shard_.is_removed(),
                             std::ranges::count_if(log_.volumes(), is_retired)};
  is_sweep_due_ |= std::exchange(swept_reverted_, log_.reverted()) != log_.reverted();
  if (std::exchange(swept_, now) == now && !is_sweep_due_) return;
  is_sweep_due_ = false;

  Sweep sweep{.folder = facilities_.folder, .reverted = swept_reverted_};
  std::set<VolumeId> of_this_era;
  for (const auto& [id, logged] : log_.volumes()) {
    const volumes::Replication& replication = logged.volume.replication();
    if (logged.volume.is_retired()) sweep.retired.emplace(id, replication.settings().name());
    if (replication.era() == shard_.era()) of_this_era.insert(id);
  }
  // After an accepted loss, a copy from before it may be the last.
  sweep.is_surplus = [layout = volumes::Layout::after(shard_.config().shard_count()),
                      shard = shard_.id(), is_removed = shard_.is_removed(), era = shard_.era(),
                      of_this_era](VolumeId volume) {
    return is_removed && layout.shard_of(volume) == shard &&
           (era == 0 || of_this_era.contains(volume));
  };
  is_sweeping_ = true;
  facilities_.applier->compute([sweep = std::move(sweep)] { return sweep.run(); },
                               [this](const Result<>& done) {
                                 if (!done) {
                                   spdlog::warn("{}", done.error().message);
                                   next_sweep_.set_after(1min);
                                 }
                                 is_sweeping_ = false;
                                 on_change_();
                               });
}

void ShardCopies::flush(bool is_expected) {
  stop_yielding();
  for (auto& [volume, standby] : standbys_) {
    if (is_needed(volume)) standby.flush(is_expected);
  }
}

void ShardCopies::finish() {
  for (auto& [volume, standby] : standbys_) {
    if (is_needed(volume)) standby.finish();
  }
}

}  // namespace perdure::hosting
