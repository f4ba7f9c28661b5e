#include "servers/storage/pinned/holders/custody.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/anchor.h"
#include "base/hash.h"
#include "base/presence.h"
#include "base/random.h"
#include "servers/storage/pinned/holders/local_socket.h"

namespace perdure::servers::storage {
namespace {

using Kind = CustodyNote::Kind;

/// In the server's folder, with random bytes. Several sites and servers may share a root.
constexpr const char* name_file = "custody";

/// It stays the same if the server's folder moves and its root does not.
Result<std::string> address_of(const Path& folder, const Path& root) {
  using Status = struct statx;
  const Status status =
      TRY(status_if_present(root.empty() ? folder / "files" : root, STATX_INO)).value_or(Status{});
  return fmt::format("perdure-custody-{:x}-{:x}-{:x}",
                     makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino,
                     hash64(TRY(read_if_present(folder / name_file)).value_or("")));
}

Fd open_process(pid_t pid) { return Fd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))); }

}  // namespace

Result<bool> dismiss_custodian(const Path& folder, const Path& root, bool frees_all) {
  const Result<Fd> socket = connect_to(TRY(address_of(folder, root)), custody_patience);
  CustodyNote note{Kind::dismiss, frees_all ? 0U : 1U};
  // It hangs up once it has let go of all.
  return socket && send_parcel(*socket, note) && receive_parcel(*socket, note);
}

Custody::Custody(Path folder, Path root, LaunchCustodian launch)
    : folder_(std::move(folder)), root_(std::move(root)), launch_(std::move(launch)) {}

Custody::~Custody() {
  if (!launch_ || kept_.empty()) end_custodian();
}

Result<std::vector<std::pair<CustodyNote, Fd>>> Custody::inherit() {
  std::vector<std::pair<CustodyNote, Fd>> locks;
  Result<Fd> socket = connect_to(TRY(address_of(folder_, root_)), custody_patience);
  // This ends any custodian of a former root, which no command could find any more.
  if (!socket && socket.error().code == ECONNREFUSED)
    ::unlink(anchored(folder_ / name_file).c_str());
  if (!socket || !leads_to_own_user(*socket)) return locks;
  socket_ = std::move(*socket);
  process_ = open_process(peer_of(socket_).value_or(ucred{}).pid);
  CustodyNote note{Kind::hand_over};
  const Result<Fd> name = open_file(folder_ / name_file, O_PATH);
  std::ignore = send_parcel(socket_, note, name ? std::vector{name->get()} : std::vector<int>());
  Result<std::vector<Fd>> files;
  while ((files = receive_parcel(socket_, note)) && !files->empty()) {
    kept_[note.key()] = {};
    if (note.key() == CustodyNote::pouch) {
      pouch_ = std::move(files->front());
    } else {
      locks.emplace_back(note, std::move(files->front()));
    }
  }
  // One that hangs up still has its server. One that is silent would pass for the host's program.
  if (!files && files.error().code == ECONNRESET) process_ = {};
  if (!files) end_custodian();
  return locks;
}

void Custody::keep(CustodyNote::Key key, const std::weak_ptr<const Fd>& file, Duration stay,
                   bool guards_changes) {
  if (file.expired()) {
    if (kept_.erase(key) > 0) tell(key, {});
    return;
  }
  Kept& kept = kept_[key];
  if (kept.file.lock() == file.lock() && kept.stay == stay && kept.guards_changes == guards_changes)
    return;
  kept = {file, stay, guards_changes};
  tell(key, kept);
  if (!socket_ && !has_failed_) do_chores();
}

void Custody::note_change_under(CustodyNote::Key key) {
  const auto kept = kept_.find(key);
  if (kept != kept_.end() && !kept->second.file.expired())
    keep(key, kept->second.file, kept->second.stay, true);
}

void Custody::do_chores() {
  if (socket_ && has_hung_up(socket_)) end_custodian();
  if (socket_ || kept_.empty() || !launch_) return;
  const Result<> started = start_custodian();
  if (!std::exchange(has_failed_, !started) && !started) {
    spdlog::warn("cannot start the process that keeps file locks through a crash: {}",
                 started.error().message);
  }
}

Result<> Custody::start_custodian() {
  // No custodian outlasts a power cut, so it needs no sync.
  if (TRY(read_if_present(folder_ / name_file)).value_or("").empty()) {
    const Fd file = TRY(open_file(folder_ / name_file, O_WRONLY | O_CREAT));
    TRY(write_all(file.get(), random_bytes(8)));
  }
  const Fd listener = TRY(listen_at(TRY(address_of(folder_, root_))));
  const Fd name = TRY(open_file(folder_ / name_file, O_PATH));
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return fail(errno);
  Fd own(ends[0]);
  const Fd its(ends[1]);
  limit_waits(own, custody_patience);
  TRY(send_parcel(own, CustodyNote{Kind::listen}, std::array{listener.get(), name.get()}));
  process_ = open_process(TRY(launch_(its)));
  socket_ = std::move(own);
  for (const auto& [key, kept] : kept_) tell(key, kept);
  if (!socket_) return fail(ETIMEDOUT);
  return {};
}

void Custody::tell(CustodyNote::Key key, const Kept& kept) {
  if (!socket_) return;
  std::vector<int> files;
  if (const auto file = kept.file.lock()) files.push_back(file->get());
  const Kind keep = kept.guards_changes ? Kind::keep_for_changes : Kind::keep;
  const CustodyNote note{files.empty() ? Kind::drop : keep, key.first, key.second, kept.stay};
  if (!send_parcel(socket_, note, files)) end_custodian();
}

void Custody::end_custodian() {
  socket_ = {};
  const Fd process = std::exchange(process_, {});
  if (!process) return;
  ::syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0);
  pollfd end{.fd = process.get(), .events = POLLIN};
  std::ignore = TEMP_FAILURE_RETRY(::poll(&end, 1, custody_patience / 1ms));
  siginfo_t unused{};
  ::waitid(P_PIDFD, process.get(), &unused, WEXITED | WNOHANG);
}

}  // namespace perdure::servers::storage
