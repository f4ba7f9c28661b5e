#include <gmock/gmock.h>

#include "tests/files/process.h"

namespace perdure::testing {
namespace {

using ::testing::ElementsAre;

TEST(MountSync, AnFsyncHasTheServerSyncTheFileAfterItsWrites) {
  Process process({"/data"});
  const int file = process.open("/data/f", O_WRONLY | O_CREAT).value();
  ASSERT_TRUE(process.write(file, "route"));

  ASSERT_TRUE(process.sync(file));
  ASSERT_TRUE(process.write(file, "s"));
  ASSERT_TRUE(process.close(file));

  EXPECT_THAT(process.outside.storage.synced_sizes, ElementsAre(5));
}

}  // namespace
}  // namespace perdure::testing
