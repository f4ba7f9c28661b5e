#include <array>
#include <unordered_map>

#include "servers/ledger/books.h"

namespace perdure::servers {
namespace {

using kit::postgres::Array;
using kit::postgres::Row;
using kit::postgres::Value;
using Number = std::int64_t;

/// This many accounts are read at the start. Any other costs a round trip when it is first used.
constexpr std::size_t accounts_read_at_start = 100'000;
constexpr std::size_t accounts_in_memory_max = 1'000'000;
constexpr Number entries_per_query = 100;

constexpr const char* schema = R"(
  CREATE TABLE accounts (
    name text COLLATE "C" PRIMARY KEY, opening bigint NOT NULL, balance bigint NOT NULL)
    WITH (fillfactor = 70);
  CREATE TABLE entries (
    id bigint PRIMARY KEY, process bytea NOT NULL, handle bigint NOT NULL, sequence bigint NOT NULL,
    process_name text COLLATE "C" NOT NULL, wall_ns bigint NOT NULL,
    source text COLLATE "C" NOT NULL, target text COLLATE "C" NOT NULL, cents bigint NOT NULL,
    memo text NOT NULL);
  CREATE INDEX entries_by_source ON entries (source, id);
  CREATE INDEX entries_by_target ON entries (target, id);
  CREATE INDEX entries_by_process ON entries (process_name, id);
)";

constexpr const char* to_format_2 = R"(
  ALTER TABLE accounts ADD process_name text COLLATE "C" NOT NULL DEFAULT '',
    ADD wall_ns bigint NOT NULL DEFAULT 0, ADD after_entry bigint NOT NULL DEFAULT 0;
  ALTER TABLE entries ADD key text COLLATE "C" NOT NULL DEFAULT '';
  CREATE UNIQUE INDEX entries_by_key ON entries (key) WHERE key <> '';
)";

// PostgreSQL has no checksums by default. These are its own work, so a change by SQL keeps them
// true. Hash partitions rest on the same function, which therefore does not change.
constexpr const char* to_format_3 = R"(
  ALTER TABLE accounts ADD checksum bigint GENERATED ALWAYS AS ({0}) STORED;
  ALTER TABLE entries ADD checksum bigint GENERATED ALWAYS AS ({1}) STORED;
)";
constexpr const char* account_checksum = R"(hashtextextended(
  name || ' ' || opening::text || ' ' || balance::text || ' ' || process_name || ' ' ||
  wall_ns::text || ' ' || after_entry::text, 0))";
constexpr const char* entry_checksum = R"(hashtextextended(
  id::text || ' ' || encode(process, 'hex') || ' ' || handle::text || ' ' || sequence::text || ' ' ||
  process_name || ' ' || wall_ns::text || ' ' || source || ' ' || target || ' ' || cents::text ||
  ' ' || memo || ' ' || key, 0))";

// A damaged index or row header hides a row, which no checksum of that row can show. So each
// account and each key has a witness in another table, and a lookup that misses must miss there
// too. The triggers are for changes by hand.
constexpr const char* to_format_4 = R"(
  CREATE TABLE witnesses (name text COLLATE "C");
  INSERT INTO witnesses SELECT 'account ' || name FROM accounts
    UNION SELECT 'key ' || key FROM entries WHERE key <> '';
  ALTER TABLE witnesses ADD PRIMARY KEY (name);
  CREATE FUNCTION drop_witness() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS
    $$ BEGIN
      DELETE FROM witnesses WHERE name = TG_ARGV[0] || (to_jsonb(OLD) ->> TG_ARGV[1]);
      RETURN NULL;
    END $$;
  CREATE TRIGGER drop_witness AFTER DELETE OR UPDATE OF name ON accounts
    FOR EACH ROW EXECUTE FUNCTION drop_witness('account ', 'name');
  CREATE TRIGGER drop_witness AFTER DELETE OR UPDATE OF key ON entries
    FOR EACH ROW EXECUTE FUNCTION drop_witness('key ', 'key');
)";

constexpr const char* openings = "SELECT * FROM accounts WHERE name > $1 ORDER BY name LIMIT $3";
constexpr const char* opening_of_account =
    "SELECT * FROM accounts WHERE name > $1 AND name = $2 LIMIT $3";

// Each takes ($1 after, $2 most, $3 account, $4 process name), and walks indexes in ID order. Given
// `source = $3`, PostgreSQL may walk the primary key instead and filter the whole table. Only one
// index can give a range of pairs in order.
constexpr const char* all_entries = "SELECT * FROM entries WHERE id > $1 ORDER BY id LIMIT $2";
constexpr const char* entries_of_account = R"(
  (SELECT * FROM entries WHERE (source, id) > ($3, $1) AND source <= $3
   ORDER BY source, id LIMIT $2) UNION ALL
  (SELECT * FROM entries WHERE (target, id) > ($3, $1) AND target <= $3 AND source <> $3
   ORDER BY target, id LIMIT $2)
  ORDER BY id LIMIT $2)";
constexpr const char* entries_of_process = R"(
  SELECT * FROM entries WHERE (process_name, id) > ($4, $1) AND process_name <= $4
  ORDER BY process_name, id LIMIT $2)";

// If someone has changed a balance with psql, the commit fails and the next incarnation reads it.
// So it does for a damaged row, which an update would give a new checksum.
constexpr const char* update_balances = R"(
  WITH changed AS (
    UPDATE accounts SET balance = next.after
    FROM unnest($1, $2, $3) AS next (account, before, after)
    WHERE name = next.account AND balance = next.before AND checksum = {} RETURNING 1)
  SELECT kit_require(count(*) = cardinality($1), 'another program has changed a balance')
  FROM changed)";

// The same for those that a batch has only read.
constexpr Number no_account = INT64_MIN;
constexpr const char* check_balances = R"(
  SELECT kit_require(
    bool_and(coalesce((SELECT balance FROM accounts WHERE name = known.name), $3) = known.cents),
    'another program has changed a balance')
  FROM unnest($1, $2) AS known (name, cents))";

constexpr const char* check_misses = R"(
  SELECT kit_require(false, concat('the data is damaged: ', name, ' was stored, but cannot be '
                                   'found; REINDEX the schema, or restore a backup'))
  FROM witnesses WHERE name = ANY ($1))";

Value witness_of_account(std::string_view name) {
  return Value::text(fmt::format("account {}", name));
}
Value witness_of_key(std::string_view key) { return Value::text(fmt::format("key {}", key)); }

/// Rows that are to be written by one statement.
template <std::size_t width>
class Columns {
 public:
  void add(const std::array<Value, width>& row) {
    for (std::size_t column = 0; column < width; ++column) columns_[column].add(row[column]);
  }

  void write(kit::postgres::Database& database, const char* sql) const {
    if (columns_[0].empty()) return;
    std::vector<Value> arguments;
    arguments.reserve(width);
    for (const Array& column : columns_) arguments.push_back(column.value());
    database.write({sql, std::move(arguments)});
  }

 private:
  std::array<Array, width> columns_;
};

/// Balances are kept in memory, and a batch writes each one that it has changed once.
class PostgresBooks final : public Books {
 public:
  explicit PostgresBooks(kit::postgres::Database& database)
      : db_(database), transaction_(database.transaction) {
    db_.check_reads_with([this] { return checks_of_reads(); });
  }

  Result<> open() override {
    const std::string add_checksums = fmt::format(to_format_3, account_checksum, entry_checksum);
    TRY(db_.declare("ledger", postgres_format, schema,
                    {to_format_2, add_checksums.c_str(), to_format_4}));
    for (const Row& row :
         read_entries("id", "SELECT * FROM entries ORDER BY id DESC LIMIT 1", {})) {
      last_id_ = row.number(0);
    }
    for (const Row& row : read_accounts("name, balance", "SELECT * FROM accounts LIMIT $1",
                                        {Value::number(accounts_read_at_start)})) {
      saved_.emplace(row.text(0), row.number(1));
    }
    knows_all_ = saved_.size() < accounts_read_at_start;
    return transaction_.status();
  }

  std::optional<Number> balance(std::string_view account) override {
    const std::string name(account);
    if (const auto found = changed_.find(name); found != changed_.end()) return found->second;
    if (const auto found = saved_.find(name); found != saved_.end()) {
      return recalled_[name] = found->second;
    }
    if (knows_all_) {
      recalled_[name] = no_account;
      missed_.add(witness_of_account(name));
      return std::nullopt;
    }
    const auto rows =
        read_accounts("balance", "SELECT * FROM accounts WHERE name = $1", {Value::text(name)});
    if (!rows.empty()) return saved_[name] = rows[0].number(0);
    missed_.add(witness_of_account(name));
    return std::nullopt;
  }
  void add_account(const Opening& opening) override {
    transaction_.put(
        openings_, std::string(opening.account),
        Opened{opening.cents, std::string(opening.process_name), opening.wall_time, last_id_});
    set_balance(opening.account, opening.cents);
  }
  void set_balance(std::string_view account, Number cents) override {
    transaction_.put(changed_, std::string(account), cents);
  }

  Number append(const Entry& entry) override {
    transaction_.set(last_id_, last_id_ + 1);
    transaction_.push(
        entries_, {Value::number(last_id_), Value::blob(entry.holder.process.bytes()),
                   Value::number(entry.holder.handle.value()), Value::number(entry.sequence),
                   Value::text(entry.process_name), Value::number(entry.wall_time.count()),
                   Value::text(entry.source), Value::text(entry.target), Value::number(entry.cents),
                   Value::text(entry.memo), Value::text(entry.key)});
    if (!entry.key.empty()) {
      transaction_.put(
          keys_, std::string(entry.key),
          Keyed{last_id_, std::string(entry.source), std::string(entry.target), entry.cents});
    }
    return last_id_;
  }

  void find(const Search& search, const Visit& visit) override {
    const char* sql = !search.process_name.empty() ? entries_of_process
                      : !search.account.empty()    ? entries_of_account
                                                   : all_entries;
    Number after = search.after;
    for (Number left = search.most; left > 0; left -= entries_per_query) {
      const auto rows =
          read_entries("*", sql,
                       {Value::number(after), Value::number(std::min(left, entries_per_query)),
                        Value::text(search.account), Value::text(search.process_name)});
      for (const Row& row : rows) {
        after = row.number(0);
        const kit::Holder holder{ProcessId::parse(row.columns[1]).value_or(ProcessId{}),
                                 HandleId(row.number(2))};
        if (!visit(after, {holder, static_cast<std::uint64_t>(row.number(3)), row.text(4),
                           Duration(row.number(5)), row.text(6), row.text(7), row.number(8),
                           row.text(9), row.text(10)})) {
          return;
        }
      }
      if (std::ssize(rows) < entries_per_query) return;
    }
  }

  std::optional<Keyed> find_key(std::string_view key) override {
    if (const auto found = keys_.find(std::string(key)); found != keys_.end()) return found->second;
    const auto rows =
        read_entries("id, source, target, cents",
                     "SELECT * FROM entries WHERE key = $1 AND key <> ''", {Value::text(key)});
    if (rows.empty()) {
      missed_.add(witness_of_key(key));
      return std::nullopt;
    }
    return Keyed{rows[0].number(0), rows[0].text(1), rows[0].text(2), rows[0].number(3)};
  }

  void find_openings(std::string_view last, std::string_view account, Number most,
                     const VisitOpening& visit) override {
    for (const Row& row :
         read_accounts("after_entry, name, opening, process_name, wall_ns",
                       account.empty() ? openings : opening_of_account,
                       {Value::text(last), Value::text(account), Value::number(most)})) {
      visit(row.number(0), {row.text(1), row.number(2), row.text(3), Duration(row.number(4))});
    }
  }

  bool holds_entries_back() const override { return !entries_.empty() || !openings_.empty(); }

  // A commit that fails ends the incarnation, so memory may run ahead of it.
  void flush() override {
    Columns<6> opened;
    Columns<3> updated;
    Columns<1> witnesses;
    for (const auto& [name, cents] : std::exchange(changed_, {})) {
      if (const auto opening = openings_.extract(name)) {
        const Opened& first = opening.mapped();
        witnesses.add({witness_of_account(name)});
        opened.add({Value::text(name), Value::number(first.cents), Value::number(cents),
                    Value::text(first.process_name), Value::number(first.wall_time.count()),
                    Value::number(first.after_entry)});
      } else {
        updated.add({Value::text(name), Value::number(saved_.at(name)), Value::number(cents)});
      }
      saved_[name] = cents;
      recalled_.erase(name);
    }
    opened.write(db_, "INSERT INTO accounts SELECT * FROM unnest($1, $2, $3, $4, $5, $6)");
    static const std::string update = fmt::format(update_balances, account_checksum);
    updated.write(db_, update.c_str());

    Columns<entry_width> appended;
    for (const auto& row : std::exchange(entries_, {})) appended.add(row);
    appended.write(
        db_,
        "INSERT INTO entries SELECT * FROM unnest($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11)");
    for (const auto& [key, keyed] : std::exchange(keys_, {})) witnesses.add({witness_of_key(key)});
    witnesses.write(db_, "INSERT INTO witnesses SELECT unnest($1)");
    if (saved_.size() <= accounts_in_memory_max) return;
    saved_.clear();
    knows_all_ = false;
  }

 private:
  static constexpr std::size_t entry_width = 11;

  struct Opened {
    Number cents = 0;
    std::string process_name;
    Duration wall_time{};
    Number after_entry = 0;
  };

  /// Those columns of the whole rows that `query` gives. A damaged row spoils the transaction.
  std::vector<Row> read_checked(const char* columns, const char* query,
                                std::vector<Value> arguments, const char* checksum,
                                const char* title) {
    std::vector<Row> rows = db_.query(
        {fmt::format("SELECT {}, CASE WHEN checksum = {} THEN '' ELSE {} END FROM ({}) AS found",
                     columns, checksum, title, query),
         std::move(arguments)});
    for (const Row& row : rows) {
      if (row.columns.back().empty()) continue;
      transaction_.checked<void>(fail(kit::external::outage,
                                      "PostgreSQL's data is damaged: {} fails its checksum; put it "
                                      "right with an UPDATE, or restore a backup",
                                      row.columns.back()));
    }
    return rows;
  }
  std::vector<Row> read_accounts(const char* columns, const char* query,
                                 std::vector<Value> arguments) {
    return read_checked(columns, query, std::move(arguments), account_checksum,
                        "concat('account ', name)");
  }
  std::vector<Row> read_entries(const char* columns, const char* query,
                                std::vector<Value> arguments) {
    return read_checked(columns, query, std::move(arguments), entry_checksum,
                        "concat('entry ', id)");
  }

  std::vector<kit::postgres::Statement> checks_of_reads() {
    std::vector<kit::postgres::Statement> checks;
    if (!missed_.empty()) checks.push_back({check_misses, {std::exchange(missed_, {}).value()}});
    if (recalled_.empty()) return checks;
    Array names;
    Array balances;
    for (const auto& [name, cents] : std::exchange(recalled_, {})) {
      names.add(Value::text(name));
      balances.add(Value::number(cents));
    }
    checks.push_back(
        {check_balances, {names.value(), balances.value(), Value::number(no_account)}});
    return checks;
  }

  kit::postgres::Database& db_;
  kit::external::Transaction& transaction_;
  std::unordered_map<std::string, Number> saved_;
  /// An account that is not in memory does not exist.
  bool knows_all_ = false;
  Number last_id_ = 0;

  // The batch under way.
  std::map<std::string, Number> changed_;
  /// What it has taken from memory, even for an operation that was then refused.
  std::map<std::string, Number> recalled_;
  /// The witnesses of the accounts and keys that it has looked for in vain.
  Array missed_;
  std::map<std::string, Opened> openings_;
  std::map<std::string, Keyed> keys_;
  std::vector<std::array<Value, entry_width>> entries_;
};

}  // namespace

std::unique_ptr<Books> make_books(kit::postgres::Database& database) {
  return std::make_unique<PostgresBooks>(database);
}

}  // namespace perdure::servers
