#pragma once

#include <set>

#include "servers/storage/files/job.h"
#include "servers/storage/pinned/log/apply.h"
#include "servers/storage/pinned/shared/inventory.h"
#include "servers/storage/pinned/shared/verdicts.h"

namespace perdure::servers::storage {

/// Creates, links, removes and renames. A change's intent commits with its call's completion
/// record. It is then made, synced on another thread, and dropped by a later batch, which also
/// sends its reply. So those that a start finds are of one batch, and nobody has been told of them.
class NameChanges {
 public:
  NameChanges(const Tree& tree, Objects& objects, IntentLog& log, Attempts& attempts,
              Inventory& inventory, const Waker& wake)
      : tree_(tree),
        objects_(objects),
        log_(log),
        attempts_(attempts),
        inventory_(inventory),
        sync_(wake) {}

  /// This must be the last step of a call that succeeds. The places are those of its paths.
  void add(Intent intent, const Place& place, std::optional<Place> source,
           std::optional<Inode> draft);

  /// Says what is known of one that an earlier release has logged.
  using OldJudge = std::function<std::optional<Verdict>(const Edit& change, const Place& place)>;
  /// At a start, before anything is changed. It gives the numbers of those that were never made.
  Result<std::set<std::int64_t>> judge(std::span<const Edit> changes, const OldJudge& judge_old);
  /// Then this records the verdicts, in place of the marks that they came from.
  Result<> save_verdicts();
  /// Then this makes those that were not made, if `may_make` allows. The next `confirm` ends them.
  Result<> redo(const std::function<bool(const Intent&)>& may_make);

  /// This batch has some.
  [[nodiscard]] bool has_unapplied() const { return !unapplied_.empty(); }
  /// An earlier batch's are being synced. No other may be added until then.
  [[nodiscard]] bool is_syncing() const { return sync_.is_started(); }
  /// How many batches have had any.
  [[nodiscard]] std::uint64_t batches() const { return batches_; }
  /// One of them may change what any path leads to: it is to a folder, a link, or one of several
  /// names.
  [[nodiscard]] bool changes_any_path() const { return changes_any_path_; }
  void note_change_of_any_path() { changes_any_path_ = true; }
  void wait() const { sync_.wait(); }

  // These are about the changes of either kind.
  [[nodiscard]] bool is_full() const { return unapplied_.size() >= changes_max; }
  /// In any folder.
  [[nodiscard]] bool changes_name(std::string_view name) const;
  /// Names, renames or removes.
  [[nodiscard]] bool moves(ObjectId id) const { return moving_.contains(id); }

  Result<> after_commit();
  /// Ends the changes that have been made. The caller of one that failed is told so.
  void confirm(kit::Context& context);
  void after_rollback();

 private:
  /// Their names must fit in the room that `may_add` asks for.
  static constexpr std::size_t changes_max = Attempts::changes_max;

  /// The file that a start made in place of a draft that the crash took.
  struct StandIn {
    Inode inode;
    kit::Outcome description;
  };
  struct Change {
    std::int64_t number = 0;
    Intent intent;
    /// As its call found them, until it is made. Another program may move their folders meanwhile.
    std::optional<Place> place;
    std::optional<Place> source;
    /// For a CREATE: the file, before and after it has its name.
    std::optional<Inode> draft;
    std::optional<Inode> named;
    Result<> made;
    /// What an earlier incarnation has done.
    Verdict verdict = Verdict::never_made;
    std::optional<StandIn> stand_in;
  };

  /// Makes it, unless that has been done, and adds to what is to be synced.
  Result<> make(std::size_t index, std::vector<Inode>& unsynced);
  [[nodiscard]] Result<Place> find_again(const std::optional<Place>& found,
                                         const std::string& path) const;
  Result<> find_stand_in(std::size_t index);
  /// Adds the folders whose markers are to be synced with these.
  [[nodiscard]] std::vector<Fd> open_with_marker(std::vector<Inode> unsynced);
  void confirm(const Change& change, kit::Context& context);
  void open_instead(const Intent& create, const StandIn& stand_in, kit::Context& context);
  void forget_names();
  void undo_records(const Intent& intent);

  const Tree& tree_;
  Objects& objects_;
  IntentLog& log_;
  Attempts& attempts_;
  Inventory& inventory_;

  std::vector<Change> unapplied_;
  std::vector<Change> unconfirmed_;
  /// From `judge` until `save_verdicts`: those, and the folders of their changes.
  std::optional<std::pair<Attempts::Verdicts, std::vector<Inode>>> unsaved_;
  /// The last names of the changes' paths, in lower case, since some file systems ignore it.
  std::set<std::string> changed_names_;
  std::set<ObjectId> moving_;
  bool changes_any_path_ = false;
  std::uint64_t batches_ = 0;
  /// Marks::ended, if the root's marker is synced with `unconfirmed_`.
  std::int64_t marked_ = 0;
  /// The same for the disks below the root.
  std::vector<DiskMarks::Mark> disk_marks_;
  Job sync_;
};

}  // namespace perdure::servers::storage
