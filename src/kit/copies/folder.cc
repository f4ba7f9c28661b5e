#include "kit/copies/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "base/anchor.h"
#include "base/formats.h"
#include "base/hash.h"
#include "kit/sqlite/open.h"

namespace perdure::kit::copies {
namespace {

constexpr const char* unsound_file = "copy-unsound";
constexpr const char* partial_file = "copy-partial";
constexpr const char* digest_file = "copy-digest";
/// The reason has this word if a check has failed, and not if the copy is behind or was outvoted.
constexpr std::string_view word_for_damage = "damaged";
constexpr std::string_view words_for_behind = "the log begins after";

constexpr std::size_t format_1_bytes = 36;

std::string with_checksum(std::string_view fields) {
  return fmt::format("{} {:016x}\n", fields, hash64(fields));
}

std::string text_for(VolumeId volume) {
  return with_checksum(fmt::format("{} {:016x} {:016x}", Folder::format, volume.high, volume.low));
}

}  // namespace

Path Folder::database() const { return sqlite::database_file(path_); }

// A mark that cannot be looked for may be there.
bool Folder::has(const char* name) const {
  return ::access((path_ / name).c_str(), F_OK) == 0 || errno == EIO || errno == ENOMEM;
}

Result<VolumeId> Folder::volume() const {
  const Path file = path_ / "copy";
  const std::string text = TRY(read_file(file));
  std::istringstream fields(text);
  std::uint64_t version = 0;
  VolumeId volume;
  fields >> version;
  // Rot may have raised the version of a text that has the length of a known format's.
  const bool is_known_length = text.size() == text_for({}).size() || text.size() == format_1_bytes;
  if ((version <= format && text.size() == format_1_bytes) ||
      (version > format && !is_known_length) ||
      text == with_checksum(text.substr(0, text.rfind(' ')))) {
    if (version > format) TRY(check_format(file.string(), version, format));
    if (fields >> std::hex >> volume.high >> volume.low) return volume;
  }
  return fail(EBADMSG, "{} is damaged", file.string());
}

Result<> Folder::set_volume(VolumeId volume) const {
  return replace_file(path_ / "copy", text_for(volume));
}

// In place, since the file may be locked and the disk full. A power cut may leave the new text cut
// to the old length, which is read too.
Result<> Folder::upgrade() const {
  const std::string text = text_for(TRY(volume()));
  if (read_file(path_ / "copy") == text) return {};
  const Fd file = TRY(open_file(path_ / "copy", O_WRONLY | O_SYNC));
  return write_all(file.get(), text);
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
  if (::unlink(anchored(file).c_str()) != 0 && errno != ENOENT) {
    return fail_errno("cannot remove {}", file.string());
  }
  return sync_folder(path_);
}

Result<> Folder::mark_unsound(std::string_view why) const { return mark(unsound_file, why); }

Result<> Folder::mark_behind(std::uint64_t applied, std::uint64_t trimmed) const {
  return mark_unsound(
      fmt::format("it ends at record {}, and {} {}", applied, words_for_behind, trimmed));
}

Result<> Folder::mark_damaged(std::string_view why) const {
  if (why.contains(word_for_damage)) return mark_unsound(why);
  return mark_unsound(fmt::format("it is {}: {}", word_for_damage, why));
}

bool Folder::may_appeal() const {
  return !has(partial_file) && trouble().contains(word_for_damage);
}

// A full disk leaves a copy behind, and its mark without a reason.
bool Folder::may_be_salvaged() const {
  const std::string why = read_file(path_ / unsound_file).value_or("");
  return !has(partial_file) &&
         (why.empty() || why.contains(word_for_damage) || why.contains(words_for_behind));
}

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
