#include "kit/copies/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "base/formats.h"
#include "kit/sqlite/open.h"

namespace perdure::kit::copies {
namespace {

constexpr const char* unsound_file = "copy-unsound";
constexpr const char* partial_file = "copy-partial";
constexpr const char* digest_file = "copy-digest";

}  // namespace

Path Folder::database() const { return sqlite::database_file(path_); }

// A mark that cannot be looked for may be there.
bool Folder::has(const char* name) const {
  return ::access((path_ / name).c_str(), F_OK) == 0 || errno == EIO || errno == ENOMEM;
}

Result<VolumeId> Folder::volume() const {
  const Path file = path_ / "copy";
  std::istringstream text(TRY(read_file(file)));
  std::uint64_t version = 0;
  VolumeId volume;
  if (text >> version && version > format) TRY(check_format(file.string(), version, format));
  if (text >> std::hex >> volume.high >> volume.low) return volume;
  return fail(EBADMSG, "{} is damaged", file.string());
}

Result<> Folder::set_volume(VolumeId volume) const {
  return replace_file(path_ / "copy",
                      fmt::format("{} {:016x} {:016x}\n", format, volume.high, volume.low));
}

Result<Hold> Folder::lock(const char* name, int flags, int operation) const {
  Fd file = TRY(open_file(path_ / name, O_RDWR | flags));
  if (::flock(file.get(), operation | LOCK_NB) != 0) {
    return fail(EBUSY, "the copy in {} is in use", path_.string());
  }
  // A child that has yet to exec would keep it locked after the close.
  return Hold([file = std::move(file)] { ::flock(file.get(), LOCK_UN); });
}

Result<Hold> Folder::lock_to_write() const { return lock("copy-writer", O_CREAT, LOCK_EX); }
Result<Hold> Folder::lock_to_read() const { return lock("copy", 0, LOCK_SH); }
Result<Hold> Folder::lock_to_fetch() const { return lock("copy", 0, LOCK_EX); }

Copy::Phase Folder::phase() const {
  using enum Copy::Phase;
  return has(unsound_file) ? needs_fetch : has(partial_file) ? replaying : whole;
}

std::string Folder::trouble() const {
  if (phase() == Copy::Phase::whole) return "";
  const std::string why = read_file(path_ / unsound_file).value_or("");
  return why.empty() ? "it is being seeded" : why;
}

Result<> Folder::check_whole() const {
  if (phase() == Copy::Phase::whole) return {};
  return fail(ESTALE, "the copy in {} is not whole: {}", path_.string(), trouble());
}

// The name alone counts, since a full disk may have no room for the text.
Result<> Folder::mark(const char* name, std::string_view text) const {
  const auto file = open_file(path_ / name, O_WRONLY | O_CREAT | O_EXCL);
  if (!file && file.error().code != EEXIST) return std::unexpected(file.error());
  if (file) std::ignore = write_all(file->get(), text);
  return sync_folder(path_);
}

Result<> Folder::unmark(const char* name) const {
  const Path file = path_ / name;
  if (::unlink(file.c_str()) != 0 && errno != ENOENT) {
    return fail_errno("cannot remove {}", file.string());
  }
  return sync_folder(path_);
}

Result<> Folder::mark_unsound(std::string_view why) const { return mark(unsound_file, why); }

Result<> Folder::mark_partial() const {
  TRY(mark(partial_file, ""));
  return unmark(digest_file);
}

Result<> Folder::mark_fetched() const { return unmark(unsound_file); }
Result<> Folder::mark_whole() const { return unmark(partial_file); }

Digest Folder::digest() const {
  std::istringstream text(read_file(path_ / digest_file).value_or(""));
  Digest digest;
  return text >> digest.index >> std::hex >> digest.hash ? digest : Digest{};
}

Result<> Folder::set_digest(Digest digest) const {
  return replace_file(path_ / digest_file, fmt::format("{} {:016x}\n", digest.index, digest.hash));
}

Duration Folder::digest_time() const {
  struct stat status{};
  if (::stat((path_ / digest_file).c_str(), &status) != 0)
    ::stat((path_ / "copy").c_str(), &status);
  return std::chrono::seconds(status.st_mtime);
}

Result<Progress> Progress::read(sqlite::Database& database) {
  if (!database.value<int>("SELECT 1 FROM sqlite_schema LIMIT 1") && database.status()) {
    return fail(ENODATA, "{} is empty", database.file().string());
  }
  if (!database.has_seals()) {
    database.fail_as_damaged(fmt::format("{} has no seals", database.file().string()));
  }
  std::optional<Progress> found;
  if (database.has_table("kit_copy")) {
    database.each<std::uint64_t, std::uint64_t, std::string>(
        "SELECT record, hash, parts FROM kit_copy",
        [&](std::uint64_t index, std::uint64_t hash, std::string parts) {
          found = {{index, hash}, std::move(parts)};
        });
  }
  if (!found) {
    database.fail_as_damaged(
        fmt::format("{} is not the database of a copy", database.file().string()));
  }
  TRY(database.status());
  return *std::move(found);
}

void Progress::create(sqlite::Database& database) const {
  database.script(
      "CREATE TABLE IF NOT EXISTS kit_copy (id INTEGER PRIMARY KEY, record INT, hash INT, parts "
      "BLOB)");
  save(database);
}

void Progress::save(sqlite::Database& database) const {
  database.run("REPLACE INTO kit_copy VALUES (1, ?, ?, ?)", stamp.index, stamp.hash,
               sqlite::Blob{parts});
}

}  // namespace perdure::kit::copies
