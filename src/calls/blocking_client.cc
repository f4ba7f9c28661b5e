#include "calls/blocking_client.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "calls/channel.h"
#include "calls/protocol.h"

namespace perdure::calls {
namespace {

constexpr Duration watch_period = 50ms;
/// By then the name service has heard of a running server's position, and has saved it.
constexpr Duration names_lag_max = 2500ms;

/// Whether the write only opens or closes a handle, or makes a queue as any use would.
bool only_opens(const Operation& operation) {
  if (operation.code() == PERDURE_OP_OPEN_QUEUE || operation.code() == PERDURE_OP_CLOSE)
    return true;
  return operation.code() == PERDURE_OP_OPEN && operation.numbers_size() > 0 &&
         (operation.numbers(0) & (O_CREAT | O_TRUNC)) == 0;
}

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
  std::vector<bool> is_change;
  for (const auto& [handle, operation] : calls) {
    if (!handles_.contains(handle)) return fail(EBADF, "the handle is not open");
    if (string_bytes(operation) > PERDURE_BYTES_MAX) {
      return fail(EMSGSIZE, "a call holds at most {} bytes", +PERDURE_BYTES_MAX);
    }
    is_change.push_back(!is_read(operation) && !only_opens(operation));
  }
  const std::string server = handles_.at(calls.front().handle).server;
  if (std::ranges::count(is_change, true) > 0 && !has_changed_any_) {
    TRY(find_saver(server));
    has_changed_any_ = true;
  }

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
  if (writes.empty()) return read(server, requests);

  // A read that is sent again must not find a later write of its handle done.
  INVARIANT(writes.size() == calls.size());
  written_to_.insert(server);
  std::vector<Outcome> outcomes = TRY(exchange(server, std::move(requests)));
  bool has_changed = false;
  bool was_refused = false;
  for (const auto& [index, sequence, closes] : writes) {
    session_->settle(server, calls[index].handle, sequence, closes);
    if (closes) handles_.erase(calls[index].handle);
    const bool has_succeeded = outcomes[index].error() == 0;
    was_refused |= !has_succeeded;
    has_changed |= is_change[index] && has_succeeded;
    if (is_change[index] && has_succeeded) continue;
    Sighting& saved = saved_[server];
    saved.set_commit(saved.commit() + 1);
  }
  if (has_changed || was_refused) TRY(save_position(server, has_changed));
  return outcomes;
}

Result<std::vector<Outcome>> BlockingClient::read(const std::string& server,
                                                  const std::vector<Request>& requests) {
  while (true) {
    std::uint64_t answerer = client_.last_seen(server).incarnation();
    std::vector<Outcome> outcomes = TRY(exchange(server, requests));
    // Of several, the first may have been answered by the incarnation that was known before.
    if (requests.size() == 1) answerer = client_.last_seen(server).incarnation();
    TRY(save_position(server, false));
    // A copy that has the original's position may have had writes since, before this read began.
    if (client_.last_seen(server).incarnation() == answerer) return outcomes;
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
  return take_opened(handle, TRY(call(handle, std::move(operation))));
}

Result<HandleId> BlockingClient::take_opened(HandleId handle, const Outcome& outcome) {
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
  return unless_refused(TRY(exchange(server, {request})).front());
}

Result<std::vector<Outcome>> BlockingClient::exchange(const std::string& server,
                                                      std::vector<Request> requests) {
  if (broken_) return std::unexpected(*broken_);
  // All that it has reported is in a shard's log, which each admission is checked against.
  if (saver_) client_.channel_to(server).never_condemn();
  watch(server, loop_.now(), !std::ranges::all_of(requests, is_read, &Request::operation));
  for (Request& request : requests) {
    request.set_process(process_.bytes());
    last_call_ = last_call_.next();
    session_->send(last_call_, server, std::make_shared<const Request>(std::move(request)));
  }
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
    } else if (loop_.now() - since < patience_) {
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
