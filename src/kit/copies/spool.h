#pragma once

#include <functional>
#include <optional>
#include <span>

#include "base/file.h"
#include "kit/sqlite/record.h"

namespace perdure::kit::copies {

/// Records that a copy has yet to apply, because it is being fetched or has put them off: a run
/// with no gaps. Each is stored after its size, of 4 little-endian bytes. The run ends at the first
/// record that is unsound or cannot be read.
class Spool {
 public:
  using Visit = std::function<Result<>(const sqlite::Record&)>;

  /// It is made if it is missing.
  static Result<Spool> open(const Path& path);

  /// Visits every sound record of a spool, even those after damage. It goes on past a read that
  /// fails, and then returns that failure. A missing file has no records.
  static Result<> comb(const Path& path,
                       const std::function<void(const sqlite::Record&, std::string_view)>& visit);

  /// Why its opening could not read on, if it could not.
  [[nodiscard]] const std::optional<Error>& read_failure() const { return read_failure_; }
  /// The file goes on after its last record, and may have sound ones there.
  [[nodiscard]] bool has_tail() const { return opened_bytes_ > end_; }
  [[nodiscard]] bool is_empty() const { return end_ == 0 && !has_tail(); }

  /// Of the record before its first, and of its last.
  [[nodiscard]] volumes::Stamp start() const { return start_; }
  [[nodiscard]] volumes::Stamp last() const { return last_; }
  /// The last record that is durable, or 0.
  [[nodiscard]] std::uint64_t synced() const { return synced_; }

  [[nodiscard]] std::uint64_t size_bytes() const { return end_; }
  /// It is why its disk is nearly full.
  [[nodiscard]] Result<bool> crowds_disk() const;

  /// Empties it.
  Result<> start_after(volumes::Stamp stamp);
  /// It starts afresh unless this follows its last.
  Result<> append(const sqlite::Record& record, std::string_view encoded);
  /// The same for a run of records, in few writes. It follows `previous`, and ends at `last`.
  Result<> append(volumes::Stamp previous, std::span<const std::string_view> encoded,
                  volumes::Stamp last);
  Result<> sync();

  /// The next `read_on` begins at its first record.
  void rewind() {
    read_ = 0;
    end_at_last_read_ = end_;
  }
  /// Visits the next records: a few MiB more than have been appended since the last call. So it
  /// catches up at any rate of appends. Returns whether it has.
  Result<bool> read_on(const Visit& visit);

 private:
  Spool(Path path, Fd file) : path_(std::move(path)), file_(std::move(file)) {}
  /// Of the records from `at` that begin before `end`. It leaves `at` where they end.
  Result<> scan(std::uint64_t& at, std::uint64_t end, const Visit& visit);

  Path path_;
  Fd file_;
  std::uint64_t opened_bytes_ = 0;
  std::optional<Error> read_failure_;
  std::uint64_t end_ = 0;
  std::uint64_t read_ = 0;
  std::uint64_t end_at_last_read_ = 0;
  volumes::Stamp start_;
  volumes::Stamp last_;
  std::uint64_t synced_ = 0;
};

}  // namespace perdure::kit::copies
