// A bit flips in the files of a server's database, which does not notice.

#include <fstream>

#include "tests/databases/support.h"

namespace perdure::testing {
namespace {

struct DamagedPostgres : Served {
  DamagedPostgres() : Served(Kind::postgres) {}

  static calls::Operation pay_once() {
    return make_operation(PERDURE_OP_TRANSFER_ONCE, {5}, {"a", "b", "memo", "invoice-7"});
  }
  void damage(const std::string& relation, const std::function<void(std::string&)>& change) {
    database.sql("CHECKPOINT");
    const Path file =
        database.data() /
        database.sql(fmt::format("SELECT pg_relation_filepath('subject.{}')", relation))
            .at(0)
            .text(0);
    database.kill();
    std::string bytes = must(read_file(file));
    change(bytes);
    std::ofstream(file) << bytes;
    database.start();
  }
  /// In each copy of these bytes in the relation's file.
  void flip_a_bit(const std::string& relation, std::string_view stored) {
    damage(relation, [&](std::string& bytes) {
      ASSERT_TRUE(bytes.contains(stored));
      while (bytes.contains(stored)) bytes[bytes.find(stored)] ^= 1;
    });
  }
  void flip_a_bit(const std::string& table, std::int64_t number) {
    flip_a_bit(table, {reinterpret_cast<const char*>(&number), sizeof number});
  }
  /// It shortens the first page's list of rows to nothing.
  void hide_rows(const std::string& table) {
    constexpr std::size_t pd_lower_at = 12;
    constexpr char header_bytes = 24;
    damage(table, [](std::string& bytes) { bytes.replace(pd_lower_at, 2, {header_bytes, '\0'}); });
  }
};

TEST_F(DamagedPostgres, AKeyThatItsIndexHidesMovesNoMoneyAgain) {
  must(server.call(handle, pay_once()));
  flip_a_bit("entries_by_key", "invoice-7");
  must(server.restart());

  const calls::Call again = handle.call(pay_once());
  EXPECT_THAT(complaint(server.send({again})), HasSubstr("key invoice-7 was stored"));

  database.sql("REINDEX SCHEMA subject");
  must(server.restart());
  must(server.send({again}));
  EXPECT_EQ(count(), 5);
}

TEST_F(DamagedPostgres, NorDoesOneOfAnOlderFormatWhoseRowIsHidden) {
  must(server.call(handle, pay_once()));
  server.stop();
  database.sql("DROP FUNCTION subject.drop_witness CASCADE");
  database.sql("DROP TABLE subject.witnesses");
  database.sql("UPDATE subject.versions SET version = 3 WHERE owner = 'ledger'");
  must(server.restart());
  hide_rows("entries");
  must(server.restart());

  EXPECT_THAT(complaint(server.call(handle, pay_once())), HasSubstr("key invoice-7 was stored"));
}

TEST_F(DamagedPostgres, AHiddenAccountIsNotSaidToBeMissing) {
  hide_rows("accounts");
  must(server.restart());

  EXPECT_THAT(complaint(server.call(handle, subject.count)), HasSubstr("account b was stored"));
}

TEST_F(DamagedPostgres, WhatIsDeletedByHandIsNoDamage) {
  must(server.call(handle, pay_once()));
  database.sql("DELETE FROM subject.entries");
  must(server.restart());
  must(server.call(handle, pay_once()));

  database.sql("DELETE FROM subject.accounts");
  must(server.restart());
  EXPECT_EQ(must(server.ask(handle, subject.count)).outcome().error(), ENOENT);
}

TEST_F(DamagedPostgres, ABalanceIsNotServedUntilItHasBeenPutRight) {
  must(server.call(handle, transfer(777)));
  flip_a_bit("accounts", 777);

  EXPECT_THAT(complaint(server.restart()), HasSubstr("account b fails its checksum"));

  database.sql("UPDATE subject.accounts SET balance = 777 WHERE name = 'b'");
  must(server.restart());
  EXPECT_EQ(count(), 777);
}

TEST_F(DamagedPostgres, NorIsAnEntry) {
  must(server.call(handle, transfer(777)));
  must(server.call(handle, transfer(1)));
  flip_a_bit("entries", 777);
  must(server.restart());

  EXPECT_THAT(complaint(server.call(handle, make_operation(PERDURE_OP_ENTRIES, {0, 0}))),
              HasSubstr("entry 1 fails its checksum"));
}

struct DamagedRedis : Served {
  DamagedRedis() : Served(Kind::redis) {
    must(server.call(handle, subject.write(100)));
    must(server.call(handle, subject.write(200)));
  }
};

TEST_F(DamagedRedis, AMessageIsSetAsideAndTheRestGoOn) {
  database.command({"HSET", "perdure:{subject}:messages:2", "1", "900"});
  must(server.restart());

  EXPECT_EQ(must(server.call(handle, make_operation(PERDURE_OP_TAKE))).strings(0), "200");
  EXPECT_THAT(must(server.call(handle, subject.count)).numbers(), ::testing::ElementsAre(0, 1));
}

TEST_F(DamagedRedis, AFieldOfAnOldReleaseGetsItsSumAtTheNextStart) {
  database.command({"HDEL", "perdure:{subject}:sums-messages:2", "1"});
  must(server.restart());
  database.command({"HSET", "perdure:{subject}:messages:2", "1", "900"});
  must(server.restart());

  EXPECT_EQ(must(server.call(handle, make_operation(PERDURE_OP_TAKE))).strings(0), "200");
}

TEST_F(DamagedRedis, ATakenMessageWhoseIdHasChangedIsNotDeliveredAgain) {
  must(server.call(handle, make_operation(PERDURE_OP_TAKE)));
  const char* taken = "perdure:{subject}:taken";
  database.command({"HSET", taken, "9", database.command({"HGET", taken, "1"}).at(0).value()});
  database.command({"HDEL", taken, "1"});

  EXPECT_THAT(complaint(server.restart()), HasSubstr("fails its checksum"));
}

}  // namespace
}  // namespace perdure::testing
