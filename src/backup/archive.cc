#include "backup/archive.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "backup/folders.h"
#include "base/bulk_hash.h"
#include "base/formats.h"
#include "base/hash.h"

namespace perdure::backup {
namespace {

constexpr std::uint32_t format_version = 1;
constexpr const char* manifest_name = "manifest";
constexpr const char* pieces_name = "pieces";
constexpr const char* scratch_name = "scratch";
constexpr std::size_t checksum_bytes = 16;

/// It ends each file. It covers the file's name too, so that no piece can pass for another.
std::string checksum_of(const Path& file, std::string_view bytes) {
  return fmt::format("{:016x}", hash64(file.filename().native(), bulk_hash64(bytes)));
}

bool is_piece_name(const std::string& name) {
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
  const Result<Manifest> last = archive.read_manifest();
  if (!last && last.error().code == ENOTSUP) return std::unexpected(last.error());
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
  const std::size_t size = bytes->size() - std::min(bytes->size(), checksum_bytes);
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
  const Result<std::string> bytes = read(id);
  if (bytes) kept_.emplace(id.hex(), bytes->size());
  return bytes.has_value();
}

Result<> Archive::add(PieceId id, std::string_view bytes) {
  const Path file = file_of(id);
  ::mkdir(file.parent_path().c_str(), 0700);
  const Fd opened = TRY(open_file(file, O_WRONLY | O_CREAT | O_TRUNC));
  if (!write_all(opened.get(), bytes) || !write_all(opened.get(), checksum_of(file, bytes))) {
    return fail_errno("cannot write {}", file.string());
  }
  kept_.emplace(id.hex(), bytes.size());
  written_bytes_ += bytes.size();
  return {};
}

Result<PieceId> Archive::add(std::string_view bytes) {
  const auto [high, low] = bulk_hash128(bytes);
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
  return remove_unused();
}

Result<> Archive::remove_unused() const {
  for (const std::string& group : TRY(names_in(folder_ / pieces_name))) {
    const Path folder = folder_ / pieces_name / group;
    for (const std::string& name : names_in(folder).value_or(std::vector<std::string>())) {
      if (is_piece_name(name) && !kept_.contains(name)) ::unlink((folder / name).c_str());
    }
  }
  return {};
}

}  // namespace perdure::backup
