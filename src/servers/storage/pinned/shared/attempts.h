#pragma once

#include <array>
#include <functional>
#include <span>

#include "servers/storage/pinned/log/intent_log.h"
#include "servers/storage/pinned/shared/death.h"
#include "servers/storage/pinned/shared/markers.h"
#include "servers/storage/pinned/shared/witness.h"

namespace perdure::servers::storage {

/// Records which logged changes have been tried, so that a start can tell the work of an unanswered
/// call from another program's that looks like it.
///
/// Each system call is marked before and after, in the file `attempts` and in the Markers. The file
/// is not synced. It is exact after a kill, and a marker after a power cut too.
class Attempts {
 public:
  /// One batch's changes of names have a bit each.
  static constexpr std::size_t changes_max = 48;
  // For Death::latest_ns.
  /// From a note to the end of the system call that it announces.
  static constexpr Duration usual_call = 20ms;
  /// From a call to that end: longer than a commit usually takes, and shorter than a reboot.
  static constexpr Duration usual_commit = 2s;

  Attempts(kit::sqlite::Database& database, Inode root) : markers_(database, std::move(root)) {}

  /// `last_issued` is the highest number that the log has given an intent. It changes nothing
  /// outside the server's folder. The other two are for Markers::start.
  Result<> start(const Inode& home, std::int64_t last_issued, const Path& configured_root,
                 bool is_new_volume);
  /// Call it once the redo has been committed.
  void note_serving() { mark({}); }
  void note_clean_stop() const { witness_->remove(); }
  [[nodiscard]] Markers& markers() { return markers_; }
  [[nodiscard]] const Death& death() const { return death_; }

  /// Says in an intent what a start may rely on. `file` is the one to be edited, or the folder.
  void prepare(Intent& intent, const Inode& file);

  // Edits.

  /// Call these around the edits up to this number. One of `files` is on each of their disks.
  void begin_edits(std::span<const Inode> files, std::int64_t last);
  void end_edits(std::span<const Inode> files);
  /// Call it just before the system call of an append, or of a lock holder's write.
  void note_writing(std::int64_t number, const Inode& file);
  /// An edit has been applied, at this offset, and has left this time of modification.
  struct Landing {
    std::int64_t number = 0;
    std::int64_t offset = 0;
    std::int64_t modified_ns = 0;
    /// hash64 of the file's identity.
    std::uint64_t file = 0;
    std::uint64_t cache_epoch = 0;
  };
  void note_landing(std::int64_t number, std::int64_t offset, const Inode& file,
                    const Status& left);
  /// After a failed sync, the cache may have dropped any of them.
  void forget_landings();

  // Changes of names. Each is known by its place in its batch.

  /// Call it as the batch's first is logged.
  void announce(std::int64_t first);
  /// Call it before any of the batch is tried.
  void begin_batch(std::int64_t first);
  /// Marks `system_call`, which must give the kernel the name that it gets in place of `name`.
  using NameCall = std::function<Result<>(const Witness::Name& name)>;
  Result<> try_change(std::size_t index, Marks::Way way, const Inode& folder,
                      const std::string& name, const NameCall& system_call);

  // What the last incarnation left.

  /// For an append that is proven never to have been made, in a file of this size.
  void note_unmade(std::int64_t number, std::int64_t size);
  [[nodiscard]] std::optional<Landing> landing_of(std::int64_t number, const Inode& file) const;
  /// Whether it was applied, and nothing suggests that a power cut has taken that back.
  [[nodiscard]] bool has_landed(const Edit& edit, const Inode& file) const;
  /// True only if that is proven. `file` is as for `prepare`.
  [[nodiscard]] bool was_never_tried(std::int64_t number, const Intent& edit,
                                     const Inode& file) const;
  /// The same for a write that `note_writing` is for, which may have reserved its room.
  [[nodiscard]] bool was_never_written(const Edit& write, const Inode& file) const;
  /// Whether the file has a later time of modification than the server can have given it.
  [[nodiscard]] bool is_written_since(Edits edits, const Inode& file) const;
  /// The same for any change, even one that has put the time of modification back.
  [[nodiscard]] bool is_changed_since(Edits edits, const Inode& file) const;
  /// The clock has been set back past the last mark, so no time shows who made a change.
  [[nodiscard]] bool is_clock_behind() const { return is_clock_behind_; }
  /// Whether the machine has been booted since this change was logged, or its disk mounted again.
  [[nodiscard]] bool has_lost_cache(const Intent& change, const Inode& file) const;

  /// What a start has made of an edit, before its redo spoiled the evidence.
  struct Finding {
    std::int64_t number = 0;
    /// For an append: equal bytes before this offset are another program's.
    std::int64_t floor = 0;
    /// Not 0 if nobody can tell whose the equal bytes after it are. For any other edit, if it is
    /// missing, and another program may have undone it.
    std::int64_t is_in_doubt = 0;
    std::int64_t unused = 0;
  };
  [[nodiscard]] Finding finding_on(std::int64_t number) const;
  /// Call it before any mark is changed. It syncs.
  Result<> save(std::span<const Finding> findings);

  /// Marks that lack nothing of what has happened in this change's folder.
  [[nodiscard]] std::optional<Marks> exact_marks(const Intent& change, const Inode& folder) const;
  /// Those in the file, if it has heard of this batch. Then they are almost surely all there were.
  [[nodiscard]] std::optional<Marks> likely_marks(std::int64_t batch) const;
  [[nodiscard]] std::optional<bool> was_entered() const { return witness_->was_entered(); }

  /// What a start has made of a batch, before its redo spoiled the evidence.
  struct Verdicts {
    std::int64_t batch = 0;
    std::uint64_t made = 0;
    std::uint64_t unknown = 0;
  };
  [[nodiscard]] Verdicts verdicts_on(std::int64_t batch) const;
  /// It syncs them, and then clears the marks in those folders.
  Result<> save(const Verdicts& verdicts, std::span<const Inode> folders);
  /// For a file that a start makes in place of a draft that a crash took. It syncs.
  Result<> note_stand_in(std::size_t index, const Inode& file);
  [[nodiscard]] bool is_stand_in(std::size_t index, const Inode& file) const;

 private:
  /// More than the edits of a batch.
  static constexpr std::size_t landings_max = 1024;

  struct Header {
    Marks marks;
    /// Stands for this very file, and the cache that it is in.
    std::uint64_t cache = 0;
    std::int64_t announced = 0;
    /// Not 0 if the markers are behind, since one could not be set.
    std::int64_t lacks_marker = 0;
    std::uint64_t boot = 0;
    /// Inode::cache_epoch of "/".
    std::uint64_t mount_namespace = 0;
  };
  struct Writing {
    std::int64_t number = 0;
    std::int64_t time_ns = 0;
    /// Of its file, at that time.
    std::int64_t size = 0;
  };
  /// The file's format.
  struct Contents {
    Header header;
    Writing writing;
    Verdicts verdicts;
    /// The marks may be those of an incarnation that never saw the files of edits up to this one.
    std::int64_t inherited = 0;
    /// hash64 of their identities.
    std::array<std::uint64_t, changes_max> stand_ins{};
    /// Each is at its number modulo `landings_max`.
    std::array<Landing, landings_max> landings;
    std::array<Finding, landings_max> findings;
  };

  /// `place` is in `found_`, and says where in the file.
  template <typename Part>
  Result<> write(const Part& place, const Part& record);
  void mark(std::span<const Inode> files, bool has_ended = false);
  Result<> sync(const Result<>& written) const;
  [[nodiscard]] bool is_exact() const { return found_.header.cache == cache_; }
  [[nodiscard]] std::optional<Marks> trusted(std::optional<Marks> marker) const;
  [[nodiscard]] bool has_marks_of(std::int64_t edit) const;
  [[nodiscard]] std::int64_t latest_ns(Edits edits, const Inode& file) const;

  Markers markers_;
  Death death_;
  std::optional<Witness> witness_;
  Fd file_;
  std::uint64_t device_ = 0;
  std::uint64_t cache_ = 0;
  std::uint64_t boot_ = 0;
  std::uint64_t mount_namespace_ = 0;
  std::int64_t last_issued_ = 0;
  Contents found_;
  Marks marks_;
  std::int64_t announced_ = 0;
  bool lacks_marker_ = false;
  bool is_clock_behind_ = false;
};

}  // namespace perdure::servers::storage
