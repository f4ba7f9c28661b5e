#include "gateway/request.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace perdure::gateway {
namespace {

using web::Status;

constexpr std::size_t key_bytes_max = 128;
constexpr std::size_t requests_per_token_max = 12'000;
constexpr std::size_t bytes_per_token_max = 128 << 20;
constexpr std::size_t bytes_max = 1 << 30;
/// The parser's account of a mistake takes 8 bytes, and a call of snprintf, for each of them.
constexpr std::ptrdiff_t tabs_and_line_ends_max = 16'000;

std::string text_of(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace

web::Response refusal(Status status, std::string_view code, std::string_view message) {
  web::Response response{status, text_of({{"error", code}, {"message", message}}),
                         "application/json"};
  if (status == Status::unauthorized) response.headers.emplace_back("WWW-Authenticate", "Bearer");
  if (status == Status::too_many_requests || status == Status::unavailable) {
    response.headers.emplace_back("Retry-After", "1");
  }
  return response;
}

web::Response refusal(const Error& error) {
  const auto as = [&](Status status, std::string_view code) {
    return refusal(status, code, error.message);
  };
  switch (error.code) {
    case EINVAL:
    case ENAMETOOLONG:
      return as(Status::bad_request, "bad_request");
    case EACCES:
    case EPERM:
      return as(Status::forbidden, "forbidden");
    case ENOENT:
    case ENOTDIR:
      return as(Status::not_found, "not_found");
    case EMSGSIZE:
      return as(Status::too_large, "too_large");
    case EEXIST:
      return as(Status::unprocessable, "key_reused");
    case EBUSY:
      return as(Status::too_many_requests, "too_many_requests");
    case EDQUOT:
      return as(Status::insufficient_storage, "keys_full");
    default:
      return as(Status::unavailable, "unavailable");
  }
}

web::Response refusal_of_token(const Error& error) {
  return error.code == EACCES ? refusal(Status::unauthorized, "unauthorized", error.message)
                              : refusal(error);
}

struct Request::Share {
  Share(Facilities& facilities, std::shared_ptr<Bearer> owner)
      : facilities(facilities), bearer(std::move(owner)) {
    ++bearer->requests;
  }
  ~Share() {
    --bearer->requests;
    bearer->bytes -= bytes;
    facilities.bytes -= bytes;
  }

  Facilities& facilities;
  std::shared_ptr<Bearer> bearer;
  std::size_t bytes = 0;
};

Request::Request(Facilities& facilities, std::shared_ptr<web::Exchange> exchange,
                 std::shared_ptr<Bearer> bearer)
    : facilities(facilities),
      exchange(std::move(exchange)),
      bearer(std::move(bearer)),
      share_(std::make_shared<Share>(facilities, this->bearer)) {}

Result<> Request::reserve(std::size_t bytes) {
  if (bearer->requests > requests_per_token_max || bearer->bytes + bytes > bytes_per_token_max) {
    return fail(EBUSY, "a token has at most {} requests and {} MiB under way at one gateway",
                requests_per_token_max, bytes_per_token_max >> 20);
  }
  if (facilities.bytes + bytes > bytes_max) {
    return fail(EBUSY, "a gateway has at most {} MiB under way", bytes_max >> 20);
  }
  for (std::size_t* count : {&share_->bytes, &bearer->bytes, &facilities.bytes}) *count += bytes;
  return {};
}

Result<> Request::connect(const calls::Operation& operation) {
  const outside::Grants& grants = bearer->grants;
  if (grants.check_attach(server()) && grants.check_call(server(), operation)) {
    return connect_unchecked();
  }
  return fail(EACCES, "the token '{}' has no grant for that", bearer->token.name());
}

Result<> Request::connect_unchecked() {
  upstream = TRY(
      facilities.upstreams.find(server(), exchange->method == "GET" ? Lane::reads : Lane::writes));
  return {};
}

// The draft standard puts it in quotes, and most clients do not.
Result<std::string> Request::key() const {
  std::string key = exchange->header("Idempotency-Key");
  if (key.size() >= 2 && key.front() == '"' && key.back() == '"')
    key = key.substr(1, key.size() - 2);
  const auto is_plain = [](char one) { return one > ' ' && one <= '~' && one != '"'; };
  if (!key.empty() && key.size() <= key_bytes_max && std::ranges::all_of(key, is_plain)) return key;
  return fail(EINVAL,
              "give one Idempotency-Key header, of 1 to {} ASCII characters with no space or quote",
              key_bytes_max);
}

Result<std::int64_t> Request::number(const std::string& name, std::int64_t most,
                                     std::int64_t otherwise) const {
  const auto found = query.find(name);
  if (found == query.end()) return otherwise;
  const std::string& text = found->second;
  std::int64_t value = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc{} && rest == text.data() + text.size() && value >= 0 && value <= most) {
    return value;
  }
  return fail(EINVAL, "'{}' must be a whole number from 0 to {}", name, most);
}

Result<Json> Request::json(std::initializer_list<std::string_view> fields) const {
  if (std::ranges::count_if(body, [](unsigned char one) { return one < ' '; }) >
      tabs_and_line_ends_max) {
    return fail(EMSGSIZE, "JSON holds at most {} tabs and line ends here", tabs_and_line_ends_max);
  }
  // The parser would stop there.
  if (body.contains('\0')) return fail(EINVAL, "the body is not JSON, as it has a zero byte");
  std::vector<std::string> seen;
  std::size_t items = 0;
  // Each of these checks also bounds what the parser builds.
  const auto check = [&](int depth, Json::parse_event_t event, Json& parsed) {
    using enum Json::parse_event_t;
    if ((event == object_start && depth > 0) || (event == array_start && depth != 1) ||
        (event == value && depth == 0)) {
      throw std::invalid_argument("it must be one object, with nothing nested but a list");
    }
    if (event == value && depth > 1 && ++items > PERDURE_BATCH_MAX) {
      throw std::length_error(fmt::format("a list holds at most {} items", +PERDURE_BATCH_MAX));
    }
    if (event != key) return true;
    const std::string name = parsed;
    if (std::ranges::count(fields, name) == 0 || std::ranges::count(seen, name) > 0) {
      throw std::invalid_argument(
          fmt::format("its fields are {}, once each", fmt::join(fields, ", ")));
    }
    seen.push_back(name);
    return true;
  };
  try {
    return Json::parse(body, check);
  } catch (const std::length_error& error) {
    return fail(EMSGSIZE, "{}", error.what());
  } catch (const std::exception& error) {
    return fail(EINVAL, "the body is not the JSON that is wanted: {:.200}", error.what());
  }
}

void Request::answer(const Json& json) {
  web::Response response{Status::ok, text_of(json), "application/json"};
  const Result<> fits = reserve(response.body.size());
  respond(fits ? std::move(response) : refusal(fits.error()));
}

void Request::answer_created(const Json& json, bool is_repeat) {
  respond({Status::created,
           text_of(json),
           "application/json",
           {{"Idempotent-Replayed", is_repeat ? "true" : "false"}}});
}

void Request::respond(web::Response response) {
  if (began) {
    const Duration taken = facilities.loop.now() - *began;
    facilities.times.observe(taken);
    response.headers.emplace_back("Server-Timing",
                                  fmt::format("call;dur={:.3f}", in_seconds(taken) * 1000));
  }
  ++facilities.answers[response.status];
  exchange->respond(std::move(response), share_);
}

void if_still_allowed(const RequestPtr& request, Task next) {
  request->facilities.bearers.find_again(
      *request->bearer, [request, next = std::move(next)](const auto& bearer) mutable {
        bearer ? next() : request->respond(refusal_of_token(bearer.error()));
      });
}

}  // namespace perdure::gateway
