#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/id.h"
#include "base/result.h"
#include "base/time.h"

namespace perdure::store {

inline constexpr std::size_t blob_bytes_max = 16 << 20;

using Bytes = std::shared_ptr<const std::string>;

struct Blob {
  BlobId id;
  Bytes bytes;
};

/// Work in the background is gathered into batches, and gives way to urgent reads. So does a put
/// in bulk, which also has queues and links of its own, so that it holds up no small checkpoint.
enum class Urgency { urgent, background, bulk };

/// It ends early where the blob does.
struct BlobPart {
  BlobId id;
  std::size_t offset = 0;
  std::size_t size = blob_bytes_max;
};

/// These two block. The second makes a blob of its origins: see PutHints.
using ReadParts = std::function<std::vector<Result<std::string>>(std::span<const BlobPart>)>;
using BuildBlob = std::function<Result<Bytes>(std::span<const BlobPart>, const ReadParts&)>;

struct PutHints {
  /// Urgent if a program or a user waits for the put. Otherwise it may take 100 ms longer.
  Urgency urgency = Urgency::urgent;
  /// Replicas may have the blob already, so they are asked before they are sent it.
  bool may_exist = false;
  /// Whose checkpoint it is part of. Those in bulk take equal shares of a slow disk.
  ProcessId process = {};
  /// When that checkpoint should have been taken at the latest. From then on the put waits only
  /// briefly for the last replica, and the later it is, the more this node has under way.
  std::optional<Instant> due = {};
  /// If there are any, Options::build_blob makes it of these parts of the shard's earlier blobs.
  /// Only that function knows what their offsets mean.
  std::vector<BlobPart> origins = {};
  /// Only this node stores it, if that has room, and nothing waits for it: `done` is never called.
  /// No record may name it, and its ID comes from base/local_blob_id.h. After a restart it is kept
  /// for ten minutes, within which a put with null bytes holds it again.
  bool is_local = false;
};

/// What the blobs on a node wait for. Each list has the bytes of each kind.
struct BlobWaits {
  using ByKind = std::vector<std::pair<std::string, double>>;
  /// This node's, for their turn to be sent.
  ByKind unsent;
  /// This node's, for the replicas to store them.
  ByKind unconfirmed;
  /// Any node's, for this disk.
  ByKind unwritten;
  /// This node's, for this disk alone. Their checkpoints have gone ahead.
  std::size_t owed_bytes = 0;
  /// How long the disk has been left to the log, in all.
  Duration rested{};
  /// How long blobs that were ready to be sent have left the loop to other work.
  Duration yielded{};
};

}  // namespace perdure::store
