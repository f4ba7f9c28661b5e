#include "kit/copies/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "base/anchor.h"
#include "base/formats.h"
#include "base/hash.h"
#include "base/invariant.h"
#include "base/presence.h"
#include "kit/sqlite/open.h"

namespace perdure::kit::copies {
namespace {

constexpr const char* unsound_file = "copy-unsound";
constexpr const char* partial_file = "copy-partial";
constexpr const char* digest_file = "copy-digest";
constexpr std::string_view kept_spool_prefix = "copy-spool-";

/// The text of `copy-unsound` begins with one of these.
constexpr std::array<std::pair<Verdict, std::string_view>, 5> verdict_tags{{
    {Verdict::condemned, "[condemned] "},
    {Verdict::behind, "[behind] "},
    {Verdict::damaged_rows, "[damaged-rows] "},
    {Verdict::damaged_object, "[damaged-object] "},
    {Verdict::unreadable, "[unreadable] "},
}};

constexpr std::size_t format_1_bytes = 36;

std::string with_checksum(std::string_view fields) {
  return fmt::format("{} {:016x}\n", fields, hash64(fields));
}

std::string text_for(VolumeId volume) {
  return with_checksum(fmt::format("{} {:016x} {:016x}", Folder::format, volume.high, volume.low));
}

/// Releases up to 0.4.0 wrote only the reason.
Verdict verdict_of_old_mark(std::string_view reason) {
  if (reason.empty()) return Verdict::unexplained;
  if (reason.contains("damaged"))
    return reason.contains("/objects") ? Verdict::damaged_object : Verdict::damaged_rows;
  return reason.contains("the log begins after") ? Verdict::behind : Verdict::condemned;
}

std::pair<Verdict, std::string> parse_mark(const std::string& text) {
  for (const auto& [verdict, tag] : verdict_tags) {
    if (text.starts_with(tag)) return {verdict, text.substr(tag.size())};
  }
  return {verdict_of_old_mark(text), text};
}

}  // namespace

Copy::Phase Marks::phase() const {
  using enum Copy::Phase;
  return verdict ? needs_fetch : is_partial ? replaying : whole;
}

std::string Marks::trouble() const {
  return phase() == Copy::Phase::whole ? "" : reason.empty() ? "it is being seeded" : reason;
}

bool Marks::is_suspect() const {
  using enum Verdict;
  return !is_partial &&
         (verdict == damaged_rows || verdict == damaged_object || verdict == unreadable);
}

bool Marks::may_be_salvaged() const {
  return !is_partial && verdict != Verdict::condemned && verdict != Verdict::unknown;
}

Path Folder::database() const { return sqlite::database_file(path_); }

Result<std::vector<Path>> Folder::kept_spools() const {
  std::vector<Path> kept;
  for (const std::string& name : TRY(list_folder(path_))) {
    if (name.starts_with(kept_spool_prefix)) kept.push_back(path_ / name);
  }
  return kept;
}

Result<> Folder::keep_spool() const {
  const Path kept = path_ / fmt::format("{}{}", kept_spool_prefix, to_hex(random_bytes(4)));
  if (::rename(anchored(spool()).c_str(), anchored(kept).c_str()) != 0 && errno != ENOENT) {
    return fail_errno("cannot move {} aside", spool().string());
  }
  return sync_folder(path_);
}

Result<> Folder::remove_kept_spools() const {
  for (const Path& kept : TRY(kept_spools())) TRY(remove_tree(kept));
  return {};
}

bool Folder::is_copy() const { return may_be_present(path_ / "copy"); }

Result<bool> Folder::has_put_off_records() const {
  return TRY(is_present(spool())) && TRY(marks()).phase() == Copy::Phase::whole;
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

// A fetch makes its mark before it removes the other, so they are looked for in this order.
Result<Marks> Folder::marks() const {
  Marks marks;
  if (TRY(is_present(path_ / unsound_file))) {
    // A bad sector in the text must not keep the copy from being seeded.
    const auto text = read_if_present(path_ / unsound_file);
    if (!text) marks = {.verdict = Verdict::unknown, .reason = text.error().message};
    if (text && *text) std::tie(marks.verdict, marks.reason) = parse_mark(**text);
  }
  marks.is_partial = TRY(is_present(path_ / partial_file));
  return marks;
}

Result<> Folder::check_whole() const {
  const Marks found = TRY(marks());
  if (found.phase() == Copy::Phase::whole) return {};
  return fail(ESTALE, "the copy in {} is not whole: {}", path_.string(), found.trouble());
}

// The name alone counts, since a full disk may have no room for the text.
Result<> Folder::mark(const char* name, std::string_view text) const {
  const auto file = open_file(path_ / name, O_WRONLY | O_CREAT | O_EXCL);
  if (!file && file.error().code != EEXIST) return std::unexpected(file.error());
  if (file && !text.empty() && write_all(file->get(), text)) ::fdatasync(file->get());
  return sync_folder(path_);
}

Result<> Folder::unmark(const char* name) const {
  const Path file = path_ / name;
  if (::unlink(anchored(file).c_str()) != 0 && errno != ENOENT) {
    return fail_errno("cannot remove {}", file.string());
  }
  return sync_folder(path_);
}

Result<> Folder::mark_unsound(Verdict verdict, std::string_view reason) const {
  const auto* tag = std::ranges::find(verdict_tags, verdict, [](auto one) { return one.first; });
  INVARIANT(tag != verdict_tags.end());
  return mark(unsound_file, fmt::format("{}{}", tag->second, reason));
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
