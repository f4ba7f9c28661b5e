// Making the files by which an image's threads and processes talk to each other.

#include <sys/eventfd.h>
#include <sys/syscall.h>

#include "kernel/objects/event_counter.h"
#include "kernel/objects/pipe.h"
#include "kernel/syscalls/families.h"
#include "kernel/syscalls/files/arguments.h"
#include "kernel/system.h"

namespace perdure::kernel {
namespace {

static_assert(EFD_NONBLOCK == O_NONBLOCK && EFD_CLOEXEC == O_CLOEXEC);
constexpr int open_flags = O_NONBLOCK | O_CLOEXEC;

Reply sys_pipe2(Syscall& call, Address numbers, int flags) {
  if ((flags & O_DIRECT) != 0) return call.unsupported("O_DIRECT on a pipe or socket", EINVAL);
  if ((flags & ~open_flags) != 0) return fail(EINVAL);
  const auto [reader, writer] = TRY(PipeEnd::make_pipe(call, flags));
  return open_pair(call, reader, writer, numbers, flags);
}

Reply sys_pipe(Syscall& call, Address numbers) { return sys_pipe2(call, numbers, 0); }

Reply sys_eventfd2(Syscall& call, std::uint32_t count, int flags) {
  if ((flags & ~(open_flags | EFD_SEMAPHORE)) != 0) return fail(EINVAL);
  SavedEventCounter state;
  state.set_count(count);
  state.set_semaphore((flags & EFD_SEMAPHORE) != 0);
  const auto counter = std::make_shared<EventCounter>(std::move(state), flags);
  return TRY(call.process().descriptors.add(counter, (flags & O_CLOEXEC) != 0));
}

Reply sys_eventfd(Syscall& call, std::uint32_t count) { return sys_eventfd2(call, count, 0); }

}  // namespace

void add_pipe_calls(Table& table) {
  table.add(SYS_pipe, "pipe", sys_pipe);
  table.add(SYS_pipe2, "pipe2", sys_pipe2);
  table.add(SYS_eventfd, "eventfd", sys_eventfd);
  table.add(SYS_eventfd2, "eventfd2", sys_eventfd2);
}

}  // namespace perdure::kernel
