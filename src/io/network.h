#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/fd.h"
#include "base/lifetime.h"
#include "base/result.h"
#include "base/time.h"

namespace perdure::io {

struct Address {
  std::string host;
  std::uint16_t port = 0;

  /// From "HOST:PORT".
  static Result<Address> parse(std::string_view text);
  [[nodiscard]] std::string text() const;
  friend auto operator<=>(const Address&, const Address&) = default;
};

inline constexpr std::size_t message_bytes_max = 32 << 20;

/// Whose long message has moved.
enum class Progress : std::uint8_t {
  own,
  /// That of another link to the same program, behind which this one's messages may be waiting.
  ahead,
};

/// An authenticated, encrypted connection that carries whole messages in order, or closes.
/// Destroying it closes it and ends its callbacks; a callback may do so.
///
/// A machine that loses power closes nothing, so a Link to it just goes quiet. A protocol that must
/// notice this sooner than TCP's keep-alive does has its own heartbeat.
class Link {
 public:
  struct Events {
    /// The view lasts until the callback returns.
    std::function<void(std::string_view message)> on_message;
    /// Called once, also when a dial fails.
    std::function<void(const Error&)> on_close;
    /// Optional: everything sent so far has been handed to the network.
    std::function<void()> on_drained;
    /// Optional: part of a long message has come, or the far program has read part of one. Whoever
    /// gives up a silent peer must count this as hearing from it, as with an io::SilenceLimit.
    std::function<void(Progress)> on_progress;
  };

  virtual ~Link() = default;

  /// Call it before returning to the loop.
  virtual void start(Events events) = 0;
  /// Never blocks, and may precede the handshake. One turn's messages leave in one write.
  virtual void send(std::string_view message) = 0;
  /// The same, but it does not wait for the end of the turn. It calls nothing back.
  virtual void send_now(std::string_view message) { send(message); }
  /// The same, but it may wait for `patience` to share a packet with a later message.
  virtual void send_within(std::string_view message, Duration /*patience*/) { send(message); }
  /// Sends what `encode(std::string&)` appends to the link's own buffer. It must leave the rest of
  /// the buffer alone, and use no link meanwhile.
  template <typename Encode>
  void send_encoded(Encode encode, Duration patience = {}) {
    encode(begin_message());
    end_message(patience);
  }
  /// What has been queued and the network has not yet taken. Senders bound it.
  [[nodiscard]] virtual std::size_t backlog_bytes() const = 0;
  /// For how long the far machine's kernel has acknowledged nothing, if it owes that, and otherwise
  /// zero. A program that is slow or frozen does not delay it, but a loss of power does. It is
  /// Duration::max until the link has connected, and where that cannot be told.
  [[nodiscard]] virtual Duration unacknowledged_for() const { return Duration::max(); }
  /// What this end sends then gives way to other links' packets, in the loop and in queues that
  /// have classes.
  virtual void mark_as_bulk() {}
  /// What comes to this end then has Rank::urgent.
  virtual void mark_as_urgent() {}

 private:
  virtual std::string& begin_message();
  virtual void end_message(Duration patience);
};

/// A listening address, shared by a part's services. A service's name ends in its protocol's
/// version, as in "store.log/2"; a dial to any other name is refused with a clear error.
class Port {
 public:
  virtual ~Port() = default;

  [[nodiscard]] virtual Address address() const = 0;
  virtual Hold serve(std::string service, std::function<void(std::unique_ptr<Link>)> accept) = 0;
  /// A caller whose first packet starts with `opening` has proved nothing, and speaks no TLS. Its
  /// socket goes to `take`, unread. There is one such opening at a time.
  virtual Hold divert(std::string_view /*opening*/, const std::function<void(Fd)>& /*take*/) {
    return {};
  }
};

class Network {
 public:
  virtual ~Network() = default;

  [[nodiscard]] virtual std::unique_ptr<Link> dial(const Address& to, std::string_view service) = 0;
  /// Port 0 picks a free one.
  [[nodiscard]] virtual Result<std::unique_ptr<Port>> listen(const Address& at) = 0;
};

}  // namespace perdure::io
