// One bit of a stopped ledger's database flips. It must give the true answer, or none.

#include <cstring>

#include "kit/sqlite/database.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

constexpr std::int64_t wealth = 0x41'42'43'44'45;

struct LedgerRot : LedgerTest {
  LedgerRot() {
    life.call(root, make_operation(PERDURE_OP_OPEN_ACCOUNT, {wealth + 7}, {"customer"}));
    EXPECT_THAT(life.call(root, payment), Succeeds());
    life.settle(root);
    ledger.restart();
    ledger.stop();
  }

  /// Flips a bit of each place that holds `bytes` in turn, and asks.
  void expect_no_wrong_answer(std::string_view bytes, const calls::Operation& question) {
    const Path file = ledger.folder / "server.db";
    ledger.restart();
    const std::string truth = life.call(root, question).SerializeAsString();
    // A question may add to the audit table.
    const std::size_t end = std::filesystem::file_size(file);
    int stops = 0;
    for (std::size_t at = 0;; ++at) {
      ledger.stop();
      at = read_file(file).value().find(bytes, at);
      if (at >= end) break;
      flip(file, at);
      ledger.restart();
      const CallId call = life.start(root, question);
      world.run_for(10s);
      if (!life.answered(call)) {
        ASSERT_TRUE(ledger.fatal);
        EXPECT_THAT(ledger.fatal->message, HasSubstr("is damaged"));
        ++stops;
        ledger.stop();
        flip(file, at);
        ledger.restart();
        EXPECT_EQ(life.wait(call).SerializeAsString(), truth);
        continue;
      }
      EXPECT_EQ(life.wait(call).SerializeAsString(), truth);
      ledger.stop();
      if (read_file(file).value()[at] == (bytes[0] ^ 0x10)) flip(file, at);
    }
    EXPECT_GT(stops, 0);
  }

  static void flip(const Path& file, std::size_t at) { flip_under_seal(file, at, 0x10); }

  const calls::Operation payment =
      make_operation(PERDURE_OP_TRANSFER_ONCE, {7}, {"customer", "b", "for the tour", "invoice-9"});
};

TEST_F(LedgerRot, ABitThatFlipsOnTheDiskChangesNoAnswerAndStopsNothing) {
  const Path file = ledger.folder / "server.db";
  for (const auto& [text, question] :
       {std::pair("ABCDE", balance("customer")), std::pair("customer", balance("customer")),
        std::pair("for the tour", make_operation(PERDURE_OP_ENTRIES, {0, 10})),
        std::pair("invoice-9", payment)}) {
    ledger.restart();
    const std::string truth = life.call(root, question).SerializeAsString();
    ledger.stop();
    const std::string sound = read_file(file).value();
    for (std::size_t at = 0; (at = sound.find(text, at)) != std::string::npos; ++at) {
      std::string bytes = read_file(file).value();
      if (bytes.compare(at, std::strlen(text), text) != 0) continue;
      bytes[at] ^= 0x10;
      ASSERT_TRUE(replace_file(file, bytes));
      ledger.restart();
      EXPECT_EQ(life.call(root, question).SerializeAsString(), truth);
      ledger.stop();
      // A page that has not been written since still has it.
      if (std::string now = read_file(file).value(); now[at] == bytes[at]) {
        now[at] ^= 0x10;
        ASSERT_TRUE(replace_file(file, now));
      }
    }
  }
}

TEST_F(LedgerRot, InABalance) { expect_no_wrong_answer("ABCDE", balance("customer")); }

TEST_F(LedgerRot, InTheNameOfAnAccount) { expect_no_wrong_answer("customer", balance("customer")); }

TEST_F(LedgerRot, InAnEntry) {
  expect_no_wrong_answer("for the tour", make_operation(PERDURE_OP_ENTRIES, {0, 10}));
}

TEST_F(LedgerRot, InThePagesCountOfRows) {
  using kit::sqlite::Database;
  const Path file = ledger.folder / "server.db";
  const auto start = Database::open(file, Database::Mode::read_only)
                         .value()
                         ->value<std::size_t>(
                             "SELECT (rootpage - 1) * page_size FROM sqlite_master, "
                             "pragma_page_size WHERE name = 'entries_by_key'");
  std::string bytes = read_file(file).value();
  ASSERT_EQ(std::exchange(bytes.at(start.value() + 4), 0), 1);
  bytes.at(start.value() + 100) ^= 1;  // One bit alone would be put right.
  ASSERT_TRUE(replace_file(file, bytes));

  const auto started = ledger.try_start();

  ASSERT_FALSE(started);
  EXPECT_THAT(started.error().message, HasSubstr("is damaged"));
}

TEST_F(LedgerRot, InAKey) { expect_no_wrong_answer("invoice-9", payment); }

}  // namespace
}  // namespace perdure::testing
