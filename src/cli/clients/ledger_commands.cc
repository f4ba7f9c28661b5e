// ledger open, transfer, balance and entries.

#include <fmt/chrono.h>
#include <fnmatch.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "cli/clients/connection.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "perdure/ops.h"

namespace perdure::cli {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  std::string account;
  std::string target;
  std::string cents = "0";
  std::string memo;
  std::optional<std::string> key;
  std::string process;
  bool json = false;
};

/// Always decimal, where the option parser would read 0100 as octal.
Result<std::int64_t> parse_cents(std::string_view text) {
  std::int64_t cents = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), cents);
  if (error == std::errc{} && end == text.end()) return cents;
  return fail(EINVAL, "'{}' is not a whole number of cents below 2^63; write 12.50 as 1250", text);
}

Result<> open_account(Connection& ledger, const Options& options) {
  const std::int64_t cents = TRY(parse_cents(options.cents));
  TRY(ledger.call(ledger.root(), PERDURE_OP_OPEN_ACCOUNT, {cents}, {options.account}));
  return {};
}

Result<> transfer(Connection& ledger, const Options& options) {
  const std::int64_t cents = TRY(parse_cents(options.cents));
  const calls::Outcome done =
      TRY(options.key ? ledger.call(ledger.root(), PERDURE_OP_TRANSFER_ONCE, {cents},
                                    {options.account, options.target, options.memo, *options.key})
                      : ledger.call(ledger.root(), PERDURE_OP_TRANSFER, {cents},
                                    {options.account, options.target, options.memo}));
  const bool is_repeat = options.key && done.numbers(3) != 0;
  if (options.json) {
    Json shown{{"id", done.numbers(0)},
               {"from_balance", done.numbers(1)},
               {"to_balance", done.numbers(2)}};
    if (options.key) shown["repeated"] = is_repeat;
    print_json(shown);
  } else {
    fmt::print("Entry {}{}: {} now holds {} cents, and {} holds {}.\n", done.numbers(0),
               is_repeat ? " has this key, so nothing moved" : "", options.account, done.numbers(1),
               options.target, done.numbers(2));
  }
  return {};
}

Result<> balance(Connection& ledger, const Options& options) {
  const std::int64_t cents =
      TRY(ledger.call(ledger.root(), PERDURE_OP_BALANCE, {}, {options.account})).numbers(0);
  print_json(options.json ? Json{{"account", options.account}, {"cents", cents}} : Json(cents));
  return {};
}

/// A ledger looks up only a whole name, so a pattern reads all.
std::string_view whole_name(const Options& options) {
  const bool is_pattern = options.process.find_first_of("*?[") != std::string::npos;
  return is_pattern ? std::string_view() : options.process;
}

/// IDs have no gaps, so a few small calls find it.
Result<std::int64_t> last_entry(Connection& ledger) {
  std::int64_t low = 0;
  bool is_rising = true;
  for (std::int64_t step = 1; step > 0; step = is_rising ? step * 2 : step / 2) {
    const bool exists =
        TRY(ledger.call(ledger.root(), PERDURE_OP_ENTRIES, {low + step - 1, 1})).strings(0) != "[]";
    low += exists ? step : 0;
    is_rising = is_rising && exists;
  }
  return low;
}

struct Opening {
  /// The entry that it followed.
  std::int64_t after = 0;
  std::int64_t time_ns = 0;
  /// As the ledger gave it.
  std::string json;
};

/// Latest first.
Result<std::vector<Opening>> read_openings(Connection& ledger, const Options& options) {
  std::vector<Opening> openings;
  for (std::string last;;) {
    const calls::Outcome reply = TRY(ledger.call(ledger.root(), PERDURE_OP_OPENINGS, {},
                                                 {last, options.account, whole_name(options)}));
    last = reply.strings(1);
    if (last.empty()) break;
    for (const Json& opening : Json::parse(reply.strings(0))) {
      openings.push_back({opening["after_id"], opening["time_ns"], opening.dump()});
    }
  }
  std::ranges::stable_sort(openings, {},
                           [](const Opening& one) { return std::pair(one.after, one.time_ns); });
  std::ranges::reverse(openings);
  return openings;
}

/// Those of the attached ledger, in order. An opening has the shape of a transfer, but with no ID
/// and no account that pays.
Result<> read_entries(Connection& ledger, const Options& options,
                      const std::function<void(Json&)>& visit) {
  // No later transfer is listed, since it could lack its accounts' openings.
  const std::int64_t last = TRY(last_entry(ledger));
  std::vector<Opening> openings = TRY(read_openings(ledger, options));
  const auto visit_openings_before = [&](std::int64_t id) {
    for (; !openings.empty() && openings.back().after < id; openings.pop_back()) {
      Json entry{{"id", nullptr}, {"from", nullptr}};
      entry.update(Json::parse(openings.back().json));
      entry["memo"] = "opening balance";
      visit(entry);
    }
  };
  for (std::int64_t after = 0; after < last;) {
    Json page = Json::parse(TRY(ledger.call(ledger.root(), PERDURE_OP_ENTRIES, {after, 0},
                                            {options.account, whole_name(options)}))
                                .strings(0));
    if (page.empty()) break;
    for (Json& entry : page) {
      after = entry["id"];
      if (after > last) break;
      visit_openings_before(after);
      visit(entry);
    }
  }
  visit_openings_before(INT64_MAX);
  return {};
}

Row entry_row(const Json& entry) {
  const std::time_t seconds = entry["time_ns"].get<std::int64_t>() / std::nano::den;
  const bool is_opening = entry["id"].is_null();
  const std::string process = entry["process"];
  // The memo stays quoted, so that no text in it can pass for another entry.
  return {is_opening ? "-" : entry["id"].dump(),
          seconds == 0 ? "-" : fmt::format("{:%F %T}", fmt::gmtime(seconds)),
          is_opening ? "-" : entry["from"].get<std::string>(),
          entry["to"],
          entry["cents"].dump(),
          process.empty() ? "-" : process,
          is_opening ? entry["memo"].get<std::string>() : entry["memo"].dump()};
}

Result<> list_entries(Connection& ledger, const Options& options) {
  const std::size_t ledgers = ledger.peers().size();
  Table table;
  const auto add_row = [&](const std::string& server, Row row) {
    if (ledgers > 1) row.insert(row.begin(), server);
    table.add(std::move(row));
  };
  add_row("LEDGER", {"ID", "TIME (UTC)", "FROM", "TO", "CENTS", "PROCESS", "MEMO"});
  constexpr std::string_view json_start = R"({"entries":[)";
  bool is_first = true;
  for (std::size_t i = 0; i < ledgers; ++i) {
    const std::string server = ledger.peers()[i];
    if (i > 0) TRY(ledger.attach(server, site::Kind::ledger));
    TRY(read_entries(ledger, options, [&](Json& entry) {
      const std::string process = entry["process"];
      if (whole_name(options) != options.process &&
          ::fnmatch(options.process.c_str(), process.c_str(), 0) != 0) {
        return;
      }
      if (!options.json) return add_row(server, entry_row(entry));
      entry["server"] = server;
      fmt::print("{}{}", std::exchange(is_first, false) ? json_start : ",", json_text(entry));
    }));
  }
  if (options.json) {
    fmt::print("{}]}}\n", is_first ? json_start : "");
  } else {
    table.flush();
  }
  return {};
}

}  // namespace

void add_ledger_commands(CLI::App& app) {
  CLI::App& group = add_group(app, {"ledger", "Open accounts, move money and audit a ledger",
                                    "perdure ledger entries --process plan-7"});
  const auto options = std::make_shared<Options>();
  // An audit of a process must not miss what it did on another ledger.
  const auto means_all = [options] { return !options->process.empty(); };
  const auto add = [&](const Help& help, auto action) -> CLI::App& {
    return add_client_command(
        group, site::Kind::ledger, help,
        [=](Connection& ledger) { return action(ledger, *options); }, means_all);
  };

  CLI::App& open =
      add({"open", "Open an account", "perdure ledger open customer 500000"}, open_account);
  open.add_option("account", options->account, "The account's name")->required();
  open.add_option("cents", options->cents, "The opening balance in cents. Default: 0");

  CLI::App& move = add({"transfer", "Move money from one account to another",
                        "perdure ledger transfer customer carrier 1250 --memo 'route 7'"},
                       transfer);
  move.add_option("from", options->account, "The account that pays")->required();
  move.add_option("to", options->target, "The account that is paid")->required();
  move.add_option("cents", options->cents, "How much")->required();
  move.add_option("--memo", options->memo, "Text to keep with the entry");
  move.add_option(
      "--key", options->key,
      "An idempotency key. No money moves if this ledger already has a transfer with this key");
  move.add_flag("--json", options->json, "Print the entry's ID and both balances as JSON");

  CLI::App& show =
      add({"balance", "Print an account's balance in cents", "perdure ledger balance carrier"},
          balance);
  show.add_option("account", options->account, "The account's name")->required();
  show.add_flag("--json", options->json, "Print JSON");

  CLI::App& list =
      add({"entries",
           "List opening balances and transfers, oldest first, with the process that made each",
           "perdure ledger entries --process plan-7"},
          list_entries);
  list.add_option("--account", options->account, "Only entries to or from this account");
  list.add_option("--process", options->process,
                  "Only entries that this process made, on every ledger unless --server is given. "
                  "Patterns are allowed");
  list.add_flag("--json", options->json, "Print JSON");
}

}  // namespace perdure::cli
