// doctor: can this machine run Perdure?

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "guest/host/host_check.h"

namespace perdure::cli {
namespace {

constexpr std::uint64_t free_bytes_min = 256 << 20;
constexpr rlim_t open_files_min = 4096;

struct Finding {
  std::string check;
  /// Empty if all is well. Otherwise what is wrong, and the way out.
  std::string remedy;
  /// Otherwise it only limits what a site can do.
  bool required = true;

  [[nodiscard]] bool fails() const { return required && !remedy.empty(); }
};

Result<> try_syncing(const Path& folder) {
  const Path probe = folder / (".perdure-doctor-" + to_hex(random_bytes(4)));
  const Hold tidy([&] { ::unlink(probe.c_str()); });
  return replace_file(probe, "probe");
}

/// Looks at the nearest folder that exists, and makes none.
void check_disk(Path folder, std::vector<Finding>& findings) {
  struct statfs disk{};
  while (::statfs(folder.c_str(), &disk) != 0 && folder.has_relative_path()) {
    folder = folder.parent_path();
  }
  const std::string way_out = "; choose another folder with --dir";
  const auto synced = try_syncing(folder);
  const bool is_roomy = disk.f_bavail * disk.f_bsize >= free_bytes_min;
  const bool is_memory = disk.f_type == TMPFS_MAGIC || disk.f_type == RAMFS_MAGIC;
  findings.push_back(
      {"synced writes in " + folder.string(), synced ? "" : synced.error().message + way_out});
  findings.push_back(
      {"free space", is_roomy ? "" : fmt::format("under {} MiB{}", free_bytes_min >> 20, way_out)});
  findings.push_back({"a disk that outlives a reboot",
                      is_memory ? "the folder is only in memory" + way_out : "", false});
}

bool is_on_path(const std::string& program) {
  const char* path = std::getenv("PATH");
  std::istringstream folders(path == nullptr ? "" : path);
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (::access((Path(folder) / program).c_str(), X_OK) == 0) return true;
  }
  return false;
}

std::vector<Finding> examine(const Path& folder) {
  std::vector<Finding> findings;
  for (const guest::HostCheck& host : guest::check_host()) {
    findings.push_back({host.check, host.remedy});
  }
  for (const guest::HostCheck& host : guest::check_optional_features()) {
    findings.push_back({host.check, host.remedy, false});
  }
  check_disk(folder, findings);
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  findings.push_back({"open files",
                      files.rlim_max >= open_files_min
                          ? ""
                          : "the limit allows only a few hundred processes; raise `ulimit -Hn`",
                      false});
  findings.push_back(
      {"etcd", is_on_path("etcd") ? "" : "a site of several nodes needs it; install etcd-server",
       false});
  return findings;
}

void print_findings(const std::vector<Finding>& findings, bool fit, bool json) {
  auto checks = nlohmann::ordered_json::array();
  for (const Finding& finding : findings) {
    const bool ok = finding.remedy.empty();
    checks.push_back({{"check", finding.check},
                      {"ok", ok},
                      {"required", finding.required},
                      {"remedy", finding.remedy}});
    if (json) continue;
    const char* verdict = finding.required ? "FAILED" : "warning";
    fmt::print("{:<8} {}{}{}\n", ok ? "ok" : verdict, finding.check, ok ? "" : ": ",
               finding.remedy);
  }
  if (json) print_json({{"ok", fit}, {"checks", checks}});
  if (!json && fit) fmt::print("\nThis machine can run Perdure.\n");
}

}  // namespace

void add_doctor_command(CLI::App& app) {
  struct Options {
    site::Location location;
    bool json = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_command(app,
                  {"doctor", "Check that this kernel, CPU and disk can run Perdure",
                   "perdure doctor --dir /var/lib/perdure"},
                  [options]() -> Result<int> {
                    const auto findings = examine(TRY(options->location.site_file()).parent_path());
                    const auto failed = std::ranges::find_if(findings, &Finding::fails);
                    print_findings(findings, failed == findings.end(), options->json);
                    if (failed == findings.end()) return 0;
                    return fail(ENOTSUP, "this machine cannot run Perdure: {}", failed->remedy);
                  });
  add_site_options(command, options->location);
  command.add_flag("--json", options->json, "Print one JSON object");
}

}  // namespace perdure::cli
