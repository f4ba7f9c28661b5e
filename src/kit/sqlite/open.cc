#include "kit/sqlite/open.h"

#include <fcntl.h>

#include <utility>

#include "kit/core/identity.h"
#include "kit/sqlite/redo_log.h"
#include "kit/sqlite/sqlite_backend.h"

namespace perdure::kit::sqlite {
namespace {

/// After a failed sync, Linux keeps the unwritten pages in its cache as if they were on the disk. A
/// restart that believed them would confirm commits that the next power cut takes away.
void forget_cached_logs(const Path& file) {
  for (const Path& path : {Path(file) += "-wal", RedoLog::file_of(file)}) {
    if (const auto log = open_file(path, O_RDONLY)) {
      posix_fadvise(log->get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }
}

Result<std::unique_ptr<Database>> open_database(const Path& folder, DatabaseRoom& room) {
  const Path file = database_file(folder);
  // SQLite would let every user read it, and gives its logs the same mode. The folder may be open
  // to them, as the top of a disk is.
  std::ignore = open_file(file, O_WRONLY | O_CREAT | O_EXCL, 0600);
  forget_cached_logs(file);
  auto database = Database::open(file, Database::Mode::read_write);
  while (!database && database.error().code == ENOSPC && room.draw_on_reserve()) {
    database = Database::open(file, Database::Mode::read_write);
  }
  return database;
}

}  // namespace

Result<Program> open_program(const Path& folder, std::string kind,
                             const MakeService& make_service) {
  auto room = TRY(DatabaseRoom::open(folder));
  auto database = TRY(open_database(folder, *room));
  Database& shared = *database;
  auto backend = TRY(make_backend(std::move(database), std::move(room)));
  TRY(shared.leave_backups_behind());
  shared.reserve_log_index();
  return Program{std::move(kind), std::move(backend), make_service(shared)};
}

Result<VolumeId> renew_volume(const Path& folder, const std::function<bool(VolumeId)>& suits) {
  auto room = TRY(DatabaseRoom::open(folder));
  const auto backend = TRY(make_backend(TRY(open_database(folder, *room))));
  return kit::renew_volume(*backend, suits);
}

}  // namespace perdure::kit::sqlite
