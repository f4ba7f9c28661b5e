#include "kernel/objects/timer_file.h"

#include <poll.h>

#include "kernel/bytes.h"
#include "kernel/system.h"

namespace perdure::kernel {

void TimerFile::add_kind(files::Restorer& restorer, System& system) {
  restorer.add_kind("timerfd", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedTimerFile>(file.state()));
    auto timer = std::make_shared<TimerFile>(system, saved.clock(), file.flags());
    timer->countdown_ = Countdown(saved.countdown());
    timer->uses_ = saved.uses();
    if (saved.has_watched_offset_ns()) timer->watched_offset_ = Duration{saved.watched_offset_ns()};
    return timer;
  });
}

TimerFile::TimerFile(System& system, clockid_t clock, int flags)
    : File(O_RDWR | (flags & O_NONBLOCK)), system_(system), clock_(clock) {
  system_.timer_files.insert(this);
}

TimerFile::~TimerFile() { system_.timer_files.erase(this); }

void TimerFile::set(Countdown countdown, bool is_cancellable) {
  watched_offset_.reset();
  if (is_cancellable) watched_offset_ = wall_offset(system_.outside().time.last_clocks());
  countdown_ = countdown;
  ++uses_;
}

Result<std::string> TimerFile::read(files::Memo&, std::size_t size, files::Offset) {
  if (size < sizeof(std::uint64_t)) return fail(EINVAL);
  // A read that goes on waiting must add nothing to the log.
  if (!is_due() && (flags() & O_NONBLOCK) == 0) return not_ready();
  const Duration now = countdown_.now(system_.outside().time.read_clocks());
  if (is_cancelled()) {
    set(countdown_, true);
    return fail(ECANCELED);
  }
  const std::uint64_t count = countdown_.expire(now);
  if (count == 0) return not_ready();
  ++uses_;
  return to_bytes(count);
}

int TimerFile::poll() { return is_due() ? POLLIN | POLLRDNORM : 0; }

std::uint64_t TimerFile::changes() const { return 2 * uses_ + (is_due() ? 1 : 0); }

bool TimerFile::is_due() const {
  return countdown_.is_due(countdown_.now(system_.outside().time.last_clocks())) || is_cancelled();
}

bool TimerFile::is_cancelled() const {
  return watched_offset_ && has_jumped(*watched_offset_, system_.outside().time.last_clocks());
}

std::string TimerFile::save(files::Saver&) const {
  SavedTimerFile saved;
  saved.set_clock(clock_);
  *saved.mutable_countdown() = countdown_.save();
  saved.set_uses(uses_);
  if (watched_offset_) saved.set_watched_offset_ns(watched_offset_->count());
  return saved.SerializeAsString();
}

}  // namespace perdure::kernel
