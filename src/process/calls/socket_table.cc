#include "process/calls/socket_table.h"

#include <sys/epoll.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>

#include "calls/protocol.h"
#include "outside/network.h"

namespace perdure::process {
namespace {

/// A process does not end before its bytes have left, so a peer that reads nothing gets this long.
constexpr Duration linger_max = 60s;

/// Pins may take half of the node's descriptors, and it needs some for itself.
std::size_t node_share() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<std::size_t>(limit.rlim_cur / 4, node_sockets_max);
}

bool opens(const calls::Operation& operation) {
  return operation.code() == outside::network_connect ||
         operation.code() == outside::network_open_datagrams;
}

}  // namespace

void SocketTable::start(CallId id, std::shared_ptr<const calls::Request> request) {
  const calls::Operation& operation = request->operation();
  if (opens(operation)) {
    if (auto added = add_line(id); !added) return answer(id, std::unexpected(added.error()));
  }
  if (calls::is_read(operation)) return perform({id, std::move(request)});
  events_.after_commit([this, id, request = std::move(request)] { perform({id, request}); });
}

Result<> SocketTable::add_line(CallId opening) {
  if (lines_.size() >= process_sockets_max || facilities_.sockets >= node_share()) {
    return fail(ENOBUFS);
  }
  if (!epoll_) {
    epoll_ = Fd(::epoll_create1(EPOLL_CLOEXEC));
    if (!epoll_) return fail(ENOBUFS);
    watch_ = facilities_.loop.watch(epoll_.get(), [this] { on_ready(); });
  }
  lines_.emplace(opening, Line{HostSocket(opening, std::bind_front(&SocketTable::answer, this))});
  ++facilities_.sockets;
  return {};
}

void SocketTable::perform(HostSocket::Job job) {
  const calls::Operation& operation = job.request->operation();
  if (opens(operation)) return lines_.at(job.id).socket.open(operation, epoll_.get());
  const auto line = lines_.find(CallId{static_cast<std::uint64_t>(operation.numbers(0))});
  if (line == lines_.end()) return reset(job.id);
  line->second.socket.add(std::move(job));
}

void SocketTable::on_ready() {
  std::array<epoll_event, process_sockets_max> ready{};
  const int count = ::epoll_wait(epoll_.get(), ready.data(), ready.size(), 0);
  for (int index = 0; index < count; ++index) {
    // One that has closed may still be reported while a child that is being started has a copy.
    const auto found = lines_.find(CallId{ready[index].data.u64});
    if (found == lines_.end()) continue;
    Line& line = found->second;
    line.socket.advance();
    if (line.linger && !line.socket.has_output()) close(found->first);
  }
}

void SocketTable::hang_up(CallId opening) {
  if (!lines_.contains(opening)) return;
  events_.after_commit([this, opening] {
    Line& line = lines_.at(opening);
    line.socket.stop_listening();
    line.socket.reset_unless_closed();
    if (!line.socket.has_output() || !line.socket.may_linger()) return close(opening);
    linger(opening);
  });
}

void SocketTable::linger(CallId opening) {
  Line& line = lines_.at(opening);
  line.linger =
      facilities_.loop.after(linger_max, [this, opening, sent = line.socket.bytes_sent()] {
        HostSocket& socket = lines_.at(opening).socket;
        // The host tells of room only once there is much of it.
        socket.advance();
        if (socket.has_output() && socket.bytes_sent() != sent) return linger(opening);
        close(opening);
      });
}

void SocketTable::close(CallId opening) {
  lines_.extract(opening).mapped().socket.fail_output(ETIMEDOUT);
  --facilities_.sockets;
}

void SocketTable::answer(CallId id, Result<calls::Outcome> result) {
  events_.answer(id, result ? std::move(*result) : calls::refusal(result.error().code));
}

}  // namespace perdure::process
