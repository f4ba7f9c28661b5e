#include "process/targets/network_target.h"

#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "calls/protocol.h"
#include "outside/grants.h"
#include "outside/network.h"
#include "process/targets/published_port.h"

namespace perdure::process {
namespace {

/// A process does not end before its bytes have left, so a peer that reads nothing gets this long.
constexpr Duration linger_max = 60s;
/// A peer may not read until the program has ended, which Linux would not hold up.
constexpr Duration last_drain_max = 2s;
constexpr Duration acknowledgement_pause_max = 50ms;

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

CallReport NetworkTarget::report_on(const Call& call) const {
  CallReport report{.target = "network", .operation = "read", .may_wait = true};
  if (!call.has_effect()) return report;
  report.operation = "send";
  report.complaint_in_upgrade =
      "is held at its upgrade point until a peer has taken what it has sent; "
      "`perdure upgrade --cancel` lets it go on";
  return report;
}

bool NetworkTarget::may_connect(const std::string& address) const {
  for (const std::string& server : context_.facilities.client.servers_open_at(address)) {
    if (outside::Grants(context_.history.spec()).has_all_of(server)) continue;
    context_.report(fmt::format(
        "a connection to the database of {0} was refused, since that asks for no password. Have "
        "it ask for one and restart {0}, or run with --grant {0}",
        server));
    return false;
  }
  return true;
}

void NetworkTarget::start(Call& call) {
  const CallId id = call.id;
  auto request = std::make_shared<const calls::Request>(call.decode_request());
  const calls::Operation& operation = request->operation();
  if (operation.code() == outside::network_connect && !may_connect(operation.strings(0))) {
    return answer(id, fail(EACCES));
  }
  if (operation.code() == outside::network_accept) {
    accepting_.push_back(id);
    return accept_callers();
  }
  if (opens(operation)) {
    if (auto room = prepare_line(); !room) return answer(id, std::unexpected(room.error()));
    add_line(id);
    has_connected_ |= operation.code() == outside::network_connect;
  }
  if (calls::is_read(operation)) return perform({id, std::move(request)});
  context_.output_commit.after_commit(
      [this, id, request = std::move(request)] { perform({id, request}); });
}

Result<> NetworkTarget::prepare_line() {
  const auto is_full = [&] {
    return lines_.size() >= process_sockets_max || context_.facilities.sockets >= node_share();
  };
  if (is_full()) stop_draining();
  if (is_full()) return fail(ENOBUFS);
  if (!epoll_) {
    epoll_ = Fd(::epoll_create1(EPOLL_CLOEXEC));
    if (!epoll_) return fail(ENOBUFS);
    watch_ = context_.facilities.loop.watch(epoll_.get(), [this] { on_ready(); });
  }
  return {};
}

HostSocket& NetworkTarget::add_line(CallId opening) {
  lines_.emplace(opening, Line{HostSocket(context_.facilities.loop, opening,
                                          std::bind_front(&NetworkTarget::answer, this))});
  ++context_.facilities.sockets;
  return lines_.at(opening).socket;
}

void NetworkTarget::accept_callers() {
  for (; !accepting_.empty(); accepting_.pop_front()) {
    Result<Fd> caller = next_caller();
    if (!caller) {
      if (caller.error().code == EAGAIN) return;
      accept_again_ =
          context_.facilities.loop.after(wait_check_every, [this] { accept_callers(); });
      return;
    }
    add_line(accepting_.front()).adopt(std::move(*caller), epoll_.get());
  }
}

Result<Fd> NetworkTarget::next_caller() {
  const auto port = context_.facilities.published.find(context_.history.id());
  if (port == context_.facilities.published.end() || !port->second->listener()) {
    return fail(EADDRINUSE);
  }
  const auto is_incoming = [](const auto& entry) { return entry.second.socket.is_incoming(); };
  if (std::ranges::count_if(lines_, is_incoming) >= incoming_sockets_max) return fail(ENOBUFS);
  TRY(prepare_line());
  const int listener = port->second->listener()->get();
  // It is reported under a number that no call has.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = 0}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, listener, &event) != 0 && errno != EEXIST) {
    return fail(ENOBUFS);
  }
  Fd caller(::accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!caller) return fail(errno);
  return caller;
}

void NetworkTarget::perform(HostSocket::Job job) {
  const calls::Operation& operation = job.request->operation();
  if (operation.code() == outside::network_confirm) return answer(job.id, calls::success());
  if (opens(operation)) return lines_.at(job.id).socket.open(operation, epoll_.get());
  const auto line = lines_.find(CallId{static_cast<std::uint64_t>(operation.numbers(0))});
  if (line == lines_.end()) return reset(job.id);
  line->second.socket.add(std::move(job));
  if (line->second.socket.awaits_acknowledgement()) watch_acknowledgements();
}

void NetworkTarget::watch_acknowledgements(Duration pause) {
  if (acknowledgement_check_) return;
  acknowledgement_check_ = context_.facilities.loop.after(pause, [this, pause] {
    const Duration longer = std::min(2 * pause, acknowledgement_pause_max);
    acknowledgement_check_ = {};
    for (auto next = lines_.begin(); next != lines_.end();) {
      auto& [opening, line] = *next++;
      if (!line.socket.awaits_acknowledgement()) continue;
      line.socket.advance();
      if (line.socket.awaits_acknowledgement()) watch_acknowledgements(longer);
      if (line.linger && !line.socket.has_output()) close(opening);
    }
    if (ended_at_ && context_.facilities.loop.now() - *ended_at_ > last_drain_max) stop_draining();
  });
}

void NetworkTarget::on_program_ended() {
  if (!ended_at_) ended_at_ = context_.facilities.loop.now();
}

std::vector<Instant> NetworkTarget::unanswered_requests() const {
  std::vector<Instant> times;
  for (const auto& [opening, line] : lines_) {
    if (const auto since = line.socket.unanswered_since()) times.push_back(*since);
  }
  return times;
}

void NetworkTarget::stop_draining() {
  for (auto next = lines_.begin(); next != lines_.end();) {
    auto& [opening, line] = *next++;
    if (!line.linger || !line.socket.is_draining()) continue;
    line.socket.stop_draining();
    close(opening);
  }
}

void NetworkTarget::on_ready() {
  std::array<epoll_event, process_sockets_max + 1> ready{};
  const int count = ::epoll_wait(epoll_.get(), ready.data(), ready.size(), 0);
  for (int index = 0; index < count; ++index) {
    // One that has closed may still be reported while a child that is being started has a copy.
    const auto found = lines_.find(CallId{ready[index].data.u64});
    if (found == lines_.end()) continue;
    Line& line = found->second;
    line.socket.advance();
    if (line.socket.awaits_acknowledgement()) watch_acknowledgements();
    if (line.linger && !line.socket.has_output()) close(found->first);
  }
  accept_callers();
}

void NetworkTarget::on_forgotten(Call& call) {
  const CallId opening = call.id;
  if (std::erase(accepting_, opening) > 0) return answer(opening, fail(ECANCELED));
  if (!lines_.contains(opening)) return;
  context_.output_commit.after_commit([this, opening] {
    Line& line = lines_.at(opening);
    line.socket.stop_listening();
    line.socket.reset_unless_closed();
    if (!line.socket.has_output() || !line.socket.may_linger()) return close(opening);
    linger(opening);
  });
}

void NetworkTarget::linger(CallId opening) {
  Line& line = lines_.at(opening);
  line.linger =
      context_.facilities.loop.after(linger_max, [this, opening, sent = line.socket.bytes_sent()] {
        HostSocket& socket = lines_.at(opening).socket;
        // The host tells of room only once there is much of it.
        socket.advance();
        if (socket.has_output() && (socket.is_draining() || socket.bytes_sent() != sent))
          return linger(opening);
        close(opening);
      });
}

void NetworkTarget::close(CallId opening) {
  const auto line = lines_.extract(opening);
  HostSocket& socket = line.mapped().socket;
  // ETIMEDOUT would let a caller that stops reading change the process's exit status.
  socket.fail_output(socket.is_incoming() ? ECONNRESET : ETIMEDOUT);
  --context_.facilities.sockets;
}

void NetworkTarget::answer(CallId id, Result<calls::Outcome> result) {
  context_.inbox.answer(id, result ? std::move(*result) : calls::refusal(result.error().code));
}

}  // namespace perdure::process
