#include "servers/proxy/prepared.h"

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

}  // namespace

Result<std::vector<Statement>> split_for(const Backend& backend, std::string_view sql) {
  const auto setting = backend.parameters().find("standard_conforming_strings");
  return split(sql, setting == backend.parameters().end() || setting->second == "on");
}

Result<PlanRef> make_plan(const Backend& backend, std::string_view sql) {
  // PostgreSQL refuses a Parse of several.
  Plan plan{std::move(TRY(split_for(backend, sql)).front())};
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

Result<> Prepared::restore() {
  std::vector<std::string> names = names_under(at_baseline);
  std::erase_if(names, [&](const std::string& name) {
    const std::string& message = client_.note(at_baseline + name);
    return claimed_size(message) != message.size();
  });
  // A Query destroys the unnamed statement, so that comes last.
  std::ranges::reverse(names);
  for (const std::string& name : names) {
    const Message message{client_.note(at_baseline + name)};
    backend_.send(message.whole);
    if (message.type() == request::parse) backend_.send(frame(request::sync));
  }
  for (const std::string& name : names) {
    bool is_made = true;
    for (char type = 0; (type = TRY(backend_.receive()).type()) != reply::ready;) {
      // Its table may have gone. The client then gets an error when it uses it, as it would have.
      is_made &= type != reply::error;
    }
    const Message message{client_.note(at_baseline + name)};
    const bool is_sql = message.type() == request::query;
    Fields fields(message.body());
    if (!is_sql) fields.text();
    const Result<PlanRef> plan = make_plan(backend_, fields.text());
    if (!is_made || !plan) continue;
    plans_[name] = is_sql ? made_by((*plan)->statement) : *plan;
    if (is_sql) from_sql_.insert(name);
  }
  return {};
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
}

void Prepared::on_done(const Statement& statement, std::string_view sql) {
  if (statement.kind == Kind::prepare) {
    note(statement.name, frame(request::query, text(sql)));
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
}

Command Prepared::probe() const {
  return {
      "SELECT FROM pg_catalog.pg_prepared_statements WHERE from_sql HAVING pg_catalog.count(*) <> "
      "$1",
      {std::to_string(from_sql_.size())},
      "prepared"};
}

}  // namespace perdure::servers::proxy
