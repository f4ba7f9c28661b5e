#include "servers/ledger/ledger.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "kit/sqlite/open.h"

namespace perdure::servers {
namespace {

using kit::Call;
using kit::Outcome;
using kit::success;

constexpr kit::Object root{.id = 1};
constexpr std::size_t account_bytes_max = 255;
constexpr std::size_t memo_bytes_max = 64 << 10;
constexpr std::int64_t entries_per_call_max = 1000;

constexpr const char* schema = R"(
  CREATE TABLE accounts (name TEXT PRIMARY KEY, opening INT, balance INT) WITHOUT ROWID;
  CREATE TABLE entries (
    id INTEGER PRIMARY KEY, process BLOB, handle INT, sequence INT, process_name TEXT, wall_ns INT,
    source TEXT, target TEXT, cents INT, memo TEXT);
  CREATE INDEX entries_by_source ON entries (source);
  CREATE INDEX entries_by_target ON entries (target);
  CREATE INDEX entries_by_process ON entries (process_name);
)";

// Each takes (?1 after, ?2 most, ?3 account, ?4 process name), and walks indexes in ID order.
constexpr std::string_view all_entries =
    "SELECT id FROM entries WHERE id > ?1 AND ?3 = ?4 ORDER BY id LIMIT ?2";
constexpr std::string_view entries_of_account =
    "SELECT id FROM entries WHERE source = ?3 AND id > ?1 AND ?4 = '' UNION "
    "SELECT id FROM entries WHERE target = ?3 AND id > ?1 ORDER BY id LIMIT ?2";
constexpr std::string_view entries_of_process =
    "SELECT id FROM entries WHERE process_name = ?4 AND id > ?1 AND ?3 IN ('', source, target) "
    "ORDER BY id LIMIT ?2";

class Ledger final : public kit::Service {
 public:
  explicit Ledger(kit::sqlite::Database& database) : db_(database) {}

  Result<> start(kit::Context&) override { return db_.declare("ledger", 1, schema); }

  Result<kit::Object> attach(kit::Context&, std::string_view folder) override {
    if (!folder.empty()) return fail(ENOTDIR, "a ledger has no folders");
    return root;
  }

  Result<Outcome> perform(const Call& call) override {
    switch (call.code()) {
      case PERDURE_OP_OPEN_ACCOUNT:
        return open_account(call.string(0), call.number(0));
      case PERDURE_OP_TRANSFER:
        return transfer(call);
      case PERDURE_OP_BALANCE:
        return success({TRY(balance_of(call.string(0)))});
      case PERDURE_OP_ENTRIES:
        return entries(call.number(0), call.number(1), call.string(0), call.string(1));
      default:
        return kit::unsupported(call);
    }
  }

 private:
  Result<Outcome> open_account(std::string_view account, std::int64_t cents) {
    if (account.empty() || account.size() > account_bytes_max) {
      return fail(EINVAL, "an account's name holds 1 to {} bytes", account_bytes_max);
    }
    if (cents < 0) return fail(EINVAL, "an opening balance cannot be negative");
    if (db_.run("INSERT OR IGNORE INTO accounts VALUES (?1, ?2, ?2)", account, cents) == 0) {
      return fail(EEXIST, "account '{}' is already open", account);
    }
    return success();
  }

  Result<std::int64_t> balance_of(std::string_view account) {
    const auto cents =
        db_.value<std::int64_t>("SELECT balance FROM accounts WHERE name = ?", account);
    if (!cents)
      return fail(ENOENT, "no account is named '{}'", account.substr(0, account_bytes_max));
    return *cents;
  }

  Result<std::int64_t> add(std::string_view account, std::int64_t cents) {
    const std::int64_t before = TRY(balance_of(account));
    std::int64_t after = 0;
    if (__builtin_add_overflow(before, cents, &after)) {
      return fail(EOVERFLOW, "the balance of '{}' would not fit in 63 bits", account);
    }
    if (after < 0) return fail(EDQUOT, "account '{}' holds only {} cents", account, before);
    db_.run("UPDATE accounts SET balance = ? WHERE name = ?", after, account);
    return after;
  }

  Result<Outcome> transfer(const Call& call) {
    const std::int64_t cents = call.number(0);
    const std::string_view source = call.string(0);
    const std::string_view target = call.string(1);
    const std::string_view memo = call.string(2);
    if (cents <= 0) return fail(EINVAL, "a transfer moves at least one cent");
    if (memo.size() > memo_bytes_max) {
      return fail(EMSGSIZE, "a memo holds at most {} bytes", memo_bytes_max);
    }
    const std::int64_t left = TRY(add(source, -cents));
    const std::int64_t reached = TRY(add(target, cents));
    db_.run("INSERT INTO entries VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?)", call.holder.process,
            call.holder.handle, call.sequence, call.process_name, call.context.wall_time().count(),
            source, target, cents, memo);
    return success({db_.last_row_id(), source == target ? reached : left, reached});
  }

  /// Gives fewer than `most` if they would not fit in one reply, but never none while more follow.
  Result<Outcome> entries(std::int64_t after, std::int64_t most, std::string_view account,
                          std::string_view process) {
    const std::string_view query = !process.empty()   ? entries_of_process
                                   : !account.empty() ? entries_of_account
                                                      : all_entries;
    most = most <= 0 ? entries_per_call_max : std::min(most, entries_per_call_max);
    std::string array = "[";
    for (const auto& [id] : db_.rows<std::int64_t>(query, after, most, account, process)) {
      const std::string entry = describe(id);
      if (array.size() + entry.size() + 2 > PERDURE_BYTES_MAX) break;
      array += array.size() > 1 ? "," + entry : entry;
    }
    return success({}, {array + "]"});
  }

  std::string describe(std::int64_t id) {
    using Text = std::string_view;
    using Number = std::int64_t;
    nlohmann::ordered_json entry;
    db_.each<ProcessId, Number, Number, Text, Number, Text, Text, Number, Text>(
        "SELECT process, handle, sequence, process_name, wall_ns, source, target, cents, memo "
        "FROM entries WHERE id = ?",
        [&](ProcessId process, Number handle, Number sequence, Text name, Number wall_ns,
            Text source, Text target, Number cents, Text memo) {
          entry = {{"id", id},
                   {"from", source},
                   {"to", target},
                   {"cents", cents},
                   {"memo", memo},
                   {"time_ns", wall_ns},
                   {"process", name},
                   {"request", fmt::format("{}/{}/{}", process.hex(), handle, sequence)}};
        },
        id);
    return entry.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }

  kit::sqlite::Database& db_;
};

}  // namespace

Result<kit::Program> open_ledger(const Path& folder) {
  return kit::sqlite::open_program(folder, "ledger", [](kit::sqlite::Database& database) {
    return std::make_unique<Ledger>(database);
  });
}

}  // namespace perdure::servers
