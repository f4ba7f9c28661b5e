#pragma once

#include <array>
#include <optional>

#include "kit/sqlite/database.h"
#include "servers/storage/files/inode.h"
#include "servers/storage/pinned/shared/disk_marks.h"
#include "servers/storage/pinned/shared/numbered_attributes.h"

namespace perdure::servers::storage {

/// How far the server has got with its logged changes. This is stored.
struct Marks {
  /// How a change of names is made.
  enum class Way : std::uint8_t { direct, from_draft, to_draft };

  /// No edit with a higher number has been tried.
  std::int64_t edits_begun = 0;
  /// It rises each time that a run of edits or a change of names has ended.
  std::int64_t ended = 0;
  /// When these were written, by the kernel's clock.
  std::int64_t time_ns = 0;
  /// The number of the first in the latest batch of changes of names.
  std::int64_t batch = 0;
  /// A bit for each of that batch that has been made.
  std::uint64_t made = 0;
  /// One more than the place in that batch of the one that is being made, or 0.
  std::uint8_t trying = 0;
  Way way = Way::direct;
  /// How many runs of edits are under way.
  std::uint16_t editing = 0;
  std::uint32_t unused = 0;
};

/// Keeps Marks in an extended attribute on the server's own file system, and in another on the root
/// folder if that is elsewhere. The journals of ext4 and XFS keep changes of attributes, names and
/// sizes in order. So after a power cut, a marker there is just as old as those are.
///
/// The table `marker` has the last value that was synced on the root. Only an old snapshot has
/// less. A copier can put an earlier value back, so the count is also in the name of an attribute.
class Markers {
 public:
  Markers(kit::sqlite::Database& database, Inode root)
      : database_(database), root_(std::move(root)) {}

  /// `own` is a file in the server's folder. ENODEV if the root is an old snapshot, unless the
  /// volume is new, or the root has another `configured` path than before.
  Result<> start(const Inode& own, const Path& configured, bool is_new_volume);

  /// For an intent: the ID of the marker that is in order with changes to this file, or 0.
  std::uint32_t id_for(const Inode& file, const Marks& marks);
  /// What the last incarnation left in the marker with that ID, if that is on this file's disk.
  [[nodiscard]] std::optional<Marks> found(const Inode& file, std::uint32_t id) const;
  /// The same, whatever the ID.
  [[nodiscard]] std::optional<Marks> found(const Inode& file) const;

  /// Marks::ended as the root has it now. Changes on other disks do not raise that.
  [[nodiscard]] std::int64_t ended() const { return on_root_.ended; }

  /// False if a marker that intents rely on could not be set.
  bool set(const Inode& file, const Marks& marks, bool has_ended);
  /// Whether the root is to be synced with this file, and `note_synced` called.
  [[nodiscard]] bool guards(const Inode& file) const;
  [[nodiscard]] const Inode& root() const { return root_; }
  /// Call it in a transaction, with `ended` as it was before that sync.
  void note_synced(std::int64_t ended);

  /// For a file that has just been changed, and that no marker guards. See `DiskMarks::raise`.
  [[nodiscard]] std::vector<DiskMarks::Raised> raise_disk_marks(const Inode& file) const;
  [[nodiscard]] DiskMarks& below_root() { return below_root_; }
  [[nodiscard]] const DiskMarks& below_root() const { return below_root_; }

 private:
  struct Marker {
    std::optional<Inode> holder;
    std::uint32_t id = 0;
    bool is_ordered = false;
    std::optional<Marks> found;
    std::int64_t ended = 0;
    /// What was found is not what the last incarnation left.
    bool was_overwritten = false;
    /// Whether it could be set, the last time.
    std::optional<bool> works;

    Result<> open(const Inode& inode, std::uint32_t new_id);
    [[nodiscard]] std::string name() const;
    [[nodiscard]] bool is_beside(const Inode& file) const {
      return holder && holder->device() == file.device();
    }
  };

  [[nodiscard]] NumberedAttributes counts() const { return {root_, on_root_.name() + '.'}; }

  kit::sqlite::Database& database_;
  Inode root_;
  Marker own_;
  Marker on_root_;
  /// What `counts` has.
  std::set<std::uint64_t> counted_;
  DiskMarks below_root_{database_, root_};
};

}  // namespace perdure::servers::storage
