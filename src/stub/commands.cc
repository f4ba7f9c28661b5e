#include "stub/commands.h"

#include <asm/prctl.h>
#include <linux/ioctl.h>
#include <linux/userfaultfd.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <cerrno>

#include "stub/clock_cache.h"
#include "stub/copy.h"
#include "stub/linux.h"

namespace perdure::stub {
namespace {

void change(long result) { require(Step::change_memory, result); }

void track(std::uint64_t address, std::uint64_t size) {
  uffdio_register request{.range = {address, size}, .mode = UFFDIO_REGISTER_MODE_WP};
  change(system_call(SYS_ioctl, tracker_fd, UFFDIO_REGISTER, address_of(&request)));
}

/// Tracking turns off Linux's mapping of neighbouring file pages, so code is left untracked.
void track_if_writable(const Command& command) {
  if ((command.protection & PROT_WRITE) != 0) track(command.address, command.size);
}

void move(std::uint64_t from, std::uint64_t size, std::uint64_t to) {
  // Some kernels carry write protection along and some drop it, so it is cleared first. Only what
  // is registered can be unregistered.
  track(from, size);
  const uffdio_range range{from, size};
  change(system_call(SYS_ioctl, tracker_fd, UFFDIO_UNREGISTER, address_of(&range)));

  // The host may hold the range as several mappings, and before 6.17 moves only one at a time.
  std::uint64_t piece = size;
  for (std::uint64_t done = 0; done < size;) {
    const long result = system_call(SYS_mremap, from + done, piece, piece,
                                    MREMAP_MAYMOVE | MREMAP_FIXED, to + done);
    if (result == -EFAULT && piece > page_bytes) {
      piece = piece / page_bytes / 2 * page_bytes;
      continue;
    }
    change(result);
    done += piece;
    piece = size - done;
  }
  track(to, size);
}

/// Linux keeps neighbours apart if their flags differ, and the stub never dumps core anyway.
void divide(std::uint64_t start, std::uint64_t end, std::uint64_t part) {
  for (std::uint64_t next = start; next < end; next += 2 * part) {
    system_call(SYS_madvise, next, end - next < part ? end - next : part, MADV_DONTDUMP);
  }
}

void start_thread(Shared& its) {
  long result = SYS_clone;
  asm volatile("syscall; test %%rax, %%rax; jnz 1f; call perdure_stub_thread; 1:"
               : "+a"(result)
               : "D"(std::uint64_t{thread_flags}), "S"(its.stack + sizeof its.stack - 16),
                 "d"(&its.mailbox.thread_id)
               : "rcx", "r11", "memory", "cc");
  require(Step::start_thread, result);
}

void run(const Command& command) {
  switch (command.kind) {
    case Command::Kind::map:
      change(system_call(SYS_mmap, command.address, command.size, command.protection,
                         command.file < 0 ? anonymous_map_flags : file_map_flags, command.file,
                         command.argument));
      // Linux joins a part that was once writable with its neighbours only if all are tracked.
      return command.file < 0 ? track(command.address, command.size) : track_if_writable(command);
    case Command::Kind::share:
      if (command.address < shared_address) note_shared_memory();
      return change(system_call(SYS_mmap, command.address, command.size, command.protection,
                                shared_map_flags, command.file, command.argument));
    case Command::Kind::unmap:
      return change(system_call(SYS_munmap, command.address, command.size));
    case Command::Kind::protect:
      change(system_call(SYS_mprotect, command.address, command.size, command.protection));
      return track_if_writable(command);
    case Command::Kind::discard:
      return change(system_call(SYS_madvise, command.address, command.size, MADV_DONTNEED));
    case Command::Kind::divide:
      return divide(command.address, command.address + command.size, command.argument);
    case Command::Kind::join:
      system_call(SYS_madvise, command.address, command.size, MADV_DODUMP);
      return;
    case Command::Kind::enlarge:
      system_call(SYS_madvise, command.address, command.size,
                  command.argument != 0 ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
      return;
    case Command::Kind::move:
      return move(command.address, command.size, command.argument);
    case Command::Kind::grow:
      return change(system_call(SYS_mremap, command.address - page_bytes, page_bytes,
                                page_bytes + command.size));
    case Command::Kind::store:
      return change(
          copy_carefully(command.address, address_of(&command + 1), command.size) ? 0 : -EFAULT);
    case Command::Kind::thread:
      return start_thread(*reinterpret_cast<Shared*>(command.address));
    case Command::Kind::trap:
      return trap_instructions(command.argument);
  }
}

void close_files() { change(system_call(SYS_close_range, first_file_fd, ~0U)); }

void receive_files() {
  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) char files[CMSG_SPACE(files_per_turn_max * sizeof(int))];
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = files, .msg_controllen = sizeof files};
  require(Step::talk_to_node,
          system_call(SYS_recvmsg, channel_fd, address_of(&message), MSG_DONTWAIT));
}

}  // namespace

void run_commands(Mailbox& mailbox) {
  if (mailbox.holds_listener != 0) close_files();
  mailbox.holds_listener = 0;
  if (mailbox.has_files != 0) receive_files();
  for (std::uint64_t slot = 0; slot < mailbox.command_count;) {
    const Command& command = mailbox.commands[slot];
    run(command);
    slot += command.kind == Command::Kind::store ? slots_for_store(command.size) : 1;
  }
  if (mailbox.has_files != 0) close_files();
}

void trap_instructions(std::uint64_t traps) {
  const long result =
      system_call(SYS_arch_prctl, ARCH_SET_CPUID, (traps & traps_cpuid) != 0 ? 0 : 1);
  // The node has had the same answer, and patches the instruction instead.
  if (result != -ENODEV) require(Step::trap_cpuid, result);
  require(Step::trap_rdtsc,
          system_call(SYS_prctl, PR_SET_TSC,
                      (traps & traps_rdtsc) != 0 ? PR_TSC_SIGSEGV : PR_TSC_ENABLE));
}

}  // namespace perdure::stub
