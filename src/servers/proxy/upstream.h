#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/lifetime.h"
#include "servers/proxy/backend.h"
#include "servers/proxy/notes.pb.h"
#include "servers/proxy/outage_watch.h"

namespace perdure::servers::proxy {

/// What all of a proxy's sessions share. Any thread may call it.
class Upstream {
 public:
  /// `url` is asked before each connection, so that PostgreSQL can move.
  Upstream(const kit::postgres::Library& pq, std::function<Result<std::string>()> url,
           std::function<std::string()> site)
      : site(std::move(site)), pq_(pq), url_(std::move(url)) {}

  /// Waits for as long as PostgreSQL is away. ENOKEY if it asks a new session for a password, and
  /// that has none.
  Result<std::unique_ptr<Backend>> connect(const Login& login, Mailbox& mailbox);
  /// One try. EAGAIN if PostgreSQL is away.
  Result<std::unique_ptr<Backend>> try_to_connect(const Login& login, Mailbox& mailbox);

  /// Logs why a session waits, and counts it while the result lasts.
  [[nodiscard]] Hold note_wait(const Mailbox& session, const std::string& why, Duration waited);
  [[nodiscard]] OutageWatch& outages() const { return outages_; }

  /// While the result lasts, a CancelRequest with this key goes to that session.
  [[nodiscard]] Hold enrol(const std::string& cancel_key, Mailbox& mailbox);
  void cancel(const std::string& cancel_key);

  /// The site's ID, as one word. A site that is restored from a backup has another. It is empty
  /// if that is not known, as before a new site's founding.
  const std::function<std::string()> site;
  std::atomic<std::uint64_t> rebuilds = 0;
  std::atomic<std::uint64_t> lost_transactions = 0;

 private:
  [[nodiscard]] bool ping() const;
  void complain(const std::string& why);

  const kit::postgres::Library& pq_;
  std::function<Result<std::string>()> url_;
  /// Only on some systems can PostgreSQL do so.
  std::atomic<bool> can_watch_clients_ = true;
  std::mutex mutex_;
  std::multimap<std::string, Mailbox*> by_cancel_key_;
  std::string complaint_;
  /// Last, since its thread uses the rest.
  mutable OutageWatch outages_{[this] { return ping(); }};
};

/// The StartupMessage's names and values.
[[nodiscard]] std::map<std::string, std::string> parameters_of(const Login& login);

}  // namespace perdure::servers::proxy
