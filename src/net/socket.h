#pragma once

#include <sys/socket.h>

#include <optional>

#include "base/fd.h"
#include "io/network.h"

namespace perdure::net {

/// A host as the kernel wants it.
struct Endpoint {
  sockaddr_storage address{};
  socklen_t size = 0;
};

/// Blocks on the system's resolver unless `host` is numeric.
Result<Endpoint> resolve(const std::string& host);

/// Empty unless `host` is numeric. It never blocks.
std::optional<Endpoint> parse_endpoint(const std::string& host);

/// A non-blocking TCP socket that has begun to connect. If this process dies, the kernel drops what
/// it has yet to deliver. It would otherwise go on trying, and a request could take effect long
/// after its sender was known to have ended.
Result<Fd> start_connecting(Endpoint host, std::uint16_t port);

/// For a socket that is about to be closed: lets the kernel deliver its last bytes, unless it has
/// already had to send some again, or to hold them back.
void let_last_bytes_leave(int socket);

/// Linux gives a peer up when bytes have waited 30 s for it, even if it answers every probe and
/// only reads nothing. This lifts that limit while bytes wait for a peer that answers, and else
/// sets it again. Call it at this interval from a write on, for as long as it returns true.
inline constexpr Duration silence_review_period = 10s;
bool review_silence_limit(int socket);

/// With the limit lifted, Linux probes the peer as seldom as every two minutes. But a peer that is
/// Perdure's sends keep-alive probes of its own, so one that sends no packet at all has died.
class PacketWatch {
 public:
  /// Call it with each review. True once it has counted no packet for 30 s.
  [[nodiscard]] bool finds_silence(int socket);

 private:
  std::uint32_t packets_ = 0;
  int quiet_reviews_ = 0;
};

/// As in io::Link. The socket may be closed.
[[nodiscard]] Duration unacknowledged_for(const Fd& socket);

/// Its packets get the class AF11, for high-throughput data, which Linux puts in its lowest band.
void mark_as_bulk(const Fd& socket);

/// The kernel then takes no more while about that many bytes wait for their first sending.
void limit_unsent(const Fd& socket, std::size_t bytes);

/// Once a connecting socket is writable: whether it has connected.
Result<> connect_result(int socket);

/// A non-blocking TCP socket, whose options pass to the ones that it accepts.
Result<Fd> open_listener(const io::Address& at);

/// The numeric address that a socket is bound to.
io::Address bound_address(int socket);

/// The numeric address of its other end, unless that has gone.
Result<io::Address> peer_address(int socket);

/// Linux holds an acknowledgement back for this long, so that it may ride with data.
inline constexpr Duration acknowledgement_delay = 40ms;
/// It does so only while it takes the connection for a dialogue. On a new or quiet one it answers
/// each packet at once with one of its own. This holds until a delay next runs out.
void let_acknowledgements_ride(const Fd& socket);

}  // namespace perdure::net
