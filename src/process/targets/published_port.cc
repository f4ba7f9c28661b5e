#include "process/targets/published_port.h"

#include "net/socket.h"

namespace perdure::process {
namespace {

constexpr Duration retry_every = 250ms;
/// A process's last owner may be on the same machine, and about to let go of the port.
constexpr Duration report_after = 2s;

Result<Fd> open_port(const Facilities& facilities, std::uint16_t port) {
  Result<Fd> listener = net::open_listener({.host = facilities.own_host, .port = port});
  if (listener) return listener;
  return fail(listener.error().code, "--publish {}", listener.error().message);
}

}  // namespace

Result<> PublishedPort::check(const Facilities& facilities, const outside::Spec& spec) {
  const std::uint16_t port = spec.publication().host_port();
  if (port == 0) return {};
  for (const auto& [id, other] : facilities.published) {
    if (other->name_ == spec.name() && other->host_port_ == port) return {};
  }
  if (facilities.withheld_ports.contains(port)) {
    return fail(EADDRINUSE,
                "--publish {}: that port is left to the site that this one was restored from. If "
                "that will never run again, take it out of withheld_ports in site.toml, and "
                "restart the nodes",
                port);
  }
  const Result<Fd> trial = open_port(facilities, port);
  if (trial) return {};
  return fail(trial.error().code, "{}; with --publish 0:{} the node picks a free port",
              trial.error().message, spec.publication().port());
}

PublishedPort::PublishedPort(Facilities& facilities, ProcessId id, const outside::Spec& spec,
                             std::function<void(std::string)> report)
    : facilities_(facilities),
      id_(id),
      name_(spec.name()),
      host_port_(spec.publication().host_port()),
      report_(std::move(report)) {
  facilities_.published.emplace(id_, this);
  open();
}

PublishedPort::~PublishedPort() { facilities_.published.erase(id_); }

std::string PublishedPort::address() const { return net::bound_address(listener_->get()).text(); }

void PublishedPort::open() {
  listener_ =
      open_port(facilities_, facilities_.withheld_ports.contains(host_port_) ? 0 : host_port_);
  if (listener_) return;
  if (facilities_.loop.now() - wanted_at_ >= report_after) report_(listener_.error().message);
  retry_ = facilities_.loop.after(retry_every, [this] { open(); });
}

}  // namespace perdure::process
