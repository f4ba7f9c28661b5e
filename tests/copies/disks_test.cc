// What one copy's disk cannot take, no other's can either. So none of these may stop a copy.

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <csignal>
#include <cstring>

#include "io/disk.h"
#include "kit/copies/combining.h"
#include "kit/copies/losses.h"
#include "tests/copies/pair.h"

namespace {

std::optional<fsfilcnt_t> free_inodes;
std::optional<fsblkcnt_t> free_blocks;

}  // namespace

extern "C" int statvfs(const char* path, struct statvfs* disk) {
  const int result = statvfs64(path, reinterpret_cast<struct statvfs64*>(disk));
  if (free_inodes) disk->f_files = 1024;
  disk->f_favail = free_inodes.value_or(disk->f_favail);
  disk->f_bavail = free_blocks.value_or(disk->f_bavail);
  return result;
}

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using kit::copies::Folder;
using kit::sqlite::ObjectFiles;

constexpr std::uint64_t gib = 1 << 30;

std::uint64_t space_in(const Path& folder) {
  std::uint64_t bytes = 0;
  for (const auto& entry : fs::recursive_directory_iterator(folder / "objects")) {
    struct stat status{};
    EXPECT_EQ(::stat(entry.path().c_str(), &status), 0);
    bytes += status.st_blocks * S_BLKSIZE;
  }
  return bytes;
}

Hold limit_files_to(rlim_t bytes) {
  rlimit before{};
  ::getrlimit(RLIMIT_FSIZE, &before);
  const rlimit lower{bytes, before.rlim_max};
  EXPECT_EQ(::setrlimit(RLIMIT_FSIZE, &lower), 0);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  return Hold([before] { ::setrlimit(RLIMIT_FSIZE, &before); });
}

struct CopiesDisks : CopyPair {
  void TearDown() override {
    free_inodes.reset();
    free_blocks.reset();
    fake_disk() = {};
  }

  Result<> allocate(std::uint64_t size) {
    return run([&](Database& database) { return database.objects().allocate(9, 0, size); });
  }
};

TEST_F(CopiesDisks, ADatabasePastSqlitesLockBytesIsASoundSource) {
  writer.reset();
  {
    const auto database = Folder(primary).open_database().value();
    database->script("CREATE TABLE bulk (bytes BLOB)");
    while (fs::file_size(primary / "server.db") < gib + (1 << 20)) {
      database->run("INSERT INTO bulk VALUES (zeroblob(8000000))");
      ASSERT_THAT(database->checkpoint(), IsOk());
    }
  }

  const auto source = kit::copies::SeedSource::open(Folder(primary), volume, 0).value();
  std::uint64_t last = 0;
  for (auto reply = source->serve({}); !reply || !reply->listing().empty();
       reply = source->serve({})) {
    ASSERT_THAT(reply, IsOk());
    last = reply->listing().rbegin()->offset();
  }

  EXPECT_GE(last, gib);
}

TEST_F(CopiesDisks, AnObjectMayBeLargerThanAnyFile) {
  const Hold limit = limit_files_to(gib);

  ASSERT_THAT(write(9, gib - 2, "across"), IsOk());
  ASSERT_THAT(write(9, 5ULL << 40, "far"), IsOk());
  ASSERT_THAT(write(8, 3 * gib, "only far"), IsOk());
  fs::remove_all(standby / "objects");
  ASSERT_THAT(reseed_standby(), IsOk());

  EXPECT_EQ(read(standby, 9, gib - 2, 6), "across");
  EXPECT_EQ(read(standby, 9, 5ULL << 40, 3), "far");
  EXPECT_EQ(read(standby, 8, 3 * gib, 8), "only far");
  ASSERT_THAT(truncate(9, gib + 1), IsOk());
  EXPECT_EQ(read(standby, 9, gib - 2, 4), std::string("acr\0", 4));
  ASSERT_TRUE(truncate(8, 0) && truncate(9, 0));
  EXPECT_TRUE(fs::is_empty(standby / "objects"));
}

TEST_F(CopiesDisks, ALongFileOfFormat1IsReadChangedAndSeeded) {
  ASSERT_THAT(write(9, 2 * gib, "old bytes"), IsOk());
  writer.reset();
  fs::remove_all(primary / "objects/9.far");
  ASSERT_TRUE(
      write_at(open_file(primary / "objects/9", O_WRONLY | O_CREAT)->get(), 2 * gib, "old bytes"));
  writer.emplace(primary, 1);

  ASSERT_THAT(write(9, 2 * gib + 4, "and new bytes"), IsOk());
  ASSERT_THAT(reseed_standby(), IsOk());

  for (const Path& folder : {primary, standby})
    EXPECT_EQ(read(folder, 9, 2 * gib, 17), "old and new bytes");
}

TEST_F(CopiesDisks, EditsThatFindNoInodeAreFlushedReadSeededAndRemoved) {
  free_inodes = 0;
  ASSERT_TRUE(write(8, 0, "first") && write(9, 0, "second") && write(9, 6, " file"));
  ASSERT_FALSE(fs::exists(standby / "objects/9"));
  EXPECT_EQ(read(standby, 9, 0, 11), "second file");
  writer.reset();
  writer.emplace(primary, 1);
  ASSERT_THAT(reseed_standby(), IsOk());
  EXPECT_EQ(read(standby, 8, 0, 5), "first");

  free_inodes.reset();
  ASSERT_THAT(truncate(8, 0), IsOk());

  for (const Path& folder : {primary, standby}) {
    EXPECT_EQ(read_file(folder / "objects/9"), "second file");
    EXPECT_FALSE(fs::exists(folder / "objects/8"));
    EXPECT_EQ(count_rows(folder, "kit_edits"), 0);
  }
}

TEST_F(CopiesDisks, AShardThatLacksInodesRefusesOnlyNewFiles) {
  ASSERT_THAT(write(9, 0, "old"), IsOk());

  writer->replication().set_shard_room({.lacks_inodes = true});

  EXPECT_THAT(write(8, 0, "new"), IsError(ENOSPC, "inodes"));
  EXPECT_THAT(write(9, 3, "er"), IsOk());
}

TEST_F(CopiesDisks, ARemovalPassesAWriteThatWaitsForRoom) {
  ASSERT_THAT(write(8, 0, "large"), IsOk());
  ASSERT_TRUE(
      writer->run([](Database& database) { return database.objects().write(9, 0, "new"); }));
  ASSERT_TRUE(writer->run([](Database& database) { return database.objects().truncate(8, 0); }));

  fake_disk().full = true;
  for (const auto& record : writer->replication().records())
    EXPECT_THAT(copy->apply(record.bytes), IsOk());

  EXPECT_FALSE(fs::exists(standby / "objects/8"));
  EXPECT_THAT(copy->flush(), IsError(ENOSPC, ""));
  fake_disk().full = false;
  ASSERT_THAT(copy->flush(), IsOk());
  EXPECT_EQ(read(standby, 9, 0, 3), "new");
}

TEST_F(CopiesDisks, AFullDiskFailsAWriteOnlyIfTheShardIsFullToo) {
  kit::Backend& backend = writer->backend();
  free_blocks = 0;

  for (const bool is_full : {false, true}) {
    writer->replication().set_shard_room({.is_full = is_full});
    backend.begin();
    EXPECT_THAT(writer->database().objects().write(9, 0, "x"), IsError(ENOSPC, ""));
    // A batch that fails answers nobody.
    EXPECT_EQ(backend.commit().has_value(), is_full);
    backend.roll_back();
  }
}

TEST_F(CopiesDisks, AnAllocationMustFitTheShardAndFillsNoDisk) {
  writer->replication().set_shard_room({.bytes = 64 << 20});
  EXPECT_THAT(allocate(65 << 20), IsError(ENOSPC, "no room to allocate"));

  free_blocks = (40 << 20) / 4096;
  EXPECT_THAT(allocate(32 << 20), IsOk());

  EXPECT_FALSE(fs::exists(standby / "objects/9"));
}

TEST_F(CopiesDisks, ATruncationFreesWhatWasAllocated) {
  ASSERT_TRUE(allocate(16 << 20) && write(9, 0, std::string(4096, 'x')));
  EXPECT_GE(space_in(standby), 16 << 20);

  ASSERT_THAT(truncate(9, 4096), IsOk());

  EXPECT_LT(space_in(standby), 1 << 20);
}

TEST_F(CopiesDisks, ASeedingKeepsHoles) {
  for (int mib = 0; mib < 20; ++mib) ASSERT_THAT(write(9, mib << 20, "x"), IsOk());
  fs::remove_all(standby / "objects");

  ASSERT_THAT(reseed_standby(), IsOk());

  EXPECT_LT(space_in(standby), 1 << 20);
}

TEST_F(CopiesDisks, RotInABlockOfZerosIsHarmlessEvenOnceThatIsWritten) {
  const std::string bytes = std::string(4096, 'x') + std::string(4096, '\0');
  ASSERT_THAT(write(9, 0, bytes), IsOk());
  rot(primary / "objects/9", 5000);
  ASSERT_THAT(reseed_standby(), IsOk());

  EXPECT_EQ(read(standby, 9, 0, 8192), bytes);
  ASSERT_THAT(write(9, 4096, "y"), IsOk());
  for (const Path& folder : {primary, standby}) EXPECT_EQ(read(folder, 9, 4095, 2), "xy");
}

TEST_F(CopiesDisks, AFileThatCannotBeOpenedIsDamageWhichASeedingReplaces) {
  ASSERT_TRUE(write(8, 0, "sound") && write(9, 0, "bytes"));
  fs::remove(standby / "objects/9");
  fs::create_directories(standby / "objects/9/in-the-way");

  EXPECT_THAT(read(standby, 9, 0, 5), IsError(EIO, "is damaged"));
  EXPECT_FALSE(Folder(standby).check_whole());

  ASSERT_THAT(reseed_standby(), IsOk());
  EXPECT_EQ(read(standby, 9, 0, 5), "bytes");
}

// After a failed write-back, the kernel's cache has zeros that the disk lacks.
TEST_F(CopiesDisks, ASmallHoleIsWrittenAgainThoughItReadsAsZeros) {
  const Path file = scratch.path() / "objects/9";
  ObjectFiles files(scratch.path());
  ASSERT_TRUE(files.apply({9, 0, 8192, std::string(8192, 'x')}) && files.apply({9, 5120, 512}));
  const auto long_ago = fs::last_write_time(file) - 1h;
  fs::last_write_time(file, long_ago);

  ASSERT_THAT(files.apply({9, 5120, 512}), IsOk());

  EXPECT_TRUE(fs::last_write_time(file) > long_ago);
}

TEST_F(CopiesDisks, ABadSectorUnderAnAppendIsDamageWhichASeedingReplaces) {
  ASSERT_THAT(write(9, 0, std::string(5000, 'x')), IsOk());
  const Hold spoiled = spoil_sector(standby / "objects/9", 4096);

  ASSERT_THAT(write(9, 5000, "y"), IsOk());

  EXPECT_EQ(copy->state().phase, Copy::Phase::needs_fetch);
  ASSERT_THAT(reseed_standby(), IsOk());
  EXPECT_EQ(read(standby, 9, 4999, 2), "xy");
}

TEST_F(CopiesDisks, ABadSectorInASourceCostsTheNewCopyOnlyThatBlock) {
  ASSERT_THAT(write(9, 0, std::string(20'000, 'x')), IsOk());
  const Hold spoiled = spoil_sector(primary / "objects/9", 4096);
  fs::remove(standby / "objects/9");

  EXPECT_FALSE(reseed_standby());

  EXPECT_THAT(copy->take_flaws(),
              ElementsAre(::testing::Field(&kit::copies::Flaw::block, kit::copies::Block{9, 1})));
}

TEST_F(CopiesDisks, ASeedingKeepsTheBlocksThatItsSourceCannotReadOrHasLost) {
  const std::string bytes(20'000, 'x');
  ASSERT_THAT(write(9, 0, bytes), IsOk());
  const Hold spoiled = spoil_sector(primary / "objects/9", 4096);
  rot(primary / "objects/9", 8192);
  ASSERT_THAT(kit::copies::Losses::parse("9 2 1\n").save(Folder(primary)), IsOk());

  ASSERT_THAT(reseed_standby(), IsOk());

  EXPECT_EQ(read(standby, 9, 0, bytes.size()), bytes);
}

TEST_F(CopiesDisks, ASeedingOnATightDiskFreesARemovedFileBeforeItFetchesAnOlderOne) {
  const std::string mib(1 << 20, 'x');
  for (int at = 0; at < 8; ++at) ASSERT_THAT(write(8, at << 20, mib), IsOk());
  fs::rename(standby / "objects/8", standby / "objects/9");
  free_blocks = (6 << 20) / 4096;

  EXPECT_THAT(reseed_standby([&] { EXPECT_LT(space_in(standby), 9 << 20); }), IsOk());
}

struct FreedPages : CopiesDisks {
  void fill_and_free(int filled_mib, int freed_mib) {
    const auto sql = [&](const std::string& text) {
      ASSERT_THAT(run([&](Database& database) {
                    database.run(text);
                    return database.status();
                  }),
                  IsOk());
    };
    sql("CREATE TABLE bulk (id INTEGER PRIMARY KEY, bytes BLOB)");
    while (filled_mib-- > 0) sql("INSERT INTO bulk VALUES (NULL, zeroblob(1 << 20))");
    free_blocks = (40 << 20) / 4096;
    sql(fmt::format("DELETE FROM bulk WHERE id <= {}", freed_mib));
  }
};

TEST_F(FreedPages, GoBackToTheDiskOfEveryCopy) {
  fill_and_free(20, 19);

  for (const Path& folder : {primary, standby}) {
    EXPECT_LT(fs::file_size(folder / "server.db") + fs::file_size(folder / "server.db-wal"),
              2 << 20);
  }
  ASSERT_THAT(write(9, 0, "later"), IsOk());
  EXPECT_EQ(read(standby, 9, 0, 5), "later");
  EXPECT_EQ(count_rows(standby, "bulk"), 1);
  EXPECT_THAT(reseed_standby(), IsOk());
}

TEST_F(FreedPages, ThatStayAreRoomForRowsButNotForFiles) {
  fill_and_free(30, 10);

  writer->replication().set_shard_room({.is_full = true, .allows_only_reuse = true});
  EXPECT_TRUE(writer->backend().has_room());
  EXPECT_FALSE(writer->backend().has_filled());
  EXPECT_THAT(write(9, 0, "x"), IsError(ENOSPC, "full"));

  writer->replication().set_shard_room({.is_full = true});
  EXPECT_FALSE(writer->backend().has_room());
}

TEST_F(FreedPages, AreNotNeededWhileTheDatabaseIsSmall) {
  writer->replication().set_shard_room({.is_full = true, .allows_only_reuse = true});
  EXPECT_TRUE(writer->backend().has_room());

  fill_and_free(16, 0);

  EXPECT_FALSE(writer->backend().has_room());
}

TEST_F(CopiesDisks, AStandbyMakesItsTableOfSealsAgainAfterAFullDisk) {
  ASSERT_THAT(write(9, 0, "x"), IsOk());
  ASSERT_TRUE(writer->run([](Database& database) { return database.objects().write(9, 0, "y"); }));
  ASSERT_THAT(copy->apply(writer->replication().records().back().bytes), IsOk());
  fake_disk().full = true;
  ASSERT_THAT(copy->flush(), IsError(ENOSPC, ""));
  fake_disk().full = false;
  ASSERT_FALSE(fs::exists(standby / "server.db-seals"));

  ASSERT_THAT(copy->flush(), IsOk());

  EXPECT_TRUE(fs::exists(standby / "server.db-seals"));
}

TEST_F(CopiesDisks, ALostBlockThatIsWrittenWholeIsLostNoMore) {
  using kit::copies::Losses;
  ASSERT_THAT(write(9, 0, std::string(30'000, 'x')), IsOk());
  ASSERT_THAT(Losses::parse("9 1 5\n").save(Folder(standby)), IsOk());
  copy.reset();
  copy = Copy::open(standby, volume).value();

  ASSERT_THAT(write(9, 10'000, std::string(8192, 'y')), IsOk());

  EXPECT_EQ(Losses::of(Folder(standby)).text(), "9 1 2\n9 4 2\n");
}

TEST_F(CopiesDisks, TheSpoolOfAFetchThatDoesNotEndFillsNoDisk) {
  ASSERT_TRUE(copy->condemn("a test says so") && kit::copies::SeedSink::open(Folder(standby)));
  free_blocks = (6 << 20) / 4096;

  for (int times = 0; times < 10; ++times)
    ASSERT_THAT(write(9, 0, std::string(1 << 20, 'x')), IsOk());

  EXPECT_LT(fs::file_size(Folder(standby).spool()), 7 << 20);
}

TEST_F(CopiesDisks, DamagedDatabasesAreCombinedOnlyIfNoRowIsLost) {
  ASSERT_THAT(run([](Database& database) {
                database.script(R"(
      CREATE TABLE a (id INTEGER PRIMARY KEY AUTOINCREMENT, text);
      CREATE TABLE b (x INT, y INT, text, PRIMARY KEY (y, x)) WITHOUT ROWID;
      CREATE TABLE c (text))");
                for (int row = 1; row <= 3000; ++row) {
                  database.run("INSERT INTO a VALUES (NULL, ?)", fmt::format("<a{}>", row));
                  database.run("INSERT INTO b VALUES (?, ?, ?)", row, row % 2,
                               fmt::format("<b{}>", row));
                  database.run("INSERT INTO c VALUES (?)", fmt::format("<c{}>", row));
                }
                database.run("DELETE FROM a WHERE id = 3000");
                return database.status();
              }),
              IsOk());
  copy.reset();
  const auto damaged = [&](const std::vector<std::string>& texts) {
    std::string bytes = read_file(standby / "server.db").value();
    for (const std::string& text : texts) {
      for (std::size_t at = 0; (at = bytes.find(text, at)) != std::string::npos;)
        bytes.replace(at, 3, "rot");
    }
    Path file = scratch.path() / texts.front();
    EXPECT_THAT(replace_file(file, bytes), IsOk());
    return file;
  };
  const std::array files{damaged({"<a500>", "<a2500>", "<b500>", "<c500>"}),
                         damaged({"<a1500>", "<b1501>"}), damaged({"<b1501>"})};

  ASSERT_THAT(kit::copies::combine_databases(std::span(files).first(2), scratch.path() / "one"),
              IsOk());
  EXPECT_THAT(kit::copies::combine_databases(std::span(files).last(2), scratch.path() / "two"),
              IsError(EBADMSG, "table b"));

  const auto combined = Database::open(scratch.path() / "one", Database::Mode::read_only).value();
  const auto sound = Folder(standby).open_database().value();
  for (const char* rows :
       {"* FROM a", "* FROM b", "* FROM c", "* FROM sqlite_sequence", "sql FROM sqlite_schema"}) {
    const std::string query = fmt::format("SELECT {}", rows);
    EXPECT_EQ(combined->hash_rows(query), sound->hash_rows(query)) << query;
  }
}

// Linux tells only such a descriptor of a failed write-back that another program has heard of.
TEST_F(CopiesDisks, TheDescriptorForSyncfsIsOpenFromTheFirstWriteOn) {
  const auto is_open = [&] {
    return std::ranges::any_of(fs::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
      std::error_code closed;
      return fs::equivalent(entry, scratch.path(), closed);
    });
  };
  ObjectFiles files(scratch.path());

  for (std::uint64_t object = 0; object < 40; ++object) {
    ASSERT_THAT(files.apply({object, 0, 1, "x"}), IsOk());
    EXPECT_TRUE(is_open());
  }
  const ObjectFiles ahead = files.split_off_unsynced();
  files = ObjectFiles(scratch.path());
  EXPECT_TRUE(is_open());
}

TEST_F(CopiesDisks, NoFlippedBitPassesForANewerFormat) {
  const std::string text = read_file(standby / "copy").value();
  for (std::size_t bit = 0; bit < 8 * text.size(); ++bit) {
    std::string rotten = text;
    rotten[bit / 8] = static_cast<char>(rotten[bit / 8] ^ (1 << bit % 8));
    ASSERT_THAT(replace_file(standby / "copy", rotten), IsOk());

    EXPECT_THAT(Folder(standby).volume(), IsError(EBADMSG, "is damaged")) << rotten;
  }
}

}  // namespace
}  // namespace perdure::testing
