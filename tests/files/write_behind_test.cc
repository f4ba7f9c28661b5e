#include "files/write_behind/write_behind.h"

#include <gmock/gmock.h>

#include "files/tree/services.h"
#include "perdure/ops.h"
#include "tests/files/process.h"

namespace perdure::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

/// Answers nothing, and keeps the bytes of the writes in the order in which they leave.
class HoldingOutside final : public FakeOutside {
 public:
  HoldingOutside() : FakeOutside("/", 1) {}

  Result<CallId> call(HandleId handle, const calls::Operation& write) override {
    const CallId id = TRY(call_soon(handle, write));
    hasten(id);
    return id;
  }
  Result<CallId> call_soon(HandleId, const calls::Operation& write) override {
    last_ = last_.next();
    held_[last_] = write.strings(0);
    return last_;
  }
  bool extend(CallId id, std::string_view bytes) override {
    if (!held_.contains(id)) return false;
    held_[id] += bytes;
    return true;
  }
  void hasten(CallId id) override {
    if (const auto held = held_.extract(id)) left += held.mapped();
  }

  std::string left;

 private:
  CallId last_;
  std::map<CallId, std::string> held_;
};

TEST(WriteBehind, NoWriteOvertakesABurstToAnotherFileOfItsServer) {
  HoldingOutside outside;
  files::WriteBehind writes(outside);
  writes.set_author({1, 1});
  const std::string order = "aaaaaaaaaaaabaaabbbbbbbbbbbba";

  for (const char name : order) {
    const std::uint64_t file = static_cast<unsigned char>(name);
    const auto append = files::make_operation(PERDURE_OP_APPEND, {}, {std::string(1, name)});
    ASSERT_TRUE(writes.start({HandleId{file}, {1, file}}, append, false));
  }

  EXPECT_EQ(outside.left + 'a', order);
}

/// Under the emulation of release 0.2.0.
class OldMount : public ::testing::Test {
 protected:
  OldMount() {
    process.emulation = outside::Emulation(3);
    process.crash();
  }

  Process process{{"/data"}};
};

TEST_F(OldMount, AWriteReturnsBeforeItsAnswerAndCloseWaitsForIt) {
  const int file = process.open("/data/f", O_WRONLY | O_CREAT).value();

  ASSERT_TRUE(process.write(file, "route"));
  EXPECT_EQ(read_file(process.shared() / "f").value(), "");
  ASSERT_TRUE(process.close(file));

  EXPECT_EQ(read_file(process.shared() / "f").value(), "route");
}

TEST_F(OldMount, AFailedWriteIsGivenOnceByTheNextWriteSyncOrClose) {
  const int file = process.open("/data/f", O_WRONLY | O_CREAT).value();
  process.outside.storage.fail_writes_with(ENOSPC);

  ASSERT_TRUE(process.write(file, "one"));
  EXPECT_EQ(error_of(process.sync(file)), ENOSPC);
  EXPECT_EQ(error_of(process.sync(file)), 0);
  ASSERT_TRUE(process.write(file, "two"));
  process.answer_all();
  EXPECT_EQ(error_of(process.write(file, "three")), ENOSPC);
  ASSERT_TRUE(process.write(file, "four"));
  EXPECT_EQ(error_of(process.close(file)), ENOSPC);
  EXPECT_THAT(process.outside.reports, ElementsAre());
}

TEST_F(OldMount, AFailedWriteThatTheProgramNeverAsksAboutIsReported) {
  const int file = process.open("/data/f", O_WRONLY | O_CREAT).value();
  process.outside.storage.fail_writes_with(ENOSPC);
  ASSERT_TRUE(process.write(file, "lost"));

  const Result<> drained =
      process.run([&](const auto& caller) { return process.vfs().drain(caller.memo); });

  ASSERT_FALSE(drained);
  EXPECT_EQ(drained.error().code, ENOSPC);
  EXPECT_THAT(process.outside.reports, ElementsAre(HasSubstr("No space left")));
}

TEST_F(OldMount, WritesInFlightAreBounded) {
  process.crashes_at_each_step = false;
  const int file = process.open("/data/f", O_WRONLY | O_CREAT).value();

  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(process.write(file, "x"));
  EXPECT_EQ(process.outside.calls_remembered(), files::writes_behind_max);

  ASSERT_TRUE(process.write(file, std::string(20 << 20, 'y')));
  EXPECT_GE(std::filesystem::file_size(process.shared() / "f") + files::bytes_behind_max, 20 << 20);
}

}  // namespace
}  // namespace perdure::testing
