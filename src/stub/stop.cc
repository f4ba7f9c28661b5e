#include "stub/stop.h"

#include <linux/audit.h>
#include <sys/socket.h>

#include <csignal>

#include "perdure/abi.h"
#include "stub/clock_cache.h"
#include "stub/clocks.h"
#include "stub/commands.h"
#include "stub/copy.h"
#include "stub/doze.h"
#include "stub/excerpts.h"
#include "stub/linux.h"
#include "stub/output.h"
#include "stub/records.h"
#include "stub/starts.h"

namespace perdure::stub {
namespace {

constexpr std::size_t frame_registers_bytes = offsetof(Registers, fs_base);
constexpr std::size_t own_xsave_offset = sizeof(Shared::stack) - xsave_bytes_max;

void save_vectors(std::uint64_t features) {
  char* const area = shared().stack + own_xsave_offset;
  // XSAVE leaves most of its header alone, and XRSTOR refuses anything but zeros there.
  *reinterpret_cast<_xsave_hdr*>(area + sizeof(_fpstate)) = {};
  asm volatile("xsave64 (%0)" : : "r"(area), "a"(features), "d"(features >> 32) : "memory");
}

void load_vectors(std::uint64_t features) {
  asm volatile("xrstor64 (%0)"
               :
               : "r"(shared().stack + own_xsave_offset), "a"(features), "d"(features >> 32)
               : "memory");
}

/// While the program has no use for it, it leads the shortcut to this thread's Shared.
std::uint64_t spare_gs_base() {
  return address_of(&shared()) == shared_address ? 0 : address_of(&shared());
}

void describe(const Cause& cause, const mcontext_t& frame) {
  Mailbox& mailbox = shared().mailbox;
  Registers& registers = mailbox.registers;
  mailbox.signal = cause.signal;
  mailbox.signal_code = cause.code;
  mailbox.signal_detail = cause.detail;
  mailbox.trap_number = frame.gregs[REG_TRAPNO];
  mailbox.trap_error = frame.gregs[REG_ERR];
  mailbox.excerpt_slots = 0;
  mailbox.wait_began_at = 0;
  mailbox.xsave_offset = frame.fpregs != nullptr
                             ? address_of(frame.fpregs) - address_of(shared().stack)
                             : own_xsave_offset;
  __builtin_memcpy(&registers, frame.gregs, frame_registers_bytes);
  asm volatile("rdfsbase %0; rdgsbase %1" : "=r"(registers.fs_base), "=r"(registers.gs_base));
  if (registers.gs_base == spare_gs_base()) registers.gs_base = 0;
}

/// Hands the node its turn, and waits to have it back.
void ring(Mailbox& mailbox) {
  if (mailbox.loan.start_bytes != 0) on_starts_handed_over();
  __atomic_store_n(&mailbox.turn, nodes_turn, __ATOMIC_RELEASE);
  do {
    require(Step::talk_to_node, system_call(doorbell_call));
  } while (__atomic_load_n(&mailbox.turn, __ATOMIC_ACQUIRE) == nodes_turn);
}

/// Once the stub has the turn again: does what the node asks, until that is to run the program.
void obey(Mailbox& mailbox) {
  for (run_commands(mailbox); mailbox.resume == 0; run_commands(mailbox)) ring(mailbox);
  mailbox.has_dozed = 0;
  shared().state.idle_poll[0] = 0;
  shared().state.streak.end = 0;
  spoil_readings();
}

void load(const Registers& registers, mcontext_t& frame) {
  __builtin_memcpy(frame.gregs, &registers, frame_registers_bytes);
  const std::uint64_t gs_base = registers.gs_base != 0 ? registers.gs_base : spare_gs_base();
  asm volatile("wrfsbase %0; wrgsbase %1" : : "r"(registers.fs_base), "r"(gs_base));
}

/// Waits while the socket is full, so that the record has no gaps. The outcome stays hidden, since
/// replay could not repeat it.
void serve_trace(mcontext_t& frame) {
  const auto size = static_cast<std::uint64_t>(frame.gregs[REG_RSI]);
  if (size > 0 && size <= trace_bytes_max) {
    const auto address = static_cast<std::uint64_t>(frame.gregs[REG_RDI]);
    is_readable(address, size);
    system_call(SYS_sendto, trace_fd, address, size, MSG_NOSIGNAL);
  }
  frame.gregs[REG_RAX] = 0;
}

bool serve_brk(mcontext_t& frame) {
  Mailbox& mailbox = shared().mailbox;
  const auto end = static_cast<std::uint64_t>(frame.gregs[REG_RDI]);
  const std::uint64_t room_end = mailbox.heap_room_end;
  if (end <= mailbox.heap_start ||
      (room_end == 0 ? end > mailbox.heap_end
                     : end > room_end || room_end - end > heap_slack_bytes))
    return false;
  // The program may have had these pages before.
  std::uint64_t from = (mailbox.heap_end + page_bytes - 1) & -page_bytes;
  if (end > from) {
    std::uint64_t size = (end - from + page_bytes - 1) & -page_bytes;
    asm volatile("rep stosb" : "+D"(from), "+c"(size) : "a"(0) : "memory");
  }
  mailbox.heap_end = end;
  frame.gregs[REG_RAX] = frame.gregs[REG_RDI];
  return true;
}

bool serve_id(std::int32_t lent, mcontext_t& frame) {
  if (!has_records(1) || (lent == 0 && !is_replaying())) return false;
  if (shared().mailbox.loan.mode == Loan::Mode::record) add_note(lent);
  frame.gregs[REG_RAX] = is_replaying() ? take_note() : lent;
  return true;
}

/// False leaves the system call to the node.
bool serve(int number, mcontext_t& frame) {
  const Loan& loan = shared().mailbox.loan;
  if (number == SYS_getpid) return serve_id(loan.process_id, frame);
  if (number == SYS_gettid) return serve_id(loan.thread_id, frame);
  if (number == SYS_getppid) return serve_id(loan.parent_id, frame);
  if (number == SYS_brk) return serve_brk(frame);
  if (number == SYS_write) return serve_output(frame);
  if (number == PERDURE_SYS_START) return keep_start(frame);
  if (number == PERDURE_SYS_TRACE) {
    serve_trace(frame);
    return true;
  }
  const auto result = serve_clock_read(number, frame.gregs[REG_RDI], frame.gregs[REG_RSI]);
  if (result == not_served) return false;
  frame.gregs[REG_RAX] = result;
  return true;
}

}  // namespace

void stop_for_node(const Cause& cause, mcontext_t& frame) {
  Mailbox& mailbox = shared().mailbox;
  describe(cause, frame);
  ring(mailbox);
  obey(mailbox);
  load(mailbox.registers, frame);
}

void on_system_call(int number, mcontext_t& frame) {
  if (serve(number, frame)) return;
  Mailbox& mailbox = shared().mailbox;
  const std::uint64_t features = frame.fpregs == nullptr ? mailbox.loan.xsave_features : 0;
  if (features != 0) save_vectors(features);
  describe({.signal = SIGSYS, .detail = AUDIT_ARCH_X86_64}, frame);
  take_excerpts(number, frame);

  const Doze doze = try_to_doze(number, frame);
  if (doze == Doze::over) return spoil_readings();
  if (doze == Doze::refused) ring(mailbox);
  obey(mailbox);
  note_idle_poll(number, frame, mailbox.registers);
  load(mailbox.registers, frame);
  if (features != 0) load_vectors(features);
}

}  // namespace perdure::stub
