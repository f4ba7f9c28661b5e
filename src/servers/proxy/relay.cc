#include "servers/proxy/relay.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

namespace perdure::servers::proxy {
namespace {

using Kind = Statement::Kind;

constexpr std::size_t unanswered_max = 1024;

std::string lost_transaction() {
  return make_error(sqlstate::serialization_failure,
                    "could not serialize access: the transaction was cut off by a restart, and "
                    "Perdure could not redo it with the same results",
                    "The transaction might succeed if retried.");
}

std::string completion(std::string_view tag) { return frame(reply::command_complete, text(tag)); }

/// PostgreSQL knows more, such as the portal of a DECLARE, and those are ordinary.
PlanRef plan_in(const Plans& plans, std::string_view name) {
  static const PlanRef ordinary = std::make_shared<Plan>();
  const auto found = plans.find(std::string(name));
  return found == plans.end() ? ordinary : found->second;
}

/// `bind` is past its two names.
Traits with_parameters(Traits traits, Fields bind) {
  bind.bytes(2 * bind.int16());
  for (int index = 0, count = traits.setting_parameters.empty() ? 0 : bind.int16(); index < count;
       ++index) {
    const std::string_view value = bind.value().value_or("");
    if (!traits.setting_parameters.contains(index)) continue;
    traits.settings[boost::to_lower_copy(std::string(value))] |= traits.setting_parameters[index];
  }
  return traits;
}

}  // namespace

Relay::Relay(Backend& backend, Client& client, Keeper& keeper)
    : backend_(backend),
      client_(client),
      keeper_(keeper),
      pipeline_(backend, client, keeper.prepared(), std::bind_front(&Relay::reword, this)) {}

Result<> Relay::serve() {
  TRY(client_.mark().cannot_redo() ? give_up_transaction() : go_on_from_baseline());
  while (true) {
    if (!client_.has_message() || pipeline_.size() >= unanswered_max) TRY(collect());
    TRY(handle(TRY(client_.read())));
  }
}

Result<> Relay::go_on_from_baseline() {
  const Baseline baseline = client_.mark().baseline();
  parts_done_ = baseline.parts_done();
  if (!baseline.begin().empty()) TRY(backend_.run({baseline.begin()}));
  note_status();
  return baseline.owes_ready() ? say_ready() : Result<>{};
}

Result<> Relay::give_up_transaction() {
  const Mark::Phase phase = client_.place().phase();
  if (client_.place().is_in_block()) {
    TRY(backend_.run({"BEGIN"}));
    TRY(fail_transaction());
    // Any error that it has had may be one that it means to undo with a savepoint.
    owes_failure_ = phase == Mark::BETWEEN_REQUESTS || phase == Mark::SKIPPING;
    has_lost_savepoints_ = true;
  }
  if (phase == Mark::AWAITS_READY || phase == Mark::EXTENDED) {
    TRY(client_.tell_error(lost_transaction()));
  }
  return phase == Mark::AWAITS_READY ? say_ready() : Result<>{};
}

Result<> Relay::handle(Message message) {
  const char type = message.type();
  if (type == request::terminate) {
    TRY(collect());
    return fail(fatal);
  }
  if (type == request::sync) return on_sync(message);
  // All is passed on whenever the input runs out, so a Flush needs nothing. The others are left
  // over from a COPY that has failed.
  if (is_skipping() || type == request::flush || type == request::copy_data ||
      type == request::copy_done || type == request::copy_fail) {
    return {};
  }
  TRY(keeper_.check_can_go_on());
  if (type == request::query || type == request::function_call) return on_query(message);

  client_.place().set_phase(Mark::EXTENDED);
  if (type == request::parse) return on_parse(message);
  if (type == request::bind) return on_bind(message);
  if (type == request::execute) return on_execute(message);
  if (type == request::describe) {
    pipeline_.send(message);
  } else if (Fields fields(message.body()); type == request::close) {
    Plans& table = fields.bytes(1) == "S" ? keeper_.prepared().plans() : portals_;
    pipeline_.send(message, {&table, std::string(fields.name())});
  } else {
    return end_with(make_error(sqlstate::protocol_violation,
                               fmt::format("invalid frontend message type {}", int{type})));
  }
  return {};
}

Result<> Relay::on_query(Message message) {
  if (!TRY(collect())) return {};
  client_.place().set_phase(Mark::AWAITS_READY);
  if (message.type() == request::function_call) {
    const auto function = static_cast<std::uint32_t>(Fields(message.body()).int32());
    TRY(run_part({.traits = {.words = {std::to_string(function)}}}, message, {}, here(true)));
    return say_ready();
  }
  const std::uint64_t start = client_.place().offset() - message.whole.size();
  const std::string sql(Fields(message.body()).text());
  const Result<std::vector<Statement>> parts = split_for(backend_, sql);
  if (!parts) {
    TRY(refuse(make_error(sqlstate::syntax_error, parts.error().message)));
    return say_ready();
  }
  if (std::ranges::count(parts->begin(), parts->end() - 1, Kind::commit, &Statement::kind) > 0) {
    if (std::ranges::count(*parts, Kind::copy_in, &Statement::kind) > 0) {
      TRY(refuse(make_refusal("COPY FROM STDIN in a query string that goes on after a COMMIT")));
      return say_ready();
    }
    client_.pin(start);
  }

  const std::uint32_t first = std::exchange(parts_done_, 0);
  for (std::uint32_t index = 0; index < parts->size(); ++index) {
    const Statement& part = (*parts)[index];
    const std::string_view own = std::string_view(sql).substr(part.begin, part.end - part.begin);
    Baseline next = here(true);
    if (index + 1 < parts->size()) {
      next.set_offset(start);
      next.set_parts_done(index + 1);
      next.set_owes_ready(false);
    }
    TRY(keeper_.check_can_go_on());
    if (index >= first && !TRY(run_part(part, {frame(request::query, text(own))}, own, next)))
      break;
    // All but UTF-8's continuation bytes.
    characters_before_ +=
        std::ranges::count_if(own, [](char byte) { return (byte & 0xc0) != 0x80; });
  }
  characters_before_ = 0;
  client_.pin(std::nullopt);
  return say_ready();
}

// As in PostgreSQL, the last statement is complete only once its implicit transaction has
// committed.
Result<bool> Relay::run_part(const Statement& statement, Message message, std::string_view sql,
                             const Baseline& next) {
  if (!TRY(admit(statement, statement.traits))) return false;
  // Among several statements, a LOCK or a DECLARE is in an implicit block.
  const bool is_alone = next.owes_ready() && statement.begin == 0;
  if (statement.needs_wrapper() || (statement.kind == Kind::needs_block && !is_alone)) wrap();
  std::string reply;
  if (!TRY(run(statement, message, sql, next, &reply))) return false;
  if (next.owes_ready() && is_wrapped_) return commit(std::move(reply), here(true));
  if (!reply.empty()) TRY(client_.tell(reply));
  return true;
}

Result<bool> Relay::run(const Statement& statement, Message message, std::string_view sql,
                        const Baseline& next, std::string* last_reply) {
  const Kind kind = statement.kind;
  if (is_wrapped_ && (kind == Kind::savepoint || statement.chains)) {
    return refuse(make_error(sqlstate::no_transaction,
                             fmt::format("{} can only be used in transaction blocks",
                                         statement.chains ? "AND CHAIN" : "SAVEPOINT")));
  }
  if (kind == Kind::commit && status() == Status::in_block) {
    return commit(completion("COMMIT"), next, statement.chains);
  }
  if (kind == Kind::commit && owes_failure_) {
    TRY(roll_back());
    return refuse(lost_transaction());
  }
  // A BEGIN takes the wrapper over, and PostgreSQL would warn of that.
  pipeline_.send(message, {}, kind == Kind::begin && is_wrapped_);
  if (message.type() == request::execute && kind > Kind::needs_block) {
    pipeline_.send({frame(request::sync)});
  }
  if (!TRY(collect(last_reply))) return false;
  if (statement.needs_wrapper() && backend_.is_ready() && backend_.status() == Status::idle) {
    return fail(EIO, "a statement has ended its transaction, which Perdure did not foresee");
  }
  if (kind == Kind::begin || statement.ends_transaction()) is_wrapped_ = false;
  note_status();
  keeper_.prepared().on_done(statement, sql);
  return true;
}

Result<bool> Relay::admit(const Statement& statement, Traits traits) {
  if (statement.kind == Kind::execute) {
    const PlanRef target = plan_in(keeper_.prepared().plans(), statement.name);
    traits.add(target->statement.traits);
    if (target->statement.kind != Kind::ordinary) traits.refusal = "EXECUTE of a utility statement";
  }
  const std::string error = keeper_.admit(traits);
  if (!error.empty()) return refuse(error);
  if (statement.kind > Kind::needs_block || !keeper_.must_forbid_redo()) return true;
  if (!TRY(collect())) return false;
  return TRY(keeper_.forbid_redo()) ? true : refuse(lost_transaction());
}

void Relay::wrap() {
  if (status() != Status::idle) return;
  pipeline_.begin();
  is_wrapped_ = true;
}

Result<bool> Relay::commit(std::string reply, const Baseline& next, bool chains) {
  client_.place().set_is_in_block(false);
  Mark::Commit commit;
  commit.set_reply(std::move(reply));
  *commit.mutable_next() = next;
  const Result<> committed = keeper_.commit(std::move(commit), chains);
  if (!committed && committed.error().code != rejected) return std::unexpected(committed.error());
  if (!committed) TRY(client_.tell_error(committed.error().message));
  TRY(roll_back());
  if (committed && chains) TRY(backend_.run({client_.mark().baseline().begin()}));
  note_status();
  return committed.has_value();
}

Result<bool> Relay::collect(std::string* last_reply) {
  const bool has_succeeded = TRY(pipeline_.collect(last_reply));
  if (!has_succeeded && is_wrapped_) TRY(roll_back());
  return has_succeeded;
}

Result<bool> Relay::refuse(const std::string& error) {
  if (!TRY(collect())) return false;
  TRY(is_wrapped_ ? roll_back() : fail_transaction());
  TRY(client_.tell_error(error));
  return false;
}

Result<> Relay::on_parse(Message message) {
  Fields fields(message.body());
  const std::string name(fields.name());
  const Result<PlanRef> plan = make_plan(backend_, fields.text());
  if (!plan) {
    TRY(refuse(make_error(sqlstate::syntax_error, plan.error().message)));
  } else if (!name.empty() && client_.note_bytes() + message.whole.size() > prepared_bytes_max) {
    TRY(refuse(make_error(sqlstate::limit_exceeded,
                          fmt::format("Perdure keeps at most {} MiB of prepared statements",
                                      prepared_bytes_max >> 20))));
  } else {
    pipeline_.send(message, {&keeper_.prepared().plans(), name, *plan});
  }
  return {};
}

// Planning may run functions, so a statement counts from its Bind.
Result<> Relay::on_bind(Message message) {
  Fields fields(message.body());
  const std::string portal(fields.name());
  const PlanRef plan = plan_in(keeper_.prepared().plans(), fields.name());
  const Statement& statement = plan->statement;
  if (!TRY(admit(statement, with_parameters(statement.traits, fields)))) return {};
  if (statement.needs_wrapper()) wrap();
  pipeline_.send(message, {&portals_, portal, plan});
  return {};
}

Result<> Relay::on_execute(Message message) {
  const PlanRef plan = plan_in(portals_, Fields(message.body()).name());
  if (plan->statement.kind == Kind::ordinary) {
    pipeline_.send(message);
  } else if (TRY(collect())) {
    TRY(run(plan->statement, message, plan->text, here(false), nullptr));
  }
  return {};
}

Result<> Relay::on_sync(Message message) {
  client_.place().set_phase(Mark::AWAITS_READY);
  if (!backend_.is_ready()) pipeline_.send(message);
  if (TRY(collect()) && is_wrapped_) TRY(commit({}, here(true)));
  return say_ready();
}

Result<> Relay::say_ready() {
  const bool is_idle = status() == Status::idle;
  if (is_idle) {
    const std::string error = TRY(keeper_.check_leftovers());
    if (!error.empty() && !client_.has_just_failed()) TRY(client_.tell_error(error));
  }
  // A rebuild may have reached another version of PostgreSQL, so it tells them all again.
  if (!client_.is_redoing() && told_parameters_ != backend_.parameters()) {
    for (const auto& [name, value] : backend_.parameters()) {
      if (told_parameters_.contains(name) && told_parameters_[name] == value) continue;
      client_.tell_aside(frame(reply::parameter_status, text(name) + text(value)));
    }
    told_parameters_ = backend_.parameters();
  }
  TRY(client_.tell(frame(reply::ready, std::string(1, std::to_underlying(status())))));
  client_.place().set_phase(Mark::BETWEEN_REQUESTS);
  note_status();
  TRY(keeper_.check_can_go_on());
  if (!is_idle) return {};
  portals_.clear();
  TRY(keeper_.set_baseline(here(false)));
  if (!keeper_.is_tainted()) return {};
  TRY(client_.flush());
  return fail(broken, "its backend was replaced");
}

Result<> Relay::fail_transaction() {
  if (backend_.is_ready() && backend_.status() != Status::in_block) return {};
  const Result<Rows> failed = backend_.run({"\"Perdure has failed this transaction\""});
  if (failed || failed.error().code == rejected) return {};
  return std::unexpected(failed.error());
}

Result<> Relay::roll_back() {
  if (backend_.status() != Status::idle || !backend_.is_ready()) TRY(backend_.run({"ROLLBACK"}));
  is_wrapped_ = false;
  note_status();
  return {};
}

std::string Relay::reword(std::string_view error) {
  const std::string_view code = field_of(error, Field::code);
  if (std::exchange(owes_failure_, false) || (has_lost_savepoints_ && code == "3B001")) {
    return lost_transaction();
  }
  if (is_wrapped_ && code == "2D000")
    return make_refusal("COMMIT or ROLLBACK in a procedure or a DO block");
  if (is_wrapped_ && field_of(error, Field::routine) == "PreventInTransactionBlock") {
    return with_field(make_refusal({}), Field::message,
                      fmt::format("Perdure runs each statement in a transaction, and {}",
                                  field_of(error, Field::message)));
  }
  const std::size_t position =
      std::strtoul(std::string(field_of(error, Field::position)).c_str(), nullptr, 10);
  if (position == 0 || characters_before_ == 0) return std::string(error);
  return with_field(error, Field::position, std::to_string(position + characters_before_));
}

Baseline Relay::here(bool owes_ready) const {
  Baseline baseline;
  baseline.set_offset(client_.place().offset());
  baseline.set_owes_ready(owes_ready);
  return baseline;
}

Status Relay::status() const { return is_wrapped_ ? Status::in_block : backend_.status(); }

void Relay::note_status() {
  client_.place().set_is_in_block(!is_wrapped_ && status() != Status::idle);
  if (status() != Status::failed) owes_failure_ = has_lost_savepoints_ = false;
}

}  // namespace perdure::servers::proxy
