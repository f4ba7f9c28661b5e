#include "kernel/exit.h"

#include <fmt/ranges.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sysexits.h>

#include "files/mounts/read_ahead.h"
#include "files/systems/journal_system.h"
#include "files/write_behind/write_behind.h"
#include "kernel/futexes.h"
#include "kernel/objects/pipe.h"
#include "kernel/objects/socket.h"
#include "kernel/parallel_runs.h"
#include "kernel/releases.h"
#include "kernel/signals/sending.h"
#include "kernel/signals/stopping.h"
#include "kernel/time/cpu_time.h"
#include "kernel/upgrade/heirs.h"
#include "kernel/upgrade/late_writes.h"
#include "kernel/usage.h"
#include "outside/leftovers.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Only the threads of another process could still be waiting for this one's.
bool shares_memory(const Process& process) {
  return process.space.use_count() > 1 || !process.space->notes.shared.empty();
}

/// Ends all of the process's threads but `spared`.
void end_threads(System& system, Process& process, bool wakes_waiters,
                 const Thread* spared = nullptr) {
  if (wakes_waiters) halt_threads(system, *process.space);
  for (Thread* thread : system.threads_of(process)) {
    if (thread == spared) continue;
    if (!wakes_waiters) thread->robust_list = thread->clear_id_at = 0;
    end_thread(system, *thread);
  }
}

/// Whether its close may release the locks of files that were sent to it.
bool has_files_in_flight(const UnixEndpoint* end) {
  return end != nullptr && !end->state.has_backlog() &&
         std::ranges::any_of(end->inbox, [](const auto& one) { return !one.files.empty(); });
}

/// Those whose other ends would show that the process has ended. A proxy's connection is not among
/// them, since a release waits only for one that has been left.
files::DescriptorTable channels_of(System& system, const Process& process) {
  files::DescriptorTable channels;
  channels.set_limit(INT_MAX);
  for (const auto& [number, entry] : process.descriptors.entries()) {
    const auto* socket = dynamic_cast<const Socket*>(entry.file.get());
    if (socket != nullptr ? !system.conversations().has_programs_end(socket->inner_end()) &&
                                !has_files_in_flight(socket->inner_end())
                          : dynamic_cast<const PipeEnd*>(entry.file.get()) != nullptr)
      std::ignore = channels.put(number, entry.file, false);
  }
  return channels;
}

/// True if that has begun a release.
bool close_channels(System& system, Process& process) {
  const files::ReleaseId before = system.vfs().last_release();
  process.descriptors = {};
  return note_releases(system, process, before);
}

void release(System& system, Process& process, int wait_status) {
  if (!system.has(quirk::rough_usage) && system.find_process(process.parent) != nullptr) {
    observe_residence(system, process);
  }
  end_threads(system, process, shares_memory(process));
  if (files::WriteBehind* old = system.vfs().write_behind()) old->on_heard(process.id);
  system.requests().abandon(process.id, !system.ending);
  prepare_handles_for_exit(system, process, wait_status == 0);
  const files::ReleaseId before = system.vfs().last_release();
  const bool awaits_releases = !system.ending && !system.has(quirk::unawaited_releases);
  const auto connected = system.conversations().still_connected();
  process.descriptors = awaits_releases ? channels_of(system, process) : files::DescriptorTable{};
  process.context.folder = process.context.program = nullptr;
  process.space.reset();
  note_releases(system, process, before);
  if (system.vfs().has_released(process.releases)) close_channels(system, process);
  if (wait_status != 0 && !system.ending)
    std::ranges::for_each(connected, &Conversation::on_child_failed);
  process.pending.clear();
  process.timers.clear();
  process.stopped = false;
  process.unreported_change.reset();
  process.holds_parent = false;
  process.wait_status = wait_status;
}

void orphan_children(System& system, const Process& process) {
  for (auto& [id, child] : system.processes()) {
    if (child.parent != process.id) continue;
    child.parent = init_process_id;
    if (child.wait_status && !child.awaits_writes) child.reaped = true;
    if (child.parent_death_signal == 0) continue;
    std::ignore = send_signal(system, child,
                              signal_from(system, process, child.parent_death_signal, SI_USER));
  }
}

void leave_family(System& system, Process& process) {
  hang_up_stopped_groups(system, process);
  orphan_children(system, process);
}

void tell_parent(System& system, Process& child) {
  Process* parent = system.find_process(child.parent);
  if (parent == nullptr) {
    child.reaped = true;
    return;
  }
  const SignalAction action = parent->action(SIGCHLD);
  child.reaped = action.handler == SignalAction::ignore || (action.flags & SA_NOCLDWAIT) != 0;
  if (child.exit_signal != SIGCHLD && !system.has(quirk::one_kind_of_child)) child.reaped = false;
  if (child.exit_signal == 0) return;
  siginfo_t info = child_changed(system, child, *child.wait_status);
  info.si_signo = child.exit_signal;
  std::ignore = send_signal(system, *parent, info);
}

/// Whoever learns of an exit may take the process's files to be final.
void announce_exit(System& system, Process& child) {
  // An unanswered write keeps its file open, so its release has yet to get a number.
  constexpr files::ReleaseId unknown{UINT64_MAX};
  files::Vfs& vfs = system.vfs();
  child.awaits_writes = vfs.has_writes_in_flight(child.id);
  if (child.awaits_writes && !system.has(quirk::unawaited_releases) &&
      child.releases.last != unknown) {
    child.releases = joined(system, child.releases, {vfs.last_release(), unknown});
  }
  if (child.awaits_writes) return;
  child.releases.last = std::min(child.releases.last, vfs.last_release());
  // A child may have been killed just because its commit is stuck. Its locks outlast it then.
  const bool is_stuck = child.wait_status != 0 && !vfs.is_moving_files_out() &&
                        system.conversations().has_stray_commit();
  child.awaits_writes = !vfs.has_released(child.releases) && !is_stuck;
  if (child.awaits_writes) return;
  if (close_channels(system, child)) return announce_exit(system, child);
  if (!system.has(quirk::unawaited_releases)) leave_family(system, child);
  files::WriteBehind* old = system.vfs().write_behind();
  if (old != nullptr && old->lost().on_process_ended(child.id) && child.wait_status == 0) {
    child.wait_status = W_EXITCODE(EX_IOERR, 0);
  }
  tell_parent(system, child);
}

bool is_last(System& system, const Process& process) {
  return std::ranges::all_of(system.processes(), [&](const auto& entry) {
    return &entry.second == &process || entry.second.wait_status;
  });
}

bool may_wait_to_exit(System& system, const Process& process) {
  return system.vfs().has_writes_in_flight(process.id) && &process != system.first_process() &&
         !is_last(system, process);
}

/// Gives up any system call that it is in.
void drop_call(System& system, Thread& thread) {
  const files::ReleaseId before = system.vfs().last_release();
  thread.progress.reset();
  files::abandon_long_write(thread.memo, system.outside());
  system.vfs().on_thread_ended({thread.process.id, thread.id}, thread.memo);
  note_releases(system, thread.process, before);
}

/// A terminal sends these to the whole foreground group, and a shell has its background jobs ignore
/// them.
bool is_from_terminal(int signal) { return signal == SIGINT || signal == SIGQUIT; }

void signal_leftover(System& system, Process& process, int signal) {
  const bool is_deaf =
      is_from_terminal(signal) && disposition(process, signal) == Disposition::ignore;
  std::ignore = send_signal(system, process, signal_from_kernel(is_deaf ? SIGTERM : signal));
}

/// Such as "sort (1207), tee (1208)".
std::string describe_processes(System& system) {
  constexpr std::size_t shown_max = 4;
  std::vector<std::string> names;
  for (const auto& [id, process] : system.processes()) {
    const std::vector<Thread*> threads = system.threads_of(process);
    if (!threads.empty()) names.push_back(fmt::format("{} ({})", threads.front()->name, id));
  }
  if (names.size() > shown_max) {
    names[shown_max] = fmt::format("and {} more", names.size() - shown_max);
    names.resize(shown_max + 1);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

Ending ending_of(const System& system, int wait_status, std::string reason) {
  Ending ending{.reason = std::move(reason)};
  ending.status = WIFEXITED(wait_status) ? WEXITSTATUS(wait_status)
                                         : signal_status_base + WTERMSIG(wait_status);
  const int named = signal_named_by(ending.status);
  const bool was_sent = is_signal(named) && (system.operators_signals & signal_bit(named)) != 0;
  if (!WIFEXITED(wait_status) || was_sent || system.has(quirk::status_names_signal)) {
    ending.signal = named;
  }
  return ending;
}

/// The first process has just ended, and others have not.
void begin_aftermath(System& system, int wait_status) {
  const int signal = WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) : 0;
  // Whoever sent it meant to end the whole job.
  if (signal != 0 && signal == system.operators_signal) {
    for (auto& [id, process] : system.processes()) {
      const bool has_had_it = is_from_terminal(signal) &&
                              process.group == system.identity().first_process &&
                              disposition(process, signal) != Disposition::ignore;
      if (!has_had_it) signal_leftover(system, process, signal);
    }
  }
  const auto will_live = [](const auto& entry) {
    const Process& process = entry.second;
    return !process.wait_status &&
           std::ranges::none_of(process.pending, [&](const siginfo_t& info) {
             return disposition(process, info.si_signo) == Disposition::end;
           });
  };
  if (std::ranges::none_of(system.processes(), will_live)) return;
  system.outside().control.report(
      fmt::format("its first process has ended with status {}; waiting for {}",
                  system.aftermath->ending.status, describe_processes(system)));
}

}  // namespace

void signal_all(System& system, int signal) {
  for (auto& [id, process] : system.processes()) {
    std::ignore = send_signal(system, process, signal_from_kernel(signal));
  }
}

void signal_from_operator(System& system, int signal) {
  system.vfs().read_ahead().drop();
  const int first = system.identity().first_process;
  const bool to_all = signal == SIGKILL && !system.has(quirk::ends_with_first_process);
  system.operators_signal = signal;
  system.operators_signals |= signal_bit(signal);
  // The first process's status is older, so it cannot show that the job was asked to stop.
  const bool asks_to_stop = signal == SIGTERM || signal == SIGINT || signal == SIGHUP;
  if (asks_to_stop && system.aftermath && !system.ending && !system.has(quirk::status_names_signal))
    system.aftermath->ending.signal = signal;
  for (auto& [id, process] : system.processes()) {
    if (system.aftermath) {
      signal_leftover(system, process, signal);
    } else if (to_all || id == first || (is_from_terminal(signal) && process.group == first)) {
      std::ignore = send_signal(system, process, signal_from_kernel(signal));
    }
  }
}

void end_deadlock(System& system) {
  if (std::exchange(system.aftermath->is_terminating, true)) return signal_all(system, SIGKILL);
  system.outside().control.report(
      fmt::format("ending {}, which nothing could ever wake", describe_processes(system)));
  signal_all(system, SIGTERM);
}

void end_thread(System& system, Thread& thread) {
  // The end of the last process leaves nobody to ask.
  if (thread.id == system.schedule.running_thread && !system.ending) charge_cpu_time(system);
  end_run(thread);
  thread.ended = true;
  name_heirs(system, thread);
  if (thread.id == thread.process.id) thread.process.last_name = thread.name;
  drop_call(system, thread);
  thread.process.space->forget(thread);
  release_futexes(system, thread);
}

Result<> prepare_to_exit(System& system, Thread& thread, int wait_status) {
  Process& process = thread.process;
  if (!may_wait_to_exit(system, process)) return {};
  const Result<> answered = system.vfs().wait_for_writes(thread.memo, process.id);
  if (answered) return {};
  process.exiting_with = process.exiting_with.value_or(wait_status);
  process.timers.clear();
  discard_signals(system, process, ~signal_bit(SIGKILL));
  end_threads(system, process, shares_memory(process) && !system.has(quirk::writes_behind),
              &thread);
  return answered;
}

void die_of(System& system, Thread& thread, const siginfo_t& signal) {
  Process& process = thread.process;
  const bool is_from_operator = signal.si_signo == SIGKILL && signal.si_code == SI_KERNEL;
  if (!is_from_operator && may_wait_to_exit(system, process)) {
    drop_call(system, thread);
    system.vfs().set_author({process.id, thread.id});
    if (!prepare_to_exit(system, thread, signal.si_signo)) {
      // From here it is as if the thread had called this itself.
      thread.registers.rax = SYS_exit_group;
      thread.progress.emplace();
      process.stopped = false;
      process.unreported_change.reset();
      return;
    }
  }
  end_process(system, process, signal.si_signo, describe(signal));
}

void end_process(System& system, Process& process, int wait_status, std::string reason) {
  // What looks like the program's fault may be the host's.
  if (system.lost()) return;

  wait_status = process.exiting_with.value_or(wait_status);
  const bool is_first = &process == system.first_process();
  if (is_first) system.aftermath = {ending_of(system, wait_status, std::move(reason))};
  if (!(system.has(quirk::ends_with_first_process) ? is_first : is_last(system, process))) {
    release(system, process, wait_status);
    if (system.has(quirk::unawaited_releases)) leave_family(system, process);
    announce_exit(system, process);
    if (is_first) begin_aftermath(system, wait_status);
    return;
  }
  system.ending = system.aftermath->ending;
  for (auto& [id, each] : system.processes()) {
    if (!each.wait_status) release(system, each, SIGKILL);
    each.descriptors = {};
    each.reaped = true;
  }
}

void announce_exits(System& system) {
  bool any = false;
  for (auto& [id, process] : system.processes()) {
    if (!process.awaits_writes) continue;
    announce_exit(system, process);
    any = true;
  }
  if (any) system.sweep();
}

bool finish_ending(System& system) {
  const Result<> drained = system.vfs().drain(system.ending_memo(), system.ending->status != 0);
  const bool waiting = !drained && files::must_run_again(drained.error());
  if (waiting && !system.killed_while_ending) return false;
  const Result<> sent = system.lines().check_drained();
  if (!sent && files::must_run_again(sent.error()) && !system.killed_while_ending) return false;
  if (system.ending->status != 0) system.conversations().abandon();
  if (system.conversations().has_calls() && !system.killed_while_ending) return false;
  Ending& ending = *system.ending;
  const bool is_killed =
      (ending.signal == SIGKILL && system.has(quirk::kill_drops_leftovers)) ||
      (system.killed_while_ending && system.has(quirk::late_kill_drops_leftovers));
  const bool keeps = !system.has(quirk::no_leftovers) && !is_killed;
  const Result<> kept = keeps ? system.vfs().keep_leftovers(system.ending_memo()) : fail(ECANCELED);
  if (!kept && files::must_run_again(kept.error())) return false;
  system.ending_memo().clear();
  ending.has_succeeded = ending.status == 0;
  const auto add_reason = [&](const std::string& text) {
    if (!text.empty()) ending.reason += (ending.reason.empty() ? "" : ", and ") + text;
  };
  if (!drained && !waiting) {
    if (ending.status == 0) ending.status = EX_IOERR;
    add_reason("a write to a mount failed: " +
               std::generic_category().message(drained.error().code));
  } else if (!drained && ending.status == 0) {
    ending.signal = SIGKILL;
    ending.status = signal_status_base + SIGKILL;
    ending.reason = "SIGKILL, before its last writes were answered";
  }
  if (const std::string* server = system.vfs().server_of_lost_locks()) {
    if (ending.status == 0) ending.status = EX_IOERR;
    ending.has_succeeded = false;
    add_reason(fmt::format("it lost a file lock on {}", *server));
  }
  if (!sent && !files::must_run_again(sent.error())) {
    if (ending.status == 0) ending.status = EX_IOERR;
    add_reason("a peer stopped reading before it had all that was sent");
  }
  if (const std::string left = system.vfs().name_leftovers(); !left.empty()) {
    if (!kept && ending.status == 0 && !system.has(quirk::no_leftovers)) ending.status = EX_IOERR;
    add_reason(outside::describe_leftovers(left, kept.has_value()));
  }
  return true;
}

siginfo_t child_changed(const System& system, const Process& child, int wait_status) {
  const auto told = [&](int code, int status) {
    siginfo_t info = signal_from(system, child, SIGCHLD, code);
    info.si_status = status;
    if (system.has(quirk::rough_usage)) return info;
    info.si_utime = child.cpu_time.user() / clock_tick;
    info.si_stime = child.cpu_time.system / clock_tick;
    return info;
  };
  if (WIFCONTINUED(wait_status)) return told(CLD_CONTINUED, SIGCONT);
  if (WIFSTOPPED(wait_status)) return told(CLD_STOPPED, WSTOPSIG(wait_status));
  if (WIFEXITED(wait_status)) return told(CLD_EXITED, WEXITSTATUS(wait_status));
  return told(CLD_KILLED, WTERMSIG(wait_status));
}

}  // namespace perdure::kernel
