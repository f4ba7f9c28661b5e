#include "servers/proxy/prepared.h"

#include "base/hash.h"

namespace perdure::servers::proxy {
namespace {

using Kind = Statement::Kind;

// notes.proto
constexpr char at_baseline = 'p';
constexpr char since_baseline = 'q';
constexpr std::string_view dropped = "-";

/// What a PREPARE has made.
PlanRef made_by(const Statement& prepare) {
  return std::make_shared<Plan>(Plan{{.traits = prepare.traits}});
}

std::string describe(const std::string& name) {
  return frame(request::describe, 'S' + text(name)) + frame(request::sync);
}

std::string close(const std::string& name) { return frame(request::close, 'S' + text(name)); }

void take_answer(Message answer, Description& description) {
  if (answer.type() == reply::parameter_description)
    description.set_parameters(std::string(answer.body()));
  if (answer.type() != reply::row_description) return;
  // As PostgreSQL compares them. A column may come from another table.
  std::string columns;
  Fields fields(answer.body());
  for (int count = fields.int16(); count > 0; --count) {
    columns += text(fields.text());
    fields.bytes(6);
    columns += fields.bytes(12);
  }
  description.set_columns_digest(hash64(columns));
}

/// A statement as its note has it.
class Noted {
 public:
  Noted(std::string name, std::string_view note, Backend::Parameters parameters)
      : name_(std::move(name)), message_{note.substr(0, *claimed_size(note))} {
    description_.ParseFromString(std::string(note.substr(message_.whole.size())));
    for (std::size_t at = 0;
         at < reading_settings.size() && std::cmp_less(at, description_.settings_size()); ++at) {
      const std::string& value = description_.settings(static_cast<int>(at));
      if (std::exchange(parameters[reading_settings.at(at)], value) != value) {
        other_settings[reading_settings.at(at)] = value;
      }
    }
    Fields fields(message_.body());
    if (!is_from_sql()) fields.text();
    sql_ = fields.text();
    types_ = is_described()  ? description_.parameters()
             : is_from_sql() ? int16(0)
                             : std::string(fields.rest());
    plan = make_plan(sql_, dialect_of(parameters)).value_or(nullptr);
    if (!plan || !is_from_sql()) return;
    sql_.remove_prefix(plan->statement.body);
    plan = made_by(plan->statement);
  }

  [[nodiscard]] bool is_from_sql() const { return message_.type() == request::query; }
  [[nodiscard]] std::string parse() const { return parse_of(sql_); }
  [[nodiscard]] std::string as_at_first() const {
    return is_from_sql() ? std::string(message_.whole) : parse();
  }
  /// It fails if a function runs it.
  [[nodiscard]] std::string stand_in() const {
    return close(name_) +
           parse_of("SELECT pg_catalog.current_setting('Perdure has yet to prepare this again')") +
           frame(request::sync);
  }
  [[nodiscard]] bool fits(const Description& now) const {
    // The columns of a FETCH or an EXECUTE are whatever its target has.
    const bool has_own_columns =
        plan->statement.traits.has(Deed::takes_snapshot) && plan->statement.kind != Kind::execute;
    return !is_described() ||
           (now.parameters() == types_ &&
            (!has_own_columns || now.columns_digest() == description_.columns_digest()));
  }

  /// Null if the note is malformed.
  PlanRef plan;
  /// Those under which it was read, where the session's now differ.
  Backend::Parameters other_settings;

 private:
  [[nodiscard]] bool is_described() const { return !description_.parameters().empty(); }
  [[nodiscard]] std::string parse_of(std::string_view sql) const {
    return frame(request::parse, text(name_) + text(sql) + types_);
  }

  std::string name_;
  Message message_;
  Description description_;
  std::string_view sql_;
  /// As a Parse gives them.
  std::string types_;
};

}  // namespace

Dialect dialect_of(const Backend::Parameters& parameters) {
  const std::string& encoding = parameters.at("client_encoding");
  return {parameters.at("standard_conforming_strings") == "on", encoding,
          encoding != parameters.at("server_encoding")};
}

Result<PlanRef> make_plan(std::string_view sql, const Dialect& dialect) {
  // PostgreSQL refuses a Parse of several.
  Plan plan{std::move(TRY(split(sql, dialect)).front())};
  if (plan.statement.kind == Kind::prepare) plan.text = sql;
  return std::make_shared<Plan>(std::move(plan));
}

std::vector<std::string> Prepared::names_under(char prefix) const {
  std::vector<std::string> names;
  const Client::Notes& notes = client_.notes();
  for (auto next = notes.lower_bound({prefix}); next != notes.end() && next->first[0] == prefix;
       ++next) {
    names.push_back(next->first.substr(1));
  }
  return names;
}

Result<Description> Prepared::await_description() {
  Result<Description> description;
  while (true) {
    const Message answer = TRY(backend_.receive());
    if (answer.type() == reply::ready) return description;
    if (answer.type() == reply::error)
      description = std::unexpected(Error{rejected, std::string(answer.whole)});
    if (description) take_answer(answer, *description);
  }
}

Result<> Prepared::restore() {
  std::vector<std::string> names = names_under(at_baseline);
  // A Query destroys the unnamed statement, so that comes last.
  std::ranges::reverse(names);
  for (const std::string& name : names) {
    const std::string& note = client_.note(at_baseline + name);
    const std::size_t size = claimed_size(note).value_or(0);
    if (size < header_bytes || size > note.size()) continue;
    const Noted noted(name, note, backend_.parameters());
    if (!noted.plan) continue;
    plans_[name] = noted.plan;

    // A failed transaction could not try a ROLLBACK again.
    if (noted.other_settings.empty() || !noted.plan->statement.needs_wrapper()) {
      Result<Description> now;
      const auto prepare = [&]() -> Result<> {
        backend_.send(noted.as_at_first() + describe(name));
        now = await_description();
        if (noted.is_from_sql() && (now || now.error().code == rejected)) now = await_description();
        return now ? Result<>{} : std::unexpected(now.error());
      };
      // The client may never use it again, and may itself hold the lock on another connection.
      const Result<> tried = backend_.run_aside({{"lock_timeout", "10ms"}}, prepare);
      if (!tried && tried.error().code != rejected) return tried;
      if (tried && noted.fits(*now)) {
        if (noted.is_from_sql()) from_sql_.insert(name);
        if (size == note.size()) client_.set_note(at_baseline + name, note + encode(*now));
        continue;
      }
    }
    backend_.send(noted.stand_in());
    TRY(await_description());
    stood_in_.insert(name);
  }
  return {};
}

Result<> Prepared::try_again(const std::string& name) {
  if (!backend_.is_ready()) TRY(backend_.run_all({}));
  // PostgreSQL refuses the stand-in, as it would the statement.
  if (backend_.status() == Status::failed) return {};
  const Noted noted(name, client_.note(at_baseline + name), backend_.parameters());
  Result<> tried = backend_.run_aside(noted.other_settings, [&]() -> Result<> {
    backend_.send(close(name) + noted.parse() + describe(name));
    // It may wait for a lock.
    backend_.set_running(client_.is_redoing() ? Backend::Running::redo : Backend::Running::clients);
    const Result<Description> now = await_description();
    backend_.set_running(Backend::Running::own);
    if (noted.fits(TRY(now))) return {};
    // Drivers know this error by its routine, and then prepare the statement anew.
    return std::unexpected(Error{
        rejected,
        with_field(make_error(sqlstate::not_supported, "cached plan must not change result type"),
                   Field::routine, "RevalidateCachedQuery")});
  });
  if (tried) {
    stood_in_.erase(name);
  } else if (tried.error().code == rejected) {
    backend_.send(noted.stand_in());
    TRY(await_description());
  }
  return tried;
}

void Prepared::adopt_changes() {
  for (std::string& name : names_under(since_baseline)) changed_.insert(std::move(name));
}

void Prepared::settle() {
  for (const std::string& name : names_under(since_baseline)) {
    const std::string& message = client_.note(since_baseline + name);
    if (changed_.contains(name))
      client_.set_note(at_baseline + name, message == dropped ? "" : message);
    client_.set_note(since_baseline + name, {});
  }
  changed_.clear();
}

void Prepared::note(const std::string& name, std::string_view message) {
  const bool is_as_before = client_.note(at_baseline + name) == message;
  client_.set_note(since_baseline + name, std::string(is_as_before      ? ""
                                                      : message.empty() ? dropped
                                                                        : message));
  changed_.insert(name);
  from_sql_.erase(name);
  stood_in_.erase(name);
}

void Prepared::on_described(Message parse, Message answer) {
  take_answer(answer, described_);
  if (answer.type() == reply::row_description || answer.type() == reply::no_data) {
    note(std::string(Fields(parse.body()).name()),
         std::string(parse.whole) + encode(std::exchange(described_, {})));
  }
}

std::string Prepared::encode(Description description) const {
  for (const char* setting : reading_settings) {
    description.add_settings(backend_.parameters().at(setting));
  }
  return description.SerializeAsString();
}

Result<> Prepared::on_done(const Statement& statement, std::string_view sql) {
  if (statement.kind == Kind::prepare) {
    backend_.send(describe(statement.name));
    const Result<Description> description = await_description();
    if (!description && description.error().code != rejected)
      return std::unexpected(description.error());
    if (!description) return fail(broken, "a statement could not be described");
    note(statement.name, frame(request::query, text(sql)) + encode(*description));
    plans_[statement.name] = made_by(statement);
    from_sql_.insert(statement.name);
  } else if (statement.kind == Kind::deallocate && !statement.name.empty()) {
    note(statement.name, {});
    plans_.erase(statement.name);
  } else if (statement.kind == Kind::deallocate || statement.kind == Kind::discard_all) {
    backend_.forget_commands();
    for (const char prefix : {at_baseline, since_baseline}) {
      for (const std::string& name : names_under(prefix)) {
        if (!name.empty()) note(name, {});
      }
    }
    plans_.erase(plans_.upper_bound(""), plans_.end());
  }
  return {};
}

Result<std::string> Prepared::find_syntax_error(std::string_view sql) {
  const auto parse = [&]() -> Result<> {
    backend_.send(close(own_name) + frame(request::parse, text(own_name) + text(sql) + int16(0)) +
                  frame(request::sync));
    TRY(await_description());
    return {};
  };
  const Result<> parsed =
      backend_.status() == Status::failed ? parse() : backend_.run_aside({}, parse);
  if (parsed) return "";
  const Error& error = parsed.error();
  if (error.code != rejected) return std::unexpected(error);
  // That one complains of several statements, once it has read them all.
  return field_of(error.message, Field::routine) == "exec_parse_message" ? "" : error.message;
}

Command Prepared::probe() const {
  return {
      "SELECT FROM pg_catalog.pg_prepared_statements WHERE from_sql HAVING pg_catalog.count(*) <> "
      "$1",
      {std::to_string(from_sql_.size())},
      "prepared"};
}

}  // namespace perdure::servers::proxy
