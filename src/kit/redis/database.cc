#include "kit/redis/database.h"

#include <charconv>
#include <deque>
#include <sstream>
#include <utility>

namespace perdure::kit::redis {
namespace {

using external::Owner;

constexpr const char* owner_hash = "kit";
constexpr const char* owner_field = "owner";
constexpr const char* pages_hash = "kit_pages";
constexpr const char* audit_hash = "kit_audit";

// KEYS are the hashes, the owner's first. ARGV has the start of the owner that is expected, and
// then for each hash two counts, the fields and values to set, and the fields to erase.
//
// Redis has no empty hashes, so one that was evicted looks like one that was emptied. The owner's
// hash therefore has a field, named as the key, for each other that exists.
//
// Redis never undoes a script, so all that could fail is tried before the first write. With the
// first line, it refuses a script whole when it is read-only, and runs it when it is full: even a
// dequeue must write. The server itself stops adding data then.
constexpr const char* commit_script = R"(#!lua flags=allow-oom
local owner = redis.call('HGET', KEYS[1], 'owner') or '0 0 0;'
if owner:sub(1, #ARGV[1]) ~= ARGV[1] then
  return redis.error_reply('FENCED another server has taken over, or the data was replaced')
end
for _, key in ipairs(KEYS) do
  if redis.call('HLEN', key) == 0 and redis.call('HGET', KEYS[1], key) then
    return redis.error_reply('LOST has lost ' .. key)
  end
  if not (redis.acl_check_cmd('HSET', key, '', '') and redis.acl_check_cmd('HDEL', key, '')) then
    return redis.error_reply('NOPERM this user needs HSET and HDEL on ' .. key)
  end
end
local at = 2
local function run(command, key, count)
  for first = at, at + count - 1, 1000 do
    redis.call(command, key, unpack(ARGV, first, math.min(first + 999, at + count - 1)))
  end
  at = at + count
end
for _, key in ipairs(KEYS) do
  local set, erased = tonumber(ARGV[at]), tonumber(ARGV[at + 1])
  at = at + 2
  run('HSET', key, 2 * set)
  run('HDEL', key, erased)
  if redis.call('HLEN', key) == 0 then
    redis.call('HDEL', KEYS[1], key)
  elseif key ~= KEYS[1] and not redis.call('HGET', KEYS[1], key) then
    redis.call('HSET', KEYS[1], key, '')
  end
end
return 1
)";

constexpr std::string_view loss_mark = "LOST ";

std::string text_of(const Owner& owner) {
  return fmt::format("{} {} {};", owner.epoch, owner.holder, owner.commits);
}

/// For a command that the server can do without, and that its user may be denied.
Result<Reply> run_if_allowed(Connection& connection, const Command& command) {
  Result<Reply> reply = connection.run(command);
  if (reply) return reply;
  const std::string& complaint = reply.error().message;
  return complaint.contains("NOPERM") || complaint.contains("unknown") ? Reply() : reply;
}

}  // namespace

std::int64_t number_in(const std::optional<std::string_view>& text) {
  std::int64_t number = 0;
  if (text) std::from_chars(text->data(), text->data() + text->size(), number);
  return number;
}

Result<std::unique_ptr<Database>> Database::open(const std::string& url,
                                                 const std::string& server) {
  TRY(external::check_name(server));
  Connection connection = TRY(Connection::open(url));
  SettingsCheck settings;
  TRY(settings.run_after(connection, {}));
  const Reply script = TRY(connection.run({"SCRIPT", "LOAD", commit_script}));
  return std::unique_ptr<Database>(new Database(std::move(connection), std::move(settings),
                                                fmt::format("perdure:{{{}}}:", server),
                                                script.at(0).value_or("")));
}

Result<> Database::check_versions(const std::string& owner, std::int64_t oldest,
                                  std::int64_t version) {
  const Reply found = get("versions", {owner});
  TRY(transaction.status());
  const std::int64_t stored = found.at(0) ? number_in(found[0]) : version;
  return stored >= oldest && stored < version ? Result<>{}
                                              : external::check_format(owner, stored, version);
}

Result<> Database::check_version(const std::string& owner, std::int64_t version) {
  return check_versions(owner, 1, version);
}

Result<> Database::declare(const std::string& owner, std::int64_t version,
                           std::optional<std::int64_t> oldest) {
  TRY(check_versions(owner, oldest.value_or(version), version));
  put("versions", owner, std::to_string(version));
  return {};
}

Reply Database::read(std::string_view command, std::string_view hash,
                     const std::vector<std::string>& arguments) {
  if (!transaction.status()) return {};
  const std::string key = prefix_ + std::string(hash);
  std::vector<std::string_view> words{command, key};
  words.insert(words.end(), arguments.begin(), arguments.end());
  return transaction.checked(connection_.run(words));
}

Reply Database::get(std::string_view hash, const std::vector<std::string>& fields) {
  Reply values = read("HMGET", hash, fields);
  values.resize(fields.size());
  return values;
}

Reply Database::fields(std::string_view hash) {
  Reply names = read("HKEYS", hash);
  if (const std::string key = prefix_ + std::string(hash);
      names.empty() && get(owner_hash, {key})[0]) {
    transaction.checked<void>(fail(external::outage, "Redis no longer holds {}", key));
  }
  return names;
}

std::int64_t Database::count_fields(std::string_view hash) {
  const Reply count = read("HLEN", hash);
  return count.empty() ? 0 : number_in(count[0]);
}

void Database::scan(std::string_view hash, const Visit& visit) {
  std::string cursor = "0";
  do {
    const Reply page = read("HSCAN", hash, {cursor, "COUNT", "1000"});
    for (std::size_t at = 1; at + 1 < page.size(); at += 2) visit(*page[at], *page[at + 1]);
    cursor = page.empty() ? "0" : *page[0];
  } while (cursor != "0");
}

void Database::put(const std::string& hash, const std::string& field,
                   std::optional<std::string> value) {
  transaction.put(writes_[hash], field, std::move(value));
}

Result<Owner> Database::owner() {
  Owner owner;
  std::istringstream(get(owner_hash, {owner_field})[0].value_or("")) >> owner.epoch >>
      owner.holder >> owner.commits;
  owner.token = number_in(get("versions", {external::token_row})[0]);
  TRY(transaction.status());
  return owner;
}

Result<bool> Database::has_other_session() {
  const auto field = [](const std::string& line, std::string_view name) {
    const std::size_t at = line.find(fmt::format(" {}=", name));
    return at == std::string::npos ? 0
                                   : number_in(std::string_view(line).substr(at + name.size() + 2));
  };
  const Reply own = TRY(run_if_allowed(connection_, {"CLIENT", "INFO"}));
  const Reply all = TRY(run_if_allowed(connection_, {"CLIENT", "LIST"}));
  if (own.empty() || all.empty()) return false;
  std::istringstream lines(all[0].value_or(""));
  for (std::string line; std::getline(lines, line);) {
    // A server that runs probes its database. A dead machine's connection stays for minutes.
    if (line.contains(fmt::format(" name={} ", prefix_)) &&
        field(line, "db") == field(own[0].value_or(""), "db") &&
        field(line, "idle") <= external::silence_max.count()) {
      return true;
    }
  }
  return false;
}

Result<> Database::take_over(const Owner& from, const Owner& to) {
  TRY(run_if_allowed(connection_, {"CLIENT", "SETNAME", prefix_}));
  TRY(declare("kit", external::format));
  put("versions", external::token_row, std::to_string(to.token));
  transaction.keep();
  return save(fmt::format("{} ", from.epoch), to);
}

Result<> Database::confirm(const Owner& expected) {
  const Reply found = get(owner_hash, {owner_field});
  TRY(transaction.status());
  if (found[0] == text_of(expected)) return {};
  return fail(external::outage, "Redis: another server has taken over, or the data was replaced");
}

Result<> Database::commit(const Owner& owner, const external::Changes& changes) {
  writes_[pages_hash] = changes.pages;
  for (const auto& [position, row] : changes.audit) {
    writes_[audit_hash][std::to_string(position)] = row;
  }
  return save(text_of(owner), {owner.epoch, owner.holder, owner.commits + 1});
}

Result<> Database::save(const std::string& expected, const Owner& next) {
  const auto writes = std::exchange(writes_, {});
  const external::Edits fence{{owner_field, text_of(next)}};
  std::deque<std::string> texts;
  std::vector<std::string_view> words{"EVALSHA", script_,
                                      texts.emplace_back(std::to_string(writes.size() + 1))};
  std::vector<std::string_view> arguments{expected};
  const auto add = [&](const std::string& hash, const external::Edits& fields) {
    words.emplace_back(texts.emplace_back(prefix_ + hash));
    std::vector<std::string_view> set;
    std::vector<std::string_view> erased;
    for (const auto& [field, value] : fields) {
      (value ? set : erased).emplace_back(field);
      if (value) set.emplace_back(*value);
    }
    arguments.emplace_back(texts.emplace_back(std::to_string(set.size() / 2)));
    arguments.emplace_back(texts.emplace_back(std::to_string(erased.size())));
    arguments.insert(arguments.end(), set.begin(), set.end());
    arguments.insert(arguments.end(), erased.begin(), erased.end());
  };
  add(owner_hash, fence);
  for (const auto& [hash, fields] : writes) add(hash, fields);
  words.insert(words.end(), arguments.begin(), arguments.end());
  const Result<> saved = settings_.run_after(connection_, {std::move(words)});
  const std::size_t loss = saved ? std::string::npos : saved.error().message.find(loss_mark);
  if (loss == std::string::npos) return saved;
  return fail(ESTALE,
              "Redis {}, as by an eviction. To accept the loss, save what you need of the keys "
              "{}*, delete them all, and run `perdure server rebind`",
              saved.error().message.substr(loss + loss_mark.size()), prefix_);
}

Result<> Database::read_pages(const Visit& visit) {
  scan(pages_hash, visit);
  return transaction.status();
}

Result<> Database::read_audit(const Visit& visit) {
  scan(audit_hash, visit);
  return transaction.status();
}

}  // namespace perdure::kit::redis
