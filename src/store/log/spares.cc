#include "store/log/spares.h"

#include <spdlog/spdlog.h>

namespace perdure::store {
namespace {

/// Each release costs the spare a sync.
constexpr Ticks release_ticks = ticks(200ms);
/// Where many nodes lag, copies for all their shards at once would make more of them lag.
constexpr std::size_t copies_for_laggards_max = 2;
/// An owner leads about this part of what its disk holds, and all of that may come to a spare.
constexpr std::uint64_t led_divisor = 4;

}  // namespace

bool are_spares_needed(const Roster& roster) {
  int weight = 0;
  for (const Report& report : roster.reports()) {
    if (report.needs_spares) weight += report.leading ? 2 : 1;
  }
  return weight >= 2;
}

// A spare need not be fit: copying the shard to a slow disk can hold up its log for seconds.
bool SpareWatch::awaits_spares() const {
  const auto will_count = [&](NodeId node) {
    const Report* report = roster_.find(node);
    return report != nullptr &&
           (is_spare(log_.config(), node) ? !report->is_dormant : report->proven);
  };
  return needs_spares_ &&
         std::ranges::all_of(deciding_sets(log_.config()),
                             [&](const DecidingSet& set) { return set.has_quorum(will_count); });
}

bool SpareWatch::is_ready(NodeId spare, const Tenure& tenure) const {
  const Report* report = roster_.find(spare);
  if (needs_spares_ || takes_part(log_.config(), spare)) return tenure.keeps_up(report);
  return report != nullptr && report->is_dormant && report->whole && report->head.index == 0 &&
         report->floor >= std::max(floor_due_, {log_.promise(), log_.config_index()});
}

bool SpareWatch::tick(const Proof& proof, const Tenure* lead, const IsComplete& is_complete) {
  const ShardConfig& config = log_.config();
  const Tenure* tenure = lead != nullptr && lead->owned() ? lead : nullptr;
  context_.copying_for_laggards.erase(log_.shard());
  if (log_.removed() || !takes_part(config, context_.self) || spares(config).empty()) {
    return needs_spares_ = false;
  }
  const auto tally = proof.is_proven() ? std::nullopt : proof.shortfall(config);
  const bool is_short = tally ? tally->answers >= members_max / 2
                              : proof.is_proven() && (is_held_up(lead) || is_short_of_members() ||
                                                      is_short_of_room());
  unanswered_ticks_ = tally ? unanswered_ticks_ + 1 : 0;
  short_ticks_ = is_short ? short_ticks_ + 1 : 0;
  owned_ticks_ = tenure != nullptr ? owned_ticks_ + 1 : 0;
  const bool has_waited =
      short_ticks_ >= shortage_ticks + context_.mesh.liveness().extra_patience();
  if (has_waited || std::max(unanswered_ticks_, owned_ticks_) >= spare_check_ticks) {
    contacts_.seek_spares();
  }

  // A proof needs only a dormant spare's answer.
  const bool needs = is_short ? needs_spares_ || (!tally && has_waited)
                              : needs_spares_ && !can_do_without(tenure, is_complete);
  if (std::exchange(needs_spares_, needs) != needs) {
    spdlog::info("shard {}: its spares are {}", config.shard(),
                 needs ? "needed" : "no longer needed");
  }
  if (is_short) idle_ticks_ = 0;
  if (tenure == nullptr) return is_short || needs;

  floor_due_ =
      std::max(floor_due_, {log_.promise(), needs ? log_.head().index : log_.config_index()});
  return is_short || needs || release(*tenure, is_complete) || owned_ticks_ <= spare_check_ticks ||
         tenure->is_late();
}

bool SpareWatch::is_short_of_members() const {
  // Followers are slow to notice each other's silence. But once the owner has gone, one that does
  // not say so has probably gone too.
  const bool is_claimed = roster_.claimant(log_.promise()) != nullptr;
  const auto is_able = [&](const Report& report) {
    return is_voter(log_.config(), report.node) && report.fit &&
           (is_claimed || report.vacant || !report.proven);
  };
  return context_.elections_held == 0 && !roster_.most_members(is_able) &&
         std::cmp_greater_equal(std::ranges::count_if(roster_.reports(), is_able), members_max / 2);
}

bool SpareWatch::is_here(NodeId node) const {
  const Report* report = roster_.find(node);
  return report != nullptr && report->proven && report->fit;
}

bool SpareWatch::would_spares_help(const std::function<bool(NodeId)>& test) const {
  return !roster_.most_members([&](const Report& report) { return test(report.node); }) &&
         roster_.is_quorum([&](NodeId node) {
           return is_spare(log_.config(), node) || (is_here(node) && test(node));
         });
}

void SpareWatch::on_put_held_up(std::span<const NodeId> nodes) {
  if (would_spares_help([&](NodeId node) { return std::ranges::count(nodes, node) > 0; }))
    note_hold_up();
}

void SpareWatch::note_hold_up() {
  const DiskRoom& room = context_.room;
  const bool begins = held_up_ticks_ == 0 && !needs_spares_;
  const std::uint64_t least_bytes =
      room.scant_bytes() + (begins ? room.status().held_bytes() / led_divisor : 0);
  const auto has_room = [&](NodeId node) { return room.room_of(node) >= least_bytes; };
  if (!std::ranges::all_of(spares(log_.config()), has_room) ||
      (begins && context_.copying_for_laggards.size() >= copies_for_laggards_max)) {
    return;
  }
  held_up_ticks_ = spare_linger_ticks;
  if (begins) context_.copying_for_laggards.insert(log_.shard());
}

// With every member there, the cause may be an overload, which copying would only add to.
bool SpareWatch::is_held_up(const Tenure* lead) {
  if (lead == nullptr ||
      std::ranges::all_of(roster_.voters(), [&](NodeId node) { return is_here(node); })) {
    held_up_ticks_ = 0;
    return false;
  }
  const auto has_it = [&](NodeId node) { return lead->has_awaited(*roster_.find(node)); };
  if (held_up_ticks_ > 0) --held_up_ticks_;
  if (lead->wait_ticks() >= laggard_ticks && would_spares_help(has_it)) note_hold_up();
  if (held_up_ticks_ == 0) return false;
  const auto is_copying = [&](NodeId node) {
    const Report* report = roster_.find(node);
    return report != nullptr && !lead->keeps_up(report);
  };
  if (std::ranges::any_of(spares(log_.config()), is_copying))
    context_.copying_for_laggards.insert(log_.shard());
  return true;
}

bool SpareWatch::is_short_of_room() {
  const DiskRoom& room = context_.room;
  const auto has_room = [&](NodeId node) {
    const Report* report = roster_.find(node);
    return report != nullptr && report->fit && room.room_of(node) >= room.scant_bytes();
  };
  if (roster_.most_members([&](const Report& report) { return has_room(report.node); })) {
    room_tried_ = 0;
    return false;
  }
  const auto is_quorum = [&](const DecidingSet& set) { return set.has_quorum(has_room); };
  if (context_.elections_held > 0 ||
      !std::ranges::all_of(deciding_sets(log_.config()), is_quorum)) {
    return false;
  }
  std::uint64_t spare_bytes = unlimited_room_bytes;
  for (const NodeId node : spares(log_.config())) {
    spare_bytes = std::min(spare_bytes, room.room_of(node));
  }
  if (!needs_spares_) return spare_bytes >= 2 * std::max(room.scant_bytes(), room_tried_);
  room_tried_ = std::max(room_tried_, spare_bytes);
  return true;
}

bool SpareWatch::can_do_without(const Tenure* tenure, const IsComplete& is_complete) {
  if (tenure == nullptr) {
    return roster_.most_members([](const Report& report) { return report.proven && report.fit; });
  }
  const auto keeps_up = [&](NodeId node) { return tenure->keeps_up(roster_.find(node)); };
  const bool is_one_in_use = std::ranges::any_of(spares(log_.config()), keeps_up);
  const bool members_suffice = roster_.most_members([&](const Report& report) {
    return keeps_up(report.node) && (!is_one_in_use || is_complete(report.node));
  });
  idle_ticks_ = members_suffice && log_.config().next().empty() ? idle_ticks_ + 1 : 0;
  const bool lingers = is_one_in_use && !std::ranges::all_of(roster_.voters(), keeps_up);
  return lingers ? idle_ticks_ >= spare_linger_ticks : members_suffice;
}

bool SpareWatch::release(const Tenure& tenure, const IsComplete& is_complete) {
  const ShardConfig& config = log_.config();
  Nodes due = spares(config);
  std::erase_if(due, [&](NodeId spare) {
    return roster_.find(spare) == nullptr || takes_part(config, spare) || is_ready(spare, tenure);
  });
  if (due.empty()) return false;
  if (owned_ticks_ % release_ticks != 0 || config.joint()) return true;

  const Ballot ballot = log_.promise();
  const Position through{ballot, roster_.quorum_reaches([&](const Report& report) {
                           const bool counts = is_voter(config, report.node) &&
                                               report.promise == ballot &&
                                               report.head.ballot == ballot;
                           return counts ? std::min(report.head.index, tenure.committed()) : 0;
                         })};
  if (through.index == 0 || through < floor_due_) return true;
  wire::Release message;
  through.copy_to(message.mutable_through());
  *message.mutable_config() = config;
  for (const NodeId spare : due) {
    // Its copies go with its log, and a trim may have counted them.
    const auto has_copies = [&](const Report& report) { return is_complete(report.node); };
    if (roster_.find(spare)->head.index > 0 && !roster_.most_members(has_copies)) continue;
    context_.mesh.send_encoded(spare, wire::Packet::kReleasesFieldNumber,
                               [&](std::string& packet) { message.AppendToString(&packet); });
  }
  return true;
}

}  // namespace perdure::store
