#pragma once

#include <deque>
#include <map>

#include "store/blobs/blob_store.h"
#include "store/blobs/transfer.h"
#include "store/open.h"
#include "store/peers/mesh.h"

namespace perdure::store {

/// Brings the blobs that the blob store misses from other nodes, on links of its own. The receiver
/// sets the pace, so nothing queues towards a slow node.
class Fetcher {
 public:
  Fetcher(io::Network& network, const Options& options, Mesh& mesh, BlobStore& blob_store);

  /// Asks each source in turn, the quickest first, again and again, for as long as the blob store
  /// misses the blob.
  void want(BlobId id);
  /// Puts a blob that is queued first in its line.
  void hurry(BlobId id);
  /// The link to `node` may be dead.
  void reset(NodeId node);
  /// Sends the requests that there is room for.
  void step();
  void tick();

 private:
  struct Source {
    std::unique_ptr<io::Link> link;
    std::deque<BlobId> queued;
    std::deque<BlobId> asked;
    BlobReceiver receiver;
    /// Since it last sent anything, while it has been asked.
    Ticks idle = 0;
    /// What its next blob has taken so far, and what its last one took.
    Ticks waited = 0;
    Ticks last_wait = 0;
  };

  /// Fetching that has gone on with no long pause.
  struct Spell {
    Ticks began = 0;
    Ticks ended = 0;
    std::size_t blobs = 0;
    std::size_t bytes = 0;
  };

  void count(const Blob& blob);
  void end_spell();
  void try_next_source(BlobId id);
  [[nodiscard]] Ticks expected_wait(NodeId node) const;
  void ask(NodeId node, Source& source);
  void on_bytes(NodeId node);
  void on_message(NodeId node, std::string_view message);

  io::Network& network_;
  const Options& options_;
  Mesh& mesh_;
  BlobStore& blob_store_;
  Ticks now_ = 0;
  /// For each blob that is sought, the sources that this round has tried.
  std::map<BlobId, std::vector<NodeId>> tried_;
  std::vector<BlobId> resting_;
  std::map<NodeId, Source> sources_;
  std::optional<Spell> spell_;
};

}  // namespace perdure::store
