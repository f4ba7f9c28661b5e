#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/id.h"

namespace perdure::kit::sqlite {

/// Bytes to bind as a BLOB. A plain string is bound as TEXT, which never equals a BLOB.
struct Blob {
  std::string_view bytes;
};

/// Stands for one deferred statement. The default stands for none.
using Ticket = Id<struct StatementTicketTag>;

/// Statements are stored as the fields of one protobuf message, whose order matters.
enum class StatementField : std::uint32_t {
  /// A statement's text. These are numbered from 0.
  sql = 1,
  /// The number of such a text. It runs that, with the arguments since the last `run`.
  run = 2,
  /// Arguments: a sint64, and two kinds of bytes.
  number = 3,
  text = 4,
  blob = 5,
  /// A statement's text. It runs that, as `run` does.
  run_text = 6,
  /// No statement, but an edit of an object: edit.h.
  edit = 7,
};

/// The statements that SQLite has not committed, encoded as in a log.
class StatementQueue {
 public:
  void add_argument(std::int64_t number);
  void add_argument(std::string_view text);
  void add_argument(Blob blob);
  /// With the arguments since the last. `sql` is known by its address.
  Ticket add(const char* sql, std::uint16_t arguments);
  /// The same for one that is not deferred, whose text may not last.
  void add_text(std::string_view sql);
  /// Those that have been added since make that one moot, unless one that was not deferred may
  /// have seen it.
  void supersede(Ticket earlier);

  /// Whether SQLite has committed it, so that even a query that ignores the queue sees it.
  [[nodiscard]] bool is_flushed(Ticket ticket) const { return ticket.value() < first_ticket_; }

  [[nodiscard]] std::size_t size() const { return statements_.size(); }
  /// Of those from `first` up to, and without, `end`.
  [[nodiscard]] std::string_view bytes(std::size_t first, std::size_t end) const;
  /// Whether it can be left out, if the rest of those before `end` run.
  [[nodiscard]] bool is_moot(std::size_t index, std::size_t end) const {
    return statements_[index].moot_from <= end;
  }
  [[nodiscard]] const std::vector<std::string_view>& texts() const { return texts_; }
  /// Its number among those, unless it came by `add_text`.
  [[nodiscard]] std::optional<std::uint32_t> text_of(std::size_t index) const;
  [[nodiscard]] int arguments_of(std::size_t index) const { return statements_[index].arguments; }
  /// The `sql` fields from the one numbered `first`.
  [[nodiscard]] std::string encode_texts(std::size_t first) const;
  /// Those that the statements from `first` on need. The others are empty.
  [[nodiscard]] std::string encode_texts_used(std::size_t first) const;
  /// All the texts, and the statements that are not moot.
  [[nodiscard]] std::string encode_live() const;
  /// What the statements from `first` on have superseded, counted back from the last.
  [[nodiscard]] std::vector<std::uint64_t> superseded_since(std::size_t first) const;

  /// Roughly the bytes that all of them would change in the database, and the same without the
  /// moot ones.
  [[nodiscard]] std::size_t weight() const { return weight_of(0, size()); }
  [[nodiscard]] std::size_t live_weight() const { return weight() - moot_weight_; }
  [[nodiscard]] std::size_t weight_of(std::size_t first, std::size_t end) const;

  /// Takes back those from `size` on, and what they superseded.
  void truncate(std::size_t size);
  /// So many of the first have been committed. The rest are numbered from 0 again.
  void drop(std::size_t count);

 private:
  static constexpr std::uint32_t never = UINT32_MAX;

  struct Statement {
    /// In `bytes_`.
    std::size_t end = 0;
    /// The queue's size when it was superseded.
    std::uint32_t moot_from = never;
    std::uint32_t text = never;
    std::uint16_t arguments = 0;
  };

  std::string bytes_;
  std::vector<Statement> statements_;
  std::vector<std::string_view> texts_;
  /// The superseded statements, in the order in which that happened.
  std::vector<std::uint32_t> moot_;
  std::size_t moot_weight_ = 0;
  /// All from this one on are deferred.
  std::size_t deferred_from_ = 0;
  /// Of the first statement.
  std::uint64_t first_ticket_ = 1;
};

}  // namespace perdure::kit::sqlite
