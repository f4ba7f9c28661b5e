// `serve copies`, with which a node runs its replicated servers. It is not for operators.

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "cli/command.h"
#include "cli/commands.h"
#include "servers/ledger/ledger.h"
#include "servers/queue/queue.h"
#include "servers/storage/storage.h"
#include "serving/server_host.h"
#include "site/config/site_file.h"
#include "site/diagnosis/last_words.h"
#include "site/identity/mount_watch.h"
#include "site/lifecycle/launch.h"

namespace perdure::cli {
namespace {

using site::Kind;

struct Options {
  std::string site_file;
  std::string node;
  std::uint64_t mounts = 0;
  std::string owner;
  std::uint64_t ticket = 0;
};

Result<kit::Program> open_copy(Kind kind, const Path& folder) {
  if (kind == Kind::storage) return servers::open_owned_storage(folder);
  return kind == Kind::queue ? servers::open_queue(folder) : servers::open_ledger(folder);
}

Result<int> serve(const Options& options) {
  // If the node has died already, the ticket is void.
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::prctl(PR_SET_NAME, "perdure");
  spdlog::set_level(spdlog::level::info);
  site::log_how_it_ends();
  const volumes::Appointment appointment{TRY(io::Address::parse(options.owner)), options.ticket};
  site::Site site = TRY(site::parse_site(TRY(read_all(STDIN_FILENO)), options.site_file));
  const site::Part* node = site.find(options.node);
  if (node == nullptr) return fail(ENOENT, "the site has no {}", options.node);
  TRY(site::share_parents_folder(site, *node, Fd(site::inherited_folder_fd), options.mounts));
  const site::Context context = TRY(site::Context::open(std::move(site)));
  TRY(serving::host_servers(context, appointment, Fd(site::inherited_socket_fd), open_copy));
  return 0;
}

}  // namespace

void add_copy_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_command(*app.get_subcommand("serve"),
                  {"copies", "Serve replicated volumes for the node that owns them"},
                  [options] { return serve(*options); });
  command.group("");
  command.add_option("--site-file", options->site_file, "The site.toml whose text is the input")
      ->required();
  command.add_option("--node", options->node, "The node whose folder is descriptor 3")->required();
  command.add_option("--mounts", options->mounts, "The node's digest of its mounts")->required();
  command.add_option("--owner", options->owner, "HOST:PORT of the node")->required();
  command.add_option("--ticket", options->ticket, "What the node knows this start by")->required();
}

}  // namespace perdure::cli
