#pragma once

#include <functional>
#include <memory>
#include <unordered_set>
#include <vector>

#include "base/site_id.h"
#include "io/loop.h"
#include "store/backup/backup.pb.h"
#include "store/blobs/pack.h"
#include "store/wal/recovery.h"

namespace perdure::store {

/// In order, with any repeats.
[[nodiscard]] std::vector<BlobId> blobs_of(const LogSlice& slice);

/// Makes a node's store on an empty disk, from logs that a backup has. Every call blocks, and what
/// it has written is durable.
class StoreWriter {
 public:
  /// ENODATA for one that was lost, which is then left out.
  using ReadBlob = std::function<Result<std::string>(BlobId)>;

  static Result<std::unique_ptr<StoreWriter>> create(io::Loop& loop, io::Disk& disk, NodeId node,
                                                     SiteId site, ReadBlob read_blob);
  StoreWriter(io::Disk& disk, const Options& options, Recovered nothing, std::unique_ptr<Pack> pack,
              ReadBlob read_blob);

  /// Adds the next entries of a whole replica, whose members are those of `span`. A shard of
  /// processes gets a new era, since it lacks whatever was confirmed after the backup.
  Result<> add(const LogSpan& span, const LogSlice& slice);

 private:
  Result<> add_blobs(const LogSlice& slice);

  WalWriter wal_;
  std::unique_ptr<Pack> pack_;
  ReadBlob read_blob_;
  std::uint64_t first_batch_;
  std::uint64_t next_batch_;
  std::unordered_set<BlobId> written_;
};

}  // namespace perdure::store
