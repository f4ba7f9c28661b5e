#include "kernel/objects/signal_file.h"

#include <poll.h>
#include <sys/signalfd.h>

#include <algorithm>
#include <bit>

#include "kernel/bytes.h"
#include "kernel/signals/delivery.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

signalfd_siginfo flatten(const siginfo_t& info) {
  signalfd_siginfo flat{};
  flat.ssi_signo = info.si_signo;
  flat.ssi_code = info.si_code;
  if (info.si_code == SI_TIMER) {
    flat.ssi_tid = info.si_timerid;
    flat.ssi_overrun = info.si_overrun;
  } else {
    flat.ssi_pid = info.si_pid;
    flat.ssi_uid = info.si_uid;
  }
  if (info.si_code < 0) {
    flat.ssi_int = info.si_int;
    flat.ssi_ptr = reinterpret_cast<Address>(info.si_ptr);
  } else if (info.si_signo == SIGCHLD) {
    flat.ssi_status = info.si_status;
  }
  return flat;
}

}  // namespace

void SignalFile::add_kind(files::Restorer& restorer, System& system) {
  restorer.add_kind("signalfd", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedSignalFile>(file.state()));
    auto restored = std::make_shared<SignalFile>(system, saved.wanted(), file.flags());
    restored->reads_ = saved.reads();
    return restored;
  });
}

Result<std::string> SignalFile::read(files::Memo&, std::size_t size, files::Offset) {
  if (size < sizeof(signalfd_siginfo)) return fail(EINVAL);
  std::string bytes;
  while (bytes.size() + sizeof(signalfd_siginfo) <= size) {
    const std::optional<siginfo_t> info = take_signal(system_, *system_.calling_thread, wanted_);
    if (!info) break;
    bytes += to_bytes(flatten(*info));
  }
  if (bytes.empty()) return not_ready();
  ++reads_;
  return bytes;
}

int SignalFile::poll() {
  return (pending_signals(*system_.calling_thread) & wanted_) != 0 ? POLLIN | POLLRDNORM : 0;
}

std::optional<std::uint64_t> SignalFile::edges(int) const {
  const Thread& thread = *system_.calling_thread;
  const auto is_wanted = [&](const siginfo_t& info) {
    return (signal_bit(info.si_signo) & wanted_) != 0;
  };
  const SignalSet pending = pending_signals(thread) & wanted_;
  const std::uint64_t of_numbers = hash64(pending, reads_);
  if (system_.has(quirk::lossy_signal_queue)) return of_numbers;
  const auto count = std::ranges::count_if(thread.pending, is_wanted) +
                     std::ranges::count_if(thread.process.pending, is_wanted);
  // Each signal behind the first of its number is an edge too.
  return of_numbers + count - std::popcount(pending);
}

std::string SignalFile::save(files::Saver&) const {
  SavedSignalFile saved;
  saved.set_wanted(wanted_);
  saved.set_reads(reads_);
  return saved.SerializeAsString();
}

}  // namespace perdure::kernel
