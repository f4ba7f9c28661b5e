#include "kernel/objects/internet/line.h"

#include <poll.h>

#include <algorithm>

#include "files/tree/services.h"
#include "kernel/system.h"
#include "outside/network.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

constexpr std::size_t output_bytes_max = 512 << 10;
constexpr int sends_max = 64;
constexpr int input_pieces_max = 256;
constexpr std::size_t datagram_bytes_max = 65507;
/// It doubles with each check that is overdue, so that a slow server only costs time.
constexpr Duration check_patience = 1s;

const files::Key& patience_key() {
  static const files::Key key("end of patience");
  return key;
}

Result<SavedLine> start_opening(files::Vfs& vfs, int family, bool is_stream, std::string_view peer,
                                std::string_view options) {
  const auto code = is_stream ? outside::network_connect : outside::network_open_datagrams;
  calls::Operation operation = files::make_operation(code, {family}, {peer});
  if (!options.empty()) operation.add_strings(std::string(options));
  const Result<CallId> call = vfs.outside().calls.ask_network(std::move(operation));
  if (!call && call.error().code == EAGAIN) return fail(ENOBUFS);
  SavedLine state;
  state.set_is_stream(is_stream);
  state.set_opening(TRY(call).value());
  state.set_resumes(vfs.outside().time.resumes().count);
  state.set_peer_address(std::string(peer));
  return state;
}

}  // namespace

Result<std::unique_ptr<Line>> Line::open(System& system, int family, bool is_stream,
                                         std::string_view peer, std::string_view options) {
  return std::make_unique<Line>(system,
                                TRY(start_opening(system.vfs(), family, is_stream, peer, options)));
}

Result<std::unique_ptr<Line>> Line::accept(System& system) {
  const CallId call =
      TRY(system.vfs().outside().calls.ask_network(files::make_operation(outside::network_accept)));
  SavedLine state;
  state.set_is_stream(true);
  state.set_is_incoming(true);
  state.set_opening(call.value());
  return std::make_unique<Line>(system, std::move(state));
}

Line::Line(System& system, SavedLine state)
    : vfs_(system.vfs()), lines_(system.lines()), state_(std::move(state)) {
  lines_.add(CallId{state_.opening()}, *this);
}

Line::~Line() { release(); }

void Line::set_addresses(const std::string& own, const std::string& peer) {
  state_.set_own_address(own);
  state_.set_peer_address(peer);
}

bool Line::is_sending() const {
  // A caller sees that its reply was cut, and asks again. That is no failure of the process.
  return state_.is_stream() && !state_.is_incoming() && !state_.has_told_error() &&
         (state_.has_cut_bytes() || std::ranges::any_of(state_.sends(), &SavedLine::Send::size));
}

void Line::release() {
  for (const SavedLine::Send& send : state_.sends()) vfs_.release(CallId{send.call()});
  if (state_.receiving() != 0) vfs_.release(CallId{state_.receiving()});
  if (state_.overdue_check() != 0) vfs_.release(CallId{state_.overdue_check()});
  const CallId opening{state_.opening()};
  lines_.remove(opening);
  if (state_.is_stream() && state_.opening_error() == 0 && !aborts_ &&
      !vfs_.has(quirk::simple_sockets)) {
    lines_.close_in_order(opening, is_sending() ? std::optional(state_.resumes()) : std::nullopt,
                          has_unreaped_input_ || !state_.input().empty());
  } else {
    vfs_.release(opening);
  }
}

Result<> Line::reopen_if_resumed(int family, std::string_view options) {
  if (state_.is_stream() || !has_been_resumed() || vfs_.has(quirk::simple_sockets)) {
    return {};
  }
  SavedLine fresh = TRY(start_opening(vfs_, family, false, state_.peer_address(), options));
  reap_input();
  fresh.mutable_input()->Swap(state_.mutable_input());
  fresh.set_input_ended(state_.input_ended());
  fresh.set_output_ended(state_.output_ended());
  fresh.set_changes(changes());
  release();
  state_ = std::move(fresh);
  lines_.add(CallId{state_.opening()}, *this);
  return {};
}

const calls::Outcome* Line::outcome_of(std::uint64_t call) const {
  const outside::Answer* answer = call == 0 ? nullptr : vfs_.outside().calls.answer(CallId{call});
  return answer == nullptr ? nullptr : &answer->outcome;
}

Result<CallId> Line::start(std::uint32_t code, std::initializer_list<std::string_view> strings) {
  const auto socket = static_cast<std::int64_t>(state_.opening());
  const auto call =
      vfs_.outside().calls.ask_network(files::make_operation(code, {socket}, strings));
  if (!call && call.error().code == EAGAIN) return files::waiting();
  return call;
}

void Line::refresh() {
  if (!state_.has_opening_error()) {
    const calls::Outcome* opened = outcome_of(state_.opening());
    if (opened == nullptr) return;
    state_.set_opening_error(opened->error());
    if (opened->error() == 0) state_.set_own_address(opened->strings(0));
    if (opened->error() == 0 && state_.is_incoming()) {
      state_.set_peer_address(opened->strings(1));
      // If an earlier life took it, the host fails each call on it.
      state_.set_resumes(vfs_.outside().time.resumes().count);
    }
    note_change();
  }
  if (state_.opening_error() != 0) return;
  reap_sends();
  reap_overdue_check();
  reap_input();
  ask_for_input();
}

void Line::tidy() {
  reap_sends();
  const calls::Outcome* received = outcome_of(state_.receiving());
  has_unreaped_input_ =
      received != nullptr && received->error() == 0 && !received->strings(0).empty();
}

void Line::reap_sends() {
  auto& sends = *state_.mutable_sends();
  for (; !sends.empty(); sends.erase(sends.begin())) {
    const calls::Outcome* sent = outcome_of(sends[0].call());
    if (sent == nullptr) return;
    if (sent->error() != 0 && sends[0].size() > 0 && has_been_resumed()) {
      state_.set_has_cut_bytes(true);
    }
    if (state_.output_error() == 0) state_.set_output_error(sent->error());
    vfs_.outside().calls.forget(CallId{sends[0].call()});
    note_change();
  }
}

void Line::reap_overdue_check() {
  if (outcome_of(state_.overdue_check()) == nullptr) return;
  // The next send may come much later, and so checks afresh.
  vfs_.outside().calls.forget(CallId{state_.overdue_check()});
  state_.clear_overdue_check();
  note_change();
}

void Line::reap_input() {
  const calls::Outcome* received = outcome_of(state_.receiving());
  if (received == nullptr) return;
  if (received->error() != 0) {
    state_.set_input_error(received->error());
  } else if (state_.is_stream() && received->strings(0).empty()) {
    state_.set_input_ended(true);
  } else if (state_.is_stream() && !state_.input().empty()) {
    state_.mutable_input(0)->mutable_bytes()->append(received->strings(0));
  } else {
    SavedLine::Piece& piece = *state_.add_input();
    piece.set_bytes(received->strings(0));
    piece.set_sender(received->strings(1));
  }
  vfs_.outside().calls.forget(CallId{state_.receiving()});
  state_.clear_receiving();
  has_unreaped_input_ = false;
  note_change();
}

void Line::ask_for_input() {
  if (state_.receiving() != 0 || state_.input_ended() || state_.input_error() != 0 ||
      input_bytes() >= outside::received_bytes_max || state_.input_size() >= input_pieces_max) {
    return;
  }
  state_.set_receiving(start(outside::network_receive).value_or(CallId{}).value());
}

std::size_t Line::input_bytes() const {
  std::size_t bytes = 0;
  for (const SavedLine::Piece& piece : state_.input()) bytes += piece.bytes().size();
  return bytes;
}

std::size_t Line::output_room() const {
  if (state_.overdue_check() != 0) return 0;
  std::size_t room = state_.sends_size() < sends_max ? output_bytes_max : 0;
  // The host may have taken the oldest already, and wait only for the peer to acknowledge it.
  bool skips = state_.is_stream() && !vfs_.has(quirk::oldest_send_takes_room);
  for (const SavedLine::Send& send : state_.sends()) {
    if (send.size() > 0 && std::exchange(skips, false)) continue;
    room -= std::min(room, send.size());
  }
  return room;
}

Result<> Line::check_open() {
  refresh();
  if (!state_.has_opening_error()) return files::waiting();
  if (state_.opening_error() != 0) return fail(state_.opening_error());
  return {};
}

Result<std::size_t> Line::send(files::Memo& memo, std::string_view bytes, std::string_view to,
                               bool has_more) {
  TRY(check_open());
  if (state_.output_ended()) return fail(EPIPE);
  if (has_been_resumed()) return fail(tell(ECONNRESET));
  if (const int error = take_error(); error != 0) return fail(error);
  if (state_.is_stream()) {
    if (bytes.empty()) return 0;
    bytes = bytes.substr(0, output_room());
  } else if (bytes.size() > datagram_bytes_max) {
    return fail(EMSGSIZE);
  }
  // Another thread's check has become overdue, so this one too starts afresh.
  if (state_.overdue_check() != 0 && end_of_patience(memo)) {
    memo.drop(patience_key());
    if (const CallId check = memo.take_awaited(); check != CallId{}) vfs_.release(check);
  }
  if (output_room() < std::max<std::size_t>(bytes.size(), 1)) return files::waiting();
  const bool is_fenced =
      !vfs_.has(state_.is_incoming() ? quirk::survived_lock_losses : quirk::unfenced_sends);
  if (is_fenced) TRY(check_locks(memo));
  const CallId call =
      TRY(start(has_more ? outside::network_send_more : outside::network_send, {bytes, to}));
  state_.set_has_more(has_more);
  SavedLine::Send& send = *state_.add_sends();
  send.set_call(call.value());
  send.set_size(bytes.size());
  return bytes.size();
}

Result<> Line::check_locks(files::Memo& memo) {
  // A reply to a caller of a published port, such as a health check, is like output.
  Result<> held =
      state_.is_incoming() ? vfs_.confirm_locks_for_output(memo) : vfs_.confirm_locks(memo);
  if (held || !files::must_run_again(held.error())) {
    memo.drop(patience_key());
    state_.clear_overdue_checks();
    return held;
  }
  auto& time = vfs_.outside().time;
  if (const std::optional<Duration> end = end_of_patience(memo); !end) {
    const Duration patience = check_patience * (1 << std::min(state_.overdue_checks(), 20U));
    std::ignore = memo.first(patience_key(), (time.read_clocks().running + patience).count());
  } else if (time.last_clocks().running >= *end) {
    memo.drop(patience_key());
    state_.set_overdue_check(memo.take_awaited().value());
    state_.set_overdue_checks(state_.overdue_checks() + 1);
  }
  if (state_.overdue_check() == 0) return held;
  return files::waiting();
}

std::optional<Duration> Line::end_of_patience(files::Memo& memo) {
  if (memo.note(patience_key()) == nullptr) return std::nullopt;
  return Duration(memo.first(patience_key(), 0));
}

Result<Socket::Message> Line::receive(std::size_t size, bool peek) {
  TRY(check_open());
  if (state_.input().empty()) {
    if (state_.input_error() != 0) return fail(take_error());
    if (!state_.input_ended()) return files::waiting();
    // The host tells of an error only once, and may have told a send. EPIPE follows a clean end.
    const int error = state_.output_error();
    const bool was_cut = state_.is_stream() && error != 0 && error != EPIPE;
    if (error == ECONNRESET || (was_cut && !vfs_.has(quirk::simple_sockets)))
      return fail(tell(error));
    return Socket::Message{};
  }
  SavedLine::Piece& first = *state_.mutable_input(0);
  Socket::Message message{state_.is_stream() ? first.bytes().substr(0, size) : first.bytes(),
                          first.sender()};
  if (peek) return message;
  first.mutable_bytes()->erase(0, message.bytes.size());
  if (first.bytes().empty()) state_.mutable_input()->erase(state_.input().begin());
  ask_for_input();
  return message;
}

Result<> Line::set_options(std::string_view options) {
  refresh();
  if (state_.opening_error() != 0) return {};
  const Result<CallId> call = start(outside::network_set_options, {options});
  if (!call) return fail(ENOBUFS);
  state_.add_sends()->set_call(call->value());
  return {};
}

Result<> Line::shut_down(bool input, bool output) {
  if (!check_open()) return fail(ENOTCONN);
  if (output && !state_.output_ended()) {
    const CallId call = TRY(start(outside::network_finish));
    state_.add_sends()->set_call(call.value());
    state_.set_output_ended(true);
  }
  if (input) state_.set_input_ended(true);
  note_change();
  return {};
}

int Line::poll() {
  constexpr int readable = POLLIN | POLLRDNORM;
  constexpr int writable = POLLOUT | POLLWRNORM;
  refresh();
  if (!state_.has_opening_error()) return 0;
  if (state_.opening_error() != 0) return readable | writable | POLLERR | POLLHUP;
  int events = state_.input().empty() ? 0 : readable;
  if (output_room() >= output_bytes_max / 4) events |= writable;
  if (state_.input_ended()) events |= readable | POLLRDHUP;
  if (state_.input_ended() && state_.output_ended()) events |= POLLHUP;
  if (state_.input_error() != 0 || state_.output_error() != 0) {
    state_.set_has_told_error(true);
    events |= state_.is_stream() ? readable | writable | POLLERR | POLLHUP : POLLERR;
  }
  return events;
}

std::uint64_t Line::bytes_ready() {
  refresh();
  return state_.input().empty() ? 0 : state_.input(0).bytes().size();
}

int Line::take_error() {
  refresh();
  if (state_.opening_error() != 0) return state_.opening_error();
  const int error = state_.input_error() != 0 ? state_.input_error() : state_.output_error();
  if (!state_.is_stream() && error != ECONNRESET) {
    state_.clear_input_error();
    state_.clear_output_error();
    ask_for_input();
  }
  return tell(error);
}

int Line::tell(int error) {
  if (error != 0) state_.set_has_told_error(true);
  return error;
}

/// An answer counts from when it comes, so that acting on it later makes no second edge.
std::uint64_t Line::changes() const {
  std::uint64_t changes = state_.changes();
  if (!state_.has_opening_error() && outcome_of(state_.opening()) != nullptr) ++changes;
  if (outcome_of(state_.receiving()) != nullptr) ++changes;
  if (outcome_of(state_.overdue_check()) != nullptr) ++changes;
  return changes + std::ranges::count_if(state_.sends(), [&](const SavedLine::Send& send) {
           return outcome_of(send.call()) != nullptr;
         });
}

}  // namespace perdure::kernel
