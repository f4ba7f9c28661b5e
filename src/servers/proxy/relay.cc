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

/// What PostgreSQL says to a COMMIT or ROLLBACK outside a block, which the wrapper hides from it.
std::string no_transaction_warning() {
  std::string warning = make_error(sqlstate::no_transaction, "there is no transaction in progress");
  warning[0] = reply::notice;
  return with_field(with_field(warning, Field::shown_severity, "WARNING"), Field::severity,
                    "WARNING");
}

std::string outside_block(const Statement& statement) {
  const auto says = [&](const char* word) { return statement.traits.words.contains(word); };
  const char* command = "SAVEPOINT";
  if (says("release")) command = "RELEASE SAVEPOINT";
  if (says("rollback")) command = "ROLLBACK TO SAVEPOINT";
  if (statement.kind == Kind::commit) command = "COMMIT AND CHAIN";
  if (statement.kind == Kind::rollback) command = "ROLLBACK AND CHAIN";
  if (statement.kind == Kind::needs_block)
    command = says("declare") ? "DECLARE CURSOR" : "LOCK TABLE";
  return make_error(sqlstate::no_transaction,
                    fmt::format("{} can only be used in transaction blocks", command));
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
    const std::string name = boost::to_lower_copy(std::string(value));
    if (const int scope = traits.setting_parameters[index]; scope != 0) {
      traits.note_change(name, scope);
    } else if (name.contains('.')) {
      traits.settings_read.insert(name);
    }
  }
  return traits;
}

bool goes_on_after_commit(const std::vector<Statement>& parts) {
  return std::ranges::count(parts.begin(), parts.end() - 1, Kind::commit, &Statement::kind) > 0;
}

bool may_change_reading(const Scopes& changes) {
  return !changes.empty() && (changes.contains(any_setting) ||
                              std::ranges::any_of(reading_settings, [&](std::string name) {
                                boost::to_lower(name);
                                return changes.contains(name);
                              }));
}

}  // namespace

Relay::Relay(Backend& backend, Client& client, Keeper& keeper)
    : backend_(backend),
      client_(client),
      keeper_(keeper),
      pipeline_(backend, client, keeper.prepared(), std::bind_front(&Relay::reword, this),
                std::bind_front(&Keeper::require_no_rival, &keeper)) {}

Result<> Relay::serve() {
  TRY(client_.mark().cannot_redo() ? give_up_transaction() : go_on_from_baseline());
  while (true) {
    if (!client_.has_message() || pipeline_.size() >= unanswered_max) TRY(collect());
    TRY(check_redo());
    TRY(handle(TRY(client_.read())));
  }
}

Result<> Relay::check_redo() {
  if (!must_check_redo_ || client_.is_redoing()) return {};
  TRY(collect());
  // A failed one is checked if a savepoint saves it.
  if (status() == Status::failed) return {};
  must_check_redo_ = false;
  const Result<> checked = status() == Status::idle ? Result<>{} : keeper_.check_redo();
  return !checked && checked.error().code == rejected ? client_.diverge() : checked;
}

// An error undoes the modes that a BEGIN has set, but not those that a chain has passed on.
Result<> Relay::begin_like(const std::string& begin) {
  TRY(backend_.run_all({{begin}, {"COMMIT AND CHAIN"}}));
  client_.place().set_begin(begin);
  return {};
}

Result<> Relay::go_on_from_baseline() {
  const Baseline baseline = client_.mark().baseline();
  parts_done_ = baseline.parts_done();
  if (!baseline.begin().empty()) TRY(begin_like(baseline.begin()));
  note_status();
  return baseline.owes_ready() ? say_ready() : Result<>{};
}

Result<> Relay::give_up_transaction() {
  const Mark::Phase phase = client_.place().phase();
  client_.place().clear_is_amid_rows();
  if (client_.place().is_in_block()) {
    const std::string begin = client_.place().begin();
    TRY(begin_like(begin.empty() ? "BEGIN" : begin));
    if (phase != Mark::BETWEEN_REQUESTS) TRY(fail_transaction());
    is_lost_ = true;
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
  must_check_redo_ |= type == request::flush && status() != Status::idle && client_.is_redoing();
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
  if (type == request::describe) return on_describe(message);
  if (type == request::close) return on_close(message);
  return end_with(make_error(sqlstate::protocol_violation,
                             fmt::format("invalid frontend message type {}", int{type})));
}

Result<> Relay::on_query(Message message) {
  if (!TRY(collect())) return {};
  client_.place().set_phase(Mark::AWAITS_READY);
  if (message.type() == request::function_call) {
    const auto function = static_cast<std::uint32_t>(Fields(message.body()).int32());
    Statement call{.traits = {.words = {std::to_string(function)}}};
    call.traits.note(Deed::takes_snapshot);
    TRY(run_part(call, message, {}, here(true)));
    return say_ready();
  }
  const std::uint64_t start = client_.place().offset() - message.whole.size();
  const std::string sql(Fields(message.body()).text());
  // PostgreSQL drops it at a Query, and may never see this one.
  if (Plans& plans = keeper_.prepared().plans(); plans.contains("")) {
    pipeline_.send_own(frame(request::close, 'S' + text("")), {&plans});
    pipeline_.send({frame(request::sync)});
    TRY(collect());
  }
  const Dialect dialect = dialect_of(backend_.parameters());
  const Result<std::vector<Statement>> parts = split(sql, dialect);
  if (!parts) {
    TRY(refuse(make_error(sqlstate::syntax_error, parts.error().message)));
    return say_ready();
  }
  if (!TRY(check_string(sql, *parts))) return say_ready();
  if (goes_on_after_commit(*parts)) client_.pin(start);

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
    // PostgreSQL would have read the whole string by now.
    if (!dialect.reads_as(dialect_of(backend_.parameters()),
                          std::string_view(sql).substr(part.begin))) {
      TRY(refuse(make_error(sqlstate::not_supported,
                            "Perdure runs this query string in parts, so it must not change the "
                            "client_encoding or standard_conforming_strings by which it is read",
                            "Send the SET by itself.")));
      break;
    }
    if (index >= first && !TRY(run_part(part, {frame(request::query, text(own))}, own, next)))
      break;
    characters_before_ += dialect.count_characters(own);
  }
  characters_before_ = 0;
  client_.pin(std::nullopt);
  return say_ready();
}

// PostgreSQL runs nothing of a string with any syntax error, and never sees a COMMIT's own text.
Result<bool> Relay::check_string(const std::string& sql, const std::vector<Statement>& parts) {
  if (goes_on_after_commit(parts) &&
      std::ranges::count(parts, Kind::copy_in, &Statement::kind) > 0) {
    return refuse(make_refusal("COPY FROM STDIN in a query string that goes on after a COMMIT"));
  }
  if ((parts.size() == 1 && parts[0].kind != Kind::commit) ||
      check_syntax(sql, dialect_of(backend_.parameters()))) {
    return true;
  }
  // A later version of PostgreSQL accepts more.
  const std::string error = TRY(keeper_.prepared().find_syntax_error(sql));
  return error.empty() ? true : refuse(error);
}

// As in PostgreSQL, the last statement is complete only once its implicit transaction has
// committed.
Result<bool> Relay::run_part(const Statement& statement, Message message, std::string_view sql,
                             const Baseline& next) {
  if (!TRY(admit(statement, statement.traits))) return false;
  // Among several statements, a LOCK, a DECLARE or a DISCARD ALL is in an implicit block.
  const bool is_alone = next.owes_ready() && statement.begin == 0;
  const bool minds_block =
      statement.kind == Kind::needs_block || statement.kind == Kind::discard_all;
  if (statement.needs_wrapper() || (minds_block && !is_alone)) wrap();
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
    return refuse(outside_block(statement));
  }
  if (kind == Kind::commit && is_lost_) {
    TRY(roll_back());
    return refuse(lost_transaction());
  }
  if (statement.ends_transaction() && is_wrapped_) TRY(client_.tell(no_transaction_warning()));
  if (kind == Kind::commit && status() == Status::in_block) {
    return commit(completion("COMMIT"), next, statement.chains);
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
  if (statement.ends_transaction()) {
    is_lost_ = false;
    portals_.clear();
    keeper_.on_rolled_back();
  }
  note_status();
  TRY(keeper_.prepared().on_done(statement, sql));
  return true;
}

Result<bool> Relay::admit(const Statement& statement, Traits traits) {
  pipeline_.turn_to(statement);
  if (is_lost_ && status() == Status::in_block && statement.kind != Kind::savepoint &&
      !statement.ends_transaction()) {
    return refuse(lost_transaction());
  }
  if (!TRY(check_name(statement.name))) return false;
  if (traits.words.contains("execute")) {
    std::set<std::string> names = traits.words;
    if (statement.kind == Kind::execute) names = {statement.name};
    for (const std::string& name : names) {
      if (!TRY(before_use(name))) return false;
    }
  }
  // A Sync would drop any portal.
  if (status() == Status::idle && portals_.empty() &&
      (statement.kind == Kind::begin || (statement.needs_wrapper() && keeper_.has_idled()))) {
    if (!TRY(collect())) return false;
    const Result<> noted = keeper_.before_block();
    if (!noted)
      return noted.error().code == rejected ? refuse(noted.error().message)
                                            : std::unexpected(noted.error());
  }
  has_new_modes_ |= statement.chains || traits.has(Deed::sets_modes);
  if (statement.kind == Kind::execute) {
    const PlanRef target = plan_in(keeper_.prepared().plans(), statement.name);
    traits.add(target->statement.traits);
    if (target->statement.kind != Kind::ordinary) traits.refusal = "EXECUTE of a utility statement";
  }
  const std::string error = TRY(keeper_.admit(traits));
  if (!error.empty()) return refuse(error);
  if (statement.kind > Kind::needs_block || !keeper_.must_forbid_redo()) return true;
  if (!TRY(collect())) return false;
  return TRY(keeper_.forbid_redo()) ? true : refuse(lost_transaction());
}

Result<bool> Relay::check_name(std::string_view name) {
  if (!name.starts_with(own_name)) return true;
  return refuse(
      make_error(sqlstate::reserved_name,
                 fmt::format("names that start with \"{}\" are Perdure's own", own_name)));
}

Result<bool> Relay::before_use(const std::string& statement) {
  Prepared& prepared = keeper_.prepared();
  // A Close or a Parse of it may be under way.
  if (prepared.has_stand_in(statement) && !TRY(collect())) return false;
  const Result<> tried =
      prepared.has_stand_in(statement) ? prepared.try_again(statement) : Result<>{};
  if (tried) return true;
  return tried.error().code == rejected ? refuse(reword(tried.error().message))
                                        : std::unexpected(tried.error());
}

void Relay::wrap() {
  if (status() != Status::idle) return;
  pipeline_.begin();
  is_wrapped_ = true;
}

Result<bool> Relay::commit(std::string reply, const Baseline& next, bool chains) {
  TRY(check_redo());
  client_.place().set_is_in_block(false);
  Mark::Commit commit;
  commit.set_reply(std::move(reply));
  *commit.mutable_next() = next;
  const Result<> committed = keeper_.commit(std::move(commit), chains);
  if (!committed && committed.error().code != rejected) return std::unexpected(committed.error());
  if (!committed) TRY(client_.tell_error(committed.error().message));
  TRY(roll_back());
  // The next transaction may begin before the session is ever idle.
  if (committed) TRY(keeper_.note_start());
  if (committed && chains) TRY(begin_like(client_.mark().baseline().begin()));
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
  if (!TRY(check_name(name))) return {};
  const Result<PlanRef> plan = make_plan(fields.text(), dialect_of(backend_.parameters()));
  if (!plan) {
    TRY(refuse(make_error(sqlstate::syntax_error, plan.error().message)));
  } else if (!name.empty() && client_.note_bytes() + message.whole.size() > prepared_bytes_max) {
    TRY(refuse(make_error(sqlstate::limit_exceeded,
                          fmt::format("Perdure keeps at most {} MiB of prepared statements",
                                      prepared_bytes_max >> 20))));
  } else {
    pipeline_.turn_to((*plan)->statement);
    pipeline_.send(message, {&keeper_.prepared().plans(), name, *plan});
  }
  return {};
}

// Planning may run functions, so a statement counts from its Bind.
Result<> Relay::on_bind(Message message) {
  Fields fields(message.body());
  const std::string portal(fields.name());
  const std::string name(fields.name());
  if (!TRY(check_name(portal)) || !TRY(check_name(name)) || !TRY(before_use(name))) return {};
  const PlanRef plan = plan_in(keeper_.prepared().plans(), name);
  const Statement& statement = plan->statement;
  if (!TRY(admit(statement, with_parameters(statement.traits, fields)))) return {};
  if (statement.needs_wrapper()) wrap();
  if (portal.empty()) has_redone_portal_ = false;
  pipeline_.send(message, {&portals_, portal, plan});
  return {};
}

Result<> Relay::on_describe(Message message) {
  Fields fields(message.body());
  if (fields.bytes(1) != "S" || TRY(before_use(std::string(fields.name()))))
    pipeline_.send(message);
  return {};
}

Result<> Relay::on_close(Message message) {
  Fields fields(message.body());
  Plans& table = fields.bytes(1) == "S" ? keeper_.prepared().plans() : portals_;
  const std::string name(fields.name());
  if (TRY(check_name(name))) pipeline_.send(message, {&table, name});
  return {};
}

Result<> Relay::on_execute(Message message) {
  const std::string_view portal = Fields(message.body()).name();
  const PlanRef plan = plan_in(portals_, portal);
  const Statement& statement = plan->statement;
  pipeline_.turn_to(statement);
  // It goes on from a later snapshot. PostgreSQL does not show that it is only suspended.
  if (portal.empty() && std::exchange(has_redone_portal_, client_.is_redoing()) &&
      !client_.is_redoing() && portals_.contains("")) {
    TRY(keeper_.require_no_rival());
  }
  if (statement.kind == Kind::ordinary) {
    pipeline_.send(message);
    if (!may_change_reading(statement.traits.settings)) return {};
    // PostgreSQL reports the change only at a Sync, which ends no block.
    pipeline_.send({frame(request::sync)});
    TRY(collect());
    return {};
  }
  // A Query or a rollback to a savepoint may have dropped the portal.
  if (!statement.needs_wrapper())
    pipeline_.send_own(frame(request::describe, 'P' + text(portal)), {});
  if (!TRY(collect())) return {};
  if (statement.kind == Kind::needs_block && is_wrapped_) {
    TRY(refuse(outside_block(statement)));
  } else {
    TRY(run(statement, message, plan->text, here(false), nullptr));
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
    TRY(keeper_.note_start());
  }
  if (status() == Status::in_block && std::exchange(has_new_modes_, false)) {
    client_.place().set_begin(TRY(read_begin(backend_)));
  }
  if (status() == Status::in_block) TRY(keeper_.note_results());
  must_check_redo_ |= !is_idle && client_.is_redoing();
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
  portals_.clear();
  note_status();
  return {};
}

std::string Relay::reword(std::string_view error) {
  const std::string_view code = field_of(error, Field::code);
  if (is_lost_ && code != sqlstate::in_failed_transaction) return lost_transaction();
  if (is_wrapped_ && code == "2D000")
    return make_refusal("COMMIT or ROLLBACK in a procedure or a DO block");
  // A DISCARD ALL is wrapped only where PostgreSQL has an implicit block.
  if (is_wrapped_ && field_of(error, Field::routine) == "PreventInTransactionBlock" &&
      !field_of(error, Field::message).contains("DISCARD ALL")) {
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
  if (status() != Status::idle) return;
  is_lost_ = false;
  client_.place().clear_begin();
}

}  // namespace perdure::servers::proxy
