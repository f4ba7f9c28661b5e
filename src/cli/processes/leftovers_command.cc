#include <unistd.h>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/processes/fleet.h"
#include "outside/outside.h"

namespace perdure::cli {
namespace {

struct Options {
  site::Location location;
  std::string name;
};

Result<int> leftovers(const Options& options) {
  if (::isatty(STDOUT_FILENO) != 0) {
    return fail(EINVAL, "it writes a tar archive; try `perdure leftovers {} | tar x`",
                options.name);
  }
  Fleet fleet(TRY(open_site(options.location)));
  remote::Request request = request_for(options.name);
  request.mutable_read()->set_stream(std::string(outside::leftovers));
  for (std::uint64_t offset = 0;;) {
    request.mutable_read()->set_offset(offset);
    const remote::Reply reply = TRY(fleet.ask(request));
    if (!reply.has_extent()) return fail(ENOENT, "{} has left no files", options.name);
    if (reply.offset() != offset) {
      return fail(ERANGE, "the retention of its journals has dropped the files that {} left",
                  options.name);
    }
    if (reply.bytes().empty()) return 0;
    TRY(write_all(STDOUT_FILENO, reply.bytes()));
    offset += reply.bytes().size();
  }
}

}  // namespace

void add_leftovers_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app,
      {"leftovers", "Write the files that an ended process left in /tmp, as a tar archive",
       "perdure leftovers plan-7 | tar x"},
      [options] { return leftovers(*options); });
  add_site_options(command, options->location);
  command.add_option("name", options->name, "A process")->required();
}

}  // namespace perdure::cli
