#pragma once

#include <map>
#include <set>

#include "store/blobs/transfer.h"
#include "store/open.h"
#include "store/peers/mesh.h"

namespace perdure::store {

inline constexpr std::string_view push_service_name = "store.push/2";
/// No push begins while this much has yet to be sent to the peer.
inline constexpr std::size_t pushed_bytes_max = 16 << 20;

/// Sends new blobs to peers unasked, which saves the round trips of an offer and a fetch. It is
/// only a short cut: a push may be refused or lost, and little queues towards a slow peer.
class Pusher {
 public:
  struct Events {
    std::function<void(NodeId peer, BlobId id)> on_stored;
    /// It could not follow the blob's recipe.
    std::function<void(NodeId peer, BlobId id)> on_unbuilt;
    /// What was pushed to the peer and is not yet stored may never be.
    std::function<void(NodeId peer)> on_refused;
  };

  Pusher(io::Network& network, const Options& options, const Mesh& mesh, SendQueue& turns,
         Events events);

  /// False if the peer cannot be sent it now.
  [[nodiscard]] bool push(NodeId peer, Transfer transfer);
  /// Whether every such push to the peer has been stored or given up.
  [[nodiscard]] bool is_idle(NodeId peer, Urgency urgency) const;
  /// Whether that push is unanswered, on a slow link that has lately moved.
  [[nodiscard]] bool is_under_way(NodeId peer, BlobId id) const;
  /// The links to `peer` may be dead.
  void reset(NodeId peer);
  void tick() { ++now_; }

 private:
  /// A peer, and whether the link is the one for bulk.
  using Route = std::pair<NodeId, bool>;

  struct Outlet {
    std::unique_ptr<io::Link> link;
    std::optional<BlobSender> sender;
    std::set<BlobId> unanswered;
    Ticks paused_until = 0;
    Ticks moves_until = 0;
  };

  void on_receipt(Route route, std::string_view message);
  void on_close(Route route);
  void pause(Route route);

  io::Network& network_;
  const Options& options_;
  const Mesh& mesh_;
  SendQueue& turns_;
  Events events_;
  Ticks now_ = 0;
  std::map<Route, Outlet> outlets_;
};

}  // namespace perdure::store
