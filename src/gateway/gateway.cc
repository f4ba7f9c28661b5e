#include "gateway/gateway.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "gateway/routes.h"
#include "web/tls.h"

namespace perdure::gateway {
namespace {

constexpr rlim_t connections_max = 32'000;
/// For its own links and files.
constexpr rlim_t spare_descriptors = 1000;
/// So that a crowd of newcomers holds up no answer for long.
constexpr int accepts_per_turn_max = 64;

std::size_t room_for_connections() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  const rlim_t room = files.rlim_cur - std::min(spare_descriptors, files.rlim_cur / 2);
  if (room >= connections_max) return connections_max;
  spdlog::warn("the limit on open files leaves room for only {} connections", room);
  return room;
}

class HttpGateway final : public Gateway {
 public:
  HttpGateway(net::Loop& loop, calls::Client& client, Nodes nodes, Fd listener, Options options)
      : options_(std::move(options)),
        facilities_{loop, {loop, nodes}, {loop, client, "(" + options_.name + ")"}},
        connections_(loop, {.connections_max = room_for_connections(),
                            .on_request = std::bind_front(serve, std::ref(facilities_)),
                            .refusal = std::bind_front(&HttpGateway::refuse, this)}),
        listener_(std::move(listener)),
        listening_(loop.watch(listener_.get(), [this] { accept(); })) {}

  Result<> read_certificate() {
    if (options_.certificate.empty()) return {};
    renewal_ = facilities_.loop.after(1s, [this] {
      const Result<> read = read_certificate();
      if (!std::exchange(has_warned_, !read) && !read) {
        spdlog::warn("{}; the one before stays in use", read.error().message);
      }
    });
    std::error_code ignored;
    const std::pair times{last_write_time(options_.certificate, ignored),
                          last_write_time(options_.private_key, ignored)};
    if (file_times_ == times) return {};
    certificate_ = TRY(web::Certificate::read(options_.certificate, options_.private_key));
    file_times_ = times;
    return {};
  }

  void report(metrics::Page& page) const override {
    std::vector<std::pair<std::string, double>> answers;
    answers.reserve(facilities_.answers.size());
    for (const auto& [status, count] : facilities_.answers) {
      answers.emplace_back(std::to_string(std::to_underlying(status)), count);
    }
    page.counters("perdure_gateway_answers_total", "Answers, by their HTTP status.", "status",
                  answers);
    page.histogram("perdure_gateway_call_seconds",
                   "From the end of a request to its answer, unless it asked to wait.",
                   facilities_.times);
    page.gauge("perdure_gateway_connections", "Clients' open connections.", connections_.size());
    page.gauge("perdure_gateway_waits", "Requests that wait for a job.", facilities_.waits);
    page.gauge("perdure_gateway_tokens_age_seconds", "Since it last read the site's tokens.",
               in_seconds(facilities_.bearers.age()));
  }

 private:
  void accept() {
    for (int count = 0; count < accepts_per_turn_max; ++count) {
      Fd socket{::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
      if (!socket) return;
      connections_.adopt(std::move(socket), certificate_ ? &*certificate_ : nullptr);
    }
  }

  web::Response refuse(web::Status status, std::string_view reason) {
    ++facilities_.answers[status];
    return refusal(status, status == web::Status::bad_request ? "bad_request" : "too_large",
                   reason);
  }

  Options options_;
  std::optional<web::Certificate> certificate_;
  /// Of the files that it was read from.
  std::optional<std::pair<std::filesystem::file_time_type, std::filesystem::file_time_type>>
      file_times_;
  bool has_warned_ = false;
  Hold renewal_;
  Facilities facilities_;
  web::Connections connections_;
  Fd listener_;
  Hold listening_;
};

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::open(net::Loop& loop, calls::Client& client, Nodes nodes,
                                               Fd listener, Options options) {
  auto gateway =
      std::make_unique<HttpGateway>(loop, client, nodes, std::move(listener), std::move(options));
  TRY(gateway->read_certificate());
  return gateway;
}

}  // namespace perdure::gateway
