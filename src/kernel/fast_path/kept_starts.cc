#include "kernel/fast_path/kept_starts.h"

#include <algorithm>

#include "files/mounts/early_writes.h"
#include "files/mounts/read_ahead.h"
#include "kernel/bytes.h"
#include "kernel/objects/handle.h"
#include "kernel/start_request.h"
#include "kernel/system.h"
#include "kernel/upgrade/upgrade_point.h"
#include "kernel/write_behind/conversion.h"
#include "outside/quirks.h"
#include "perdure/abi.h"

namespace perdure::kernel {

static_assert(stub::start_bytes_max <= outside::small_calls.bytes);

stub::StartTerms KeptStarts::terms(System& system, const Process& process, CallId next_call) {
  const std::size_t most = system.requests().size() + outside::small_calls.count;
  if (!is_wanted_ || most > requests_max(system.emulation())) return {};
  // A start may have to wait, or fail.
  if (system.upgrade_barrier.is_wanted() || write_behind::is_in_doubt(system)) return {};
  if (system.vfs().has_unconfirmed_locks() || !system.vfs().early_writes().are_stored()) return {};
  // So it may while a lock that has been closed is being released.
  if (system.vfs().is_releasing_locks() && !system.has(quirk::survived_lock_losses)) return {};
  if (process_ != process.id || descriptor_changes_ != process.descriptors.changes()) {
    process_ = process.id;
    descriptor_changes_ = process.descriptors.changes();
    terms_ = {.calls_left = outside::small_calls.count};
    for (const auto& [number, entry] : process.descriptors.entries()) {
      if (std::cmp_greater_equal(number, stub::lent_handles_max)) break;
      if (dynamic_cast<const Handle*>(entry.file.get()) != nullptr) {
        terms_.handles[number / 64] |= 1ULL << number % 64;
      }
    }
  }
  terms_.next_call = static_cast<std::int64_t>(next_call.value());
  return terms_;
}

void KeptStarts::set_next(std::string_view bytes) {
  next_ = leading<stub::KeptStart>(bytes);
  if (next_) copies_ = bytes.substr(sizeof *next_);
}

guest::Registers KeptStarts::registers() const {
  return {.rdi = next_->requests,
          .rsi = next_->count,
          .rdx = next_->calls,
          .rax = PERDURE_SYS_START,
          .rip = next_->rip};
}

void KeptStarts::serve_next(System& system, Thread& thread) {
  const Syscall call(system, thread, copies_);
  ++thread.calls_uncharged;
  // As the system call does, which a replay makes instead. `terms` has seen that it need not wait.
  std::ignore = system.vfs().early_writes().finish();
  system.vfs().read_ahead().drop();
  for (std::uint64_t index = 0; index < next_->count; ++index) {
    const auto request = call.read<perdure_request>(index * sizeof(perdure_request));
    const CallId told(static_cast<std::uint64_t>(next_->first_call) + index);
    if (!request || start_request(call, *request).value_or(CallId{}) != told || told == CallId{}) {
      return system.lose({EPROTO, "the program has tampered with its stub"});
    }
  }
  attribute_changes(system, thread.id);
}

}  // namespace perdure::kernel
