// The machine that a program sees: its cores, the Spec's memory, and the same name in every life.

#include <sched.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "kernel/bytes.h"
#include "kernel/syscalls/families.h"
#include "kernel/system.h"
#include "kernel/usage.h"
#include "outside/cores.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Random bytes go into the log. A longer request is cut short, as Linux may do.
constexpr std::size_t random_bytes_max = 64 << 10;

Reply sys_uname(Syscall& call, Address address) {
  utsname names = uts_names;
  call.system().identity().host_name.copy(names.nodename, sizeof names.nodename - 1);
  TRY(call.write(address, names));
  return 0;
}

Reply sys_sysinfo(Syscall& call, Address address) {
  System& system = call.system();
  const MemoryLevels memory = measure_memory(system);
  struct sysinfo info;
  // Its padding reaches the program too.
  std::memset(&info, 0, sizeof info);
  info.uptime = call.outside().time.read_clocks().boot / 1s;
  static_assert(Load::one == 1 << SI_LOAD_SHIFT);
  if (!call.has(quirk::rough_usage)) std::ranges::copy(measure_load(system), info.loads);
  info.totalram = memory.total_bytes;
  info.freeram = memory.free_bytes;
  info.procs = static_cast<std::uint16_t>(system.threads().size());
  info.mem_unit = 1;
  TRY(call.write(address, info));
  return 0;
}

Reply sys_getrandom(Syscall& call, Address buffer, std::size_t size, unsigned flags) {
  if ((flags & ~(GRND_NONBLOCK | GRND_RANDOM | GRND_INSECURE)) != 0) return fail(EINVAL);
  constexpr unsigned opposites = GRND_RANDOM | GRND_INSECURE;
  if ((flags & opposites) == opposites && !call.has(quirk::unchecked_arguments))
    return fail(EINVAL);
  size = std::min(size, random_bytes_max);
  if (size > 0) TRY(call.write_bytes(buffer, call.outside().host.read_random(size)));
  return size;
}

Reply sys_draw(Syscall& call) {
  return leading<std::uint64_t>(call.outside().host.read_random(sizeof(std::uint64_t))).value_or(0);
}

/// 0 is the caller.
Result<Thread*> thread_of(const Syscall& call, int id) {
  Thread* thread = id == 0 ? &call.thread() : call.system().find_thread(id);
  if (thread == nullptr) return fail(ESRCH);
  return thread;
}

Result<> check_scheduled(const Syscall& call, int thread, bool has_arguments = true) {
  if (!call.has(quirk::unchecked_arguments) && (thread < 0 || !has_arguments)) return fail(EINVAL);
  TRY(thread_of(call, thread));
  return {};
}

Reply sys_sched_getaffinity(Syscall& call, int id, std::uint32_t size, Address cores_at) {
  const std::uint64_t cores = call.system().cores_of(*TRY(thread_of(call, id)));
  if (size == 0 || size % sizeof cores != 0) return fail(EINVAL);
  TRY(call.write(cores_at, cores));
  return sizeof cores;
}

Reply sys_sched_setaffinity(Syscall& call, int id, std::uint32_t size, Address cores) {
  Thread& thread = *TRY(thread_of(call, id));
  std::uint64_t wanted = 0;
  TRY(call.read_into(
      cores, {reinterpret_cast<char*>(&wanted), std::min<std::size_t>(size, sizeof wanted)}));
  wanted &= outside::core_mask_of(call.system().spec());
  if (wanted == 0) return fail(EINVAL);
  thread.cores = wanted;
  return 0;
}

Reply sys_sched_getparam(Syscall& call, int thread, Address parameters) {
  TRY(check_scheduled(call, thread, parameters != 0));
  TRY(call.write(parameters, sched_param{}));
  return 0;
}

Reply sys_sched_getscheduler(Syscall& call, int thread) {
  TRY(check_scheduled(call, thread));
  return SCHED_OTHER;
}

bool is_real_time(int policy) { return policy == SCHED_FIFO || policy == SCHED_RR; }

template <int real_time_priority>
Reply priority_bound(Syscall&, int policy) {
  if (is_real_time(policy)) return real_time_priority;
  constexpr std::array others{SCHED_OTHER, SCHED_BATCH, SCHED_IDLE, SCHED_DEADLINE};
  return std::ranges::count(others, policy) > 0 ? Reply(0) : fail(EINVAL);
}

constexpr auto sys_sched_get_priority_min = priority_bound<1>;
constexpr auto sys_sched_get_priority_max = priority_bound<99>;

/// Turns are equal, so the only policy is the one that every thread has.
Reply sys_sched_setscheduler(Syscall& call, int thread, int policy, Address parameters) {
  const bool is_init = thread == init_process_id && !call.has(quirk::plain_process_ids);
  TRY(check_scheduled(call, is_init ? 0 : thread, parameters != 0));
  if (policy != SCHED_OTHER && call.has(quirk::one_priority)) return fail(EPERM);
  const int priority = TRY(call.read<sched_param>(parameters)).sched_priority;
  const int kind = policy & ~SCHED_RESET_ON_FORK;
  if (priority < TRY(sys_sched_get_priority_min(call, kind)) ||
      priority > TRY(sys_sched_get_priority_max(call, kind))) {
    return fail(EINVAL);
  }
  if (is_real_time(kind) || is_init) return fail(EPERM);
  if (policy == SCHED_OTHER) return 0;
  return call.unsupported(fmt::format("scheduling policy {:#x}", policy), EPERM);
}

Reply sys_sched_setparam(Syscall& call, int thread, Address parameters) {
  return sys_sched_setscheduler(call, thread, SCHED_OTHER, parameters);
}

Reply sys_getcpu(Syscall& call, Address core, Address node) {
  TRY(call.write_if_asked(core, std::countr_zero(call.system().cores_of(call.thread()))));
  TRY(call.write_if_asked(node, 0U));
  return 0;
}

}  // namespace

void add_machine_calls(Table& table) {
  table.add(SYS_uname, "uname", sys_uname);
  table.add(SYS_sysinfo, "sysinfo", sys_sysinfo);
  table.add(SYS_getrandom, "getrandom", sys_getrandom);
  table.add(stub::draw_call, "perdure_draw", sys_draw);
  table.add(SYS_sched_getaffinity, "sched_getaffinity", sys_sched_getaffinity);
  table.add(SYS_sched_setaffinity, "sched_setaffinity", sys_sched_setaffinity);
  table.add(SYS_sched_getparam, "sched_getparam", sys_sched_getparam);
  table.add(SYS_sched_setparam, "sched_setparam", sys_sched_setparam);
  table.add(SYS_sched_setscheduler, "sched_setscheduler", sys_sched_setscheduler);
  table.add(SYS_getcpu, "getcpu", sys_getcpu);
  table.add(SYS_sched_getscheduler, "sched_getscheduler", sys_sched_getscheduler);
  table.add(SYS_sched_get_priority_min, "sched_get_priority_min", sys_sched_get_priority_min);
  table.add(SYS_sched_get_priority_max, "sched_get_priority_max", sys_sched_get_priority_max);
}

}  // namespace perdure::kernel
