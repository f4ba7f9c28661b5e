#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "servers/storage/files/objects.h"

namespace perdure::servers::storage {

/// The file `traces`, by which a start tells the work of an unanswered call from another program's
/// that looks like it. It has room for what two batches leave: one's new names, and one's appends.
class Traces {
 public:
  explicit Traces(Path file) : path_(std::move(file)) {}

  /// `last_issued` is the highest number that the log has given an intent.
  /// It undoes the time of a reservation that the last incarnation died in.
  Result<> start(std::int64_t last_issued, Objects& objects);

  // None of this was synced, so a start may know less.

  /// For an append, a lock holder's edit or a change of names.
  [[nodiscard]] bool was_never_begun(std::int64_t number) const { return number > begun_; }
  /// Whether a file's time is too long after the last note to come from the call that followed it.
  [[nodiscard]] bool is_after_death(std::int64_t modified_ns) const;
  /// For an append that has missed its logged offset.
  void note_landing(std::int64_t number, std::int64_t offset);
  [[nodiscard]] std::optional<std::int64_t> landing_of(std::int64_t number) const;
  /// If a power cut ended the journal while a lock holder's file was being given a new time: when
  /// that began.
  [[nodiscard]] std::optional<std::int64_t> interrupted_ns() const { return interrupted_ns_; }
  /// The last time to which a slow commit made the server put off the limit for its changes.
  [[nodiscard]] std::int64_t due_ns() const { return found_.due_ns; }

  /// For a change of names in this folder. It counts only while the folder's cache lasts.
  [[nodiscard]] bool was_made(std::int64_t number, const Inode& folder) const;
  /// Whether that intent made this file. That was synced before the file got its name.
  [[nodiscard]] bool has_entry(std::int64_t number, std::string_view identity) const;
  /// Whether an earlier start found that its effect is unknown.
  [[nodiscard]] bool is_doubted(std::int64_t number) const;

 private:
  /// At least the calls of a batch.
  static constexpr std::size_t slots = 512;

  struct Record {
    std::int64_t number = 0;
    std::uint64_t value = 0;
  };
  /// Reserving room gave a file a new time, until the old one was set again.
  struct Reservation {
    /// 0 for none.
    std::uint64_t object = 0;
    Stamp found;
    /// By the host's clock.
    std::int64_t began_ns = 0;
    std::uint64_t cache_epoch = 0;
    /// Of a small file's bytes, or 0.
    std::uint64_t digest = 0;
  };
  struct Attempt {
    std::int64_t number = 0;
    /// The folder's.
    std::uint64_t cache_epoch = 0;
    std::int64_t changed_ns = 0;
    /// By the kernel's clock.
    std::int64_t began_ns = 0;
  };
  /// The file's format. Each record is at its number modulo `slots`.
  struct Contents {
    /// Its value is `cache_`.
    Record begun;
    std::array<Record, slots> landings;
    std::array<Record, slots> entries;
    std::array<Record, slots> made;
    Reservation reserving;
    Attempt trying;
    std::int64_t due_ns = 0;
    std::array<Record, slots> verdicts;
    /// A robust futex. If its thread died, Linux marked it, and so set this file's time.
    std::uint32_t reserver = 0;
    std::uint32_t is_changing = 0;
  };

  void undo_reserving(Objects& objects);
  /// `place` is in `found_`, and says where in the file.
  template <typename Part>
  Result<> write(const Part& place, const Part& record);

  Path path_;
  Fd file_;
  /// Stands for this very file, and the cache that it is in.
  std::uint64_t cache_ = 0;
  /// What the last incarnation left.
  Contents found_;
  std::int64_t last_note_ns_ = 0;
  std::optional<std::int64_t> interrupted_ns_;
  std::int64_t begun_ = INT64_MAX;
};

}  // namespace perdure::servers::storage
