// A bit flips in the files of a server's database, which does not notice.

#include <fstream>

#include "tests/databases/support.h"

namespace perdure::testing {
namespace {

struct DamagedPostgres : Served {
  DamagedPostgres() : Served(Kind::postgres) {}

  /// In each copy of this number in the table's file.
  void flip_a_bit(const std::string& table, std::int64_t number) {
    database.sql("CHECKPOINT");
    const Path file =
        database.data() /
        database.sql(fmt::format("SELECT pg_relation_filepath('subject.{}')", table)).at(0).text(0);
    database.kill();
    std::string bytes = must(read_file(file));
    const std::string_view stored(reinterpret_cast<const char*>(&number), sizeof number);
    ASSERT_TRUE(bytes.contains(stored));
    while (bytes.contains(stored)) bytes[bytes.find(stored)] ^= 1;
    std::ofstream(file) << bytes;
    database.start();
  }
};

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
