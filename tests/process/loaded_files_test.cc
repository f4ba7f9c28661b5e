#include "process/pins/loaded_files.h"

#include <gmock/gmock.h>

#include <fstream>

#include "calls/protocol.h"
#include "net/loop.h"
#include "process/pins/host_file_check.h"
#include "process/pins/pins.h"
#include "tests/base/scratch_folder.h"

namespace perdure::process {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ManualWorker final : public io::Worker {
 public:
  void run(Task work, Task done) override { job_ = {std::move(work), std::move(done)}; }
  void finish() {
    auto [work, done] = std::exchange(job_, {});
    work();
    done();
  }

 private:
  std::pair<Task, Task> job_;
};

class LoadedFilesTest : public ::testing::Test {
 protected:
  /// Replaces the file, as a package manager does.
  std::string install(const std::string& name, std::string_view bytes) {
    std::ofstream(folder_ / "new") << bytes;
    std::filesystem::rename(folder_ / "new", folder_ / name);
    return folder_ / name;
  }

  void ask(host::Query code, const std::string& path) {
    const calls::Operation query = calls::make_operation(code, {1, 0}, {path, "", ""});
    const host::Reply reply = host::answer(query, {::geteuid(), ::getegid()});
    Entry::Answered answered;
    answered.set_outcome(reply.outcome.SerializeAsString());
    if (reply.to_pin) answered.mutable_pinned()->set_id(identify(reply.to_pin.get())->bytes());
    loaded_.on_answer(query, answered);
  }

  std::vector<std::string> changed_after_a_resume() {
    Image image;
    loaded_.save(image);
    LoadedFiles restored;
    restored.restore(image);
    net::Loop loop;
    ManualWorker worker;
    const host::HiddenPaths hidden;
    HostFileCheck check(loop, worker, hidden);
    std::optional<std::vector<std::string>> changed;
    check.check({::geteuid(), ::getegid(), restored.all()},
                [&](std::vector<std::string> paths) { changed = std::move(paths); });
    worker.finish();
    return changed.value();
  }

  testing::ScratchFolder scratch_;
  Path folder_ = scratch_.path();
  LoadedFiles loaded_;
};

TEST_F(LoadedFilesTest, BytecodeThatAnotherMachineHasCompiledDoesNotCount) {
  std::filesystem::create_directory(folder_ / "__pycache__");
  ask(host::query_stat, install("rates.py", "one"));
  ask(host::query_open, install("__pycache__/rates.cpython-311.pyc", "here"));
  install("__pycache__/rates.cpython-311.pyc", "there");

  EXPECT_THAT(changed_after_a_resume(), IsEmpty());
}

TEST_F(LoadedFilesTest, OtherBytesOfTheSameSizeAndARemovalCount) {
  const std::string edited = install("edited", "one"), removed = install("removed", "one");
  for (const std::string& path : {edited, removed, install("kept", "one")}) {
    ask(host::query_open, path);
  }

  install("edited", "two");
  std::filesystem::remove(removed);

  EXPECT_THAT(changed_after_a_resume(), ElementsAre(edited, removed));
}

TEST_F(LoadedFilesTest, AnEqualCopyAsOnAnotherMachineDoesNotCount) {
  ask(host::query_open, install("library", "one"));

  install("library", "one");

  EXPECT_THAT(changed_after_a_resume(), IsEmpty());
}

TEST_F(LoadedFilesTest, ALinkThatLeadsToAnotherVersionCounts) {
  const Path link = folder_ / "current";
  std::filesystem::create_symlink(install("v1", "one"), link);
  ask(host::query_open, link);

  std::filesystem::remove(link);
  std::filesystem::create_symlink(install("v2", "two"), link);

  EXPECT_THAT(changed_after_a_resume(), ElementsAre(link.string()));
}

TEST_F(LoadedFilesTest, OnlyAPythonModuleIsLoadedByALookAtItsStatus) {
  const std::string module = install("core.py", "one");
  ask(host::query_stat, module);
  ask(host::query_stat, install("data", "one"));

  install("data", "three");
  ask(host::query_stat, install("core.py", "three"));

  EXPECT_THAT(changed_after_a_resume(), ElementsAre(module));
}

TEST_F(LoadedFilesTest, AFileThatWasReadAgainIsUpToDate) {
  ask(host::query_open, install("rates", "one"));

  ask(host::query_open, install("rates", "two"));

  EXPECT_THAT(changed_after_a_resume(), IsEmpty());
}

TEST(ChangedFilesWarning, NamesTheFirstFewAndCountsTheRest) {
  EXPECT_THAT(warning_of_changed("host", std::vector<std::string>(10, "/a")),
              ::testing::HasSubstr(": /a, /a, /a, /a, /a, /a, /a, /a and 2 more."));
}

}  // namespace
}  // namespace perdure::process
