#include "calls/blocking_client.h"

#include <utility>

#include "calls/protocol.h"

namespace perdure::calls {
namespace {

constexpr Duration watch_period = 50ms;

Result<Outcome> unless_refused(Outcome outcome) {
  if (outcome.error() == 0) return outcome;
  const std::string reason = outcome.message().empty()
                                 ? std::generic_category().message(outcome.error())
                                 : outcome.message();
  return fail(outcome.error(), "{}{}", reason,
              outcome.effect_unknown() ? "; the change may or may not have been made" : "");
}

}  // namespace

BlockingClient::BlockingClient(net::Loop& loop, Client& client, std::string name, Duration patience)
    : loop_(loop), client_(client), patience_(patience) {
  const auto confused = [this](auto&&...) {
    finish(fail(EPROTO, "the server's records disagree with this client's calls"));
  };
  session_ = client.open_session(
      {.process = process_, .name = std::move(name), .shard = no_shard},
      {.on_outcome = [this](CallId, Outcome outcome) { finish(std::move(outcome)); },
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
  const auto found = handles_.find(handle);
  if (found == handles_.end()) return fail(EBADF, "the handle is not open");
  Handle& open = found->second;
  if (string_bytes(operation) > PERDURE_BYTES_MAX) {
    return fail(EMSGSIZE, "a call holds at most {} bytes", +PERDURE_BYTES_MAX);
  }
  const bool is_write = !is_read(operation);
  if (is_write) {
    ++open.sequence;
    written_to_.insert(open.server);
  }
  Request request;
  request.set_handle(handle.value());
  request.set_sequence(open.sequence);
  *request.mutable_capability() = open.capability;
  *request.mutable_operation() = std::move(operation);
  Outcome outcome = TRY(exchange(open.server, std::move(request)));
  if (is_write) session_->settle(open.server, handle, open.sequence, false);
  return outcome;
}

Result<Outcome> BlockingClient::call(HandleId handle, Operation operation) {
  return unless_refused(TRY(outcome_of(handle, std::move(operation))));
}

Result<HandleId> BlockingClient::open(HandleId handle, Operation operation) {
  const Outcome outcome = TRY(call(handle, std::move(operation)));
  if (!outcome.has_opened()) return fail(EINVAL, "the operation opened no handle");
  return adopt(handles_.at(handle).server, outcome.opened());
}

HandleId BlockingClient::adopt(std::string server, Capability capability) {
  last_handle_ = last_handle_.next();
  handles_.emplace(last_handle_, Handle{std::move(server), std::move(capability)});
  return last_handle_;
}

Result<> BlockingClient::close(HandleId handle) {
  TRY(call(handle, make_operation(PERDURE_OP_CLOSE)));
  const Handle closed = std::move(handles_.extract(handle).mapped());
  session_->settle(closed.server, handle, closed.sequence, true);
  return {};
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
  return unless_refused(TRY(exchange(server, std::move(request))));
}

Result<Outcome> BlockingClient::exchange(const std::string& server, Request request) {
  if (broken_) return std::unexpected(*broken_);
  request.set_process(process_.bytes());
  watch(server, loop_.now(), !is_read(request.operation()));
  last_call_ = last_call_.next();
  session_->send(last_call_, server, std::make_shared<const Request>(std::move(request)));
  while (!result_) loop_.run();
  return *std::exchange(result_, std::nullopt);
}

void BlockingClient::watch(const std::string& server, Instant since, bool is_write) {
  watch_ = loop_.after(watch_period, [this, &server, since, is_write] {
    const Client::ServerState state = client_.state_of(server);
    if (!state.known) {
      finish(fail(ENOENT, "no server is named {}; `perdure status` lists them", server));
    } else if (state.trouble.empty()) {
      watch(server, loop_.now(), is_write);
    } else if (loop_.now() - since < patience_) {
      watch(server, since, is_write);
    } else {
      finish(fail(ETIMEDOUT, "{} is out of reach ({}){}; see `perdure status`", server,
                  state.trouble, is_write ? ", so the change may or may not have been made" : ""));
    }
  });
}

void BlockingClient::finish(Result<Outcome> result) {
  if (!result) {
    broken_ = result.error();
    session_.reset();
  }
  result_ = std::move(result);
  watch_ = {};
  loop_.stop();
}

}  // namespace perdure::calls
