#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "perdure/ops.h"

namespace perdure::outside {

/// What a process may ask of the host's network, in the notation of perdure/ops.h. Outcomes are
/// stored in logs, so codes keep their meaning for good. An address is the bytes of a sockaddr.
///
/// A socket is named by the call that opened it, and closes when that call is forgotten. It lasts
/// for one life: after a resume every call on it fails with ECONNRESET, and none is made twice.
/// Calls without the read bit wait at the output gate, and keep their order.
enum NetworkCode : std::uint32_t {
  /// (family; peer) -> (; own address), once TCP has connected.
  network_connect = 1,
  /// (family; peer, or nothing) -> (; own address)
  network_open_datagrams = 2 | PERDURE_OP_READ_BIT,
  /// (socket; bytes, address or nothing) -> (), once the host has taken them all. A stream's
  /// latest send also waits until the peer has acknowledged it, or until `network_close`.
  network_send = 3,
  /// (socket) -> (). Ends the output.
  network_finish = 4,
  /// (socket) -> (; bytes, sender). A stream gives no bytes at its end. One at a time.
  network_receive = 5 | PERDURE_OP_READ_BIT,
  /// (socket; options) -> (), in its turn among the sends.
  network_set_options = 6,
  /// As `network_send`, with MSG_MORE.
  network_send_more = 7,
  /// (socket, 1 if input was left unread) -> (), once the host has taken all that was sent. The
  /// stream will then end in order, or with a reset if input was left.
  /// One that goes without this, or `network_finish`, is reset, so that its peer sees it was cut.
  /// ETIMEDOUT if the socket has been forgotten, and the peer has stopped reading.
  network_close = 8,
  /// () -> (), once it has passed the gate. It stands for an effect that a server is about to make
  /// for the process: see calls/conversation.proto.
  network_confirm = 9,
  /// () -> (; own address, peer), once a caller has connected to the process's published port.
  /// It opens that connection's socket.
  network_accept = 10 | PERDURE_OP_READ_BIT,
};

/// As setsockopt(2) takes it. A string of options is an array of these, and `network_connect` or
/// `network_open_datagrams` may have one as its second.
struct SocketOption {
  std::int32_t level = 0;
  std::int32_t name = 0;
  std::uint32_t size = 0;
  std::array<char, 8> value{};
};

inline constexpr std::size_t received_bytes_max = 128 << 10;

}  // namespace perdure::outside
