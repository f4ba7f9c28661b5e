#pragma once

#include <map>
#include <set>

#include "store/blobs/shelf.h"
#include "store/peers/mesh.h"

namespace perdure::store {

/// The other side of a Spreader: keeps the blobs that peers offer, and tells them once it has them.
class Keeper {
 public:
  Keeper(Mesh& mesh, Shelf& shelf) : mesh_(mesh), shelf_(shelf) {}

  void on_offer(NodeId peer, BlobId id) {
    if (offered_[peer].insert(id).second) shelf_.retain(id, {&peer, 1});
    if (shelf_.has(id)) mesh_.send(peer, wire::BlobNotice::STORED, id);
  }

  void on_withdrawal(NodeId peer, BlobId id) {
    if (offered_[peer].erase(id) > 0) shelf_.release(id);
  }

  void on_stored(BlobId id) {
    for (const auto& [peer, ids] : offered_) {
      if (ids.contains(id)) mesh_.send(peer, wire::BlobNotice::STORED, id);
    }
  }

  /// Offers end with their session.
  void forget(NodeId peer) {
    for (const BlobId id : std::exchange(offered_[peer], {})) shelf_.release(id);
  }

 private:
  Mesh& mesh_;
  Shelf& shelf_;
  std::map<NodeId, std::set<BlobId>> offered_;
};

}  // namespace perdure::store
