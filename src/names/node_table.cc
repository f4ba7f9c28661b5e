#include "names/node_table.h"

#include <algorithm>

#include "names/beacon.h"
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

class NodeTable final : public Subscriber {
 public:
  NodeTable(io::Loop& loop, io::Network& network, io::Port& port, std::vector<io::Address> replicas,
            Cached cached, OnChange on_change, std::vector<io::Address> nodes)
      : loop_(loop),
        network_(network),
        nodes_(std::move(nodes)),
        on_change_(std::move(on_change)),
        recall_(loop, port, recall_service, kept_, 0),
        beacons_(loop, port),
        saver_(loop, kept_, save_delay, std::move(cached.save)),
        live_(subscribe(loop, network, std::move(replicas),
                        std::bind_front(&NodeTable::on_live_change, this))),
        patience_(loop.after(replica_patience + patience_per_server * cached.entries.size(),
                             [this] { stand_in(); })) {
    for (const Entry& entry : cached.entries) kept_.merge(entry, 0);
    recall_.set_complete();
  }

  [[nodiscard]] const Entry* find(const std::string& name) const override {
    const Entry* live = live_->find(name);
    return live == nullptr && stands_in_ ? kept_.find(name) : live;
  }
  [[nodiscard]] bool complete() const override { return live_->complete(); }
  [[nodiscard]] bool is_current() const override { return live_->is_current(); }
  [[nodiscard]] bool may_be_behind() const override { return live_->may_be_behind(); }
  [[nodiscard]] bool is_stranded(const std::string& name) const override {
    return beacons_.sees(name);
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
    patience_ = {};
    if (live_->complete()) borrowing_.clear();
    for (const std::string& name : names) kept_.merge(*live_->find(name), 0);
    if (!names.empty()) saver_.save_soon();
    on_change_(names);
  }

  void stand_in() {
    stands_in_ = true;
    if (kept_.rows().empty()) borrow();
    on_change_(kept_.take_changes());
  }

  /// The table was lost, so other nodes' copies stand in.
  void borrow() {
    const std::size_t first = static_cast<std::uint32_t>(loop_.random());
    for (std::size_t index = 0; index < std::min(nodes_.size(), lenders_max); ++index) {
      borrowing_.push_back(std::make_unique<Recall>(
          loop_, network_, std::vector{nodes_[(first + index) % nodes_.size()]},
          [this](const Batch& batch) {
            for (const Entry& entry : batch.entries()) kept_.learn(entry);
            if (!kept_.has_changes()) return;
            saver_.save_soon();
            on_change_(kept_.take_changes());
          }));
    }
  }

  io::Loop& loop_;
  io::Network& network_;
  std::vector<io::Address> nodes_;
  OnChange on_change_;
  Table kept_;
  bool stands_in_ = false;
  Feed recall_;
  BeaconWatch beacons_;
  Saver saver_;
  std::unique_ptr<Subscriber> live_;
  Hold patience_;
  std::vector<std::unique_ptr<Recall>> borrowing_;
};

}  // namespace

std::unique_ptr<Subscriber> subscribe_node(io::Loop& loop, io::Network& network, io::Port& port,
                                           std::vector<io::Address> replicas, Cached cached,
                                           Subscriber::OnChange on_change,
                                           std::vector<io::Address> nodes) {
  return std::make_unique<NodeTable>(loop, network, port, std::move(replicas), std::move(cached),
                                     std::move(on_change), std::move(nodes));
}

}  // namespace perdure::names
