// intruder TRICK [ARGUMENT]: a program that knows where its stub is, and misuses it.

#include <fcntl.h>
#include <linux/audit.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <random>
#include <string_view>

#include "check.h"
#include "stub/linux.h"

namespace {

using namespace perdure::stub;  // NOLINT(google-build-using-namespace)

constexpr std::size_t page_bytes = 4096;
constexpr greg_t trap_flag = 0x100;
const char* const stub_code = reinterpret_cast<const char*>(code_address);

/// `syscall; ret`, in a page of the program's own that the filter takes for the stub's.
constexpr std::uint64_t gate = code_address + (1 << 20);

long host_call(long number, std::uint64_t a = 0, std::uint64_t b = 0, std::uint64_t c = 0,
               std::uint64_t d = 0, std::uint64_t e = 0, std::uint64_t f = 0) {
  register std::uint64_t r10 asm("r10") = d;
  register std::uint64_t r8 asm("r8") = e;
  register std::uint64_t r9 asm("r9") = f;
  asm volatile("sub $128, %%rsp; call *%[gate]; add $128, %%rsp"
               : "+a"(number)
               : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9), [gate] "b"(gate)
               : "rcx", "r11", "memory");
  return number;
}

/// Has one of the stub's instructions map the gate, and gets control back by single-stepping.
void open_gate() {
  static mcontext_t before;
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = [](int, siginfo_t*, void* context) {
    greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
    if (before.gregs[REG_RIP] != 0) {
      std::memcpy(registers, before.gregs, sizeof before.gregs);
      return;
    }
    std::memcpy(before.gregs, registers, sizeof before.gregs);
    registers[REG_RIP] = code_address + std::string_view(stub_code, page_bytes).find("\x0f\x05");
    registers[REG_EFL] |= trap_flag;
    registers[REG_RAX] = SYS_mmap;
    registers[REG_RDI] = gate;
    registers[REG_RSI] = page_bytes;
    registers[REG_RDX] = PROT_READ | PROT_WRITE | PROT_EXEC;
    registers[REG_R10] = anonymous_map_flags;
    registers[REG_R9] = 0;
  };
  for (const int number : {SIGTRAP, SIGSEGV}) CHECK(sigaction(number, &action, nullptr) == 0);
  asm volatile("int3" : : : "memory");
  for (const int number : {SIGTRAP, SIGSEGV}) signal(number, SIG_DFL);
  std::memcpy(reinterpret_cast<char*>(gate), "\x0f\x05\xc3", 3);
}

/// Rings, having passed the turn to the node or not.
void ring(bool passes_turn) {
  shared().mailbox.turn = passes_turn ? nodes_turn : stubs_turn;
  host_call(doorbell_call);
}

void await_files() {
  char byte = 0;
  iovec part{&byte, 1};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  host_call(SYS_recvmsg, channel_fd, address_of(&message));
}

/// Reports a mapping of a private file, for which the node must wait for the stub.
void make_node_wait() {
  const int file = open("/tmp/bait", O_RDWR | O_CREAT, 0600);
  CHECK(write(file, "bait", 4) == 4);
  open_gate();
  Mailbox& mailbox = shared().mailbox;
  mailbox.signal = SIGSYS;
  mailbox.signal_detail = AUDIT_ARCH_X86_64;
  mailbox.registers = {.r8 = static_cast<std::uint64_t>(file),
                       .r10 = MAP_PRIVATE,
                       .rsi = page_bytes,
                       .rdx = PROT_READ,
                       .rax = SYS_mmap};
  ring(true);
}

void try_the_host(const char* path) {
  open_gate();
  std::printf("open %ld\n", host_call(SYS_open, address_of(path), O_RDONLY));
  std::printf("unlink %ld\n", host_call(SYS_unlink, address_of(path)));
  std::printf("parent %ld\n", host_call(SYS_getppid) - getppid());
  std::printf("channel %ld\n", host_call(SYS_mmap, gate + page_bytes, page_bytes, PROT_READ,
                                         file_map_flags, channel_fd));
}

[[noreturn]] void take_memory() {
  open_gate();
  constexpr std::size_t size = 128 << 20;
  const long start =
      host_call(SYS_mmap, gate + page_bytes, size, PROT_READ | PROT_WRITE, anonymous_map_flags);
  std::memset(reinterpret_cast<void*>(start), 1, size);
  while (true) pause();
}

/// Forges one stop after another, from chance and from values that are nearly right.
void scribble(unsigned seed) {
  std::mt19937_64 chance(seed);
  open_gate();
  Mailbox& mailbox = shared().mailbox;
  const std::uint64_t xsave_offset = mailbox.xsave_offset;
  auto* words = reinterpret_cast<std::uint64_t*>(&shared());
  for (int turn = 0; turn < 1000; ++turn) {
    for (std::size_t i = 0; i < sizeof(Shared) / sizeof *words; ++i) {
      words[i] = chance() >> chance() % 64;
    }
    if (chance() % 64 != 0) mailbox.xsave_offset = xsave_offset;
    if (chance() % 64 != 0) mailbox.signal = chance() % 16 != 0 ? SIGSYS : SIGSEGV;
    mailbox.signal_detail = AUDIT_ARCH_X86_64;
    mailbox.registers.rax = chance() % 460;
    ring(chance() % 64 != 0);
  }
  host_call(SYS_exit_group);
}

}  // namespace

int main(int argc, char** argv) {
  CHECK(argc >= 2);
  const std::string_view trick = argv[1];
  if (trick == "host") try_the_host(argv[2]);
  if (trick == "memory") take_memory();
  if (trick == "scribble") scribble(std::atoi(argv[2]));
  if (trick == "spin" || trick == "sleep" || trick == "ring") make_node_wait();
  while (trick == "spin") host_call(SYS_munmap);
  while (trick == "sleep") await_files();
  while (trick == "ring") {
    for (int i = 0; i < 10'000; ++i) host_call(SYS_munmap);
    ring(false);
  }
  return 0;
}
