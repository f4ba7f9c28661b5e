#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/hash.h"
#include "servers/ledger/books.h"

namespace perdure::servers {
namespace {

constexpr std::int64_t sqlite_format = 2;

using Number = std::int64_t;

/// Past so many balances and keys, memory is emptied.
constexpr std::size_t remembered_max = 200'000;

constexpr const char* schema = R"(
  CREATE TABLE accounts (name TEXT PRIMARY KEY, opening INT, balance INT) WITHOUT ROWID;
  CREATE TABLE entries (
    id INTEGER PRIMARY KEY, process BLOB, handle INT, sequence INT, process_name TEXT, wall_ns INT,
    source TEXT, target TEXT, cents INT, memo TEXT);
  CREATE INDEX entries_by_source ON entries (source);
  CREATE INDEX entries_by_target ON entries (target);
  CREATE INDEX entries_by_process ON entries (process_name);
)";

constexpr const char* to_format_2 = R"(
  ALTER TABLE accounts ADD process_name TEXT DEFAULT '';
  ALTER TABLE accounts ADD wall_ns INT DEFAULT 0;
  ALTER TABLE accounts ADD after_entry INT DEFAULT 0;
  ALTER TABLE entries ADD key TEXT DEFAULT '';
  CREATE UNIQUE INDEX entries_by_key ON entries (key) WHERE key <> '';
)";

// Each takes (?1 after, ?2 most, ?3 account, ?4 process name), and walks indexes in ID order.
constexpr std::string_view all_entries =
    "SELECT id FROM entries WHERE id > ?1 AND ?3 = ?4 ORDER BY id LIMIT ?2";
constexpr std::string_view entries_of_account =
    "SELECT id FROM entries WHERE source = ?3 AND id > ?1 AND ?4 = '' UNION "
    "SELECT id FROM entries WHERE target = ?3 AND id > ?1 ORDER BY id LIMIT ?2";
constexpr std::string_view entries_of_process =
    "SELECT id FROM entries WHERE process_name = ?4 AND id > ?1 "
    "ORDER BY id LIMIT ?2";

/// Every change is deferred, and balances are kept in memory.
class SqliteBooks final : public Books {
 public:
  explicit SqliteBooks(kit::sqlite::Database& database) : db_(database) {
    db_.on_undo([this] { memory_.reset(); });
  }

  Result<> open() override { return db_.declare("ledger", sqlite_format, schema, {to_format_2}); }

  std::optional<Number> balance(std::string_view account) override {
    Memory& known = memory();
    known.name = account;
    if (const auto found = known.accounts.find(known.name); found != known.accounts.end()) {
      return found->second.cents;
    }
    const Hold as_it_stands = db_.ignore_deferred();
    const auto cents = db_.value<Number>("SELECT balance FROM accounts WHERE name = ?", account);
    if (cents) known.accounts[known.name].cents = *cents;
    return cents;
  }
  void add_account(const Opening& opening) override {
    Memory& known = memory();
    known.accounts[std::string(opening.account)].cents = opening.cents;
    db_.defer("INSERT INTO accounts VALUES (?1, ?2, ?2, ?3, ?4, ?5)", opening.account,
              opening.cents, opening.process_name, opening.wall_time.count(), known.last_id);
  }
  void set_balance(std::string_view account, Number cents) override {
    Memory& known = memory();
    Account& kept = known.accounts[known.name = account];
    kept.cents = cents;
    db_.replace(kept.update,
                db_.defer("UPDATE accounts SET balance = ? WHERE name = ?", cents, account));
  }

  Number append(const Entry& entry) override {
    Memory& known = memory();
    db_.defer("INSERT INTO entries VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", ++known.last_id,
              entry.holder.process, entry.holder.handle, entry.sequence, entry.process_name,
              entry.wall_time.count(), entry.source, entry.target, entry.cents, entry.memo,
              entry.key);
    if (!entry.key.empty()) known.key_hashes.insert(hash64(entry.key));
    return known.last_id;
  }

  void on_committed() override {
    if (memory_ && memory_->accounts.size() + memory_->key_hashes.size() > remembered_max) {
      memory_.reset();
    }
  }

  void find(const Search& search, const Visit& visit) override {
    const std::string_view query = !search.process_name.empty() ? entries_of_process
                                   : !search.account.empty()    ? entries_of_account
                                                                : all_entries;
    for (const auto& [id] :
         db_.rows<Number>(query, search.after, search.most, search.account, search.process_name)) {
      if (!visit_entry(id, visit)) return;
    }
  }

  std::optional<Keyed> find_key(std::string_view key) override {
    const Hold as_it_stands =
        memory().key_hashes.contains(hash64(key)) ? Hold() : db_.ignore_deferred();
    auto row = db_.row<Number, std::string, std::string, Number>(
        "SELECT id, source, target, cents FROM entries WHERE key = ? AND key <> ''", key);
    if (!row) return std::nullopt;
    return std::make_from_tuple<Keyed>(*std::move(row));
  }

  void find_openings(std::string_view last, std::string_view account, Number most,
                     const VisitOpening& visit) override {
    db_.each<Number, std::string_view, Number, std::string_view, Duration>(
        account.empty() ? "SELECT after_entry, name, opening, process_name, wall_ns FROM accounts "
                          "WHERE name > ?1 ORDER BY name LIMIT ?3"
                        : "SELECT after_entry, name, opening, process_name, wall_ns FROM accounts "
                          "WHERE name > ?1 AND name = ?2 LIMIT ?3",
        [&](Number after, auto... rest) { visit(after, {rest...}); }, last, account, most);
  }

 private:
  struct Account {
    Number cents = 0;
    /// Its latest, if that is deferred.
    kit::sqlite::Ticket update;
  };

  /// It is dropped only as a whole. So an account or a key that it lacks has nothing deferred.
  struct Memory {
    Number last_id = 0;
    boost::unordered_flat_map<std::string, Account> accounts;
    boost::unordered_flat_set<std::uint64_t> key_hashes;
    /// Of the account that is being looked up, so that no string is made for it.
    std::string name;
  };

  Memory& memory() {
    if (!memory_) {
      memory_.emplace(db_.value<Number>("SELECT max(id) FROM entries").value_or(0));
    }
    return *memory_;
  }

  bool visit_entry(Number id, const Visit& visit) {
    using Text = std::string_view;
    bool wants_more = false;
    db_.each<ProcessId, HandleId, std::uint64_t, Text, Duration, Text, Text, Number, Text, Text>(
        "SELECT process, handle, sequence, process_name, wall_ns, source, target, cents, memo, key "
        "FROM entries WHERE id = ?",
        [&](ProcessId process, HandleId handle, auto... rest) {
          wants_more = visit(id, {{process, handle}, rest...});
        },
        id);
    return wants_more;
  }

  kit::sqlite::Database& db_;
  std::optional<Memory> memory_;
};

}  // namespace

std::unique_ptr<Books> make_books(kit::sqlite::Database& database) {
  return std::make_unique<SqliteBooks>(database);
}

}  // namespace perdure::servers
