#include <unistd.h>

#include <algorithm>
#include <deque>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/processes/fleet.h"
#include "cli/processes/leftovers_reader.h"
#include "io/disk.h"
#include "outside/outside.h"
#include "process/history/leftovers.h"

namespace perdure::cli {
namespace {

struct Options {
  site::Location location;
  std::string name;
};

/// Writes its entries. A part of one can only come last, since it leaves the output unfinished.
Result<> write_entries(LeftoversReader& archive, bool is_last) {
  constexpr std::size_t block_bytes = LeftoversReader::block_bytes;
  while (const auto entry = TRY(archive.next())) {
    if (!entry->is_whole && !is_last) break;
    TRY(write_all(STDOUT_FILENO, entry->headers));
    TRY(archive.copy(*entry, STDOUT_FILENO));
    if (!entry->is_whole) break;
    TRY(write_all(STDOUT_FILENO,
                  std::string(io::round_up(entry->size, block_bytes) - entry->size, '\0')));
  }
  return {};
}

Result<int> leftovers(const Options& options) {
  if (::isatty(STDOUT_FILENO) != 0) {
    return fail(EINVAL, "it writes a tar archive; try `perdure leftovers {} | tar x`",
                options.name);
  }
  Fleet fleet(TRY(open_site(options.location)));
  // The oldest come first, so that tar leaves the latest file of each name.
  std::deque<LeftoversReader> archives;
  const auto open = std::bind_front(&LeftoversReader::open, std::ref(fleet), options.name);
  if (auto own = TRY(open(outside::leftovers))) archives.push_back(std::move(*own));
  for (int number = 1; auto earlier = TRY(open(process::earlier_leftovers(number))); ++number)
    archives.push_front(std::move(*earlier));
  if (archives.empty()) return fail(ENOENT, "{} has left no files", options.name);

  for (LeftoversReader& archive : archives)
    TRY(write_entries(archive, &archive == &archives.back()));
  if (archives.back().is_whole())
    TRY(write_all(STDOUT_FILENO, std::string(2 * LeftoversReader::block_bytes, '\0')));
  if (std::ranges::all_of(archives, &LeftoversReader::is_whole)) return 0;
  return fail(ENODATA, "the archive of {0} is cut short; `perdure {1} {0}` says why", options.name,
              archives.back().is_whole() ? "events" : "ps");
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
