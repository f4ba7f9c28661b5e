#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "legacy/servers/authorship.h"
#include "legacy/servers/traces.h"

namespace perdure::servers::storage {

/// Makes sure of one file's logged edits, when it is not known which of them are on its disk.
///
/// It writes only over bytes that an edit wrote or replaced. Where it cannot tell whether a crash
/// took an edit or another program undid it, it saves the version that it does not leave in the
/// file, and says so.
class Reapplier {
 public:
  struct Report {
    /// Another program has written to the file since.
    bool is_rewritten = false;
    /// The time of modification that the edits had left, if it has been set again.
    std::optional<std::int64_t> restored_ns;
    /// The edits up to this number must leave the log in this transaction.
    std::int64_t finished = 0;
    /// The appends that are not at their logged offsets, and where they are.
    std::vector<std::pair<const Edit*, std::int64_t>> moved;
    /// The unanswered appends whose bytes are in the file, but may be another program's, and the
    /// unanswered edits that a lock no longer covers.
    std::vector<const Edit*> doubtful;
  };

  Reapplier(const Inode& file, const Status& status, const Progress::Found& progress,
            Traces& traces, Circumstances circumstances, Path superseded)
      : file_(file),
        status_(status),
        progress_(progress),
        traces_(traces),
        circumstances_(circumstances),
        superseded_(std::move(superseded)) {}

  /// Call it after Progress::begin_redo.
  Result<Report> redo(Edits edits);

 private:
  /// The part of a piece that lies in one page.
  struct Part : Piece {
    enum class State : std::uint8_t { intact, lost, foreign };
    State state = State::intact;
  };

  [[nodiscard]] Author author_of(Edits edits) const;
  /// Whether the file is known to have no bytes but those from before the edits, and zeros.
  [[nodiscard]] bool has_nothing_new(Edits edits) const;
  [[nodiscard]] Result<std::vector<Part>> survey(Edits edits, Doubt doubt) const;
  /// For edits that were applied to the very cache that the file still has.
  Result<> refresh(Edits edits);
  /// For edits that may have been answered, and lost.
  Result<> recover(Edits edits);
  /// For edits that were never answered, and whose file still has its cache.
  Result<> finish(Edits edits);
  /// Whether another program has written to the file since those were committed.
  [[nodiscard]] Result<bool> is_overtaken(Edits edits) const;
  Result<> merge(Edits edits, Author author);
  /// Leaves the file as it is.
  Result<> set_aside(Edits edits);
  /// Ends the edits, and saves the parts of them that the file lacks.
  Result<> give_way(Edits edits, const std::vector<Part>& left_out);
  [[nodiscard]] Result<bool> keeps_its_end(Edits edits, std::int64_t size_before) const;
  Result<> make_all(Edits edits);
  Result<> set_attribute(const Intent& intent, Edits edits);
  Result<> append(const Edit& edit, Edits later);
  /// For an append whose logged offset holds another program's bytes.
  Result<> find_or_append(const Edit& edit);
  Result<> append_anew(const Edit& edit);
  void note_landing(const Edit& edit, std::int64_t offset);

  /// Saves the bytes that `make_all` would replace.
  Result<> save_present(Edits edits, const std::vector<Part>& parts);
  Result<> save_logged(Edits edits, const std::vector<Part>& parts);
  Result<> save(const Path& path, const std::function<Result<>(int)>& fill);

  const Inode& file_;
  /// As the file was found.
  Status status_;
  const Progress::Found& progress_;
  Traces& traces_;
  Circumstances circumstances_;
  /// The folder for what is saved.
  Path superseded_;
  /// The end of the last append that had to move.
  std::int64_t floor_ = 0;
  Report report_;
};

}  // namespace perdure::servers::storage
