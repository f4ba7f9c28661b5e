#include "stub/shortcut.h"

#include <csignal>

#include "perdure/abi.h"
#include "stub/clocks.h"
#include "stub/linux.h"
#include "stub/stop.h"

extern "C" {
[[gnu::visibility("hidden")]] extern const char perdure_stub_vdso[];
[[gnu::visibility("hidden")]] extern const char perdure_stub_shortcut[];
[[gnu::visibility("hidden")]] extern const char perdure_stub_shortcut_trap[];
[[gnu::visibility("hidden")]] extern const char perdure_stub_call_return[];
[[gnu::visibility("hidden")]] extern const char perdure_stub_call_trap[];
}

namespace perdure::stub {
namespace {

static_assert(PERDURE_ENTRY_ADDRESS / page_bytes == vdso_address / page_bytes);

/// The vDSO's instructions that make the system call instead.
constexpr std::uint64_t detour_bytes = 5;

/// What the shortcut has pushed for a clock read.
struct Pushed {
  std::uint64_t rax, rdi, rsi, rcx;
};

/// The same for one of the library's calls, from which any of the image's threads may come back.
struct alignas(16) CallFrame {
  /// For iretq, which alone can set all of these at once.
  std::uint64_t rip, cs, rflags, rsp, ss;
  mcontext_t context;
};
constexpr std::uint64_t call_frame_address = shared_address + offsetof(Shared, stack) +
                                             sizeof(Shared::stack) - xsave_bytes_max -
                                             sizeof(CallFrame);

/// It is entered as for a system call, with the address of those instructions in rcx. Whenever it
/// is on the program's stack, the program may go on at rcx.
///
/// The first thread has no loan while there are others. Those find their own Shared by the gs base,
/// and come this way only for clock reads.
[[gnu::used]] void define_shortcut() {
  asm(".pushsection .rodata; .balign 4096\n"
      "perdure_stub_vdso: .incbin \"" PERDURE_VDSO_PATH
      "\"\n"
      ".org perdure_stub_vdso + 4088; .quad perdure_stub_shortcut\n"
      ".popsection; .pushsection .text.shortcut, \"ax\"\n"
      "perdure_stub_shortcut: cmp %3, %%eax; jb 2f\n"
      "movabs %4, %%r11; cmpq $0, (%%r11); je 1f\n"
      "mov %%rsp, %%r11; movabs %5, %%rsp; jmp 3f\n"
      "2: movabs %7, %%r11; cmpl $0, %c0(%%r11); jne 4f\n"
      "rdgsbase %%r11; shr $32, %%r11; cmp %8, %%r11; jne 1f; rdgsbase %%r11\n"
      "4: mov %%rsp, %c9(%%r11); lea %c1(%%r11), %%rsp; push %%r11\n"
      "push %%r11; push %%r10; push %%r9; push %%r8; push %%rdx\n"
      "push %%rcx; push %%rsi; push %%rdi; push %%rax\n"
      "mov %%rsp, %%rdi; call perdure_stub_take_shortcut\n"
      "pop %%rax; pop %%rdi; pop %%rsi; pop %%rcx\n"
      "pop %%rdx; pop %%r8; pop %%r9; pop %%r10; pop %%r11\n"
      "mov %c9(%%r11), %%rsp\n"
      "cmpl $0, %c10(%%r11); jne perdure_stub_shortcut_trap\n"
      "1: jmp *%%rcx\n"
      "perdure_stub_shortcut_trap: ud2\n"
      // The flags are those with which the vDSO would make the system call.
      "3: cmp %%eax, %%eax; pushfq; push %%rcx; push %%r11\n"
      ".irp name, rcx,rax,rdx,rbx,rbp,rsi,rdi,r15,r14,r13,r12,r11,r10,r9,r8\n"
      "push %%\\name; .endr\n"
      "sub %6, %%rsp; mov %%rsp, %%rdi; cld; call perdure_stub_take_call\n"
      "perdure_stub_call_return: movabs %2, %%r11; cmpl $0, (%%r11); jne perdure_stub_call_trap\n"
      ".set place, %c6\n"
      ".irp name, r8,r9,r10,r11,r12,r13,r14,r15,rdi,rsi,rbp,rbx,rdx,rax,rcx\n"
      "mov place(%%rsp), %%\\name; .set place, place + 8; .endr\n"
      "iretq\n"
      "perdure_stub_call_trap: ud2\n"
      ".popsection"
      :
      : "n"(offsetof(Shared, mailbox.loan.room)),
        "n"(offsetof(Shared, stack) + sizeof(Shared::stack)),
        "n"(shared_address + offsetof(Shared, mailbox.interrupt_wanted)), "n"(PERDURE_SYS_TRACE),
        "n"(shared_address + offsetof(Shared, mailbox.loan.xsave_features)),
        "n"(call_frame_address + offsetof(CallFrame, context.gregs[REG_EFL + 1])),
        "n"(offsetof(CallFrame, context.gregs)), "n"(shared_address), "n"(shared_address >> 32),
        "n"(offsetof(Shared, state.programs_rsp)), "n"(offsetof(Shared, mailbox.interrupt_wanted)));
}

}  // namespace

extern "C" void perdure_stub_take_shortcut(Pushed& pushed) {
  const std::int64_t result =
      serve_clock_read(static_cast<int>(pushed.rax), pushed.rdi, pushed.rsi);
  if (result == not_served) return;
  pushed.rax = result;
  pushed.rcx += detour_bytes;
}

extern "C" void perdure_stub_take_call(CallFrame& frame) {
  greg_t* const registers = frame.context.gregs;
  // As the syscall instruction leaves them.
  registers[REG_RCX] = registers[REG_RIP] += detour_bytes;
  registers[REG_R11] = registers[REG_EFL];
  frame.context.fpregs = nullptr;
  on_system_call(static_cast<int>(registers[REG_RAX]), frame.context);
  frame.rip = registers[REG_RIP];
  frame.rflags = registers[REG_EFL];
  frame.rsp = registers[REG_RSP];
  asm("mov %%cs, %0; mov %%ss, %1" : "=r"(frame.cs), "=r"(frame.ss));
}

void place_vdso() {
  require(Step::change_memory,
          system_call(SYS_mremap, address_of(perdure_stub_vdso), page_bytes, page_bytes,
                      MREMAP_MAYMOVE | MREMAP_FIXED, vdso_address));
}

void leave_shortcut(mcontext_t& frame) {
  const auto place = static_cast<std::uint64_t>(frame.gregs[REG_RIP]);
  if (place >= address_of(perdure_stub_shortcut) &&
      place <= address_of(perdure_stub_shortcut_trap)) {
    frame.gregs[REG_RIP] = frame.gregs[REG_RCX];
  }
}

// A fault here is iretq's, for registers that the program has chosen. Linux takes those instead.
bool finish_shortcut(int signal, mcontext_t& frame) {
  const auto place = static_cast<std::uint64_t>(frame.gregs[REG_RIP]);
  if (place < address_of(perdure_stub_call_return) || place > address_of(perdure_stub_call_trap)) {
    return signal == SIGILL && place == address_of(perdure_stub_shortcut_trap);
  }
  __builtin_memcpy(frame.gregs, reinterpret_cast<CallFrame*>(call_frame_address)->context.gregs,
                   offsetof(Registers, fs_base));
  return true;
}

}  // namespace perdure::stub
