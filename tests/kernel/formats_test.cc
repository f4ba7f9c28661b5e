#include <gmock/gmock.h>

#include "guest/host/launcher.h"
#include "kernel/saved.pb.h"
#include "tests/kernel/run.h"

namespace perdure::kernel {
namespace {

class Nothing final : public image::Source {
  Result<std::string> blob(BlobId /*id*/) override { return fail(ENODATA); }
  Result<image::PinnedFile> file(FileId /*id*/) override { return fail(ENODATA); }
};

/// A checkpoint of a program that has yet to load, to be changed and restored.
class NewerCheckpoint : public ::testing::Test {
 protected:
  NewerCheckpoint() {
    image::Snapshot snapshot;
    const auto made = Kernel::create(*launcher_, run_.outside, run_.spec, {}, {}).value();
    INVARIANT(saved.ParseFromString(made->save(snapshot).value()));
  }

  Error refusal() {
    Nothing source;
    return Kernel::restore(*launcher_, run_.outside, run_.spec, {}, saved.SerializeAsString(),
                           source)
        .error();
  }

  SavedKernel saved;

 private:
  testing::Run run_{{"/bin/true"}};
  std::unique_ptr<guest::Launcher> launcher_ = guest::Launcher::create().value();
};

TEST_F(NewerCheckpoint, OfTheKernelIsRefused) {
  saved.set_version(saved.version() + 1);
  EXPECT_EQ(refusal().code, ENOTSUP);
}

TEST_F(NewerCheckpoint, OfTheFilesIsRefused) {
  saved.mutable_files()->set_version(saved.files().version() + 1);
  EXPECT_EQ(refusal().code, ENOTSUP);
}

}  // namespace
}  // namespace perdure::kernel
