#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "io/loop.h"
#include "process/history/shard_log.h"
#include "process/pins/pins.h"

namespace perdure::process {

/// The bytes of that one of the file's blobs, or null if a lazy file has lost them. Blocks.
[[nodiscard]] std::shared_ptr<const std::string> read_chunk(const Pin& pin, std::size_t number);

/// Puts pinned files into one shard, once however many of its processes open them. Their blobs stay
/// on the replicas for a while after their last use, so that the next start uploads nothing.
class Uploads {
 public:
  /// Keeps the file in the store, until a record names it.
  struct Upload;
  using Claim = std::shared_ptr<Upload>;

  Uploads(io::Loop& loop, io::Worker& reader, ShardLog& log)
      : loop_(loop), reader_(reader), log_(log) {}
  /// Drops every `done` that has not run, even one that owns its own claim.
  ~Uploads();

  /// How much of the file this node has yet to store.
  [[nodiscard]] std::uint64_t missing_bytes(const Pin& pin) const;
  /// Whether some file is too large for the room on the disks, and waits for more.
  [[nodiscard]] bool waits_for_room() const;

  /// Runs `done` once a record may name the file, provided that the claim is still held.
  [[nodiscard]] Claim upload(const std::shared_ptr<const Pin>& pin, Task done);

  /// Call it a few times a second.
  void tick();
  /// For a purge, which must leave no trace of a process's files.
  void drop_recent();

 private:
  using Holds = std::shared_ptr<std::vector<Hold>>;
  struct Recent {
    FileId id;
    std::uint64_t size = 0;
    Holds holds;
    Instant used_at;
  };

  [[nodiscard]] std::uint64_t recent_bytes_max() const;
  void keep_recent(const Upload& upload);
  void put_again_with_bytes(const Claim& upload);
  void begin(const Claim& upload);
  void put_next(const Claim& upload);
  /// With null bytes, false unless this node has the chunk.
  bool put(const Claim& upload, store::Bytes bytes);
  void finish(Upload& upload);

  io::Loop& loop_;
  io::Worker& reader_;
  ShardLog& log_;
  std::map<FileId, std::weak_ptr<Upload>> uploads_;
  /// The latest is last.
  std::list<Recent> recent_;
  std::map<FileId, std::list<Recent>::iterator> recent_by_id_;
  std::uint64_t recent_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace perdure::process
