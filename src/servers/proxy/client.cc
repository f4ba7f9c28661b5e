#include "servers/proxy/client.h"

#include "base/hash.h"

namespace perdure::servers::proxy {
namespace {

using calls::Update;

constexpr const char* mark_note = "mark";
/// PostgreSQL's own.
constexpr std::size_t packet_bytes_max = 10'000;

std::optional<std::uint64_t> outside_uses_of(const calls::Prompt& prompt) {
  return prompt.has_outside_uses() ? std::optional(prompt.outside_uses()) : std::nullopt;
}

std::unexpected<Error> bad_length() {
  return end_with(make_error(sqlstate::protocol_violation, "invalid message length"));
}

}  // namespace

Client::Client(Mailbox& mailbox, calls::Prompt first)
    : mailbox_(mailbox),
      outside_uses_(outside_uses_of(first)),
      input_(std::move(*first.mutable_input())),
      input_from_(first.kept_from()) {
  for (calls::Note& one : *first.mutable_notes())
    set_note(one.key(), std::move(*one.mutable_value()));
  changed_notes_.clear();
  handed_mark_ = note(mark_note);
  mark_.ParseFromString(handed_mark_);
  place_ = mark_.place();
  mailbox_.set_has_open_commit(mark_.has_commit());
}

void Client::go_to_baseline() {
  has_begun_ = true;
  place_.Clear();
  place_.set_offset(mark_.baseline().offset());
}

void Client::go_to_place() {
  has_begun_ = true;
  told_ = mark_.told();
}

bool Client::is_at_rest() const {
  return mark_.told() == 0 && !mark_.has_commit() && !mark_.cannot_redo() &&
         !mark_.baseline().owes_ready() && mark_.place().phase() == Mark::BETWEEN_REQUESTS &&
         mark_.place().offset() == mark_.baseline().offset();
}

Result<> Client::require_redone() { return is_redoing() ? diverge() : Result<>{}; }

void Client::drop_unhanded() {
  has_begun_ = false;
  output_.clear();
  mark_.ParseFromString(handed_mark_);
}

Result<> Client::diverge() {
  drop_unhanded();
  mark_.set_cannot_redo(true);
  TRY(flush());
  return fail(broken, "a redo gave other results");
}

Result<> Client::set_baseline(Baseline baseline) {
  TRY(require_redone());
  *mark_.mutable_baseline() = std::move(baseline);
  mark_.clear_told();
  mark_.clear_cannot_redo();
  mark_.clear_breaks();
  mark_.clear_outside_uses();
  told_ = digest_ = 0;
  return {};
}

Result<> Client::take_commit(Mark::Commit commit) {
  mark_.clear_commit();
  if (!commit.reply().empty()) TRY(tell(commit.reply()));
  return set_baseline(std::move(*commit.mutable_next()));
}

const std::string& Client::note(const std::string& key) const {
  static const std::string none;
  const auto found = notes_.find(key);
  return found == notes_.end() ? none : found->second;
}

void Client::set_note(const std::string& key, std::string value) {
  const std::string& old = note(key);
  if (old == value) return;
  note_bytes_ += value.size() - old.size();
  changed_notes_.insert(key);
  if (value.empty()) {
    notes_.erase(key);
  } else {
    notes_[key] = std::move(value);
  }
}

std::string_view Client::unread() const {
  return std::string_view(input_).substr(std::min(place_.offset() - input_from_, input_.size()));
}

bool Client::has_message() const {
  if (is_redoing() && place_.offset() >= mark_.place().offset()) return false;
  return claimed_size(unread()).value_or(SIZE_MAX) <= unread().size();
}

Result<> Client::await_bytes(std::size_t count) {
  if (place_.offset() >= mark_.place().offset()) TRY(require_redone());
  while (unread().size() < count) {
    input_.erase(0, input_.size() - unread().size());
    if (input_.empty()) input_.shrink_to_fit();
    input_from_ = place_.offset();
    TRY(take_turn(Update::INPUT));
    // As in PostgreSQL, one that finds the session idle does nothing.
    std::ignore = mailbox_.take_cancel();
  }
  return {};
}

Result<Message> Client::peek() {
  TRY(await_bytes(header_bytes));
  const std::size_t size = *claimed_size(unread());
  if (size < header_bytes) return bad_length();
  if (size > request_bytes_max) {
    return end_with(make_error(
        sqlstate::limit_exceeded,
        fmt::format("Perdure takes no message of over {} MiB", request_bytes_max >> 20)));
  }
  TRY(await_bytes(size));
  return Message{unread().substr(0, size)};
}

Result<Message> Client::read() {
  const Message message = TRY(peek());
  place_.set_offset(place_.offset() + message.whole.size());
  return message;
}

Result<std::string_view> Client::read_packet() {
  TRY(await_bytes(4));
  const std::size_t size = Fields(unread()).int32();
  if (size < 8 || size > packet_bytes_max) return bad_length();
  TRY(await_bytes(size));
  const std::string_view body = unread().substr(4, size - 4);
  place_.set_offset(place_.offset() + size);
  return body;
}

Result<> Client::tell(std::string_view message) {
  const bool is_repeat = is_redoing();
  has_just_failed_ = message.starts_with(reply::error);
  ++told_;
  digest_ = hash64(message, digest_);
  if (!is_repeat) output_ += message;
  return is_repeat && !is_redoing() && digest_ != mark_.digest() ? diverge() : Result<>{};
}

Result<> Client::tell_error(std::string_view error) {
  // A redo would not be cancelled, and might run for ever. A CopyFail has the same code.
  if (field_of(error, Field::code) == sqlstate::query_canceled &&
      field_of(error, Field::routine) != "CopyGetData") {
    mark_.set_cannot_redo(true);
  }
  if (place_.phase() == Mark::EXTENDED) place_.set_phase(Mark::SKIPPING);
  return tell(error);
}

Result<> Client::note_break() {
  drop_unhanded();
  mark_.set_breaks(mark_.breaks() + 1);
  return flush();
}

Result<> Client::flush() {
  TRY(take_turn(Update::ROOM));
  return {};
}

Result<> Client::confirm() {
  TRY(require_redone());
  while (!TRY(take_turn(Update::CONFIRMATION)).is_confirmed()) {
  }
  return {};
}

Result<Client::OutsideUse> Client::ask_about_outside_use() {
  if (!mark_.has_outside_uses()) return OutsideUse::unknown;
  Update update;
  update.set_wish(Update::ROOM);
  TRY(exchange(update));
  return outside_uses_ == mark_.outside_uses() ? OutsideUse::none : OutsideUse::some;
}

void Client::end() {
  while (take_turn(Update::END)) {
  }
}

Result<calls::Prompt> Client::take_turn(Update::Wish wish) {
  Update update;
  update.set_wish(wish);
  update.set_output(std::exchange(output_, {}));
  if (has_begun_ && !is_redoing()) {
    if (mark_.told() == 0 && told_ > 0 && outside_uses_) mark_.set_outside_uses(*outside_uses_);
    mark_.set_told(told_);
    mark_.set_digest(digest_);
    *mark_.mutable_place() = place_;
    const std::uint64_t start = mark_.baseline().offset();
    if (place_.offset() - start > redo_bytes_max) mark_.set_cannot_redo(true);
    update.set_keep_from(mark_.cannot_redo() ? pinned_.value_or(place_.offset()) : start);
    for (const std::string& key : std::exchange(changed_notes_, {})) {
      calls::add_note(update, key, note(key));
    }
  }
  if (!update.output().empty()) mark_.clear_breaks();
  handed_mark_ = mark_.SerializeAsString();
  calls::add_note(update, mark_note, handed_mark_);
  update.set_has_open_commit(mark_.has_commit());
  mailbox_.set_has_open_commit(mark_.has_commit());
  calls::Prompt prompt = TRY(exchange(update));
  if (wish == Update::INPUT) input_ += prompt.input();
  return prompt;
}

Result<calls::Prompt> Client::exchange(const Update& update) {
  calls::Prompt prompt = TRY(mailbox_.take_turn(update));
  outside_uses_ = outside_uses_of(prompt);
  has_file_locks_ = prompt.rests_on_locks();
  return prompt;
}

}  // namespace perdure::servers::proxy
