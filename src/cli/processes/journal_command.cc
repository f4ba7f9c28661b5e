#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <span>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/processes/fleet.h"
#include "cli/processes/growing_copy.h"
#include "remote/words.h"

namespace perdure::cli {
namespace {

struct Options {
  site::Location location;
  std::string pattern;
  std::string stream;
  Path into;
  bool list = false;
  bool json = false;
};

struct Journal {
  std::string process;
  remote::Extent extent;
  /// The name may pass to another process between two reads.
  std::string origin;
};

using Sink = std::function<Result<>(std::string_view)>;

Result<std::vector<Journal>> find_journals(Fleet& fleet, const Options& options) {
  std::vector<remote::Request> requests;
  for (const std::string& name : TRY(fleet.expand({options.pattern}, true))) {
    requests.emplace_back(request_for(name)).set_command(remote::Request::DESCRIBE);
  }
  std::vector<Journal> journals;
  for (auto& answer : fleet.ask_all(std::move(requests))) {
    const remote::Reply reply = TRY(std::move(answer));
    for (const remote::Extent& extent : reply.journals()) {
      if (options.stream.empty() || extent.stream() == options.stream) {
        journals.push_back({reply.process().name(), extent, reply.process().origin()});
      }
    }
  }
  if (journals.empty() && !options.stream.empty()) {
    return fail(ENOENT, "{0} has no journal named {1}; `perdure journal {0} --list` names them",
                options.pattern, options.stream);
  }
  return journals;
}

remote::Request read_request(const Journal& journal, std::uint64_t offset) {
  remote::Request request = request_for(journal.process);
  request.set_origin(journal.origin);
  request.mutable_read()->set_stream(journal.extent.stream());
  request.mutable_read()->set_offset(offset);
  return request;
}

/// Copies what the journal held at the first read, and corrects its extent to match. A later read
/// may stop in the middle of a newer write.
/// `first` is the reply to a read at its start, if that has been made.
Result<> copy(Fleet& fleet, Journal& journal, const Sink& sink,
              std::optional<remote::Reply> first = {}) {
  remote::Extent& extent = journal.extent;
  std::uint64_t offset = extent.start();
  while (offset < extent.end()) {
    const remote::Reply reply =
        first ? *std::exchange(first, std::nullopt) : TRY(fleet.ask(read_request(journal, offset)));
    if (offset == extent.start()) {
      extent.set_start(offset = reply.offset());
      extent.set_end(std::max(extent.end(), reply.extent().end()));
    }
    if (reply.offset() != offset || (reply.bytes().empty() && offset < extent.end())) {
      return fail(ERANGE, "journal {} of {} was trimmed while it was read; try again",
                  extent.stream(), journal.process);
    }
    const auto bytes = std::string_view(reply.bytes()).substr(0, extent.end() - offset);
    TRY(sink(bytes));
    offset += bytes.size();
  }
  return {};
}

Result<> save(Fleet& fleet, Journal& journal, const Path& folder, const remote::Reply& first) {
  const Path path = folder / journal.process / journal.extent.stream();
  const auto fill = [&]() -> Result<> {
    GrowingCopy file = TRY(GrowingCopy::open(path, first.offset()));
    TRY(copy(fleet, journal, std::bind_front(&GrowingCopy::add, &file), first));
    return file.finish();
  };
  const Result<> saved = fill();
  if (saved || saved.error().code != EEXIST) return saved;
  const Path kept = TRY(move_aside(path));
  fmt::print(stderr, "perdure: the journal does not begin with {}, so that is kept as {}\n",
             remote::as_one_line(path.native()), remote::as_one_line(kept.native()));
  return fill();
}

/// Most journals take one read, so those are made for many at once.
Result<> save_all(Fleet& fleet, std::span<Journal> journals, const Path& folder) {
  constexpr std::uint64_t batch_bytes_max = 64 << 20;
  TRY(make_folders(folder));
  std::size_t damaged = 0;
  while (!journals.empty()) {
    std::vector<remote::Request> requests;
    for (std::uint64_t bytes = 0; bytes < batch_bytes_max && requests.size() < journals.size();) {
      const Journal& journal = journals[requests.size()];
      requests.push_back(read_request(journal, journal.extent.start()));
      bytes += journal.extent.end() - journal.extent.start();
    }
    for (auto& reply : fleet.ask_all(std::move(requests))) {
      const Result<> saved =
          reply ? save(fleet, journals.front(), folder, *reply) : std::unexpected(reply.error());
      if (!saved && saved.error().code != ENODATA) return saved;
      if (!saved) {
        fmt::print(stderr, "perdure: {}\n", remote::as_one_line(saved.error().message));
        ++damaged;
      }
      journals = journals.subspan(1);
    }
  }
  // One sync for all, since the user may purge the journals next.
  const Fd saved = TRY(open_file(folder, O_RDONLY | O_DIRECTORY));
  if (::syncfs(saved.get()) != 0) return fail_errno("cannot sync {}", folder.string());
  if (damaged > 0) return fail(ENODATA, "all journals were saved but the {} above", damaged);
  return {};
}

void print_list(const std::vector<Journal>& journals, bool json) {
  std::vector<Row> rows{{"PROCESS", "JOURNAL", "START", "END"}};
  for (const auto& [process, extent, origin] : journals) {
    if (json) {
      print_json({{"process", process},
                  {"stream", extent.stream()},
                  {"start", extent.start()},
                  {"end", extent.end()}});
    }
    rows.push_back(
        {process, extent.stream(), std::to_string(extent.start()), std::to_string(extent.end())});
  }
  if (!json) print_table(rows);
}

Result<int> journal(const Options& options) {
  Fleet fleet(TRY(open_site_to_look(options.location)));
  std::vector<Journal> journals = TRY(find_journals(fleet, options));
  if (!options.into.empty()) TRY(save_all(fleet, journals, options.into));
  if (options.list || options.json || !options.into.empty()) {
    print_list(journals, options.json || !options.into.empty());
    return 0;
  }
  for (Journal& one : journals) {
    if (journals.size() > 1) {
      TRY(write_all(STDOUT_FILENO,
                    fmt::format("{}==> {} {} <==\n", &one == journals.data() ? "" : "\n",
                                one.process, remote::as_one_line(one.extent.stream()))));
    }
    TRY(copy(fleet, one, std::bind_front(write_all, STDOUT_FILENO)));
    if (one.extent.start() > 0) {
      fmt::print(stderr, "perdure: {}: the first {} bytes of journal {} are gone: {}\n",
                 one.process, one.extent.start(), remote::as_one_line(one.extent.stream()),
                 "it trimmed them, or its retention did");
    }
  }
  return 0;
}

}  // namespace

void add_journal_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app,
      {"journal", "Print processes' journals, even if the processes can never run again",
       "perdure journal plan-7 plans\nperdure journal 'plan-*' --into saved/"},
      [options] { return journal(*options); });
  add_site_options(command, options->location);
  command.add_option("name", options->pattern, "A process, or a pattern such as 'plan-*'")
      ->required();
  command.add_option("stream", options->stream,
                     "The journal's name. Default: all journals, each under a heading");
  command.add_flag("--list", options->list,
                   "List the journals and their offsets instead of printing their contents");
  command.add_flag("--json", options->json, "Like --list, with one line of JSON for each journal");
  command
      .add_option("--into", options->into,
                  "Save each journal as FOLDER/PROCESS/JOURNAL. An earlier copy is extended if it "
                  "matches the journal's start, and is otherwise renamed")
      ->type_name("FOLDER")
      ->excludes("--list");
}

}  // namespace perdure::cli
