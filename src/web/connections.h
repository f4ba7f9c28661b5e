#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "net/loop.h"

namespace perdure::web {

class Certificate;
class Session;

enum class Status : std::uint16_t {
  ok = 200,
  created = 201,
  bad_request = 400,
  unauthorized = 401,
  forbidden = 403,
  not_found = 404,
  method_not_allowed = 405,
  conflict = 409,
  too_large = 413,
  unprocessable = 422,
  too_many_requests = 429,
  header_too_large = 431,
  unavailable = 503,
  insufficient_storage = 507,
};

struct Response {
  Status status = Status::ok;
  std::string body;
  std::string_view type = "text/plain; charset=utf-8";
  std::vector<std::pair<std::string_view, std::string>> headers = {};
};

/// One request, from the end of its header to its answer. Dropping it unanswered closes the
/// connection. Once it is answered, or the connection has gone, its functions do nothing.
class Exchange {
 public:
  /// Several lines of one name are joined by commas. Empty if there is none, or only a trailer.
  [[nodiscard]] std::string header(std::string_view name) const;
  /// It does not call `done` if the body is malformed or too large, or never ends. `on_chunks` is
  /// told each time by how much a chunked body has grown, and may answer the request.
  void read_body(std::size_t bytes_max, std::move_only_function<void(std::string)> done,
                 std::function<void(std::size_t)> on_chunks = nullptr);
  /// The connection ends after it if the body was not read. `kept` lasts until all is sent.
  void respond(Response response, std::shared_ptr<void> kept = nullptr);
  /// Runs `task` if the caller stops sending before the answer. Most such callers have gone.
  void on_hang_up(Task task);

  std::string method;
  std::string target;
  /// This machine's address, as the caller knew it.
  std::string dialled;
  /// Unknown for a chunked body.
  std::optional<std::uint64_t> body_bytes;

 private:
  friend class Session;

  std::shared_ptr<Session> session_;
};

/// Speaks HTTP/1.1 on the loop, with one request at a time on each connection. A header holds 8
/// KiB. A connection may be idle for 90 s, and then has as long for a request and its answer.
class Connections {
 public:
  struct Options {
    /// Past this, the longest idle gives way to a new one, or else the one with the oldest request.
    std::size_t connections_max = 0;
    std::function<void(std::shared_ptr<Exchange>)> on_request;
    /// The answer to what cannot be read. Without this, it hangs up.
    std::function<Response(Status, std::string_view reason)> refusal = nullptr;
  };

  Connections(net::Loop& loop, Options options) : loop_(loop), options_(std::move(options)) {}
  Connections(const Connections&) = delete;
  Connections& operator=(const Connections&) = delete;
  ~Connections();

  /// Takes an accepted, non-blocking socket. With no certificate, it is not encrypted.
  void adopt(Fd socket, const Certificate* certificate = nullptr);
  [[nodiscard]] std::size_t size() const { return idle_.size() + busy_.size(); }

 private:
  friend class Session;

  void close_oldest();

  net::Loop& loop_;
  Options options_;
  std::list<Session*> idle_;
  std::list<Session*> busy_;
};

}  // namespace perdure::web
