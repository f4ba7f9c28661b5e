#include "kernel/signals/io_signals.h"

#include <poll.h>

#include <algorithm>
#include <csignal>

#include "kernel/objects/pipe.h"
#include "kernel/objects/unix_socket.h"
#include "kernel/saved.pb.h"
#include "kernel/signals/sending.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

siginfo_t describe_event(const IoSignals::Settings& settings, int event) {
  if (settings.signal == 0) return signal_from_kernel(SIGIO);
  siginfo_t info = signal_from_kernel(settings.signal);
  info.si_code = event;
  info.si_band = event == POLL_IN    ? POLLIN | POLLRDNORM
                 : event == POLL_OUT ? POLLOUT | POLLWRNORM | POLLWRBAND
                                     : POLLHUP | POLLERR;
  info.si_fd = settings.descriptor;
  return info;
}

/// As on Linux, a full queue of signals is told by a plain SIGIO.
void tell_owner(System& system, const f_owner_ex& owner, const siginfo_t& info) {
  const siginfo_t overflow = signal_from_kernel(SIGIO);
  if (owner.type == F_OWNER_TID) {
    Thread* thread = system.find_thread(owner.pid);
    if (thread != nullptr && !send_signal(system, *thread, info))
      std::ignore = send_signal(system, *thread, overflow);
    return;
  }
  for (auto& [id, process] : system.processes()) {
    if (process.reaped || owner.pid != (owner.type == F_OWNER_PID ? id : process.group)) continue;
    if (!send_signal(system, process, info)) std::ignore = send_signal(system, process, overflow);
  }
}

/// Of a note in a thread's Memo, which names the socket that its system call waits to read.
files::Key awaited_input() { return files::Key("awaited input"); }

/// A stream socket tells of room only after it has refused a write, and of no input that a blocked
/// call is waiting for.
bool is_reticent(const System& system, const files::File& file) {
  const auto* socket = dynamic_cast<const UnixSocket*>(&file);
  return socket != nullptr && socket->type() == SOCK_STREAM && !system.has(quirk::eager_io_signals);
}

bool has_blocked_reader(System& system, const files::File& file) {
  const std::string name = file.name();
  return std::ranges::any_of(system.threads(), [&](const auto& entry) {
    const std::string* awaited = entry.second.memo.note(awaited_input());
    return awaited != nullptr && *awaited == name && !entry.second.process.stopped;
  });
}

}  // namespace

bool IoSignals::are_sent_by(const files::File& file) {
  return dynamic_cast<const PipeEnd*>(&file) != nullptr ||
         dynamic_cast<const UnixSocket*>(&file) != nullptr;
}

IoSignals::Settings IoSignals::settings_of(const files::FileRef& file) const {
  const auto found =
      std::ranges::find(watches_, file, [](const Watch& watch) { return watch.file.lock(); });
  return found == watches_.end() ? Settings{} : found->settings;
}

void IoSignals::set(const files::FileRef& file, const Settings& settings) {
  auto found =
      std::ranges::find(watches_, file, [](const Watch& watch) { return watch.file.lock(); });
  Watch& watch = found == watches_.end() ? watches_.emplace_back(Watch{file}) : *found;
  // What happened before it was turned on is no news.
  if (settings.is_on && !watch.settings.is_on) watch.look(*file, false);
  watch.settings = settings;
}

IoSignals::Watch* IoSignals::reticent_watch(const System& system, const files::File& file) {
  const auto found = std::ranges::find(watches_, &file,
                                       [](const Watch& watch) { return watch.file.lock().get(); });
  return found != watches_.end() && is_reticent(system, file) ? &*found : nullptr;
}

void IoSignals::note_no_room(const System& system, const files::File& file, bool waits) {
  if (Watch* watch = reticent_watch(system, file)) watch->had_room = waits;
}

void IoSignals::note_no_input(System& system, const files::File& file) {
  if (reticent_watch(system, file) != nullptr && system.calling_thread != nullptr)
    system.calling_thread->memo.set_note(awaited_input(), file.name());
}

int IoSignals::Watch::look(files::File& open_file, bool needs_refusal) {
  const int ready = open_file.poll();
  const std::uint64_t edges = open_file.edges(POLLIN).value_or(0);
  const bool has_input_edge = std::exchange(input_edges, edges) != edges;
  const bool has_room = (ready & POLLOUT) != 0;
  const bool was_full = !std::exchange(had_room, has_room || (needs_refusal && had_room));
  if (has_input_edge && (ready & (POLLHUP | POLLERR)) != 0) {
    // A pipe tells of its other end's close as it does of bytes, or of room.
    if (dynamic_cast<PipeEnd*>(&open_file) == nullptr) return POLL_HUP;
    return open_file.readable() ? POLL_IN : POLL_OUT;
  }
  if (has_input_edge && (ready & POLLIN) != 0) return POLL_IN;
  return has_room && was_full ? POLL_OUT : 0;
}

bool IoSignals::send(System& system) {
  std::erase_if(watches_, [](const Watch& watch) { return watch.file.expired(); });
  bool has_sent = false;
  for (Watch& watch : watches_) {
    if (!watch.settings.is_on) continue;
    const files::FileRef file = watch.file.lock();
    const bool says_less = is_reticent(system, *file);
    const int event = watch.look(*file, says_less);
    if (event == 0 || watch.settings.owner.pid == 0) continue;
    if (says_less && event != POLL_OUT && has_blocked_reader(system, *file)) continue;
    tell_owner(system, watch.settings.owner, describe_event(watch.settings, event));
    has_sent = true;
  }
  return has_sent;
}

void IoSignals::save(SavedKernel& saved, files::Saver& saver) const {
  for (const Watch& watch : watches_) {
    const files::FileRef file = watch.file.lock();
    if (!file) continue;
    SavedIoSignal& entry = *saved.add_io_signals();
    entry.set_file(saver.add(*file));
    entry.set_is_on(watch.settings.is_on);
    entry.set_owner_type(watch.settings.owner.type);
    entry.set_owner(watch.settings.owner.pid);
    entry.set_signal(watch.settings.signal);
    entry.set_descriptor_number(watch.settings.descriptor);
    entry.set_input_edges(watch.input_edges);
    entry.set_had_room(watch.had_room);
  }
}

Result<> IoSignals::restore(const SavedKernel& saved, files::Restorer& restorer) {
  for (const SavedIoSignal& entry : saved.io_signals()) {
    const f_owner_ex owner{static_cast<decltype(f_owner_ex::type)>(entry.owner_type()),
                           entry.owner()};
    watches_.push_back({TRY(restorer.file(entry.file())),
                        {entry.is_on(), owner, entry.signal(), entry.descriptor_number()},
                        entry.input_edges(),
                        entry.had_room()});
  }
  return {};
}

}  // namespace perdure::kernel
