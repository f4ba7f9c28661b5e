#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "io/disk.h"
#include "io/parallel_writer.h"
#include "store/blobs/index.h"
#include "store/blobs/right_of_way.h"
#include "store/blobs/space.h"
#include "store/blobs/types.h"
#include "store/blobs/write_depth.h"

namespace perdure::store {

/// All of a node's blobs, in one data file whose space is reused, and an index (format.h). Calls
/// block. Those that change it come from one thread at a time, and the others are safe on any.
///
/// A blob is found after a crash if its `write` succeeded and it has not been removed. Others may
/// be found too, with or without their bytes.
///
/// A page of the index that cannot be read may be sound later. So neither it nor any of the data
/// that was there is overwritten, until it has been read or is given up.
class Pack {
 public:
  /// Reads the index, and writes nothing. `files` lists the disk. Another format is refused.
  [[nodiscard]] static Result<std::unique_ptr<Pack>> open(io::Disk& disk,
                                                          std::span<const std::string> files);

  explicit Pack(io::Disk& disk) : disk_(disk) {}

  [[nodiscard]] std::vector<Placement> list() const;
  [[nodiscard]] std::optional<Placement> find(BlobId id) const;
  /// A part fails with ENOENT if there is no such blob, and with EIO if it is damaged.
  [[nodiscard]] std::vector<Result<std::string>> read(std::span<const BlobPart> parts,
                                                      Urgency urgency);

  /// Writes and syncs all of them, or fails. They differ, and replace any earlier copies. With
  /// `is_together`, the disk gets as many writes at once as it may, whatever WriteDepth has found.
  [[nodiscard]] Result<> write(std::span<const Blob> blobs, Urgency urgency,
                               bool is_together = false);
  void remove(std::span<const BlobId> ids);
  /// Reads the blob from the device, and mends its entry in the index if that has rotted.
  [[nodiscard]] Result<> check(BlobId id, Urgency urgency);
  /// The same for a blob that the index listed at the start, which is then known to be durable.
  [[nodiscard]] Result<> salvage(BlobId id);
  [[nodiscard]] bool has_unread_pages() const;
  /// Tries them again, and gives the blobs that it has thus found. As at a start, those may lack
  /// their bytes. It drops any entry that they show to be stale. A failure changes nothing here.
  [[nodiscard]] Result<std::vector<Placement>> reread_pages();
  /// Call it only once no blob that they may list is needed.
  [[nodiscard]] Result<> give_up_unread_pages();
  /// Gives back the space that there has been no use for since the last call.
  void shrink();
  /// Gives back all free space beyond `bytes`.
  void shrink_to(std::uint64_t bytes);
  /// Durably clears the bytes of all the blobs that have been removed.
  [[nodiscard]] Result<> erase();
  /// Free space that the file system would not take back.
  [[nodiscard]] std::uint64_t unreturned_bytes() const;
  [[nodiscard]] std::uint64_t used_bytes() const { return space_.used_bytes(); }

 private:
  Result<> attach();
  Result<> make_writable();
  [[nodiscard]] Extent extent_of(const Placement& placement) const;
  [[nodiscard]] std::vector<Extent> unused_within(std::uint64_t bytes) const;
  void release(Extent extent);
  void lift_guard();
  /// Of the index's entries in the guarded space and of `found`: those that a start would keep.
  [[nodiscard]] std::map<BlobId, Placement> reconcile(std::vector<Placement> found);
  void carry_out(std::span<io::File::Read> reads, Urgency urgency);
  Result<> write_data(std::span<const Blob> blobs, std::span<const Extent> extents, Urgency urgency,
                      std::size_t depth_min);
  /// Returns those that the file system would not take.
  std::vector<Extent> give_back(std::span<const Extent> extents);
  Result<> write_index(std::span<const Placement> placements);

  io::Disk& disk_;
  std::shared_ptr<io::File> data_;
  std::shared_ptr<io::File> index_file_;
  /// The index file as it was found, until that is known to be durable.
  std::optional<std::string> found_index_;
  std::set<std::size_t> unread_pages_;
  /// While there are any, the data before this offset counts as in use.
  std::uint64_t guarded_bytes_ = 0;
  std::uint64_t serial_ = 0;
  bool can_discard_ = true;
  Space space_;
  std::string buffer_;
  WriteDepth depth_;
  io::ParallelWriter writer_;
  RightOfWay right_of_way_;
  /// Held to change `index_` or `unread_pages_`, and to read them on other threads.
  mutable std::mutex mutex_;
  Index index_;
};

}  // namespace perdure::store
