#include "node/witness.h"

#include <algorithm>
#include <set>

#include "calls/channel.h"
#include "calls/position_saver.h"
#include "names/protocol.h"
#include "names/restart_order.h"
#include "names/table.h"
#include "store/fences.h"

namespace perdure::node {
namespace {

constexpr Duration readings_life = 5s;
constexpr Duration review_pause = 500ms;
/// A start that still waits is asked about each second, and its admission is announced at once.
constexpr Duration admission_patience = 5s;
/// The fence of a volume that has lost its name. No incarnation gets that far.
constexpr std::uint64_t given_up = std::uint64_t{1} << 62;

void raise(names::Position& highest, const calls::Sighting* seen) {
  if (seen == nullptr) return;
  names::Position position;
  position.set_incarnation(seen->incarnation());
  position.set_nonce(seen->nonce());
  position.set_commit(seen->commit());
  if (names::is_later(position, highest)) highest = position;
}

store::wire::Fence make_fence(const std::string& name, const std::string& volume,
                              std::uint64_t incarnation, std::uint64_t admitted = 0) {
  store::wire::Fence fence;
  fence.set_name(name);
  fence.set_volume(volume);
  fence.set_incarnation(incarnation);
  fence.set_admitted(admitted);
  return fence;
}

bool is_former(const names::Entry& entry, const std::string& volume) {
  return std::ranges::count(entry.former_volumes(), volume) > 0;
}

store::wire::Fence fence_for(const names::Inquiry::Server& server) {
  store::wire::Fence fence = make_fence(server.name(), server.volume(), server.incarnation(),
                                        server.has_passed() ? server.incarnation() : 0);
  fence.set_nonce(server.nonce());
  return fence;
}

}  // namespace

Witness::Witness(io::Loop& loop, io::Network& network, io::Port& port, store::Store& store,
                 calls::Client& client, OwnedLogs owned)
    : loop_(loop),
      network_(network),
      store_(store),
      client_(client),
      owned_(std::move(owned)),
      watching_(store.fences()->watch(std::bind_front(&Witness::on_fence, this))),
      testifying_(port.serve(std::string(names::witness_service),
                             [this](std::unique_ptr<io::Link> link) {
                               beat(accept(std::move(link), &Witness::on_inquiry));
                             })),
      saving_(port.serve(std::string(calls::save_service), [this](std::unique_ptr<io::Link> link) {
        accept(std::move(link), &Witness::save);
      })) {}

template <typename Request>
Witness::Caller& Witness::accept(std::unique_ptr<io::Link> link,
                                 void (Witness::*serve)(Caller&, const Request&)) {
  const auto caller = callers_.emplace(callers_.end());
  caller->link = std::move(link);
  const auto on_message = [this, caller, serve](std::string_view bytes) {
    Request request;
    if (request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      (this->*serve)(*caller, request);
    } else {
      callers_.erase(caller);
    }
  };
  caller->link->start({.on_message = on_message,
                       .on_close = [this, caller](const Error&) { callers_.erase(caller); }});
  return *caller;
}

void Witness::beat(Caller& caller) {
  caller.link->send(names::Testimony().SerializeAsString());
  caller.heartbeat = loop_.after(names::table_heartbeat, [this, &caller] { beat(caller); });
}

void Witness::on_inquiry(Caller& caller, const names::Inquiry& inquiry) {
  store::wire::FenceList list;
  for (const names::Inquiry::Server& server : inquiry.servers()) {
    if (server.incarnation() > 0) {
      store::wire::Fence& fence = *list.add_fences() = fence_for(server);
      // It is about to be refused, and must not stop the start that came first.
      if (store_.fences()->has_rival(fence)) fence.clear_admitted();
    }
    for (const std::string& volume : server.former_volumes()) {
      *list.add_fences() = make_fence(server.name(), volume, given_up, given_up);
    }
  }
  store_.fences()->raise(list);
  store_.fences()->when_kept(caller.lifetime.guard(
      [this, &caller, inquiry](bool are_kept) { testify(caller, inquiry, are_kept); }));
}

void Witness::on_fence(const store::wire::Fence& fence) {
  const names::Entry& entry = client_.channel_to(fence.name()).entry();
  if (fence.admitted() == given_up && is_former(entry, fence.volume())) return;
  client_.expect(fence.name(), fence.volume(), fence.incarnation());
  Unsettled& known = unsettled_[{fence.name(), fence.volume()}];
  if (fence.admitted() > known.admitted) known.names_a_start = fence.nonce() != 0;
  known.incarnation = std::max(known.incarnation, fence.incarnation());
  known.admitted = std::max(known.admitted, fence.admitted());
  known.quiet_since = loop_.now();
  if (!review_.is_set()) review_.set_after(review_pause);
}

void Witness::review_fences() {
  store::wire::FenceList admissions;
  for (auto& [key, fence] : std::exchange(unsettled_, {})) {
    const auto& [name, volume] = key;
    const names::Entry& entry = client_.channel_to(name).entry();
    if (is_former(entry, volume)) {
      // It is kept for the peers whose tables are behind.
      *admissions.add_fences() = make_fence(name, volume, given_up, given_up);
      continue;
    }
    const std::uint64_t announced = entry.volume() == volume ? entry.position().incarnation() : 0;
    // The replicas that this node hears may have missed the admission too.
    if (announced < fence.admitted) client_.expect(name, volume, fence.admitted);
    const std::uint64_t latest = client_.latest_incarnation(name, volume);
    // One that the client has given up on would otherwise stop it again at each start.
    if (latest < fence.incarnation) store_.fences()->lower(make_fence(name, volume, latest));
    if (announced < latest) {
      if (announced > 0 && announced < fence.admitted) order_restart_if_stranded(entry, fence);
      fence.incarnation = std::min(fence.incarnation, latest);
      unsettled_[key] = std::move(fence);
    } else if (announced > fence.admitted) {
      *admissions.add_fences() = make_fence(name, volume, announced, announced);
    }
  }
  store_.fences()->note(admissions);
  if (!unsettled_.empty()) review_.set_after(review_pause);
}

void Witness::order_restart_if_stranded(const names::Entry& entry, Unsettled& fence) {
  if (!fence.names_a_start || !entry.running()) return;
  if (loop_.now() - fence.quiet_since < admission_patience) return;
  fence.quiet_since = loop_.now();
  fence.order = names::order_restart(network_, entry, fence.admitted);
}

void Witness::testify(Caller& caller, const names::Inquiry& inquiry, bool are_fences_kept) {
  names::Testimony testimony;
  testimony.set_number(inquiry.number());
  if (const auto site = store_.site()) *testimony.mutable_site() = *site;
  for (const names::Inquiry::Server& server : inquiry.servers()) {
    if (store_.fences()->has_rival(fence_for(server)))
      testimony.add_rivalled(testimony.seen_size());
    // A reply that no process took may still be presented to the server later.
    const calls::Sighting seen = client_.last_seen(server.name());
    raise(*testimony.add_seen(), seen.volume() == server.volume() ? &seen : nullptr);
  }

  std::map<ShardId, const process::Positions*> owned;
  for (process::ShardLog* log : owned_()) owned[log->shard()] = &log->positions();
  const std::set<std::uint64_t> to_read(inquiry.shards_to_read().begin(),
                                        inquiry.shards_to_read().end());
  for (store::ShardStatus& status : store_.status()) {
    names::Testimony::Replica& replica = *testimony.add_replicas();
    const ShardId shard{status.config().shard()};
    replica.set_is_owner(owned.contains(shard));
    replica.set_is_read(replica.is_owner() || to_read.contains(shard.value()));
    if (replica.is_read()) {
      const process::Positions& positions = replica.is_owner() ? *owned[shard] : read(status);
      for (int place = 0; place < inquiry.servers_size(); ++place) {
        const names::Inquiry::Server& server = inquiry.servers(place);
        raise(*testimony.mutable_seen(place), positions.find(server.volume()));
        if (positions.is_writing_to(server.name())) replica.add_writing(place);
      }
    }
    status.clear_trouble();
    // It might forget this question, as one that has lost its disk would.
    if (!are_fences_kept) status.set_whole(false);
    *replica.mutable_status() = std::move(status);
  }

  const std::set<std::uint64_t> known(inquiry.known_nodes().begin(), inquiry.known_nodes().end());
  for (const auto& [node, address] : store_.addresses()) {
    if (!known.contains(node.value())) (*testimony.mutable_addresses())[node.value()] = address;
  }
  caller.link->send(testimony.SerializeAsString());
}

const process::Positions& Witness::read(const store::ShardStatus& status) {
  readings_expiry_ = loop_.after(readings_life, [this] { readings_.clear(); });
  const ShardId shard{status.config().shard()};
  const std::tuple head(status.era(), status.head_ballot(), status.head_index());
  Reading& reading = readings_[shard];
  if (!reading.positions || reading.head != head) {
    reading = {head, std::make_unique<process::Positions>()};
    store_.peek(shard, [&](std::string_view record) { reading.positions->read(record); });
  }
  return *reading.positions;
}

void Witness::save(Caller& caller, const calls::SaveRequest& request) {
  const auto reply = [this, &caller, request](bool is_saved) {
    calls::SaveReply message;
    message.set_number(request.number());
    message.set_is_saved(is_saved);
    const std::string& volume = request.seen().volume();
    const bool is_given_up =
        !volume.empty() && is_former(client_.channel_to(request.server()).entry(), volume);
    message.set_incarnation(is_given_up ? given_up
                                        : client_.latest_incarnation(request.server(), volume));
    caller.link->send(message.SerializeAsString());
  };
  const std::vector<process::ShardLog*> logs = owned_();
  if (request.seen().incarnation() == 0) {
    // A full disk makes an owner resign, and the command may be the one that frees it.
    return reply(!logs.empty() ||
                 std::ranges::any_of(store_.status(), &store::ShardStatus::disk_fails));
  }
  if (logs.empty()) return reply(false);
  process::ShardLog& log = *logs[loop_.random() % logs.size()];
  log.positions().note(request.seen());
  log.when_committed(log.append_positions(), caller.lifetime.guard([reply] { reply(true); }));
}

}  // namespace perdure::node
