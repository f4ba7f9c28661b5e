#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/hash.h"
#include "kit/sqlite/checksum.h"
#include "servers/ledger/books.h"

namespace perdure::servers {
namespace {

constexpr std::int64_t sqlite_format = 2;

using kit::sqlite::checksum_of;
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
  ALTER TABLE accounts ADD opening_checksum INT DEFAULT 0;
  ALTER TABLE accounts ADD checksum INT DEFAULT 0;
  ALTER TABLE entries ADD checksum INT DEFAULT 0;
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

// A search that a damaged name has led astray ends beside that name. So these two find it.
constexpr std::array accounts_beside{
    "SELECT name, balance, checksum FROM accounts WHERE name >= ? ORDER BY name LIMIT 1",
    "SELECT name, balance, checksum FROM accounts WHERE name < ? ORDER BY name DESC LIMIT 1"};
constexpr std::array keys_beside{
    "SELECT key, id FROM entries WHERE key >= ? AND key <> '' ORDER BY key LIMIT 1",
    "SELECT key, id FROM entries WHERE key < ? AND key <> '' ORDER BY key DESC LIMIT 1"};

Number opening_checksum(Number after, const Books::Opening& opening) {
  return checksum_of(after, opening.account, opening.cents, opening.process_name,
                     opening.wall_time.count());
}

Number entry_checksum(Number id, const Books::Entry& entry) {
  const ProcessId process = entry.holder.process;
  return checksum_of(id, process.high, process.low, entry.holder.handle.value(), entry.sequence,
                     entry.process_name, entry.wall_time.count(), entry.source, entry.target,
                     entry.cents, entry.memo, entry.key);
}

/// Every change is deferred, and balances are kept in memory. SQLite does not notice a flipped bit,
/// so each row has a checksum, and one that fails it stops the server.
class SqliteBooks final : public Books {
 public:
  explicit SqliteBooks(kit::sqlite::Database& database) : db_(database) {
    db_.on_undo([this] { memory_.reset(); });
  }

  Result<> open() override {
    db_.check_pages();
    const bool is_old =
        db_.value<Number>("SELECT version FROM versions WHERE owner = 'ledger'") == 1;
    TRY(db_.declare("ledger", sqlite_format, schema, {to_format_2}));
    if (is_old) add_checksums();
    return db_.status();
  }

  std::optional<Number> balance(std::string_view account) override {
    Memory& known = memory();
    known.name = account;
    if (const auto found = known.accounts.find(known.name); found != known.accounts.end()) {
      return found->second.cents;
    }
    const Hold as_it_stands = db_.ignore_deferred();
    for (const char* query : accounts_beside) {
      const auto row = db_.row<std::string, Number, Number>(query, account);
      if (!row) continue;
      const auto& [name, cents, checksum] = *row;
      if (!require(checksum == checksum_of(std::string_view(name), cents))) break;
      if (name == account) return known.accounts[name].cents = cents;
    }
    return std::nullopt;
  }
  void add_account(const Opening& opening) override {
    Memory& known = memory();
    known.accounts[std::string(opening.account)].cents = opening.cents;
    db_.defer("INSERT INTO accounts VALUES (?1, ?2, ?2, ?3, ?4, ?5, ?6, ?7)", opening.account,
              opening.cents, opening.process_name, opening.wall_time.count(), known.last_id,
              opening_checksum(known.last_id, opening),
              checksum_of(opening.account, opening.cents));
  }
  void set_balance(std::string_view account, Number cents) override {
    Memory& known = memory();
    Account& kept = known.accounts[known.name = account];
    kept.cents = cents;
    db_.replace(kept.update,
                db_.defer("UPDATE accounts SET balance = ?, checksum = ? WHERE name = ?", cents,
                          checksum_of(account, cents), account));
  }

  Number append(const Entry& entry) override {
    Memory& known = memory();
    const Number id = ++known.last_id;
    db_.defer("INSERT INTO entries VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", id,
              entry.holder.process, entry.holder.handle, entry.sequence, entry.process_name,
              entry.wall_time.count(), entry.source, entry.target, entry.cents, entry.memo,
              entry.key, entry_checksum(id, entry));
    if (!entry.key.empty()) known.key_hashes.insert(hash64(entry.key));
    return id;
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
    std::optional<Keyed> found;
    for (const char* query : keys_beside) {
      const auto row = db_.row<std::string, Number>(query, key);
      if (!row) continue;
      visit_entry(std::get<Number>(*row), [&](Number id, const Entry& entry) {
        if (require(entry.key == std::get<std::string>(*row)) && entry.key == key) {
          found = {id, std::string(entry.source), std::string(entry.target), entry.cents};
        }
        return true;
      });
      if (found) break;
    }
    return found;
  }

  void find_openings(std::string_view last, std::string_view account, Number most,
                     const VisitOpening& visit) override {
    db_.each<Number, Number, std::string_view, Number, std::string_view, Duration>(
        account.empty() ? "SELECT opening_checksum, after_entry, name, opening, process_name, "
                          "wall_ns FROM accounts WHERE name > ?1 ORDER BY name LIMIT ?3"
                        : "SELECT opening_checksum, after_entry, name, opening, process_name, "
                          "wall_ns FROM accounts WHERE name > ?1 AND name = ?2 LIMIT ?3",
        [&](Number checksum, Number after, auto... rest) {
          const Opening opening{rest...};
          if (require(checksum == opening_checksum(after, opening))) visit(after, opening);
        },
        last, account, most);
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

  bool require(bool is_sound) {
    if (!is_sound) db_.report_damage();
    return is_sound;
  }

  /// To the accounts of format 1. Its entries may be too many to rewrite, and keep a checksum of 0.
  void add_checksums() {
    for (const auto& [name, opened_with, cents] :
         db_.rows<std::string, Number, Number>("SELECT name, opening, balance FROM accounts")) {
      db_.run("UPDATE accounts SET opening_checksum = ?, checksum = ? WHERE name = ?",
              opening_checksum(0, {name, opened_with}), checksum_of(std::string_view(name), cents),
              name);
    }
  }

  /// The entry must exist.
  bool visit_entry(Number id, const Visit& visit) {
    using Text = std::string_view;
    bool is_sound = false;
    bool wants_more = false;
    db_.each<Number, ProcessId, HandleId, std::uint64_t, Text, Duration, Text, Text, Number, Text,
             Text>(
        "SELECT checksum, process, handle, sequence, process_name, wall_ns, source, target, cents, "
        "memo, key FROM entries WHERE id = ?",
        [&](Number checksum, ProcessId process, HandleId handle, auto... rest) {
          const Entry entry{{process, handle}, rest...};
          is_sound = checksum == 0 || checksum == entry_checksum(id, entry);
          wants_more = is_sound && visit(id, entry);
        },
        id);
    return require(is_sound) && wants_more;
  }

  kit::sqlite::Database& db_;
  std::optional<Memory> memory_;
};

}  // namespace

std::unique_ptr<Books> make_books(kit::sqlite::Database& database) {
  return std::make_unique<SqliteBooks>(database);
}

}  // namespace perdure::servers
