#include "kernel/dispatch.h"

#include "base/hash.h"
#include "files/mounts/read_ahead.h"
#include "kernel/bursts.h"
#include "kernel/exec/exec.h"
#include "kernel/memory/file_mappings.h"
#include "kernel/releases.h"
#include "kernel/signals/delivery.h"
#include "kernel/syscalls/families.h"
#include "kernel/upgrade/late_writes.h"
#include "kernel/upgrade/upgrade_point.h"
#include "kernel/waiting.h"
#include "kernel/write_behind/conversion.h"
#include "kernel/write_behind/hearing.h"
#include "legacy/kernel/old_calls.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

constexpr std::uint64_t syscall_instruction_bytes = 2;

const Table& table_of(const System& system) {
  return system.has(quirk::old_call_table) ? old_system_calls() : system_calls();
}

Reply run_handler(Syscall& call) {
  if (call.system().starting) return start_first_program(call);
  TRY(write_behind::hold_while_in_doubt(call));
  if (call.vfs().server_of_lost_locks() != nullptr) return files::blocked();
  TRY(hold_for_early_writes(call));
  TRY(hold_for_upgrade(call));
  Space& space = *call.process().space;
  space.notes.probes.make_way(space, call.thread().registers);
  const std::uint64_t number = call.thread().registers.rax;
  if (const Table::Entry* entry = table_of(call.system()).find(number)) return entry->handler(call);
  return call.unsupported(fmt::format("system call {}", system_call_name(number)));
}

void leave(Thread& thread, std::uint64_t rax) {
  thread.registers.rax = rax;
  thread.progress.reset();
  thread.memo.clear();
}

/// Ends a wait so that the signal's handler can run.
void cut_short(Thread& thread, int signal, bool always_restart) {
  if (thread.memo.progress() > 0) {
    leave(thread, thread.memo.progress());
  } else if (always_restart || (thread.process.action(signal).flags & SA_RESTART) != 0) {
    thread.registers.rip -= syscall_instruction_bytes;
    leave(thread, thread.registers.rax);
  } else {
    leave(thread, -EINTR);
  }
}

/// Other calls may be waiting for this one to use a file.
bool is_in_the_way(const Progress& progress) {
  return progress.turn && progress.turn->stage != FileTurn::Stage::aside;
}

}  // namespace

bool attempt_system_call(System& system, Thread& thread) {
  if (holds_result(thread)) {
    const std::optional<std::uint64_t> result = held_result(system, thread);
    if (result) leave(thread, *result);
    return result.has_value();
  }
  const std::uint64_t moved_before = thread.memo.progress();
  const bool was_in_the_way = is_in_the_way(*thread.progress);
  Syscall call(system, thread);
  if (system.upgrade_barrier.holds_back(call)) return false;
  system.calling_thread = &thread;
  const outside::Emulation emulation = system.emulation();
  system.vfs().set_emulation(thread.progress->emulation.value_or(emulation));
  system.vfs().set_author({thread.process.id, thread.id});
  const bool may_hear = may_outdate_read_ahead(call);
  attribute_changes(system, 0);
  note_telling(system, thread);
  const std::uint64_t files_before = system.vfs().private_revision();
  const bool had_no_job = system.requests().held().empty();
  const files::ReleaseId releases_before = system.vfs().last_release();
  const Reply reply = run_handler(call);
  note_releases(system, thread, releases_before);
  // Nobody asks about changes while no job is held, and those are no work on a new one.
  if (had_no_job && !system.requests().held().empty() && !system.has(quirk::guessed_late_acks))
    system.outside().messages.take_change();
  if (system.vfs().private_revision() != files_before) note_file_change(system, thread);
  attribute_changes(system, thread.id);
  if (may_hear && (reply || reply.error().code != files::waiting_code))
    system.vfs().read_ahead().drop();
  if (system.vfs().shared_pages().take_resize()) follow_file_ends(call);
  system.vfs().set_emulation(emulation);
  system.calling_thread = nullptr;
  if (thread.ended || system.lost()) return true;
  write_behind::note_if_heard(call, reply);

  if (reply || reply.error().code > 0) {
    const std::uint64_t result = reply ? *reply : -reply.error().code;
    if (!hold_result(system, thread, result)) leave(thread, result);
    return true;
  }
  const int code = reply.error().code;
  if (const auto signal = next_signal(system, thread); signal && code != files::blocked_code) {
    cut_short(thread, *signal, code == restarting_code);
    return true;
  }
  thread.progress->call_in_flight = code == files::blocked_code;
  // A wait for input may never end.
  if (code != files::blocked_code) thread.progress->turn.reset();
  // A first attempt may have changed anything before it blocked, as vfork(2) does.
  const bool first = !std::exchange(thread.progress->repeated_attempt, true);
  return first || thread.memo.progress() != moved_before ||
         (was_in_the_way && !is_in_the_way(*thread.progress));
}

std::uint64_t fingerprint_system_call(System& system, Thread& thread) {
  const std::uint64_t number = thread.registers.rax;
  std::uint64_t hash = hash64(number, 0);
  const Table::Entry* entry = table_of(system).find(number);
  const Syscall call(system, thread);
  for (std::size_t index = 0; entry != nullptr && index < entry->argument_count; ++index) {
    hash = hash64(call.argument(index), hash);
  }
  return hash;
}

}  // namespace perdure::kernel
