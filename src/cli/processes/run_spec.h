#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/file.h"
#include "outside/spec.pb.h"
#include "site/site.h"

namespace perdure::cli {

/// The options of `perdure run` that say what a process is.
struct RunSpecOptions {
  std::vector<std::string> command;
  std::vector<std::string> mounts;
  std::vector<std::string> bundles;
  /// Also upload the files in /tmp and /var/tmp that the command names.
  bool bundles_temporary_files = false;
  std::vector<std::string> grants;
  std::vector<std::string> connections;
  std::optional<std::string> publication;
  std::vector<std::string> environment;
  /// On a personal site, it also gets this command's own variables.
  bool inherits_environment = true;
  std::string working_folder;
  std::uint64_t memory_bytes = std::uint64_t{8} << 30;
  /// 0 for none.
  double lock_term_s = 0;
  std::uint64_t disk_bytes = std::uint64_t{8} << 30;
  static constexpr double default_checkpoint_every_s = 5;
  std::optional<double> checkpoint_every_s;
  outside::Retention retention;
  /// Zero unless it is parallel.
  std::uint32_t cores = 0;
  std::string clock = "suspend";
  std::string restart = "no";
  std::uint32_t restarts_max = 10;
  bool drops_leftovers = false;
};

struct Program {
  Fd file;
  /// PackedBundles::archive, if it has any.
  std::function<Result<int>()> bundles;
  /// Its standard input, if that is stored.
  Fd input;
  /// All but the name.
  outside::Spec spec;
  /// Where the command found it, with its links kept. Empty for a script, which gets no argv[0].
  Path found_at;
};

/// Finds the program as a shell would, and fills in all that does not depend on the site.
Result<Program> prepare_program(const RunSpecOptions& options);

/// Fills in the rest. On a personal site the process stands in for a command run here: it gets
/// this environment, and the current folder mounted at its own path.
Result<> add_surroundings(outside::Spec& spec, const RunSpecOptions& options, bool is_personal);

/// A program such as Python finds its own files through argv[0]. That becomes a whole path if the
/// name as it was typed would lead elsewhere from the working folder and PATH of `around`.
void let_program_find_itself(Program& program, const outside::Spec& around);

/// A program's path has no links, and a bundle's may. If the program lies in one of these bundles,
/// this gives it its path there, so that it finds what was uploaded beside it.
void place_in_bundles(outside::Spec& spec, const std::vector<Path>& folders);

/// Packs the bundles, without the site's own files. Each takes the place of a mount at its path.
Result<> add_bundles(Program& program, const RunSpecOptions& options, const site::Site& site);

/// Only those of --env.
Result<> add_variables(outside::Spec& spec, const RunSpecOptions& options);

}  // namespace perdure::cli
