#include "web/server.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "web/subnet.h"

namespace perdure::web {
namespace {

constexpr std::size_t connections_max = 128;
constexpr const char* page_policy = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";

}  // namespace

Server::Server(net::Loop& loop, std::vector<std::string> hosts, Handler handler)
    : hosts_(std::move(hosts)),
      handler_(std::move(handler)),
      connections_(loop, {.connections_max = connections_max,
                          .on_request = [this](const std::shared_ptr<Exchange>& exchange) {
                            exchange->read_body(
                                0, [this, exchange](const std::string&) { serve(exchange); });
                          }}) {}

void Server::serve(const std::shared_ptr<Exchange>& exchange) const {
  const Respond respond = [exchange](Response response) {
    response.headers.emplace_back("Allow", "GET, HEAD");
    response.headers.emplace_back("Content-Security-Policy", page_policy);
    exchange->respond(std::move(response));
  };
  const std::string host = host_in(exchange->header("Host"));
  const auto is_it = [&](const std::string& ours) { return boost::iequals(ours, host); };
  if (!is_loopback(host) && host != exchange->dialled && std::ranges::none_of(hosts_, is_it)) {
    return respond(
        {Status::forbidden,
         fmt::format("The Host header names another host; ask for {}.\n", exchange->dialled)});
  }
  if (exchange->method != "GET" && exchange->method != "HEAD") {
    return respond({Status::method_not_allowed, "This is read-only; use GET.\n"});
  }
  std::optional<Target> target = Target::parse(exchange->target);
  if (!target) return respond({Status::bad_request, "The address is malformed.\n"});
  handler_({std::move(*target), exchange->header("Authorization")}, respond);
}

}  // namespace perdure::web
