#include "kernel/identity.h"

#include <gmock/gmock.h>

#include <set>

#include "tests/kernel/run.h"

namespace perdure::kernel {
namespace {

using ::testing::MatchesRegex;

TEST(Identity, AWholeFleetHasDifferentPidsAndHostNames) {
  std::set<int> pids;
  std::set<std::string> hosts;
  for (std::uint64_t number = 0; number < 40'000; ++number) {
    const Identity identity = Identity::of({number, 0}, fmt::format("plan-{}", number));
    ASSERT_TRUE(identity.first_process >= lowest_process_id &&
                identity.first_process < process_id_limit);
    pids.insert(identity.first_process);
    hosts.insert(identity.host_name);
  }
  EXPECT_EQ(pids.size(), 40'000);
  EXPECT_EQ(hosts.size(), 40'000);
}

TEST(Identity, TheLargestCountHasDifferentPids) {
  std::vector<bool> is_used(process_id_limit);
  for (std::uint64_t number = 0; number < 1'000'000; ++number) {
    const int pid = Identity::of({number, 0}, fmt::format("plan-{}", number)).first_process;
    ASSERT_FALSE(is_used.at(pid)) << number;
    is_used[pid] = true;
  }
}

TEST(Identity, TheHostNameIsOneValidLabelAndNewForEachRunOfAName) {
  const std::string name = "Plan_b.2" + std::string(120, 'x');
  EXPECT_THAT(Identity::of({1, 0}, name).host_name, MatchesRegex("plan-b-2x{38}-[0-9a-f]{16}"));
  EXPECT_NE(Identity::of({1, 0}, name).host_name, Identity::of({2, 0}, name).host_name);
}

TEST(Identity, ItIsTheSameEverywhereAndInEveryLife) {
  testing::Run run(
      {"/bin/sh", "-c",
       "echo $$; uname -n; cat /proc/sys/kernel/hostname /etc/hostname /etc/machine-id"});
  run.crash_every = 11;
  const auto [host, pid, machine] = Identity::of(run.id, run.spec.name());
  EXPECT_EQ(run.finish().output, fmt::format("{0}\n{1}\n{1}\n{1}\n{2}\n", pid, host, machine));
}

TEST(Identity, PidsStartAgainAtTheLimit) {
  testing::Run run({"/bin/sh", "-c", "sleep 1 & /bin/true & echo $!; wait"});
  run.crash_every = 5;
  const auto first = [&] { return Identity::of(run.id, run.spec.name()).first_process; };
  for (int number = 0; first() < process_id_limit - 64; ++number)
    run.spec.set_name(fmt::format("job-{}", number));
  while (first() != process_id_limit - 1) ++run.id.low;
  EXPECT_EQ(run.finish().output, fmt::format("{}\n", lowest_process_id + 1));
}

TEST(Identity, AConvertedProcessKeepsWhatTheOldEmulationToldIt) {
  testing::Run run({"/bin/sh", "-c", "echo $$; uname -n; sleep 1; sh -c 'echo $$'; uname -n"});
  run.convert_when_asleep(2);
  EXPECT_EQ(run.finish().output, "2\nperdure\n5\nperdure\n");
}

}  // namespace
}  // namespace perdure::kernel
