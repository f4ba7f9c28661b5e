#include "lab/databases/databases.h"

#include "kit/external/audit.h"
#include "kit/postgres/database.h"
#include "kit/redis/database.h"
#include "kit/sqlite/open.h"
#include "kit/sqlite/sqlite_backend.h"

namespace perdure::lab {
namespace {

using File = kit::sqlite::Database;
using kit::sqlite::Blob;

void copy_data(kit::postgres::Database& from, File& to) {
  to.script("CREATE TABLE accounts (name, balance); CREATE TABLE entries (id, memo)");
  for (const auto& row : from.query({"SELECT name, balance FROM accounts"})) {
    to.run("INSERT INTO accounts VALUES (?, ?)", row.text(0), row.number(1));
  }
  for (const auto& row : from.query({"SELECT id, memo FROM entries"})) {
    to.run("INSERT INTO entries VALUES (?, ?)", row.number(0), Blob{row.text(1)});
  }
}

void copy_data(kit::redis::Database& from, File& to) {
  using kit::redis::number_in;
  to.script(
      "CREATE TABLE queues (id INTEGER PRIMARY KEY, name);"
      "CREATE TABLE messages (id INTEGER PRIMARY KEY, queue, body);"
      "CREATE TABLE dequeued (id INTEGER PRIMARY KEY);"
      "CREATE TABLE waiting (id);"  // Redis lists none: a message waits unless it is elsewhere.
      "CREATE TABLE aside (id INTEGER PRIMARY KEY, reason)");
  from.scan("aside", [&](std::string_view id, std::string_view fields) {
    to.run("REPLACE INTO aside VALUES (?, ?)", number_in(id), fields);
  });
  from.scan("dequeued", [&](std::string_view id, std::string_view) {
    to.run("REPLACE INTO dequeued VALUES (?)", number_in(id));
  });
  from.scan("queues", [&](std::string_view name, std::string_view queue) {
    to.run("REPLACE INTO queues VALUES (?, ?)", number_in(queue), name);
    from.scan(fmt::format("messages:{}", queue), [&](std::string_view id, std::string_view body) {
      to.run("REPLACE INTO messages VALUES (?, ?, ?)", number_in(id), number_in(queue), Blob{body});
    });
  });
}

template <typename Kind>
Result<> copy(const std::string& url, const std::string& server, const Path& folder) {
  const auto from = TRY(Kind::open(url, server));
  if (TRY(from->owner()).epoch == 0) return {};
  const auto audit = TRY(kit::external::read_audit(*from));
  if (audit.empty()) return {};

  auto file = TRY(File::open(kit::sqlite::database_file(folder), File::Mode::read_write));
  File& tables = *file;
  const auto to = TRY(kit::sqlite::make_backend(std::move(file)));
  to->begin();
  for (const kit::AuditRow& row : audit) to->append(row);
  copy_data(*from, tables);
  TRY(from->transaction.status());
  return to->commit();
}

}  // namespace

Result<std::string> Database::url() const {
  const std::string line = TRY(read_file(url_file()));
  return line.substr(0, line.find('\n'));
}

Result<> Database::kill() const {
  TRY(run_command({{program_, "kill", folder()}}));
  return {};
}

Result<> Database::stop() const {
  TRY(run_command({{program_, "stop", folder()}}));
  return {};
}

Result<> Database::turn_into_file(const std::string& server) const {
  if (!std::filesystem::exists(folder())) return {};
  TRY(run_command(start(server, "127.0.0.1")));
  const auto read =
      kind_for(server) == "postgres" ? copy<kit::postgres::Database> : copy<kit::redis::Database>;
  const Result<> copied = read(TRY(url()), server, server_folder_);
  TRY(stop());
  TRY(copied);
  std::filesystem::remove_all(folder() / "data");
  return {};
}

}  // namespace perdure::lab
