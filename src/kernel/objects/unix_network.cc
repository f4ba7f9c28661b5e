#include "kernel/objects/unix_network.h"

#include <utility>

namespace perdure::kernel {
namespace {

/// Linux's, for a new connection on the loopback device.
constexpr std::size_t segment_bytes = 32 << 10;
constexpr Duration cork_time_max = 200ms;

}  // namespace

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
  uncork(endpoint);
  for (const Socket::Message& message : endpoint.inbox) count_out(endpoint, message);

  UnixEndpoint* peer = find(endpoint.state.peer());
  if (peer == nullptr || endpoint.state.type() == SOCK_DGRAM) return;
  uncork(*peer);
  peer->state.set_input_shut(true);
  if (!endpoint.inbox.empty()) peer->state.set_error(ECONNRESET);
  if (!peer->state.is_tcp() || peer->state.error() != 0) peer->state.set_output_shut(true);
  peer->note_change();
}

UnixEndpoint* UnixNetwork::find(std::uint64_t id) {
  const auto found = endpoints_.find(id);
  return found == endpoints_.end() ? nullptr : &found->second;
}

UnixEndpoint* UnixNetwork::bound_to(std::string_view place) {
  return bound_to([&](std::string_view other) { return other == place; });
}

UnixEndpoint* UnixNetwork::bound_to(const std::function<bool(std::string_view)>& is_wanted) {
  for (auto& [id, endpoint] : endpoints_) {
    if (is_wanted(endpoint.state.place())) return &endpoint;
  }
  return nullptr;
}

Result<> UnixNetwork::deliver(UnixEndpoint& target, Socket::Message message) {
  if (files_in_flight_ + message.files.size() > files_in_flight_max) return fail(ETOOMANYREFS);
  if (bytes_in_flight_ + message.bytes.size() > bytes_in_flight_max) return fail(ENOBUFS);
  uncork(target);
  append(target, std::move(message));
  return {};
}

Result<> UnixNetwork::cork(UnixEndpoint& target, std::string_view bytes, Duration now) {
  if (bytes_in_flight_ + bytes.size() > bytes_in_flight_max) return fail(ENOBUFS);
  if (corked_.insert(target.state.id()).second) {
    target.state.set_corked_until_ns((now + cork_time_max).count());
  }
  std::string& held = target.state.mutable_corked()->append(bytes);
  const std::size_t whole = held.size() - held.size() % segment_bytes;
  bytes_in_flight_ += bytes.size() - whole;
  if (whole > 0) append(target, {held.substr(0, whole)});
  held.erase(0, whole);
  if (held.empty()) corked_.erase(target.state.id());
  return {};
}

void UnixNetwork::uncork(UnixEndpoint& target) {
  if (corked_.erase(target.state.id()) == 0) return;
  bytes_in_flight_ -= target.state.corked().size();
  append(target, {std::exchange(*target.state.mutable_corked(), {})});
}

bool UnixNetwork::uncork_due(Duration now) {
  const std::size_t before = corked_.size();
  for (auto next = corked_.begin(); next != corked_.end();) {
    UnixEndpoint& endpoint = endpoints_.at(*next++);
    if (endpoint.state.corked_until_ns() <= now.count()) uncork(endpoint);
  }
  return corked_.size() < before;
}

std::optional<Duration> UnixNetwork::next_uncorking() const {
  std::optional<Duration> next;
  for (const std::uint64_t id : corked_) {
    const Duration until(endpoints_.at(id).state.corked_until_ns());
    next = std::min(until, next.value_or(until));
  }
  return next;
}

void UnixNetwork::append(UnixEndpoint& target, Socket::Message message) {
  count_in(target, message);
  target.note_change();
  target.state.mutable_edges()->set_input(target.state.edges().input() + 1);
  const bool continues = target.state.type() == SOCK_STREAM && message.files.empty() &&
                         !target.inbox.empty() && target.inbox.back().files.empty();
  if (continues) {
    target.inbox.back().bytes += message.bytes;
  } else {
    target.inbox.push_back(std::move(message));
  }
}

Socket::Message UnixNetwork::take(UnixEndpoint& endpoint, std::size_t size) {
  Socket::Message& first = endpoint.inbox.front();
  Socket::Message taken{first.bytes.substr(0, size), first.address, std::exchange(first.files, {})};
  first.bytes.erase(0, size);
  if (first.bytes.empty()) endpoint.inbox.pop_front();
  count_out(endpoint, taken);
  // Its peer may be waiting for room.
  if (UnixEndpoint* peer = find(endpoint.state.peer())) peer->note_room_to_send();
  return taken;
}

void UnixNetwork::tell_senders(const UnixEndpoint& endpoint) {
  for (auto& [id, sender] : endpoints_) {
    if (find(sender.state.peer()) == &endpoint) sender.note_room_to_send();
  }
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
    if (!endpoint.state.corked().empty()) corked_.insert(endpoint.state.id());
    bytes_in_flight_ += endpoint.state.corked().size();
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
