// `perdure gateway`, and the commands of `perdure token`.

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "calls/make_client.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/processes/fleet.h"
#include "cli/relays.h"
#include "cli/watching/duration_option.h"
#include "gateway/gateway.h"
#include "gateway/tokens.h"
#include "host/private_links.h"
#include "names/node_table.h"
#include "net/socket.h"
#include "net/tunnels.h"
#include "site/config/site_watch.h"
#include "site/identity/manifest.h"
#include "site/monitoring/exporter.h"

namespace perdure::cli {
namespace {

using gateway::Token;
using gateway::Tokens;
using Json = nlohmann::ordered_json;

struct Options {
  site::Location location;
  std::string name;
  std::vector<std::string> names;
  std::string client;
  std::vector<std::string> grants;
  std::vector<std::string> folders;
  std::optional<Duration> lifetime;
  std::uint32_t rate = gateway::usual_rate;
  bool all = false;
  bool json = false;
};

/// It finds and reaches servers as a node does, but saves no table of their names.
Result<int> run_gateway(const site::PartContext& context) {
  const site::Entrance& entrance = *context.part.entrance;
  net::Loop& loop = *context.loop;
  site::stamp_folder(context.part, context.site.id);
  if (!entrance.private_key.empty()) {
    // It must start on a full disk, and the nodes hide the key too when they see it in site.toml.
    const Result<> hidden = host::make_private(context.part.machine->dir, entrance.private_key);
    if (!hidden) spdlog::warn("{}", hidden.error().message);
  }
  Fd listener = TRY(net::open_listener(entrance.address));

  std::vector<io::Address> nodes = context.site.addresses_of(site::Kind::node);
  const auto tunnels = net::make_tunnels(loop, context.keys);
  calls::Paths paths(loop, *context.network, *tunnels);
  set_relays(paths, context.site, context.part);
  names::Subscriber* table = nullptr;
  const auto subscribe = [&](names::Subscriber::OnChange on_change) {
    auto made = names::subscribe_node(
        loop, *context.network, *context.port, context.site.addresses_of(site::Kind::names),
        {.save = [](const auto&) { return Result<>(); }}, std::move(on_change), nodes);
    table = made.get();
    return made;
  };
  const auto client = calls::make_client(loop, *context.network, subscribe, &paths);
  site::SiteWatch file(context.site.file);
  io::Timer next_look(loop, [&] {
    next_look.set_after(1s);
    const std::optional<site::Site> site = file.look();
    if (!site) return;
    nodes = site->addresses_of(site::Kind::node);
    table->set_nodes(nodes);
    table->set_replicas(site->addresses_of(site::Kind::names));
    set_relays(paths, *site, context.part);
  });
  next_look.set_after(1s);

  const auto gateway =
      TRY(gateway::Gateway::open(loop, *client, {*context.network, nodes}, std::move(listener),
                                 {context.part.name, entrance.certificate, entrance.private_key}));
  const site::Exporter exporter(context, *context.port, context.part,
                                {.report = [&](metrics::Page& page) { gateway->report(page); }});
  spdlog::info("serving {}", entrance.url());
  context.run();
  return 0;
}

/// `edit` may be called again, if another command has got in between. It may then find its own
/// change made already. It is also given the era of the tokens' shard.
Result<> change_tokens(Fleet& site, const std::function<Result<>(Tokens&, std::uint64_t)>& edit) {
  for (remote::Reply kept = TRY(site.ask(gateway::request_for_tokens(0)));;) {
    Tokens tokens = TRY(gateway::decode_tokens(kept.bytes()));
    TRY(edit(tokens, kept.value_era()));
    remote::Request request = gateway::request_for_tokens(kept.value_version());
    const std::uint64_t version = site.loop().random() | 1U;
    request.mutable_value()->set_new_version(version);
    request.mutable_value()->set_bytes(TRY(gateway::encode_tokens(std::move(tokens))));
    kept = TRY(site.ask(std::move(request)));
    if (kept.value_version() == version) return {};
  }
}

std::unexpected<Error> no_such_token(const std::string& name) {
  return fail(ENOENT, "no token is named '{}'; `perdure token list` shows them", name);
}

Result<int> create(const Options& options) {
  Fleet site(TRY(open_site(options.location)));
  const std::string secret = gateway::draw_secret();
  const Duration now = site.loop().wall_time();
  Token token;
  token.set_name(options.name);
  token.set_hash(gateway::hash_of(secret));
  token.set_client(options.client.empty() ? options.name : options.client);
  for (const std::string& grant : options.grants) token.add_grants(grant);
  for (const std::string& folder : options.folders) token.add_folders(folder);
  token.set_created_ns(now.count());
  if (options.lifetime) token.set_expires_ns((now + *options.lifetime).count());
  token.set_rate(options.rate);
  TRY(gateway::check_token(token));
  TRY(change_tokens(site, [&](Tokens& tokens, std::uint64_t era) -> Result<> {
    token.set_era(era);
    const auto same = std::ranges::find(tokens.tokens(), options.name, &Token::name);
    if (same == tokens.tokens().end()) {
      *tokens.add_tokens() = token;
    } else if (same->hash() != token.hash()) {
      return fail(EEXIST,
                  "a token is named '{0}' already. Revoke it first, or give the new one another "
                  "name and --client {1}",
                  options.name, same->client());
    }
    return {};
  }));
  fmt::print("{}\n", secret);
  return 0;
}

Result<int> revoke(const Options& options) {
  Fleet site(TRY(open_site(options.location)));
  std::optional<std::string> hash;
  TRY(change_tokens(site, [&](Tokens& tokens, std::uint64_t) -> Result<> {
    const auto found = std::ranges::find(tokens.tokens(), options.name, &Token::name);
    if (found != tokens.tokens().end() && found->hash() == hash.value_or(found->hash())) {
      hash = found->hash();
      tokens.mutable_tokens()->erase(found);
    }
    if (hash) return {};
    return no_such_token(options.name);
  }));
  // Every gateway's copy has then run out. The rest is for clocks that run at different rates.
  std::this_thread::sleep_for(gateway::copy_life + gateway::copy_life / 16);
  return 0;
}

Result<int> confirm(const Options& options) {
  if (options.all != options.names.empty()) return fail(EINVAL, "give either names or --all");
  Fleet site(TRY(open_site(options.location)));
  TRY(change_tokens(site, [&](Tokens& tokens, std::uint64_t era) -> Result<> {
    for (const std::string& name : options.names) {
      if (std::ranges::count(tokens.tokens(), name, &Token::name) == 0) return no_such_token(name);
    }
    for (Token& token : *tokens.mutable_tokens()) {
      if (options.all || std::ranges::count(options.names, token.name()) > 0) token.set_era(era);
    }
    return {};
  }));
  return 0;
}

Result<int> list(const Options& options) {
  Fleet site(TRY(open_site(options.location)));
  const remote::Reply kept = TRY(site.ask(gateway::request_for_tokens(0)));
  const Tokens tokens = TRY(gateway::decode_tokens(kept.bytes()));
  std::vector<std::string> doubted;
  const auto time = [](std::int64_t ns) {
    return fmt::format("{:%F %T}", fmt::gmtime(ns / std::nano::den));
  };
  Json all = Json::array();
  std::vector<Row> rows{{"NAME", "CLIENT", "CREATED (UTC)", "EXPIRES", "RATE", "GRANTS", "READS"}};
  for (const Token& token : tokens.tokens()) {
    const bool has_expired = gateway::has_expired(token, site.loop().wall_time());
    const std::vector<std::string> grants(token.grants().begin(), token.grants().end());
    const std::vector<std::string> folders(token.folders().begin(), token.folders().end());
    const bool is_in_doubt = gateway::is_in_doubt(token, kept.value_era());
    if (is_in_doubt) doubted.push_back(token.name());
    all.push_back({{"name", token.name()},
                   {"client", token.client()},
                   {"created_ns", token.created_ns()},
                   {"expires_ns", token.expires_ns() == 0 ? Json() : Json(token.expires_ns())},
                   {"expired", has_expired},
                   {"in_doubt", is_in_doubt},
                   {"rate", token.rate()},
                   {"grants", grants},
                   {"reads", folders}});
    const std::string expiry = token.expires_ns() == 0 ? "never" : time(token.expires_ns());
    rows.push_back({token.name(), token.client(), time(token.created_ns()),
                    has_expired ? "expired" : expiry, std::to_string(token.rate()),
                    fmt::to_string(fmt::join(grants, " ")),
                    fmt::to_string(fmt::join(folders, " "))});
  }
  options.json ? print_json({{"tokens", std::move(all)}}) : print_table(rows);
  if (!options.json && !doubted.empty()) {
    fmt::print(
        "\nThese may have been revoked before a restore or an accepted loss, so gateways answer "
        "them with 503: {}.\n"
        "Run `perdure token revoke` or `perdure token confirm` for each.\n",
        fmt::join(doubted, ", "));
  }
  return 0;
}

}  // namespace

void add_token_commands(CLI::App& app) {
  const std::string example = "perdure token create orders --grant queue-0:queue=jobs";
  CLI::App& group =
      add_group(app, {"token", "Make, list and revoke the tokens that gateways accept", example});
  const auto options = std::make_shared<Options>();
  const auto add = [&](const Help& help, auto action) -> CLI::App& {
    CLI::App& command = add_command(group, help, [=] { return action(*options); });
    add_site_options(command, options->location);
    return command;
  };

  CLI::App& maker = add({"create", "Make a token, and print it. The site keeps only its hash",
                         example + " --read storage-0:/plans --expires 90d"},
                        create);
  maker.add_option("name", options->name, "The token's name")->required();
  maker
      .add_option("--grant", options->grants,
                  "Let the token use this server, with the same rights as in `perdure run --grant`")
      ->allow_extra_args(false)
      ->type_name("SERVER[:RIGHT=NAME]");
  maker
      .add_option("--read", options->folders,
                  "Let the token read the files under this folder of a storage server")
      ->allow_extra_args(false)
      ->type_name("SERVER:/FOLDER");
  add_duration_option(maker, "--expires", options->lifetime,
                      "How long the token is valid, such as 90d. Default: no limit");
  maker
      .add_option("--client", options->client,
                  "The client that the token acts as. A client's tokens share idempotency keys and "
                  "results. Default: the token's name")
      ->type_name("NAME");
  maker
      .add_option(
          "--rate", options->rate,
          fmt::format(
              "The most requests per second that each gateway accepts from this token. Default: {}",
              gateway::usual_rate))
      ->check(CLI::Range(1, 1'000'000));
  add({"list", "List the tokens", "perdure token list"}, list)
      .add_flag("--json", options->json, "Print JSON");
  CLI::App& confirmer = add({"confirm",
                             "Let tokens work again after a restore or an accepted loss. First "
                             "revoke any that had been revoked",
                             "perdure token confirm orders reports"},
                            confirm);
  confirmer.add_option("names", options->names, "The tokens' names");
  confirmer.add_flag("--all", options->all, "Confirm every token");
  add({"revoke", "Remove a token. Once this has succeeded, every gateway refuses it",
       "perdure token revoke orders"},
      revoke)
      .add_option("name", options->name, "The token's name")
      ->required();
}

void add_gateway_command(CLI::App& app) {
  add_part_command(app, site::Kind::gateway, "Run a gateway in the foreground", run_gateway);
}

}  // namespace perdure::cli
