#include "kernel/releases.h"

#include "kernel/bytes.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

using files::ReleaseId;
using files::Releases;

// In a thread's memo.
const files::Key awaited_key("awaited release");
const files::Key result_key("held result");

Releases awaited_by(const Thread& thread) {
  const std::string* note = thread.memo.note(awaited_key);
  return note == nullptr ? Releases{} : *leading<Releases>(*note);
}

}  // namespace

Releases joined(System& system, Releases earlier, Releases later) {
  return {system.vfs().has_released(earlier) ? later.after : earlier.after, later.last};
}

bool note_releases(System& system, Process& process, ReleaseId before) {
  files::Vfs& vfs = system.vfs();
  // An image that ends hands over its files by itself, unless it has failed on trial.
  if (system.ending || vfs.has(quirk::unawaited_releases)) return false;
  vfs.move_out_closed_files();
  if (vfs.last_release() == before) return false;
  process.releases = joined(system, process.releases, {before, vfs.last_release()});
  return true;
}

void note_releases(System& system, Thread& thread, ReleaseId before) {
  if (!note_releases(system, thread.process, before) || thread.ended) return;
  const Releases begun{before, system.vfs().last_release()};
  thread.memo.set_note(awaited_key, to_bytes(joined(system, awaited_by(thread), begun)));
}

bool hold_result(System& system, Thread& thread, std::uint64_t result) {
  const ReleaseId before = system.vfs().last_release();
  Releases awaited = awaited_by(thread);
  thread.progress.reset();
  thread.memo.clear();
  if (note_releases(system, thread.process, before))
    awaited = joined(system, awaited, {before, system.vfs().last_release()});
  if (system.vfs().has_released(awaited)) return false;
  thread.memo.set_note(awaited_key, to_bytes(awaited));
  thread.memo.set_note(result_key, to_bytes(result));
  thread.progress = Progress{.repeated_attempt = true, .call_in_flight = true};
  return true;
}

bool holds_result(const Thread& thread) {
  return thread.progress->call_in_flight && thread.memo.note(result_key) != nullptr;
}

std::optional<std::uint64_t> held_result(System& system, Thread& thread) {
  if (!system.vfs().has_released(awaited_by(thread))) return std::nullopt;
  return leading<std::uint64_t>(*thread.memo.note(result_key));
}

}  // namespace perdure::kernel
