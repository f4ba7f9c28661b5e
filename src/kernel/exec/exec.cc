#include "kernel/exec/exec.h"

#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>

#include "files/write_behind/write_behind.h"
#include "guest/code/elf_file.h"
#include "guest/loader.h"
#include "kernel/bytes.h"
#include "kernel/exec/executable.h"
#include "kernel/exit.h"
#include "kernel/futexes.h"
#include "kernel/memory/file_content.h"
#include "kernel/memory/file_mappings.h"
#include "kernel/parallel_runs.h"
#include "kernel/system.h"
#include "kernel/upgrade/late_writes.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

constexpr int status_not_found = 127;
constexpr int status_cannot_run = 126;
const files::Key first_registers("first registers");

/// Replaces each mapping of a host copy with anonymous memory that holds the same. What the copy
/// lacks of `parts` is left for `finish_loading`.
Result<> absorb_copy(const Syscall& call, Space& space, const Executable& executable,
                     const std::vector<guest::FilePart>& parts) {
  if (!executable.copy) return {};
  const std::uint64_t copied_end = guest::page_ceil(executable.copied_bytes);
  for (const guest::Region& region : space.memory().layout().within(guest::user_range)) {
    if (!region.file || region.file->id != executable.file.id) continue;
    const auto [start, end] = region.range;
    const std::uint64_t held = copied_end - std::min(copied_end, region.file->offset);
    const std::uint64_t readable =
        space.memory().accessible(start, std::min(end - start, held), PROT_READ);
    const std::string bytes = TRY(space.memory().read_bytes(start, readable));
    TRY(space.map_copy({start, end - start, region.protection, guest::Placement::fixed}, bytes));
  }
  bool is_whole = true;
  for (const auto [address, offset, size] : parts) {
    const std::uint64_t held = copied_end - std::min(copied_end, offset);
    if (held >= size) continue;
    load_later(call, executable.source, {address + held, offset + held, size - held});
    is_whole = false;
  }
  if (!is_whole) check_later(call, executable, parts);
  return {};
}

void note_origins(Space& space, const Executable& executable,
                  const std::vector<guest::FilePart>& parts) {
  for (const auto [address, offset, size] : parts) {
    space.notes.origins.add({guest::page_floor(address), guest::page_ceil(address + size)},
                            *executable.source, guest::page_floor(offset));
  }
}

/// Refuses a large program while the old one can still be told.
Result<> check_memory_to_load(System& system, const Executable& executable) {
  if (!executable.copy || executable.copied_bytes == executable.file.content.size) return {};
  const guest::ElfFile elf = TRY(guest::ElfFile::parse(executable.file.content));
  std::uint64_t bytes = 0;
  for (const guest::ElfFile::Segment& segment : elf.segments) bytes += segment.file_size;
  return system.check_memory_for(bytes);
}

Result<> load(const Syscall& call, Space& space, const Program& program, guest::Startup startup) {
  startup.arguments = program.arguments;
  startup.uid = call.system().spec().uid();
  startup.gid = call.system().spec().gid();
  std::ranges::copy(call.outside().host.read_random(startup.random.size()), startup.random.begin());

  std::optional<guest::MappableFile> loader;
  if (program.loader) loader = program.loader->file;
  const guest::LoadedProgram loaded =
      TRY(guest::load_program(space.guest(), program.main.file, loader, startup));
  space.notes = {.heap = {loaded.heap_start, loaded.heap_start},
                 .stack = guest::stack_range,
                 .arguments = loaded.arguments,
                 .environment = loaded.environment};
  const std::uint64_t stack_size = call.process().limit(RLIMIT_STACK).rlim_cur;
  space.grow_stack(stack_size);
  TRY(space.shrink_stack(stack_size, space.guest().registers().rsp));
  TRY(absorb_copy(call, space, program.main, loaded.parts));
  note_origins(space, program.main, loaded.parts);
  if (!program.loader) return {};
  TRY(absorb_copy(call, space, *program.loader, loaded.interpreter_parts));
  note_origins(space, *program.loader, loaded.interpreter_parts);
  return {};
}

/// In the program that has just been loaded, and in its loader.
Result<> trap_programs_draws(const Syscall& call) {
  Space& space = *call.process().space;
  const std::vector<guest::Region> pieces = space.notes.origins.within(guest::user_range);
  const bool is_static = std::ranges::all_of(
      pieces, [&](const guest::Region& piece) { return piece.file->id == pieces[0].file->id; });
  for (const guest::Region& piece : pieces) {
    for (const guest::Region& part : space.memory().layout().within(piece.range)) {
      TRY(trap_random_draws(
          call, space, part.range, piece.file->offset + (part.range.start - piece.range.start),
          is_static ? guest::CodeRole::static_program : guest::CodeRole::program));
    }
  }
  return {};
}

/// Drops whatever does not outlast execve(2).
void enter_program(System& system, Thread& thread, std::shared_ptr<Space> space) {
  Process& process = thread.process;
  const bool old_memory_remains = process.space != space;
  for (Thread* each : system.threads_of(process)) {
    if (old_memory_remains) release_futexes(system, *each);
    each->robust_list = each->clear_id_at = 0;
    if (each != &thread) end_thread(system, *each);
  }
  system.make_leader(thread);
  system.requests().abandon(process.id, true);

  process.space->forget(thread);
  process.space = std::move(space);
  process.space->adopt(thread);
  process.holds_parent = false;
  prepare_handles_for_exec(system, process);
  process.descriptors.on_exec();
  if (files::WriteBehind* old = system.vfs().write_behind()) old->on_exec(process.id);
  std::erase_if(process.timers, [](const auto& entry) { return entry.first >= 0; });
  if (!system.has(quirk::lossy_signal_queue)) {
    for (PendingSignals* pending : {&process.pending, &thread.pending})
      std::erase_if(*pending, [](const siginfo_t& info) { return info.si_code == SI_TIMER; });
  }
  std::erase_if(process.actions,
                [](const auto& entry) { return entry.second.handler != SignalAction::ignore; });
  process.has_executed = process.dumpable = true;
  if (!system.has(quirk::one_kind_of_child)) {
    process.exit_signal = SIGCHLD;
    for (auto& [signal, action] : process.actions) action = {SignalAction::ignore};
  }
  // Until the system call ends, the thread's own registers must still name it.
  thread.memo.set_note(first_registers, to_bytes(process.space->guest().registers()));
  thread.signal_stack = {};
}

std::string reason_of(const Error& error) {
  return error.message.empty() ? std::generic_category().message(error.code) : error.message;
}

}  // namespace

Reply finish_executing(Syscall& call) {
  Result<> loaded = finish_loading(call);
  if (loaded) loaded = finish_checking(call);
  if (loaded) loaded = trap_programs_draws(call);
  if (loaded) {
    call.thread().registers = *leading<guest::Registers>(*call.thread().memo.note(first_registers));
    return 0;
  }
  if (!files::must_run_again(loaded.error()) && !call.system().starting) {
    end_process(call.system(), call.process(), SIGSEGV,
                fmt::format("execve: {}", reason_of(loaded.error())));
  }
  return std::unexpected(loaded.error());
}

std::string thread_name_for(const std::string& path) {
  return path.substr(path.rfind('/') + 1, thread_name_bytes_max - 1);
}

Reply execute(Syscall& call, files::FileRef file, Command command) {
  if (is_loading(call)) return finish_executing(call);
  System& system = call.system();
  Process& process = call.process();
  const Program program =
      TRY(find_program(call, std::move(file), command.path, std::move(command.arguments)));

  TRY(check_memory_to_load(system, program.main));
  for (const auto& [number, entry] : process.descriptors.entries()) {
    if (!entry.close_on_exec || call.has(quirk::authorless_writes)) continue;
    TRY(entry.file->flush(call.thread().memo, files::Closing::unasked));
  }

  // After vfork(2), the memory is the parent's to keep.
  const bool borrowed = process.space.use_count() > 1;
  std::shared_ptr<Space> space = process.space;
  halt_threads(system, *space);
  std::optional<SharedMutexes> mutexes;
  if (!borrowed && !call.has(quirk::simple_exec)) mutexes.emplace(system, process);
  if (borrowed) space = TRY(system.empty_space_like(*space));
  const Result<> loaded = load(
      call, *space, program, {.path = command.path, .environment = std::move(command.environment)});
  if (const auto& cause = space->guest().lost()) system.lose(*cause);
  if (!loaded) {
    const bool intact = loaded.error().code == ENOEXEC || loaded.error().code == E2BIG;
    if (!intact && mutexes) mutexes->abandon();
    if (!intact && !borrowed && !system.starting) {
      end_process(system, process, SIGSEGV, fmt::format("execve: {}", reason_of(loaded.error())));
    }
    return std::unexpected(loaded.error());
  }
  if (system.lost()) return fail(ESRCH);

  if (mutexes) mutexes->abandon();
  enter_program(system, call.thread(), std::move(space));
  process.context.executable = program.path;
  files::Vfs::note_program(process.context,
                           call.has(quirk::simple_exec) ? nullptr : program.main.source);
  call.thread().name = thread_name_for(command.path);
  return finish_executing(call);
}

Reply start_first_program(Syscall& call) {
  System& system = call.system();
  const outside::Spec& spec = system.spec();
  call.process().started_at = call.outside().time.last_clocks().boot;
  TRY(call.vfs().hold_working_folder(call.caller()));
  const std::string& link = spec.circumstances().link();
  const bool has_link = !link.empty() && !system.identity().machine_id.empty();
  Reply reply = execute(call, call.vfs().open_executable(),
                        {has_link ? link : spec.executable_path(),
                         {spec.arguments().begin(), spec.arguments().end()},
                         {spec.environment().begin(), spec.environment().end()}});
  if (reply) {
    const Space& space = *call.process().space;
    const std::uint64_t data_bytes = space.charged_bytes() - space.notes.stack.size();
    if (const Result<> fits = system.check_memory_for(data_bytes); !fits) {
      reply = std::unexpected(fits.error());
    }
  }
  if (system.lost() || (!reply && files::must_run_again(reply.error()))) return reply;

  system.starting = false;
  if (reply) return reply;
  const std::string reason =
      fmt::format("cannot run {}: {}", spec.executable_path(), reason_of(reply.error()));
  // The Ending gives the reason too, should the stream refuse it.
  std::ignore =
      call.outside().output.append(outside::standard_error, fmt::format("perdure: {}\n", reason));
  const int status = reply.error().code == ENOENT ? status_not_found : status_cannot_run;
  end_process(system, call.process(), W_EXITCODE(status, 0), reason);
  return reply;
}

}  // namespace perdure::kernel
