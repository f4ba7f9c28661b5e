#pragma once

#include <sys/socket.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "files/file.h"
#include "kernel/objects/edge_source.h"

namespace perdure::kernel {

class Syscall;
struct UnixEndpoint;

/// What the socket calls need of a socket of any family. An address is the bytes of a sockaddr.
///
/// Operations block like those of any File: with `not_ready()`, and having had no effect. The
/// system calls see to MSG_DONTWAIT, MSG_WAITALL, SIGPIPE and the two timeouts.
class Socket : public files::File, public EdgeSource {
 public:
  struct Message {
    std::string bytes;
    /// Where it goes, or where it came from. Empty for the peer, or for a sender with no name.
    std::string address;
    /// SCM_RIGHTS. Only an AF_UNIX socket is given any.
    std::vector<files::FileRef> files;
    /// MSG_MORE. Only a TCP socket heeds it.
    bool has_more = false;
  };

  /// SO_RCVTIMEO and SO_SNDTIMEO, in running time; zero for none. The subclass saves them.
  struct Timeouts {
    Duration receive{};
    Duration send{};
  };

  /// `flags` may hold O_NONBLOCK.
  explicit Socket(int flags) : File(O_RDWR | (flags & O_NONBLOCK)) {}

  /// As socket(2) was given them.
  [[nodiscard]] virtual int family() const = 0;
  [[nodiscard]] virtual int type() const = 0;

  virtual Result<> bind(const Syscall& call, std::string_view address) = 0;
  virtual Result<> listen(const Syscall& call, int backlog) = 0;
  virtual Result<> connect(const Syscall& call, std::string_view address) = 0;
  /// `flags` are the new socket's.
  virtual Result<std::shared_ptr<Socket>> accept(const Syscall& call, int flags) = 0;
  virtual Result<> shut_down(const Syscall& call, bool input, bool output) = 0;

  [[nodiscard]] virtual std::string own_address() const = 0;
  /// ENOTCONN if there is no peer.
  [[nodiscard]] virtual Result<std::string> peer_address() const = 0;

  /// Says how many bytes it took: some of a stream's, or all of a datagram's.
  virtual Result<std::size_t> send(const Syscall& call, const Message& message) = 0;
  /// Up to `size` bytes of a stream, or one whole datagram, which the caller cuts to size.
  virtual Result<Message> receive(const Syscall& call, std::size_t size, bool peek) = 0;

  /// For any option but the timeouts, SO_TYPE and SO_DOMAIN. ENOPROTOOPT if it is unknown.
  virtual Result<std::string> option(int level, int name) = 0;
  virtual Result<> set_option(const Syscall& call, int level, int name, std::string_view value) = 0;

  /// Null unless it leads to the image's own sockets.
  [[nodiscard]] virtual const UnixEndpoint* inner_end() const { return nullptr; }

  Timeouts timeouts;
};

}  // namespace perdure::kernel
