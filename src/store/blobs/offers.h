#pragma once

#include <map>
#include <set>

#include "store/blobs/blob_store.h"
#include "store/peers/mesh.h"

namespace perdure::store {

/// The other side of a Replicator: keeps the blobs that peers offer, and tells them once it has
/// them.
class Offers {
 public:
  Offers(Mesh& mesh, BlobStore& blob_store) : mesh_(mesh), blob_store_(blob_store) {}

  void on_offer(NodeId peer, BlobId id) {
    if (offered_[peer].insert(id).second) blob_store_.retain(id, {&peer, 1});
    if (blob_store_.has(id)) mesh_.send(peer, wire::BlobNotice::STORED, id);
  }

  void on_withdrawal(NodeId peer, BlobId id) {
    if (offered_[peer].erase(id) > 0) blob_store_.release(id);
  }

  void on_stored(BlobId id) {
    for (const auto& [peer, ids] : offered_) {
      if (ids.contains(id)) mesh_.send(peer, wire::BlobNotice::STORED, id);
    }
  }

  /// Offers end with their session.
  void forget(NodeId peer) {
    for (const BlobId id : std::exchange(offered_[peer], {})) blob_store_.release(id);
  }

 private:
  Mesh& mesh_;
  BlobStore& blob_store_;
  std::map<NodeId, std::set<BlobId>> offered_;
};

}  // namespace perdure::store
