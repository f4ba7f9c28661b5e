#include "cli/databases.h"

#include <fmt/ranges.h>

#include "base/text.h"
#include "cli/private_files.h"
#include "cli/secrets.h"
#include "host/private_links.h"
#include "kit/postgres/url.h"
#include "kit/redis/place.h"
#include "names/subscriber.h"
#include "servers/ledger/ledger.h"
#include "servers/proxy/proxy.h"
#include "servers/queue/queue.h"
#include "site/config/passwords.h"
#include "site/identity/manifest.h"

namespace perdure::cli {
namespace {

using site::url_file_prefix;

Result<> hide(const site::Part& part, const Path& file) {
  const Result<> hidden = host::make_private(part.machine->dir, std::filesystem::absolute(file));
  return hidden ? hidden : fail(kit::external::outage, "{}", hidden.error().message);
}

/// Whoever moves the database may be rewriting the file, so a missing one is an outage.
Result<std::string> read_url(const Path& file) {
  const Result<std::string> text = read_settings(file);
  if (!text) return fail(kit::external::outage, "{}", text.error().message);
  // libpq's keywords may be on a line each.
  std::string url = fmt::to_string(fmt::join(TRY(typed_lines(*text, file.string())), " "));
  if (url.empty()) return fail(kit::external::outage, "{} holds no URL", file.string());
  return url;
}

Result<std::string> url_of(const site::Site& site, const site::Part& part) {
  const std::optional<Path> file = site.url_file_of(part);
  if (file) TRY(hide(part, *file));
  std::string url = file ? TRY(read_url(*file)) : part.database;
  const site::Part* listed = site.find(part.name);
  if (file || (listed != nullptr && !listed->database.empty())) {
    const Result<> closed = site::guard_password(file.value_or(site.file), url);
    if (!closed) {
      const bool is_open = closed.error().code == EACCES;
      return fail(is_open ? kit::external::refusal : kit::external::outage, "{}",
                  closed.error().message);
    }
  }
  return url;
}

}  // namespace

CLI::Option& add_database_option(CLI::App& command, site::Kind kind, std::string& url,
                                 std::span<char*> typed) {
  const auto take = [&url, typed](const std::string& given) {
    if (given.empty()) throw CLI::ValidationError("the database's URL is empty");
    if (given.starts_with(url_file_prefix)) {
      url = fmt::format("{}{}", url_file_prefix,
                        std::filesystem::absolute(given.substr(url_file_prefix.size())).string());
      return;
    }
    url = given;
    blot_out(typed, url, 0);
  };
  const bool is_proxy = kind == site::Kind::proxy;
  const std::string purpose = is_proxy
                                  ? "Add proxy-0, through which programs reach this PostgreSQL"
                                  : fmt::format("Keep a {}'s data in this database", name_of(kind));
  return *command
              .add_option_function<std::string>(
                  fmt::format("--{}", is_proxy ? name_of(kind) : database_of(kind)), take,
                  purpose +
                      ". With file:PATH, the server reads the URL from that file each time that it "
                      "connects")
              ->type_name("URL");
}

Result<> check_url(site::Kind kind, const std::string& given) {
  const std::string url = given.starts_with(url_file_prefix)
                              ? TRY(read_url(given.substr(url_file_prefix.size())))
                              : given;
  if (kind == site::Kind::ledger) return kit::postgres::check_url(url);
  if (kind == site::Kind::proxy) return servers::check_proxy_url(url);
  TRY(kit::redis::Place::parse(url));
  return {};
}

std::optional<names::Entry> look_up(const site::Context& context, const std::string& name) {
  constexpr Duration patience = 1s;
  const auto stop = [&](auto&&...) { context.loop->stop(); };
  const auto table = names::subscribe(*context.loop, *context.network,
                                      context.site.addresses_of(site::Kind::names), stop);
  const Instant deadline = context.loop->now() + patience;
  const Hold timer = context.loop->after(patience, stop);
  while (table->find(name) == nullptr && !table->complete() && context.loop->now() < deadline) {
    context.loop->run();
  }
  if (const names::Entry* entry = table->find(name)) return *entry;
  return table->complete() ? std::optional(names::Entry{}) : std::nullopt;
}

kit::external::Claim make_claim(const site::Context& context, const site::Part& part) {
  kit::external::Claim claim(part.name);
  std::error_code ignored;
  claim.token_file = std::filesystem::weakly_canonical(part.dir(), ignored) / "token";
  claim.site_file = std::filesystem::weakly_canonical(context.site.file, ignored);
  claim.look_up = [&context, server = part.name]() -> Result<names::Entry> {
    if (auto known = look_up(context, server)) return *std::move(known);
    return fail(kit::external::outage, "only the name service can say if its data is this site's");
  };
  return claim;
}

Result<kit::Program> open_in_database(const site::Site& site, const site::Part& part,
                                      kit::external::Claim& claim) {
  const std::string url = TRY(url_of(site, part));
  for (const Path& file : secret_files(part.kind, url)) TRY(hide(part, file));
  return part.kind == site::Kind::ledger ? servers::open_postgres_ledger(url, claim)
                                         : servers::open_redis_queue(url, claim);
}

Result<kit::Program> open_proxy(const site::Site& site, const std::string& name,
                                const Path& folder) {
  const site::Part* part = site.find(name);
  if (part == nullptr) return fail(ENOENT, "{} does not list {}", site.file.string(), name);
  // libpq would lend the password of either to any program that gives none.
  ::unsetenv("PGPASSWORD");
  ::unsetenv("PGSERVICE");
  const auto url = [given = part->upstream,
                    base = site.file.parent_path()]() -> Result<std::string> {
    if (!given.starts_with(url_file_prefix)) return given;
    return read_url(base / given.substr(url_file_prefix.size()));
  };
  if (const Result<std::string> first = url()) {
    TRY(servers::check_proxy_url(*first));
    for (const Path& file : secret_files(part->kind, *first)) TRY(hide(*part, file));
  }
  // A new site gets its ID after its parts have started.
  return servers::open_proxy(folder, url, [known = site.id, folder] {
    const SiteId stamped = site::read_manifest(folder).value_or(site::Manifest()).site;
    const SiteId id = stamped == SiteId{} ? known : stamped;
    return id == SiteId{} ? std::string() : hex_of(id);
  });
}

}  // namespace perdure::cli
