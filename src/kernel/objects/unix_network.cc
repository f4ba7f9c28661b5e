#include "kernel/objects/unix_network.h"

#include <utility>

namespace perdure::kernel {

UnixNetwork::~UnixNetwork() {
  while (!endpoints_.empty()) close(endpoints_.begin()->first);
}

UnixEndpoint& UnixNetwork::open(int type, int process) {
  UnixEndpoint& endpoint = endpoints_[++last_id_];
  endpoint.state.set_id(last_id_);
  endpoint.state.set_type(type);
  endpoint.state.set_process(process);
  return endpoint;
}

void UnixNetwork::close(std::uint64_t id) {
  // It leaves the map first, since the files in its inbox may be sockets that close in turn.
  auto closed = endpoints_.extract(id);
  if (closed.empty()) return;
  UnixEndpoint& endpoint = closed.mapped();
  for (const Socket::Message& message : endpoint.inbox) count_out(endpoint, message);

  UnixEndpoint* peer = find(endpoint.state.peer());
  if (peer == nullptr || endpoint.state.type() == SOCK_DGRAM) return;
  peer->state.set_input_shut(true);
  peer->state.set_output_shut(true);
  if (!endpoint.inbox.empty()) peer->state.set_error(ECONNRESET);
  peer->note_change();
}

UnixEndpoint* UnixNetwork::find(std::uint64_t id) {
  const auto found = endpoints_.find(id);
  return found == endpoints_.end() ? nullptr : &found->second;
}

UnixEndpoint* UnixNetwork::bound_to(std::string_view place) {
  for (auto& [id, endpoint] : endpoints_) {
    if (endpoint.state.place() == place) return &endpoint;
  }
  return nullptr;
}

Result<> UnixNetwork::deliver(UnixEndpoint& target, Socket::Message message) {
  if (files_in_flight_ + message.files.size() > files_in_flight_max) return fail(ETOOMANYREFS);
  if (bytes_in_flight_ + message.bytes.size() > bytes_in_flight_max) return fail(ENOBUFS);
  count_in(target, message);
  target.note_change();
  const bool continues = target.state.type() == SOCK_STREAM && message.files.empty() &&
                         !target.inbox.empty() && target.inbox.back().files.empty();
  if (continues) {
    target.inbox.back().bytes += message.bytes;
  } else {
    target.inbox.push_back(std::move(message));
  }
  return {};
}

Socket::Message UnixNetwork::take(UnixEndpoint& endpoint, std::size_t size) {
  Socket::Message& first = endpoint.inbox.front();
  Socket::Message taken{first.bytes.substr(0, size), first.address, std::exchange(first.files, {})};
  first.bytes.erase(0, size);
  if (first.bytes.empty()) endpoint.inbox.pop_front();
  count_out(endpoint, taken);
  // Its peer may be waiting for room.
  if (UnixEndpoint* peer = find(endpoint.state.peer())) peer->note_change();
  return taken;
}

void UnixNetwork::count_in(UnixEndpoint& endpoint, const Socket::Message& message) {
  endpoint.inbox_bytes += message.bytes.size();
  bytes_in_flight_ += message.bytes.size();
  files_in_flight_ += message.files.size();
}

void UnixNetwork::count_out(UnixEndpoint& endpoint, const Socket::Message& message) {
  endpoint.inbox_bytes -= message.bytes.size();
  bytes_in_flight_ -= message.bytes.size();
  files_in_flight_ -= message.files.size();
}

SavedUnixNetwork UnixNetwork::save(files::Saver& saver) const {
  SavedUnixNetwork saved;
  saved.set_last_id(last_id_);
  for (const auto& [id, endpoint] : endpoints_) {
    SavedUnixNetwork::Endpoint& entry = *saved.add_endpoints();
    *entry.mutable_state() = endpoint.state;
    for (const Socket::Message& message : endpoint.inbox) {
      SavedUnixNetwork::Message& waiting = *entry.add_inbox();
      waiting.set_bytes(message.bytes);
      waiting.set_address(message.address);
      for (const files::FileRef& file : message.files) waiting.add_files(saver.add(*file));
    }
  }
  return saved;
}

Result<> UnixNetwork::restore(const SavedUnixNetwork& saved, files::Restorer& restorer) {
  last_id_ = saved.last_id();
  for (const auto& entry : saved.endpoints()) endpoints_[entry.state().id()].state = entry.state();
  for (const auto& entry : saved.endpoints()) {
    UnixEndpoint& endpoint = endpoints_.at(entry.state().id());
    for (const SavedUnixNetwork::Message& waiting : entry.inbox()) {
      Socket::Message message{waiting.bytes(), waiting.address()};
      for (const auto index : waiting.files()) message.files.push_back(TRY(restorer.file(index)));
      count_in(endpoint, message);
      endpoint.inbox.push_back(std::move(message));
    }
  }
  return {};
}

}  // namespace perdure::kernel
