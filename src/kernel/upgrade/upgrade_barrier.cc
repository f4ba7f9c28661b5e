#include "kernel/upgrade/upgrade_barrier.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>

#include "kernel/signals/delivery.h"
#include "kernel/syscall.h"
#include "kernel/system.h"
#include "outside/quirks.h"
#include "perdure/abi.h"
#include "perdure/perdure.h"

namespace perdure::kernel {
namespace {

/// The taker may be waiting for a thread that is held back.
constexpr Duration way_to_point_max = 3s;
/// For the image's last writes and its checkpoint. A taker that goes on instead ends the barrier
/// with its next system call.
constexpr Duration stay_at_point_max = 30s;

bool is_change(const perdure_request& request) {
  return (request.code & PERDURE_OP_READ_BIT) == 0 && request.code != PERDURE_OP_LEASE_RENEW;
}

bool may_change_something(const Syscall& call) {
  const auto has_change = [&](std::size_t count) {
    if (count > requests_max({})) return false;
    const auto requests = call.read_array<perdure_request>(call.argument(0), count);
    return requests && std::ranges::any_of(*requests, is_change);
  };
  switch (call.thread().registers.rax) {
    case PERDURE_SYS_CALL:
      return has_change(1);
    case PERDURE_SYS_START:
      return has_change(call.argument(1));
    case SYS_fdatasync:
    case SYS_fsync:
    case SYS_ftruncate:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_connect:
    case SYS_sendmsg:
    case SYS_sendto:
    case SYS_write:
    case SYS_writev: {
      const auto file = call.process().descriptors.get(static_cast<int>(call.argument(0)));
      return file && (*file)->is_outward();
    }
    case SYS_openat:
      return (call.argument(2) & (O_CREAT | O_TRUNC)) != 0;
    case PERDURE_SYS_JOURNAL_APPEND:
    case PERDURE_SYS_JOURNAL_START:
    case SYS_mkdir:
    case SYS_mkdirat:
    case SYS_rename:
    case SYS_renameat:
    case SYS_renameat2:
    case SYS_unlink:
    case SYS_unlinkat:
      return true;
    default:
      return false;
  }
}

bool are_all_of(int thread, const HeldMessages& held) {
  return !held.empty() && held.are_all([&](const auto& one) { return one.thread == thread; });
}

}  // namespace

bool UpgradeBarrier::is_on(const HeldMessages& held) const {
  return stage_ != Stage::old_job && are_all_of(taker_, held);
}

void UpgradeBarrier::on_point(const Syscall& call) {
  const HeldMessages& held = call.system().requests().held();
  const int thread = call.thread().id;
  const bool is_needed = !call.has(quirk::points_never_wait) &&
                         call.system().threads().size() > 1 && are_all_of(thread, held) &&
                         call.outside().control.read_upgrade_asked();
  if (!is_needed) {
    if (thread == taker_) *this = {};
    return;
  }
  stage_ = is_on(held) ? Stage::at_point : Stage::old_job;
  taker_ = thread;
  end_.reset();
}

bool UpgradeBarrier::holds_back(const Syscall& call) {
  if (!is_wanted()) return false;
  outside::Time& time = call.outside().time;
  if (end_ && end_->is_due(time.last_clocks())) *this = {};
  Thread& thread = call.thread();
  if (!is_wanted() || thread.progress->repeated_attempt) return false;

  const HeldMessages& held = call.system().requests().held();
  if (thread.id == taker_) {
    if (stage_ == Stage::at_point) {
      stage_ = Stage::old_job;
      end_.reset();
    }
    if (held.empty()) stage_ = Stage::next_job;
    return false;
  }
  if (!is_on(held) || !may_change_something(call) || next_signal(call.system(), thread)) {
    return false;
  }
  const Duration most = stage_ == Stage::at_point ? stay_at_point_max : way_to_point_max;
  if (!end_) end_ = Deadline{time.read_clocks().running + most};
  return true;
}

void UpgradeBarrier::save(SavedKernel& saved) const {
  if (!is_wanted()) return;
  SavedUpgradeBarrier& upgrade_barrier = *saved.mutable_upgrade_barrier();
  upgrade_barrier.set_taker(taker_);
  upgrade_barrier.set_stage(std::to_underlying(stage_));
  if (end_) upgrade_barrier.set_end_ns(end_->at.count());
}

void UpgradeBarrier::restore(const SavedKernel& saved) {
  taker_ = saved.upgrade_barrier().taker();
  stage_ = static_cast<Stage>(saved.upgrade_barrier().stage());
  if (saved.upgrade_barrier().has_end_ns())
    end_ = Deadline{Duration(saved.upgrade_barrier().end_ns())};
}

}  // namespace perdure::kernel
