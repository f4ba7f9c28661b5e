#include "names/node_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <set>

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
        recall_(loop, port, recall_service, kept_, 0, site_),
        beacons_(loop, network, port, std::bind_front(&NodeTable::on_admitted, this)),
        saver_(loop, kept_, save_delay, std::move(cached.save)),
        live_(subscribe(loop, network, std::move(replicas),
                        std::bind_front(&NodeTable::on_live_change, this), site_)),
        was_lost_(cached.entries.empty()) {
    for (const Entry& entry : cached.entries) kept_.merge(entry, 0);
    const bool needs_check = cached.lacked_site && share_a_volume(cached.entries, cached.entries);
    if (needs_check) unchecked_ = std::move(cached.entries);
    recall_.set_unchecked(!unchecked_.empty());
    recall_.set_complete();
    look_later();
  }

  [[nodiscard]] const Entry* find(const std::string& name) const override {
    const Entry* live = live_->find(name);
    const Entry* kept = kept_.find(name);
    if (live == nullptr) return stands_in_ ? kept : nullptr;
    if (kept == nullptr) return live;
    return supersedes(*kept, *live) || (has_waited_ && adds_address(*kept, *live)) ? kept : live;
  }
  [[nodiscard]] bool complete() const override { return live_->complete(); }
  [[nodiscard]] bool is_current() const override { return live_->is_current(); }
  [[nodiscard]] bool may_be_behind() const override { return live_->may_be_behind(); }
  [[nodiscard]] std::optional<Starting> starting(const std::string& name,
                                                 std::uint64_t other_than) const override {
    return beacons_.starting(name, other_than);
  }
  [[nodiscard]] bool is_said_down(const std::string& name) const override {
    return beacons_.is_said_down(name);
  }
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
      kept_.merge(entry, 0);
      if (entry.running() && entry.is_replicated()) seen_running_.insert(entry.volume());
      if (entry.address().empty() && entry.position().incarnation() > 0) {
        in_doubt_.insert(name);
      } else {
        in_doubt_.erase(name);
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
      for (const Entry& entry : told_) kept_.merge(entry, 0);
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
      in_doubt_.insert(signal.name());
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
    kept_.merge(entry, 0);
    save_soon();
    return true;
  }

  void look_later() {
    timer_ = loop_.after(replica_patience + patience_per_server * kept_.rows().size(), [this] {
      look_later();
      if (!std::exchange(has_waited_, true)) offer_kept_addresses();
      if (std::exchange(in_doubt_, {}).empty() && live_->is_current()) return borrowing_.reset();
      if (!borrowing_ || borrowing_->is_done() || ++rounds_ % rounds_per_choice == 0) borrow();
    });
  }

  void offer_kept_addresses() {
    std::vector<std::string> names;
    for (const auto& [name, row] : kept_.rows()) {
      const Entry* live = live_->find(name);
      if (live != nullptr && adds_address(row.entry, *live)) names.push_back(name);
    }
    if (!names.empty()) on_change_(names);
  }

  /// A server may have been replaced while this node was away, and its original may wake. With no
  /// replica to say so, other nodes must.
  void borrow() {
    const std::size_t first = static_cast<std::uint32_t>(loop_.random());
    std::vector<io::Address> lenders(std::min(nodes_.size(), lenders_max));
    for (std::size_t index = 0; index < lenders.size(); ++index) {
      lenders[index] = nodes_[(first + index) % nodes_.size()];
    }
    borrowing_.emplace(loop_, network_, lenders, std::bind_front(&NodeTable::on_borrowed, this),
                       site_);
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
  std::set<std::string> in_doubt_;
  /// The replicated volumes whose servers a replica has listed as running, since this node started.
  std::set<std::string> seen_running_;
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
