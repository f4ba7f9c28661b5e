// wait: the command that follows processes to their end.
#include "cli/commands.h"
#include "cli/processes/follower.h"
#include "cli/processes/selection.h"

namespace perdure::cli {
namespace {

struct Options {
  Selection selection;
};

Result<int> wait(const Options& options) {
  Fleet fleet(TRY(open_site_to_look(options.selection.location)));
  fleet.be_patient();
  std::vector<remote::Request> requests;
  for (const std::string& name : TRY(fleet.expand(options.selection.patterns))) {
    requests.emplace_back(request_for(name)).mutable_follow()->set_known_reports(UINT64_MAX);
  }
  // A name may pass to another process meanwhile.
  auto replies = fleet.ask_all(requests);
  std::vector<remote::Request> waits;
  std::vector<std::size_t> places;
  for (std::size_t i = 0; i < replies.size(); ++i) {
    if (!replies[i] || replies[i]->process().state() == remote::ProcessInfo::exited) continue;
    places.push_back(i);
    remote::Request& request = waits.emplace_back(std::move(requests[i]));
    request.set_origin(replies[i]->process().origin());
    request.mutable_follow()->set_wait(true);
  }
  auto endings = fleet.ask_all(std::move(waits));
  for (std::size_t i = 0; i < places.size(); ++i) replies[places[i]] = std::move(endings[i]);
  int first_failure = 0;
  for (auto& reply : replies) {
    const int status = exit_status_of(TRY(std::move(reply)).process());
    if (first_failure == 0) first_failure = status;
  }
  return first_failure;
}

}  // namespace

void add_watching_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_selection(
      add_command(app,
                  {"wait", "Wait for processes to end, and exit with the first failure's status",
                   "perdure wait plan-7"},
                  [options] { return wait(*options); }),
      options->selection);
}

}  // namespace perdure::cli
