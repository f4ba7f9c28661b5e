#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "servers/storage/files/objects.h"
#include "servers/storage/shared/death_stamp.h"

namespace perdure::servers::storage {

/// Since 1970, by the clock that stamps local files, whatever the C library has been told.
[[nodiscard]] std::int64_t kernel_time_ns();

/// The file `traces`, by which a start tells the work of an unanswered call from another program's
/// that looks like it. It has room for what two batches leave: one's new names, and one's appends.
class Traces {
 public:
  explicit Traces(Path file) : path_(std::move(file)) {}

  /// `last_issued` is the highest number that the log has given an intent.
  /// It undoes the time of a reservation that the last incarnation died in.
  Result<> start(std::int64_t last_issued, Objects& objects);

  // What these note is not synced, so a start may know less.

  /// Call it before the appends, lock holders' edits or changes of names up to this number are
  /// tried.
  void note_begun(std::int64_t number);
  [[nodiscard]] bool was_never_begun(std::int64_t number) const { return number > begun_; }
  /// Whether a file's time is too long after the last note to come from the call that followed it.
  [[nodiscard]] bool is_after_death(std::int64_t modified_ns) const;
  /// For an append that has missed its logged offset.
  void note_landing(std::int64_t number, std::int64_t offset);
  [[nodiscard]] std::optional<std::int64_t> landing_of(std::int64_t number) const;
  /// Reserving room gives a file a new time, until the old one is set again.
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
  /// Call both on the thread that reserves. With `stamps_death`, a kill in between leaves its time.
  void begin_reserving(const Reservation& reservation, bool stamps_death);
  void end_reserving();

  /// Call these around whatever gives a lock holder's file a new time. They set a flag in this
  /// file's bytes, and within that one in its time of access, which a journal keeps in order with
  /// the times of other files. Only a power cut can leave the second without the first.
  void begin_changing();
  void end_changing();
  /// If a power cut ended the journal between those two: the time of the first.
  [[nodiscard]] std::optional<std::int64_t> interrupted_ns() const { return interrupted_ns_; }

  /// Changes whenever unsynced notes may have been lost.
  [[nodiscard]] std::uint64_t epoch() const { return cache_; }
  /// Whether it has all that was noted since it had that epoch.
  [[nodiscard]] bool lacks_no_note(std::uint64_t since) const {
    return since == cache_ && begun_ != INT64_MAX;
  }
  /// The time by which a change of names that is asked for now is to be made.
  [[nodiscard]] static std::int64_t next_due_ns();
  /// Syncs a later time, if a change that is about to be made is nearly due.
  void put_off(std::int64_t due_ns);
  /// The last such time that had to be put off.
  [[nodiscard]] std::int64_t due_ns() const { return found_.due_ns; }
  /// If the server died in that change of names: a time by which its system call had returned.
  [[nodiscard]] std::optional<std::int64_t> died_trying(std::int64_t number) const;
  /// Even if a power cut has since taken it.
  [[nodiscard]] bool was_made(std::int64_t number) const {
    return found_.made[number % slots].number == number;
  }
  void note_failed();

  // These four are about a change of names in this folder, and count only while its cache lasts.

  /// Call it just before the system call. A kill takes effect only as that returns. If the change
  /// is nearly due, this syncs a later time first.
  void note_trying(std::int64_t number, const Inode& folder, std::int64_t due_ns);
  /// Whether the server died at that point, and the folder has changed since.
  [[nodiscard]] bool may_have_made(std::int64_t number, const Inode& folder) const;
  void note_made(std::int64_t number, const Inode& folder);
  [[nodiscard]] bool was_made(std::int64_t number, const Inode& folder) const;

  /// Call it before this file gets the name that the intent makes. It syncs.
  Result<> note_entry(std::int64_t number, std::string_view identity);
  [[nodiscard]] bool has_entry(std::int64_t number) const;
  [[nodiscard]] bool has_entry(std::int64_t number, std::string_view identity) const;

  // What a start has made of a change of names, before its redo spoiled the evidence.

  void note_verdict(std::int64_t number, bool is_doubted);
  Result<> sync_verdicts();
  [[nodiscard]] bool is_judged(std::int64_t number) const {
    return found_.verdicts[number % slots].number == number;
  }
  [[nodiscard]] bool is_doubted(std::int64_t number) const {
    return is_judged(number) && found_.verdicts[number % slots].value != 0;
  }

 private:
  /// At least the calls of a batch.
  static constexpr std::size_t slots = 512;

  struct Record {
    std::int64_t number = 0;
    std::uint64_t value = 0;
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
    /// For a DeathStamp.
    std::uint32_t reserver = 0;
    std::uint32_t is_changing = 0;
  };

  void undo_reserving(Objects& objects);
  /// `place` is in `found_`, and says where in the file.
  template <typename Part>
  Result<> write(const Part& place, const Part& record);

  Path path_;
  Fd file_;
  std::optional<DeathStamp> death_stamp_;
  /// Stands for this very file, and the cache that it is in.
  std::uint64_t cache_ = 0;
  /// What the last incarnation left.
  Contents found_;
  std::int64_t last_note_ns_ = 0;
  std::optional<std::int64_t> interrupted_ns_;
  std::int64_t begun_ = INT64_MAX;
  /// The highest that this one has noted.
  std::int64_t noted_ = 0;
  std::int64_t put_off_until_ns_ = 0;
};

}  // namespace perdure::servers::storage
