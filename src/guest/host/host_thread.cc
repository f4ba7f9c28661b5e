#include "guest/host/host_thread.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <utility>

namespace perdure::guest {
namespace {

constexpr Duration long_run = 500us;
constexpr Duration counted_run_max = 20ms;
constexpr int runs_remembered = 16;

Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace

Result<Fd> HostThread::make_file() {
  Fd file(::memfd_create("perdure-mailbox", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::ftruncate(file.get(), sizeof(stub::Shared)) != 0 ||
      ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
    return fail_errno("cannot make memory to share with a host process");
  }
  return file;
}

Result<std::unique_ptr<HostThread>> HostThread::map(int file) {
  void* address =
      ::mmap(nullptr, sizeof(stub::Shared), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (address == MAP_FAILED) return fail_errno("cannot share memory with a host process");
  return std::unique_ptr<HostThread>(new HostThread(*static_cast<stub::Shared*>(address)));
}

HostThread::~HostThread() { ::munmap(&shared_, sizeof shared_); }

void HostThread::pass_turn(stub::Turn turn, Doorbell& doorbell, Doorbell::Cpu cpu) {
  state_ = State::running;
  std::atomic_ref(shared_.mailbox.turn).store(turn, std::memory_order_release);
  if (ring_) return doorbell.answer(*ring_, cpu);
  ::syscall(SYS_futex, &shared_.mailbox.turn, FUTEX_WAKE, 1);
}

void HostThread::give_turn(Doorbell& doorbell, Doorbell::Cpu cpu) {
  pass_turn(stub::stubs_turn, doorbell, cpu);
}

// On the node's own CPU the program runs as soon as the node sleeps, and most runs are over sooner
// than another CPU could be woken. But one that computes loses more by leaving its caches behind.
void HostThread::resume(Doorbell& doorbell) {
  resumed_at_ = now();
  pass_turn(may_doze_ ? stub::may_doze : stub::stubs_turn, doorbell,
            usual_run_ < long_run ? Doorbell::Cpu::same : Doorbell::Cpu::any);
}

void HostThread::rouse() {
  if (!std::exchange(may_doze_, false) || state_ != State::running ||
      std::atomic_ref(shared_.mailbox.turn).fetch_and(stub::stubs_turn) != stub::dozing) {
    return;
  }
  state_ = State::stopped;
  ring_.reset();
  resumed_at_.reset();
}

bool HostThread::is_dozing() const {
  return std::atomic_ref(shared_.mailbox.turn).load(std::memory_order_acquire) == stub::dozing;
}

void HostThread::on_ring(Doorbell& doorbell, std::uint64_t ring) {
  ring_ = ring;
  if (state_ != State::running) return;
  // It was frozen, and missed the answer.
  if (std::atomic_ref(shared_.mailbox.turn).load(std::memory_order_acquire) != stub::nodes_turn) {
    return doorbell.answer(ring, Doorbell::Cpu::any);
  }
  state_ = State::stopped;
  const std::optional<Instant> start = std::exchange(resumed_at_, std::nullopt);
  if (start && shared_.mailbox.has_dozed == 0) {
    usual_run_ +=
        (std::min<Duration>(now() - *start, counted_run_max) - usual_run_) / runs_remembered;
  }
}

bool HostThread::take_stop() {
  if (!has_stopped()) return false;
  state_ = State::waiting;
  return true;
}

}  // namespace perdure::guest
