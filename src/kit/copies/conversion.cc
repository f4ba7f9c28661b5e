#include <fcntl.h>
#include <unistd.h>

#include "kit/copies/copy.h"
#include "kit/copies/inspection.h"
#include "kit/kit.pb.h"
#include "kit/sqlite/object_files.h"
#include "kit/sqlite/open.h"
#include "kit/sqlite/redo_log.h"

namespace perdure::kit::copies {
namespace {

namespace fs = std::filesystem;

/// It keeps holes. A missing file is left out.
Result<> copy_sparse_file(const Path& from, const Path& to) {
  constexpr off_t step_bytes = 1 << 20;
  const auto source = open_file(from, O_RDONLY);
  if (!source) return source.error().code == ENOENT ? Result<>() : std::unexpected(source.error());
  const Fd target = TRY(open_file(to, O_WRONLY | O_CREAT | O_EXCL));
  for (off_t at = 0; (at = ::lseek(source->get(), at, SEEK_DATA)) >= 0; at += step_bytes) {
    TRY(write_at(target.get(), at, TRY(read_at(source->get(), at, step_bytes))));
  }
  if (errno != ENXIO || ::ftruncate(target.get(), ::lseek(source->get(), 0, SEEK_END)) != 0) {
    return fail_errno("cannot copy {}", from.string());
  }
  return {};
}

Result<> copy_data(const Path& from, const Path& to) {
  for (const char* suffix : {"", "-wal", "-redo"}) {
    TRY(copy_sparse_file(sqlite::database_file(from) += suffix,
                         sqlite::database_file(to) += suffix));
  }
  const Path objects = sqlite::ObjectFiles::folder_in(to);
  TRY(make_folders(objects));
  for (const std::uint64_t object : TRY(sqlite::ObjectFiles::list(from))) {
    const std::string name = std::to_string(object);
    TRY(copy_sparse_file(sqlite::ObjectFiles::folder_in(from) / name, objects / name));
  }
  const Fd folder = TRY(open_file(to, O_RDONLY | O_DIRECTORY));
  return ::syncfs(folder.get()) == 0 ? Result<>() : fail_errno("cannot sync {}", to.string());
}

Result<Stamp> make_copy_of(const Path& pinned, const Folder& folder) {
  TRY(make_folders(folder.path()));
  TRY(copy_data(pinned, folder.path()));
  const auto database = TRY(folder.open_database());
  Identity identity;
  if (database->has_table("kit_identity")) {
    identity.ParseFromString(
        database->value<std::string>("SELECT identity FROM kit_identity").value_or(""));
  }
  TRY(database->status());
  const auto volume = VolumeId::parse(identity.volume());
  if (!volume) return fail(ENOENT, "{} holds no server's data", pinned.string());
  if (!identity.stale_because().empty()) {
    return fail(ESTALE, "{} is an old copy or a clone: {}", pinned.string(),
                identity.stale_because());
  }
  // A copy without seals could rot unseen, so this fails if there is no room for them.
  TRY(database->seal(UINT64_MAX));

  // A second conversion of the folder, which may have served since, is another history.
  const Stamp stamp{.index = 1, .hash = VolumeId::random().low};
  database->run("BEGIN");
  Progress{.stamp = stamp}.create(*database);
  database->count_commit();
  database->run("COMMIT");
  TRY(database->checkpoint());
  TRY(folder.set_volume(*volume));

  const auto inspection = TRY(Inspection::start(folder));
  inspection->run([] { return false; });
  TRY(inspection->conclude(*database));
  return stamp;
}

}  // namespace

Result<Stamp> make_first_copy(const Path& pinned, const Path& copy) {
  const Path draft = Path(copy) += ".draft";
  std::error_code ignored;
  fs::remove_all(draft, ignored);
  const Hold removal([&] { fs::remove_all(draft, ignored); });
  const Result<Stamp> stamp = make_copy_of(pinned, Folder(draft));
  if (!stamp) {
    return fail(stamp.error().code, "cannot make a copy of {}: {}", pinned.string(),
                stamp.error().message);
  }
  if (::rename(draft.c_str(), copy.c_str()) != 0) {
    return fail_errno("cannot make {}", copy.string());
  }
  TRY(sync_folder(copy.parent_path()));
  return stamp;
}

}  // namespace perdure::kit::copies
