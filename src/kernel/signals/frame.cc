#include "kernel/signals/frame.h"

#include <sys/ucontext.h>

#include <cstddef>
#include <cstring>

namespace perdure::kernel {
namespace {

/// Linux's struct ucontext, which has a shorter mask than the C library's.
struct Context {
  std::uint64_t flags;
  Address link;
  SignalStack stack;
  mcontext_t machine;
  SignalSet mask;
};

struct Frame {
  Address return_address;
  Context context;
  siginfo_t info;
};

/// The start of guest::Registers that has the layout of mcontext_t::gregs.
constexpr std::size_t framed_register_bytes = offsetof(guest::Registers, fs_base);
static_assert(framed_register_bytes == REG_CSGSFS * sizeof(greg_t));

/// Below the stack pointer, and in use by leaf functions.
constexpr std::uint64_t red_zone_bytes = 128;
constexpr std::uint64_t vector_state_alignment = 64;
constexpr std::uint64_t call_alignment = 16;
constexpr std::size_t signal_stack_bytes_min = 2048;
constexpr int stack_auto_disarm = static_cast<int>(1U << 31);
/// UC_FP_XSTATE and UC_SIGCONTEXT_SS.
constexpr std::uint64_t context_flags = 0x3;
/// cs and ss of a 64-bit program.
constexpr greg_t segments = 0x002b'0000'0000'0033;
/// The trap, direction and resume flags.
constexpr std::uint64_t flags_cleared_for_handler = 0x1'0500;

constexpr Address align_down(Address address, std::uint64_t alignment) {
  return address & ~(alignment - 1);
}

bool on_signal_stack(const Thread& thread) {
  const SignalStack& stack = thread.signal_stack;
  return (stack.flags & stack_auto_disarm) == 0 &&
         thread.registers.rsp - stack.base - 1 < stack.size;
}

void fill_frame(Frame& frame, const Thread& thread, const siginfo_t& info, Address vector_state) {
  frame.context.flags = context_flags;
  frame.context.stack = thread.signal_stack;
  mcontext_t& machine = frame.context.machine;
  std::memcpy(machine.gregs, &thread.registers, framed_register_bytes);
  machine.gregs[REG_CSGSFS] = segments;
  machine.gregs[REG_TRAPNO] = thread.trap_number;
  machine.gregs[REG_ERR] = thread.trap_error;
  if (info.si_signo == SIGSEGV || info.si_signo == SIGBUS) {
    machine.gregs[REG_CR2] = reinterpret_cast<greg_t>(info.si_addr);
  }
  machine.fpregs = reinterpret_cast<fpregset_t>(vector_state);
  frame.info = info;
}

}  // namespace

Result<> enter_handler(Thread& thread, const siginfo_t& info, const SignalAction& action,
                       SignalSet mask_afterwards) {
  Space& space = *thread.process.space;
  guest::Registers& registers = thread.registers;
  const SignalStack& stack = thread.signal_stack;
  const bool nested = on_signal_stack(thread);
  const bool switches = (action.flags & SA_ONSTACK) != 0 && stack.size != 0 && !nested;

  TRY(space.load(thread));
  const std::string vector_state = space.guest().vector_state();
  const Address top = switches ? stack.base + stack.size : registers.rsp - red_zone_bytes;
  const Address vector_state_at = align_down(top - vector_state.size(), vector_state_alignment);
  // As just after a call instruction.
  const Address frame_at =
      align_down(vector_state_at - sizeof(Frame), call_alignment) - sizeof(Address);
  if ((switches || nested) && frame_at < stack.base) return fail(EFAULT);

  grow_stack_to(thread, frame_at);

  Frame frame{};
  frame.return_address = action.restorer;
  frame.context.mask = mask_afterwards;
  fill_frame(frame, thread, info, vector_state_at);
  TRY(space.memory().write(vector_state_at, vector_state));
  TRY(space.memory().write_value(frame_at, frame));

  if ((stack.flags & stack_auto_disarm) != 0) thread.signal_stack = {};
  space.guest().reset_vector_state();
  registers.rip = action.handler;
  registers.rsp = frame_at;
  registers.rdi = info.si_signo;
  registers.rsi = frame_at + offsetof(Frame, info);
  registers.rdx = frame_at + offsetof(Frame, context);
  registers.rax = 0;
  registers.rflags &= ~flags_cleared_for_handler;
  return {};
}

Result<> leave_handler(Thread& thread) {
  Space& space = *thread.process.space;
  // The handler's return has popped the frame's first word.
  const auto context = TRY(space.memory().read_value<Context>(thread.registers.rsp));

  TRY(space.load(thread));
  if (const auto address = reinterpret_cast<Address>(context.machine.fpregs); address != 0) {
    const std::size_t size = space.guest().vector_state().size();
    const std::string vector_state = TRY(space.memory().read_bytes(address, size));
    TRY(space.guest().set_vector_state(vector_state));
  } else {
    space.guest().reset_vector_state();
  }
  std::memcpy(static_cast<void*>(&thread.registers), context.machine.gregs, framed_register_bytes);
  thread.mask = context.mask & ~uncatchable_signals;
  // Like Linux, this passes over a stack that cannot be set.
  std::ignore = set_signal_stack(thread, context.stack);
  return {};
}

SignalStack signal_stack_of(const Thread& thread) {
  const SignalStack& stack = thread.signal_stack;
  const int flags = stack.flags | (on_signal_stack(thread) ? SS_ONSTACK : 0);
  return {.base = stack.base, .flags = flags, .size = stack.size};
}

Result<> set_signal_stack(Thread& thread, const SignalStack& stack) {
  if (on_signal_stack(thread)) return fail(EPERM);
  const int mode = stack.flags & ~stack_auto_disarm;
  if (mode == SS_DISABLE) {
    thread.signal_stack = {};
    return {};
  }
  if (mode != 0 && mode != SS_ONSTACK) return fail(EINVAL);
  if (stack.size < signal_stack_bytes_min) return fail(ENOMEM);
  thread.signal_stack = {
      .base = stack.base, .flags = stack.flags & stack_auto_disarm, .size = stack.size};
  return {};
}

}  // namespace perdure::kernel
