#include "servers/storage/pinned/shared/append_witness.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "calls/no_term.h"
#include "servers/storage/pinned/holders/local_socket.h"

namespace perdure::servers::storage {

AppendWitness::~AppendWitness() { custody_.keep(CustodyNote::pouch, {}, {}); }

std::optional<AppendWitness::Unmade> AppendWitness::start() {
  const Fd pouch = custody_.take_pouch();
  custody_.keep(CustodyNote::pouch, {}, {});
  std::int64_t number = 0;
  const Result<std::vector<Fd>> files = receive_parcel(pouch, number);
  if (!files || files->empty()) return std::nullopt;
  const int writer = files->front().get();
  struct stat status{};
  if (::lseek(writer, 0, SEEK_CUR) != 0 || ::fstat(writer, &status) != 0) return std::nullopt;
  return Unmade{number, status.st_size};
}

void AppendWitness::begin(std::int64_t number, int writer) {
  if (!pouch_) {
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data()) != 0)
      return;
    mouth_ = Fd(ends[0]);
    pouch_ = std::make_shared<const Fd>(ends[1]);
    // As with a lock, the file's disk cannot be unmounted until the next start or `perdure down`.
    custody_.keep(CustodyNote::pouch, pouch_, calls::no_term);
  }
  // No append ends there.
  is_filled_ = ::lseek(writer, 0, SEEK_SET) == 0 && send_parcel(mouth_, number, std::array{writer});
}

// With no room for it in the message, Linux closes the descriptor.
void AppendWitness::end() {
  if (std::exchange(is_filled_, false)) ::recv(pouch_->get(), nullptr, 0, 0);
}

}  // namespace perdure::servers::storage
