// Making the files by which an image's threads and processes talk to each other.

#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>

#include "kernel/objects/channel.h"
#include "kernel/objects/event_counter.h"
#include "kernel/syscalls/families.h"
#include "kernel/system.h"

namespace perdure::kernel {
namespace {

static_assert(SOCK_NONBLOCK == O_NONBLOCK && SOCK_CLOEXEC == O_CLOEXEC);
static_assert(EFD_NONBLOCK == O_NONBLOCK && EFD_CLOEXEC == O_CLOEXEC);
constexpr int open_flags = O_NONBLOCK | O_CLOEXEC;

/// Opens both ends or neither.
Reply open_pair(const Syscall& call, const ChannelEnd::Pair& ends, Address numbers_at, int flags) {
  files::DescriptorTable& descriptors = call.process().descriptors;
  const int first = TRY(descriptors.next_free());
  const int second = TRY(descriptors.next_free(first + 1));
  TRY(call.write(numbers_at, std::array{first, second}));
  TRY(descriptors.put(first, ends.first, (flags & O_CLOEXEC) != 0));
  TRY(descriptors.put(second, ends.second, (flags & O_CLOEXEC) != 0));
  return 0;
}

Reply sys_pipe2(Syscall& call, Address numbers, int flags) {
  if ((flags & ~open_flags) != 0) return fail(EINVAL);
  return open_pair(call, ChannelEnd::make_pipe(call.system().new_serial(), flags), numbers, flags);
}

Reply sys_pipe(Syscall& call, Address numbers) { return sys_pipe2(call, numbers, 0); }

Reply sys_socketpair(Syscall& call, int family, int type, int /*protocol*/, Address numbers) {
  if (family != AF_UNIX) return fail(EOPNOTSUPP);
  if ((type & ~open_flags) != SOCK_STREAM) {
    return call.unsupported("socket pair of datagrams", EOPNOTSUPP);
  }
  return open_pair(call, ChannelEnd::make_socket_pair(call.system().new_serial(), type), numbers,
                   type);
}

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
  table.add(SYS_socketpair, "socketpair", sys_socketpair);
  table.add(SYS_eventfd, "eventfd", sys_eventfd);
  table.add(SYS_eventfd2, "eventfd2", sys_eventfd2);
}

}  // namespace perdure::kernel
