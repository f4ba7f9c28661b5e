#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "kit/postgres/database.h"
#include "kit/service.h"
#include "kit/sqlite/database.h"

namespace perdure::servers {

inline constexpr std::int64_t postgres_format = 4;

/// Where a ledger keeps its accounts and entries, within the kit's transactions. It knows no rules.
class Books {
 public:
  struct Entry {
    kit::Holder holder;
    std::uint64_t sequence = 0;
    std::string_view process_name;
    Duration wall_time{};
    std::string_view source;
    std::string_view target;
    std::int64_t cents = 0;
    std::string_view memo;
    /// Empty if it has none.
    std::string_view key;
  };

  struct Opening {
    std::string_view account;
    std::int64_t cents = 0;
    /// These two are empty and 0 for an account that is older than their record.
    std::string_view process_name;
    Duration wall_time{};
  };

  /// The entry that has a key.
  struct Keyed {
    std::int64_t id = 0;
    std::string source;
    std::string target;
    std::int64_t cents = 0;
  };

  /// By process if it names one, else by account if it names one. Either takes time in proportion
  /// to `most`.
  struct Search {
    std::int64_t after = 0;
    std::int64_t most = 0;
    std::string_view account;
    std::string_view process_name;
  };

  /// Returns whether it wants more.
  using Visit = std::function<bool(std::int64_t id, const Entry&)>;
  /// `after` is the ID of the last entry before it, or 0.
  using VisitOpening = std::function<void(std::int64_t after, const Opening&)>;

  virtual ~Books() = default;

  virtual Result<> open() = 0;

  virtual std::optional<std::int64_t> balance(std::string_view account) = 0;
  virtual void add_account(const Opening& opening) = 0;
  virtual void set_balance(std::string_view account, std::int64_t cents) = 0;

  /// Returns its ID, which is one above the last.
  virtual std::int64_t append(const Entry& entry) = 0;
  /// In the order of their IDs.
  virtual void find(const Search& search, const Visit& visit) = 0;
  virtual std::optional<Keyed> find_key(std::string_view key) = 0;
  /// Of `most` accounts in the order of their names, from after `last`; or of `account` alone, if
  /// that is not empty and comes after `last`.
  virtual void find_openings(std::string_view last, std::string_view account, std::int64_t most,
                             const VisitOpening& visit) = 0;

  // For books that hold a batch's changes back until its commit.

  /// Whether `find` or `find_openings` would miss one.
  [[nodiscard]] virtual bool holds_entries_back() const { return false; }
  virtual void flush() {}

  virtual void on_committed() {}
};

std::unique_ptr<Books> make_books(kit::sqlite::Database& database);
std::unique_ptr<Books> make_books(kit::postgres::Database& database);

}  // namespace perdure::servers
