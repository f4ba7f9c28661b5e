#include "site/lifecycle/readiness.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>
#include <string_view>

#include "base/fd.h"

namespace perdure::site {

// As sd_notify(3) describes it.
void report_ready() {
  const char* const named = std::getenv("NOTIFY_SOCKET");
  if (named == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length =
      std::string_view(named).copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  constexpr std::string_view message = "READY=1";
  const Fd socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ::sendto(socket.get(), message.data(), message.size(), MSG_NOSIGNAL,
           reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
}

}  // namespace perdure::site
