#include "site/status/roll_call.h"

#include <algorithm>
#include <set>

#include "names/subscriber.h"
#include "net/network.h"
#include "site/config/ports.h"
#include "site/etcd/admission.h"
#include "site/identity/part_folder.h"
#include "site/identity/server_marks.h"
#include "site/status/replicated_servers.h"

namespace perdure::site {
namespace {

constexpr Duration names_patience = 2s;

std::unexpected<Error> stopped() { return fail(ECONNREFUSED, "it is not running"); }

/// As far as site.toml and this machine's folders tell. Port 0 leaves it to the name service.
Attendee locate(const Part& part) {
  Attendee attendee{.part = part, .address = part.address, .reply = fail(EAGAIN, "it is starting")};
  if (part.kind == Kind::etcd) attendee.address = address_of(part.address, Door::keeper);
  if (!is_server(part.kind)) return attendee;
  if (const auto pid = holder_of(part)) {
    const auto published = io::Address::parse(published_address(part, *pid).value_or(""));
    attendee.address = published.value_or(part.address);
  } else if (is_here(part)) {
    attendee.reply = stopped();
  } else {
    attendee.reply = fail(ENOTCONN, "no names replica says where it is");
  }
  return attendee;
}

/// Its node knows best where it is.
Attendee locate(const Site& site, Part part, const ReplicatedServer& server) {
  const Part* node =
      server.node ? site.find(fmt::format("node-{}", server.node->value())) : nullptr;
  if (node != nullptr) part.machine = node->machine;
  const io::Address address = io::Address::parse(server.address).value_or(part.address);
  return {std::move(part), address, server.pid == 0 ? stopped() : fail(EAGAIN, "it is starting")};
}

void ask_all(const Context& context, io::Network& network, const std::vector<Attendee*>& attendees,
             const std::string& request, Duration patience) {
  std::map<Attendee*, std::unique_ptr<io::Link>> links;
  Hold deadline;
  const auto wait_on = [&] {
    deadline = context.loop->after(links.empty() ? 0s : patience, [&] { context.loop->stop(); });
  };
  const auto settle = [&](Attendee* attendee, Result<PartReply> reply) {
    attendee->reply = std::move(reply);
    links.erase(attendee);
    wait_on();
  };
  for (Attendee* attendee : attendees) {
    attendee->reply = fail(ETIMEDOUT, "{}: no answer", attendee->address.text());
    io::Link& link = *(links[attendee] = network.dial(attendee->address, part_service));
    link.start({.on_message =
                    [&settle, attendee](std::string_view bytes) {
                      PartReply reply;
                      reply.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
                      // A server's port may have passed to another part.
                      if (reply.name() != attendee->part.name) return settle(attendee, stopped());
                      settle(attendee, std::move(reply));
                    },
                .on_close = [&settle, attendee](
                                const Error& error) { settle(attendee, std::unexpected(error)); }});
    link.send(request);
  }
  wait_on();
  context.loop->run();
}

}  // namespace

net::KeyIds Attendee::keys() const {
  return {
      .in_use = reply->key_in_use(), .next = reply->next_key(), .previous = reply->previous_key()};
}

bool Attendee::is_at_odds_with(const net::KeyIds& own) const {
  if (!reply) return reply.error().code == EACCES;
  return !own.holds(reply->key_in_use()) || !keys().holds(own.in_use);
}

bool is_here(const Part& part) {
  std::error_code ignored;
  return std::filesystem::exists(part.dir(), ignored) && is_local(part.machine->host) &&
         find_holder(part);
}

std::vector<Attendee> find_attendees(const Context& context) {
  std::set<std::string> names;
  const auto table =
      names::subscribe(*context.loop, *context.network, context.site.addresses_of(Kind::names),
                       [&](const std::vector<std::string>& changed) {
                         names.insert(changed.begin(), changed.end());
                         context.loop->stop();
                       });
  const auto may_run = [](const Part& part) { return holder_of(part) || !is_here(part); };
  if (std::ranges::any_of(context.site.parts_of(Kind::names), may_run)) {
    const Instant deadline = context.loop->now() + names_patience;
    const Hold timer = context.loop->after(names_patience, [&] { context.loop->stop(); });
    while (!table->complete() && context.loop->now() < deadline) context.loop->run();
  }

  const auto look_up = [&](Attendee& server) {
    const names::Entry* entry = table->find(server.part.name);
    if (entry != nullptr && entry->running()) {
      server.address = io::Address::parse(entry->address()).value_or(server.address);
    } else if (server.reply.error().code == ENOTCONN && (entry != nullptr || table->complete())) {
      server.reply = stopped();
    }
  };
  std::vector<Attendee> attendees;
  const Site& site = context.site;
  const bool asks_nodes =
      std::ranges::any_of(site.parts, std::bind_front(may_be_replicated, std::cref(site)));
  const ReplicatedServers replicated = asks_nodes ? survey_servers(context) : ReplicatedServers();
  for (const Part& part : site.parts) {
    names.erase(part.name);
    if (const auto server = replicated.find(part.name); server != replicated.end()) {
      attendees.push_back(locate(site, part, server->second));
      continue;
    }
    Attendee& attendee = attendees.emplace_back(locate(part));
    if (attendee.address.port == 0) look_up(attendee);
  }
  for (const std::string& name : names) {
    Attendee unlisted{.part = {.name = name, .kind = Kind::storage}, .reply = stopped()};
    look_up(unlisted);
    if (unlisted.address.port != 0) attendees.push_back(std::move(unlisted));
  }
  return attendees;
}

void call_roll(const Context& context, std::span<Attendee> attendees, const PartRequest& request,
               Duration patience) {
  std::vector<Attendee*> asked;
  for (Attendee& attendee : attendees) {
    if (attendee.address.port != 0) asked.push_back(&attendee);
  }
  ask_all(context, *context.network, asked, request.SerializeAsString(), patience);

  std::erase_if(
      asked, [](const Attendee* one) { return one->reply || one->reply.error().code != EACCES; });
  const net::Keys& keys = context.keys.keys();
  if (asked.empty() || keys.size() == 1) return;
  const auto network = net::make_network(*context.loop, {keys[1], keys[0]});
  ask_all(context, *network, asked, request.SerializeAsString(), patience);
}

}  // namespace perdure::site
