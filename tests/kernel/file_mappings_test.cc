// Large transfers go piece by piece, and a shared mapping is true or is refused.

#include <gmock/gmock.h>

#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class LargeFile : public ::testing::TestWithParam<std::tuple<std::string, std::string>> {};

TEST_P(LargeFile, GivesWayToTheNodeAndIsNeverHeldWholeInACheckpoint) {
  const auto& [folder, use] = GetParam();
  const std::vector<std::string> command{program("large"), use};
  testing::Run run(command);
  run.spec.set_working_folder(folder);
  run.crash_every = 5;

  EXPECT_EQ(run.finish(), run_natively(command)) << run.stream(outside::standard_error);
  EXPECT_GE(run.outside.yields, 1);
  EXPECT_LT(run.saved_bytes_max, 5 << 20);
  EXPECT_EQ(run.outside.calls_remembered(), 0);
}

INSTANTIATE_TEST_SUITE_P(In, LargeFile,
                         ::testing::Combine(::testing::Values("/mnt/work", "/tmp"),
                                            ::testing::Values("map", "read", "write", "run")),
                         [](const auto& info) {
                           return (std::get<0>(info.param) == "/tmp" ? "tmp_" : "mount_") +
                                  std::get<1>(info.param);
                         });

constexpr const char* share = R"(
import errno, mmap, sys
open("table", "w").write("old")
for path in sys.argv[1:]:
    with open(path) as file:
        mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_COPY)
        try: mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_READ); print("shared")
        except OSError as error: print(errno.errorcode[error.errno])
)";

TEST(SharedMapping, OfAFileThatOthersCouldWriteIsRefusedByName) {
  testing::Run run({"/usr/bin/python3", "-c", share, "table", "/etc/passwd"});

  EXPECT_EQ(run.finish(), (Outcome{0, "ENODEV\nENODEV\n"}));
  EXPECT_THAT(run.outside.reports, ElementsAre(HasSubstr("MAP_SHARED of a mounted or host file")));
}

TEST(SharedMapping, OfTheProgramOrOfInstalledSoftwareIsGranted) {
  testing::Run run({"/usr/bin/python3", "-c", share, "/proc/self/exe", "/usr/lib/os-release"});

  EXPECT_EQ(run.finish(), (Outcome{0, "shared\nshared\n"}));
}

TEST(SharedMapping, IsStillACopyWhileAnOldLogIsReplayed) {
  testing::Run run({"/usr/bin/python3", "-c", share, "table"});
  run.emulation = outside::Emulation(2);

  EXPECT_EQ(run.finish(), (Outcome{0, "shared\n"}));
}

}  // namespace
}  // namespace perdure::testing
