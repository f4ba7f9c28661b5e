#include "volumes/shard_service.h"

#include <spdlog/spdlog.h>

#include "store/log/config.h"

namespace perdure::volumes {

class ShardService::Adoption final : public store::Adoption {
 public:
  Adoption(ShardService& service, ShardId shard, Ballot ballot)
      : service_(service), shard_(shard), ballot_(ballot), elected_at_(service.loop_.now()) {
    if (const auto status = service.store_.find_status(shard)) {
      contents_.era = status->era();
      const std::string& first = status->config().first_record();
      if (!first.empty()) contents_.read({}, first);
    }
  }

  void read(store::LogIndex index, std::string_view payload) override {
    contents_.read(index, payload);
  }
  bool digest() override { return true; }

  void on_owned() override {
    Owned& owned = service_.owned_[shard_];
    owned.ballot = ballot_;
    if (contents_.soundness) {
      Host* host = service_.host_;
      owned.log = std::make_unique<VolumeLog>(
          service_.loop_, service_.store_, shard_,
          host != nullptr ? host->unopposed_since(shard_) : elected_at_, std::move(contents_));
      if (host != nullptr) host->on_owned(shard_, ballot_, **owned.log);
    } else {
      owned.log = std::unexpected(contents_.soundness.error());
      spdlog::error("shard {}: {}", shard_.value(), owned.log.error().message);
    }
    service_.tell_watchers(shard_);
  }

 private:
  ShardService& service_;
  ShardId shard_;
  Ballot ballot_;
  Instant elected_at_;
  Contents contents_;
};

ShardService::ShardService(io::Loop& loop, io::Network& network, io::Port& port,
                           store::Store& store, Host* host)
    : loop_(loop),
      network_(network),
      store_(store),
      host_(host),
      serving_(
          port.serve(std::string(service_name), std::bind_front(&ShardService::accept, this))) {}

const std::optional<Layout>& ShardService::layout() {
  if (layout_) return layout_;
  for (const store::ShardStatus& status : store_.status()) {
    const store::ShardConfig& config = status.config();
    if (config.shard_count() == 0) continue;
    layout_ = Layout::after(config.shard_count());
  }
  return layout_;
}

bool ShardService::is_volume_shard(ShardId shard) {
  return layout() && shard.value() >= layout_->first_shard;
}

std::unique_ptr<store::Adoption> ShardService::on_elected(ShardId shard, Ballot ballot) {
  return std::make_unique<Adoption>(*this, shard, ballot);
}

void ShardService::on_committed(ShardId shard, store::LogIndex through) {
  const auto owned = owned_.find(shard);
  if (owned == owned_.end() || !owned->second.log) return;
  (*owned->second.log)->on_committed(through);
  if (host_ != nullptr) host_->on_committed(shard);
}

void ShardService::on_lost(ShardId shard) {
  if (host_ != nullptr) host_->on_lost(shard);
  if (owned_.erase(shard) > 0) tell_watchers(shard);
}

void ShardService::accept(std::unique_ptr<io::Link> link) {
  const auto caller = callers_.emplace(callers_.end());
  caller->link = std::move(link);
  const auto on_message = [this, caller](std::string_view bytes) {
    if (caller->onward) return caller->onward->send(bytes);
    Request request;
    const bool is_sound = request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
                          (request.kind() == Request::LIST || VolumeId::parse(request.volume()));
    if (is_sound && !request.has_relay_to()) return serve(*caller, request);
    if (!is_sound || !begin_relay(caller, std::move(request))) callers_.erase(caller);
  };
  caller->link->start({.on_message = on_message,
                       .on_close = [this, caller](const Error&) { callers_.erase(caller); }});
}

Result<> ShardService::begin_relay(std::list<Caller>::iterator caller, Request request) {
  const io::Address address =
      TRY(io::Address::parse(store_.addresses()[NodeId{request.relay_to()}]));
  caller->onward = network_.dial(address, service_name);
  caller->onward->start(
      {.on_message = [caller](std::string_view bytes) { caller->link->send(bytes); },
       .on_close = [this, caller](const Error&) { callers_.erase(caller); }});
  request.clear_relay_to();
  caller->onward->send(request.SerializeAsString());
  return {};
}

void ShardService::serve(Caller& caller, const Request& request) {
  caller.heard_at = loop_.now();
  if (request.kind() == Request::START || request.kind() == Request::ADVANCE)
    caller.serves = request.volume();
  if (request.kind() == Request::LIST) {
    Reply reply;
    reply.set_number(request.number());
    *reply.mutable_listing() = host_ != nullptr ? host_->list() : Listing();
    return caller.link->send(reply.SerializeAsString());
  }
  if (!layout()) {
    Reply reply;
    reply.mutable_standing();
    return caller.link->send(reply.SerializeAsString());
  }
  const ShardId shard = layout_->shard_of(*VolumeId::parse(request.volume()));
  if (request.kind() == Request::WATCH) {
    caller.watches = shard;
    return caller.link->send(standing_in(shard));
  }
  const auto owned = owned_.find(shard);
  if (owned == owned_.end() || !owned->second.log) return;
  const auto respond = caller.lifetime.guard(
      [this, &caller, number = request.number(),
       probed = request.kind() == Request::PROBE ? request.volume() : ""](Reply reply) {
        if (reply.has_last_commit()) add_signs_of_life(probed, *reply.mutable_last_commit());
        reply.set_number(number);
        caller.link->send(reply.SerializeAsString());
      });
  host_ != nullptr ? host_->serve(shard, request, respond)
                   : (*owned->second.log)->serve(request, respond);
}

void ShardService::add_signs_of_life(const std::string& volume, Reply::LastCommit& last) const {
  std::optional<Instant> heard_at;
  for (const Caller& caller : callers_) {
    if (caller.serves == volume) heard_at = std::max(heard_at, std::optional(caller.heard_at));
  }
  if (!heard_at) return;
  last.set_heard_at_ns(Duration(heard_at->time_since_epoch()).count());
  last.set_silence_ns((loop_.now() - *heard_at).count());
}

std::string ShardService::standing_in(ShardId shard) const {
  Reply reply;
  Standing& standing = *reply.mutable_standing();
  standing.set_shard(shard.value());
  if (const auto status = store_.find_status(shard); status && !status->removed()) {
    standing.set_trouble(status->trouble());
    const std::map<NodeId, std::string> addresses = store_.addresses();
    for (const NodeId node : store::participants(status->config())) {
      const auto address = addresses.find(node);
      if (address != addresses.end()) (*standing.mutable_members())[node.value()] = address->second;
    }
  }
  if (const auto owned = owned_.find(shard); owned != owned_.end()) {
    const auto& [ballot, log] = owned->second;
    log ? standing.set_ballot(ballot.value()) : standing.set_trouble(log.error().message);
  }
  return reply.SerializeAsString();
}

void ShardService::tell_watchers(ShardId shard) {
  const std::string standing = standing_in(shard);
  for (const Caller& caller : callers_) {
    if (caller.watches == shard) caller.link->send(standing);
  }
}

}  // namespace perdure::volumes
