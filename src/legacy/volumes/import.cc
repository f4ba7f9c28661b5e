#include "legacy/volumes/import.h"

#include <tuple>

#include "base/invariant.h"
#include "volumes/volume_log.h"

namespace perdure::volumes {
namespace {

constexpr Duration patience = 10s;

/// The nonce only breaks a tie, so that two coordinators make the same plan.
auto rank_of(const names::Position& position) {
  return std::tuple(position.incarnation(), position.commit(), position.nonce());
}

}  // namespace

void OldPositions::raise(const std::string& volume, const names::Position& position) {
  if (position.incarnation() == 0 || !VolumeId::parse(volume)) return;
  names::Position& highest = *volumes_[volume].mutable_position();
  if (rank_of(position) > rank_of(highest)) highest = position;
}

void OldPositions::retire(const std::string& volume) {
  if (VolumeId::parse(volume)) volumes_[volume].set_is_retired(true);
}

bool OldPositions::merge(std::string_view record) {
  Record read;
  if (!read.ParseFromArray(record.data(), static_cast<int>(record.size()))) return false;
  for (const Volume& volume : read.volumes()) {
    raise(volume.id(), volume.position());
    if (volume.is_retired()) retire(volume.id());
  }
  return true;
}

std::string OldPositions::encode() const {
  Record record = empty_record();
  for (const auto& [id, volume] : volumes_) (*record.add_volumes() = volume).set_id(id);
  return record.SerializeAsString();
}

std::map<ShardId, std::string> OldPositions::encode_by_shard(const Layout& layout) const {
  std::map<ShardId, OldPositions> parts;
  for (const auto& entry : volumes_) {
    parts[layout.shard_of(VolumeId::parse(entry.first).value())].volumes_.insert(entry);
  }
  std::map<ShardId, std::string> records;
  for (const auto& [shard, part] : parts) records[shard] = part.encode();
  return records;
}

Hold offer_for_import(io::Port& port, std::string record) {
  const auto callers = std::make_shared<std::list<std::unique_ptr<io::Link>>>();
  return port.serve(std::string(import_service), [callers, record = std::move(record)](
                                                     std::unique_ptr<io::Link> link) {
    const auto caller = callers->insert(callers->end(), std::move(link));
    (*caller)->start({.on_message = [](std::string_view) {},
                      .on_close = [&all = *callers, caller](const Error&) { all.erase(caller); }});
    (*caller)->send(record);
  });
}

Import::Import(io::Loop& loop, io::Network& network, const std::map<NodeId, io::Address>& nodes,
               Layout layout, Done done)
    : layout_(std::move(layout)),
      done_(std::move(done)),
      deadline_(loop, [this] { give_up(awaited_.begin()->first, "no answer"); }) {
  INVARIANT(!nodes.empty());
  for (const auto& [node, address] : nodes) {
    auto& link = awaited_[node] = network.dial(address, import_service);
    link->start(
        {.on_message = std::bind_front(&Import::on_record, this, node),
         .on_close = [this, id = node](const Error& error) { give_up(id, error.message); }});
  }
  deadline_.set_after(patience);
}

void Import::on_record(NodeId node, std::string_view record) {
  if (!positions_.merge(record)) return give_up(node, "its answer is damaged");
  awaited_.erase(node);
  if (!awaited_.empty()) return;
  deadline_.cancel();
  done_(positions_.encode_by_shard(layout_));
}

void Import::give_up(NodeId node, std::string_view cause) {
  auto failure = fail(EAGAIN, "node-{} has not said how far it has seen the servers get: {}",
                      node.value(), cause);
  awaited_.clear();
  deadline_.cancel();
  done_(std::move(failure));
}

}  // namespace perdure::volumes
