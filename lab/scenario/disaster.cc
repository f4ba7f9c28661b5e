#include "lab/scenario/disaster.h"

#include <nlohmann/json.hpp>

#include "lab/rig/parallel.h"

namespace perdure::lab {

Result<> check_cut(Time cut, Span command) {
  if (command.from <= cut && cut <= command.until) return {};
  return fail(EPROTO, "`backup` ran for {:.3f} s, but puts its cut at {:+.3f} s from its start",
              to_seconds(command.until - command.from), to_seconds(cut - command.from));
}

Result<Span> destroy_and_restore(Rig& rig, Operator& site, const Console& console,
                                 const Layout& layout) {
  const Path backup = console.folder() / "backup";
  const Time began = real_time();
  const std::string printed =
      TRY(run_command(console.perdure({"backup", backup, "--json"}), {}, command_limit));
  const Span command{began, real_time()};
  TRY(replace_file(console.logs() / "backup.json", printed));
  const auto report = nlohmann::json::parse(printed, nullptr, false);
  if (!report.contains("not_covered") || !report["not_covered"].empty()) {
    return fail(ENOTSUP, "restore_backup needs every server to be replicated: {}", printed);
  }
  TRY(check_cut(report.at("cut_ns"), command));

  const Victims machines = machines_of(layout, all_parts(layout));
  TRY(rig.cut_power(machines));
  const Span undone{report.at("cut_ns"), real_time()};
  TRY(in_parallel(machines, [&](int machine) { return rig.machine(machine).wipe_disk(); }));
  TRY(run_command({{"sed", "--in-place", "/^id = /d", console.site_file()}}));
  TRY(run_command({{"rm", "-rf", console.folder() / "key", console.folder() / "control"}}));

  TRY(site.switch_on(machines));
  TRY(in_parallel(machines, [&](int machine) -> Result<> {
    TRY(run_command(console.perdure({"restore", backup, "--machine", layout[machine].name}), {},
                    command_limit));
    return {};
  }));
  // What the restore has not synced is lost here.
  TRY(rig.cut_power(machines));
  return undone;
}

}  // namespace perdure::lab
