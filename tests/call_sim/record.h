#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "calls/protocol.h"
#include "kit/audit.h"

/// Production shards, processes and lives, call clients, servers and name replicas, together under
/// the simulator. Only the kernel with its program, the shard's log and etcd are models.
namespace perdure::call_sim {

inline constexpr Duration lease_term = 600ms;
inline constexpr Duration call_timeout = 300ms;
inline constexpr std::int64_t opening_cents = 1'000'000;
/// Clocks step by a multiple of this, so that an audit row still shows its real time.
inline constexpr Duration clock_step = 1h;

bool same(const auto& message, const auto& other) {
  return message.SerializeAsString() == other.SerializeAsString();
}

/// One call, as a program knows it.
struct Issued {
  /// Names the process, the call, and every input before it.
  std::string tag;
  HandleId handle;
  /// The one that opened the handle.
  std::string volume;
  std::uint32_t code = 0;
  Duration at{};
  std::uint64_t lease_token = 0;
  std::optional<calls::Outcome> outcome;
  /// Its process ended without the outcome.
  bool is_abandoned = false;

  [[nodiscard]] bool is_write() const { return (code & PERDURE_OP_READ_BIT) == 0; }
  [[nodiscard]] bool may_wait() const { return (code & PERDURE_OP_WAIT_BIT) != 0; }
};

/// The audit rows that a server wrote under one volume ID.
struct Volume {
  kit::Digest id;
  std::vector<kit::AuditRow> rows;
  bool is_destroyed = false;
};

/// A renewal that has reached a server, or a notice of one. The times are wall times.
struct RenewalWord {
  ProcessId process;
  HandleId handle;
  std::uint64_t sequence = 0;
  bool is_notice = false;
  Duration made_at{};
  Duration heard_at{};
  /// The server forgets a call that it has not run when the call's link ends.
  std::shared_ptr<const std::optional<Duration>> link_ended_at;
};

/// What has passed the port of one incarnation of a server, with the wall times.
struct Traffic {
  /// By token, in the order of their arrival.
  std::multimap<std::uint64_t, RenewalWord> renewals;
  /// By position, of the first message that told of it.
  std::map<std::uint64_t, Duration> departures;
  /// It runs further batches while its replies wait for its shard.
  bool holds_replies = false;
};

/// How often each fault and rare path was reached.
using Counts = std::map<std::string, std::uint64_t>;

/// What one seed has seen. No fault touches it.
struct Record {
  /// By tag, the first outcome of each write that any life got.
  std::map<std::string, calls::Outcome> first_outcomes;
  /// How many of those are transfers that succeeded.
  std::int64_t cents_paid = 0;
  /// How many calls have ended, in any life.
  std::uint64_t answers = 0;
  /// By process, the most of its journal that any life was told is durable.
  std::map<std::size_t, std::string> journals;
  std::vector<Volume> volumes;
  /// By its nonce, the wall time at which an incarnation of a server heard that it was admitted.
  std::map<std::uint64_t, Duration> admissions;
  /// By that nonce too.
  std::map<std::uint64_t, Traffic> traffic;
  std::vector<std::string> violations;
  Counts counts;

  void acknowledge(std::size_t process, std::string_view journal);

  template <typename... Args>
  void violation(fmt::format_string<Args...> format, Args&&... args) {
    violations.push_back(fmt::format(format, std::forward<Args>(args)...));
  }
};

/// Holds every volume's rows against the calls that the processes' last lives made.
void check_history(const std::vector<std::vector<Issued>>& histories, Record& record);

}  // namespace perdure::call_sim
