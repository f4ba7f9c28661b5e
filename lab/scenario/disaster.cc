#include "lab/scenario/disaster.h"

#include <nlohmann/json.hpp>

#include "lab/rig/parallel.h"

namespace perdure::lab {

Result<Span> destroy_and_restore(Rig& rig, Operator& site, const Console& console,
                                 const Layout& layout) {
  const Path backup = console.folder() / "backup";
  const std::string printed =
      TRY(run_command(console.perdure({"backup", backup, "--json"}), {}, command_limit));
  TRY(replace_file(console.logs() / "backup.json", printed));
  const auto report = nlohmann::json::parse(printed, nullptr, false);
  if (!report.contains("not_covered") || !report["not_covered"].empty()) {
    return fail(ENOTSUP, "restore_backup needs every server to be replicated: {}", printed);
  }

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
