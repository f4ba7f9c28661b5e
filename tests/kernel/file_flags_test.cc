// Each flag of a call on files, pipes and sockets has Linux's effect, or is refused by name.

#include <gmock/gmock.h>

#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class FileFlags : public ::testing::TestWithParam<const char*> {};

TEST_P(FileFlags, ActAsOnLinuxThroughCrashes) {
  const Outcome native = run_natively({program("file_flags")});
  ASSERT_EQ(native.status, 0) << native.output;
  testing::Run run({program("file_flags")});
  run.spec.set_working_folder(GetParam());
  run.crash_every = 1;

  EXPECT_EQ(run.finish(), native);
  EXPECT_THAT(run.outside.reports, ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(In, FileFlags, ::testing::Values("/mnt/work", "/tmp"),
                         [](const auto& info) { return info.index == 0 ? "AMount" : "Tmp"; });

constexpr const char* refusals = R"(
import errno, fcntl, os, socket, struct
def show(action):
    try: action(); print("accepted")
    except OSError as error: print(errno.errorcode[error.errno])
def connect_from_port():
    with socket.socket() as client:
        client.bind(("127.0.0.1", 4000)); client.connect(("127.0.0.1", 9))
show(lambda: fcntl.fcntl(socket.socket(), fcntl.F_SETFL, os.O_ASYNC))
show(lambda: fcntl.fcntl(os.pipe()[1], fcntl.F_SETFL, os.O_DIRECT))
show(lambda: fcntl.flock(os.open("/etc/passwd", os.O_RDONLY), fcntl.LOCK_EX))
show(lambda: socket.socket().setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 5)))
show(connect_from_port)
show(lambda: os.open("tool", os.O_CREAT, 0o4755))
)";

TEST(FileFlag, ThatCouldHaveNoEffectIsRefusedByName) {
  testing::Run run({"/usr/bin/python3", "-c", refusals});

  EXPECT_EQ(run.finish(),
            (Outcome{0, "EINVAL\nEINVAL\nENOLCK\nENOPROTOOPT\nEADDRNOTAVAIL\nEPERM\n"}));
  EXPECT_THAT(run.outside.reports,
              ElementsAre(HasSubstr("O_ASYNC"), HasSubstr("O_DIRECT"), HasSubstr("flock"),
                          HasSubstr("SO_LINGER"), HasSubstr("chosen port"), HasSubstr("set-ID")));
}

TEST(Refusals, OfLockedMemoryPreallocationAndUrgentDataAreNamed) {
  testing::Run run({"/usr/bin/python3", "-Sc", R"(
import ctypes, errno, os, socket
libc = ctypes.CDLL(None, use_errno=True)
def show(result): print(result, errno.errorcode[ctypes.get_errno()])
FALLOC_FL_KEEP_SIZE, ends = 1, socket.socketpair()
print(libc.mlockall(1), libc.mlock(b"secret", 6))
show(libc.mlock(4096, 1))
show(libc.fallocate(os.memfd_create("file"), FALLOC_FL_KEEP_SIZE, 0, 1))
show(libc.recv(ends[0].fileno(), b"x", 1, int(socket.MSG_OOB)))
)"});

  EXPECT_EQ(run.finish(), (Outcome{0, "0 0\n-1 ENOMEM\n-1 ENOTSUP\n-1 EINVAL\n"}));
  EXPECT_THAT(run.outside.reports,
              ElementsAre(HasSubstr("locking"), HasSubstr("fallocate"), HasSubstr("urgent")));
}

TEST(Refusals, ThatProgramsDoWithoutAreOnlyEvents) {
  testing::Run run({"/usr/bin/python3", "-Sc", R"(
import os
for attempt in (lambda: os.setxattr(".", "user.a", b""), lambda: os.chown(".", 4321, -1),
                lambda: os.open(".", os.O_TMPFILE | os.O_RDWR), lambda: os.setuid(4321)) * 2:
    try: attempt()
    except OSError: print("no", end=" ")
)"});

  EXPECT_EQ(run.finish(), (Outcome{0, "no no no no no no no no "}));
  EXPECT_THAT(run.outside.reports, ElementsAre());
  EXPECT_THAT(run.outside.refusals, ElementsAre(HasSubstr("setxattr"), HasSubstr("owner"),
                                                HasSubstr("O_TMPFILE"), HasSubstr("user")));
}

TEST(Fallocate, AHoleInAPrivateFileGivesItsRoomBack) {
  testing::Run run({"/bin/sh", "-c",
                    "cd /tmp; fallocate -l 40M a && fallocate -p -l 39M a && fallocate -l 40M b"});
  run.spec.set_memory_bytes_max(64 << 20);

  EXPECT_EQ(run.finish().status, 0) << run.stream(outside::standard_error);
}

TEST(Fallocate, OfAPrivateFileTakesItsRoomAtOnce) {
  testing::Run run({"/bin/sh", "-c", "fallocate -l 40M /tmp/a && ! fallocate -l 40M /tmp/b"});
  run.spec.set_memory_bytes_max(64 << 20);

  EXPECT_EQ(run.finish().status, 0);
  EXPECT_THAT(run.stream(outside::standard_error), HasSubstr("No space left"));
}

}  // namespace
}  // namespace perdure::testing
