#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/processes/fleet.h"
#include "cli/processes/run_spec.h"

namespace perdure::cli {

/// Upgrades processes a few at a time, and asks no more of them once one has failed.
///
/// It keeps nothing that the nodes do not: another Rollout of the same program carries on from
/// wherever this one is interrupted.
class Rollout {
 public:
  struct Pace {
    /// The most processes that are waited for or watched at once.
    std::size_t batch = 10;
    Duration watch{};
    /// For each process to reach an upgrade point.
    std::optional<Duration> timeout;
    /// It skips no process for having this program already.
    bool even_if_same = false;
    bool drops_leftovers = false;
  };

  struct Tally {
    std::size_t upgraded = 0;
    std::size_t had_it = 0;
    std::size_t exited = 0;
    /// Paused or parked.
    std::size_t stopped = 0;
    std::size_t failed = 0;
    /// Never asked, or withdrawn, because of a failure.
    std::size_t left = 0;
  };

  /// By name, in place of the program's. A script is found through each one's own mounts.
  using Circumstances = std::map<std::string, outside::Circumstances>;

  Rollout(Fleet& fleet, const Program& program, Circumstances circumstances, Pace pace,
          const std::vector<std::string>& names);

  /// Says on standard error what goes wrong with each process.
  Result<Tally> run();

 private:
  struct Turn {
    std::string successor;
    Instant asked_at;
    bool is_asked = true;
    bool is_withdrawn = false;
    /// Its new program was running already when this command asked.
    bool is_earlier_watch = false;
    /// As last seen while it was asked.
    std::string wait_at_point{};
    /// The process's, when it was asked.
    std::uint64_t restarts = 0;
  };

  [[nodiscard]] remote::Request request_to_upgrade(const std::string& name) const;
  /// A script may have changed unseen, so this is all that tells a repeat with --skip-same which
  /// processes have yet to load it.
  void announce();
  Result<> ask_more();
  void begin_turn(const remote::Reply& reply, const std::string& successor);
  Result<> look_again();
  [[nodiscard]] bool is_late(const Turn& turn) const;
  /// True if that ends the process's turn.
  bool judge(const remote::ProcessInfo& process, Turn& turn);
  /// Of the old program, once its upgrade is done.
  /// Of the upgrades whose command was interrupted.
  void see_to_earlier_leftovers();
  void see_to_leftovers(const remote::ProcessInfo& process);
  void judge_failure(const remote::ProcessInfo& process, const Turn& turn);
  void judge_without_turn(const remote::ProcessInfo& process);
  void complain(const remote::ProcessInfo& process, std::string_view what);
  void show_progress();

  Fleet& fleet_;
  const Program& program_;
  Circumstances circumstances_;
  Pace pace_;
  std::size_t total_;
  std::deque<std::string> waiting_;
  /// Those of them that have passed an earlier command's watch.
  std::set<std::string> asked_again_;
  std::map<std::string, Turn> turns_;
  Tally tally_;
  Progress progress_;
  /// When it next says whom it waits for, unless a turn ends first.
  Instant explain_at_;
};

}  // namespace perdure::cli
