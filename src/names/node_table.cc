#include "names/node_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <unordered_set>

#include "names/beacon_watch.h"
#include "names/feed.h"
#include "names/protocol.h"
#include "names/replica/recall.h"

namespace perdure::names {
namespace {

/// After a site restart every kept address is dead, so the replicas get the first word.
constexpr Duration replica_patience = 1s;
/// They are busy then, for about this long for each server.
constexpr Duration patience_per_server = 200us;
/// Long enough for a storm of registrations to cost a save or two.
constexpr Duration save_delay = 500ms;
/// Enough that some are up, and have a table.
constexpr std::size_t lenders_max = 9;
/// Lenders that are too few for so many rounds give way to others.
constexpr int rounds_per_choice = 5;
/// So do those that answer, after longer, in case they and all that they follow are cut off too.
constexpr int rounds_per_following = 15;
/// A replicated server that runs finds a restarted replica well within this, and its callers wait.
/// After a restart of the site it is just late, and no node knows better.
constexpr Duration doubt_patience = 10s;
/// How long callers wait for a replicated server after each sign of it (process/calls/timeouts.h).
constexpr Duration callers_wait = 30s;
/// So after its first few signals, one in so many is enough.
constexpr std::uint64_t signals_per_sign = 5;
/// Longer than a failover. With the time that a replica takes to miss a server, it is still within
/// the callers' wait.
constexpr Duration missed_after = 5s;
/// Changes gather for so long before they go to the nodes that follow this one.
constexpr Duration lending_gap = 100ms;

/// Nothing in another site's table does.
bool supersedes(const Entry& entry, const Entry& earlier) {
  if (entry.binding() < earlier.binding()) return false;
  if (entry.binding() > earlier.binding()) {
    return std::ranges::count(entry.former_volumes(), earlier.volume()) > 0;
  }
  return entry.volume() == earlier.volume() &&
         entry.position().incarnation() > earlier.position().incarnation();
}

/// A replica that has restarted has no address for a server until that has found it again.
bool adds_address(const Entry& entry, const Entry& other) {
  return other.address().empty() && !entry.address().empty() && entry.volume() == other.volume() &&
         entry.binding() == other.binding() && same_incarnation(entry.position(), other.position());
}

class NodeTable final : public Subscriber {
 public:
  NodeTable(io::Loop& loop, io::Network& network, io::Port& port, std::vector<io::Address> replicas,
            Cached cached, OnChange on_change)
      : loop_(loop),
        network_(network),
        on_change_(std::move(on_change)),
        site_(std::move(cached.site)),
        recall_(loop, port, recall_service, kept_, 0, site_, Feed::Start::on_query),
        beacons_(loop, network, port, std::bind_front(&NodeTable::on_admitted, this)),
        saver_(loop, kept_, save_delay, std::move(cached.save)),
        live_(subscribe(loop, network, std::move(replicas),
                        std::bind_front(&NodeTable::on_live_change, this), site_)),
        was_lost_(cached.entries.empty()) {
    for (const Entry& entry : cached.entries) {
      kept_.merge(entry, 0);
      if (entry.is_replicated()) likely_dead_.insert(entry.name());
    }
    const bool needs_check = cached.lacked_site && share_a_volume(cached.entries, cached.entries);
    if (needs_check) unchecked_ = std::move(cached.entries);
    recall_.set_unchecked(!unchecked_.empty());
    recall_.set_complete();
    beacons_.pass_on_only(std::bind_front(&NodeTable::may_be_needed, this));
    look_later();
  }

  [[nodiscard]] const Entry* find(const std::string& name) const override {
    const Entry* live = live_->find(name);
    const Entry* kept = kept_.find(name);
    if (live == nullptr) return stands_in_ ? kept : nullptr;
    if (kept == nullptr) return live;
    return supersedes(*kept, *live) || (has_waited_for(*kept) && adds_address(*kept, *live)) ? kept
                                                                                             : live;
  }
  [[nodiscard]] bool complete() const override { return live_->complete(); }
  [[nodiscard]] bool is_current() const override { return live_->is_current(); }
  [[nodiscard]] bool may_be_behind() const override { return live_->may_be_behind(); }
  [[nodiscard]] std::optional<Starting> starting(const std::string& name,
                                                 std::uint64_t other_than) const override {
    const std::optional<Starting> start = beacons_.starting(name, other_than);
    // Without an entry, the callers cannot know that it is worth waiting for.
    const Entry* kept = kept_.find(name);
    if (kept == nullptr || !kept->is_replicated() || find(name) != nullptr || is_said_down(name)) {
      return start;
    }
    return Starting{started_at_, (start ? start->until : started_at_) + callers_wait};
  }
  [[nodiscard]] bool is_said_down(const std::string& name) const override {
    return beacons_.is_said_down(name);
  }
  [[nodiscard]] bool is_a_server_missed() const override { return beacons_.is_a_server_missed(); }
  void signal(const std::string& name, Signal::Word word) override { beacons_.signal(name, word); }
  void deny_doubts(const HasQuorum& has_quorum) override { beacons_.deny_doubts(has_quorum); }
  void set_replicas(const std::vector<io::Address>& replicas) override {
    live_->set_replicas(replicas);
  }
  void set_nodes(const std::vector<io::Address>& nodes) override {
    if (std::exchange(nodes_, nodes) != nodes) beacons_.set_nodes(nodes);
  }
  [[nodiscard]] std::vector<const Entry*> with_open_databases() const override {
    std::vector<const Entry*> found;
    for (const auto& [name, row] : kept_.rows()) {
      if (row.entry.has_open_database()) found.push_back(&row.entry);
    }
    return found;
  }

 private:
  void on_live_change(const std::vector<std::string>& names) {
    has_heard_replica_ = true;
    if (live_->complete()) was_lost_ = false;
    if (!unchecked_.empty()) {
      for (const std::string& name : names) told_.push_back(*live_->find(name));
      check_old_entries(live_->complete());
    }
    for (const std::string& name : names) {
      const Entry& entry = *live_->find(name);
      keep(entry);
      if (entry.running() && entry.is_replicated()) seen_running_.insert(entry.volume());
      if (entry.address().empty() && entry.position().incarnation() > 0) {
        in_doubt_.emplace(name, entry.is_replicated() ? loop_.now() + doubt_patience : Instant{});
      } else {
        in_doubt_.erase(name);
        likely_dead_.erase(name);
      }
    }
    if (!names.empty()) save_soon();
    on_change_(names);
  }

  /// Releases 0.1.0 and 0.2.0 saved no ID with the table. It is another site's if it shares no
  /// volume with a whole table that has been checked, as a replica's has.
  void check_old_entries(bool is_told_whole) {
    if (!share_a_volume(unchecked_, told_)) {
      if (told_.empty() || !is_told_whole) return;
      spdlog::error("this node kept another site's table of names; learning this site's");
      for (const Entry& entry : unchecked_) kept_.erase(entry.name());
      for (const Entry& entry : told_) keep(entry);
    }
    unchecked_ = {};
    told_ = {};
    recall_.set_unchecked(false);
    save_soon();
  }

  /// A site of release 0.1.0 has no ID for a while, so its tables are unchecked at every start.
  [[nodiscard]] bool is_believed() const { return unchecked_.empty() || site_() == SiteId{}; }

  void save_soon() {
    if (is_believed()) saver_.save_soon();
  }

  /// The server's word is as good as that of another node, which also has it from a replica.
  ///
  /// A start that only its shard has checked is taken for a failover of a server that this node has
  /// seen admitted. After a restart of the site, a replica must check that the shard is no old
  /// copy.
  bool on_admitted(const Signal& signal) {
    const Entry* kept = kept_.find(signal.name());
    if (kept == nullptr) return false;
    if (!signal.is_admitted() && !seen_running_.contains(kept->volume())) return false;
    if (kept->position().nonce() == signal.nonce() && !kept->address().empty()) return false;
    if (signal.entry().name() != signal.name()) {
      in_doubt_[signal.name()] = {};
      return false;
    }
    Entry entry = signal.entry();
    entry.set_binding(kept->binding());
    *entry.mutable_former_volumes() = kept->former_volumes();
    if (!take(std::move(entry))) return false;
    if (find(signal.name()) != nullptr) on_change_({signal.name()});
    return true;
  }

  /// False if it is no news.
  bool take(Entry entry) {
    const Entry* kept = kept_.find(entry.name());
    if (kept == nullptr ? !was_lost_ : !supersedes(entry, *kept) && !adds_address(entry, *kept)) {
      return false;
    }
    // So it is dialled until a replica says otherwise.
    entry.set_running(true);
    keep(entry);
    likely_dead_.erase(entry.name());
    save_soon();
    return true;
  }

  void keep(const Entry& entry) {
    kept_.merge(entry, 0);
    unlent_.insert(entry.name());
    recall_.size() == 0 ? lend() : lending_.set_by(loop_.now() + lending_gap);
  }

  /// With no changes, it sends a heartbeat.
  void lend() {
    std::erase_if(unlent_, [&](const std::string& name) { return kept_.find(name) == nullptr; });
    recall_.publish({unlent_.begin(), unlent_.end()});
    unlent_.clear();
  }

  /// Whether some node's callers may need a replicated server's signal, as far as this one can
  /// tell.
  [[nodiscard]] bool may_be_needed(const Signal& signal) const {
    const Entry* live = live_->find(signal.name());
    if (live != nullptr && live->running() && live->position().nonce() == signal.nonce()) {
      return live_->may_be_behind();
    }
    const Entry* kept = kept_.find(signal.name());
    if (kept == nullptr || !kept->is_replicated() || signal.is_admitted()) return true;
    if (signal.is_logged() && seen_running_.contains(kept->volume())) return true;
    // It is only a sign of life.
    return (!has_just_started() || is_a_server_missed()) &&
           (signal.serial() < signals_per_sign || signal.serial() % signals_per_sign == 0);
  }

  /// Then this node's callers wait unasked. After a restart of the site, so do all others.
  [[nodiscard]] bool has_just_started() const {
    return loop_.now() < started_at_ + callers_wait / 2;
  }

  void look_for_missed_servers() {
    const auto is_absent = [&](const auto& named) {
      const Entry& kept = named.second.entry;
      if (!kept.is_replicated() || kept.volume().empty()) return false;
      const Entry* live = live_->is_current() ? live_->find(named.first) : nullptr;
      return live == nullptr || !live->running();
    };
    if (std::ranges::none_of(kept_.rows(), is_absent)) all_ran_at_ = loop_.now();
    beacons_.set_misses_a_server(!has_just_started() && loop_.now() >= all_ran_at_ + missed_after);
  }

  /// The replicas have had their first word, and have had time to hear from that server.
  [[nodiscard]] bool has_waited_for(const Entry& kept) const {
    return has_waited_ && !likely_dead_.contains(kept.name());
  }

  /// After a restart of the site, the replicas admit servers long before the control store is back
  /// to make them complete.
  [[nodiscard]] bool relies_on_replicas() const {
    return live_->is_current() ||
           (has_heard_replica_ && live_->is_in_touch() && unchecked_.empty() &&
            loop_.now() < started_at_ + doubt_patience);
  }

  void look_later() {
    timer_ = loop_.after(replica_patience + patience_per_server * kept_.rows().size(), [this] {
      look_later();
      lend();
      look_for_missed_servers();
      has_waited_ = true;
      const std::vector<std::string> doubted = take_due_doubts();
      offer_kept_addresses(doubted);
      if (!relies_on_replicas()) return follow_others();
      if (doubted.empty()) return borrowing_.reset();
      // An old table is checked against a whole one.
      Query query;
      if (unchecked_.empty()) query.mutable_names()->Add(doubted.begin(), doubted.end());
      borrow({.query = [query] { return query; }, .follows = false});
    });
  }

  std::vector<std::string> take_due_doubts() {
    std::vector<std::string> due;
    for (const auto& [name, until] : in_doubt_) {
      if (until <= loop_.now() || !relies_on_replicas()) due.push_back(name);
    }
    for (const std::string& name : due) {
      in_doubt_.erase(name);
      likely_dead_.erase(name);
    }
    return due;
  }

  void offer_kept_addresses(std::vector<std::string> names) {
    std::erase_if(names, [&](const std::string& name) {
      const Entry* live = live_->find(name);
      const Entry* kept = kept_.find(name);
      return live == nullptr || kept == nullptr || !adds_address(*kept, *live);
    });
    if (!names.empty()) on_change_(names);
  }

  /// A server may have been replaced while this node was away, and its original may wake. With no
  /// replica to say so, other nodes must.
  void follow_others() {
    if (borrowing_ && borrowing_->follows() &&
        ++rounds_ < (borrowing_->is_done() ? rounds_per_following : rounds_per_choice)) {
      return;
    }
    rounds_ = 0;
    const auto query = [this] {
      Query whole;
      if (unchecked_.empty()) whole.set_digest(kept_.digest());
      return whole;
    };
    borrow({.query = query, .follows = true});
  }

  void borrow(const Recall::Wish& wish) {
    const std::size_t first = static_cast<std::uint32_t>(loop_.random());
    std::vector<io::Address> lenders(std::min(nodes_.size(), lenders_max));
    for (std::size_t index = 0; index < lenders.size(); ++index) {
      lenders[index] = nodes_[(first + index) % nodes_.size()];
    }
    borrowing_.emplace(loop_, network_, lenders, std::bind_front(&NodeTable::on_borrowed, this),
                       site_, wish);
    on_borrowed({});
  }

  void on_borrowed(const Batch& batch) {
    if (!unchecked_.empty() && !batch.unchecked()) {
      std::ranges::copy(batch.entries(), std::back_inserter(told_));
      check_old_entries(batch.complete());
    }
    std::vector<std::string> news;
    for (const Entry& entry : batch.entries()) {
      if (batch.unchecked() && kept_.find(entry.name()) == nullptr) continue;
      if (take(entry)) news.push_back(entry.name());
    }
    if (!stands_in_ && !has_heard_replica_ && is_believed() && borrowing_->is_done()) {
      stands_in_ = true;
      likely_dead_.clear();
      return on_change_(kept_.take_changes());
    }
    std::erase_if(news, [&](const std::string& name) { return find(name) == nullptr; });
    if (!news.empty()) on_change_(news);
  }

  io::Loop& loop_;
  io::Network& network_;
  std::vector<io::Address> nodes_;
  OnChange on_change_;
  SiteIdSource site_;
  Table kept_;
  /// What a file with no ID held, until it is checked, and what checked tables have said meanwhile.
  std::vector<Entry> unchecked_;
  std::vector<Entry> told_;
  bool stands_in_ = false;
  Feed recall_;
  BeaconWatch beacons_;
  Saver saver_;
  std::unique_ptr<Subscriber> live_;
  bool has_heard_replica_ = false;
  /// It started with no table, and so takes any name from other nodes.
  bool was_lost_;
  /// The replicas have had their first word.
  bool has_waited_ = false;
  /// Other nodes may know better of these than the replicas that answer: those have missed an
  /// admission, or have only what they had saved before they restarted.
  /// Each has the time until which it is left to the replicas.
  std::map<std::string, Instant> in_doubt_;
  /// The replicated servers whose addresses are known only from the disk, and are not yet dialled.
  std::unordered_set<std::string> likely_dead_;
  /// The replicated volumes whose servers a replica has listed as running, since this node started.
  std::set<std::string> seen_running_;
  /// The changes that the nodes which follow this one have yet to get.
  std::set<std::string> unlent_;
  io::Timer lending_{loop_, [this] { lend(); }};
  Instant started_at_ = loop_.now();
  /// When a replica last listed every replicated server as running.
  Instant all_ran_at_ = started_at_;
  Hold timer_;
  int rounds_ = 0;
  std::optional<Recall> borrowing_;
};

}  // namespace

std::unique_ptr<Subscriber> subscribe_node(io::Loop& loop, io::Network& network, io::Port& port,
                                           std::vector<io::Address> replicas, Cached cached,
                                           Subscriber::OnChange on_change,
                                           const std::vector<io::Address>& nodes) {
  auto table = std::make_unique<NodeTable>(loop, network, port, std::move(replicas),
                                           std::move(cached), std::move(on_change));
  table->set_nodes(nodes);
  return table;
}

}  // namespace perdure::names
