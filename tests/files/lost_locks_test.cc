#include <gmock/gmock.h>
#include <sys/file.h>

#include "tests/files/process.h"

namespace perdure::testing {
namespace {

TEST(LostLocks, ANewerLeaseDoesNotHideAnOlderOne) {
  Process process({"/data"});
  // The older grant is read last, as when it has waited through a pause.
  for (const int token : {8, 7}) {
    process.outside.storage.lock_token = token;
    const int file = process.open(fmt::format("/data/{}", token), O_WRONLY | O_CREAT).value();
    ASSERT_TRUE(process.run([&](const files::Caller& caller) {
      return caller.descriptors.get(file).value()->lock(caller.memo, LOCK_EX);
    }));
  }

  calls::Operation transfer;
  process.vfs().guard(transfer);

  ASSERT_EQ(transfer.guards_size(), 1);
  EXPECT_EQ(transfer.guards(0).token(), 7);
}

}  // namespace
}  // namespace perdure::testing
