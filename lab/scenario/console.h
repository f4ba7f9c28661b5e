#pragma once

#include "lab/record/run.h"
#include "lab/rig/command.h"
#include "lab/scenario/layout.h"

namespace perdure::lab {

/// How long a command that has no reason to hang may take.
inline constexpr Duration command_limit = 10min;

/// The site's file, and the commands that concern the whole site. They need none of its machines.
class Console {
 public:
  struct Place {
    std::string host;
    Path folder;
    Path trace_socket;
    bool is_apart = false;
  };

  /// `folder` is the run's. `programs` holds perdure and the workload's program.
  /// With `has_own_perdure`, commands run the copy that `install` makes.
  Console(Path folder, Path programs, bool has_own_perdure = false)
      : folder_(std::move(folder)),
        programs_(std::move(programs)),
        has_own_perdure_(has_own_perdure) {}

  [[nodiscard]] const Path& folder() const { return folder_; }
  [[nodiscard]] const Path& programs() const { return programs_; }
  [[nodiscard]] Path logs() const { return folder_ / "logs"; }
  [[nodiscard]] Path site_file() const { return folder_ / "site.toml"; }
  [[nodiscard]] Path program() const {
    return (has_own_perdure_ ? folder_ : programs_) / "perdure";
  }
  /// Puts a copy of `file` in the place of `program`, as dpkg would. Needs `has_own_perdure`.
  Result<> install(const Path& file) const;
  [[nodiscard]] Command perdure(std::vector<std::string> words) const;

  /// `places` has one for each machine. Those that share a host get different ports.
  Result<> write_site_file(const Layout& layout, const std::vector<Place>& places,
                           const Plan& plan) const;
  /// In place of one that `perdure up` would make.
  Result<> use_key(std::string_view key) const { return replace_file(folder_ / "key", key); }

  Result<> start_planners(const Plan& plan, double spins_per_ms) const;
  /// Returns once every planner runs that release.
  Result<> upgrade_planners(const Plan& plan, double spins_per_ms, int release, int batch) const;
  Result<> tell_planners_to_drain() const;
  Result<> save_journals() const;
  /// Until every server has registered with names.
  Result<> await_servers(Duration limit) const;
  /// For each server that is on one of these machines now: the folder that it serves from.
  [[nodiscard]] Result<std::map<std::string, Path>> serving_folders(
      const std::set<std::string>& machines, std::set<std::string> servers) const;
  /// For any thread. Fails if the site does not answer in time.
  [[nodiscard]] Result<CheckpointSample> sample_checkpoints(int processes, Duration limit) const;
  /// Likewise. It leaves out a replicated server whose shard is not known.
  [[nodiscard]] Result<std::map<std::string, Replicas>> sample_replicas(Duration limit) const;

 private:
  Path folder_;
  Path programs_;
  bool has_own_perdure_;
};

}  // namespace perdure::lab
