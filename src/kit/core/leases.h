#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "kit/core/renewal.h"
#include "kit/core/testament.h"
#include "kit/core/timeline.h"

namespace perdure::kit {

/// The replies that depend on that position, and on earlier ones, had left by then.
struct Departure {
  std::uint64_t position = 0;
  Instant at;
};

/// The leases in force, in memory and in the back end alike. Terms run on Timeline's running time.
class Leases {
 public:
  static constexpr std::size_t name_bytes_max = 1024;
  static constexpr Duration term_max = 24h;
  static constexpr std::size_t count_max = 1'000'000;

  Leases(Backend& backend, Timeline& timeline);

  /// Reads them again from the back end, after a roll-back.
  void load();

  /// These three change nothing when they fail.
  Result<Outcome> acquire(const Call& call);
  Result<Outcome> renew(const Call& call);
  Result<Outcome> release(const Call& call);

  /// Standing leases, as Context describes them. Each belongs to its process's handle 0.
  Result<std::uint64_t> stand(ProcessId process, Duration term);
  /// The new term begins after `grace`. Gives its token, or 0 if the process has none.
  std::uint64_t renew_standing(ProcessId process, Duration grace);
  [[nodiscard]] bool is_standing(ProcessId process) const;
  void revoke(ProcessId process);
  /// From now on, the process's standing lease does not lapse.
  void drop_term(ProcessId process);
  /// Adds to the terms of those that have not lapsed.
  void extend_standing(const std::function<Duration(Duration term)>& extra_for);

  /// From now on, a renewed term begins when the reply leaves. So `on_departures` must be called.
  void await_departures() { awaits_departures_ = true; }
  /// They are in order.
  void on_departures(std::span<const Departure> departures);

  /// A renewal that its holder made in time is not late, however long it waits to run. So its lease
  /// lasts for a term from `heard`, which like `made` is a running time. Give the oldest first.
  void await(const Renewal& renewal, Duration made, Duration heard);

  /// Takes the time that the last incarnation could not save off the terms that it left running.
  /// Standing leases keep it, as they do any stall's.
  void charge(const Testament& testament, const std::function<bool(const Renewal&)>& may_run);

  /// Ends those whose terms are over. Call it at the start of each batch: nothing else ends a lease
  /// for its time. True if a standing lease has lapsed.
  bool expire();
  /// Whether any lease is held that a program renews itself.
  [[nodiscard]] bool has_ordinary() const { return ordinary_ > 0; }
  [[nodiscard]] bool is_held(std::uint64_t token) const { return leases_.contains(token); }
  [[nodiscard]] std::optional<Duration> next_expiry() const;
  void list(ProcessId process, calls::Holdings& holdings) const;

  void drop_handle(const Holder& holder) { drop_between(holder, holder); }
  void drop_process(ProcessId process);
  void drop_all();

 private:
  using Token = std::uint64_t;

  Result<Token> grant(Lease lease);
  void start_term(Token token, Duration grace = {});
  [[nodiscard]] std::optional<Token> standing_token(ProcessId process) const;
  Result<Token> own_token(const Call& call) const;
  void drop_between(const Holder& first, const Holder& last);
  void end(Token token, std::string_view why);
  void remember(Lease lease);
  Lease forget(Token token);

  Backend& backend_;
  Timeline& timeline_;
  std::map<Token, Lease> leases_;
  std::set<std::pair<std::uint64_t, std::string>> names_;
  /// Without those that have lapsed, or that have no term.
  std::set<std::pair<Duration, Token>> by_expiry_;
  std::set<std::pair<Holder, Token>> by_holder_;
  std::size_t ordinary_ = 0;
  /// The ordinary ones that are as the last incarnation saved them, until `charge`.
  std::set<Token> inherited_;
  bool awaits_departures_ = false;
  /// By lease, if the reply to its last renewal has yet to leave: the position that takes it along.
  std::map<Token, std::uint64_t> unanswered_;
  /// By lease, if a renewal is awaited: when it ends without that. This is saved only if the wait
  /// is long or the term runs out, so the usual renewal costs one write.
  std::map<Token, Duration> spared_until_;
};

}  // namespace perdure::kit
