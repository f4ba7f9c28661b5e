#include "gateway/routes.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "gateway/handlers.h"
#include "web/target.h"

namespace perdure::gateway {
namespace {

using web::Status;

struct Route {
  std::string_view method;
  /// A * stands for one segment, and a final ** for one or more.
  std::vector<std::string_view> path;
  Result<> (*handle)(const RequestPtr&);
  std::size_t body_bytes_max = 0;
  std::vector<std::string_view> parameters = {};
};

// docs/openapi.json describes these.
const std::vector<Route> routes{
    {"POST", {"v1", "queues", "*", "*", "jobs"}, post_job, 1 << 20},
    {"POST", {"v1", "queues", "*", "*", "batches"}, post_batch, 4 << 20},
    {"GET", {"v1", "queues", "*", "*", "jobs", "*"}, get_job, 0, {"index", "wait"}},
    {"GET", {"v1", "queues", "*", "*"}, get_queue},
    {"GET", {"v1", "ledgers", "*", "accounts", "*"}, get_account},
    {"POST", {"v1", "ledgers", "*", "transfers"}, post_transfer, 512 << 10},
    {"GET", {"v1", "files", "*", "**"}, get_file, 0, {"offset", "length"}},
};

/// Gives the segments that the route leaves open.
std::optional<std::vector<std::string>> match(const Route& route,
                                              const std::vector<std::string>& segments) {
  const std::size_t size = route.path.size();
  if (route.path.back() == "**" ? segments.size() < size : segments.size() != size) return {};
  std::vector<std::string> names;
  for (std::size_t at = 0; at < segments.size(); ++at) {
    const std::string_view wanted = route.path[std::min(at, size - 1)];
    const bool is_open = wanted.starts_with('*');
    if (is_open ? segments[at].empty() : segments[at] != wanted) return {};
    if (is_open) names.push_back(segments[at]);
  }
  return names;
}

Result<> follow(const Route& route, const RequestPtr& request) {
  for (const auto& [name, value] : request->query) {
    if (std::ranges::count(route.parameters, name) > 0) continue;
    return fail(EINVAL, "this takes no parameter '{}'", name);
  }
  const std::optional<std::uint64_t> stated = request->exchange->body_bytes;
  TRY(request->reserve(std::min<std::uint64_t>(stated.value_or(0), route.body_bytes_max)));
  const auto on_chunks = [request](std::size_t bytes) {
    if (const Result<> fits = request->reserve(bytes); !fits)
      request->respond(refusal(fits.error()));
  };
  const auto on_body = [&route, request](std::string body) {
    request->body = std::move(body);
    request->began = request->facilities.loop.now();
    // A body may take long to arrive.
    if_still_allowed(request, [&route, request] {
      const Result<> begun = route.handle(request);
      if (!begun) request->respond(refusal(begun.error()));
    });
  };
  request->exchange->read_body(route.body_bytes_max, on_body, on_chunks);
  return {};
}

Result<> dispatch(const RequestPtr& request) {
  if (!request->bearer->take_turn(request->facilities.loop.now())) {
    return fail(EBUSY, "this token may send {} requests a second to one gateway",
                request->bearer->token.rate());
  }
  std::optional<web::Target> target = web::Target::parse(request->exchange->target);
  if (!target) return fail(EINVAL, "the address is malformed");
  request->query = std::move(target->query);
  for (const Route& route : routes) {
    auto names = match(route, target->segments);
    if (!names) continue;
    request->names = *std::move(names);
    if (route.method == request->exchange->method) return follow(route, request);
    web::Response wrong = refusal(Status::method_not_allowed, "method_not_allowed",
                                  fmt::format("use {} for this address", route.method));
    wrong.headers.emplace_back("Allow", route.method);
    request->respond(std::move(wrong));
    return {};
  }
  return fail(ENOENT, "the gateway has no such address");
}

}  // namespace

void serve(Facilities& facilities, const std::shared_ptr<web::Exchange>& exchange) {
  auto on_found = [&facilities, exchange](Result<std::shared_ptr<Bearer>> bearer) {
    if (!bearer) {
      web::Response response = refusal_of_token(bearer.error());
      ++facilities.answers[response.status];
      return exchange->respond(std::move(response));
    }
    const auto request = std::make_shared<Request>(facilities, exchange, *std::move(bearer));
    if (const Result<> begun = dispatch(request); !begun) request->respond(refusal(begun.error()));
  };
  constexpr std::string_view scheme = "Bearer ";
  const std::string credentials = exchange->header("Authorization");
  if (!boost::istarts_with(credentials, scheme)) {
    return on_found(fail(EACCES, "give a token, in the header 'Authorization: Bearer TOKEN'"));
  }
  facilities.bearers.find(boost::trim_copy(credentials.substr(scheme.size())), std::move(on_found));
}

}  // namespace perdure::gateway
