#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "process/history/history.h"
#include "process/life/facilities.h"

namespace perdure::process {

/// Renews a live process's standing leases, such as those behind its file locks, and so knows how
/// long each is sure to last. The program is not woken and nothing is logged, unless its file locks
/// turn out lost.
class LockKeeper {
 public:
  LockKeeper(Facilities& facilities, const History& history)
      : facilities_(facilities), history_(history) {}

  /// For how long a renewal of file locks is relied on. No write under them has a later deadline.
  [[nodiscard]] static Duration sure_time(const outside::Spec& spec);

  /// Takes the servers on which it holds file locks now, each with the token of those.
  void follow(const std::map<std::string, std::uint64_t>& tokens);
  /// That server has just granted it one.
  void on_locked(const std::string& server);
  /// That server has refused a call for some lease, so its locks are not fresh until a new renewal.
  void doubt(const std::string& server);
  /// Renews a lease that is not for file locks, until its server says that it has ended.
  void keep(const std::string& server, Duration term);
  /// Call it a few times a second. False if there is nothing to renew.
  bool tick();

  /// Before this instant no other process can have the locks that were granted under `token`.
  /// ENOLCK if they are lost. EAGAIN if that takes a renewal to tell, which `on_news` follows.
  Result<Instant> sure_until(const std::string& server, std::uint64_t token);
  void set_on_news(std::function<void()> on_news) { on_news_ = std::move(on_news); }
  /// For a token that `follow` was given, and that its server no longer knows.
  using OnLost = std::function<void(const std::string& server, std::uint64_t token)>;
  void set_on_lost(OnLost on_lost) { on_lost_ = std::move(on_lost); }
  /// A renewal has shown that the lease has this token, and nothing since puts that in doubt: its
  /// server has not started again or refused a call, and any term has not run low.
  [[nodiscard]] bool is_fresh(const std::string& server, std::uint64_t token) const;

 private:
  struct Lease {
    Duration term{};
    bool has_locks = false;
    /// The token of those: now, and when the renewal in flight was sent. 0 if it is not known.
    std::uint64_t held = 0;
    std::uint64_t held_when_sent = 0;
    /// The first renewal that was sent after the latest `keep`, if that still holds.
    std::optional<CallId> kept_from;
    /// The first renewal that is sent after the latest `doubt`, until that is answered.
    std::optional<CallId> doubted_until;
    Instant due{};
    /// A renewal waits for the quorum, or is in flight as `call` since `sent_at`.
    bool is_renewing = false;
    CallId call;
    Instant sent_at{};
    /// These three are from the latest renewal. The token is 0 if there was no lease.
    std::uint64_t token = 0;
    Instant sure_until{};
    Instant answered_at{};
    /// The highest token that is known to have been granted: now, when the renewal in flight was
    /// sent, and when the latest answered one was. A renewal says nothing of a later grant.
    std::uint64_t granted = 0;
    std::uint64_t granted_when_sent = 0;
    std::uint64_t judged = 0;
  };

  Lease& lease_on(const std::string& server);
  /// The lease has this token, and half of its term left at least.
  [[nodiscard]] bool is_recent(const Lease& lease, std::uint64_t token) const;
  /// Since the latest renewal its server has refused a call, or may have started again. A start or
  /// a rebind can take a lock that has not lapsed.
  [[nodiscard]] bool is_in_doubt(const std::string& server, const Lease& lease) const;
  void renew_if_due(const std::string& server, Lease& lease);
  void renew(const std::string& server, Lease& lease);
  void send_renewal(const std::string& server, Lease& lease);
  void on_renewed(CallId id, const calls::Outcome& outcome);

  Facilities& facilities_;
  const History& history_;
  /// Null until the first renewal.
  std::unique_ptr<calls::Session> session_;
  /// By server. None is ever erased.
  std::map<std::string, Lease> leases_;
  CallId last_call_;
  std::function<void()> on_news_;
  OnLost on_lost_;
  Lifetime lifetime_;
};

}  // namespace perdure::process
