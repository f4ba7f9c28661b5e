#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/id.h"
#include "io/disk.h"
#include "store/wal/wal.pb.h"

namespace perdure::store {

inline constexpr std::uint32_t wal_format = 2;

/// "log-SERIES-NUMBER". Only the highest series is in use; earlier ones were found damaged.
struct WalFileName {
  std::uint64_t series = 0;
  std::uint64_t number = 0;

  [[nodiscard]] static std::optional<WalFileName> parse(const std::string& text);
  [[nodiscard]] std::string text() const;
};

struct WalFile {
  WalFileName name;
  disk::FileHeader header;
  std::uint64_t bytes = 0;
  /// It is removed as soon as it is not needed.
  bool rotten = false;
};

struct WalLayout {
  /// For the next file that is created.
  WalFileName next_name;
  std::uint64_t last_generation = 0;
  /// Oldest first.
  std::deque<WalFile> live;
  std::vector<WalFile> spare;
};

/// Writes batches to the files of the write-ahead log. Its calls block, one at a time.
///
/// A file is reused once its batches are not needed: a sync of blocks that were written before
/// needs no commit of the file system's journal, which the blobs keep busy.
class WalWriter {
 public:
  struct Usage {
    std::size_t files = 0;
    std::uint64_t bytes = 0;
    /// The oldest file is freed once no batch before this one is needed.
    std::uint64_t oldest_file_end = 0;
  };

  WalWriter(io::Disk& disk, NodeId node, std::uint64_t file_bytes, WalLayout layout);

  /// Returns once the batch is durable. After a failure, pass the same batch again: it goes to
  /// another file, as the failed one can no longer be trusted with writes. `salt` is random.
  [[nodiscard]] Result<Usage> write(disk::Batch& batch, std::uint64_t salt);

  [[nodiscard]] const WalLayout& layout() const { return layout_; }
  /// Gives up the file of that generation, and says whether there still is one.
  bool condemn(std::uint64_t generation);

 private:
  Result<> append(std::string_view payload);
  Result<> begin_file(std::uint64_t first_batch, std::string_view payload, std::uint64_t salt);
  Result<> fill(WalFile& file, bool is_new, std::string_view payload);
  void remove(const WalFile& file);
  void retire_files(std::uint64_t oldest_needed);

  io::Disk& disk_;
  NodeId node_;
  std::uint64_t file_bytes_;
  WalLayout layout_;
  /// The last live file, while it may be written.
  std::shared_ptr<io::File> open_;
  std::uint64_t offset_ = 0;
};

}  // namespace perdure::store
