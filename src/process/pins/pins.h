#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "base/file.h"
#include "image/lazy_file.h"
#include "process/history/record.pb.h"
#include "process/pins/sealed_file.h"
#include "store/store.h"

namespace perdure::process {

inline constexpr std::uint64_t pinned_bytes_max = std::uint64_t{2} << 30;
/// Of one that a command uploads. Each of its process's checkpoints lists all its blobs.
inline constexpr std::uint64_t uploaded_bytes_max = std::uint64_t{16} << 30;
/// A file of this size comes back from the store only as it is used.
inline constexpr std::uint64_t lazy_bytes_min = image::LazyFile::large_bytes_min;
/// So does one of this size, where other replicas could mend its blobs. A smaller one, such as
/// libc, costs a node less to read once than its processes would pay in faults, as does one that
/// many of them map.
inline constexpr std::uint64_t lazy_library_bytes_min = 4 << 20;

class SavedSnapshot;
class StoredFile;

/// One file's content, which every process here maps.
struct Pin {
  FileId id;
  std::uint64_t size = 0;
  /// It has one of these two.
  std::unique_ptr<SealedFile> sealed;
  std::shared_ptr<image::LazyFile> lazy;
  /// A lazy one has one of these two. The store has nothing of a snapshot.
  std::shared_ptr<StoredFile> stored;
  std::shared_ptr<const SavedSnapshot> snapshot;

  [[nodiscard]] FileRef ref() const;
  [[nodiscard]] Result<image::PinnedFile> open() const;
  /// Gives fewer bytes only at its end. It may block.
  [[nodiscard]] Result<std::string> read(std::uint64_t offset, std::size_t count) const;
};

/// The ID of the content of a regular file. Blocks.
Result<FileId> identify(int fd, std::uint64_t bytes_max = pinned_bytes_max);

/// A node's pinned files: those in use, and a few that lately were. Safe on any thread.
class Pins {
 public:
  using Loaded = std::vector<std::shared_ptr<const Pin>>;

  /// With no pool, every file is held whole. Spools are made in `folder`.
  explicit Pins(store::Store& store, image::LazyFile::Pool* lazy_files = nullptr, Path folder = {});

  [[nodiscard]] std::shared_ptr<const Pin> find(FileId id);
  /// Null unless this node could put the file into a shard. Call it on the loop.
  [[nodiscard]] std::shared_ptr<const Pin> find_whole(FileId id, std::uint64_t size);
  /// An unnamed file on the disk, for an upload that has reached `lazy_bytes_min`.
  [[nodiscard]] Result<Fd> make_spool() const;
  /// Takes one that is complete. Blocks.
  Result<std::shared_ptr<const Pin>> pin_spool(Fd spool, std::uint64_t size);
  /// Copies a regular file, unless it holds what it held when it was last pinned. Blocks.
  /// Null if that would take a copy of more than `bytes_max`.
  Result<std::shared_ptr<const Pin>> pin(int fd, std::uint64_t bytes_max = UINT64_MAX);
  /// Reads back the files that records name, and gives them in any order. Blocks. A restart asks
  /// for the same libraries on every thread, and those then share the work.
  Result<Loaded> load(std::span<const FileRef> files, bool has_other_replicas = false);
  /// How many one process may have. It is no more than it leaves to its neighbours.
  [[nodiscard]] std::size_t share() const;

 private:
  /// Device, inode, size and the times of the last changes.
  using Version = std::array<std::int64_t, 7>;

  struct Seen {
    FileId id;
    /// Any later change to the file gives it another Version. Otherwise its bytes are compared.
    bool shows_changes = false;
  };

  using Wanted = std::vector<const FileRef*>;

  /// Counts one more restore. False once they have paid as much as the whole library would cost.
  [[nodiscard]] bool is_worth_paging(const FileRef& library);
  /// Moves those that the node has to `loaded`, and takes out some that no other thread is reading.
  /// It waits if others are reading all the rest.
  [[nodiscard]] Wanted take_batch(Wanted& wanted, Loaded& loaded);
  Result<> read_batch(const Wanted& batch, Loaded& loaded);
  /// Seals a filled memfd, and returns the node's one copy of its content.
  Result<std::shared_ptr<const Pin>> keep(FileId id, Fd fd, std::uint64_t size);
  Result<std::shared_ptr<const Pin>> keep_lazy(FileId id, std::uint64_t size,
                                               std::shared_ptr<const Fd> spool);

  store::Store& store_;
  image::LazyFile::Pool* lazy_files_;
  Path folder_;
  std::shared_ptr<SealedFile::Pool> pool_;
  std::mutex mutex_;
  std::set<FileId> in_batches_;
  std::condition_variable batch_ended_;
  std::map<FileId, std::weak_ptr<const Pin>> pins_;
  std::map<Version, Seen> versions_;
  std::map<FileId, std::uint64_t> paging_costs_;
  std::deque<std::shared_ptr<const Pin>> recent_;
  std::uint64_t recent_bytes_ = 0;
};

}  // namespace perdure::process
