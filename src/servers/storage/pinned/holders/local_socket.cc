#include "servers/storage/pinned/holders/local_socket.h"

#include <poll.h>
#include <sys/un.h>

#include <array>
#include <cstring>

namespace perdure::servers::storage {
namespace {

sockaddr_un abstract(std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  return address;
}

Fd new_socket() { return Fd(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0)); }

/// Some bytes, and room for descriptors.
struct Parcel {
  iovec part;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(descriptors_max * sizeof(int))> control{};
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
};

}  // namespace

Result<Fd> listen_at(std::string_view address) {
  const sockaddr_un own = abstract(address);
  Fd socket = new_socket();
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return fail(errno);
  }
  return socket;
}

Result<Fd> connect_to(std::string_view address, Duration patience) {
  const sockaddr_un peer = abstract(address);
  Fd socket = new_socket();
  limit_waits(socket, patience);
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof peer) != 0)
    return fail(errno);
  return socket;
}

void limit_waits(const Fd& socket, Duration patience) {
  const timeval time{patience / 1s, patience % 1s / 1us};
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO})
    ::setsockopt(socket.get(), SOL_SOCKET, option, &time, sizeof time);
}

Result<ucred> peer_of(const Fd& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return fail(errno);
  return peer;
}

bool leads_to_own_user(const Fd& socket) {
  const Result<ucred> peer = peer_of(socket);
  return peer && peer->uid == ::geteuid();
}

bool has_hung_up(const Fd& socket) {
  pollfd state{.fd = socket.get()};
  return ::poll(&state, 1, 0) == 1;
}

Result<> send_bytes(const Fd& socket, std::span<std::byte> bytes,
                    std::span<const int> descriptors) {
  Parcel parcel{{bytes.data(), bytes.size()}};
  const std::size_t size = descriptors.size_bytes();
  parcel.message.msg_controllen = size == 0 ? 0 : CMSG_SPACE(size);
  if (cmsghdr* header = CMSG_FIRSTHDR(&parcel.message)) {
    *header = {CMSG_LEN(size), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), descriptors.data(), size);
  }
  if (TEMP_FAILURE_RETRY(::sendmsg(socket.get(), &parcel.message, MSG_NOSIGNAL)) < 0)
    return fail(errno);
  return {};
}

Result<std::vector<Fd>> receive_bytes(const Fd& socket, std::span<std::byte> bytes) {
  Parcel parcel{{bytes.data(), bytes.size()}};
  const ssize_t size =
      TEMP_FAILURE_RETRY(::recvmsg(socket.get(), &parcel.message, MSG_CMSG_CLOEXEC));
  if (size < 0) return fail(errno);
  std::vector<int> numbers;
  if (const cmsghdr* header = CMSG_FIRSTHDR(&parcel.message)) {
    numbers.resize((header->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(numbers.data(), CMSG_DATA(header), numbers.size() * sizeof(int));
  }
  std::vector<Fd> files(numbers.begin(), numbers.end());
  if ((parcel.message.msg_flags & MSG_CTRUNC) != 0) return fail(EMFILE);
  if (size != std::ssize(bytes)) return fail(ECONNRESET);
  return files;
}

}  // namespace perdure::servers::storage
