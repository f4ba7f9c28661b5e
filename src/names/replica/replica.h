#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "metrics/page.h"
#include "names/cache.h"
#include "names/feed.h"
#include "names/replica/recall.h"
#include "names/replica/registry.h"
#include "names/uplinks.h"

namespace perdure::names {

/// One replica of the name service. It merges what its own servers, the other replicas and the
/// control store say, and feeds the result to subscribers in batches.
class Replica {
 public:
  struct Options {
    /// The other replicas.
    std::vector<io::Address> peers;
    /// Asked what they remember, if nothing is cached.
    std::vector<io::Address> nodes;
    Cached cached;
    /// Optional.
    RetireVolumes retire_volumes;
  };

  Replica(io::Loop& loop, io::Network& network, io::Port& port, control::Store& control,
          Options options);

  /// Replicas have been added, moved or removed.
  void set_peers(const std::vector<io::Address>& peers);

  [[nodiscard]] std::vector<Entry> entries() const { return table_.entries(); }
  void report(metrics::Page& page) const;

 private:
  struct Peer {
    io::Address address;
    std::unique_ptr<Uplinks> link;
  };

  void remember(Entry entry);
  void on_recalled(const Batch& batch);
  void follow(const io::Address& peer);
  void on_peer_batch(Table::Source source, std::string_view message);
  void on_local_change(const std::string& name);
  [[nodiscard]] bool may_judge(const Entry& announced);
  /// The cache may be as old as the control store, so the nodes are asked, once.
  void doubt_cache();
  void read_bindings();
  void reread_for(std::unique_ptr<io::Link> link);
  void on_bindings(const std::vector<Entry>& bindings);
  void restore_next_binding();
  void set_complete();
  [[nodiscard]] Duration batch_gap() const;
  void publish_soon();
  void publish();
  void beat();

  io::Loop& loop_;
  io::Network& network_;
  control::Store& control_;
  SiteId site_;
  Table table_;
  Registry registry_;
  Feed subscribers_;
  Feed peers_;
  std::map<Table::Source, Peer> followed_;
  /// Peers are told of these even if the table's verdict is the same.
  std::set<std::string> local_changes_;
  Instant started_at_;
  bool had_cache_;
  std::vector<io::Address> unasked_nodes_;
  std::set<Table::Source> peers_heard_;
  /// Names whose bindings the control store has lost, the last of which is being put back.
  std::vector<std::string> to_restore_;
  Hold reread_serving_;
  bool complete_ = false;
  Instant published_at_;
  /// How many more need only the short gap. Each usual gap that passes earns one.
  std::int64_t prompt_changes_ = 0;
  Hold publish_timer_;
  Hold heartbeat_timer_;
  Hold bindings_timer_;
  Recall recall_;
  std::unique_ptr<Recall> second_opinion_;
  Instant doubted_at_;
  Saver saver_;
  Lifetime lifetime_;
};

}  // namespace perdure::names
