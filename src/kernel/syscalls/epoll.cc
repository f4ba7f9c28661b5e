// epoll(7). ../objects/epoll.h keeps the watches.

#include "kernel/objects/epoll.h"

#include <sys/syscall.h>

#include "kernel/syscalls/families.h"
#include "kernel/system.h"
#include "kernel/waiting.h"

namespace perdure::kernel {
namespace {

Result<std::shared_ptr<Epoll>> epoll_of(const Syscall& call, int descriptor) {
  auto epoll = std::dynamic_pointer_cast<Epoll>(TRY(call.caller().file(descriptor)));
  if (!epoll) return fail(EINVAL);
  return epoll;
}

Reply sys_epoll_create1(Syscall& call, int flags) {
  if ((flags & ~EPOLL_CLOEXEC) != 0) return fail(EINVAL);
  return TRY(call.process().descriptors.add(std::make_shared<Epoll>(), flags != 0));
}

Reply sys_epoll_create(Syscall& call, int size) {
  if (size <= 0) return fail(EINVAL);
  return sys_epoll_create1(call, 0);
}

Reply sys_epoll_ctl(Syscall& call, int descriptor, int operation, int watched, Address event_at) {
  const auto epoll = TRY(epoll_of(call, descriptor));
  const files::FileRef file = TRY(call.process().descriptors.get(watched));
  if (operation == EPOLL_CTL_DEL) {
    TRY(epoll->remove(watched, file));
    return 0;
  }
  if (operation != EPOLL_CTL_ADD && operation != EPOLL_CTL_MOD) return fail(EINVAL);
  const auto event = TRY(call.read<epoll_event>(event_at));
  TRY(operation == EPOLL_CTL_ADD ? epoll->add(watched, file, event)
                                 : epoll->modify(watched, file, event));
  return 0;
}

Reply wait_for_events(const Syscall& call, int descriptor, Address events_at, int capacity,
                      Timeout timeout) {
  if (capacity <= 0) return fail(EINVAL);
  const std::vector<epoll_event> events = TRY(epoll_of(call, descriptor))->take(capacity);
  if (events.empty()) TRY(Wait(call).time_out_or_block(timeout));
  TRY(call.write_array(events_at, events));
  return events.size();
}

Reply sys_epoll_wait(Syscall& call, int descriptor, Address events, int capacity, int timeout_ms) {
  return wait_for_events(call, descriptor, events, capacity, timeout_of_ms(timeout_ms));
}

Reply sys_epoll_pwait(Syscall& call, int descriptor, Address events, int capacity, int timeout_ms,
                      Address mask, std::size_t mask_size) {
  TRY(Wait(call).use_mask(mask, mask_size));
  return sys_epoll_wait(call, descriptor, events, capacity, timeout_ms);
}

Reply sys_epoll_pwait2(Syscall& call, int descriptor, Address events, int capacity, Address timeout,
                       Address mask, std::size_t mask_size) {
  TRY(Wait(call).use_mask(mask, mask_size));
  return wait_for_events(call, descriptor, events, capacity, TRY(read_timeout(call, timeout)));
}

}  // namespace

void add_epoll_calls(Table& table) {
  table.add(SYS_epoll_create, "epoll_create", sys_epoll_create);
  table.add(SYS_epoll_create1, "epoll_create1", sys_epoll_create1);
  table.add(SYS_epoll_ctl, "epoll_ctl", sys_epoll_ctl);
  table.add(SYS_epoll_wait, "epoll_wait", sys_epoll_wait);
  table.add(SYS_epoll_pwait, "epoll_pwait", sys_epoll_pwait);
  table.add(SYS_epoll_pwait2, "epoll_pwait2", sys_epoll_pwait2);
}

}  // namespace perdure::kernel
