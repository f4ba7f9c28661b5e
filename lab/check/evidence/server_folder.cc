#include <set>

#include "base/hash.h"
#include "kit/audit.h"
#include "kit/sqlite/open.h"
#include "lab/check/evidence/load.h"
#include "perdure/ops.h"
#include "servers/storage/owned/reader.h"
#include "servers/storage/storage.h"

namespace perdure::lab::check {
namespace {

using kit::sqlite::Database;

std::span<const std::int64_t> numbers_of(const kit::Values& values) {
  return {values.numbers().data(), static_cast<std::size_t>(values.numbers_size())};
}

Row row_of(const kit::AuditRow& audit) {
  std::vector<std::uint64_t> hashes;
  for (const kit::Digest& string : audit.arguments.strings()) hashes.push_back(string.hash());
  const kit::Values& results = audit.results;
  return {
      .position = audit.position,
      .incarnation = audit.incarnation,
      .tag = CallLabel::parse(audit.tag),
      .object = audit.object,
      .opened = audit.opened,
      .request = request_digest(audit.code, audit.lease_token, numbers_of(audit.arguments), hashes),
      .error = audit.error,
      .first = results.numbers().empty() ? 0 : results.numbers(0),
      .digest = trace::result_digest(
          numbers_of(results), results.strings().empty() ? hash64("") : results.strings(0).hash())};
}

/// Gives the messages that a rebind has set aside: in the first start of a later volume.
Result<std::set<std::int64_t>> load_audit(const Path& copy, Disk& disk) {
  std::set<std::uint64_t> volumes;
  std::set<std::int64_t> set_aside;
  bool is_rebinding = false;
  std::uint64_t rows = 0;
  std::uint64_t last = 0;
  TRY(kit::sqlite::read_audit(copy, 0, [&](const kit::AuditRow& audit) {
    ++rows;
    last = audit.position;
    if (audit.kind == kit::audit_kind::start) {
      disk.starts.push_back({audit.position, audit.incarnation});
      is_rebinding = !audit.results.strings().empty() &&
                     volumes.insert(audit.results.strings(0).hash()).second && volumes.size() > 1;
    } else if (audit.kind == "set_aside" && is_rebinding) {
      set_aside.insert(audit.results.numbers(0));
    } else if (audit.kind == kit::audit_kind::write) {
      is_rebinding = false;
      if (audit.code != PERDURE_OP_CLOSE) disk.rows.push_back(row_of(audit));
    }
  }));
  if (rows == 0 && !disk.destroyed) return fail(EINVAL, "it has no audit table");
  if (rows != last) return fail(EINVAL, "its audit table lacks {} rows", last - rows);
  return set_aside;
}

Result<> load_files(const Path& root, ServerData& data) {
  std::error_code problem;
  for (const auto& entry : std::filesystem::directory_iterator(root, problem)) {
    const std::string bytes = TRY(read_file(entry.path()));
    data.files[entry.path().filename()] = {bytes.size(), hash64(bytes)};
  }
  if (problem) return fail(problem.value(), "{}: {}", root.string(), problem.message());
  return {};
}

Result<> load_owned_files(const Path& copy, ServerData& data) {
  const auto reader = TRY(servers::OwnedReader::open(copy));
  const std::vector<std::string> names = TRY(reader.list(""));
  for (const std::string& name : names) {
    const std::string bytes = TRY(reader.read(name));
    data.files[name] = {bytes.size(), hash64(bytes)};
  }
  return {};
}

/// A dequeued message has left its queue. The server keeps it until it is claimed, and a rebind
/// sets it aside. If no call dequeued it, the replay misses it.
void load_queues(Database& database, const std::set<std::int64_t>& by_rebinds, ServerData& data) {
  database.each<std::string, std::int64_t, std::string_view, std::int64_t>(
      "SELECT queues.name, messages.id, body, messages.id IN"
      " (SELECT id FROM aside WHERE reason LIKE '%rebound, and its dequeuer%'"
      " AND id NOT IN (SELECT id FROM waiting)) FROM messages"
      " LEFT JOIN queues ON queues.id = messages.queue"
      " WHERE messages.id NOT IN (SELECT id FROM dequeued) ORDER BY messages.id",
      [&](const std::string& queue, std::int64_t id, std::string_view body, std::int64_t is_aside) {
        if (is_aside == 0 || !by_rebinds.contains(id)) {
          data.queues[queue].push_back({id, hash64(body)});
        }
      });
}

void load_ledger(Database& database, ServerData& data) {
  database.each<std::string, std::int64_t>(
      "SELECT name, balance FROM accounts",
      [&](const std::string& name, std::int64_t balance) { data.balances[name] = balance; });
  database.each<std::string_view>(
      "SELECT memo FROM entries ORDER BY id",
      [&](std::string_view memo) { data.entries.push_back(hash64(memo)); });
}

}  // namespace

Result<> load_server_folder(const Path& copy, Disk& disk) {
  const Path file = kit::sqlite::database_file(copy);
  // A disk can be wiped twice with no start between.
  if (disk.destroyed && !std::filesystem::exists(file)) return {};
  const std::set<std::int64_t> by_rebinds = TRY(load_audit(copy, disk));
  if (disk.destroyed) return {};
  if (disk.server.kind == trace::ServerKind::storage) {
    return TRY(servers::is_owned_storage(copy)) ? load_owned_files(copy, disk.data)
                                                : load_files(copy / "files", disk.data);
  }
  const auto database = TRY(Database::open(file, Database::Mode::read_only));
  if (disk.server.kind == trace::ServerKind::queue) {
    load_queues(*database, by_rebinds, disk.data);
  } else {
    load_ledger(*database, disk.data);
  }
  return database->status();
}

}  // namespace perdure::lab::check
