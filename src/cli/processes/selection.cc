#include "cli/processes/selection.h"

#include <fmt/ranges.h>

namespace perdure::cli {

CLI::Option* add_selection(CLI::App& command, Selection& selection) {
  add_site_options(command, selection.location);
  return command.add_option("names", selection.patterns, "Processes, or patterns such as 'plan-*'")
      ->required();
}

CLI::Option& add_drop_leftovers_flag(CLI::App& command, bool& is_given) {
  return *command.add_flag("--drop-leftovers", is_given,
                           "If there is no room to keep the /tmp files of all earlier runs, delete "
                           "the oldest instead of refusing");
}

Result<> check_consent(bool yes, std::string_view deed, const std::vector<std::string>& names) {
  if (names.size() == 1 || yes) return {};
  return fail(ECANCELED, "this would {} {} processes: {}\nAdd --yes to go ahead.", deed,
              names.size(), fmt::join(names, " "));
}

int steer_each(Fleet& fleet, const std::vector<std::string>& names,
               remote::Request::Command command) {
  std::map<remote::ProcessInfo::State, std::vector<std::string>> unmoved;
  const int status = ask_each(
      fleet, names, [&](remote::Request& request) { request.set_command(command); },
      [&](const remote::ProcessInfo& process) {
        if (process.state() >= remote::ProcessInfo::parked)
          unmoved[process.state()].push_back(process.name());
      });
  for (const auto& [state, which] : unmoved) {
    fmt::print(stderr, "perdure: this did nothing to {}{}, which {} {}\n", which.front(),
               which.size() == 1 ? "" : fmt::format(" and {} more", which.size() - 1),
               state == remote::ProcessInfo::parked ? (which.size() == 1 ? "is" : "are") : "had",
               remote::ProcessInfo::State_Name(state));
  }
  return status;
}

int ask_each(Fleet& fleet, const std::vector<std::string>& names,
             const std::function<void(remote::Request&)>& fill,
             const std::function<void(const remote::ProcessInfo&)>& on_done) {
  std::vector<remote::Request> requests;
  requests.reserve(names.size());
  for (const std::string& name : names) fill(requests.emplace_back(request_for(name)));
  int status = 0;
  for (const auto& reply : fleet.ask_all(std::move(requests))) {
    if (reply && on_done) on_done(reply->process());
    if (reply) continue;
    fmt::print(stderr, "perdure: {}\n", reply.error().message);
    status = 1;
  }
  return status;
}

}  // namespace perdure::cli
