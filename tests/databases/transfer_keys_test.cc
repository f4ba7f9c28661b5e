// Transfers' keys and opening balances, in SQLite and in PostgreSQL.

#include <nlohmann/json.hpp>

#include "kit/sqlite/open.h"
#include "tests/databases/support.h"

namespace perdure::testing {
namespace {

using ::testing::ElementsAre;

calls::Operation once(std::string_view key, std::int64_t cents, std::string_view to = "b") {
  return make_operation(PERDURE_OP_TRANSFER_ONCE, {cents}, {"a", to, "memo", key});
}

class Books : public ::testing::TestWithParam<bool> {
 protected:
  Books() {
    if (GetParam()) postgres.emplace(Kind::postgres);
    must(server.restart());
    one = must(server.attach({1, 1}));
    other = must(server.attach({1, 2}));
    open("a", 100);
    open("b", 0);
  }

  void open(std::string_view account, std::int64_t cents) {
    must(server.call(one, make_operation(PERDURE_OP_OPEN_ACCOUNT, {cents}, {account})));
  }
  calls::Outcome ask(calls::Operation operation) {
    return must(server.ask(other, std::move(operation))).outcome();
  }
  nlohmann::json list(std::uint32_t code, std::initializer_list<std::string_view> strings = {}) {
    return nlohmann::json::parse(ask(make_operation(code, {}, strings)).strings(0));
  }

  ScratchFolder folder;
  std::optional<ScratchDatabase> postgres;
  Driver server{[this] {
    return postgres ? postgres->new_data("ledger-0")() : servers::open_ledger(folder.path());
  }};
  Handle one;
  Handle other;
};

INSTANTIATE_TEST_SUITE_P(, Books, ::testing::Bool(),
                         [](const auto& is) { return is.param ? "Postgres" : "Sqlite"; });

TEST_P(Books, AKeyMovesMoneyOnceInABatchAndAfterARestart) {
  const std::string key("a\0\xff", 3);
  const auto answers = must(server.send({one.call(once(key, 30)), other.call(once(key, 30))}));
  EXPECT_THAT(answers[0].outcome().numbers(), ElementsAre(1, 70, 30, 0));
  EXPECT_THAT(answers[1].outcome().numbers(), ElementsAre(1, 70, 30, 1));
  EXPECT_THAT(ask(once("a", 70)).numbers(), ElementsAre(2, 0, 100, 0));

  must(server.restart());

  EXPECT_THAT(ask(once(key, 30)).numbers(), ElementsAre(1, 0, 100, 1));
  EXPECT_EQ(list(PERDURE_OP_ENTRIES).at(1)["key"], "a");
}

TEST_P(Books, AKeyIsForOneTransferAndARefusalLeavesItUnused) {
  EXPECT_EQ(ask(once("k", 101)).error(), EDQUOT);
  EXPECT_EQ(ask(once("k", 1, "nobody")).error(), ENOENT);
  EXPECT_THAT(ask(once("k", 10)).numbers(), ElementsAre(1, 90, 10, 0));

  EXPECT_EQ(ask(once("k", 11)).error(), EEXIST);
  EXPECT_EQ(ask(once("k", 10, "a")).error(), EEXIST);
  EXPECT_EQ(ask(once("", 10)).error(), EINVAL);
  EXPECT_EQ(ask(once(std::string(256, 'k'), 10)).error(), EINVAL);
}

TEST_P(Books, DataInFormatOneIsKeptWholeAndGainsItsOpenings) {
  ask(transfer(40));
  server.stop();
  constexpr const char* to_format_1 = R"(
    UPDATE versions SET version = 1 WHERE owner = 'ledger'; DROP INDEX entries_by_key;
    ALTER TABLE accounts DROP checksum; ALTER TABLE entries DROP checksum;
    ALTER TABLE entries DROP key; ALTER TABLE accounts DROP process_name;
    ALTER TABLE accounts DROP wall_ns; ALTER TABLE accounts DROP after_entry;)";
  if (postgres) {
    postgres->sql("DROP FUNCTION ledger_0.drop_witness CASCADE");
    postgres->sql("DROP TABLE ledger_0.witnesses");
    postgres->sql(fmt::format("DO $$ BEGIN SET search_path = ledger_0; {} END $$", to_format_1));
  } else {
    using kit::sqlite::Database;
    const auto database =
        must(Database::open(kit::sqlite::database_file(folder.path()), Database::Mode::read_write));
    database->script(to_format_1);
    database->script("ALTER TABLE accounts DROP opening_checksum");
    must(database->status());
  }

  must(server.restart());
  EXPECT_THAT(ask(once("k", 10)).numbers(), ElementsAre(2, 50, 50, 0));
  open("c", 7);
  must(server.restart());

  EXPECT_EQ(list(PERDURE_OP_ENTRIES).at(0)["cents"], 40);
  const nlohmann::json openings = nlohmann::json::parse(R"([
    {"after_id": 0, "to": "a", "cents": 100, "time_ns": 0, "process": ""},
    {"after_id": 2, "to": "c", "cents": 7, "time_ns": 3600000000000, "process": "process-1"}])");
  EXPECT_EQ(list(PERDURE_OP_OPENINGS), openings);
  EXPECT_THAT(list(PERDURE_OP_OPENINGS, {"a"}), ElementsAre(openings[1]));
  EXPECT_THAT(list(PERDURE_OP_OPENINGS, {"", "a"}), ElementsAre(openings[0]));
  EXPECT_THAT(list(PERDURE_OP_OPENINGS, {"", "", "process-1"}), ElementsAre(openings[1]));
}

}  // namespace
}  // namespace perdure::testing
