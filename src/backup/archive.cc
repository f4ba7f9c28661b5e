#include "backup/archive.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "backup/folders.h"
#include "base/backup_checksum.h"
#include "base/formats.h"
#include "base/strong_hash.h"
#include "store/backup/store_writer.h"

namespace perdure::backup {
namespace {

constexpr std::uint32_t format_version = 1;
constexpr const char* manifest_name = "manifest";
constexpr const char* pieces_name = "pieces";
constexpr const char* scratch_name = "scratch";

std::string checksum_of(const Path& file, std::string_view bytes) {
  return backup_checksum(file.filename().native(), bytes);
}

/// Or that of a draft, which was to replace a piece.
bool is_piece_name(const Path& file) {
  const std::string name = file.stem();
  return name.size() == 2 * sizeof(PieceId) &&
         name.find_first_not_of("0123456789abcdef") == std::string::npos;
}

}  // namespace

Result<Archive> Archive::open(const Path& folder, int lock) {
  Fd opened = TRY(open_file(folder, O_RDONLY | O_DIRECTORY));
  // Some network file systems have no locks on folders.
  if (::flock(opened.get(), lock | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return fail(EBUSY, "another backup or restore is using {}; wait for it", folder.string());
  }
  return Archive(folder, std::move(opened));
}

Result<Archive> Archive::open_to_read(const Path& folder) { return open(folder, LOCK_SH); }

Result<Archive> Archive::open_to_write(const Path& folder) {
  const std::vector<std::string> names = TRY(names_in(folder));
  if (!names.empty() && std::ranges::count(names, pieces_name) == 0) {
    return fail(EEXIST, "{} holds something other than a backup; name a new or empty folder",
                folder.string());
  }
  TRY(make_folders(folder / pieces_name));
  Archive archive = TRY(open(folder, LOCK_EX));
  if (Result<Manifest> last = archive.read_manifest()) {
    archive.last_ = *std::move(last);
  } else if (last.error().code != ENOENT) {
    return fail(last.error().code,
                "{}. It may be all that is left of a site, so it stays as it is; repeat this, or "
                "name another folder",
                last.error().message);
  }
  // The blobs that a damaged slice names are copied again.
  std::ignore = archive.list_pieces(archive.last_, archive.reusable_);
  // A backup that was killed leaves it, and the next may need the room.
  const Hold removal = use_as_scratch(archive.scratch());
  return archive;
}

Path Archive::file_of(PieceId id) const {
  const std::string name = id.hex();
  return folder_ / pieces_name / name.substr(0, 2) / name;
}

Path Archive::scratch() const { return folder_ / pieces_name / scratch_name; }

std::unexpected<Error> Archive::damage(std::string_view what) const {
  return fail(EBADMSG, "the backup in {} is damaged: {}", folder_.string(), what);
}

Result<std::string> Archive::read_checked(const Path& file) const {
  Result<std::string> bytes = read_file(file);
  if (!bytes && bytes.error().code == ENOENT) return damage(file.string() + " is missing");
  if (!bytes) return bytes;
  const std::size_t size = bytes->size() - std::min(bytes->size(), backup_checksum_bytes);
  if (!bytes->ends_with(checksum_of(file, std::string_view(*bytes).substr(0, size)))) {
    return damage(file.string() + " fails its checksum");
  }
  bytes->resize(size);
  return bytes;
}

Result<Manifest> Archive::read_manifest() const {
  const Path file = folder_ / manifest_name;
  if (::access(file.c_str(), F_OK) != 0 && errno == ENOENT) {
    return fail(ENOENT, "{} holds no backup, or one that was not finished: it has no {}",
                folder_.string(), manifest_name);
  }
  Manifest manifest;
  if (!manifest.ParseFromString(TRY(read_checked(file)))) return damage("its manifest is unsound");
  TRY(check_format("the backup in " + folder_.string(), manifest.version(), format_version));
  return manifest;
}

Result<std::string> Archive::read(PieceId id) const { return read_checked(file_of(id)); }

Result<> Archive::read(const SavedLog& log,
                       const std::function<Result<>(const store::LogSlice&)>& visit) const {
  std::uint64_t next_index = log.span().base().index() + 1;
  for (const std::string& id : log.slices()) {
    store::LogSlice slice;
    const std::string bytes = TRY(read(PieceId::parse(id).value_or(PieceId{})));
    if (!slice.ParseFromString(bytes) || slice.first_index() != next_index) break;
    next_index += slice.entries_size();
    TRY(visit(slice));
  }
  if (next_index == log.span().last_index() + 1) return {};
  return damage(fmt::format("the log of shard {} has a gap", log.span().config().shard()));
}

bool Archive::reuse(PieceId id) {
  if (kept_.contains(id.hex())) return true;
  if (!reusable_.contains(id.hex())) return false;
  const Result<std::string> bytes = read(id);
  if (bytes) kept_.emplace(id.hex(), bytes->size());
  return bytes.has_value();
}

Result<> Archive::add(PieceId id, std::string_view bytes) {
  const Path file = file_of(id);
  ::mkdir(file.parent_path().c_str(), 0700);
  const Result<Fd> opened = open_file(file, O_WRONLY | O_CREAT | O_EXCL);
  if (!opened) {
    if (opened.error().code != EEXIST) return std::unexpected(opened.error());
    // It may be a sound piece of the last backup, which has only failed one read.
    TRY(replace_file(file, std::string(bytes) + checksum_of(file, bytes)));
  } else if (!write_all(opened->get(), bytes) ||
             !write_all(opened->get(), checksum_of(file, bytes))) {
    auto error = fail_errno("cannot write {}", file.string());
    ::unlink(file.c_str());
    return error;
  }
  kept_.emplace(id.hex(), bytes.size());
  reusable_.insert(id.hex());
  written_bytes_ += bytes.size();
  return {};
}

Result<PieceId> Archive::add(std::string_view bytes) {
  const auto [high, low] = public_hash128(bytes);
  const PieceId id{high, low};
  if (!reuse(id)) TRY(add(id, bytes));
  return id;
}

std::uint64_t Archive::kept_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [name, size] : kept_) bytes += size;
  return bytes;
}

Result<> Archive::commit(Manifest manifest) {
  if (::syncfs(lock_.get()) != 0) return fail_errno("cannot sync {}", folder_.string());
  manifest.set_version(format_version);
  const Path file = folder_ / manifest_name;
  const std::string bytes = manifest.SerializeAsString();
  TRY(replace_file(file, bytes + checksum_of(file, bytes)));
  const Result<> removed = remove_pieces([&](const auto& name) { return !kept_.contains(name); });
  if (!removed) spdlog::warn("pieces of older backups are left: {}", removed.error().message);
  return {};
}

Result<> Archive::list_pieces(const Manifest& manifest,
                              std::unordered_set<std::string>& names) const {
  Result<> outcome;
  std::unordered_set<BlobId> blobs;
  for (const SavedLog& log : manifest.logs()) {
    for (const std::string& id : log.slices()) names.insert(to_hex(id));
    Result<> listed = read(log, [&](const store::LogSlice& slice) -> Result<> {
      for (const BlobId id : store::blobs_of(slice)) blobs.insert(id);
      return {};
    });
    if (outcome) outcome = std::move(listed);
  }
  for (const BlobId id : blobs) names.insert(id.hex());
  for (const Seed& seed : manifest.seeds()) {
    for (const auto& chunk : seed.chunks()) {
      names.insert(PieceId{chunk.hash_high(), chunk.hash_low()}.hex());
    }
  }
  return outcome;
}

Result<bool> Archive::roll_back() {
  // A commit that has failed may have replaced the manifest all the same.
  const Result<Manifest> found = read_manifest();
  const Manifest manifest = !found && found.error().code == ENOENT ? Manifest() : TRY(found);
  TRY(sync_folder(folder_));
  std::unordered_set<std::string> named;
  TRY(list_pieces(manifest, named));
  bool had_leftovers = false;
  TRY(remove_pieces([&](const std::string& name) {
    had_leftovers |= !named.contains(name) && !kept_.contains(name);
    return !named.contains(name);
  }));
  return had_leftovers;
}

Result<> Archive::remove_pieces(const std::function<bool(const std::string&)>& is_unused) const {
  Result<> outcome;
  for (const std::string& group : TRY(names_in(folder_ / pieces_name))) {
    const Path folder = folder_ / pieces_name / group;
    const Result<std::vector<std::string>> names = names_in(folder);
    if (!names) {
      if (names.error().code != ENOTDIR) outcome = std::unexpected(names.error());
      continue;
    }
    for (const std::string& name : *names) {
      if (is_piece_name(name) && is_unused(name) && ::unlink((folder / name).c_str()) != 0) {
        outcome = fail_errno("cannot remove {}", (folder / name).string());
      }
    }
  }
  return outcome;
}

}  // namespace perdure::backup
