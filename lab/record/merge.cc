#include "lab/record/merge.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>

namespace perdure::lab {
namespace {

namespace fs = std::filesystem;

/// In order of name. A folder that is missing has none.
std::set<Path> entries_of(const Path& folder) {
  std::error_code absent;
  return {fs::directory_iterator(folder, absent), fs::directory_iterator()};
}

/// A server's folder links to its log, by a path on its own machine.
void copy_tree(const Path& from, const Path& to) {
  fs::create_directories(to.parent_path());
  fs::copy(from, to, fs::copy_options::recursive | fs::copy_options::skip_symlinks);
}

Result<> add_fault(const FaultRecord& fault, Run& run) {
  if (fault.start != carried_over) {
    run.faults.push_back(fault);
    return {};
  }
  bool found = false;
  for (FaultRecord& earlier : run.faults) {
    if (earlier.machines != fault.machines || earlier.end != never) continue;
    if (earlier.kind != fault.kind) continue;
    earlier.end = fault.end;
    found = true;
  }
  if (found) return {};
  return fail(ENOENT, "the record of {} from before a power cut is missing", fault.machines.at(0));
}

Run without_events(Run run) {
  run.faults.clear();
  run.launches.clear();
  run.checkpoints.clear();
  run.footprints.clear();
  run.caveats.clear();
  return run;
}

Result<> add_sitting(const Run& sitting, Run& run) {
  if (sitting.seed != run.seed || sitting.load.from != run.load.from ||
      sitting.load.until != run.load.until) {
    return fail(EINVAL, "these folders are from different runs");
  }
  for (const FaultRecord& fault : sitting.faults) TRY(add_fault(fault, run));
  std::ranges::copy(sitting.launches, std::back_inserter(run.launches));
  std::ranges::copy(sitting.checkpoints, std::back_inserter(run.checkpoints));
  std::ranges::copy(sitting.footprints, std::back_inserter(run.footprints));
  std::ranges::copy(sitting.caveats, std::back_inserter(run.caveats));
  run.clock_error = std::max(run.clock_error, sitting.clock_error);
  return {};
}

void copy_data(const Path& member, const Path& folder) {
  for (const Path& server : entries_of(member / "servers")) {
    const std::string name = server.filename();
    for (int disk = 0; fs::exists(server_copy(member, name, disk)); ++disk) {
      copy_tree(server_copy(member, name, disk), next_server_copy(folder, name));
    }
  }
  if (!fs::exists(journals_index(member))) return;
  copy_tree(journals_index(member), journals_index(folder));
  copy_tree(journals_folder(member), journals_folder(folder));
}

}  // namespace

Result<> sync_record(const Path& member) {
  for (const auto& entry : fs::recursive_directory_iterator(member)) {
    if (!entry.is_regular_file() && !entry.is_directory()) continue;
    const Fd file = TRY(open_file(entry.path(), O_RDONLY));
    if (::fsync(file.get()) != 0) return fail_errno("cannot sync {}", entry.path().string());
  }
  return sync_folder(member);
}

Result<> merge_records(std::span<const Path> members, const Path& folder) {
  // By when they began, and with the machine's folder.
  std::multimap<Path, Path> sittings;
  for (const Path& member : members) {
    const std::set<Path> own = entries_of(member / "sittings");
    if (own.empty()) return fail(ENOENT, "{} is not the --out of `join`", member.string());
    for (const Path& sitting : own) sittings.emplace(sitting.filename(), member);
  }

  std::optional<Run> run;
  std::set<Path> copied;
  int traces = 0;
  for (const auto& [began, member] : sittings) {
    const Path sitting = member / "sittings" / began;
    const Run own = TRY(load_run(sitting));
    if (!run) run = without_events(own);
    TRY(add_sitting(own, *run));
    for (const Path& trace : entries_of(trace_folder(sitting))) {
      copy_tree(trace, trace_folder(folder) / fmt::format("{}.bin", traces++));
    }
    if (copied.insert(member).second) copy_data(member, folder);
  }
  if (!run) return fail(EINVAL, "there is no record to merge");
  return save_run(folder, *run);
}

}  // namespace perdure::lab
