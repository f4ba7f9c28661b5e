#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "base/fd.h"
#include "process/history/record.pb.h"
#include "process/pins/sealed_file.h"
#include "store/store.h"

namespace perdure::process {

inline constexpr std::uint64_t pinned_bytes_max = std::uint64_t{2} << 30;

/// One file's content, which every process here maps.
struct Pin {
  FileId id;
  std::uint64_t size = 0;
  std::unique_ptr<SealedFile> content;

  [[nodiscard]] FileRef ref() const;
};

/// The ID of the content of a regular file. Blocks.
Result<FileId> identify(int fd);

/// A node's pinned files: those in use, and a few that lately were. Safe on any thread.
class Pins {
 public:
  explicit Pins(store::Store& store);

  [[nodiscard]] std::shared_ptr<const Pin> find(FileId id);
  /// Copies a regular file, unless it holds what it held when it was last pinned. Blocks.
  /// Null if that would take a copy of more than `bytes_max`.
  Result<std::shared_ptr<const Pin>> pin(int fd, std::uint64_t bytes_max = UINT64_MAX);
  /// Reads back a file that a record names. Blocks.
  Result<std::shared_ptr<const Pin>> load(const FileRef& file);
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

  /// Seals a filled memfd, and returns the node's one copy of its content.
  Result<std::shared_ptr<const Pin>> keep(FileId id, Fd fd, std::uint64_t size);

  store::Store& store_;
  std::shared_ptr<SealedFile::Pool> pool_;
  /// Held throughout a load, as a restart asks for the same libraries on every thread.
  std::mutex loading_;
  std::mutex mutex_;
  std::map<FileId, std::weak_ptr<const Pin>> pins_;
  std::map<Version, Seen> versions_;
  std::deque<std::shared_ptr<const Pin>> recent_;
  std::uint64_t recent_bytes_ = 0;
};

}  // namespace perdure::process
