#include "site/etcd/peers.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "net/socket.h"
#include "site/etcd/admission.h"

namespace perdure::site {
namespace {

/// A log begins with the founders. The database has them only after its first commit.
std::string start_of_first_log(const Path& data) {
  constexpr std::size_t start_bytes = 64 << 10;
  const auto log = open_file(data / "wal/0000000000000000-0000000000000000.wal", O_RDONLY);
  return log ? read_at(log->get(), 0, start_bytes).value_or("") : "";
}

/// True also if the resolver cannot tell.
bool may_be_the_same(const io::Address& one, const io::Address& other) {
  if (one.port != other.port) return false;
  const Result<net::Endpoint> first = net::resolve(one.host);
  const Result<net::Endpoint> second = net::resolve(other.host);
  return !first || !second ||
         (first->size == second->size &&
          std::memcmp(&first->address, &second->address, first->size) == 0);
}

}  // namespace

Result<io::Address> address_in(std::string_view url) {
  constexpr std::string_view scheme = "https://";
  if (!url.starts_with(scheme)) return fail(EINVAL, "'{}' is no URL of a member of etcd", url);
  std::string place(url.substr(scheme.size()));
  std::erase_if(place, [](char letter) { return letter == '[' || letter == ']'; });
  return io::Address::parse(place);
}

std::vector<io::Address> recorded_peers(const Part& member) {
  // Both files hold each member as JSON. etcd itself could be asked only once it had dialled them.
  constexpr std::string_view label = R"("peerURLs":[")";
  const Path data = member.dir() / "data/member";
  const std::string bytes = read_file(data / "snap/db").value_or("") + start_of_first_log(data);
  std::vector<io::Address> peers;
  for (std::size_t at = bytes.find(label); at != std::string::npos; at = bytes.find(label, at)) {
    at += label.size();
    const auto peer = address_in(std::string_view(bytes).substr(at, bytes.find('"', at) - at));
    if (peer && std::ranges::count(peers, *peer) == 0) peers.push_back(*peer);
  }
  return peers;
}

bool are_strangers(const std::vector<io::Address>& peers, const Site& site) {
  std::vector<io::Address> listed = site.addresses_of(Kind::etcd);
  for (io::Address& member : listed) member = address_of(member, Door::peers);
  // A member that is alone dials nobody. Equal text spares the resolver.
  return peers.size() > 1 && std::ranges::find_first_of(peers, listed) == peers.end() &&
         std::ranges::find_first_of(peers, listed, may_be_the_same) == peers.end();
}

}  // namespace perdure::site
