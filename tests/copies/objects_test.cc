#include "tests/copies/writer.h"

namespace perdure::testing {
namespace {

struct PinnedObjects : ::testing::Test {
  static auto write(std::uint64_t offset, const std::string& bytes) {
    return [=](Database& database) { return database.objects().write(9, offset, bytes); };
  }

  ObjectDisk disk;
  ScratchFolder folder;
  std::optional<Writer> writer{std::in_place, folder.path(), 1};
};

TEST_F(PinnedObjects, UndoingFullDisksAndPowerCutsChangeNoResult) {
  std::minstd_rand random(1);
  for (int batch = 0; batch < 1500 && !HasFailure(); ++batch) {
    SCOPED_TRACE(batch);
    fake_disk().full = random() % 20 == 0;
    writer->run_random_batch();
    fake_disk().full = false;
    if (random() % 30 == 0) {
      EXPECT_THAT(writer->backend().flush(), IsOk());
    }
    if (random() % 15 != 0) continue;
    const Data confirmed = writer->data;
    writer.reset();
    if (random() % 2 == 0) disk.cut_power(folder.path());
    EXPECT_TRUE(Data::in(folder.path()) == confirmed);
    EXPECT_TRUE(writer.emplace(folder.path(), random()).data == confirmed);
  }
}

TEST_F(PinnedObjects, AWriteWithADirectStatementTakesOneSync) {
  ASSERT_THAT(writer->run(write(0, "first")), IsOk());
  fake_disk() = {};

  EXPECT_THAT(writer->run([](Database& database) {
    database.run("INSERT INTO counters VALUES (1, 1)");
    return database.objects().write(9, 0, std::string(1 << 20, 'x'));
  }),
              IsOk());

  EXPECT_EQ(fake_disk().syncs, 1);
}

TEST_F(PinnedObjects, TheEditsOfABatchThatIsTooLargeForTheLogSurviveAPowerCut) {
  ASSERT_THAT(writer->run([](Database& database) {
    for (int key = 0; key < 10'000; ++key)
      database.defer("INSERT INTO counters VALUES (?, 0)", key);
    return database.objects().write(9, 0, "kept");
  }),
              IsOk());

  for (int cuts = 0; cuts < 2; ++cuts) {
    writer.reset();
    disk.cut_power(folder.path());
    EXPECT_EQ(writer.emplace(folder.path(), 1).database().objects().read(9, 0, 4), "kept");
  }
}

TEST_F(PinnedObjects, ADamagedBlockFailsOnlyTheCallsThatNeedIt) {
  ASSERT_THAT(writer->run(write(0, std::string(8192, 'x'))), IsOk());
  ASSERT_THAT(writer->backend().flush(), IsOk());
  kit::sqlite::Objects& objects = writer->database().objects();

  rot(folder.path() / "objects/9", 5000);

  EXPECT_EQ(objects.read(9, 4090, 6), "xxxxxx");
  EXPECT_THAT(objects.read(9, 4090, 7), IsError(EIO, "the block at byte 4096 fails its check"));
  EXPECT_THAT(writer->run(write(8000, "y")), IsError(EIO, "is damaged"));
  EXPECT_THAT(writer->run(write(4096, std::string(4096, 'y'))), IsOk());
  EXPECT_EQ(objects.read(9, 4095, 2), "xy");
}

TEST_F(PinnedObjects, ALostFileIsNotTakenForZeros) {
  ASSERT_THAT(writer->run(write(0, "bytes")), IsOk());
  ASSERT_THAT(writer->backend().flush(), IsOk());
  writer.reset();

  std::filesystem::remove(folder.path() / "objects/9");

  EXPECT_THAT(writer.emplace(folder.path(), 1).database().objects().read(9, 0, 5),
              IsError(EIO, "is damaged"));
}

TEST_F(PinnedObjects, WhatCannotFitIsRefused) {
  constexpr auto size_max = kit::sqlite::Objects::size_max;
  EXPECT_THAT(writer->run(write(size_max - 1, "xy")), IsError(EFBIG, "at most 8 TiB"));
  EXPECT_THAT(writer->run(write(UINT64_MAX, "x")), IsError(EFBIG, ""));
}

}  // namespace
}  // namespace perdure::testing
