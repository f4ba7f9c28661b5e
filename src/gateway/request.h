#pragma once

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "gateway/bearers.h"
#include "gateway/upstream.h"
#include "metrics/histogram.h"
#include "web/connections.h"

namespace perdure::gateway {

using Json = nlohmann::ordered_json;

/// What all of a gateway's requests share.
struct Facilities {
  io::Loop& loop;
  Bearers bearers;
  Upstreams upstreams;
  /// The sum of Bearer::bytes.
  std::size_t bytes = 0;
  std::size_t waits = 0;
  std::map<web::Status, std::uint64_t> answers = {};
  /// From the end of a request to its answer, unless it asked to wait.
  metrics::Histogram times = {};
};

/// docs/openapi.json lists the codes.
[[nodiscard]] web::Response refusal(web::Status status, std::string_view code,
                                    std::string_view message);
/// The usual one for that errno value.
[[nodiscard]] web::Response refusal(const Error& error);
/// For an error of Bearers.
[[nodiscard]] web::Response refusal_of_token(const Error& error);

/// One request whose token is good. Whatever it waits for owns it.
class Request {
 public:
  Request(Facilities& facilities, std::shared_ptr<web::Exchange> exchange,
          std::shared_ptr<Bearer> bearer);

  /// Counts memory against its token, until its calls have ended and its answer is sent. EBUSY if
  /// the token or the gateway has too much under way.
  Result<> reserve(std::size_t bytes);

  /// Sets `upstream`, if the token may make that call on the root of `server()`.
  Result<> connect(const calls::Operation& operation);
  /// The same, with no check.
  Result<> connect_unchecked();

  /// The header Idempotency-Key.
  [[nodiscard]] Result<std::string> key() const;
  /// A query's parameter, from 0 to `most`.
  [[nodiscard]] Result<std::int64_t> number(const std::string& name, std::int64_t most,
                                            std::int64_t otherwise = 0) const;
  /// The body, which is an object with no other fields than these, and no objects in it.
  [[nodiscard]] Result<Json> json(std::initializer_list<std::string_view> fields) const;
  [[nodiscard]] const std::string& server() const { return names.front(); }

  void answer(const Json& json);
  /// For a write under a key.
  void answer_created(const Json& json, bool is_repeat);
  void respond(web::Response response);

  Facilities& facilities;
  const std::shared_ptr<web::Exchange> exchange;
  const std::shared_ptr<Bearer> bearer;
  /// The segments of its path that its route leaves open, decoded.
  std::vector<std::string> names;
  std::map<std::string, std::string> query;
  std::string body;
  std::shared_ptr<Upstream> upstream;
  /// When its body had arrived. Unset if it waits.
  std::optional<Instant> began;

 private:
  struct Share;

  std::shared_ptr<Share> share_;
};

using RequestPtr = std::shared_ptr<Request>;

/// Runs `next` if the request's token is still good, and otherwise refuses the request.
void if_still_allowed(const RequestPtr& request, Task next);

/// A callback that passes a value on to `next`, and answers any failure as a refusal.
template <typename Next>
auto or_refuse(RequestPtr request, Next next) {
  return [request = std::move(request), next = std::move(next)](auto result) mutable {
    result ? next(*std::move(result)) : request->respond(refusal(result.error()));
  };
}

}  // namespace perdure::gateway
