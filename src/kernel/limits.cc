#include "kernel/limits.h"

#include <sys/stat.h>

#include <algorithm>

#include "files/tree/named_file.h"
#include "kernel/signals/sending.h"
#include "kernel/time/cpu_time.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

constexpr rlim_t cpu_seconds_max = std::chrono::seconds(std::chrono::years(100)).count();

void watch_cpu_time(Process& process) {
  const rlim_t seconds = process.limit(RLIMIT_CPU).rlim_cur;
  if (seconds > cpu_seconds_max || process.wait_status) {
    if (const auto timer = process.timers.find(cpu_limit_timer); timer != process.timers.end()) {
      timer->second.countdown = {};
    }
    return;
  }
  // A setting of zero would mean never.
  const itimerspec setting{.it_value = {static_cast<time_t>(seconds), 1}};
  process.timers[cpu_limit_timer] = {.clock = cpu_clock_of(process),
                                     .countdown = *Countdown::from(setting, {})};
}

/// Only what lies below the stack pointer is known to be out of use.
void shrink_stack(System& system, Process& process, std::uint64_t size) {
  const Thread* first = system.find_thread(process.id);
  if (first == nullptr || first->run || process.space.use_count() > 1) return;
  const guest::Range stack = process.space->notes.stack;
  const Address pointer = first->registers.rsp;
  if (pointer < stack.start || pointer >= stack.end) return;
  std::ignore = process.space->shrink_stack(size, pointer);
}

std::uint64_t file_size_limit(const Syscall& call) {
  return call.has(quirk::no_resource_limits) ? RLIM_INFINITY
                                             : call.process().limit(RLIMIT_FSIZE).rlim_cur;
}

std::unexpected<Error> too_big(const Syscall& call) {
  call.raise(SIGXFSZ);
  return fail(EFBIG);
}

}  // namespace

void start_limits(Process& process) {
  // No process leaves a core file, locks memory or has a priority, so none can be allowed to.
  for (const int resource : {RLIMIT_CORE, RLIMIT_MEMLOCK, RLIMIT_NICE, RLIMIT_RTPRIO}) {
    process.limits[resource] = {0, 0};
  }
  process.limits.try_emplace(RLIMIT_SIGPENDING, rlimit{pending_signals_max, pending_signals_max});
  watch_cpu_time(process);
}

void set_limit(System& system, Process& process, int resource, rlimit limit) {
  process.limits[resource] = limit;
  if (resource == RLIMIT_NOFILE) process.descriptors.set_limit(static_cast<int>(limit.rlim_cur));
  if (!process.space) return;
  if (resource == RLIMIT_STACK) process.space->grow_stack(limit.rlim_cur);
  if (system.has(quirk::no_resource_limits)) return;
  if (resource == RLIMIT_STACK) shrink_stack(system, process, limit.rlim_cur);
  if (resource == RLIMIT_CPU) watch_cpu_time(process);
  if (has_mapping_limit(system, *process.space)) process.space->drop_heap_room();
}

// Like Linux, it raises the soft limit, so that the signal comes again each second.
void on_cpu_limit(System& system, Process& process) {
  rlimit& limit = process.limits.at(RLIMIT_CPU);
  if (std::cmp_greater_equal(process.cpu_time.total / 1s, limit.rlim_max)) {
    std::ignore = send_signal(system, process, signal_from_kernel(SIGKILL));
    return;
  }
  std::ignore = send_signal(system, process, signal_from_kernel(SIGXCPU));
  ++limit.rlim_cur;
  watch_cpu_time(process);
}

bool has_mapping_limit(System& system, const Space& space) {
  return std::ranges::any_of(system.processes(), [&](const auto& entry) {
    const Process& process = entry.second;
    return process.space.get() == &space && (process.limit(RLIMIT_AS).rlim_cur != RLIM_INFINITY ||
                                             process.limit(RLIMIT_DATA).rlim_cur != RLIM_INFINITY);
  });
}

Result<> check_mapping_limits(const Syscall& call, std::uint64_t bytes, std::uint64_t data_bytes) {
  if (call.has(quirk::no_resource_limits)) return {};
  const Process& process = call.process();
  const auto passes = [&](int resource, std::uint64_t more, auto in_use) {
    const rlim_t limit = process.limit(resource).rlim_cur;
    return limit != RLIM_INFINITY && more > 0 &&
           (more > limit || std::invoke(in_use, *process.space) > limit - more);
  };
  if (passes(RLIMIT_AS, bytes, &Space::mapped_bytes) ||
      passes(RLIMIT_DATA, data_bytes, &Space::data_bytes)) {
    return fail(ENOMEM);
  }
  return {};
}

Result<> check_signal_limit(System& system, const Process& receiver) {
  if (system.has(quirk::no_resource_limits)) return {};
  std::size_t queued = 0;
  for (const auto& [id, thread] : system.threads()) queued += thread.pending.size();
  for (const auto& [id, process] : system.processes()) queued += process.pending.size();
  if (queued >= receiver.limit(RLIMIT_SIGPENDING).rlim_cur) return fail(EAGAIN);
  return {};
}

Result<std::size_t> bytes_within_file_limit(const Syscall& call, files::File& file,
                                            files::Offset at, std::size_t size) {
  const std::uint64_t limit = file_size_limit(call);
  if (limit == RLIM_INFINITY || dynamic_cast<files::NamedFile*>(&file) == nullptr) return size;
  files::Memo& memo = call.thread().memo;
  // Asked once for each piece, since the piece's own call may then move the end.
  const files::Key key("start of a limited write", memo.progress());
  std::uint64_t start = 0;
  if (memo.note(key) == nullptr) {
    if ((file.flags() & O_APPEND) != 0) {
      start = TRY(file.stat(memo)).size;
      memo.forget_calls();
    } else {
      start = at ? *at : TRY(file.seek(memo, 0, SEEK_CUR));
    }
  }
  start = memo.first(key, start);
  if (start < limit) return std::min<std::uint64_t>(size, limit - start);
  // A write that has moved some bytes is only cut short.
  if (memo.progress() > 0) return fail(EFBIG);
  return too_big(call);
}

Result<> check_file_limit(const Syscall& call, std::uint64_t size,
                          const std::function<Result<files::Status>()>& status) {
  if (size <= file_size_limit(call)) return {};
  const files::Status now = TRY(status());
  if (S_ISREG(now.mode) && size > now.size) return too_big(call);
  return {};
}

}  // namespace perdure::kernel
