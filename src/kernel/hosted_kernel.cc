#include "kernel/hosted_kernel.h"

#include <sysexits.h>

#include "base/hash.h"
#include "base/random.h"
#include "kernel/bytes.h"
#include "kernel/dispatch.h"
#include "kernel/exit.h"
#include "kernel/fast_path/counter_sites.h"
#include "kernel/scheduler.h"
#include "kernel/signals/sending.h"
#include "kernel/upgrade/upgrade_point.h"
#include "outside/quirks.h"

namespace perdure::kernel {

void HostedKernel::attach(io::Loop& loop, Task on_stop) {
  loop_ = &loop;
  on_stop_ = std::make_shared<Task>(std::move(on_stop));
  for (Space* space : system_.spaces()) watch(*space);
}

Kernel::State HostedKernel::state() const {
  if (system_.lost()) return State::lost;
  return drained_ ? State::ended : activity();
}

void HostedKernel::signal(int number) {
  if (!is_signal(number)) return;
  if (system_.ending && number == SIGKILL) system_.killed_while_ending = true;
  signal_from_operator(system_, number);
}

bool HostedKernel::has_untaken_signal() const {
  return kernel::has_untaken_signal(system_, stopping_signals | signal_bit(SIGCONT));
}

Stance HostedKernel::stance() const { return stance_of(system_); }

Result<std::string> HostedKernel::save(image::Snapshot& snapshot) {
  INVARIANT(state() != State::executing && state() != State::trapped);
  Result<std::string> saved = system_.save(snapshot);
  announce_any_loss();
  if (const auto& cause = system_.lost()) return std::unexpected(*cause);
  return saved;
}

std::vector<guest::PageKeeper*> HostedKernel::page_keepers() {
  std::vector<guest::PageKeeper*> keepers;
  for (Space* space : system_.spaces()) keepers.push_back(&space->guest().memory().pages());
  return keepers;
}

Ending HostedKernel::ending() const {
  if (const auto& cause = system_.lost()) return {EX_OSERR, cause->message, cause->code};
  INVARIANT(drained_);
  return *system_.ending;
}

std::vector<std::string> HostedKernel::servers_with_locks() const {
  return system_.vfs().servers_with_locks();
}

std::uint64_t HostedKernel::lock_token(const std::string& server) const {
  return system_.vfs().lock_token(server);
}

bool HostedKernel::on_lease_ended(const std::string& server, std::uint64_t token) {
  system_.vfs().on_lease_ended(server, token);
  if (system_.vfs().server_of_lost_locks() == nullptr) return false;
  signal_all(system_, SIGKILL);
  return true;
}

bool HostedKernel::holds_host_locks() const { return system_.vfs().holds_host_locks(); }

int HostedKernel::host_pid() const {
  const std::vector<Space*> spaces = system_.spaces();
  return spaces.empty() ? 0 : spaces.front()->guest().host_pid();
}

std::uint64_t HostedKernel::resident_bytes() const {
  std::uint64_t bytes = system_.vfs().shared_pages().resident_bytes();
  for (const Space* space : system_.spaces()) bytes += space->guest().used_bytes();
  return bytes;
}

void HostedKernel::watch(Space& space) {
  if (space.watched()) return;
  space.keep_watch(loop_->watch(space.guest().wake_fd(), [this, &space] { on_readable(space); }));
}

void HostedKernel::on_readable(Space& space) {
  const bool has_stopped = hear_from(space);
  announce_any_loss();
  if (space.guest().lost()) space.keep_watch({});
  if (has_stopped && !system_.lost()) call_on_stop();
}

/// The task may destroy this kernel, and so must not belong to it alone.
void HostedKernel::call_on_stop() const { (*std::shared_ptr(on_stop_))(); }

void HostedKernel::announce() {
  loop_->post(lifetime_.guard([this] { call_on_stop(); }));
}

void HostedKernel::announce_any_loss() {
  if (loop_ != nullptr && system_.lost() && !std::exchange(loss_announced_, true)) announce();
}

std::uint64_t HostedKernel::fingerprint(const guest::Stop& trap, Thread& thread) const {
  const std::uint64_t what = trap.kind == guest::Stop::Kind::system_call
                                 ? fingerprint_system_call(system_, thread)
                                 : hash64(trap.address, trap.signal);
  return hash64(thread.registers.rip, hash64(thread.id, what));
}

void HostedKernel::accept(const guest::Stop& stop, Thread& thread, guest::Processor& processor) {
  if (stop.kind == guest::Stop::Kind::system_call) {
    thread.progress.emplace();
    if (stop.began_at_ns > 0) {
      thread.progress->began_at =
          std::min(Duration(stop.began_at_ns), system_.outside().time.last_clocks().running);
    }
    if (!system_.has(quirk::rough_usage)) ++thread.calls_uncharged;
    // Its buffers may lie in a part of its stack that it has yet to touch.
    grow_stack_to(thread, thread.registers.rsp);
  } else if (stop.kind == guest::Stop::Kind::timestamp) {
    // The counter ticks once for each nanosecond of running time.
    processor.answer_timestamp(read_clocks_for_program(system_).running.count());
    const Address site = std::exchange(thread.registers, processor.registers()).rip;
    if (!system_.has(quirk::plain_clock_reads)) on_counter_read(system_, thread, site);
  } else if (stop.kind == guest::Stop::Kind::random) {
    constexpr std::size_t size = sizeof(std::uint64_t);
    const std::string bytes = system_.has(quirk::unlogged_rdrand)
                                  ? random_bytes(size)
                                  : system_.outside().host.read_random(size);
    processor.answer_random(leading<std::uint64_t>(bytes).value_or(0));
    const Address site = std::exchange(thread.registers, processor.registers()).rip;
    if (!system_.has(quirk::trapped_draws)) on_counter_read(system_, thread, site);
  } else if (stop.kind == guest::Stop::Kind::fault) {
    if (stop.signal == SIGSEGV && grow_stack_to(thread, stop.address)) return;
    if (stop.signal == SIGSEGV && stop.code == SI_KERNEL &&
        follow_moved_instruction(system_, thread))
      return;
    siginfo_t info = signal_from_kernel(stop.signal);
    info.si_code = stop.code;
    info.si_addr = reinterpret_cast<void*>(stop.address);
    if (!system_.has(quirk::untold_traps)) {
      thread.trap_number = stop.trap_number;
      thread.trap_error = stop.trap_error;
    }
    force_signal(system_, thread, info);
  }
}

void HostedKernel::advance() {
  if (!system_.lost()) settle(system_);
  if (system_.ending && !system_.lost()) drained_ = finish_ending(system_);
  announce_any_loss();
}

}  // namespace perdure::kernel
