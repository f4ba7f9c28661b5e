// A lease's renewal does not depend on the server of its holder's file locks.

#include <gmock/gmock.h>

#include "perdure/abi.h"
#include "perdure/ops.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

/// How often a holder of a file lock has it confirmed before one request.
int confirmations_before(std::uint32_t code, int system_call, outside::Emulation emulation = {}) {
  Run run({"/usr/bin/python3", "-Suc",
           fmt::format(R"(
import ctypes, fcntl, os, struct, time
syscall, buffer = ctypes.CDLL(None).syscall, ctypes.create_string_buffer
root = syscall({0}, b"storage-0")
fcntl.flock(os.open("f", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
request = buffer(struct.pack("4i", root, {1}, 0, 1), 1024)
if {2} == {3}: syscall({2}, request, 1, buffer(8))
else: syscall({2}, request, buffer(1024), buffer(1024), 1024)
time.sleep(1))",
                       +PERDURE_SYS_ATTACH, code, system_call, +PERDURE_SYS_START)});
  run.emulation = emulation;
  auto& counts = run.outside.storage.counts;
  run.is_done = [&] { return counts[code] > 0; };
  EXPECT_EQ(run.advance(), kernel::Kernel::State::ready) << run.stream(outside::standard_error);
  return counts[PERDURE_OP_CONFIRM_LOCKS];
}

TEST(Renewals, DoNotWaitForALocksServerAsOtherWritesDo) {
  for (const int system_call : {+PERDURE_SYS_CALL, +PERDURE_SYS_START}) {
    EXPECT_EQ(confirmations_before(PERDURE_OP_LEASE_RENEW, system_call), 0);
    EXPECT_EQ(confirmations_before(PERDURE_OP_LEASE_RELEASE, system_call), 1);
  }
}

TEST(Renewals, OfAnOldLogStillDo) {
  EXPECT_EQ(confirmations_before(PERDURE_OP_LEASE_RENEW, PERDURE_SYS_CALL, outside::Emulation(6)),
            1);
}

}  // namespace
}  // namespace perdure::testing
