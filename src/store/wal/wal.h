#pragma once

#include <functional>
#include <span>

#include "io/direct_writer.h"
#include "io/loop.h"
#include "store/log/log.h"
#include "store/open.h"
#include "store/peers/lineage.h"
#include "store/wal/files.h"
#include "store/wal/scrub.h"

namespace perdure::store {

/// Group commit: while one batch is synced off the loop, the changes of all logs gather for the
/// next. A batch that fails is written afresh, from memory, until it is durable; none overtakes it.
class Wal {
 public:
  using OnSynced = std::function<void(std::span<Log* const> logs)>;

  /// Starts by writing `first_batch`. `on_synced` follows each batch, with the logs that it covers.
  Wal(io::Loop& loop, io::Disk& disk, DiskRoom& room, Lineage& lineage, const Options& options,
      WalLayout layout, const disk::Batch& first_batch, OnSynced on_synced);

  ~Wal();

  /// `log` must outlive this.
  void add(Log& log);
  /// Call it whenever `log` may have changed.
  void note(Log& log);

  /// Looks after the files. Returns whether a change is pressing, and no batch is under way.
  [[nodiscard]] bool prepare();
  /// Starts the batch that `prepare` has found due. Other changes ride along.
  void flush();
  [[nodiscard]] bool is_writing() const { return is_writing_; }
  /// Of the batch under way, or else of the last one.
  [[nodiscard]] std::uint64_t batch_number() const { return batch_.number(); }
  /// Makes all the changes so far pressing, unless a batch has begun since the last tick.
  void press() { is_pressed_ |= !has_begun_batch_; }
  void tick();

  [[nodiscard]] std::span<Log* const> logs() const { return logs_; }
  [[nodiscard]] std::uint64_t live_bytes() const;
  /// Whether some log does.
  [[nodiscard]] bool awaits_erasure() const;

  /// Counts a whole log of this size toward the next batch, unless that has no room for it.
  [[nodiscard]] bool admit_whole_log(std::uint64_t bytes);

  /// Starts to move the logs to fresh files and to remove all others, unless there is no room to.
  [[nodiscard]] bool begin_erasing();
  [[nodiscard]] bool is_erasing() const { return erasing_.has_value(); }

  /// Why the present batch has failed, or empty.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }

 private:
  struct Erasing {
    bool has_condemned = false;
    /// Until its next step.
    Ticks wait = 0;
    /// Once the open file has been left.
    std::optional<std::uint64_t> first_batch;
  };

  void begin_batch();
  void scrub();
  void step_erasing();
  [[nodiscard]] bool has_room_to_rewrite() const;
  void keep_a_spare();
  /// False if the next batch has no room for it.
  bool rewrite(Log& log);
  void free_oldest_file();
  void write();
  [[nodiscard]] bool append_directly();
  void append_on_worker();
  void on_appended(const Result<>& written);
  void on_written(const Result<WalWriter::Usage>& usage);

  /// From the start of a batch until it is durable, however often it fails.
  bool is_writing_ = true;
  bool is_pressed_ = false;
  bool has_begun_batch_ = false;
  /// The files are to be looked after, which happens between batches.
  bool is_upkeep_due_ = true;
  /// False once a look at all logs has found none, until one changes that does.
  mutable bool may_await_erasure_ = false;
  /// The logs that the next batch is to hold, and those that the present one does.
  std::vector<Log*> changed_;
  std::vector<Log*> syncing_;
  /// It lags, since finding it takes a look at every log. Empty when it is to be found again.
  std::optional<std::uint64_t> oldest_needed_;
  /// For how long it has lagged, and by about how many bytes.
  Ticks oldest_lag_ticks_ = 0;
  std::uint64_t oldest_lag_bytes_ = 0;
  /// The last that was made to hold all of the lineage.
  std::uint64_t lineage_batch_ = 0;
  /// Of the whole logs that the next batch is to hold.
  std::uint64_t rewritten_bytes_ = 0;
  /// The logs that need a batch before this one are to be written afresh, as a file has rotted.
  std::optional<std::uint64_t> sound_from_;
  /// As of the last batch.
  WalWriter::Usage usage_;
  std::optional<Erasing> erasing_;
  std::string trouble_;
  /// Until the failed batch is written again, or 0.
  Ticks rewrite_in_ = 0;

  io::Loop& loop_;
  io::Disk& disk_;
  DiskRoom& room_;
  Lineage& lineage_;
  std::uint64_t file_bytes_;
  std::uint64_t rewrite_bytes_max_;
  OnSynced on_synced_;
  std::vector<Log*> logs_;

  std::unique_ptr<io::Worker> upkeep_;
  WalScrub scrub_;
  /// Until the next spare may be made. Empty while one is being made.
  std::optional<Ticks> spare_in_ = spare_ticks;
  std::optional<WalFile> new_spare_;
  static constexpr Ticks spare_review_ticks = ticks(5s);
  Ticks spare_review_in_ = spare_review_ticks;

  /// These two belong to the worker while it writes.
  WalBatch batch_;
  WalWriter writer_;
  /// The file whose staged frame is being written.
  const OpenFile* appending_ = nullptr;
  std::unique_ptr<io::Worker> worker_;
  /// It takes most batches, where the loop has a lock and the file system has direct writes.
  std::optional<io::DirectWriter> direct_;
};

}  // namespace perdure::store
