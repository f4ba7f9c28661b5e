#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "calls/client.h"
#include "calls/saving.pb.h"
#include "io/loop.h"
#include "io/network.h"
#include "io/timer.h"
#include "names/witness.pb.h"
#include "process/history/shard_log.h"

namespace perdure::store::wire {
class Fence;
}

namespace perdure::node {

/// Tells the name service what this node's replicas have seen of a server that is starting, keeps
/// the node away from its earlier incarnations, and saves what commands have seen:
/// docs/design/old-copies.md.
class Witness {
 public:
  /// Gives the logs of the shards that this node owns now.
  using OwnedLogs = std::function<std::vector<process::ShardLog*>()>;

  Witness(io::Loop& loop, io::Network& network, io::Port& port, store::Store& store,
          calls::Client& client, OwnedLogs owned);

 private:
  struct Caller {
    std::unique_ptr<io::Link> link;
    Hold heartbeat;
    Lifetime lifetime;
  };
  /// What a log that this node does not own held at some head.
  struct Reading {
    std::tuple<std::uint64_t, std::uint64_t, std::uint64_t> head;
    std::unique_ptr<process::Positions> positions;
  };
  /// As in store::wire::Fence.
  struct Unsettled {
    std::uint64_t incarnation = 0;
    std::uint64_t admitted = 0;
    /// One certain start has passed with `admitted`. Otherwise it is only known from a table.
    bool names_a_start = false;
    /// When this node last heard of it, or ordered a restart because of it.
    Instant quiet_since;
    Hold order;
  };

  template <typename Request>
  Caller& accept(std::unique_ptr<io::Link> link, void (Witness::*serve)(Caller&, const Request&));
  void beat(Caller& caller);
  void on_inquiry(Caller& caller, const names::Inquiry& inquiry);
  void on_fence(const store::wire::Fence& fence);
  void review_fences();
  void order_restart_if_stranded(const names::Entry& entry, Unsettled& fence);
  void testify(Caller& caller, const names::Inquiry& inquiry, bool are_fences_kept);
  [[nodiscard]] const process::Positions& read(const store::ShardStatus& status);
  void save(Caller& caller, const calls::SaveRequest& request);

  io::Loop& loop_;
  io::Network& network_;
  store::Store& store_;
  calls::Client& client_;
  OwnedLogs owned_;
  std::list<Caller> callers_;
  /// Every replica of the name service asks, and more than once.
  std::map<ShardId, Reading> readings_;
  Hold readings_expiry_;
  /// By name and volume, the fences whose incarnation the client's table may lack.
  std::map<std::pair<std::string, std::string>, Unsettled> unsettled_;
  io::Timer review_{loop_, [this] { review_fences(); }};
  Hold watching_;
  Hold testifying_;
  Hold saving_;
};

}  // namespace perdure::node
