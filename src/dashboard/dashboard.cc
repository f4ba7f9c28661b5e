#include "dashboard/dashboard.h"

#include <openssl/crypto.h>
#include <sys/socket.h>

#include "dashboard/events.h"
#include "dashboard/files.h"
#include "dashboard/output_tail.h"
#include "dashboard/overview.h"
#include "dashboard/process_list.h"
#include "dashboard/servers.h"
#include "health/ownerless.h"
#include "remote/names.h"

namespace perdure::dashboard {
namespace {

using web::Status;

constexpr Duration owner_wait_max = 2s;

Result<> keep_waiting(const remote::Census&, Duration waited) {
  if (waited < owner_wait_max) return {};
  return fail(EAGAIN, "its shard has no owner just now");
}

bool is_same_secret(std::string_view one, std::string_view other) {
  return one.size() == other.size() && ::CRYPTO_memcmp(one.data(), other.data(), one.size()) == 0;
}

site::Site with_parts(site::Site site, const std::vector<site::Part>& parts) {
  site.parts.insert(site.parts.end(), parts.begin(), parts.end());
  return site;
}

web::Response response_for(const Result<Json>& result) {
  const int code = result ? 0 : result.error().code;
  const Json& body = result ? *result : Json{{"error", result.error().message}};
  return {.status = result           ? Status::ok
                    : code == ENOENT ? Status::not_found
                    : code == EINVAL ? Status::bad_request
                    : code == EACCES ? Status::unauthorized
                                     : Status::unavailable,
          .body = body.dump(-1, ' ', false, Json::error_handler_t::replace),
          .type = "application/json"};
}

}  // namespace

struct Dashboard::View {
  View(const site::Context& context, site::Site described, std::vector<site::Part> unlisted)
      : listed(std::move(described)),
        unlisted_nodes(std::move(unlisted)),
        site(with_parts(listed, unlisted_nodes)),
        overview(context, listed, site),
        servers(context, site, overview),
        client(*context.loop, *context.network, site.node_addresses(), site.shard_count,
               keep_waiting),
        work(context, site),
        processes(context, site, client, overview, work) {}

  void serve(const web::Target& target, const Answer& answer) {
    const std::string& path = target.path;
    if (overview.is_shut_out()) {
      return answer(fail(EACCES,
                         "The site refuses this dashboard's key, so its state is unknown. After a "
                         "rotation, a viewer needs a new key."));
    }
    if (path == "/api/site") {
      Json json = overview.json();
      json["servers"] = servers.summary();
      return answer(std::move(json));
    }
    if (path == "/api/servers") return answer(servers.list(target));
    if (path == "/api/processes") return processes.list(target, answer);
    if (path == "/api/queues") return answer(work.queues(target));
    if (path == "/api/jobs") return answer(work.jobs(target));
    if (path == "/api/events") return list_events(client, target, answer);
    if (path != "/api/process" && path != "/api/output") {
      return answer(fail(ENOENT, "there is no such page"));
    }
    const std::string name = target.parameter("name");
    if (auto valid = remote::check_process_name(name); !valid) {
      return answer(std::unexpected(valid.error()));
    }
    if (path == "/api/output")
      return read_output_tail(client, name, target.parameter("version"), answer);
    inspect(name, answer);
  }

  void inspect(const std::string& name, const Answer& answer) {
    remote::Request request;
    request.set_name(name);
    request.mutable_inspect();
    client.ask(std::move(request), [this, name, answer](Result<remote::Reply> reply) {
      if (!reply && reply.error().code == EAGAIN) return explain(name, reply.error(), answer);
      if (!reply) return answer(std::unexpected(reply.error()));
      processes.complete(*reply->mutable_process());
      answer(json_of_inspection(*reply));
    });
  }

  /// Fails with what the replicas of the process's own shard say, if any of them knows it.
  void explain(const std::string& name, const Error& error, const Answer& answer) {
    const std::vector shards{remote::shard_of(name, site.shard_count)};
    client.ask_every_node([&](NodeId) { return health::ownerless_request(shards, name); },
                          [shards, error, answer](const remote::NodeReplies& replies) {
                            const health::Ownerless found = health::find_ownerless(shards, replies);
                            if (found.processes.empty()) return answer(std::unexpected(error));
                            answer(fail(EAGAIN, "{}", found.processes.front().stuck().why()));
                          });
  }

  site::Site listed;
  std::vector<site::Part> unlisted_nodes;
  site::Site site;
  Overview overview;
  Servers servers;
  remote::Client client;
  WorkList work;
  ProcessList processes;
};

Dashboard::Dashboard(const site::Context& context, Fd listener, Options options)
    : context_(context),
      token_(std::move(options.token)),
      site_file_(context.site.file),
      web_(*context.loop, std::move(options.hosts), std::bind_front(&Dashboard::serve, this)),
      view_(std::make_unique<View>(context, site_file_.look().value_or(context.site),
                                   std::vector<site::Part>{})),
      listener_(std::move(listener)),
      listening_(context.loop->watch(listener_.get(), [this] { accept(); })) {
  follow_site_file();
}

Dashboard::~Dashboard() = default;

void Dashboard::follow_site_file() {
  timer_ = context_.loop->after(1s, [this] { follow_site_file(); });
  // So that its links outlast a rotation of the key.
  context_.keys.reread();
  if (auto edited = site_file_.look()) return rebuild_view(std::move(*edited), {});
  auto unlisted = view_->overview.unlisted_nodes();
  constexpr auto address_of = &site::Part::address;
  if (unlisted &&
      !std::ranges::equal(*unlisted, view_->unlisted_nodes, {}, address_of, address_of)) {
    rebuild_view(view_->listed, *std::move(unlisted));
  }
}

void Dashboard::rebuild_view(site::Site listed, std::vector<site::Part> unlisted_nodes) {
  // A shard that had no owner only because its node was not asked has had no outage.
  const bool was_misled = unlisted_nodes.size() > view_->unlisted_nodes.size();
  auto next = std::make_unique<View>(context_, std::move(listed), std::move(unlisted_nodes));
  next->overview.inherit(view_->overview, !was_misled);
  next->processes.inherit(view_->processes);
  view_ = std::move(next);
}

void Dashboard::accept() {
  while (Fd socket{::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
    web_.adopt(std::move(socket));
  }
}

void Dashboard::serve(const web::Request& request, const web::Respond& respond) {
  if (auto file = file_at(request.target.path)) return respond(std::move(*file));
  const Answer answer = [respond](const Result<Json>& result) { respond(response_for(result)); };
  if (!token_.empty() && !is_same_secret(request.authorization, "Bearer " + token_)) {
    return answer(
        fail(EACCES, "open the address that `perdure dashboard` printed, with its token"));
  }
  view_->serve(request.target, answer);
}

}  // namespace perdure::dashboard
