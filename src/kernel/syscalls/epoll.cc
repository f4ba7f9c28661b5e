// epoll(7). ../objects/epoll.h keeps the watches.

#include "kernel/objects/epoll.h"

#include <sys/syscall.h>

#include <climits>

#include "kernel/syscalls/families.h"
#include "kernel/syscalls/files/arguments.h"
#include "kernel/syscalls/files/buffers.h"
#include "kernel/system.h"
#include "kernel/waiting.h"
#include "outside/quirks.h"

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

Result<> check_watch(const files::File& epoll, const files::File& file, int operation,
                     std::uint32_t events) {
  if ((file.flags() & O_PATH) != 0) return fail(EBADF);
  if (file.seekable()) return fail(EPERM);
  if (&file == &epoll) return fail(EINVAL);
  constexpr std::uint32_t with_exclusive =
      EPOLLEXCLUSIVE | EPOLLIN | EPOLLOUT | EPOLLERR | EPOLLHUP | EPOLLWAKEUP | EPOLLET;
  const bool may_be_exclusive = operation == EPOLL_CTL_ADD && (events & ~with_exclusive) == 0 &&
                                dynamic_cast<const Epoll*>(&file) == nullptr;
  if ((events & EPOLLEXCLUSIVE) != 0 && !may_be_exclusive) return fail(EINVAL);
  return {};
}

Reply sys_epoll_ctl(Syscall& call, int descriptor, int operation, int watched, Address event_at) {
  const auto epoll = TRY(epoll_of(call, descriptor));
  const files::FileRef file = TRY(call.process().descriptors.get(watched));
  const bool removes = operation == EPOLL_CTL_DEL;
  if (!removes && operation != EPOLL_CTL_ADD && operation != EPOLL_CTL_MOD) return fail(EINVAL);
  const auto event = removes ? epoll_event{} : TRY(call.read<epoll_event>(event_at));
  const bool is_new = !call.has(quirk::unchecked_arguments);
  if (is_new) TRY(check_watch(*epoll, *file, operation, event.events));
  if (removes) return zero_or_error(epoll->remove(watched, file));
  if (operation == EPOLL_CTL_MOD) return zero_or_error(epoll->modify(watched, file, event, is_new));
  const Result<> added = epoll->add(watched, file, event, is_new);
  if (!added && added.error().code == ELOOP)
    return call.unsupported("epolls nested two deep", ELOOP);
  return zero_or_error(added);
}

void wake_no_others(System& system, const Epoll& woken) {
  for (const auto& [id, process] : system.processes()) {
    for (const auto& [number, entry] : process.descriptors.entries()) {
      auto* other = dynamic_cast<Epoll*>(entry.file.get());
      if (other != nullptr && other != &woken) other->give_way_to(woken);
    }
  }
}

Reply wait_for_events(const Syscall& call, int descriptor, Address events_at, int capacity,
                      Timeout timeout) {
  constexpr std::size_t event_bytes = sizeof(epoll_event);
  if (capacity <= 0 || (std::cmp_greater(capacity, INT_MAX / event_bytes) &&
                        !call.has(quirk::unchecked_arguments))) {
    return fail(EINVAL);
  }
  const std::shared_ptr<Epoll> epoll = TRY(epoll_of(call, descriptor));
  const std::size_t room =
      TRY(writable_bytes(call, events_at, capacity * event_bytes, 0)) / event_bytes;
  if (room == 0 && epoll->poll() != 0) return fail(EFAULT);
  const bool has_slept = call.thread().progress->repeated_attempt;
  const std::vector<epoll_event> events = epoll->take(room, has_slept);
  if (events.empty()) {
    TRY(Wait(call).time_out_or_block(timeout));
  } else if (has_slept && epoll->has_had_exclusive_watch()) {
    wake_no_others(call.system(), *epoll);
  }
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
