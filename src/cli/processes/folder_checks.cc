#include "cli/processes/folder_checks.h"

#include <algorithm>
#include <ranges>

#include "calls/blocking_client.h"
#include "calls/make_client.h"
#include "host/paths.h"
#include "outside/grants.h"

namespace perdure::cli {
namespace {

using host::is_within;

constexpr Duration patience = 2s;

/// Asks storage servers, and connects only if it has to.
class Folders {
 public:
  explicit Folders(const site::Context& context) : context_(context) {}

  /// `what` is the option, for the message. A working folder may be reached through links.
  Result<> check(const std::string& server, const std::string& folder, std::string_view what,
                 bool may_be_link) {
    const site::Part* part = context_.site.find(server);
    if (part != nullptr && part->kind != site::Kind::storage) {
      return fail(EINVAL, "{}: {} is not a storage server", what, server);
    }
    if (part != nullptr && folder.empty()) return {};
    if (!calls_) {
      client_ = calls::make_client(*context_.loop, *context_.network,
                                   context_.site.addresses_of(site::Kind::names));
      calls_.emplace(*context_.loop, *client_, "(command line)", patience);
    }
    const Hold limit = context_.loop->after(patience, [this] { calls_->cancel(); });
    const Result<HandleId> found = calls_->attach(server, name_of(site::Kind::storage), folder);
    if (found) return {};
    const auto& [code, message] = found.error();
    const bool is_known = client_->state_of(server).known;
    if (!is_known || code == ETIMEDOUT || code == ECANCELED || (code == ELOOP && may_be_link)) {
      return {};
    }
    return fail(code, "{}: cannot open the folder /{} on {}: {}", what, folder, server, message);
  }

 private:
  const site::Context& context_;
  std::unique_ptr<calls::Client> client_;
  std::optional<calls::BlockingClient> calls_;
};

Result<> check_working_folder(Folders& folders, const site::Site& site, const outside::Spec& spec) {
  const std::string& wanted = spec.working_folder();
  const std::string what = fmt::format("--workdir {}", wanted);
  // The innermost mount or bundle is the one that shows.
  const outside::Mount* mount = nullptr;
  std::size_t depth = 0;
  for (const outside::Mount& one : spec.mounts()) {
    if (is_within(one.path(), wanted)) return {};
    if (!is_within(wanted, one.path()) || one.path().size() < depth) continue;
    mount = &one;
    depth = one.path().size();
  }
  bool is_here = std::ranges::all_of(
      site.machines, [](const site::Machine& machine) { return web::is_loopback(machine.host); });
  // The process's own /tmp starts empty.
  bool is_private = wanted.starts_with("/tmp/") || wanted.starts_with("/var/tmp/");
  for (const outside::BundleEntry& root : spec.bundles().roots()) {
    if (is_within(root.name(), wanted)) return {};
    if (!is_within(wanted, root.name()) || root.name().size() < depth) continue;
    mount = nullptr;
    is_here = true;
    is_private = false;
  }
  if (mount != nullptr) {
    const Path folder = Path(mount->folder()) / Path(wanted).lexically_relative(mount->path());
    return folders.check(mount->server(), folder, what, true);
  }
  if (is_private) return fail(ENOENT, "{}: there is no such folder in its private /tmp", what);
  std::error_code ignored;
  if (!is_here || is_within(wanted, "/perdure") || std::filesystem::is_directory(wanted, ignored)) {
    return {};
  }
  return fail(ENOENT, "{}: there is no such folder", what);
}

}  // namespace

Result<> check_grants(const site::Site& site, const std::vector<std::string>& grants) {
  for (const std::string& text : grants) {
    const outside::Grant grant = TRY(outside::Grant::parse(text));
    if (grant.right == outside::Grant::Right::all) continue;
    const site::Kind kind =
        grant.right == outside::Grant::Right::queue ? site::Kind::queue : site::Kind::ledger;
    if (const site::Part* part = site.find(grant.servers); part != nullptr && part->kind != kind) {
      return fail(EINVAL, "--grant {}: {} is not a {} server", text, part->name, name_of(kind));
    }
  }
  return {};
}

Result<> check_folders(const site::Context& context, const outside::Spec& spec,
                       const RunSpecOptions& options) {
  TRY(check_grants(context.site, options.grants));
  for (const outside::Connection& connection : spec.connections()) {
    const site::Part* part = context.site.find(connection.server());
    if (part != nullptr && part->kind != site::Kind::proxy)
      return fail(EINVAL, "--connect: {} is not a proxy", part->name);
  }
  Folders folders(context);
  // Any further mount is the current folder's.
  for (const outside::Mount& mount : spec.mounts() | std::views::take(options.mounts.size())) {
    if (mount.path() == "/dev" || is_within(mount.path(), "/proc") ||
        is_within(mount.path(), "/perdure")) {
      return fail(EINVAL, "--mount {}: Perdure shows files of its own there", mount.path());
    }
    TRY(folders.check(mount.server(), mount.folder(), "--mount " + mount.path(), false));
  }
  // On a personal site the current folder may lie within one of those mounts.
  if (options.working_folder.empty() && (!context.site.personal || options.mounts.empty()))
    return {};
  return check_working_folder(folders, context.site, spec);
}

}  // namespace perdure::cli
