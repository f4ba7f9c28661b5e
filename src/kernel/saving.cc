// System::save and System::restore. saved.proto has the format.

#include <algorithm>

#include "base/formats.h"
#include "kernel/bytes.h"
#include "kernel/memory/saved_space.h"
#include "kernel/objects/epoll.h"
#include "kernel/objects/event_counter.h"
#include "kernel/objects/handle.h"
#include "kernel/objects/internet/internet_socket.h"
#include "kernel/objects/internet/route_socket.h"
#include "kernel/objects/pipe.h"
#include "kernel/objects/process_file.h"
#include "kernel/objects/signal_file.h"
#include "kernel/objects/timer_file.h"
#include "kernel/objects/unix_socket.h"
#include "kernel/saved.pb.h"
#include "kernel/system.h"

namespace perdure::kernel {
namespace {

/// It names the emulation too, and rises with that.
constexpr std::uint32_t version = 10;
constexpr std::uint32_t lead_over_emulation = 3;
static_assert(version == outside::emulation_version + lead_over_emulation);

using Strings = google::protobuf::RepeatedPtrField<std::string>;

std::unexpected<Error> damaged() { return fail(EBADMSG, "the checkpoint's kernel is damaged"); }

template <typename T>
Result<T> from_bytes(const std::string& bytes) {
  if (bytes.size() != sizeof(T)) return damaged();
  return *leading<T>(bytes);
}

void save_pending(const PendingSignals& pending, Strings& saved) {
  for (const siginfo_t& info : pending) saved.Add(to_bytes(info));
}

Result<PendingSignals> restore_pending(const Strings& saved) {
  PendingSignals pending;
  for (const std::string& bytes : saved) pending.push_back(TRY(from_bytes<siginfo_t>(bytes)));
  return pending;
}

void save_progress(const Progress& progress, SavedProgress& saved) {
  saved.set_repeated_attempt(progress.repeated_attempt);
  saved.set_parked(progress.parked);
  saved.set_call_in_flight(progress.call_in_flight);
  if (progress.emulation) saved.set_emulation(progress.emulation->version());
  if (progress.deadline) {
    saved.set_deadline_ns(progress.deadline->at.count());
    saved.set_deadline_base(std::to_underlying(progress.deadline->base));
  }
  if (progress.futex) {
    saved.mutable_futex()->set_key(progress.futex->key);
    saved.mutable_futex()->set_bits(progress.futex->bits);
    saved.mutable_futex()->set_ticket(progress.futex->ticket);
  }
  if (progress.turn) {
    SavedProgress::Turn& turn = *saved.mutable_turn();
    turn.set_ticket(progress.turn->ticket);
    turn.set_needs_cursor(progress.turn->use.needs_cursor);
    turn.set_moves_cursor_to_end(progress.turn->use.moves_cursor_to_end);
    turn.set_writes(progress.turn->use.writes);
    turn.set_has_pieces(progress.turn->use.has_pieces);
    turn.set_stage(std::to_underlying(progress.turn->stage));
  }
}

Progress restore_progress(const SavedProgress& saved) {
  Progress progress{saved.repeated_attempt(), saved.parked(), saved.call_in_flight()};
  if (saved.is_oldest_emulation()) progress.emulation.emplace(outside::oldest_emulation_version);
  if (saved.emulation() != 0) progress.emulation.emplace(saved.emulation());
  if (saved.has_deadline_ns()) {
    progress.deadline = {Duration{saved.deadline_ns()},
                         static_cast<TimeBase>(saved.deadline_base())};
  }
  if (saved.has_futex()) {
    progress.futex = {saved.futex().key(), saved.futex().bits(), saved.futex().ticket()};
  }
  if (const SavedProgress::Turn& turn = saved.turn(); saved.has_turn()) {
    progress.turn = {
        turn.ticket(),
        {turn.needs_cursor(), turn.moves_cursor_to_end(), turn.writes(), turn.has_pieces()},
        static_cast<FileTurn::Stage>(turn.stage())};
  }
  return progress;
}

void save_thread(const Thread& thread, SavedThread& saved, files::Saver& saver) {
  saved.set_id(thread.id);
  saved.set_process(thread.process.id);
  saved.set_name(thread.name);
  saved.set_registers(to_bytes(thread.registers));
  saved.set_vector_state(thread.process.space->vector_state_of(thread));
  if (thread.progress) save_progress(*thread.progress, *saved.mutable_progress());
  *saved.mutable_memo() = thread.memo.save(saver);
  saved.set_mask(thread.mask);
  if (thread.mask_to_restore) saved.set_mask_to_restore(*thread.mask_to_restore);
  save_pending(thread.pending, *saved.mutable_pending());
  saved.set_signal_stack(to_bytes(thread.signal_stack));
  saved.set_clear_id_at(thread.clear_id_at);
  saved.set_robust_list(thread.robust_list);
  saved.set_trap_number(thread.trap_number);
  saved.set_trap_error(thread.trap_error);
  saved.set_cpu_time_ns(thread.cpu_time.total.count());
  saved.set_system_time_ns(thread.cpu_time.system.count());
  saved.set_calls_uncharged(thread.calls_uncharged);
  if (thread.nice != thread.process.nice) saved.set_nice(thread.nice);
  saved.set_timer_slack_ns(thread.timer_slack_ns);
  saved.set_first_timer_slack_ns(thread.first_timer_slack_ns);
  saved.set_cores(thread.cores);
  saved.set_has_dequeued(thread.has_dequeued);
  saved.set_has_taken(thread.has_taken);
  saved.set_legacy_starter(thread.legacy.starter);
  saved.set_legacy_is_likely(thread.legacy.is_likely);
  saved.set_legacy_is_possible(thread.legacy.is_possible);
}

Result<> restore_thread(Thread& thread, const SavedThread& saved, files::Restorer& restorer) {
  thread.name = saved.name();
  thread.registers = TRY(from_bytes<guest::Registers>(saved.registers()));
  thread.vector_state = saved.vector_state();
  if (saved.has_progress()) thread.progress = restore_progress(saved.progress());
  TRY(thread.memo.restore(saved.memo(), restorer));
  thread.mask = saved.mask();
  if (saved.has_mask_to_restore()) thread.mask_to_restore = saved.mask_to_restore();
  thread.pending = TRY(restore_pending(saved.pending()));
  thread.signal_stack = TRY(from_bytes<SignalStack>(saved.signal_stack()));
  thread.clear_id_at = saved.clear_id_at();
  thread.robust_list = saved.robust_list();
  thread.trap_number = saved.trap_number();
  thread.trap_error = saved.trap_error();
  thread.cpu_time = {Duration{saved.cpu_time_ns()}, Duration{saved.system_time_ns()}};
  thread.calls_uncharged = saved.calls_uncharged();
  thread.nice = saved.has_nice() ? saved.nice() : thread.process.nice;
  thread.timer_slack_ns = saved.timer_slack_ns();
  thread.first_timer_slack_ns = saved.first_timer_slack_ns();
  thread.cores = saved.cores();
  thread.has_dequeued = saved.has_dequeued();
  thread.has_taken = saved.has_taken();
  thread.legacy = {saved.legacy_starter(), saved.legacy_is_likely(), saved.legacy_is_possible()};
  // Finds out now, rather than at its turn, whether this CPU takes its registers.
  return thread.process.space->load(thread);
}

void save_timer(int id, const Timer& timer, SavedTimer& saved) {
  saved.set_id(id);
  saved.set_clock(timer.clock);
  saved.set_signal(timer.signal);
  saved.set_value(timer.value);
  saved.set_thread(timer.thread);
  *saved.mutable_countdown() = timer.countdown.save();
  saved.set_overruns(timer.overruns);
  saved.set_check_at_ns(timer.check_at.count());
}

Timer restore_timer(const SavedTimer& saved) {
  return {saved.clock(),
          saved.signal(),
          saved.value(),
          saved.thread(),
          Countdown(saved.countdown()),
          saved.overruns(),
          Duration{saved.check_at_ns()}};
}

void save_process(const Process& process, SavedProcess& saved, files::Saver& saver) {
  saved.set_id(process.id);
  saved.set_parent(process.parent);
  saved.set_group(process.group);
  saved.set_session(process.session);
  *saved.mutable_descriptors() = process.descriptors.save(saver);
  *saved.mutable_context() = process.context.save(saver);
  for (const auto& [signal, action] : process.actions) {
    SavedProcess::Action& entry = *saved.add_actions();
    entry.set_signal(signal);
    entry.set_action(to_bytes(action));
  }
  save_pending(process.pending, *saved.mutable_pending());
  for (const auto& [id, timer] : process.timers) save_timer(id, timer, *saved.add_timers());
  for (const auto& [resource, limit] : process.limits) {
    SavedProcess::Limit& entry = *saved.add_limits();
    entry.set_resource(resource);
    entry.set_soft(limit.rlim_cur);
    entry.set_hard(limit.rlim_max);
  }
  saved.set_nice(process.nice);
  saved.set_cpu_time_ns(process.cpu_time.total.count());
  saved.set_system_time_ns(process.cpu_time.system.count());
  saved.set_children_cpu_time_ns(process.children_cpu_time.total.count());
  saved.set_children_system_time_ns(process.children_cpu_time.system.count());
  saved.set_peak_bytes(process.peak_bytes);
  saved.set_children_peak_bytes(process.children_peak_bytes);
  saved.set_usage_asked_at_ns(process.usage_asked_at.count());
  saved.set_usage_answers(process.usage_answers);
  saved.set_usage_on_loan(process.usage_on_loan);
  saved.set_last_name(process.last_name);
  saved.set_executed(process.has_executed);
  saved.set_started_at_ns(process.started_at.count());
  saved.set_not_dumpable(!process.dumpable);
  saved.set_parent_death_signal(process.parent_death_signal);
  saved.set_stopped(process.stopped);
  if (process.unreported_change) saved.set_unreported_change(*process.unreported_change);
  saved.set_exit_signal(process.exit_signal);
  saved.set_awaits_writes(process.awaits_writes);
  saved.set_complaints(std::to_underlying(process.complaints));
  saved.set_releases_after(process.releases.after.value());
  saved.set_last_release(process.releases.last.value());
  saved.set_holds_parent(process.holds_parent);
  if (process.exiting_with) saved.set_exiting_with(*process.exiting_with);
  if (process.wait_status) saved.set_wait_status(*process.wait_status);
}

Result<> restore_process(Process& process, const SavedProcess& saved, files::Restorer& restorer) {
  process.parent = saved.parent();
  process.group = saved.group();
  process.session = saved.session();
  TRY(process.descriptors.restore(saved.descriptors(), restorer));
  for (const auto& entry : saved.actions()) {
    process.actions[entry.signal()] = TRY(from_bytes<SignalAction>(entry.action()));
  }
  process.pending = TRY(restore_pending(saved.pending()));
  for (const SavedTimer& entry : saved.timers()) process.timers[entry.id()] = restore_timer(entry);
  for (const auto& entry : saved.limits()) {
    process.limits[entry.resource()] = {entry.soft(), entry.hard()};
  }
  process.nice = saved.nice();
  process.cpu_time = {Duration{saved.cpu_time_ns()}, Duration{saved.system_time_ns()}};
  process.children_cpu_time = {Duration{saved.children_cpu_time_ns()},
                               Duration{saved.children_system_time_ns()}};
  process.peak_bytes = saved.peak_bytes();
  process.children_peak_bytes = saved.children_peak_bytes();
  process.usage_asked_at = Duration{saved.usage_asked_at_ns()};
  process.usage_answers = saved.usage_answers();
  process.usage_on_loan = saved.usage_on_loan();
  process.last_name = saved.last_name();
  process.has_executed = saved.executed();
  process.started_at = Duration{saved.started_at_ns()};
  process.dumpable = !saved.not_dumpable();
  process.parent_death_signal = saved.parent_death_signal();
  process.stopped = saved.stopped();
  if (saved.has_unreported_change()) process.unreported_change = saved.unreported_change();
  process.exit_signal = saved.exit_signal();
  process.awaits_writes = saved.awaits_writes();
  process.complaints = static_cast<Complaints>(saved.complaints());
  process.releases = {files::ReleaseId{saved.releases_after()},
                      files::ReleaseId{saved.last_release()}};
  process.holds_parent = saved.holds_parent();
  if (saved.has_exiting_with()) process.exiting_with = saved.exiting_with();
  if (saved.has_wait_status()) process.wait_status = saved.wait_status();
  return {};
}

/// What an address space may map: the checkpoint's pinned files, and the restored shared pages.
class MappedFiles final : public image::Source {
 public:
  MappedFiles(image::Source& source, image::SharedPages& shared)
      : source_(source), shared_(shared) {}

  Result<std::string> blob(BlobId id) override { return source_.blob(id); }
  Result<image::PinnedFile> file(FileId id) override {
    return id == image::shared_pages_id ? shared_.file() : source_.file(id);
  }
  image::Pager* pager() override { return source_.pager(); }
  [[nodiscard]] bool leaves_asleep() const override { return source_.leaves_asleep(); }

 private:
  image::Source& source_;
  image::SharedPages& shared_;
};

void save_schedule(const Schedule& schedule, SavedKernel& saved) {
  saved.set_running_thread(schedule.running_thread);
  saved.set_turn_left(schedule.turn_left);
  saved.set_cpu_time_charged_ns(schedule.cpu_time_charged.count());
  saved.set_system_time_charged_ns(schedule.system_time_charged.count());
  saved.set_resumes_served(schedule.resumes_served);
  saved.set_signals_served(schedule.signals_served);
  if (schedule.wake_at) saved.set_wake_at_ns(schedule.wake_at->count());
  if (schedule.wall_offset) saved.set_wall_offset_ns(schedule.wall_offset->count());
}

Schedule restore_schedule(const SavedKernel& saved) {
  Schedule schedule{saved.running_thread(), saved.turn_left()};
  if (saved.has_wake_at_ns()) schedule.wake_at = Duration{saved.wake_at_ns()};
  schedule.cpu_time_charged = Duration{saved.cpu_time_charged_ns()};
  if (saved.has_wall_offset_ns()) schedule.wall_offset = Duration{saved.wall_offset_ns()};
  schedule.system_time_charged = Duration{saved.system_time_charged_ns()};
  schedule.resumes_served = saved.resumes_served();
  schedule.signals_served = saved.signals_served();
  return schedule;
}

void save_ending(const Ending& ending, auto& saved) {
  saved.set_status(ending.status);
  saved.set_reason(ending.reason);
  saved.set_signal(ending.signal);
}

Ending restore_ending(const auto& saved) {
  return {.status = saved.status(),
          .reason = saved.reason(),
          .signal = saved.has_signal() ? saved.signal() : signal_named_by(saved.status())};
}

void save_load(const Load& load, SavedLoad& saved) {
  saved.mutable_averages()->Assign(load.averages.begin(), load.averages.end());
  saved.set_measured_at_ns(load.measured_at.count());
  saved.set_cpu_time_ns(load.cpu_time.count());
}

Load restore_load(const SavedLoad& saved) {
  Load load{.measured_at = Duration{saved.measured_at_ns()},
            .cpu_time = Duration{saved.cpu_time_ns()}};
  if (std::cmp_equal(saved.averages_size(), load.averages.size()))
    std::ranges::copy(saved.averages(), load.averages.begin());
  return load;
}

}  // namespace

Identity identity_in(const SavedKernel& saved) {
  if (!saved.has_identity()) return {};
  const SavedIdentity& identity = saved.identity();
  return {identity.host_name(), identity.first_process(), identity.machine_id()};
}

Result<> System::check_saved_version(std::uint32_t found) {
  if (found >= outside::oldest_emulation_version + lead_over_emulation && found < version)
    return {};
  return check_format("its kernel", found, version);
}

Result<std::string> System::save(image::Snapshot& snapshot) {
  SavedKernel saved;
  files::Saver saver(snapshot);
  saved.set_version(emulation().version() + lead_over_emulation);

  const std::vector<Space*> all_spaces = spaces();
  for (const Space* space : all_spaces) TRY(save_space(*space, *saved.add_spaces(), saver));
  for (const auto& [id, process] : processes_) {
    SavedProcess& entry = *saved.add_processes();
    save_process(process, entry, saver);
    if (process.space) {
      entry.set_space(std::ranges::find(all_spaces, process.space.get()) - all_spaces.begin());
    }
  }
  for (const auto& [id, thread] : threads_) save_thread(thread, *saved.add_threads(), saver);
  requests_.save(saved);
  *saved.mutable_lines() = lines_.save();
  for (const Conversation& one : conversations_.all()) *saved.add_conversations() = one.save(saver);
  *saved.mutable_unix_network() = unix_network_.save(saver);

  saved.mutable_identity()->set_host_name(identity_.host_name);
  saved.mutable_identity()->set_first_process(identity_.first_process);
  saved.mutable_identity()->set_machine_id(identity_.machine_id);
  saved.set_operators_signal(operators_signal);
  saved.set_operators_signals(operators_signals);
  saved.set_point_thread(point_thread);
  upgrade_barrier.save(saved);
  intake_pause.save(saved);
  written_names.save(saved);
  io_signals.save(saved, saver);
  if (aftermath) {
    save_ending(aftermath->ending, *saved.mutable_aftermath());
    saved.mutable_aftermath()->set_terminating(aftermath->is_terminating);
  }
  saved.set_starting(starting);
  saved.set_last_id(last_id_);
  saved.set_last_serial(last_serial_);
  save_schedule(schedule, saved);
  if (load.measured_at != 0ns) save_load(load, *saved.mutable_load());
  if (ending) {
    save_ending(*ending, *saved.mutable_ending());
    saved.mutable_ending()->set_killed(killed_while_ending);
    *saved.mutable_ending()->mutable_memo() = ending_memo_.save(saver);
  }
  *saved.mutable_files() = vfs_.save(saver);
  return saved.SerializeAsString();
}

Result<> System::restore(std::string_view bytes, image::Source& source, int trace) {
  SavedKernel saved;
  if (!saved.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return damaged();
  TRY(check_saved_version(saved.version()));
  vfs_.set_emulation(outside::Emulation(saved.version() - lead_over_emulation));
  take_identity(identity_in(saved));

  files::Restorer restorer(saved.files(), source);
  PipeEnd::add_kinds(restorer, pipes);
  ProcessFile::add_kind(restorer, *this);
  SignalFile::add_kind(restorer, *this);
  TimerFile::add_kind(restorer, *this);
  UnixSocket::add_kind(restorer, *this);
  InternetSocket::add_kind(restorer, *this);
  Epoll::add_kind(restorer);
  EventCounter::add_kind(restorer);
  RouteSocket::add_kind(restorer);
  Handle::add_kind(restorer, vfs_, requests_);
  TRY(vfs_.restore(restorer));
  TRY(unix_network_.restore(saved.unix_network(), restorer));

  MappedFiles mapped_files(source, vfs_.shared_pages());
  std::vector<std::shared_ptr<Space>> all_spaces;
  for (const SavedSpace& entry : saved.spaces()) {
    // Only the first process has the trace socket.
    const guest::HostOptions options = host_options(all_spaces.empty() ? trace : -1);
    all_spaces.push_back(TRY(
        make_space(guest::AddressSpace::restore(launcher_, options, entry.guest(), mapped_files))));
    all_spaces.back()->notes = TRY(restore_notes(entry, restorer));
  }
  for (const SavedProcess& entry : saved.processes()) {
    Process& process =
        add_process(entry.id(), TRY(vfs_.restore_context(entry.context(), restorer)));
    TRY(restore_process(process, entry, restorer));
    if (!entry.has_space()) continue;
    if (entry.space() >= all_spaces.size()) return damaged();
    process.space = all_spaces[entry.space()];
  }
  for (const SavedThread& entry : saved.threads()) {
    Process* process = find_process(entry.process());
    if (process == nullptr || !process->space) return damaged();
    TRY(restore_thread(add_thread(entry.id(), *process), entry, restorer));
  }
  requests_.restore(saved);
  lines_.restore(saved.lines());
  for (const SavedConversation& one : saved.conversations())
    TRY(conversations_.add(one).restore(restorer));

  operators_signal = saved.operators_signal();
  operators_signals =
      saved.operators_signals() | (operators_signal == 0 ? 0 : signal_bit(operators_signal));
  point_thread = saved.point_thread();
  upgrade_barrier.restore(saved);
  intake_pause.restore(saved);
  written_names.restore(saved);
  TRY(io_signals.restore(saved, restorer));
  if (saved.has_aftermath()) {
    const SavedAftermath& entry = saved.aftermath();
    aftermath = {restore_ending(entry), entry.terminating()};
  }
  starting = saved.starting();
  last_id_ = saved.last_id();
  last_serial_ = saved.last_serial();
  schedule = restore_schedule(saved);
  load = restore_load(saved.load());
  if (!saved.has_ending()) return {};
  ending = restore_ending(saved.ending());
  killed_while_ending = saved.ending().killed();
  return ending_memo_.restore(saved.ending().memo(), restorer);
}

}  // namespace perdure::kernel
