#include "calls/blocking_client.h"

#include <fcntl.h>

#include <utility>

#include "calls/channel.h"
#include "calls/protocol.h"

namespace perdure::calls {
namespace {

constexpr Duration watch_period = 50ms;
/// By then the name service has heard of a running server's position, and has saved it.
constexpr Duration names_lag_max = 2500ms;

Result<Outcome> unless_refused(Outcome outcome) {
  if (outcome.error() == 0) return outcome;
  const std::string reason = outcome.message().empty()
                                 ? std::generic_category().message(outcome.error())
                                 : outcome.message();
  return fail(outcome.error(), "{}{}", reason,
              outcome.effect_unknown() ? "; the change may or may not have been made" : "");
}

/// Whether all that the write leaves on its server is a handle, or a queue that any use would make.
bool only_opens(const Operation& operation) {
  if (operation.code() == PERDURE_OP_OPEN_QUEUE) return true;
  return operation.code() == PERDURE_OP_OPEN && operation.numbers_size() > 0 &&
         (operation.numbers(0) & (O_CREAT | O_TRUNC)) == 0;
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
  const bool is_change = is_write && !only_opens(operation);
  if (is_change && !has_changed_any_) TRY(find_saver(open.server));
  has_changed_any_ |= is_change;
  if (is_write) {
    ++open.sequence;
    written_to_.insert(open.server);
  }
  Request request;
  request.set_handle(handle.value());
  request.set_sequence(open.sequence);
  *request.mutable_capability() = open.capability;
  *request.mutable_operation() = std::move(operation);
  if (!is_write) return read(open.server, request);
  Outcome outcome = TRY(exchange(open.server, std::move(request)));
  session_->settle(open.server, handle, open.sequence, false);
  const bool has_succeeded = outcome.error() == 0;
  if (!is_change || !has_succeeded) {
    Sighting& saved = saved_[open.server];
    saved.set_commit(saved.commit() + 1);
  }
  if (is_change || !has_succeeded) TRY(save_position(open.server, is_change && has_succeeded));
  return outcome;
}

Result<Outcome> BlockingClient::read(const std::string& server, const Request& request) {
  while (true) {
    Outcome outcome = TRY(exchange(server, request));
    const std::uint64_t answerer = client_.last_seen(server).incarnation();
    TRY(save_position(server, false));
    // A copy that has the original's position may have had writes since, before this read began.
    if (client_.last_seen(server).incarnation() == answerer) return outcome;
  }
}

void BlockingClient::save_positions_on(io::Network& network, std::vector<PositionSaver::Node> nodes,
                                       bool names_may_split) {
  names_may_split_ = names_may_split;
  saver_.emplace(loop_, network, std::move(nodes));
}

Result<> BlockingClient::find_saver(const std::string& server) {
  if (!saver_ || save(server, {}, patience_)) return {};
  return fail(ETIMEDOUT,
              "nothing was changed: a shard must record each change to {}, and no node that owns "
              "one answers; see `perdure status`",
              server);
}

Result<> BlockingClient::save_position(const std::string& server, bool is_change) {
  const Sighting seen = client_.last_seen(server);
  Sighting& saved = saved_[server];
  const bool is_saved = seen.nonce() == saved.nonce() && seen.commit() <= saved.commit();
  if (!saver_ || (is_saved && !is_change)) return {};
  const auto unconfirmed = [&](std::string_view why) {
    return fail(ETIMEDOUT, "{} has answered, but {} is not confirmed, and may or may not last: {}",
                server, is_change ? "the change" : "what it showed", why);
  };
  bool is_cut_off = false;
  // A copy that was checked before the position was saved has not been checked against it. So the
  // server's latest incarnation must answer once more, which it does only if it has that position.
  for (const Instant since = loop_.now(); loop_.now() - since < patience_;) {
    const std::optional<std::uint64_t> latest =
        save(server, seen, is_change ? patience_ : names_lag_max);
    if (!latest && is_change) return unconfirmed("no shard has recorded it; see `perdure status`");
    const PositionSaver::Hearsay hearsay = latest ? PositionSaver::Hearsay{} : saver_->hearsay();
    is_cut_off = hearsay.is_cut_off && names_may_split_;
    if (is_cut_off) continue;
    const auto answered = exchange_without_handle(server, make_operation(PERDURE_OP_ATTACH));
    if (!answered) return unconfirmed(answered.error().message);
    const Sighting now = client_.last_seen(server);
    if (now.volume() != seen.volume()) return unconfirmed("the server has been rebound");
    if (now.incarnation() >= latest.value_or(hearsay.incarnation)) {
      saved = seen;
      return {};
    }
    bool has_rested = false;
    const Hold rest = loop_.after(watch_period, [&] {
      has_rested = true;
      loop_.stop();
    });
    while (!has_rested) loop_.run();
  }
  return unconfirmed(
      is_cut_off
          ? "most nodes or racks are out of reach or stopped, and may have replaced the server"
          : "another copy of the server is starting");
}

std::optional<std::uint64_t> BlockingClient::save(const std::string& server, const Sighting& seen,
                                                  Duration patience) {
  std::optional<std::uint64_t> latest;
  bool has_ended = false;
  const auto end_with = [&](std::optional<std::uint64_t> incarnation) {
    if (!std::exchange(has_ended, true)) latest = incarnation;
    loop_.stop();
  };
  const Hold saving = saver_->save(server, seen, end_with);
  const Hold giving_up = loop_.after(patience, [&] { end_with(std::nullopt); });
  while (!has_ended) loop_.run();
  return latest;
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
  // All that it has reported is in a shard's log, which each admission is checked against.
  if (saver_) client_.channel_to(server).never_condemn();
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
