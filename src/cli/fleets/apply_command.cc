#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/fleets/fleet_file.h"
#include "cli/fleets/progress.h"
#include "cli/processes/run_options.h"
#include "cli/processes/scripts.h"
#include "fleet/rollout.h"
#include "remote/words.h"

namespace perdure::cli {
namespace {

/// So that a revision does not depend on the shell that applies it.
constexpr std::uint32_t fleet_umask = 022;

struct Options {
  site::Location location;
  std::string file;
  bool diff = false;
  std::optional<std::uint64_t> if_revision;
  WaitOptions wait;
};

/// An apply that has passed every check.
struct Draft {
  Program program;
  fleet::Request request;
  /// The site's, to a dry run.
  fleet::Reply verdict;
};

Result<Draft> draft_from(HomeShard& home, FleetOptions options) {
  // So that it can name a bundle, wherever the file lies.
  if (std::string& folder = options.spec.working_folder; !folder.empty()) {
    std::error_code ignored;
    folder = std::filesystem::absolute(folder, ignored).string();
  }
  Draft draft{.program = TRY(prepare_program(options.spec))};
  outside::Spec& spec = draft.program.spec;
  TRY(fit_to_site(draft.program, options.spec, home.site().context()));
  Scripts(home.site().context()).add_digest(spec, spec);
  spec.set_umask(fleet_umask);
  spec.mutable_circumstances()->clear_descriptors();
  draft.request.set_name(options.name);
  fleet::Request::Apply& apply = *draft.request.mutable_apply();
  apply.set_restarts_always(options.restarts_always);
  if (options.count) apply.set_count(*options.count);
  *apply.mutable_policy() = options.policy;
  fleet::Request dry_run = draft.request;
  *dry_run.mutable_apply()->mutable_dry_run() = spec;
  draft.verdict = TRY(home.ask(dry_run));
  return draft;
}

/// The checks are those of `perdure run`, which know no lines. So this finds the shortest start of
/// the file that has the same fault.
std::unexpected<Error> blame(HomeShard& home, const Path& file, std::span<const FileEntry> entries,
                             const Error& error) {
  // Neither is the file's doing.
  if (!home.names() || error.code == ETIMEDOUT) return std::unexpected(error);
  const auto lacks_fault = [&](std::size_t last) {
    std::vector<FileEntry> start(entries.begin(), entries.begin() + std::ptrdiff_t(last) + 1);
    std::erase_if(start, [](const FileEntry& entry) { return entry.key == "restart-limit"; });
    const Result<FleetOptions> options = parse_entries(file, start);
    const Result<Draft> draft = options ? draft_from(home, *options) : Result<Draft>();
    return draft || draft.error().message != error.message;
  };
  const auto lasts = std::views::iota(std::size_t{0}, entries.size() - 1);
  const auto found = std::ranges::partition_point(lasts, lacks_fault);
  return mistake_at(file, entries[found - lasts.begin()].line, error);
}

void print_changes(const fleet::Reply& reply) {
  for (const std::string& line : reply.changes()) fmt::print("{}\n", remote::as_one_line(line));
}

void print_diff(const std::string& name, const fleet::Reply& verdict) {
  print_changes(verdict);
  if (!verdict.changes().empty()) return;
  const bool has_failed = verdict.fleet().phase() == fleet::Fleet::FAILED;
  fmt::print("{}: no change from revision {}{}\n", name, fleet::present(verdict.fleet()).number(),
             has_failed ? ", whose failed rollout an apply would try again" : "");
}

void warn_of_unbundled_code(const Program& program) {
  if (program.spec.circumstances().scripts_digest() != 0) {
    complain(
        "the command names a script that is not in a bundle, so no revision holds it and `fleet "
        "undo` cannot bring it back; name its folder under `bundle`");
  } else if (const auto folder = unbundled_code_folder(program.spec, program.found_at.empty())) {
    complain(
        fmt::format("the program may load code from {}, which is not in a bundle, so no revision "
                    "holds it and `fleet undo` cannot bring it back; name it under `bundle`",
                    folder->string()));
  }
}

Result<int> apply(const Options& options) {
  const Path file = options.file;
  const std::vector<FileEntry> entries = TRY(read_fleet_file(file));
  const FleetOptions parsed = TRY(parse_entries(file, entries));
  HomeShard home(TRY(options.diff ? open_site(options.location)
                                  : site::Context::open(TRY(site::ensure_site(options.location)))));
  // Names in the file start from its folder. A pipe has none.
  std::error_code ignored;
  if (is_regular_file(file, ignored) && file.has_parent_path() &&
      !file.string().starts_with("/dev/") && ::chdir(file.parent_path().c_str()) != 0) {
    return fail_errno("cannot enter {}", file.parent_path().string());
  }
  const Result<Draft> draft = draft_from(home, parsed);
  if (!draft) return blame(home, file, entries, draft.error());
  warn_of_unbundled_code(draft->program);
  if (options.diff) {
    print_diff(parsed.name, draft->verdict);
    return 0;
  }
  const fleet::Reply reply = TRY(home.change(draft->request, options.if_revision, &draft->program));
  const bool is_same =
      reply.has_fleet() && fleet::present(reply.fleet()).number() == reply.revision();
  if (reply.has_fleet()) print_changes(reply);
  fmt::print("{}: {} revision {}\n", parsed.name, is_same ? "no change from" : "stored",
             reply.revision());
  TRY(await_fleet(home, parsed.name, {.revision = reply.revision()}, options.wait));
  return 0;
}

}  // namespace

void add_apply_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app,
      {"apply", "Store a fleet's file as its next revision, which the site then rolls out",
       "perdure apply fleet.toml --diff\nperdure apply fleet.toml --wait"},
      [options] { return apply(*options); });
  add_site_options(command, options->location);
  command
      .add_option("file", options->file, "The fleet's name, count, command and options, in TOML")
      ->type_name("FILE")
      ->required();
  auto* diff = command.add_flag("--diff", options->diff, "Only show what would change");
  command
      .add_option("--if-revision", options->if_revision,
                  "Change nothing unless the fleet is at this revision. 0 means that the fleet "
                  "must not exist yet")
      ->excludes(diff);
  add_wait_options(command, options->wait);
  diff->excludes("--wait");
}

}  // namespace perdure::cli
