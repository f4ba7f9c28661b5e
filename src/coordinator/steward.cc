#include "coordinator/steward.h"

#include <algorithm>
#include <tuple>

#include "base/hash.h"
#include "coordinator/busy_servers.h"
#include "coordinator/disk_forecast.h"
#include "coordinator/rehoming.h"
#include "coordinator/relief.h"
#include "coordinator/spare_choice.h"

namespace perdure::coordinator {
namespace {

/// How many replicas a node may be building at once.
constexpr int repairs_per_node = 4;
constexpr int moves_per_node = 1;
/// The site builds one replica at a time for every so many nodes, and a part of that unless it is
/// quiet. Urgent repairs go past this, and leave the less for the rest.
constexpr std::size_t nodes_per_build = 4;
constexpr std::size_t builds_min = 8;
constexpr std::size_t crawl_divisor = 4;
/// A replica that takes longer is stuck or huge, and must not hold up the others.
constexpr Duration build_time_max = 2min;
/// A repair waits for quiet for at most this many times Patience::repair.
constexpr int repair_spans_max = 5;
/// After a restart, repairs and balance wait for these many times Patience::calm.
constexpr int quiet_spans_after_restart = 2;
constexpr int balance_spans_after_restart = 6;
/// A node that is so empty gets its shards back as soon as repairs may begin.
constexpr double latecomer_pressure = 0.6;
/// A node that has passed a shard on unasked could not serve it, and is spared it for this many.
constexpr int given_up_spans = 6;
/// The placement of a new site is sought only if at most one shard in this many would then move
/// between nodes that both have their share.
constexpr std::ptrdiff_t shards_per_needless_move = 8;
constexpr std::ptrdiff_t needless_moves_min = 2;
/// A round pauses at most one shard in this many, so that no percentile of the site's calls shows
/// it.
constexpr std::size_t shards_per_pause = 200;
/// A repair begins with a burst of copying, so a round begins few. A rack's take about 20 rounds.
/// It changes as few spares, since each change has new links to make.
constexpr std::size_t shards_per_repair = 50;
constexpr std::size_t repairs_per_round_min = 4;
/// Balancing waits for repairs, unless they take longer than this.
constexpr Duration repair_time_max = 5min;
/// A process that takes longer to resume waits for something else, such as a server.
constexpr Duration recovery_time_max = 2min;
/// One that lasts longer may come of the slow nodes themselves, which must then shed.
constexpr Duration upheaval_time_max = 30s;

/// Hearing from only one rack of several says more of the coordinator's own link than of the nodes.
/// If the rest were really down, their shards' new ballots will show it.
bool is_cut_off(const Survey& survey, const Terrain& terrain) {
  std::set<std::size_t> domains;
  for (const NodeId node : survey.answered) {
    if (terrain.may_hold(node)) domains.insert(terrain.domain_of(node));
  }
  return terrain.nodes_to_spare() > 0 && domains.size() < 2 &&
         !std::ranges::all_of(survey.shards, [](const auto& s) { return s.owner.has_value(); });
}

/// Null unless a change is under way that has yet to count on it.
std::optional<NodeId> newcomer_of(const ShardView& shard) {
  if (shard.config().next().empty()) return std::nullopt;
  const NodeId last = store::participants(shard.config()).back();
  return store::is_voter(shard.config(), last) ? std::nullopt : std::optional(last);
}

std::uint64_t digest_of(const std::set<NodeId>& answered,
                        const std::map<std::uint64_t, std::uint64_t>& ballots) {
  std::uint64_t digest = 0;
  for (const NodeId node : answered) digest = hash64(node.value(), digest);
  for (const auto& [shard, ballot] : ballots) digest = hash64(ballot, digest);
  return digest;
}

}  // namespace

/// The decisions of one survey. The loads include what is under way, and what it has decided.
class Steward::Round final : Relief::Means {
 public:
  Round(Steward& steward, const Survey& survey, const Terrain& terrain, Weather weather,
        Instant now)
      : steward_(steward),
        survey_(survey),
        terrain_(terrain),
        weather_(weather),
        now_(now),
        pauses_left_(std::max<std::size_t>(1, survey.shards.size() / shards_per_pause)),
        repairs_left_(std::max(repairs_per_round_min, survey.shards.size() / shards_per_repair)),
        spare_changes_left_(repairs_left_),
        builds_left_(std::max(builds_min, terrain.places().size() / nodes_per_build) /
                     (weather == Weather::quiet ? 1 : crawl_divisor)) {
    for (const ShardView& shard : survey.shards) {
      const auto& config = shard.config();
      const auto& coming = config.next().empty() ? config.members() : config.next();
      count(Nodes(coming.begin(), coming.end()), members_of(config), 1);
    }
    for (const auto& [shard, since] : steward.building_since_) {
      if (now - since < build_time_max) --builds_left_;
    }
  }

  Advice decide() {
    Shards sound;
    for (const ShardView& shard : survey_.shards) {
      if (!shard.owner) continue;
      if (shard.status.changing()) {
        call_off_if_hopeless(shard);
        is_repairing_ |= std::ranges::any_of(members_of(shard.config()),
                                             [&](NodeId node) { return is_lost(shard, node); });
      } else if (!mend(shard) && !mend_spares(shard)) {
        sound.push_back(&shard);
      }
    }
    advice_.sheds = Relief(survey_, steward_.census_, busy_, steward_.headroom_, *this)
                        .relieve(sound, steward_.is_settling_);
    if (!steward_.is_calm(survey_, now_)) return std::move(advice_);
    const Duration since_restart = steward_.since_restart(now_);
    if (since_restart >= balance_spans_after_restart * steward_.patience_.calm) {
      balance(std::move(sound));
    } else if (since_restart >= quiet_spans_after_restart * steward_.patience_.calm) {
      refill_latecomers(sound);
    }
    return std::move(advice_);
  }

 private:
  using Shards = Relief::Shards;

  /// How much a new replica is needed.
  enum class Need : std::uint8_t { balance, repair, urgent };

  void refill_latecomers(const Shards& sound) {
    for (const ShardView* shard : sound) {
      const NodeId home = home_of(*shard);
      if (is_well(home) && homes().pressure(home) < latecomer_pressure) hand_back(*shard);
    }
  }

  void balance(Shards sound) {
    // Not before the site is calm, as it takes long for a large one.
    if (std::exchange(steward_.places_, terrain_.places()) != terrain_.places() ||
        steward_.ideal_.size() != survey_.shards.size()) {
      steward_.ideal_ = place_shards(
          terrain_.places(), survey_.shards.size() - survey_.volume_shards, survey_.volume_shards);
    }
    is_ideal_in_reach_ = is_ideal_in_reach();
    if (is_ideal_in_reach_) review_misfits();
    std::erase_if(sound, [&](const ShardView* shard) {
      const bool is_home_right = ideal_of(*shard).front() == home_of(*shard);
      return (is_home_right || !seeks_ideal(*shard)) && hand_back(*shard);
    });
    if (is_repairing_ &&
        now_ - steward_.disturbed_at_ < steward_.patience_.repair + repair_time_max) {
      return;
    }
    std::erase_if(sound, [&](const ShardView* shard) {
      if (!shard->status.ailing().empty()) return true;
      if (busy_.is_warm(*shard)) {
        keep_apart(*shard);
        return true;
      }
      return seeks_ideal(*shard) ? approach_ideal(*shard) : even_out_replicas(*shard);
    });
    even_out_homes(sound);
  }

  void count(const Nodes& members, const Nodes& present, int sign) {
    for (const NodeId node : members) {
      loads_[node].count += sign;
      if (std::ranges::count(present, node) == 0) loads_[node].arriving += sign;
    }
  }

  [[nodiscard]] bool is_away_for(NodeId node, Duration duration) const {
    const auto since = steward_.away_since_.find(node);
    return since != steward_.away_since_.end() && now_ - since->second >= duration;
  }

  [[nodiscard]] bool is_lost(const ShardView& shard, NodeId member) const {
    return is_away_for(member, steward_.patience_.repair) && shard.is_ailing(member);
  }

  /// The absences of a node that keeps dropping out add up, whether or not the quarantine has room.
  [[nodiscard]] bool is_sick(NodeId node) const {
    const Sickness& sickness = steward_.sickness_;
    return steward_.quarantined_.contains(node) ||
           (sickness.is_unsteady(node) && sickness.absence_of(node) >= steward_.patience_.repair);
  }

  [[nodiscard]] bool has_failed(const ShardView& shard, NodeId node) const {
    return steward_.copy_failures_.has_failed_lately(shard, node);
  }

  [[nodiscard]] bool is_in_service(NodeId node) const {
    return survey_.can_take_more(node) && !survey_.drained.contains(node) && !is_sick(node);
  }

  [[nodiscard]] bool is_well(NodeId node) const {
    const auto unwell = steward_.unwell_at_.find(node);
    return is_in_service(node) && (unwell == steward_.unwell_at_.end() ||
                                   now_ - unwell->second >= steward_.patience_.calm);
  }

  void propose(const ShardView& shard, const Nodes& members) override {
    propose(shard, members, spare_choice_.choose(shard, members));
  }

  void propose(const ShardView& shard, const Nodes& members, const Nodes& spares) {
    const Nodes present = members_of(shard.config());
    count(present, present, -1);
    count(members, present, 1);
    for (const NodeId node : members) {
      if (std::ranges::count(present, node) > 0) continue;
      --builds_left_;
      disks_.note_arrival(node, shard);
    }
    store::ShardConfig& wanted = *advice_.requests[*shard.owner].add_propose();
    wanted.set_shard(shard.config().shard());
    wanted.set_version(shard.config().version());
    for (const NodeId node : members) wanted.add_members(node.value());
    for (const NodeId node : spares) wanted.add_spares(node.value());
    // An owner that is removed passes the shard to the new home.
    if (std::ranges::count(members, *shard.owner) == 0) {
      steward_.heirs_[wanted.shard()] = members.front();
    }
  }

  /// Whether it could ever take a replica of that shard, as things are.
  [[nodiscard]] bool has_room(NodeId node, const ShardView& shard) const {
    return survey_.can_take_more(node) && disks_.can_hold(node, shard);
  }

  /// Whether a replica that replaces a sound one could be begun there now.
  [[nodiscard]] bool can_build(NodeId node, const ShardView& shard) {
    return builds_left_ > 0 && loads_[node].arriving < moves_per_node && is_in_service(node) &&
           !steward_.sickness_.is_crawling(node) && !has_failed(shard, node) &&
           disks_.holds_easily(node, shard);
  }

  /// The same, if it is only for balance.
  [[nodiscard]] bool may_build(NodeId node, const ShardView& shard) {
    return can_build(node, shard) && is_well(node) && steward_.headroom_.has_spare(node);
  }

  /// The running node that best joins `others`, if it is not too busy just now. A spare that holds
  /// the log comes first, and a suspect is the last resort.
  std::optional<NodeId> choose_newcomer(const ShardView& shard, const Nodes& others, Need need,
                                        const std::function<bool(NodeId)>& is_barred = {}) {
    if (need != Need::urgent && builds_left_ <= 0) return std::nullopt;
    Nodes candidates = terrain_.candidates(others);
    std::erase_if(candidates, [&](NodeId node) {
      return store::takes_part(shard.config(), node) || (is_barred && is_barred(node)) ||
             (need == Need::balance ? !may_build(node, shard)
                                    : !has_room(node, shard) || has_failed(shard, node));
    });
    const auto best = std::ranges::min_element(candidates, {}, [&](NodeId node) {
      const bool is_slow =
          !steward_.headroom_.has_spare(node) || steward_.sickness_.is_crawling(node);
      const int slowness = steward_.headroom_.is_short(node) ? 2 : is_slow ? 1 : 0;
      return std::tuple(steward_.is_suspect(node), shard.status.needs_spares() ? 0 : slowness,
                        !shard.replicas.contains(node), terrain_.count_in_rack_of(node, others),
                        survey_.low.contains(node), survey_.drained.contains(node),
                        loads_[node].count, loads_[node].arriving);
    });
    if (best == candidates.end() || loads_[*best].arriving >= repairs_per_node) return std::nullopt;
    return *best;
  }

  /// While the whole site is short of cores, replicas lag everywhere. New ones would lag too, and
  /// copying them would slow the rest. So only those that are away or failing count then.
  [[nodiscard]] bool is_in_danger(const ShardView& shard) const {
    return shard.is_one_loss_from_stopping(
        [&](NodeId node) { return is_site_strained_ && survey_.can_write(node); });
  }

  [[nodiscard]] Need need_of(const ShardView& shard) const {
    return is_in_danger(shard) ? Need::urgent : Need::repair;
  }

  [[nodiscard]] bool must_wait(const ShardView& shard) const {
    return weather_ == Weather::rough && !is_in_danger(shard);
  }

  /// Its disk is running out, and the shard's sound members have far more.
  [[nodiscard]] bool is_outgrown(NodeId newcomer, const ShardView& shard) const {
    const auto room_of = [&](NodeId node) {
      return survey_.disks.contains(node) ? survey_.disks.at(node).room_bytes() : 0;
    };
    return (survey_.low.contains(newcomer) || survey_.full.contains(newcomer)) &&
           std::ranges::all_of(members_of(shard.config()), [&](NodeId member) {
             return !survey_.disks.contains(member) ||
                    (terrain_.may_hold(member) && room_of(member) / 2 > room_of(newcomer));
           });
  }

  void call_off_if_hopeless(const ShardView& shard) {
    const store::ShardConfig& config = shard.config();
    if (config.next().empty() || config.joint()) return;
    const auto is_here = [&](NodeId node) {
      return !is_away_for(node, steward_.patience_.repair / 4);
    };
    const std::optional<NodeId> newcomer = newcomer_of(shard);
    const bool is_too_small =
        newcomer && (is_outgrown(*newcomer, shard) || survey_.full.contains(*newcomer));
    if (is_too_small) steward_.copy_failures_.note(shard, *newcomer, now_);
    const bool lacks_newcomer = newcomer && (!is_here(*newcomer) || !terrain_.may_hold(*newcomer) ||
                                             is_too_small || shard.is_failing(*newcomer));
    const store::DecidingSet next{.members = Nodes(config.next().begin(), config.next().end())};
    if (lacks_newcomer || (shard.status.needs_spares() && !next.has_majority(is_here))) {
      propose(shard, members_of(config), {});
    }
  }

  /// Says if it began to change them.
  bool mend_spares(const ShardView& shard) {
    const store::DecidingSet set{.members = members_of(shard.config())};
    const auto is_ready = [&](NodeId node) {
      return !shard.is_ailing(node) && !shard.lacks_copies(node);
    };
    const bool takes_turn = !is_in_danger(shard) || shard.status.ailing().empty();
    if (!set.has_majority(is_ready) || (takes_turn && spare_changes_left_ == 0)) return false;
    // Spares that are only sick are better than a change in rough weather.
    if (weather_ == Weather::rough && shard.config().spares_size() == store::spares_max &&
        shard.status.unready_spares().empty() &&
        std::ranges::all_of(store::spares(shard.config()), [&](NodeId node) {
          return survey_.can_take_more(node) && terrain_.may_hold(node);
        })) {
      return false;
    }
    const Nodes spares = spare_choice_.choose(shard, set.members);
    if (std::ranges::is_permutation(spares, store::spares(shard.config()))) return false;
    if (takes_turn) --spare_changes_left_;
    propose(shard, set.members, spares);
    return true;
  }

  /// Replaces a member that is lost, retired or sick, or adds one that is lacking. Says if it began
  /// to, or has left that for a later round.
  bool mend(const ShardView& shard) {
    Nodes members = members_of(shard.config());
    for (const NodeId member : members) {
      // Without two of its members, a change can end only if it replaces one of those.
      const bool may_leave = !shard.status.needs_spares() || shard.is_ailing(member);
      if (terrain_.is_retired(member) && may_leave && replace(shard, member)) return true;
      if (!is_lost(shard, member)) continue;
      if (must_wait(shard) || (need_of(shard) != Need::urgent && builds_left_ <= 0)) {
        is_repairing_ = true;
        return false;
      }
      // One that runs on its spares cannot wait, and they have its data already.
      const bool takes_turn = !shard.status.needs_spares();
      if (takes_turn && repairs_left_ == 0) return true;
      if (!replace(shard, member)) continue;
      if (takes_turn) --repairs_left_;
      return is_repairing_ = true;
    }
    if (members.size() > terrain_.members_possible()) return drop_surplus(shard);
    if (members.size() == terrain_.members_possible()) return replace_sick(shard);
    const auto newcomer = choose_newcomer(shard, members, need_of(shard));
    if (!newcomer) return false;
    members.push_back(*newcomer);
    propose(shard, members);
    return true;
  }

  /// A sick member is better than none, so it leaves only for a sound newcomer. While it keeps up,
  /// it also leaves the spare racks to any member that does not.
  bool replace_sick(const ShardView& shard) {
    if (must_wait(shard)) return false;
    const Nodes members = members_of(shard.config());
    for (const NodeId member : members) {
      if (!is_sick(member) && !steward_.copy_failures_.is_to_leave(shard, member)) continue;
      if (!shard.is_ailing(member) && !shard.status.ailing().empty()) continue;
      const auto newcomer = choose_newcomer(shard, without(members, member), need_of(shard));
      if (!newcomer || steward_.is_suspect(*newcomer)) continue;
      propose(shard, replacing(members, member, *newcomer));
      return true;
    }
    return false;
  }

  /// A site that gains its third rack has shards with two members in one, whose loss would take
  /// their quorum. One of those goes once the shard has a member in every rack.
  bool drop_surplus(const ShardView& shard) {
    const Nodes members = members_of(shard.config());
    const auto may_hold = [&](NodeId node) { return terrain_.may_hold(node); };
    if (!shard.status.ailing().empty() || !std::ranges::all_of(members, may_hold) ||
        !terrain_.candidates(members).empty()) {
      return false;
    }
    Nodes leavers = members;
    std::erase_if(leavers, [&](NodeId node) {
      return node == shard.owner || terrain_.fits(node, without(members, node));
    });
    if (leavers.empty()) return false;
    propose(shard, without(members, std::ranges::max(leavers, {}, [&](NodeId node) {
                             return std::pair(node != members.front(), loads_[node].count);
                           })));
    return true;
  }

  bool replace(const ShardView& shard, NodeId leaver) {
    const Nodes others = without(members_of(shard.config()), leaver);
    if (const auto newcomer = choose_newcomer(shard, others, need_of(shard))) {
      propose(shard, replacing_member(shard, leaver, *newcomer));
      return true;
    }
    const Nodes candidates = without(terrain_.candidates(others), leaver);
    if (candidates.empty() && terrain_.is_retired(leaver) && !others.empty()) {
      propose(shard, others);
      return true;
    }
    if (std::ranges::none_of(candidates, [&](NodeId node) { return has_room(node, shard); })) {
      advice_.obstacle = fmt::format(
          "the replicas of node-{} wait for it: no running node with room is in a {} that their "
          "shards lack",
          leaver.value(), terrain_.domain_name());
    }
    return false;
  }

  [[nodiscard]] bool has_given_up(NodeId node, const ShardView& shard) const {
    return steward_.given_up_at_.contains({shard.config().shard(), node});
  }

  /// Whether that member could run it now. On a full site most nodes have lately been behind in
  /// some shard, so shedding asks no more.
  [[nodiscard]] bool can_own(NodeId node, const ShardView& shard) const {
    return can_try(node, shard) && !shard.lacks_copies(node);
  }

  /// After a restart, a member's copies count as lacking until it has opened them. As an heir it
  /// does that, and the move is given up if they cannot serve.
  [[nodiscard]] bool can_try(NodeId node, const ShardView& shard) const {
    return is_in_service(node) && !has_given_up(node, shard) && terrain_.may_hold(node) &&
           !shard.is_ailing(node) && !shard.is_failing(node) &&
           std::ranges::count(shard.status.standing_last(), node.value()) == 0;
  }

  /// It has far less than its share, and time for more.
  [[nodiscard]] bool is_idle(NodeId node) {
    return steward_.headroom_.has_spare(node) && homes().pressure(node) < latecomer_pressure;
  }

  /// Says if it is to go home, now or once that has room.
  bool hand_back(const ShardView& shard) {
    const NodeId home = home_of(shard);
    Headroom& headroom = steward_.headroom_;
    if (home == shard.owner || !is_well(home) || !can_own(home, shard)) return false;
    const Amount use = steward_.census_.peak_use_of(shard);
    if (pauses_left_ > 0 && !receivers_.contains(home) && !headroom.has_tried(shard, home) &&
        headroom.may_settle(home, *shard.owner, use) &&
        (!headroom.is_site_short() || is_idle(home))) {
      --pauses_left_;
      advice_.sheds.push_back(headroom.describe(*shard.owner, "gives back", shard, home));
      headroom.note_move(shard, home, use);
      hand_over(shard, home);
    }
    return true;
  }

  [[nodiscard]] bool can_take(NodeId member, const ShardView& shard) const override {
    return can_try(member, shard) && !steward_.is_suspect(member);
  }

  [[nodiscard]] Nodes builders_of(const ShardView& shard, const Nodes& others) override {
    if (builds_left_ <= 0) return {};
    Nodes nodes = terrain_.candidates(others);
    std::erase_if(nodes, [&](NodeId node) {
      return store::takes_part(shard.config(), node) || !can_build(node, shard) ||
             steward_.is_suspect(node);
    });
    return nodes;
  }

  void hand_over(const ShardView& shard, NodeId heir) override {
    receivers_.insert(heir);
    store::HandOver& wish = *advice_.requests[*shard.owner].add_hand_over();
    wish.set_shard(shard.config().shard());
    wish.set_heir(heir.value());
    steward_.heirs_[wish.shard()] = heir;
  }

  /// Of the nodes that answered.
  Balance& homes() {
    const auto place_of = [&](const ShardView& shard) {
      const auto heir = steward_.heirs_.find(shard.config().shard());
      if (shard.status.changing() && heir != steward_.heirs_.end()) return heir->second;
      return shard.owner && shard.config().next().empty() ? *shard.owner : home_of(shard);
    };
    if (!homes_) homes_ = balance_of(survey_.answered, place_of);
    return *homes_;
  }

  [[nodiscard]] bool may_settle(const ShardView& shard, NodeId home) const {
    return home == home_of(shard) ||
           (steward_.headroom_.may_settle(home, *shard.owner,
                                          steward_.census_.peak_use_of(shard)) &&
            !busy_.is_in_the_way(shard, home));
  }

  void keep_apart(const ShardView& shard) {
    if (home_of(shard) != shard.owner || pauses_left_ == 0) return;
    const auto may_be_home = [&](NodeId node) {
      return is_well(node) && can_own(node, shard) && may_settle(shard, node);
    };
    const auto choose = [&](const Nodes& others) {
      return choose_newcomer(shard, others, Need::balance,
                             [&](NodeId node) { return busy_.holds_one(node); });
    };
    const std::optional<Nodes> members = busy_.step_apart(shard, {may_be_home, choose});
    if (!members) return;
    if (members->front() != shard.owner) --pauses_left_;
    propose(shard, *members);
  }

  [[nodiscard]] Nodes ideal_of(const ShardView& shard) const {
    return members_of(steward_.ideal_.at(shard.config().shard()));
  }

  /// Only a new site's placement has fixed partners and evenly spread successors. A site that has
  /// been repaired is still close to that, and one that has grown is not.
  [[nodiscard]] bool is_ideal_in_reach() const {
    std::size_t replicas = 0;
    std::size_t in_place = 0;
    // By node, the shards that would come to it, and those that would leave.
    std::map<NodeId, std::pair<int, int>> traffic;
    for (const ShardView& shard : survey_.shards) {
      const Nodes ideal = ideal_of(shard);
      for (const NodeId node : ideal) {
        if (!is_well(node)) return false;
        ++replicas;
        in_place += store::takes_part(shard.config(), node) ? 1 : 0;
      }
      if (ideal.front() == home_of(shard)) continue;
      ++traffic[ideal.front()].first;
      ++traffic[home_of(shard)].second;
    }
    int needless = 0;
    for (const auto& [node, moves] : traffic) needless += std::min(moves.first, moves.second);
    return in_place * 3 >= replicas * 2 &&
           needless <=
               std::max(needless_moves_min, std::ssize(survey_.shards) / shards_per_needless_move);
  }

  /// A shard that a misfit has or should have goes where the balance wants it instead.
  [[nodiscard]] bool seeks_ideal(const ShardView& shard) const {
    return !may_go_anywhere(shard) && !steward_.misfits_.roomy.contains(home_of(shard)) &&
           may_settle(shard, ideal_of(shard).front()) && !busy_.is_warm(shard);
  }

  [[nodiscard]] bool may_go_anywhere(const ShardView& shard) const {
    const Nodes ideal = ideal_of(shard);
    return !is_ideal_in_reach_ || std::ssize(ideal) != shard.config().members_size() ||
           steward_.misfits_.cramped.contains(ideal.front());
  }

  [[nodiscard]] std::set<NodeId> well_nodes() const {
    std::set<NodeId> nodes = survey_.answered;
    std::erase_if(nodes, [&](NodeId node) { return !is_well(node) || !terrain_.may_hold(node); });
    return nodes;
  }

  [[nodiscard]] Balance balance_of(const std::set<NodeId>& nodes, auto home) const {
    std::vector<NodeId> homes(survey_.shards.size());
    std::ranges::transform(survey_.shards, homes.begin(), [&](const ShardView& shard) {
      return shard.config().members().empty() ? NodeId{UINT64_MAX} : home(shard);
    });
    return {steward_.census_, nodes, homes};
  }

  void review_misfits() {
    const std::set<NodeId> nodes = well_nodes();
    const auto ideal_home = [this](const ShardView& shard) { return ideal_of(shard).front(); };
    steward_.misfits_.review(balance_of(nodes, ideal_home), nodes);
  }

  /// Says if it has yet to get there.
  bool approach_ideal(const ShardView& shard) {
    const Nodes members = members_of(shard.config());
    const Nodes ideal = ideal_of(shard);
    if (members == ideal) return false;
    if (std::ranges::is_permutation(members, ideal)) {
      propose(shard, ideal);
      return true;
    }
    for (const NodeId leaver : members) {
      const bool pauses = leaver == shard.owner;
      if (std::ranges::count(ideal, leaver) > 0 || (pauses && pauses_left_ == 0)) continue;
      const Nodes others = without(members, leaver);
      const auto newcomer = std::ranges::find_if(ideal, [&](NodeId node) {
        return terrain_.fits(node, others) && may_build(node, shard);
      });
      if (newcomer == ideal.end()) continue;
      if (pauses) --pauses_left_;
      propose(shard, replacing(members, leaver, *newcomer));
      break;
    }
    return true;
  }

  /// Moves a replica that shares a rack, or else the one on the fullest node, if that is far fuller
  /// than another. The margin keeps it from moving to and fro.
  bool even_out_replicas(const ShardView& shard) {
    const Nodes members = members_of(shard.config());
    const auto is_crowded = [&](NodeId node) {
      return terrain_.may_hold(node) && !terrain_.fits(node, without(members, node));
    };
    Nodes leavers = members;
    std::ranges::stable_sort(leavers, std::greater{}, [&](NodeId node) {
      return std::tuple(is_crowded(node), loads_[node].count, node != shard.owner);
    });
    for (const NodeId leaver : leavers) {
      // The home is for the balance to choose.
      if (leaver == members.front() && terrain_.may_hold(leaver) && !is_crowded(leaver)) continue;
      const int load = loads_[leaver].count;
      const int enough = is_crowded(leaver) ? INT32_MAX : load - std::max(2, load / 8);
      if (least_load() >= enough || (leaver == shard.owner && pauses_left_ == 0)) continue;
      const Nodes others = without(members, leaver);
      const auto newcomer = choose_newcomer(shard, others, Need::balance);
      if (!newcomer || loads_[*newcomer].count >= enough) continue;
      if (terrain_.may_hold(leaver) && terrain_.count_in_rack_of(*newcomer, others) >
                                           terrain_.count_in_rack_of(leaver, others)) {
        continue;
      }
      if (leaver == shard.owner) --pauses_left_;
      propose(shard, replacing(members, leaver, *newcomer));
      return true;
    }
    return false;
  }

  /// Of the nodes that may take replicas for balance, as the round began.
  int least_load() {
    if (!least_load_) {
      least_load_ = INT32_MAX;
      for (const NodeId node : survey_.answered) {
        if (terrain_.may_hold(node) && is_well(node) && steward_.headroom_.has_spare(node))
          least_load_ = std::min(*least_load_, loads_[node].count);
      }
    }
    return *least_load_;
  }

  /// A later round hands each shard to its new home. Those that may go only to their ideal home or
  /// a roomy node are the ones that `approach_ideal` would bring back from anywhere else.
  void even_out_homes(const Shards& movable) {
    std::vector<Rehoming::Candidate> candidates;
    for (const ShardView* shard : movable) {
      if (home_of(*shard) != shard->owner) continue;
      candidates.push_back({shard->config().shard(), members_of(shard->config())});
      if (!may_go_anywhere(*shard)) candidates.back().rightful_home = ideal_of(*shard).front();
    }
    const std::set<NodeId> nodes = well_nodes();
    const auto consents = [&](std::uint64_t number, NodeId node) {
      const ShardView& shard = survey_.shards[number];
      return may_settle(shard, node) &&
             (store::takes_part(shard.config(), node) || may_build(node, shard));
    };
    Rehoming rehoming(terrain_, nodes, steward_.misfits_.roomy, balance_of(nodes, home_of), loads_,
                      consents);
    for (const auto& [shard, members] : std::move(rehoming).choose(candidates, pauses_left_)) {
      // Those before it may have used up the budget.
      if (consents(shard, members.front())) propose(survey_.shards[shard], members);
    }
  }

  Steward& steward_;
  const Survey& survey_;
  const Terrain& terrain_;
  Weather weather_;
  Instant now_;
  std::size_t pauses_left_;
  std::size_t repairs_left_;
  std::size_t spare_changes_left_;
  std::ptrdiff_t builds_left_;
  bool is_site_strained_ = steward_.is_settling_ || steward_.headroom_.is_site_full();
  DiskForecast disks_{survey_};
  BusyServers busy_{survey_, steward_.census_};
  /// Some lost member is being replaced, or waits for that.
  bool is_repairing_ = false;
  bool is_ideal_in_reach_ = false;
  std::map<NodeId, Replicas> loads_;
  std::optional<int> least_load_;
  std::optional<Balance> homes_;
  std::set<NodeId> receivers_;
  SpareChoice spare_choice_{survey_, terrain_, [this](NodeId node) {
                              return is_away_for(node, steward_.patience_.repair) ||
                                     is_sick(node) || survey_.full.contains(node);
                            }};
  Advice advice_;
};

Steward::Advice Steward::advise(const Survey& survey, const Terrain& terrain, Instant now,
                                const store::Quarantine& quarantined) {
  quarantined_ = quarantined;
  upheaval_since_ =
      survey.is_in_upheaval() ? std::optional(upheaval_since_.value_or(now)) : std::nullopt;
  if (!is_cut_off(survey, terrain)) observe(survey, terrain, now);
  census_.observe(survey, now, patience_.calm);
  if (4 * survey.rushed.size() > survey.answered.size()) rushed_at_ = now;
  is_settling_ = is_in_upheaval(now) || since_restart(now) < patience_.calm / 2 ||
                 (rushed_at_ && now - *rushed_at_ < patience_.calm / 4);
  headroom_.observe(survey, terrain, census_, is_settling_, now);
  ++round_;
  if (terrain.places().empty()) return {};
  const Weather weather = judge_weather(survey, now);
  Advice advice = Round(*this, survey, terrain, weather, now).decide();
  // The lists that most nodes keep may be later than those of a control store that was rolled back.
  const bool hears_most = survey.answered.size() > survey.silent.size();
  // A slow node still carries some of the load.
  const bool may_add_crawler = !is_settling_ && !headroom_.is_site_full();
  advice.quarantined =
      hears_most ? sickness_.review(quarantined, terrain, may_add_crawler, now) : quarantined;
  return advice;
}

bool Steward::is_in_upheaval(Instant now) const {
  return upheaval_since_ && now - *upheaval_since_ < upheaval_time_max;
}

bool Steward::is_calm(const Survey& survey, Instant now) const {
  const bool is_recovering = (survey.recovering || survey.is_in_upheaval()) &&
                             now - std::max(recovered_at_, disturbed_at_) < recovery_time_max;
  return now - disturbed_at_ >= patience_.calm && !is_recovering &&
         std::ranges::all_of(survey.shards, [](const auto& s) { return s.owner.has_value(); });
}

Steward::Weather Steward::judge_weather(const Survey& survey, Instant now) {
  const bool is_quiet = is_calm(survey, now) && !headroom_.is_site_short() &&
                        since_restart(now) >= quiet_spans_after_restart * patience_.calm;
  if (is_quiet || !quiet_at_) quiet_at_ = now;
  if (is_quiet) return Weather::quiet;
  return now - *quiet_at_ >= repair_spans_max * patience_.repair ? Weather::overdue
                                                                 : Weather::rough;
}

Notes Steward::notes(Instant now) const {
  const Ages ages{now};
  Notes notes;
  notes.set_round(round_);
  notes.set_digest(digest_of(answered_, ballots_));
  notes.set_disturbed_ms(ages.of(disturbed_at_));
  if (restarted_at_) notes.set_restarted_ms(ages.of(*restarted_at_));
  notes.set_recovered_ms(ages.of(recovered_at_));
  notes.set_quiet_ms(ages.of(quiet_at_.value_or(now)));
  auto& nodes = *notes.mutable_nodes();
  for (const auto& [node, since] : away_since_)
    nodes[node.value()].set_away_since_ms(ages.of(since));
  for (const auto& [node, at] : unwell_at_) {
    if (now - at < patience_.calm) nodes[node.value()].set_unwell_ms(ages.of(at));
  }
  for (const auto& [which, at] : given_up_at_) {
    Notes::GivenUp& noted = *notes.add_given_up();
    noted.set_shard(which.first);
    noted.set_node(which.second.value());
    noted.set_ms(ages.of(at));
  }
  headroom_.save(notes, ages);
  sickness_.save(notes, ages);
  copy_failures_.save(notes, ages);
  return notes;
}

void Steward::recall(const Notes& notes, const Survey& survey, Instant now) {
  const Ages ages{now};
  round_ = notes.round();
  answered_ = survey.answered;
  for (const ShardView& shard : survey.shards) {
    if (shard.owner) ballots_[shard.config().shard()] = shard.status.ballot();
  }
  const bool is_as_it_was = notes.digest() == digest_of(answered_, ballots_);
  disturbed_at_ = is_as_it_was ? ages.instant(notes.disturbed_ms()) : now;
  if (notes.has_restarted_ms()) restarted_at_ = ages.instant(notes.restarted_ms());
  recovered_at_ = ages.instant(notes.recovered_ms());
  quiet_at_ = ages.instant(notes.quiet_ms());
  for (const auto& [node, noted] : notes.nodes()) {
    if (noted.has_away_since_ms()) away_since_[NodeId{node}] = ages.instant(noted.away_since_ms());
    if (noted.has_unwell_ms()) unwell_at_[NodeId{node}] = ages.instant(noted.unwell_ms());
  }
  for (const Notes::GivenUp& noted : notes.given_up()) {
    given_up_at_[{noted.shard(), NodeId{noted.node()}}] = ages.instant(noted.ms());
  }
  headroom_.recall(notes, ages);
  sickness_.recall(notes, ages);
  copy_failures_.recall(notes, ages);
}

void Steward::observe(const Survey& survey, const Terrain& terrain, Instant now) {
  Nodes changed;
  std::ranges::set_symmetric_difference(answered_, survey.answered, std::back_inserter(changed));
  answered_ = survey.answered;
  if (!survey.recovering && !survey.is_in_upheaval()) recovered_at_ = now;
  if (!std::ranges::all_of(changed, std::bind_front(&Steward::is_suspect, this))) {
    disturbed_at_ = now;
  }
  std::erase_if(away_since_, [&](const auto& entry) { return survey.can_write(entry.first); });
  for (const NodeId node : survey.drained) unwell_at_[node] = now;
  for (std::size_t number = 0; number < survey.shards.size(); ++number) {
    const ShardView& shard = survey.shards[number];
    if (newcomer_of(shard)) {
      building_since_.emplace(number, now);
    } else {
      building_since_.erase(number);
    }
    for (const NodeId node : store::participants(shard.config())) {
      if (!survey.can_write(node)) {
        away_since_.emplace(node, now);
        unwell_at_[node] = now;
      }
      if (shard.is_ailing(node) && store::is_voter(shard.config(), node)) unwell_at_[node] = now;
    }
  }
  copy_failures_.observe(survey, now);
  sickness_.observe(survey, terrain, observe_owners(survey, now), is_in_upheaval(now), now);
}

std::set<NodeId> Steward::observe_owners(const Survey& survey, Instant now) {
  std::set<NodeId> deposed;
  std::size_t interrupted = 0;
  std::erase_if(given_up_at_, [&](const auto& entry) {
    return now - entry.second >= given_up_spans * patience_.calm;
  });
  for (const ShardView& shard : survey.shards) {
    // A new shard has one entry before it has an owner.
    if (!shard.owner && shard.status.head_index() > 1) ++interrupted;
    if (!shard.owner) continue;
    const store::ShardStatus& status = shard.status;
    const std::uint64_t last = std::exchange(ballots_[shard.config().shard()], status.ballot());
    if (last == status.ballot()) continue;
    if (status.has_former_owner()) ++interrupted;
    const auto heir = heirs_.extract(shard.config().shard());
    if (!heir.empty() && heir.mapped() == shard.owner) continue;
    const NodeId former{status.former_owner()};
    const bool has_changed = last != 0 && status.has_former_owner();
    if (has_changed && !status.inherited()) deposed.insert(former);
    if (has_changed && status.inherited() && !survey.drained.contains(former)) {
      given_up_at_[{shard.config().shard(), former}] = now;
    }
    if (!has_changed || !is_suspect(former)) disturbed_at_ = now;
  }
  if (2 * interrupted > survey.shards.size()) restarted_at_ = now;
  return deposed;
}

}  // namespace perdure::coordinator
