#pragma once

#include <map>
#include <memory>
#include <vector>

#include "io/loop.h"
#include "io/network.h"

/// A **trunk** is one link between two processes that carries many others, its **streams**. They
/// share its handshake, its packets and its system calls. A stream is a Link to a service on any
/// port of the other process. It ends when either end closes it, or with its trunk's error.
///
/// Each message of the trunk is a stream's number (4 bytes, little-endian), a type, and a body.
///
/// | Type | Body |
/// | 0 | The dialler opens the stream: a port (2 bytes) and a service. No number is used twice |
/// | 1 | A message, or its last piece |
/// | 2 | An earlier piece |
/// | 3 | The stream ends: an errno (4 bytes) and a reason |
/// | 4 | None: a receipt for pieces, as in ProgressPace |
///
/// A receiver never holds a message back. Senders with a backlog take turns, a piece at a time, so
/// one stream's bulk delays another only by what the network has already taken. A stream's
/// `on_drained` comes only after it has had a backlog. When a trunk's backlogs pass 256 MiB
/// together, as for a frozen receiver, the stream with the longest ends with ENOBUFS.
namespace perdure::io {

inline constexpr std::string_view trunk_service = "trunk/2";

/// The same network, but all its ports also take trunks.
[[nodiscard]] std::unique_ptr<Network> accept_trunks(Loop& loop, Network& network);

/// Takes a trunk that has come by no dial, for a port of such a network.
void accept_trunk(Port& port, std::unique_ptr<Link> link);

class Trunk;

/// A network whose dials open streams. A trunk lasts as long as any of its streams.
class Multiplexer final : public Network {
 public:
  Multiplexer(Loop& loop, Network& network) : loop_(loop), network_(network) {}

  /// Dials to that address take this link, whose other end goes to `accept_trunk`, for as long as
  /// it lasts.
  void add_trunk(const Address& to, std::unique_ptr<Link> link);
  /// By a trunk to `trunk_port`, which must belong to the same process as `to`.
  [[nodiscard]] std::unique_ptr<Link> dial(const Address& to, std::string_view service,
                                           std::uint16_t trunk_port);
  [[nodiscard]] std::unique_ptr<Link> dial(const Address& to, std::string_view service) override {
    return dial(to, service, to.port);
  }
  [[nodiscard]] Result<std::unique_ptr<Port>> listen(const Address& at) override {
    return network_.listen(at);
  }

 private:
  Loop& loop_;
  Network& network_;
  std::map<Address, std::weak_ptr<Trunk>> trunks_;
  std::vector<std::shared_ptr<Trunk>> added_;
  /// The size at which those that have ended are forgotten.
  std::size_t sweep_at_ = 0;
};

}  // namespace perdure::io
