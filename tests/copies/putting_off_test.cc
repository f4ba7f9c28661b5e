#include <fcntl.h>

#include "kit/copies/folder.h"
#include "kit/copies/seeding.h"
#include "kit/copies/spooled_records.h"
#include "tests/copies/writer.h"

namespace perdure::testing {
namespace {

using kit::copies::Folder;
using enum Copy::Phase;

constexpr std::size_t spool_bytes = 32 << 20;

struct PuttingOff : ::testing::Test {
  PuttingOff() {
    fake_disk() = {};
    std::ignore = Copy::open(primary, volume).value();
    writer.emplace(primary, 1);
    write(10);
    apply_all();
  }

  void write(int batches) {
    while (batches-- > 0) writer->run_random_batch();
    writer->send(log);
    writer->replication().set_committed(log.size());
  }

  void apply_all() const {
    for (auto next = copy->state().applied.index; next < log.size(); ++next) {
      ASSERT_THAT(copy->apply(log[next].bytes), IsOk());
    }
    ASSERT_THAT(copy->flush(), IsOk());
  }

  [[nodiscard]] bool put_off(std::size_t bytes_max = spool_bytes) const {
    std::vector<std::string_view> records;
    for (auto next = copy->state().applied.index; next < log.size(); ++next) {
      records.emplace_back(log[next].bytes);
    }
    return copy->put_off(records, bytes_max).value();
  }

  /// Then the log is trimmed to its end.
  void write_and_put_off(int batches = 10) {
    write(batches);
    ASSERT_TRUE(put_off());
    ASSERT_THAT(copy->require(log.back().stamp), IsOk());
  }

  void reopen() {
    copy.reset();
    copy = Copy::open(standby, volume).value();
  }

  void expect_current() const {
    ASSERT_THAT(copy->flush(), IsOk());
    ASSERT_EQ(copy->state().phase, whole) << copy->state().trouble;
    EXPECT_EQ(copy->state().flushed, log.back().stamp);
    EXPECT_TRUE(Data::in(standby) == writer->data);
    EXPECT_FALSE(exists(Folder(standby).spool()));
  }

  /// Gives the last record of what a fetch from the standby has brought.
  Stamp fetch() {
    const auto port = world.network().listen({"host", 0}).value();
    const Hold serving = kit::copies::serve_seeds(
        world.loop(), *port, [this](VolumeId) { return standby; },
        [this](VolumeId) { EXPECT_THAT(copy->flush(), IsOk()); });
    const Path folder = scratch.path() / "fetched";
    EXPECT_THAT(Copy::open(folder, volume).value()->condemn("it is to be fetched"), IsOk());
    bool is_done = false;
    const Hold fetching =
        kit::copies::fetch(world.loop(), world.network(),
                           {.folder = folder,
                            .volume = volume,
                            .sources = [&] { return std::vector{port->address()}; },
                            .on_done = [&] { is_done = true; }});
    EXPECT_TRUE(world.run_until([&] { return is_done; }));
    return kit::copies::Progress::read(*Folder(folder).open_database().value()).value().stamp;
  }

  World world;
  ScratchFolder scratch;
  const Path primary = scratch.path() / "primary";
  const Path standby = scratch.path() / "standby";
  std::optional<Writer> writer;
  std::unique_ptr<Copy> copy = Copy::open(standby, volume).value();
  std::vector<kit::Replication::Record> log;
};

TEST_F(PuttingOff, TakesOneSyncAndLeavesTheDataAlone) {
  const Stamp flushed = copy->state().flushed;
  write_and_put_off();
  write(10);
  fake_disk().syncs = 0;

  ASSERT_TRUE(put_off());

  EXPECT_EQ(fake_disk().syncs, 1);
  EXPECT_EQ(copy->state().spooled, log.size());
  EXPECT_EQ(Copy::inspect(standby)->flushed, flushed);
  expect_current();
}

TEST_F(PuttingOff, TheSpoolOutlastsARestartAndGoesOn) {
  write_and_put_off();
  reopen();
  EXPECT_EQ(copy->state().applied, log.back().stamp);
  EXPECT_EQ(copy->state().spooled, log.size());

  write_and_put_off();
  expect_current();
}

TEST_F(PuttingOff, TheSpoolStaysUntilItsRecordsAreFlushed) {
  write_and_put_off();
  const Stamp trimmed = log.back().stamp;
  write(1);
  ASSERT_THAT(copy->apply(log[trimmed.index].bytes), IsOk());

  reopen();

  ASSERT_THAT(copy->require(trimmed), IsOk());
  ASSERT_EQ(copy->state().phase, whole) << copy->state().trouble;
  apply_all();
  expect_current();
}

TEST_F(PuttingOff, ASpoolThatComesBackAfterItsFlushIsIgnored) {
  write_and_put_off();
  const std::string old = read_file(Folder(standby).spool()).value();
  write(10);
  apply_all();
  ASSERT_THAT(replace_file(Folder(standby).spool(), old), IsOk());

  reopen();

  EXPECT_EQ(copy->state().applied, log.back().stamp);
  write(10);
  EXPECT_FALSE(put_off());
  apply_all();
  expect_current();
}

TEST_F(PuttingOff, RotInTheSpoolLeavesTheCopyBehindTheLog) {
  write_and_put_off();
  rot(Folder(standby).spool(), file_size(Folder(standby).spool()) - 20);
  EXPECT_THAT(copy->flush(), IsError(EBADMSG, "damaged"));

  reopen();

  EXPECT_LT(copy->state().spooled, log.size());
  ASSERT_THAT(copy->require(log.back().stamp), IsOk());
  EXPECT_EQ(copy->state().phase, needs_fetch);
}

TEST_F(PuttingOff, TheRecordsAfterRotStayUntilTheDataHasThem) {
  const Stamp flushed = copy->state().flushed;
  write_and_put_off();
  rot(Folder(standby).spool(), 10);
  const auto expect_the_rest = [&] {
    kit::copies::SpooledRecords records;
    records.read(Folder(standby), 0);
    EXPECT_EQ(records.reach_from(flushed), flushed);
    EXPECT_EQ(records.reach_from(log[flushed.index].stamp), log.back().stamp);
  };

  reopen();
  ASSERT_THAT(copy->flush(), IsOk());
  expect_the_rest();
  ASSERT_THAT(copy->require(log.back().stamp), IsOk());
  expect_the_rest();

  kit::copies::SpooledRecords others;
  others.add(log[flushed.index].bytes);
  ASSERT_THAT(copy->appeal(&others), IsOk());
  copy->set_mark(log.size());
  copy->take_job()();
  expect_current();
}

TEST_F(PuttingOff, ABadSectorInTheSpoolLeavesTheCopyToASeeding) {
  write_and_put_off();
  const Hold spoiled = spoil_sector(Folder(standby).spool(), 0);
  EXPECT_FALSE(copy->flush());
  copy.reset();

  auto reopened = Copy::open(standby, volume);

  ASSERT_THAT(reopened, IsOk());
  ASSERT_THAT((*reopened)->require(log.back().stamp), IsOk());
  EXPECT_EQ((*reopened)->state().phase, needs_fetch);
  write(1);
  EXPECT_THAT((*reopened)->apply(log.back().bytes), IsOk());
}

TEST_F(PuttingOff, ASpoolThatHasBeenRemovedTakesNoMoreAndIsApplied) {
  write_and_put_off();
  remove(Folder(standby).spool());
  write(10);

  EXPECT_FALSE(put_off());

  apply_all();
  expect_current();
}

TEST_F(PuttingOff, ACopyThatWasMarkedInErrorGoesOnWithItsSpool) {
  write_and_put_off();
  ASSERT_THAT(
      Folder(standby).mark_unsound(kit::copies::Verdict::unreadable, "a read has failed once"),
      IsOk());
  ASSERT_THAT(copy->flush(), IsOk());
  ASSERT_EQ(copy->state().phase, needs_fetch);

  ASSERT_THAT(copy->require(log.back().stamp), IsOk());
  ASSERT_THAT(copy->appeal(), IsOk());
  copy->set_mark(log.size());
  copy->take_job()();

  expect_current();
}

TEST_F(PuttingOff, IsRefusedPastItsLimitAndForADigestOrAnAllocation) {
  write(10);
  EXPECT_FALSE(put_off(100));
  apply_all();

  ASSERT_THAT(writer->run([](Database& db) { return db.objects().allocate(7, 0, 1 << 20); }),
              IsOk());
  write(0);
  EXPECT_FALSE(put_off());
  apply_all();

  writer->replication().compare_copies();
  write(1);
  EXPECT_FALSE(put_off());
}

TEST_F(PuttingOff, AFetchHasTheSpoolsRecordsIfTheCopyIsOpen) {
  write_and_put_off();
  EXPECT_EQ(fetch(), log.back().stamp);
}

TEST_F(PuttingOff, AFetchHasTheSpoolsRecordsIfTheCopyIsClosed) {
  write_and_put_off();
  copy.reset();
  EXPECT_EQ(fetch(), log.back().stamp);
}

}  // namespace
}  // namespace perdure::testing
