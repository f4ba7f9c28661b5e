#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/time.h"
#include "files/saving.h"
#include "kernel/objects/objects.pb.h"
#include "kernel/objects/socket.h"

namespace perdure::kernel {

/// What may wait at one socket, and so the size of the largest datagram. It is Linux's default.
inline constexpr std::size_t socket_bytes_max = 208 << 10;
/// Messages or connections that may wait at one socket.
inline constexpr std::size_t socket_messages_max = 1024;
/// Descriptors that have been sent and not received, in an image: else ETOOMANYREFS.
inline constexpr std::size_t files_in_flight_max = 4096;
/// The same for bytes, which are in the node's own memory: else ENOBUFS.
inline constexpr std::size_t bytes_in_flight_max = 256 << 20;

/// One AF_UNIX socket's state.
struct UnixEndpoint {
  SavedUnixEndpoint state;
  /// At a listening socket, each message carries the socket that accept(2) will give.
  std::deque<Socket::Message> inbox;
  std::size_t inbox_bytes = 0;

  void note_change() { state.set_changes(state.changes() + 1); }
  void note_room_to_send() {
    note_change();
    state.mutable_edges()->set_output(state.edges().output() + 1);
  }
  [[nodiscard]] std::size_t room() const {
    const std::size_t used = inbox_bytes + state.corked().size();
    return inbox.size() < socket_messages_max ? socket_bytes_max - used : 0;
  }
};

/// The AF_UNIX sockets of one image. Their state is here, and not in their Files, because a socket
/// can be sent through itself, and a checkpoint's Files may not refer to each other in a circle.
class UnixNetwork {
 public:
  UnixNetwork() = default;
  UnixNetwork(const UnixNetwork&) = delete;
  UnixNetwork& operator=(const UnixNetwork&) = delete;
  ~UnixNetwork();

  /// It lasts until `close`.
  UnixEndpoint& open(int type, int process);
  void close(std::uint64_t id);
  /// These three give null if there is none.
  [[nodiscard]] UnixEndpoint* find(std::uint64_t id);
  [[nodiscard]] UnixEndpoint* bound_to(std::string_view place);
  [[nodiscard]] UnixEndpoint* bound_to(const std::function<bool(std::string_view)>& is_wanted);

  /// The caller has checked that there is room.
  Result<> deliver(UnixEndpoint& target, Socket::Message message);
  /// The same for a stream that stands in for TCP, whose sender expects to add more. What does not
  /// fill a segment is held back until the next `deliver` or `uncork`, or for 200 ms from `now`.
  Result<> cork(UnixEndpoint& target, std::string_view bytes, Duration now);
  void uncork(UnixEndpoint& target);
  /// Uncorks those whose time is up. True if there were any.
  bool uncork_due(Duration now);
  [[nodiscard]] std::optional<Duration> next_uncorking() const;
  /// Takes up to `size` bytes of the first message, and its files.
  Socket::Message take(UnixEndpoint& endpoint, std::size_t size);
  /// Gives an edge to those that are connected to this datagram socket.
  void tell_senders(const UnixEndpoint& endpoint);

  [[nodiscard]] SavedUnixNetwork save(files::Saver& saver) const;
  Result<> restore(const SavedUnixNetwork& saved, files::Restorer& restorer);

 private:
  void append(UnixEndpoint& target, Socket::Message message);
  /// These two keep the counts. The first is for a message that enters the endpoint's inbox.
  void count_in(UnixEndpoint& endpoint, const Socket::Message& message);
  void count_out(UnixEndpoint& endpoint, const Socket::Message& message);

  std::map<std::uint64_t, UnixEndpoint> endpoints_;
  /// The endpoints for which bytes are held back.
  std::set<std::uint64_t> corked_;
  std::uint64_t last_id_ = 0;
  std::size_t files_in_flight_ = 0;
  std::size_t bytes_in_flight_ = 0;
};

}  // namespace perdure::kernel
