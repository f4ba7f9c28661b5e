#include "kernel/objects/internet/conversation.h"

#include <algorithm>

#include "calls/conversation.h"
#include "files/mounts/locked_work.h"
#include "files/tree/services.h"
#include "outside/network.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

using calls::Update;

/// What a program sent before it closed its socket still runs. The first limit is on each call that
/// need not finish, and the second on the output that nobody will read.
constexpr Duration linger_max = 10s;
constexpr std::size_t unread_bytes_max = 1 << 20;
/// It may have been a freeze of the node.
constexpr Duration long_pause = 500ms;
/// PostgreSQL's Terminate.
constexpr std::string_view goodbye{"X\0\0\0\4", 5};

/// Whoever follows these streams may act on them.
std::uint64_t bytes_shown(const outside::Output& output) {
  std::uint64_t bytes = output.stream_end(outside::standard_output).value_or(0) +
                        output.stream_end(outside::standard_error).value_or(0);
  for (const std::string& journal : output.journals())
    bytes += output.stream_end(journal).value_or(0);
  return bytes;
}

}  // namespace

Conversation::Conversation(outside::Outside& outside, UnixNetwork& network, files::Vfs& vfs,
                           const HoldsSocket& holds_socket, SavedConversation state)
    : outside_(outside),
      network_(network),
      vfs_(vfs),
      holds_socket_(holds_socket),
      state_(std::move(state)) {
  for (const calls::Note& note : state_.notes()) notes_.emplace(note.key(), note.value());
  state_.clear_notes();
}

Result<> Conversation::restore(files::Restorer& restorer) {
  const std::unique_ptr<files::SavedMemo> saved(state_.release_memo());
  return saved ? memo_.restore(*saved, restorer) : Result<>{};
}

SavedConversation Conversation::save(files::Saver& saver) const {
  SavedConversation saved = state_;
  if (memo_.has_calls()) *saved.mutable_memo() = memo_.save(saver);
  for (const auto& [key, value] : notes_) calls::add_note(saved, key, value);
  return saved;
}

bool Conversation::has_news() const {
  if (state_.resumes() != outside_.time.resumes().count || memo_.has_calls()) return true;
  const CallId call{state_.call()};
  return has_call() && (outside_.calls.answer(call) != nullptr || outside_.calls.timed_out(call));
}

bool Conversation::advance() {
  // The server may hold locks for requests that the resume has undone.
  if (const auto resumes = outside_.time.resumes().count; resumes != state_.resumes()) {
    state_.set_resumes(resumes);
    state_.set_owes_prompt(true);
  }
  Result<> going = take_answer();
  note_locks();
  bool has_changed = deliver();
  const std::size_t unsent = own_end().inbox_bytes;
  if (going && !has_call()) going = speak();
  has_changed |= own_end().inbox_bytes != unsent;
  if (going && programs_end() == nullptr) going = linger();
  if (going && !has_run_out()) return has_changed;
  if (!going) {
    outside_.control.report(
        fmt::format("a connection to {} was reset: {}", state_.server(), going.error().message));
    if (programs_end() != nullptr) programs_end()->state.set_error(ECONNRESET);
  }
  end();
  return true;
}

bool Conversation::must_finish() const {
  // The server keeps all bytes until the login is over.
  if (state_.is_abandoned() || state_.kept_from() == 0 || vfs_.has(quirk::hasty_conversations))
    return false;
  return has_unanswered_request();
}

bool Conversation::has_unanswered_request() const {
  std::string_view unanswered = state_.kept();
  unanswered.remove_prefix(
      std::clamp(state_.answered(), state_.kept_from(), state_.kept_from() + unanswered.size()) -
      state_.kept_from());
  return state_.answered() < state_.kept_from() || (!unanswered.empty() && unanswered != goodbye) ||
         has_unsent_request();
}

bool Conversation::has_unsent_request() const {
  const UnixEndpoint& end = own_end();
  if (vfs_.has(quirk::commits_after_locks)) return end.inbox_bytes > goodbye.size();
  return !end.state.corked().empty() || (!end.inbox.empty() && end.inbox.front().bytes != goodbye);
}

bool Conversation::is_left() const {
  const UnixEndpoint* const end = programs_end();
  if (end == nullptr) return true;
  const int sender = own_end().state.traffic().writer();
  return !vfs_.has(quirk::commits_after_locks) &&
         (end->state.input_shut() || (sender != 0 && !holds_socket_(sender, *end)));
}

// A lock that has been closed counts until it is released, which is after the next `advance`.
void Conversation::note_locks() {
  if (vfs_.has(quirk::commits_after_locks)) return;
  if (!has_unanswered_request()) {
    state_.clear_is_asked_under_lock();
    // Another process may go on with it.
    if (!is_closed() && !state_.rests_on_locks()) state_.clear_is_abandoned();
  }
  if (has_unsent_request() && vfs_.holds_server_locks()) state_.set_is_asked_under_lock(true);
  // The lock must not wait for somebody to read the answer.
  if (state_.output().size() > unread_bytes_max && !is_closed() && has_stray_commit())
    state_.set_is_abandoned(true);
}

bool Conversation::is_under_locks() const {
  return vfs_.has_unconfirmed_locks() ||
         (state_.is_asked_under_lock() && vfs_.holds_server_locks());
}

bool Conversation::has_stray_commit() const {
  if (vfs_.has(quirk::unawaited_commits))
    return state_.is_abandoned() && state_.rests_on_locks() && has_call();
  if (state_.rests_on_locks()) return state_.is_abandoned() || is_left();
  // One that has been abandoned will get no confirmation.
  return state_.is_asked_under_lock() && must_finish() && is_left();
}

Result<> Conversation::linger() {
  if (!vfs_.has(quirk::unawaited_commits) && state_.rests_on_locks() && has_stray_commit())
    return {};
  if (has_call() && !state_.is_timed() && !must_finish()) {
    outside_.calls.set_timeout(CallId{state_.call()}, linger_max);
    state_.set_is_timed(true);
  }
  if (state_.output().size() > unread_bytes_max ||
      (has_call() && outside_.calls.timed_out(CallId{state_.call()}))) {
    return fail(ETIMEDOUT, "the program closed it with requests unfinished");
  }
  return {};
}

void Conversation::on_child_failed() {
  note_locks();
  if (is_left() && state_.is_asked_under_lock()) abandon();
}

void Conversation::abandon() {
  if (!must_finish()) return;
  note_locks();
  state_.set_is_abandoned(true);
  // `advance` acts on its failure.
  if (is_closed() || vfs_.has(quirk::commits_after_locks)) std::ignore = linger();
}

Result<> Conversation::take_answer() {
  const CallId call{state_.call()};
  const outside::Answer* answer = has_call() ? outside_.calls.answer(call) : nullptr;
  if (answer == nullptr) return {};
  const calls::Outcome& outcome = answer->outcome;
  const std::uint64_t opened = answer->opened.value_or(HandleId{}).value();
  Result<> taken;
  if (state_.step() == SavedConversation::CONFIRM) {
    // A resume fails it, and it is then made again.
    state_.set_is_confirmed(outcome.error() == 0);
  } else if (outcome.error() == ESRCH || outcome.error() == ESTALE) {
    if (outcome.error() == ESTALE) close_handles();
    start_over();
  } else if (outcome.error() != 0) {
    taken = fail(outcome.error(), "{}",
                 outcome.error() == EOPNOTSUPP ? "it is not a proxy" : outcome.message());
  } else if (state_.step() == SavedConversation::ATTACH) {
    state_.set_root(opened);
  } else if (state_.step() == SavedConversation::OPEN) {
    state_.set_handle(opened);
  } else {
    taken = take_piece(outcome);
  }
  outside_.calls.forget(call);
  state_.clear_call();
  return taken;
}

Result<> Conversation::take_piece(const calls::Outcome& outcome) {
  const auto malformed = [] { return fail(EPROTO, "its answer is malformed"); };
  if (outcome.numbers_size() != 2 || outcome.strings_size() != 1) return malformed();
  state_.set_token(outcome.numbers(0));
  state_.set_prompt_sent(
      std::min(state_.prompt().size(), state_.prompt_sent() + calls::conversation_piece_bytes));
  state_.mutable_update()->append(outcome.strings(0));
  if (state_.prompt_sent() < state_.prompt().size() || outcome.numbers(1) != 0) return {};

  // Either may have been large, and a cleared string would keep its memory.
  const std::unique_ptr<std::string> prompt(state_.release_prompt());
  const std::unique_ptr<std::string> whole(state_.release_update());
  Update update;
  if (!update.ParseFromString(*whole)) return malformed();
  state_.mutable_output()->erase(0, state_.delivered()).append(update.output());
  state_.clear_delivered();
  for (calls::Note& note : *update.mutable_notes()) {
    if (note.value().empty()) {
      notes_.erase(note.key());
    } else {
      notes_[note.key()] = std::move(*note.mutable_value());
    }
  }
  if (update.keep_from() > state_.kept_from()) {
    state_.mutable_kept()->erase(0, update.keep_from() - state_.kept_from()).shrink_to_fit();
    state_.set_kept_from(update.keep_from());
  }
  if (update.wish() == Update::INPUT)
    state_.set_answered(state_.kept_from() + state_.kept().size());
  state_.set_wish(update.wish());
  if (!update.has_open_commit() && !vfs_.has(quirk::unawaited_commits))
    state_.clear_rests_on_locks();
  if (!vfs_.has(quirk::untimed_conversations))
    state_.set_updated_at_ns(outside_.time.last_clocks().running / 1ns);
  return {};
}

void Conversation::start_over() {
  state_.clear_token();
  state_.clear_prompt();
  state_.clear_update();
  state_.clear_wish();
}

Result<> Conversation::speak() {
  outside::Calls& calls = outside_.calls;
  if (state_.root() == 0)
    return start(SavedConversation::ATTACH, calls.attach(state_.server(), {}));
  if (state_.handle() == 0) {
    return start(
        SavedConversation::OPEN,
        calls.call(HandleId{state_.root()}, files::make_operation(calls::conversation_open)));
  }
  if (state_.wish() == Update::CONFIRMATION && !state_.is_confirmed()) {
    return start(SavedConversation::CONFIRM,
                 calls.ask_network(files::make_operation(outside::network_confirm)));
  }
  // The request may have been sent long ago, under a lock that has since gone to a rival.
  if (state_.is_confirmed() && !vfs_.has(quirk::unguarded_conversations)) {
    vfs_.set_author({});
    const Result<> held = vfs_.confirm_locks(memo_);
    if (!held && files::must_run_again(held.error())) return {};
    memo_.clear();
    if (held && state_.is_abandoned() && has_outlived_a_lock())
      return fail(EIO, "its request was sent under a file lock and then abandoned");
    if (!held || has_outlived_a_lock()) return fail(EIO, "the program has lost a file lock");
  }
  if (!state_.has_prompt() && !make_prompt()) return {};
  const std::string_view rest = std::string_view(state_.prompt()).substr(state_.prompt_sent());
  const std::string_view piece = rest.substr(0, calls::conversation_piece_bytes);
  const std::int64_t has_more = piece.size() < rest.size() ? 1 : 0;
  return start(SavedConversation::TURN,
               calls.call(HandleId{state_.handle()},
                          files::make_operation(calls::conversation_turn,
                                                {state_.token(), has_more}, {piece})));
}

bool Conversation::has_outlived_a_lock() const {
  if (state_.is_abandoned() && state_.is_asked_under_lock()) return true;
  return state_.has_earlier_lock_losses() &&
         (state_.earlier_lock_losses() != vfs_.locked_work().losses() ||
          (state_.is_abandoned() && !vfs_.has_unconfirmed_locks()));
}

bool Conversation::make_prompt() {
  const bool is_start = state_.token() == 0;
  const bool has_room = state_.output().empty() || is_closed() ||
                        (state_.output().size() <= unread_bytes_max && has_stray_commit() &&
                         !vfs_.has(quirk::commits_after_locks));
  const bool has_input = state_.wish() == Update::INPUT && own_end().inbox_bytes > 0;
  const bool is_due = state_.wish() == Update::CONFIRMATION ||
                      (has_room && (state_.wish() == Update::ROOM || has_input));
  if (state_.wish() == Update::END || !(is_start || is_due || state_.owes_prompt())) return false;

  calls::Prompt prompt;
  while ((has_input || is_start) && !own_end().inbox.empty()) {
    prompt.mutable_input()->append(network_.take(own_end(), socket_bytes_max).bytes);
  }
  const bool is_request = !prompt.input().empty();
  state_.mutable_kept()->append(prompt.input());
  prompt.set_is_confirmed(state_.is_confirmed());
  was_used_ |= is_request;
  const bool rests_on_locks =
      state_.is_confirmed() && is_under_locks() && !vfs_.has(quirk::unguarded_conversations);
  prompt.set_rests_on_locks(rests_on_locks);
  if (!vfs_.has(quirk::terse_prompts)) {
    const std::uint64_t shown =
        vfs_.has(quirk::output_unknown_to_proxies) ? 0 : bytes_shown(outside_.output);
    prompt.set_outside_uses(outside_.calls.outside_uses() + state_.others_uses() + shown);
    if (is_start) *prompt.mutable_grants()->mutable_all() = vfs_.spec().grants();
  }
  if (state_.has_updated_at_ns() && !is_start && state_.wish() != Update::CONFIRMATION) {
    Duration pause{};
    if (!state_.owes_prompt())
      pause = outside_.time.read_clocks().running - Duration(state_.updated_at_ns());
    if (pause > long_pause) pause -= outside_.host.read_time_frozen(pause);
    prompt.set_pause_ns(pause / 1ns);
  }
  if (is_start) {
    prompt.set_input(state_.kept());
    prompt.set_kept_from(state_.kept_from());
    for (const auto& [key, value] : notes_) calls::add_note(prompt, key, value);
  }
  if (!vfs_.has(quirk::forgotten_lock_losses)) {
    if (rests_on_locks || vfs_.has(quirk::unawaited_commits))
      state_.set_rests_on_locks(rests_on_locks);
    if (is_request) state_.clear_earlier_lock_losses();
    if (is_request && vfs_.has_unconfirmed_locks())
      state_.set_earlier_lock_losses(vfs_.locked_work().losses());
  }
  state_.set_prompt(prompt.SerializeAsString());
  state_.clear_prompt_sent();
  state_.clear_is_confirmed();
  state_.clear_owes_prompt();
  state_.clear_wish();
  return true;
}

Result<> Conversation::start(SavedConversation::Step step, const Result<CallId>& call) {
  // The table of calls is full, and each answer brings another try.
  if (!call && call.error().code == EAGAIN) return {};
  state_.set_call(TRY(call).value());
  state_.set_step(step);
  state_.clear_is_timed();
  return {};
}

bool Conversation::deliver() {
  UnixEndpoint* const target = state_.output().empty() ? nullptr : programs_end();
  if (target == nullptr || target->room() == 0) return false;
  std::string bytes = state_.output().substr(state_.delivered(), target->room());
  const std::size_t delivered = state_.delivered() + bytes.size();
  if (!network_.deliver(*target, {std::move(bytes)})) return false;
  was_used_ = true;
  state_.set_delivered(delivered);
  if (delivered == state_.output().size()) {
    std::string().swap(*state_.mutable_output());
    state_.clear_delivered();
  }
  return true;
}

bool Conversation::has_run_out() const {
  if (has_call() || (!state_.output().empty() && programs_end() != nullptr)) return false;
  return state_.wish() == Update::END || (state_.wish() == Update::INPUT &&
                                          own_end().state.input_shut() && own_end().inbox.empty());
}

void Conversation::close_handles() {
  for (const std::uint64_t handle : {state_.handle(), state_.root()}) {
    if (handle != 0) outside_.calls.close(HandleId{handle});
  }
  state_.clear_handle();
  state_.clear_root();
}

void Conversation::end() {
  if (has_call()) outside_.calls.forget(CallId{state_.call()});
  memo_.clear();
  close_handles();
  network_.close(state_.endpoint());
  state_.Clear();
}

}  // namespace perdure::kernel
