// The custodian's side of custody.h.

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "servers/storage/pinned/holders/custody.h"
#include "servers/storage/pinned/holders/local_socket.h"

namespace perdure::servers::storage {
namespace {

using Kind = CustodyNote::Kind;

constexpr Duration orphan_check_period = 1s;

class Custodian {
 public:
  Custodian(Fd server, Fd listener, Fd name)
      : server_(std::move(server)), listener_(std::move(listener)), name_(std::move(name)) {}

  void run() {
    while (server_ || !kept_.empty()) {
      std::array<pollfd, 2> ready{{{server_.get(), POLLIN}, {listener_.get(), POLLIN}}};
      ::poll(ready.data(), ready.size(), server_ ? -1 : milliseconds_to_next_end());
      // A caller is heard only after the last words of the server.
      if (ready[0].revents != 0) {
        hear_server();
      } else if (ready[1].revents != 0) {
        hear_caller();
      }
      if (server_) continue;
      if (is_orphaned()) return;
      const Instant now = Instant::clock::now();
      std::erase_if(kept_, [&](const auto& one) { return one.second.end <= now; });
    }
  }

 private:
  struct Kept {
    CustodyNote note;
    Fd file;
    /// A server that dies in its start does not put this off.
    Instant end = Instant::max();
  };

  /// The server's folder has been deleted, so neither a start nor `down` could find it again.
  [[nodiscard]] bool is_orphaned() const {
    struct stat status{};
    return ::fstat(name_.get(), &status) == 0 && status.st_nlink == 0;
  }

  [[nodiscard]] int milliseconds_to_next_end() const {
    const Instant now = Instant::clock::now();
    Instant next = now + orphan_check_period;
    for (const auto& [key, kept] : kept_) next = std::clamp(kept.end, now, next);
    return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(next - now).count());
  }

  /// The server was in no append, so that is no reason to stay.
  void drop_pouch_if_empty() {
    const auto pouch = kept_.find(CustodyNote::pouch);
    int bytes = 0;
    if (pouch != kept_.end() && ::ioctl(pouch->second.file.get(), FIONREAD, &bytes) == 0 &&
        bytes == 0)
      kept_.erase(pouch);
  }

  void hear_server() {
    CustodyNote note;
    Result<std::vector<Fd>> files = receive_parcel(server_, note);
    if (!files) {
      server_ = {};
      drop_pouch_if_empty();
      const Instant now = Instant::clock::now();
      for (auto& [key, kept] : kept_) kept.end = now + std::min(kept.end - now, kept.note.stay);
    } else if (files->empty()) {
      kept_.erase(note.key());
    } else {
      kept_[note.key()] = {note, std::move(files->front())};
    }
  }

  void hear_caller() {
    Fd caller(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    const Result<ucred> peer = peer_of(caller);
    if (server_ || !peer || (peer->uid != 0 && peer->uid != ::geteuid())) return;
    limit_waits(caller, custody_patience);
    CustodyNote wish;
    Result<std::vector<Fd>> files = receive_parcel(caller, wish);
    if (!files) return;
    if (wish.kind == Kind::dismiss) {
      std::erase_if(kept_, [&](const auto& one) {
        return wish.object == 0 || one.second.note.kind != Kind::keep_for_changes;
      });
      if (kept_.empty()) {
        listener_ = {};
      } else {
        std::ignore = send_parcel(caller, wish);
      }
      return;
    }
    for (const auto& [key, kept] : kept_) {
      if (!send_parcel(caller, kept.note, std::array{kept.file.get()})) return;
    }
    if (!send_parcel(caller, wish)) return;
    server_ = std::move(caller);
    if (!files->empty()) name_ = std::move(files->front());
  }

  /// Empty while there is none.
  Fd server_;
  Fd listener_;
  /// The file in the server's folder from which the listener's address is made.
  Fd name_;
  std::map<CustodyNote::Key, Kept> kept_;
};

}  // namespace

Result<> run_custodian(Fd server) {
  CustodyNote note;
  std::vector<Fd> files = TRY(receive_parcel(server, note));
  // A caller is told the ID of the process that has called this last.
  if (files.size() < 2 || ::listen(files[0].get(), SOMAXCONN) != 0) return fail(EINVAL);
  Custodian(std::move(server), std::move(files[0]), std::move(files[1])).run();
  return {};
}

}  // namespace perdure::servers::storage
