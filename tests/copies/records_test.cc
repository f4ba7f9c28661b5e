#include <fcntl.h>
#include <unistd.h>

#include "base/hash.h"
#include "kit/copies/transfer.h"
#include "tests/copies/writer.h"

namespace perdure::testing {
namespace {

/// Two members, and a log that is never trimmed.
struct Records : ::testing::Test {
  Records() {
    std::ignore = Copy::open(serving, volume).value();
    writer.emplace(serving, 1);
    commit();
  }

  void commit() {
    writer->send(log);
    writer->replication().set_committed(log.size());
  }

  void catch_up(Copy& copy) const {
    for (std::size_t next = copy.state().applied.index; next < log.size(); ++next) {
      ASSERT_THAT(copy.apply(log[next].bytes), IsOk());
    }
  }

  /// What the server has not sent is lost.
  void fail_over(std::uint64_t seed = 1) {
    writer.reset();
    catch_up(*standby);
    ASSERT_THAT(standby->flush(), IsOk());
    standby = Copy::open(serving, volume).value();
    std::swap(serving, standing_by);
    writer.emplace(serving, seed);
  }

  void compare() {
    writer->replication().compare_copies();
    ASSERT_THAT(writer->run([](Database&) { return Result<>(); }), IsOk());
    commit();
    ASSERT_THAT(writer->backend().flush(), IsOk());
    catch_up(*standby);
    // Both go on changing while they are read.
    for (int batches = 0; batches < 10; ++batches) writer->run_random_batch();
    commit();
    catch_up(*standby);
    ASSERT_THAT(writer->backend().flush(), IsOk());
    ASSERT_THAT(writer->backend().background_upkeep()(), IsOk());
    standby->take_job()();
    ASSERT_THAT(standby->flush(), IsOk());
  }

  Result<> run(const char* sql) const {
    return writer->run([&](Database& database) {
      database.script(sql);
      return Result<>();
    });
  }

  ObjectDisk disk;
  ScratchFolder scratch;
  Path serving = scratch.path() / "a";
  Path standing_by = scratch.path() / "b";
  std::optional<Writer> writer;
  std::unique_ptr<Copy> standby = Copy::open(standing_by, volume).value();
  std::vector<kit::Replication::Record> log;
};

TEST_F(Records, AFlushHasEveryObjectWhetherOrNotTheirSyncAheadHasRun) {
  const auto write = [&](std::uint64_t object, std::string_view bytes) {
    ASSERT_THAT(writer->run([&](Database& db) { return db.objects().write(object, 0, bytes); }),
                IsOk());
    commit();
  };
  for (const std::string_view text : {"has run", "has not"}) {
    write(0, text);
    write(1, text);
    kit::Backend::Job sync_ahead = writer->backend().flush_in_background();
    ASSERT_TRUE(sync_ahead);
    if (text == "has run") {
      ASSERT_THAT(sync_ahead(), IsOk());
      EXPECT_EQ(writer->backend().flush_within(), Duration{});
    }
    write(2, text);

    ASSERT_THAT(writer->backend().flush(), IsOk());
    disk.cut_power(serving);

    EXPECT_THAT(Data::in(serving).objects,
                ::testing::Each(::testing::StartsWith(std::string(text))));
    fail_over();
    commit();
  }
}

TEST_F(Records, AFlushInTheBackgroundSyncsNothingBetweenBatchesAndCountsOnlyOnceItIsSynced) {
  kit::Backend& backend = writer->backend();
  const auto write = [&](std::uint64_t object) {
    ASSERT_THAT(writer->run([&](Database& db) { return db.objects().write(object, 0, "kept"); }),
                IsOk());
    commit();
  };
  const auto run_empty_batch = [&] {
    ASSERT_THAT(writer->run([](Database&) { return Result<>(); }), IsOk());
  };
  const auto next_step = [&] {
    const auto sync = std::exchange(fake_disk().sync, nullptr);
    kit::Backend::Job job = backend.flush_in_background();
    EXPECT_EQ(fake_disk().syncs, 0);
    fake_disk().sync = sync;
    return job;
  };
  ASSERT_THAT(backend.flush(), IsOk());
  const Stamp before = writer->replication().flushed();
  write(0);
  const kit::Backend::Job sync_objects = next_step();
  write(1);
  EXPECT_EQ(backend.flush_within(), std::nullopt);
  ASSERT_THAT(sync_objects(), IsOk());
  write(2);
  EXPECT_EQ(backend.flush_within(), Duration{});

  const kit::Backend::Job sync_rows = next_step();
  run_empty_batch();
  EXPECT_EQ(writer->replication().flushed(), before);
  ASSERT_THAT(sync_rows(), IsOk());
  run_empty_batch();
  EXPECT_EQ(writer->replication().flushed(), log.back().stamp);

  writer.reset();
  disk.cut_power(serving);
  EXPECT_THAT(Data::in(serving).objects, ::testing::Each(::testing::StartsWith("kept")));
}

TEST_F(Records, AFlushWhoseLaterSyncFailsNeverCounts) {
  ASSERT_THAT(run("INSERT INTO counters VALUES (1, 1)"), IsOk());
  commit();
  const Stamp before = writer->replication().flushed();
  const kit::Backend::Job sync_rows = writer->backend().flush_in_background();

  fake_disk() = {.syncs_fail = true};
  EXPECT_THAT(sync_rows(), IsError(EIO, "cannot sync"));
  fake_disk() = {};

  EXPECT_THAT(writer->backend().flush(), IsError(EIO, "cannot sync"));
  EXPECT_EQ(writer->replication().flushed(), before);
}

TEST_F(Records, EachCopyHoldsJustWhatWasCommittedThroughRandomFaults) {
  std::minstd_rand random(1);
  std::minstd_rand steps(2);
  Data committed = writer->data;
  for (int batch = 0; batch < 1500 && !HasFailure(); ++batch) {
    SCOPED_TRACE(batch);
    fake_disk().full = random() % 20 == 0;
    writer->run_random_batch();
    fake_disk().full = false;
    if (random() % 3 == 0) {
      commit();
      committed = writer->data;
    }
    if (random() % 8 == 0) {
      EXPECT_THAT(writer->backend().flush(), IsOk());
    }
    if (random() % 5 == 0) catch_up(*standby);
    if (steps() % 2 == 0) {
      const kit::Backend::Job job = writer->backend().flush_in_background();
      EXPECT_TRUE(!job || steps() % 3 == 0 || job());
    }
    if (random() % 20 == 0) {
      EXPECT_THAT(standby->flush(), IsOk());
    }
    if (random() % 20 == 0) {
      standby.reset();
      if (random() % 2 == 0) disk.cut_power(standing_by);
      standby = Copy::open(standing_by, volume).value();
    }
    if (random() % 25 != 0) continue;
    writer.reset();
    if (random() % 2 == 0) disk.cut_power(serving);
    fail_over(random());
    EXPECT_TRUE(writer->data == committed);
  }

  compare();
  ASSERT_THAT(writer->backend().flush(), IsOk());
  EXPECT_GT(standby->state().digest.index, 0);
  EXPECT_EQ(standby->state().digest, Copy::inspect(serving)->digest);
}

TEST_F(Records, PowerCutsAndSeedingsAmidBackgroundFlushesLoseNothing) {
  using namespace kit::copies;
  std::map<Path, std::string> synced_logs;
  fake_disk().sync = [&, sync_object = fake_disk().sync](int fd) {
    const Path path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd));
    if (path.filename() == "server.db-wal") synced_logs[path] = read_file(path).value();
    return sync_object(fd);
  };
  const Hold restoring([] { fake_disk() = {}; });
  const auto cut_power = [&] {
    const Path database = std::filesystem::canonical(Folder(serving).database());
    const Path wal = Path(database) += "-wal";
    writer.reset();
    disk.cut_power(serving);
    std::filesystem::remove(Path(database) += "-shm");
    EXPECT_TRUE(write_all(open_file(wal, O_WRONLY | O_TRUNC).value().get(), synced_logs[wal]));
  };
  std::minstd_rand random(1);
  kit::Backend::Job job;
  const auto step = [&] {
    writer->run_random_batch();
    commit();
    if (job && random() % 2 == 0) {
      EXPECT_THAT(std::exchange(job, nullptr)(), IsOk());
    }
    if (!job) job = writer->backend().flush_in_background();
  };
  const auto seed_standby = [&]() -> Result<> {
    TRY(standby->condemn("a test says so"));
    {
      const auto source =
          TRY(SeedSource::open(Folder(serving), volume, standby->fetch_index_min()));
      const auto sink = TRY(SeedSink::open(Folder(standing_by)));
      for (std::optional request = SeedRequest(); request; step()) {
        request = TRY(sink->take(TRY(source->serve(*request))));
      }
    }
    // The fake disk does not see the sink's `syncfs`.
    const Path objects = standing_by / "objects";
    for (const auto& file : std::filesystem::directory_iterator(objects)) {
      ::fdatasync(TRY(open_file(file.path(), O_RDONLY)).get());
    }
    TRY(sync_folder(objects));
    catch_up(*standby);
    TRY(standby->flush());
    TRY(standby->on_fetched());
    while (standby->state().wants_flush) TRY(standby->flush());
    standby->set_mark(log.size());
    if (const Copy::Job inspection = standby->take_job()) inspection();
    TRY(standby->flush());
    return Folder(standing_by).check_whole();
  };
  int commits_lost = 0;
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    for (auto steps = random() % 12; steps > 0; --steps) step();
    if (random() % 3 == 0) {
      ASSERT_THAT(seed_standby(), IsOk());
    }
    const Data committed = writer->data;
    const Stamp flushed = writer->replication().flushed();
    const Stamp written = Copy::inspect(serving)->flushed;
    job = nullptr;
    cut_power();
    fail_over(random());
    commit();
    if (standby->state().flushed != written) ++commits_lost;
    EXPECT_TRUE(writer->data == committed);
    EXPECT_EQ(standby->state().phase, Copy::Phase::whole) << standby->state().trouble;
    EXPECT_GE(standby->state().flushed.index, flushed.index);
  }
  EXPECT_GT(commits_lost, 0);
}

TEST_F(Records, AStatementsTextIsLoggedOnceAndEveryCopyKnowsItsNumber) {
  constexpr const char* sql = "INSERT INTO counters VALUES (?, 5)";
  const auto insert = [&](std::int64_t key) {
    ASSERT_THAT(writer->run([&](Database& database) {
      database.defer(sql, key);
      return Result<>();
    }),
                IsOk());
    commit();
  };
  insert(1);
  EXPECT_THAT(log.back().bytes, HasSubstr(sql));
  catch_up(*standby);
  ASSERT_THAT(standby->flush(), IsOk());
  standby.reset();
  standby = Copy::open(standing_by, volume).value();

  insert(2);
  EXPECT_THAT(log.back().bytes, ::testing::Not(HasSubstr("INSERT")));
  fail_over();
  insert(3);
  insert(4);
  fail_over();

  EXPECT_EQ(writer->database().value<int>("SELECT count(*) FROM counters WHERE key <= 4"), 4);
  EXPECT_EQ(writer->database().value<int>("SELECT count(*) FROM kit_texts WHERE sql = ?", sql), 1);
}

TEST_F(Records, APartOfABlobChangesAlikeOnEveryCopy) {
  using namespace std::string_literals;
  ASSERT_THAT(run(R"(
    CREATE TABLE blobs (bytes BLOB);
    INSERT INTO blobs VALUES (kit_lay_over(NULL, 2, x'61006200'));
    UPDATE blobs SET bytes = kit_lay_over(kit_lay_over(bytes, 7, 'z'), 3, 'xy')
  )"),
              IsOk());
  commit();

  fail_over();

  EXPECT_EQ(writer->database().value<std::string>("SELECT bytes FROM blobs"), "\0\0axy\0\0z"s);
}

TEST_F(Records, AFlushSyncsTheFolderOfObjectsOnlyIfItsNamesHaveChanged) {
  const auto folder_syncs = [&](const std::function<Result<>(Database&)>& operation) {
    int syncs = 0;
    fake_disk() = {.sync = [&](int fd) {
      const Path path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd));
      syncs += path.filename() == "objects" ? 1 : 0;
      return 0;
    }};
    EXPECT_THAT(writer->run(operation), IsOk());
    commit();
    EXPECT_THAT(writer->backend().flush(), IsOk());
    fake_disk() = {};
    return syncs;
  };

  EXPECT_EQ(folder_syncs([](Database& db) { return db.objects().write(8, 0, "new"); }), 1);
  EXPECT_EQ(folder_syncs([](Database& db) { return db.objects().write(8, 3, "more"); }), 0);
  EXPECT_EQ(folder_syncs([](Database& db) { return db.objects().write(9, 0, "new"); }), 1);
  EXPECT_EQ(folder_syncs([](Database& db) { return db.objects().truncate(8, 0); }), 1);
}

TEST_F(Records, ACopyWhoseRowsDifferHasAnotherDigest) {
  catch_up(*standby);
  ASSERT_THAT(standby->flush(), IsOk());
  Database::open(standing_by / "server.db", Database::Mode::read_write)
      .value()
      ->run("INSERT INTO counters VALUES (99, 1)");

  compare();
  ASSERT_THAT(writer->backend().flush(), IsOk());

  EXPECT_EQ(standby->state().digest.index, Copy::inspect(serving)->digest.index);
  EXPECT_NE(standby->state().digest.hash, Copy::inspect(serving)->digest.hash);
}

TEST_F(Records, AComparisonFindsRotThatNobodyHasRead) {
  ASSERT_THAT(writer->run([](Database& db) { return db.objects().write(9, 0, "seldom read"); }),
              IsOk());
  commit();
  catch_up(*standby);
  ASSERT_THAT(writer->backend().flush(), IsOk());
  rot(serving / "objects/9", 0);
  rot(standing_by / "objects/9", 0);

  compare();

  EXPECT_EQ(standby->state().phase, Copy::Phase::needs_fetch);
  EXPECT_THAT(standby->state().trouble, HasSubstr("objects/9 is damaged"));
  EXPECT_THAT(writer->backend().flush(), IsError(EIO, "objects/9 is damaged"));
  EXPECT_EQ(Copy::inspect(serving)->phase, Copy::Phase::needs_fetch);
}

TEST_F(Records, AServerThatReadsRotStopsAndItsCopyServesNoMore) {
  ASSERT_THAT(writer->run([](Database& db) { return db.objects().write(9, 0, "confirmed"); }),
              IsOk());
  commit();
  ASSERT_THAT(writer->backend().flush(), IsOk());
  rot(serving / "objects/9", 0);

  EXPECT_THAT(writer->database().objects().read(9, 0, 9), IsError(EIO, "is damaged"));

  EXPECT_THAT(writer->backend().status(), IsError(EIO, "is damaged"));
  writer.reset();
  EXPECT_THAT(kit::sqlite::open_program(serving, "", nullptr), IsError(ESTALE, "is not whole"));
  fail_over();
  EXPECT_EQ(writer->database().objects().read(9, 0, 9), "confirmed");
}

TEST_F(Records, ALargeBatchCountsOnlyIfItsLastPartIsCommitted) {
  const auto write = [&](char byte) {
    return writer->run(
        [&](Database& db) { return db.objects().write(9, 0, std::string(9 << 20, byte)); });
  };
  ASSERT_THAT(write('a'), IsOk());
  commit();
  for (const auto& record : log) {
    EXPECT_LE(record.bytes.size(), volumes::record_bytes_max);
    ASSERT_THAT(standby->apply(record.bytes), IsOk());
    ASSERT_THAT(standby->flush(), IsOk());
    standby.reset();
    standby = Copy::open(standing_by, volume).value();
  }
  ASSERT_THAT(write('b'), IsOk());
  writer->send(log);
  log.pop_back();

  for (int times = 0; times < 2; ++times) {
    fail_over();
    EXPECT_EQ(writer->replication().flushed(), log.back().stamp);
    EXPECT_TRUE(writer->database().objects().read(9, 0, 9 << 20) == std::string(9 << 20, 'a'));
    commit();
  }
}

TEST_F(Records, StatementsThatCouldDifferOnAnotherCopyAreRefused) {
  ASSERT_THAT(run(R"(
    CREATE TABLE stamped (n INT, at DEFAULT CURRENT_TIMESTAMP);
    CREATE TABLE watched (n INT);
    CREATE TRIGGER t AFTER INSERT ON watched BEGIN INSERT INTO counters VALUES (1, random()); END
  )"),
              IsOk());

  for (const auto& [sql, fault] : std::map<std::string, std::string>{
           {"INSERT INTO counters VALUES (1, random())", "random()"},
           {"INSERT INTO counters VALUES (1, unixepoch('now'))", "unixepoch()"},
           {"INSERT INTO counters VALUES (1, last_insert_rowid())", "last_insert_rowid()"},
           {"INSERT INTO stamped (n) VALUES (1)", "current_timestamp()"},
           {"INSERT INTO watched VALUES (1)", "random()"},
           {"CREATE TEMP TABLE scratch (n INT)", "a temporary"}}) {
    EXPECT_THAT(run(sql.c_str()), IsError(EINVAL, "none may use " + fault)) << sql;
  }
  for (int times = 0; times < 2; ++times) {
    EXPECT_THAT(writer->run([](Database& database) {
      database.defer("INSERT INTO counters VALUES (2, length(randomblob(4)))");
      return Result<>();
    }),
                IsError(EINVAL, "randomblob()"));
  }

  EXPECT_THAT(run("SELECT random(); INSERT INTO stamped VALUES (1, 'given')"), IsOk());
  commit();
  fail_over();
  EXPECT_THAT(writer->data.counters, ::testing::IsEmpty());
  EXPECT_EQ(writer->database().value<std::string>("SELECT group_concat(at) FROM stamped"), "given");
}

TEST_F(Records, ACopyOnAFullDiskSaysSoAndLosesNothing) {
  for (int batches = 0; batches < 40; ++batches) writer->run_random_batch();
  commit();

  int refusals = 0;
  for (const auto& record : log) {
    fake_disk().full = true;
    ASSERT_THAT(standby->apply(record.bytes), IsOk());
    const Result<> flushed = standby->flush();
    ASSERT_THAT(flushed, IsError(ENOSPC, "is full, so this copy falls behind"));
    refusals += flushed.error().message.contains("/objects/") ? 1 : 0;
    EXPECT_EQ(standby->state().flushed.index, 0);
    fake_disk().full = false;
  }

  EXPECT_GT(refusals, 0);
  ASSERT_THAT(standby->flush(), IsOk());
  EXPECT_TRUE(Data::in(standing_by) == writer->data);
}

TEST_F(Records, ADamagedRecordIsNeverApplied) {
  std::minstd_rand random(1);
  for (int times = 0; times < 200; ++times) {
    std::string bytes = log.front().bytes;
    const std::size_t at = times < 30 ? times : random() % bytes.size();
    times % 2 == 0 ? bytes.resize(at) : void(bytes[at] ^= 1);
    EXPECT_THAT(standby->apply(bytes), IsError(EBADMSG, "fails its check"));
  }
  EXPECT_EQ(standby->state().applied, Stamp{});
}

TEST_F(Records, ACopyWhoseFolderHasGoneReportsNoFlush) {
  catch_up(*standby);
  std::filesystem::remove_all(standing_by);

  EXPECT_THAT(standby->flush(), IsError(EIO, "has been removed or replaced"));
  EXPECT_EQ(standby->state().flushed.index, 0);
}

TEST_F(Records, ACopyThatHasLostItsSealsIsNotTrusted) {
  standby.reset();
  run_in_plain_sqlite(standing_by / "server.db", "VACUUM");

  EXPECT_THAT(Copy::open(standing_by, volume).value()->state().trouble, HasSubstr("no seals"));
}

TEST_F(Records, AFolderHasOneWriterAtATime) {
  EXPECT_THAT(Copy::open(serving, volume), IsError(EBUSY, "is in use"));
  EXPECT_THAT(kit::sqlite::open_program(standing_by, "", nullptr), IsError(EBUSY, "is in use"));
}

// Release 0.3.1 reads format 2, and no record with numbered texts.
TEST_F(Records, ACopyOfFormat2IsMarkedAsNewerBeforeItTakesARecord) {
  standby.reset();
  const std::string fields = fmt::format("2 {:016x} {:016x}", volume.high, volume.low);
  ASSERT_THAT(
      replace_file(standing_by / "copy", fmt::format("{} {:016x}\n", fields, hash64(fields))),
      IsOk());

  standby = Copy::open(standing_by, volume).value();

  EXPECT_EQ(standby->state().phase, Copy::Phase::whole);
  EXPECT_THAT(read_file(standing_by / "copy").value(), ::testing::StartsWith("3 "));
}

TEST_F(Records, ACopyOfANewerFormatIsLeftAlone) {
  standby.reset();
  ASSERT_THAT(replace_file(standing_by / "copy", "4 something else"), IsOk());

  EXPECT_THAT(Copy::open(standing_by, volume), IsError(ENOTSUP, "format 4"));

  EXPECT_EQ(read_file(standing_by / "copy"), "4 something else");
}

}  // namespace
}  // namespace perdure::testing
