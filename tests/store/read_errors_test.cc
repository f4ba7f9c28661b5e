#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <map>
#include <thread>

#include "io/disk.h"
#include "tests/base/scratch_folder.h"

namespace perdure::store {
namespace {

/// For the rest of the calling thread's life.
bool fail_reads_with(int error) {
  auto filter = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pread64, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | static_cast<std::uint32_t>(error)),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog program{filter.size(), filter.data()};
  return ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(ReadErrors, UnreadableBytesAreAnInputOutputError) {
  const testing::ScratchFolder scratch;
  const auto file = io::open_disk(scratch.path()).value()->create("data").value();
  const std::map<int, int> expected{
      {ENODATA, EIO}, {EILSEQ, EIO}, {EUCLEAN, EIO}, {ENOMEM, ENOMEM}};
  for (const auto& errors : expected) {
    std::jthread([&] {
      ASSERT_TRUE(fail_reads_with(errors.first));
      std::string buffer;
      io::File::Read read{.into = io::aligned_within(buffer, io::block_bytes_max)};
      file->read_all({&read, 1});
      ASSERT_FALSE(read.got);
      EXPECT_EQ(read.got.error().code, errors.second);
      EXPECT_EQ(file->read(0, 1).error().code, errors.second);
    });
  }
}

}  // namespace
}  // namespace perdure::store
