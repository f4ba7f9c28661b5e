#pragma once

#include <list>
#include <unordered_set>

#include "backup/archive.h"
#include "backup/connection.h"

namespace perdure::backup {

/// The command's end of store/backup/backup.proto, with every node that owns a shard. It copies
/// their logs and blobs into an archive. After any failure, begin again with another.
class Owners {
 public:
  /// It fills in the manifest's logs, site and time.
  Owners(const site::Context& context, Archive& archive, Manifest& manifest)
      : context_(context), archive_(archive), manifest_(manifest) {}

  /// From now on no record of a server is missed. Gives the nodes that own volume shards.
  Result<std::vector<site::Part>> follow();
  /// Call it often until the cut. Now and then it copies the records that have gathered.
  Result<> keep_up();
  /// Ends all the logs at one instant. Gives for how long, at most, the site's commits waited.
  Result<Duration> cut();
  /// Copies the rest. `on_progress` is called now and then.
  Result<> finish(const std::function<void()>& on_progress);

 private:
  using Spans = google::protobuf::RepeatedPtrField<store::LogSpan>;

  void send_to_all(store::BackupRequest::Kind kind);
  Result<Spans> receive_from_all(Duration patience);
  /// Gives how many bytes of entries and blobs came with one reply.
  Result<std::size_t> copy_slices(Connection& node);
  Result<> copy_blobs(Connection& node, const store::LogSlice& slice);
  /// One that its owner lacks: from another replica, or else it is noted as lost.
  Result<> seek_blob(BlobId id, const store::LogSlice& slice);

  const site::Context& context_;
  Archive& archive_;
  Manifest& manifest_;
  std::list<Connection> nodes_;
  /// Thousands of entries may name the same blobs.
  std::unordered_set<BlobId> seen_blobs_;
  /// When every node was last asked for something.
  Instant asked_at_;
};

}  // namespace perdure::backup
