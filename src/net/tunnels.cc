#include "net/tunnels.h"

#include <sys/socket.h>

#include <array>

#include "net/connection.h"
#include "net/pump.h"
#include "net/socket.h"

namespace perdure::net {
namespace {

/// An ordinary Connection on one of a pair of sockets, whose other is pumped into the tunnel.
class InnerLink final : public io::Link {
 public:
  InnerLink(Loop& loop, const TlsContext& tls, std::unique_ptr<io::Link> tunnel)
      : connection_(std::make_shared<Connection>(loop, "relayed link")) {
    std::array<int, 2> pair{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data()) != 0) {
      connection_->open(tls, fail_errno("cannot open a socket"), Side::client);
      return;
    }
    connection_->open(tls, Fd(pair[0]), Side::client);
    // The connection hears of the pump's end from its socket.
    pump_.emplace(
        loop, Fd(pair[1]), std::move(tunnel), [] {},
        [connection = connection_](io::Progress) {
          connection->report_progress(io::Progress::ahead);
        });
  }
  ~InnerLink() override { connection_->close(); }

  void start(Events events) override { connection_->set_events(std::move(events)); }
  void send(std::string_view message) override { connection_->send(message); }
  [[nodiscard]] std::size_t backlog_bytes() const override { return connection_->backlog_bytes(); }

 private:
  std::shared_ptr<Connection> connection_;
  std::optional<Pump> pump_;
};

Result<Fd> connect(const io::Address& to) {
  const std::optional<Endpoint> host = parse_endpoint(to.host);
  if (!host) return fail(EINVAL, "{} is not a numeric address", to.host);
  return start_connecting(*host, to.port);
}

class TlsTunnels final : public io::Tunnels {
 public:
  TlsTunnels(Loop& loop, KeyRing keys) : loop_(loop), keys_(std::move(keys)) {}

  std::unique_ptr<io::Link> dial(std::unique_ptr<io::Link> tunnel,
                                 std::string_view service) override {
    if (!tls_) tls_.emplace(keys_);
    auto link = std::make_unique<InnerLink>(loop_, *tls_, std::move(tunnel));
    link->send(service);
    return link;
  }

  Hold carry(std::unique_ptr<io::Link> tunnel, const io::Address& to, Task on_end) override {
    auto pump = std::make_unique<Pump>(loop_, connect(to), std::move(tunnel), std::move(on_end));
    return Hold([pump = std::move(pump)]() mutable { pump.reset(); });
  }

 private:
  Loop& loop_;
  KeyRing keys_;
  /// Most nodes never need it.
  std::optional<TlsContext> tls_;
};

}  // namespace

std::unique_ptr<io::Tunnels> make_tunnels(Loop& loop, const KeyRing& keys) {
  return std::make_unique<TlsTunnels>(loop, keys);
}

}  // namespace perdure::net
