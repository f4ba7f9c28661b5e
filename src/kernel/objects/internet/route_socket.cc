#include "kernel/objects/internet/route_socket.h"

#include <linux/rtnetlink.h>
#include <poll.h>

#include "kernel/bytes.h"
#include "kernel/objects/internet/interfaces.h"
#include "kernel/records.h"

namespace perdure::kernel {
namespace {

constexpr int unread_replies_max = 64;

std::string address_of(std::uint32_t port) {
  return to_bytes(sockaddr_nl{.nl_family = AF_NETLINK, .nl_pid = port});
}

}  // namespace

void RouteSocket::add_kind(files::Restorer& restorer) {
  restorer.add_kind("route-socket", [](const files::SavedFile& file) -> Result<files::FileRef> {
    auto state = TRY(files::parse_saved<SavedRouteSocket>(file.state()));
    return std::make_shared<RouteSocket>(std::move(state), file.flags());
  });
}

Result<std::shared_ptr<Socket>> RouteSocket::make(const Syscall& call, int type, int protocol,
                                                  int flags) {
  if (type != SOCK_RAW && type != SOCK_DGRAM) return fail(ESOCKTNOSUPPORT);
  if (protocol != NETLINK_ROUTE)
    return call.unsupported(fmt::format("netlink protocol {}", protocol), EPROTONOSUPPORT);
  SavedRouteSocket state;
  state.set_type(type);
  state.set_port(call.process().id);
  return std::make_shared<RouteSocket>(std::move(state), flags);
}

RouteSocket::RouteSocket(SavedRouteSocket state, int flags)
    : Socket(flags), state_(std::move(state)) {
  timeouts = {Duration(state_.receive_timeout_ns()), Duration(state_.send_timeout_ns())};
}

Result<> RouteSocket::bind(const Syscall&, std::string_view address) {
  const auto wanted = leading<sockaddr_nl>(address);
  if (!wanted || wanted->nl_family != AF_NETLINK) return fail(EINVAL);
  if (wanted->nl_pid != 0) state_.set_port(wanted->nl_pid);
  return {};
}

std::string RouteSocket::own_address() const { return address_of(state_.port()); }
Result<std::string> RouteSocket::peer_address() const { return address_of(0); }

Result<bool> RouteSocket::answer(std::string_view request) {
  const auto asked = leading<nlmsghdr>(request);
  if (!asked || request.size() == sizeof(nlmsghdr)) return fail(EINVAL);
  if (state_.replies_size() >= unread_replies_max) return fail(ENOBUFS);
  state_.set_changes(state_.changes() + 1);
  const auto reply = [&](std::uint16_t type, std::uint16_t flags, const std::string& body) {
    const auto size = static_cast<std::uint32_t>(NLMSG_LENGTH(body.size()));
    state_.add_replies(to_bytes(nlmsghdr{size, type, flags, asked->nlmsg_seq, state_.port()}) +
                       body);
  };
  const bool wants_links = asked->nlmsg_type == RTM_GETLINK;
  if ((asked->nlmsg_flags & NLM_F_DUMP) == 0 ||
      (!wants_links && asked->nlmsg_type != RTM_GETADDR)) {
    reply(NLMSG_ERROR, 0, to_bytes(nlmsgerr{-EOPNOTSUPP, *asked}));
    return false;
  }
  for (const std::string& body :
       wants_links ? describe_links() : describe_addresses(request[sizeof(nlmsghdr)]))
    reply(wants_links ? RTM_NEWLINK : RTM_NEWADDR, NLM_F_MULTI, body);
  reply(NLMSG_DONE, NLM_F_MULTI, to_bytes(0));
  return true;
}

Result<std::string> RouteSocket::take_reply(bool peek) {
  if (state_.replies().empty()) return not_ready();
  std::string reply = state_.replies(0);
  if (!peek) state_.mutable_replies()->DeleteSubrange(0, 1);
  return reply;
}

Result<std::size_t> RouteSocket::send(const Syscall& call, const Message& message) {
  if (!TRY(answer(message.bytes))) {
    std::ignore = call.unsupported(
        fmt::format("netlink request {}", leading<nlmsghdr>(message.bytes)->nlmsg_type));
  }
  return message.bytes.size();
}

Result<Socket::Message> RouteSocket::receive(const Syscall&, std::size_t /*size*/, bool peek) {
  std::string reply = TRY(take_reply(peek));
  return Message{std::move(reply), address_of(0)};
}

Result<> RouteSocket::set_option(const Syscall&, int level, int name, std::string_view /*value*/) {
  if (level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF)) return {};
  return fail(ENOPROTOOPT);
}

Result<std::string> RouteSocket::read(files::Memo&, std::size_t size, files::Offset) {
  return TRY(take_reply(false)).substr(0, size);
}

Result<std::size_t> RouteSocket::write(files::Memo&, std::string_view bytes, files::Offset) {
  TRY(answer(bytes));
  return bytes.size();
}

int RouteSocket::poll() {
  return POLLOUT | POLLWRNORM | (state_.replies().empty() ? 0 : POLLIN | POLLRDNORM);
}

std::string RouteSocket::save(files::Saver&) const {
  SavedRouteSocket saved = state_;
  saved.set_receive_timeout_ns(timeouts.receive.count());
  saved.set_send_timeout_ns(timeouts.send.count());
  return saved.SerializeAsString();
}

}  // namespace perdure::kernel
