#include "kit/sqlite/open.h"

#include <utility>

#include "kit/core/identity.h"
#include "kit/sqlite/sqlite_backend.h"

namespace perdure::kit::sqlite {
namespace {

Result<std::unique_ptr<Database>> open_database(const Path& folder, DatabaseRoom& room) {
  const Path file = database_file(folder);
  auto database = Database::open(file, Database::Mode::read_write);
  while (!database && database.error().code == ENOSPC && room.draw_on_reserve()) {
    database = Database::open(file, Database::Mode::read_write);
  }
  return database;
}

Result<Program> open_replicated(const copies::Folder& folder, std::string kind,
                                const MakeService& make_service) {
  auto primary = TRY(copies::Primary::open(folder));
  auto room = TRY(DatabaseRoom::open(folder.path()));
  auto database = TRY(open_database(folder.path(), *room));
  Database& shared = *database;
  TRY(primary->read_base(shared));
  shared.reserve_log_index();
  auto backend = TRY(make_backend(std::move(database), std::move(room), std::move(primary)));
  return Program{std::move(kind), std::move(backend), make_service(shared)};
}

/// It may have been a copy. Changes that are in no record must never pass for that volume's.
Result<std::unique_ptr<Database>> open_pinned(const Path& folder, DatabaseRoom& room) {
  auto database = TRY(open_database(folder, room));
  if (database->has_table("kit_copy")) database->script("DROP TABLE kit_copy");
  return database;
}

}  // namespace

Result<Program> open_program(const Path& folder, std::string kind,
                             const MakeService& make_service) {
  if (const copies::Folder copy(folder); copy.is_copy()) {
    return open_replicated(copy, std::move(kind), make_service);
  }
  auto room = TRY(DatabaseRoom::open(folder));
  auto database = TRY(open_pinned(folder, *room));
  Database& shared = *database;
  auto backend = TRY(make_backend(std::move(database), std::move(room)));
  TRY(shared.leave_backups_behind());
  shared.reserve_log_index();
  return Program{std::move(kind), std::move(backend), make_service(shared)};
}

Result<VolumeId> renew_volume(const Path& folder, const std::function<bool(VolumeId)>& suits) {
  if (copies::Folder(folder).is_copy()) {
    return fail(EINVAL, "{} is a copy of a replicated volume, and changes only by its log",
                folder.string());
  }
  auto room = TRY(DatabaseRoom::open(folder));
  const auto backend = TRY(make_backend(TRY(open_pinned(folder, *room))));
  return kit::renew_volume(*backend, suits);
}

}  // namespace perdure::kit::sqlite
