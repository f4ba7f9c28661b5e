#include <nlohmann/json.hpp>

#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

struct Ledger : LedgerTest {
  Outcome move(std::int64_t cents, std::string_view from, std::string_view to,
               std::string_view memo = {}) {
    return life.call(root, make_operation(PERDURE_OP_TRANSFER, {cents}, {from, to, memo}));
  }
  Outcome open(std::string_view account, std::int64_t cents) {
    return life.call(root, make_operation(PERDURE_OP_OPEN_ACCOUNT, {cents}, {account}));
  }
  nlohmann::json entries(std::int64_t after, std::int64_t most, std::string_view account = {},
                         std::string_view process = {}) {
    return nlohmann::json::parse(
        life.call(root, make_operation(PERDURE_OP_ENTRIES, {after, most}, {account, process}))
            .strings(0));
  }
  static std::vector<int> ids(const nlohmann::json& entries) {
    std::vector<int> found;
    for (const auto& entry : entries) found.push_back(entry["id"]);
    return found;
  }
};

TEST_F(Ledger, EntriesGiveInHexWhatIsNotText) {
  life.call(root, make_operation(PERDURE_OP_TRANSFER_ONCE, {1}, {"a", "b", "M\xc3\xbc", "M\xfc"}));

  const auto entry =
      nlohmann::json::parse(life.call(root, make_operation(PERDURE_OP_ENTRIES)).strings(0)).at(0);

  EXPECT_EQ(entry.value("key_hex", ""), "4dfc");
  EXPECT_FALSE(entry.contains("memo_hex"));
}

TEST_F(Ledger, RefusalsNameTheirCauseAndMoveNothing) {
  open("rich", INT64_MAX);

  EXPECT_THAT(open("a", 5), FailsWith(EEXIST));
  EXPECT_THAT(open("", 5), FailsWith(EINVAL));
  EXPECT_THAT(open("debtor", -5), FailsWith(EINVAL));
  EXPECT_THAT(move(0, "a", "b"), FailsWith(EINVAL));
  EXPECT_THAT(move(101, "a", "b"), FailsWith(EDQUOT));
  EXPECT_THAT(move(1, "a", "rich"), FailsWith(EOVERFLOW));
  EXPECT_THAT(move(1, "a", "nobody").message(), HasSubstr("'nobody'"));
  EXPECT_EQ(balance_on_disk("a"), 100);
}

TEST_F(Ledger, FailedTransferUndoesOnlyItselfInItsBatch) {
  life.start(root, transfer(10));
  const CallId half_done =
      life.start(root, make_operation(PERDURE_OP_TRANSFER, {50}, {"a", "nobody"}));
  const CallId last = life.start(root, transfer(5));

  EXPECT_THAT(life.wait(half_done), FailsWith(ENOENT));
  EXPECT_THAT(life.wait(last), HasNumbers(2, 85, 15));
}

TEST_F(Ledger, TransferToTheSameAccountMakesNoMoney) {
  EXPECT_THAT(move(40, "a", "a"), HasNumbers(1, 100, 100));
}

TEST_F(Ledger, EntryKeepsItsRequestProcessAndMemoAfterTheRecordsAreFreed) {
  move(7, "a", "b", "route \"7\" \xff");
  life.settle(root);
  move(1, "a", "b");
  ledger.restart();

  const auto entry = entries(0, 1).at(0);

  EXPECT_EQ(entry["request"], life.caller.process.hex() + "/1/3");
  EXPECT_EQ(entry["process"], life.caller.name);
  EXPECT_EQ(entry["memo"], "route \"7\" \uFFFD");
  EXPECT_EQ(entry["cents"], 7);
}

TEST_F(Ledger, EntriesAreFilteredAndPaged) {
  open("c", 10);
  move(1, "a", "b");
  move(1, "c", "a");
  Life other(node);
  Handle others_root = other.attach(ledger.name);
  other.call(others_root, transfer(1));
  move(1, "b", "c");

  EXPECT_THAT(ids(entries(1, 2)), ElementsAre(2, 3));
  EXPECT_THAT(ids(entries(0, 10, "c")), ElementsAre(2, 4));
  EXPECT_THAT(ids(entries(0, 10, "", other.caller.name)), ElementsAre(3));
  EXPECT_THAT(ids(entries(0, 10, "b", life.caller.name)), ElementsAre(1, 4));
}

TEST_F(Ledger, EntriesThatDoNotFitInOneReplyComeInTheNext) {
  for (int count = 0; count < 20; ++count) move(1, "a", "b", std::string(64 << 10, 'm'));

  const auto first = ids(entries(0, 100));

  ASSERT_LT(first.size(), 20);
  EXPECT_EQ(first.size() + entries(first.back(), 100).size(), 20);
}

}  // namespace
}  // namespace perdure::testing
