#include <fcntl.h>
#include <unistd.h>

#include "kit/copies/copy.h"
#include "kit/copies/inspection.h"
#include "kit/copies/losses.h"
#include "kit/kit.pb.h"
#include "kit/sqlite/object_files.h"
#include "kit/sqlite/open.h"
#include "kit/sqlite/redo_log.h"

namespace perdure::kit::copies {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t step_bytes = 1 << 20;

/// A missing file is left out.
Result<> copy_plain_file(const Path& from, const Path& to) {
  const auto source = open_file(from, O_RDONLY);
  if (!source) return source.error().code == ENOENT ? Result<>() : std::unexpected(source.error());
  const Fd target = TRY(open_file(to, O_WRONLY | O_CREAT | O_EXCL));
  for (std::uint64_t at = 0;; at += step_bytes) {
    const std::string bytes = TRY(read_at(source->get(), at, step_bytes));
    if (bytes.empty()) return {};
    TRY(write_at(target.get(), at, bytes));
  }
}

Result<> copy_object(sqlite::ObjectFiles& from, sqlite::ObjectFiles& to, std::uint64_t object) {
  const std::uint64_t size = TRY(from.size_of(object));
  for (auto at = TRY(from.find_data(object, 0)); at;) {
    TRY(to.write_sparsely(object, *at,
                          TRY(from.read(object, *at, std::min(step_bytes, size - *at)))));
    at = TRY(from.find_data(object, *at + step_bytes));
  }
  return {};
}

Result<> copy_data(const Path& from, const Path& to) {
  // `syncfs` reports the failures since its descriptor was opened.
  const Fd folder = TRY(open_file(to, O_RDONLY | O_DIRECTORY));
  for (const char* suffix : {"", "-wal", "-redo", "-seals"}) {
    TRY(copy_plain_file(sqlite::database_file(from) += suffix,
                        sqlite::database_file(to) += suffix));
  }
  TRY(copy_plain_file(from / Losses::file_name, to / Losses::file_name));
  TRY(make_folders(sqlite::ObjectFiles::folder_in(to)));
  sqlite::ObjectFiles source(from, O_RDONLY);
  sqlite::ObjectFiles target(to);
  for (const std::uint64_t object : TRY(sqlite::ObjectFiles::list(from))) {
    TRY(copy_object(source, target, object));
  }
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
