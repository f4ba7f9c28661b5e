#pragma once

#include <functional>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "io/timer.h"
#include "kit/core/renewal.h"
#include "names/names.pb.h"

namespace perdure::kit {

/// A server whose disk or shard stalls cannot save its running time, so a crash would give that
/// time back to every lease. It therefore leaves word with the name service, for its successor: how
/// long it has run, and which renewals have waited meanwhile. This is that word, in running time.
struct Testament {
  struct Awaited {
    /// Its two instants are not used.
    Renewal renewal;
    Duration made{};
    Duration heard{};
  };

  /// Nothing if it is malformed.
  [[nodiscard]] static std::optional<Testament> of(const names::Testament& left);

  Duration running{};
  /// Oldest first.
  std::vector<Awaited> renewals;
};

/// Makes a server's Testament twice a second, while it has leases and their time goes unsaved. It
/// is used on the loop, and needs nothing of the Engine, which may be the one that hangs.
class Testator {
 public:
  struct Events {
    /// As in ServerOptions.
    std::function<Duration()> time_frozen;
    /// The last record that the server's shard has committed, or 0 if it is pinned.
    std::function<std::uint64_t()> committed;
    std::function<void(names::Testament)> leave;
  };
  /// Running time, as a batch has read it.
  struct Reading {
    Instant at;
    Duration running{};
    /// How much of `time_frozen` that allows for.
    Duration frozen{};
    /// The running time that has been saved, or will be once the batch is committed.
    Duration saved{};
  };

  Testator(io::Loop& loop, Events events) : loop_(loop), events_(std::move(events)) {}

  void on_notice(const Renewal& renewal);
  /// There is no reading while no lease is held. `record` is the batch's last, or 0 if pinned.
  void on_batch(const std::optional<Reading>& reading, std::uint64_t record);

 private:
  struct Save {
    Reading reading;
    std::uint64_t record = 0;
  };

  void follow_commits();
  void look();
  void leave();

  io::Loop& loop_;
  Events events_;
  std::optional<Reading> latest_;
  /// One that awaits its commit. Later ones are passed over meanwhile.
  std::optional<Save> pending_;
  /// The running time that is known to outlast a crash.
  Duration durable_{};
  /// The renewals whose wait may not be in what is saved, by their IDs and ballots.
  std::map<std::tuple<Holder, std::uint64_t, Ballot>, Renewal> noticed_;
  /// Of the testament that is about to be left.
  Instant looked_at_;
  io::Timer look_{loop_, [this] { look(); }};
  io::Timer leave_{loop_, [this] { leave(); }};
};

}  // namespace perdure::kit
