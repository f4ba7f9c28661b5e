#include <unistd.h>

#include <charconv>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/processes/fleet.h"
#include "io/disk.h"
#include "outside/outside.h"

namespace perdure::cli {
namespace {

struct Options {
  site::Location location;
  std::string name;
};

/// Follows an archive that files/private/leftovers.cc wrote, to see whether it comes to its end.
class ArchiveWalk {
 public:
  void take(std::string_view bytes) {
    held_ += bytes;
    std::string_view rest = held_;
    do {
      const std::size_t passed = std::min<std::uint64_t>(to_pass_, rest.size());
      rest.remove_prefix(passed);
      to_pass_ -= passed;
    } while (measure_file(rest));
    held_ = std::string(rest);
  }

  [[nodiscard]] bool is_whole() const { return held_ == std::string(2 * block_bytes, '\0'); }

 private:
  static constexpr std::size_t block_bytes = 512;

  static std::uint64_t number_in(std::string_view text, int base) {
    std::uint64_t number = 0;
    std::from_chars(text.begin(), text.end(), number, base);
    return number;
  }

  /// A file is a header, the records that give its size, another header, and its bytes.
  bool measure_file(std::string_view rest) {
    if (rest.size() < block_bytes) return false;
    const std::uint64_t record_bytes = number_in(rest.substr(124, 11), 8);
    const std::string_view records = rest.substr(block_bytes, record_bytes);
    constexpr std::string_view key = " size=";
    if (records.size() < record_bytes || !records.contains(key)) return false;
    const std::uint64_t size = number_in(records.substr(records.rfind(key) + key.size()), 10);
    to_pass_ = (2 * block_bytes) + io::round_up(record_bytes, block_bytes) +
               io::round_up(size, block_bytes);
    return true;
  }

  std::string held_;
  std::uint64_t to_pass_ = 0;
};

Result<int> leftovers(const Options& options) {
  if (::isatty(STDOUT_FILENO) != 0) {
    return fail(EINVAL, "it writes a tar archive; try `perdure leftovers {} | tar x`",
                options.name);
  }
  Fleet fleet(TRY(open_site(options.location)));
  remote::Request request = request_for(options.name);
  request.mutable_read()->set_stream(std::string(outside::leftovers));
  ArchiveWalk walk;
  for (std::uint64_t offset = 0;;) {
    request.mutable_read()->set_offset(offset);
    const remote::Reply reply = TRY(fleet.ask(request));
    if (!reply.has_extent()) return fail(ENOENT, "{} has left no files", options.name);
    if (reply.offset() != offset || reply.bytes().empty()) {
      if (walk.is_whole()) return 0;
      return fail(ENODATA, "the archive of {0} is cut short; `perdure ps {0}` says why",
                  options.name);
    }
    walk.take(reply.bytes());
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
