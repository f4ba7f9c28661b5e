#include "lab/record/merge.h"

#include <gmock/gmock.h>

namespace perdure::lab {
namespace {

using ::testing::HasSubstr;

/// A machine loses its power at 100, and is replaced by another, which has it back at 300.
class Merge : public ::testing::Test {
 protected:
  Merge() {
    std::filesystem::create_directories(out);
    sit(old, 1, {"power_cut", 100, never, {"machine-0"}}, "old");
    sit(fresh, 2, {"power_cut", carried_over, 300, {"machine-0"}}, "fresh");
  }
  ~Merge() override { std::filesystem::remove_all(root); }

  static void sit(const Path& member, Time began, const FaultRecord& fault, const char* mark) {
    const Path sitting = sitting_folder(member, began);
    for (const Path& folder : {trace_folder(sitting), server_copy(member, "queue-0", 0)}) {
      ASSERT_TRUE(make_folders(folder));
      ASSERT_TRUE(replace_file(folder / "0.bin", mark));
    }
    std::filesystem::create_symlink("elsewhere", server_copy(member, "queue-0", 0) / "log");
    ASSERT_TRUE(save_run(sitting, {.faults = {fault}}));
  }

  const Path root = std::filesystem::temp_directory_path() / fmt::format("merge-{}", ::getpid());
  const Path old = root / "old";
  const Path fresh = root / "fresh";
  const Path out = root / "out";
};

TEST_F(Merge, AReplacedMachinesRecordComesFirstWhateverTheOrderGiven) {
  ASSERT_TRUE(merge_records(std::vector{fresh, old}, out));
  const std::vector<FaultRecord> faults = load_run(out).value().faults;
  ASSERT_EQ(faults.size(), 1);
  EXPECT_EQ(std::pair(faults[0].start, faults[0].end), std::pair(100L, 300L));
  EXPECT_EQ(read_file(server_copy(out, "queue-0", 0) / "0.bin").value(), "old");
  EXPECT_EQ(read_file(server_copy(out, "queue-0", 1) / "0.bin").value(), "fresh");
  EXPECT_EQ(read_file(trace_folder(out) / "1.bin").value(), "fresh");
}

TEST_F(Merge, AMissingRecordIsRefused) {
  EXPECT_THAT(merge_records(std::vector{fresh}, out).error().message, HasSubstr("is missing"));
}

TEST_F(Merge, RecordsOfDifferentRunsAreRefused) {
  ASSERT_TRUE(save_run(sitting_folder(fresh, 2), {.seed = 7}));
  EXPECT_THAT(merge_records(std::vector{old, fresh}, out).error().message, HasSubstr("different"));
}

}  // namespace
}  // namespace perdure::lab
