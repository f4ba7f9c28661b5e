#include "servers/proxy/pipeline.h"

#include <ranges>

namespace perdure::servers::proxy {
namespace {

/// Output is handed over once there is this much, or PostgreSQL has been quiet for this long.
constexpr std::size_t output_bytes_max = 200 << 10;
constexpr Duration quiet_max = 20ms;

bool ends_with_ready(char type) {
  return type == request::query || type == request::function_call || type == request::sync;
}

bool is_last_answer(char request, char answer) {
  switch (request) {
    case request::parse:
      return answer == reply::parse_complete;
    case request::bind:
      return answer == reply::bind_complete;
    case request::close:
      return answer == reply::close_complete;
    case request::describe:
      return answer == reply::row_description || answer == reply::no_data;
    case request::execute:
      return answer == reply::command_complete || answer == reply::empty_query ||
             answer == reply::suspended;
    default:
      return answer == reply::ready;
  }
}

/// It becomes its own undoing.
void apply(Pipeline::Change& change) {
  if (change.table == nullptr) return;
  PlanRef& entry = (*change.table)[change.name];
  entry.swap(change.plan);
  if (!entry) change.table->erase(change.name);
}

}  // namespace

void Pipeline::send(Message message, Change change, bool is_quiet) {
  apply(change);
  backend_.send(message.whole);
  sent_.push_back({.type = message.type(),
                   .is_quiet = is_quiet,
                   .controls_transaction = controls_transaction_,
                   .undo = std::move(change),
                   .message = std::string(message.type() == request::parse ? message.whole : "")});
  if (message.type() != request::parse) return;
  send_own(frame(request::describe, 'S' + text(sent_.back().undo.name)), {});
  sent_.back().message = message.whole;
}

void Pipeline::send_own(std::string_view message, Change change) {
  send({message}, std::move(change));
  sent_.back().is_own = true;
}

void Pipeline::begin() {
  for (const char type : backend_.add({"BEGIN", {}, "begin"})) sent_.push_back({type, true});
}

Result<bool> Pipeline::collect(std::string* last_reply) {
  if (!sent_.empty() && !ends_with_ready(sent_.back().type)) backend_.send(frame(request::flush));
  bool has_succeeded = true;
  while (!sent_.empty()) {
    const Message answer = TRY(next_answer());
    const char type = answer.type();
    const bool redoes_rows = client_.is_redoing() && client_.mark().place().is_amid_rows();
    if (type != reply::notice)
      client_.place().set_is_amid_rows(type == reply::data_row || type == reply::copy_data);
    if (last_reply != nullptr && !last_reply->empty() && type != reply::ready) {
      TRY(client_.tell(std::exchange(*last_reply, {})));
    }
    if (type == reply::error) {
      has_succeeded = false;
      TRY(on_error(answer));
      continue;
    }
    if (type == reply::notice && sent_.front().is_quiet) continue;
    if (!sent_.front().is_own && type != reply::ready) {
      if (last_reply != nullptr && type == reply::command_complete) {
        *last_reply = answer.whole;
      } else {
        TRY(client_.tell(answer.whole));
      }
    }
    if (redoes_rows && !client_.is_redoing()) TRY(check_rest_());
    if (const Sent& first = sent_.front();
        first.type == request::describe && !first.message.empty()) {
      prepared_.on_described({first.message}, answer);
    }
    if (type == reply::copy_in) TRY(copy_in());
    if (is_last_answer(sent_.front().type, type)) on_answered();
  }
  backend_.set_running(Backend::Running::own);
  return has_succeeded;
}

Result<Message> Pipeline::next_answer() {
  backend_.set_running(client_.is_redoing() ? Backend::Running::redo : Backend::Running::clients);
  const std::size_t waiting = client_.output_bytes();
  // A break fails a request that is half answered, and no driver allows for that in a ROLLBACK or
  // its like. None of those waits for a lock.
  const bool may_split = waiting > 0 && !sent_.front().controls_transaction;
  if (waiting >= output_bytes_max || (may_split && !TRY(backend_.await_message(quiet_max)))) {
    TRY(client_.flush());
  }
  return backend_.receive();
}

void Pipeline::on_answered() {
  const Sent& first = sent_.front();
  if (first.undo.table == &prepared_.plans()) prepared_.note(first.undo.name, first.message);
  sent_.pop_front();
}

Result<> Pipeline::on_error(Message error) {
  TRY(client_.tell_error(reword_(error.whole)));
  if (ends_with_ready(sent_.front().type)) return {};
  // PostgreSQL now skips all before the next Sync.
  if (sent_.back().type != request::sync) backend_.send(frame(request::sync));
  for (Sent& skipped : sent_ | std::views::reverse) {
    apply(skipped.undo);
    if (skipped.is_own && skipped.type == request::parse) backend_.forget_commands();
  }
  // Even a Parse that fails has dropped the unnamed statement.
  if (const Sent& failed = sent_.front();
      failed.type == request::parse && !failed.is_own && failed.undo.name.empty()) {
    prepared_.plans().erase("");
    prepared_.note("", {});
  }
  sent_.assign(1, {request::sync});
  return {};
}

// PostgreSQL's answers wait until the end, so that their order does not depend on timing.
Result<> Pipeline::copy_in() {
  while (true) {
    const Message message = TRY(client_.read());
    const char type = message.type();
    if (type == request::flush || type == request::sync) continue;
    if (type != request::copy_data && type != request::copy_done && type != request::copy_fail) {
      return end_with(make_error(sqlstate::protocol_violation, "unexpected message during COPY"));
    }
    backend_.send(message.whole);
    TRY(backend_.drain());
    if (type != request::copy_data) break;
  }
  if (!ends_with_ready(sent_.front().type)) backend_.send(frame(request::flush));
  return {};
}

}  // namespace perdure::servers::proxy
