#pragma once

#include <map>
#include <set>

#include "kit/sqlite/database.h"
#include "servers/storage/files/tree.h"
#include "servers/storage/pinned/log/intent.h"

namespace perdure::servers::storage {

/// The table `inventory`: how many names and bytes each folder of the root's mount held when it had
/// a certain time. It tells a copy that was cut short from one of a tree that other programs had
/// changed.
///
/// It follows the server's own changes, so that it is of use after a crash too. A name leaves the
/// count as its change is logged, and joins it as that is confirmed. So an unanswered change never
/// makes a whole copy look short. A folder that another program has changed is counted again, at
/// the next change there or when its turn comes.
class Inventory {
 public:
  Inventory(kit::sqlite::Database& database, const Tree& tree) : database_(database), tree_(tree) {}

  struct Copy {
    /// Then it is judged only in the folders that have the recorded times.
    bool may_be_unrelated = false;
    /// Known to have kept the original's times.
    bool keeps_times = false;
    /// Of a server that stopped cleanly. Otherwise the counts of bytes are only close.
    bool is_of_stopped = false;
  };
  /// ENODEV if this copy of the root is not whole.
  ///
  /// A copier gives a folder the original's time once it has filled it. So a folder that lacks
  /// something passes only with a time which is neither the recorded one nor the copier's own.
  Result<> check(Copy copy);
  /// In a copy, and in the folder of an earlier release, it counts what it quickly can.
  Result<> start(bool has_root_moved);
  /// At a clean stop. Of a large tree it counts the folders nearest to the root.
  void take();
  /// Not if that is the host's whole one, which nobody moves.
  [[nodiscard]] bool covers_tree() const { return covers_tree_; }
  /// Looks at the next few folders in turn. No change of names may be under way.
  void follow_host();

  // Call these in the transaction that logs the intent.
  void note_edit(const Intent& edit, const std::string& path, std::int64_t size_before);
  void note_logged(const Intent& change);

  /// Calls `make`, which makes that change of names, and notes what it leaves.
  Result<> follow(const Intent& change, const std::function<Result<>()>& make);
  /// For one that a start has found in the log.
  void note_redone(const Intent& change, bool is_made);
  /// Records what those two have noted. It may be called again after an undo, until `forget_notes`.
  void confirm();
  void forget_notes();

 private:
  /// What a batch has done to a folder.
  struct Tally {
    std::int64_t before_ns = 0;
    /// 0 if another program may have changed it too.
    std::int64_t after_ns = 0;
    std::int64_t names = 0;
    std::int64_t bytes = 0;
  };

  void walk(Duration time_max);
  /// The original may still be in reach, and have files that no server has seen.
  void count_original();
  [[nodiscard]] Result<Inode> folder_at(const std::string& path) const;
  void record(const std::string& path, const Tally& tally);
  /// False if it has too many names for now.
  bool count(const std::string& path, std::int64_t expected_names, bool may_add_folders = false);
  void move_rows(const Intent& change);
  void drop_some_dead_rows();

  kit::sqlite::Database& database_;
  const Tree& tree_;
  bool covers_tree_ = tree_.root().real_path() != "/";
  std::map<std::string, Tally> tallies_;
  /// The changes that may have moved or removed folders.
  std::vector<Intent> moves_;
  /// How many names `count` has read, less a few for each batch since.
  std::int64_t counted_ = 0;
  /// Where `drop_some_dead_rows` goes on.
  std::string swept_;
  /// And `follow_host`.
  std::string followed_;
  /// The folders that it could not count, and does not try again.
  std::set<std::string> given_up_;
};

/// Archives keep whole seconds, or about microseconds.
[[nodiscard]] bool is_same_time(std::int64_t original_ns, std::int64_t copy_ns);

}  // namespace perdure::servers::storage
