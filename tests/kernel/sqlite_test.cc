// SQLite on a mount: its WAL index, and the records of its logs.

#include <gmock/gmock.h>

#include "perdure/ops.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

std::vector<std::string> in_mode(const std::string& mode, const std::string& rest) {
  return {"/usr/bin/python3", "-Suc",
          R"py(
import os, sqlite3, sys
def connect(): return sqlite3.connect("db", isolation_level=None, timeout=0)
def insert(db): db.execute("INSERT INTO t VALUES (zeroblob(3000))")
def count(db): return db.execute("SELECT count(*) FROM t").fetchall()
db = connect()
print(db.execute("PRAGMA journal_mode = )py" +
              mode + R"py(").fetchall())
db.execute("CREATE TABLE t (x);")
)py" + rest};
}

TEST(SqliteWal, ConnectionsAndChildrenOfOneImageShareADatabaseThroughCrashes) {
  const auto command = in_mode("wal", R"py(
reader = connect()
insert(db), reader.execute("BEGIN"), count(reader), insert(db)
print(count(reader), count(db))
db.execute("BEGIN IMMEDIATE")
try: insert(other := connect())
except sqlite3.Error as error: print(error)
db.commit(), reader.commit()
os.system("sqlite3 db 'INSERT INTO t SELECT * FROM t'")
print(count(reader), db.execute("PRAGMA wal_checkpoint").fetchall())
other.close(), reader.close(), db.close()
print(os.listdir(), count(connect()), connect().execute("PRAGMA integrity_check").fetchall())
)py");
  const Outcome native = run_natively(command);
  ASSERT_THAT(native.output, ::testing::EndsWith("['db'] [(4,)] [('ok',)]\n"));
  testing::Run run(command);
  run.crash_every = 19;

  EXPECT_EQ(run.finish(), native) << run.stream(outside::standard_error);
  EXPECT_THAT(run.outside.reports, ::testing::IsEmpty());
}

// Without powersafe overwrite, SQLite syncs at a sector's end, wherever in a frame that is.
TEST(SqliteWal, AFrameThatIsSplitAroundASyncIsWrittenWhole) {
  testing::Run run(in_mode("delete", R"py(
db.executescript("PRAGMA page_size = 512; VACUUM; PRAGMA journal_mode = WAL")
writer = sqlite3.connect("file:db?psow=0", uri=True, isolation_level=None)
for turn in range(60):
    writer.execute("REPLACE INTO t (rowid, x) VALUES (1, ?)", [turn])
    assert db.execute("SELECT x FROM t").fetchall() == [(turn,)]
)py"));

  EXPECT_EQ(run.finish().status, 0) << run.stream(outside::standard_error);
}

/// It writes what looks like the start of a record, to a file that is named like a journal.
std::vector<std::string> clerk(const std::string& rest) {
  return in_mode("wal", R"py(
import time
fd = os.open("orders-journal", os.O_RDWR | os.O_CREAT)
os.pwrite(fd, b"order 1;", 0), os.pwrite(fd, b"sum!", 8)
)py" + rest);
}

TEST(SqliteWal, AWriteBesideItIsStoredOnceItHasReturned) {
  testing::Run run(clerk("os._exit(0)"));

  ASSERT_EQ(run.finish().status, 0);
  EXPECT_EQ(read_file(run.folder.path() / "orders-journal"), "order 1;sum!");
}

TEST(SqliteWal, AChildDoesNotRepeatItsDeadParentsWrite) {
  testing::Run run(clerk(R"py(
ended, alive = os.pipe()
if os.fork(): os._exit(0)
os.close(alive), os.read(ended, 1)
os.pwrite(os.open("orders-journal", os.O_WRONLY), b"new!", 8)
os.close(fd)
os._exit(0))py"));

  ASSERT_EQ(run.finish().status, 0);
  EXPECT_EQ(read_file(run.folder.path() / "orders-journal"), "order 1;new!");
}

TEST(SqliteWal, AConvertedProcessSendsThePieceThatItHeld) {
  testing::Run run(clerk("time.sleep(1), os.pwrite(fd, b'p' * 512, 12), os._exit(0)"));
  run.convert_when_asleep(4);
  ASSERT_EQ(read_file(run.folder.path() / "orders-journal"), "order 1;");

  ASSERT_EQ(run.finish().status, 0);
  EXPECT_EQ(read_file(run.folder.path() / "orders-journal"),
            "order 1;sum!" + std::string(512, 'p'));
}

TEST(SqliteWal, AChildGoesOnWithTheConnectionOfAParentThatHasEnded) {
  testing::Run run(in_mode("wal", R"py(
insert(db)
ended, alive = os.pipe()
if os.fork(): os._exit(0)
os.close(alive), os.read(ended, 1)
insert(db)
print(count(db), count(connect()))
)py"));
  run.crash_every = 19;

  EXPECT_EQ(run.finish(), (Outcome{0, "[('wal',)]\n[(2,)] [(2,)]\n"}))
      << run.stream(outside::standard_error);
}

TEST(SqliteMapping, OfNoConnectionKeepsWritersOut) {
  testing::Run run(in_mode("delete", R"py(
insert(db), db.close()
pool = [sqlite3.connect("file:db?mode=ro", uri=True) for _ in range(2)]
for db in pool: db.execute("PRAGMA mmap_size = 1000000"), count(db)
)py"));

  ASSERT_EQ(run.finish().status, 0) << run.stream(outside::standard_error);
  EXPECT_EQ(run.outside.storage.counts[PERDURE_OP_GUARD], 0);
}

class SqliteLogs : public ::testing::TestWithParam<const char*> {};

TEST_P(SqliteLogs, SpilledPagesAreRolledBackOrCommittedThroughCrashes) {
  const auto command = in_mode(GetParam(), R"py(
db.executescript("PRAGMA cache_size = 2; PRAGMA synchronous = OFF")
for ending in "COMMIT", "ROLLBACK", "COMMIT":
    db.execute("BEGIN")
    for _ in range(15): insert(db)
    for letter in "ab": db.execute("UPDATE t SET x = ? || x", letter)
    db.execute(ending)
os.system("mkdir copy; cp db* copy; sqlite3 copy/db 'PRAGMA integrity_check' .sha3sum")
)py");
  const Outcome native = run_natively(command);
  ASSERT_THAT(native.output, ::testing::HasSubstr("ok\n"));
  testing::Run run(command);
  run.crash_every = 43;

  EXPECT_EQ(run.finish(), native) << run.stream(outside::standard_error);
}

TEST_P(SqliteLogs, EachRecordIsStillOneCallWhileAnOldLogIsReplayed) {
  testing::Run run(in_mode(GetParam(), ""));
  run.emulation = outside::Emulation(4);
  ASSERT_EQ(run.finish().status, 0);
  testing::Run longer(in_mode(GetParam(), "insert(db)"));
  longer.emulation = outside::Emulation(4);
  ASSERT_EQ(longer.finish().status, 0);

  // One frame; or else a journal's header twice, two records and their two pages.
  EXPECT_EQ(longer.outside.storage.counts[PERDURE_OP_WRITE] -
                run.outside.storage.counts[PERDURE_OP_WRITE],
            GetParam() == std::string("wal") ? 1 : 6);
}

TEST_P(SqliteLogs, EachWriteIsOneCall) {
  testing::Run run(in_mode(GetParam(), ""));
  ASSERT_EQ(run.finish().status, 0);
  testing::Run longer(in_mode(GetParam(), "insert(db)"));
  ASSERT_EQ(longer.finish().status, 0);

  EXPECT_EQ(longer.outside.storage.counts[PERDURE_OP_WRITE] -
                run.outside.storage.counts[PERDURE_OP_WRITE],
            GetParam() == std::string("wal") ? 2 : 10);
}

INSTANTIATE_TEST_SUITE_P(In, SqliteLogs, ::testing::Values("delete", "wal"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace perdure::testing
