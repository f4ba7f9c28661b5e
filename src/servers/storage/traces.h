#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "servers/storage/inode.h"

namespace perdure::servers::storage {

/// The file `traces`, by which a start tells the work of an unanswered call from another program's
/// that looks like it. It has room for what two batches leave: one's new names, and one's appends.
class Traces {
 public:
  explicit Traces(Path file) : path_(std::move(file)) {}

  /// `last_issued` is the highest number that the log has given an intent.
  Result<> start(std::int64_t last_issued);

  // What these note is not synced, so a start may know less.

  /// Call it before the appends, lock holders' edits or changes of names up to this number are
  /// tried.
  void note_begun(std::int64_t number);
  [[nodiscard]] bool was_never_begun(std::int64_t number) const { return number > begun_; }
  /// For an append that has missed its logged offset.
  void note_landing(std::int64_t number, std::int64_t offset);
  [[nodiscard]] std::optional<std::int64_t> landing_of(std::int64_t number) const;
  /// For a change of names in this folder. It counts only while the folder's cache has lasted.
  void note_made(std::int64_t number, const Inode& folder);
  [[nodiscard]] bool was_made(std::int64_t number, const Inode& folder) const;

  /// Call it before this file gets the name that the intent makes. It syncs.
  Result<> note_entry(std::int64_t number, std::string_view identity);
  [[nodiscard]] bool has_entry(std::int64_t number) const;
  [[nodiscard]] bool has_entry(std::int64_t number, std::string_view identity) const;

 private:
  /// At least the calls of a batch.
  static constexpr std::size_t slots = 512;

  struct Record {
    std::int64_t number = 0;
    std::uint64_t value = 0;
  };
  /// The file's format. Each record is at its number modulo `slots`.
  struct Contents {
    /// Its value is `cache_`.
    Record begun;
    std::array<Record, slots> landings;
    std::array<Record, slots> entries;
    std::array<Record, slots> made;
  };

  /// `place` is in `found_`, and says where in the file.
  Result<> write(const Record& place, const Record& record);

  Path path_;
  Fd file_;
  /// Stands for this very file, and the cache that it is in.
  std::uint64_t cache_ = 0;
  /// What the last incarnation left.
  Contents found_;
  std::int64_t begun_ = INT64_MAX;
  /// The highest that this one has noted.
  std::int64_t noted_ = 0;
};

}  // namespace perdure::servers::storage
