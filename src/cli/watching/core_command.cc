#include <algorithm>
#include <csignal>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/processes/fleet.h"
#include "coredump/dump.h"
#include "remote/words.h"

namespace perdure::cli {
namespace {

using remote::ProcessInfo;

struct Options {
  site::Location location;
  std::string name;
  std::string output;
  int pid = 0;
};

std::string quoted(const std::string& word) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("/._-+,:@").contains(letter);
  };
  if (std::ranges::all_of(word, is_plain)) return word;
  std::string text = "'";
  for (const char letter : word) text += letter == '\'' ? "'\\''" : std::string{letter};
  return remote::as_one_line(text + "'");
}

void print_summary(const ProcessInfo& process, const coredump::Dump& dump, const Path& core) {
  fmt::print("Wrote {}: process {} of {}, with {} thread{}, as it was {} ago.\n", core.string(),
             dump.process.id, process.name(), dump.threads, dump.threads == 1 ? "" : "s",
             remote::in_words(Duration(process.checkpoint_age_ns())));
  for (const coredump::Member& other : dump.others) {
    fmt::print("Its image also has --pid {}: {}\n", other.id, remote::as_one_line(other.program));
  }
  for (const std::string& path : dump.files.lacking) {
    fmt::print("The image has no copy of {}: put yours at that path under {}\n",
               remote::as_one_line(path), dump.folder.string());
  }
  const std::string folder = dump.folder.string();
  fmt::print("{} has the program and its libraries. Open it with:\n  gdb -iex {}{} {} {}\n", folder,
             quoted("set sysroot " + folder),
             dump.files.has_relative ? " -iex " + quoted("set solib-search-path " + folder) : "",
             quoted(dump.files.program.string()), quoted(core.string()));
}

Result<int> core(const Options& options) {
  Fleet fleet(TRY(open_site(options.location)));
  remote::Request request = request_for(options.name);
  request.mutable_image();
  remote::Reply loan = TRY(fleet.ask(request));
  if (loan.process().checkpoints() == 0 && loan.process().state() == ProcessInfo::running) {
    remote::Request first = request_for(options.name);
    first.set_command(remote::Request::CHECKPOINT);
    TRY(fleet.ask(std::move(first)));
    loan = TRY(fleet.ask(request));
  }
  process::Checkpoint checkpoint;
  if (!checkpoint.ParseFromString(loan.image().bytes())) {
    return fail(EPROTO, "the node's answer cannot be read; use the site's release of Perdure");
  }
  if (loan.process().state() == ProcessInfo::exited) {
    return fail(ENOENT, "{} has exited, and no memory is kept of a process that has", options.name);
  }
  if (checkpoint.image().empty()) {
    return fail(ENOENT, "{0} has had no checkpoint; `perdure inspect {0}` says what it is doing",
                options.name);
  }

  // So that no half-written core is left behind.
  bool is_interrupted = false;
  std::vector<Hold> handlers;
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    handlers.push_back(fleet.loop().on_signal(signal, [&] { is_interrupted = true; }));
  }
  Progress progress;
  std::uint64_t read_bytes = 0;
  request.mutable_image()->set_ticket(loan.image().ticket());
  const auto fetch = [&](std::span<const BlobId> ids) -> Result<std::vector<std::string>> {
    std::vector<remote::Request> requests(ids.size(), request);
    for (std::size_t i = 0; i < ids.size(); ++i)
      requests[i].mutable_image()->set_blob(ids[i].bytes());
    std::vector<std::string> blobs;
    for (Result<remote::Reply>& reply : fleet.ask_all(std::move(requests))) {
      if (!reply) return std::unexpected(std::move(reply).error());
      read_bytes += blobs.emplace_back(std::move(*reply->mutable_image()->mutable_bytes())).size();
    }
    if (is_interrupted) return fail(EINTR, "interrupted, so no core was written");
    progress.show(fmt::format("{} MiB read", read_bytes >> 20));
    return blobs;
  };
  const Path path = !options.output.empty() ? options.output
                    : options.pid == 0      ? options.name + ".core"
                                            : fmt::format("{}.{}.core", options.name, options.pid);
  const coredump::Dump dump = TRY(coredump::dump(checkpoint, fetch, options.pid, path));
  progress.show("");
  print_summary(loan.process(), dump, path);
  return 0;
}

}  // namespace

void add_core_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_command(app,
                  {"core", "Write a process's last checkpoint as a core file for gdb",
                   "perdure core plan-7\nperdure core plan-7 --pid 3 -o child.core"},
                  [options] { return core(*options); });
  add_site_options(command, options->location);
  command.add_option("name", options->name, "The process")->required();
  command
      .add_option("-o,--output", options->output,
                  "Default: NAME.core. The program and its libraries go into FILE.files")
      ->type_name("FILE");
  command
      .add_option("--pid", options->pid,
                  "Dump a child process instead. ID is its pid as the program sees it")
      ->check(CLI::Range(1, INT_MAX))
      ->type_name("ID");
}

}  // namespace perdure::cli
