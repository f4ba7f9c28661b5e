#include "site/etcd/peers.h"

#include <fcntl.h>

#include <algorithm>

#include "base/presence.h"
#include "net/socket.h"
#include "site/config/ports.h"
#include "site/etcd/admission.h"

namespace perdure::site {
namespace {

/// A log begins with the founders. The database has them only after its first commit.
Result<std::string> start_of_first_log(const Path& data) {
  constexpr std::size_t start_bytes = 64 << 10;
  const auto log = open_file(data / "wal/0000000000000000-0000000000000000.wal", O_RDONLY);
  if (log) return read_at(log->get(), 0, start_bytes);
  if (log.error().code == ENOENT) return "";
  return std::unexpected(log.error());
}

}  // namespace

bool is_same_place(const io::Address& one, const io::Address& other) {
  return one.port == other.port && is_same_host(one.host, other.host);
}

io::Address address_of(const EtcdMember& member) {
  io::Address address = address_in(member.peer_url).value_or(io::Address{});
  address.port -= static_cast<int>(Door::peers);
  return address;
}

const Part* find_part(const Site& site, const EtcdMember& member) {
  const io::Address address = address_of(member);
  // Equal text spares the resolver.
  for (const bool resolves : {false, true}) {
    for (const Part& part : site.parts) {
      if (part.kind != Kind::etcd) continue;
      if (resolves ? is_same_place(part.address, address) : part.address == address) return &part;
    }
  }
  return nullptr;
}

Result<io::Address> address_in(std::string_view url) {
  constexpr std::string_view scheme = "https://";
  if (!url.starts_with(scheme)) return fail(EINVAL, "'{}' is no URL of a member of etcd", url);
  std::string place(url.substr(scheme.size()));
  std::erase_if(place, [](char letter) { return letter == '[' || letter == ']'; });
  return io::Address::parse(place);
}

Result<std::vector<io::Address>> recorded_peers(const Part& member) {
  // Both files hold each member as JSON. etcd itself could be asked only once it had dialled them.
  constexpr std::string_view label = R"("peerURLs":[")";
  const Path data = member.dir() / "data/member";
  std::string bytes = TRY(read_if_present(data / "snap/db")).value_or("");
  bytes += TRY(start_of_first_log(data));
  std::vector<io::Address> peers;
  for (std::size_t at = bytes.find(label); at != std::string::npos; at = bytes.find(label, at)) {
    at += label.size();
    const auto peer = address_in(std::string_view(bytes).substr(at, bytes.find('"', at) - at));
    if (peer && std::ranges::count(peers, *peer) == 0) peers.push_back(*peer);
  }
  return peers;
}

bool are_strangers(const std::vector<io::Address>& peers, const Site& site) {
  const auto may_be_a_peer = [&](const io::Address& member) {
    const io::Address door = address_of(member, Door::peers);
    // Equal text spares the resolver.
    return std::ranges::count(peers, door) > 0 || !net::resolve(door.host) ||
           std::ranges::any_of(peers, std::bind_front(is_same_place, door));
  };
  const std::size_t known = std::ranges::count_if(site.addresses_of(Kind::etcd), may_be_a_peer);
  return known <= std::min(peers.size(), etcd_founders(site).size()) / 2;
}

}  // namespace perdure::site
