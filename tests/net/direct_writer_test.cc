#include "io/direct_writer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>

#include "base/file.h"
#include "net/loop.h"
#include "tests/base/scratch_folder.h"

namespace perdure::io {
namespace {

class DirectWriterTest : public ::testing::Test {
 protected:
  Result<> wait_for_result() {
    result.reset();
    while (!result) loop.run();
    return *result;
  }

  net::Loop loop;
  std::optional<Result<>> result;
  DirectWriter writer{
      loop, LoopLock::create(loop, {[this] { loop.run(); }, [this] { loop.stop(); }}).value(),
      [this](const Result<>& written) {
        result = written;
        loop.stop();
      }};
  testing::ScratchFolder folder;
  Path path = folder.path() / "log";
  Fd file{::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
};

TEST_F(DirectWriterTest, WritesTheBytesWhereTheyBelong) {
  ASSERT_TRUE(writer.write(file.get(), 2, "abc"));
  EXPECT_TRUE(wait_for_result());
  EXPECT_EQ(read_file(path).value(), std::string("\0\0abc", 5));
}

// Linux accepts the submission, and gives the error as its result.
TEST_F(DirectWriterTest, ReportsAWriteThatFails) {
  const Fd sealed(::memfd_create("sealed", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  ASSERT_EQ(::fcntl(sealed.get(), F_ADD_SEALS, F_SEAL_WRITE), 0);
  ASSERT_TRUE(writer.write(sealed.get(), 0, "abc"));
  const Result<> written = wait_for_result();
  ASSERT_FALSE(written);
  EXPECT_EQ(written.error().code, EPERM);
}

TEST_F(DirectWriterTest, ReportsAShortWriteAsFailed) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), 0);
  const Fd reading(ends[0]);
  const Fd writing(ends[1]);
  const std::string bytes(::fcntl(writing.get(), F_GETPIPE_SZ) + 1, 'x');
  ASSERT_TRUE(writer.write(writing.get(), 0, bytes));
  const Result<> written = wait_for_result();
  ASSERT_FALSE(written);
  EXPECT_EQ(written.error().code, EIO);
}

TEST_F(DirectWriterTest, LeavesAWriteThatIsRefusedToItsCallerAndThenDeclines) {
  const Fd read_only(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_TRUE(writer.write(read_only.get(), 0, "abc"));
  const Result<> written = wait_for_result();
  ASSERT_FALSE(written);
  EXPECT_EQ(written.error().code, ENOTSUP);
  EXPECT_FALSE(writer.write(file.get(), 0, "abc"));
}

// The submission ends only if the loop goes on without it, and empties the pipe.
TEST_F(DirectWriterTest, TheLoopRunsWhileASubmissionIsBlockedAndTheNextWriteIsDeclined) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
  const Fd reading(ends[0]);
  const Fd writing(ends[1]);
  std::string bytes(::fcntl(writing.get(), F_GETPIPE_SZ), 'x');
  ASSERT_EQ(::write(writing.get(), bytes.data(), bytes.size()), std::ssize(bytes));

  ASSERT_TRUE(writer.write(writing.get(), 0, "abc"));
  // This is posted after the job.
  Hold timer;
  loop.post([&] {
    timer = loop.after(100ms, [&] {
      EXPECT_FALSE(result);
      EXPECT_EQ(::read(reading.get(), bytes.data(), bytes.size()), std::ssize(bytes));
    });
  });

  EXPECT_TRUE(wait_for_result());
  EXPECT_FALSE(writer.write(file.get(), 0, "abc"));
}

}  // namespace
}  // namespace perdure::io
