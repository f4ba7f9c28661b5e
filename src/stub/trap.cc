#include "stub/trap.h"

#include <linux/audit.h>
#include <ucontext.h>

#include <cerrno>

#include "stub/clock_cache.h"
#include "stub/clocks.h"
#include "stub/copy.h"
#include "stub/linux.h"
#include "stub/shortcut.h"
#include "stub/starts.h"
#include "stub/stop.h"

namespace perdure::stub {
namespace {

bool is_on_stubs_stack(const mcontext_t& frame) {
  return frame.gregs[REG_RSP] - address_of(shared().stack) <= sizeof(Shared::stack);
}

}  // namespace

void on_signal(int number, siginfo_t* info, void* context) {
  mcontext_t& frame = static_cast<ucontext_t*>(context)->uc_mcontext;
  if (number == interrupt_signal && info->si_code == SI_TIMER)
    info->si_timerid == clock_timer_id ? on_clock_timer() : on_start_timer();
  if (number != interrupt_signal && info->si_code <= 0) return;  // Another process sent it.
  if (finish_shortcut(number, frame)) number = interrupt_signal;

  if (number == interrupt_signal) {
    if (__atomic_load_n(&shared().mailbox.interrupt_wanted, __ATOMIC_ACQUIRE) == 0 ||
        is_on_stubs_stack(frame)) {
      return;
    }
  } else if (number == SIGSYS) {
    if (info->si_arch == AUDIT_ARCH_X86_64) return on_system_call(info->si_syscall, frame);
  } else if (is_on_stubs_stack(frame)) {
    return require(Step::change_memory, end_faulty_copy(frame) ? 0 : -EFAULT);
  } else if (number == SIGSEGV && info->si_code == SI_KERNEL && serve_counter_read(frame)) {
    return;
  }
  leave_shortcut(frame);
  stop_for_node(
      {number, info->si_code, number == SIGSYS ? info->si_arch : address_of(info->si_addr)}, frame);
}

}  // namespace perdure::stub
