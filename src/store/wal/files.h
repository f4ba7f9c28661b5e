#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/id.h"
#include "io/disk.h"
#include "store/wal/batch.h"
#include "store/wal/open_file.h"
#include "store/wal/wal.pb.h"

namespace perdure::store {

inline constexpr std::uint32_t wal_format = 4;

/// "log-SERIES-NUMBER". Only the highest series is in use; earlier ones were found damaged.
struct WalFileName {
  std::uint64_t series = 0;
  std::uint64_t number = 0;

  [[nodiscard]] static std::optional<WalFileName> parse(const std::string& text);
  [[nodiscard]] std::string text() const;
};

/// "last-log-SERIES" holds a copy of the header of the series' newest file, from before anything in
/// that file was acknowledged. So the loss of that file, or of its header, cannot go unnoticed.
[[nodiscard]] std::string last_file_record(std::uint64_t series);
/// A site's only node has nobody to refill it, so it keeps the same in "newest-log-SERIES" too.
[[nodiscard]] std::string second_record(std::uint64_t series);
/// The series that a file of any of these kinds belongs to.
[[nodiscard]] std::optional<std::uint64_t> series_of(const std::string& name);

struct WalFile {
  WalFileName name;
  disk::FileHeader header;
  std::uint64_t bytes = 0;
  /// It has rotted or is to be erased, so it is removed as soon as it is not needed.
  bool condemned = false;
  /// A file that a start has found may have been created just before a crash.
  bool name_is_synced = false;
  /// At a start: the series' record names it, so its first batch and its blanks were durable.
  bool is_recorded = false;
  /// Of the sectors that this run has written to it, once it has been left in good order.
  std::vector<std::uint32_t> sums = {};
};

/// Creates a file of zeros, so that no write to it changes the file system's own records.
[[nodiscard]] Result<WalFile> make_spare(io::Disk& disk, WalFileName name, std::uint64_t bytes);

struct WalLayout {
  /// For the next file that is created.
  WalFileName next_name;
  std::uint64_t last_generation = 0;
  /// Oldest first.
  std::deque<WalFile> live;
  std::vector<WalFile> spare;
};

/// Writes batches to the files of the write-ahead log. Use it on one thread at a time.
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

  WalWriter(io::Disk& disk, NodeId node, std::uint64_t file_bytes, WalLayout layout,
            bool is_alone = false);

  /// Blocks until the batch is durable. After a failure, pass the same batch again: it goes to
  /// another file, as the failed one can no longer be trusted with writes. `salt` is random.
  [[nodiscard]] Result<Usage> write(WalBatch& batch, std::uint64_t salt);
  /// The same in two halves that do not block, between which the caller writes the staged frame.
  /// Null if the batch is large, or files must be begun or retired.
  [[nodiscard]] const OpenFile* begin_append(WalBatch& batch);
  [[nodiscard]] Result<Usage> end_append(const Result<>& written);

  [[nodiscard]] const WalLayout& layout() const { return layout_; }
  /// Whether the last full file held only large batches. Filling files with zeros would then double
  /// the bytes written, to save little on few syncs.
  [[nodiscard]] bool writes_in_bulk() const;
  [[nodiscard]] WalFileName take_name();
  void add_spare(WalFile file) { layout_.spare.push_back(std::move(file)); }
  /// Gives up that file unless it has been reused or removed, and says whether it did.
  bool condemn(const WalFile& unsound);
  /// Gives up every file that may hold a batch. The open one is written until `leave_condemned`.
  void condemn_all();
  void leave_condemned();
  [[nodiscard]] bool has_condemned_files() const;
  [[nodiscard]] bool has_spare() const;
  /// From now on it keeps spares for three times as many files as it has begun since the last
  /// review. So they expire once the log is quiet. Beyond a few, they take `room_bytes` at most.
  void review_spares(std::uint64_t room_bytes);
  void limit_spares(std::uint64_t room_bytes);
  /// Each batch retires only a few, so further ones must be written even if they are empty.
  [[nodiscard]] bool has_dead_files() const {
    return can_retire_a_file(oldest_needed_) || has_unwanted_spare();
  }

 private:
  [[nodiscard]] std::string_view payload_of(WalBatch& batch) const;
  [[nodiscard]] bool can_retire_a_file(std::uint64_t oldest_needed) const;
  [[nodiscard]] bool has_unwanted_spare() const { return layout_.spare.size() > spares_wanted_; }
  [[nodiscard]] Usage usage() const;
  Result<WalFile> make_file(std::size_t first_payload_bytes);
  Result<> begin_file(std::uint64_t first_batch, std::string_view payload, std::uint64_t salt);
  Result<> fill(WalFile& file, std::string_view payload);
  Result<> open_records();
  Result<> record_last_file();
  void remove(const WalFile& file);
  void retire_files(std::size_t count);

  io::Disk& disk_;
  NodeId node_;
  std::uint64_t file_bytes_;
  WalLayout layout_;
  std::size_t spares_wanted_;
  std::uint64_t reviewed_generation_;
  /// The last live file, while it may be written.
  std::optional<OpenFile> open_;
  /// The last live file holds the present batch, and has yet to be recorded.
  bool owes_record_ = false;
  /// As of the last `write` that succeeded.
  std::uint64_t oldest_needed_ = 0;
  bool has_failed_ = false;
  bool is_alone_;
  /// Once their names are durable.
  std::vector<std::shared_ptr<io::File>> records_;
};

}  // namespace perdure::store
