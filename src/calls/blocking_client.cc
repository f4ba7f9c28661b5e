#include "calls/blocking_client.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "calls/protocol.h"

namespace perdure::calls {
namespace {

constexpr Duration watch_period = 50ms;

}  // namespace

Result<Outcome> unless_refused(Outcome outcome) {
  if (outcome.error() == 0) return outcome;
  const std::string reason = outcome.message().empty()
                                 ? std::generic_category().message(outcome.error())
                                 : outcome.message();
  return fail(outcome.error(), "{}{}", reason,
              outcome.effect_unknown() ? "; the change may or may not have been made" : "");
}

BlockingClient::BlockingClient(net::Loop& loop, Client& client, std::string name, Duration patience)
    : loop_(loop), client_(client), patience_(patience) {
  const auto confused = [this](auto&&...) {
    give_up(fail(EPROTO, "the server's records disagree with this client's calls"));
  };
  session_ = client.open_session({.process = process_, .name = std::move(name), .shard = no_shard},
                                 {.on_outcome =
                                      [this](CallId call, Outcome outcome) {
                                        outcomes_.emplace(call, std::move(outcome));
                                        loop_.stop();
                                      },
                                  .on_mismatch = confused,
                                  .on_fenced = confused});
}

BlockingClient::~BlockingClient() { std::ignore = end(); }

Result<HandleId> BlockingClient::attach(const std::string& server, std::string_view kind,
                                        std::string_view folder) {
  const Outcome outcome =
      TRY(exchange_without_handle(server, make_operation(PERDURE_OP_ATTACH, {}, {folder})));
  if (outcome.strings_size() != 1 || outcome.strings(0) != kind) {
    return fail(EINVAL, "{} is not a {} server", server, kind);
  }
  return adopt(server, outcome.opened());
}

Result<Outcome> BlockingClient::outcome_of(HandleId handle, Operation operation) {
  std::vector<Call> calls;
  calls.push_back({handle, std::move(operation)});
  return std::move(TRY(outcomes_of(std::move(calls))).front());
}

Result<std::vector<Outcome>> BlockingClient::outcomes_of(std::vector<Call> calls) {
  if (calls.empty()) return {};
  for (const auto& [handle, operation] : calls) {
    if (!handles_.contains(handle)) return fail(EBADF, "the handle is not open");
    if (string_bytes(operation) > PERDURE_BYTES_MAX) {
      return fail(EMSGSIZE, "a call holds at most {} bytes", +PERDURE_BYTES_MAX);
    }
  }
  const std::string server = handles_.at(calls.front().handle).server;

  struct Write {
    std::size_t index;
    std::uint64_t sequence;
    bool closes;
  };
  std::vector<Write> writes;
  std::vector<Request> requests;
  for (auto& [handle, operation] : calls) {
    Handle& open = handles_.at(handle);
    INVARIANT(open.server == server);
    if (!is_read(operation)) {
      writes.push_back({requests.size(), ++open.sequence, operation.code() == PERDURE_OP_CLOSE});
    }
    Request& request = requests.emplace_back();
    request.set_handle(handle.value());
    request.set_sequence(open.sequence);
    *request.mutable_capability() = open.capability;
    *request.mutable_operation() = std::move(operation);
  }
  if (writes.empty()) return exchange(server, std::move(requests));

  // A read that is sent again must not find a later write of its handle done.
  INVARIANT(writes.size() == calls.size());
  written_to_.insert(server);
  std::vector<Outcome> outcomes = TRY(exchange(server, std::move(requests)));
  for (const auto& [index, sequence, closes] : writes) {
    session_->settle(server, calls[index].handle, sequence, closes);
    if (closes) handles_.erase(calls[index].handle);
  }
  return outcomes;
}

Result<Outcome> BlockingClient::call(HandleId handle, Operation operation) {
  return unless_refused(TRY(outcome_of(handle, std::move(operation))));
}

Result<HandleId> BlockingClient::open(HandleId handle, Operation operation) {
  return take_opened(handle, TRY(call(handle, std::move(operation))));
}

Result<HandleId> BlockingClient::take_opened(HandleId handle, const Outcome& outcome) {
  if (!outcome.has_opened()) return fail(EINVAL, "the operation opened no handle");
  return adopt(handles_.at(handle).server, outcome.opened());
}

HandleId BlockingClient::duplicate(HandleId attached) {
  return adopt(handles_.at(attached).server, handles_.at(attached).capability);
}

HandleId BlockingClient::adopt(std::string server, Capability capability) {
  last_handle_ = last_handle_.next();
  handles_.emplace(last_handle_, Handle{std::move(server), std::move(capability)});
  return last_handle_;
}

void BlockingClient::cancel() {
  if (session_) session_->cancel(last_call_);
}

Result<> BlockingClient::end() {
  handles_.clear();
  for (const std::string& server : std::exchange(written_to_, {})) {
    TRY(exchange_without_handle(server, make_operation(PERDURE_OP_END_PROCESS)));
    session_->settle(server, HandleId{}, 0, true);
    // A settle has no answer, so it is given a read to ride with.
    TRY(exchange_without_handle(server, make_operation(PERDURE_OP_ATTACH)));
  }
  return {};
}

Result<Outcome> BlockingClient::exchange_without_handle(const std::string& server,
                                                        Operation operation) {
  Request request;
  *request.mutable_operation() = std::move(operation);
  return unless_refused(TRY(exchange(server, {request})).front());
}

Result<std::vector<Outcome>> BlockingClient::exchange(const std::string& server,
                                                      std::vector<Request> requests) {
  if (broken_) return std::unexpected(*broken_);
  const bool has_writes = !std::ranges::all_of(requests, is_read, &Request::operation);
  session_->set_write_life(patience_);
  for (Request& request : requests) {
    request.set_process(process_.bytes());
    last_call_ = last_call_.next();
    session_->send(last_call_, server, std::make_shared<const Request>(std::move(request)));
  }
  watch(server, loop_.now(), has_writes);
  while (outcomes_.size() < requests.size() && !broken_) loop_.run();
  watch_ = {};
  if (broken_) return std::unexpected(*broken_);
  std::vector<Outcome> outcomes;
  for (auto& [call, outcome] : std::exchange(outcomes_, {})) outcomes.push_back(std::move(outcome));
  return outcomes;
}

void BlockingClient::watch(const std::string& server, Instant since, bool is_write) {
  watch_ = loop_.after(watch_period, [this, &server, since, is_write] {
    const Client::ServerState state = client_.state_of(server);
    if (!state.known) {
      give_up(fail(ENOENT, "no server is named {}; `perdure status` lists them", server));
    } else if (state.trouble.empty()) {
      watch(server, loop_.now(), is_write);
    } else if (loop_.now() <
               std::max(since + patience_, is_write ? session_->last_deadline() : since)) {
      watch(server, since, is_write);
    } else {
      give_up(fail(ETIMEDOUT, "{} is out of reach ({}){}; see `perdure status`", server,
                   state.trouble, is_write ? ", so the change may or may not have been made" : ""));
    }
  });
}

void BlockingClient::give_up(std::unexpected<Error> failure) {
  broken_ = std::move(failure).error();
  session_.reset();
  watch_ = {};
  loop_.stop();
}

}  // namespace perdure::calls
