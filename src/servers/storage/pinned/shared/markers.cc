#include "servers/storage/pinned/shared/markers.h"

#include <linux/magic.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include "base/hash.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 1;
constexpr const char* schema = R"(
  CREATE TABLE marker (
    row INTEGER PRIMARY KEY, id INTEGER NOT NULL, root TEXT NOT NULL, synced INTEGER NOT NULL))";

std::uint32_t id_from(std::string_view text) { return hash64(text) | 1; }

bool keeps_order(const Inode& file) {
  struct statfs system{};
  if (::fstatfs(file.anchor(), &system) != 0) return false;
  if (system.f_type != EXT4_SUPER_MAGIC) return system.f_type == XFS_SUPER_MAGIC;
  std::error_code unknown;
  const Path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(file.device()), minor(file.device())), unknown);
  const auto journal = read_file("/sys/fs/ext4" / device.filename() / "journal_task");
  return journal && !journal->starts_with("<none>");
}

}  // namespace

Result<> Markers::Marker::open(const Inode& inode, std::uint32_t new_id) {
  holder = inode;
  id = new_id;
  is_ordered = keeps_order(inode);
  Marks marks;
  if (TRY(inode.read_attribute(name(), std::as_writable_bytes(std::span(&marks, 1)))))
    found = marks;
  ended = found.value_or(Marks{}).ended;
  return {};
}

// Several servers may share a root.
std::string Markers::Marker::name() const { return fmt::format("user.perdure.{:08x}", id); }

Result<> Markers::start(const Inode& own, const Path& configured, bool is_new_volume) {
  TRY(database_.declare("marker", format_version, schema));
  // A copy of that file has a marker that was never in order with anything beside it.
  TRY(own_.open(own, id_from(own.identity())));

  const std::string root = root_.identity() + ' ' + configured.native();
  auto last = database_.row<std::uint32_t, std::int64_t>(
      "SELECT id, synced FROM marker WHERE root = ?", root);
  if (!last || is_new_volume) {
    last = {id_from(random_bytes(8)), 0};
    database_.run("REPLACE INTO marker VALUES (1, ?, ?, 0)", std::get<0>(*last), root);
  }
  const auto [id, synced] = *last;
  TRY(on_root_.open(root_, id));
  const Result<std::set<std::uint64_t>> counted = counts().list();
  if (!counted && is_fault(counted.error())) return std::unexpected(counted.error());
  counted_ = counted.value_or(std::set<std::uint64_t>{});
  on_root_.was_overwritten = !counted_.empty() && std::cmp_less(ended(), *counted_.rbegin());
  if (on_root_.was_overwritten) on_root_.ended = static_cast<std::int64_t>(*counted_.rbegin());
  if (ended() < synced) {
    return fail(ENODEV,
                "{} lacks confirmed changes: it is an old snapshot, or has lost its attribute {}. "
                "Mount the current disk. To accept it as it is, use `perdure server rebind`",
                root_.real_path().value_or(configured), on_root_.name());
  }
  if (own_.is_beside(root_)) on_root_.holder.reset();
  return below_root_.start(id, is_new_volume);
}

std::uint32_t Markers::id_for(const Inode& file, const Marks& marks) {
  const Marker& marker = own_.is_beside(file) ? own_ : on_root_;
  if (!marker.is_beside(file) || !marker.is_ordered) return 0;
  if (!marker.works) set(file, marks, false);
  return marker.works == true ? marker.id : 0;
}

std::optional<Marks> Markers::found(const Inode& file, std::uint32_t id) const {
  const Marker& marker = own_.is_beside(file) ? own_ : on_root_;
  if (!marker.is_beside(file) || !marker.is_ordered || marker.id != id || marker.was_overwritten)
    return std::nullopt;
  // It was set before that intent was logged. If a power cut took it, it took all that followed.
  return marker.found.value_or(Marks{});
}

std::optional<Marks> Markers::found(const Inode& file) const {
  const Marker& marker = own_.is_beside(file) ? own_ : on_root_;
  return marker.is_beside(file) && marker.is_ordered && !marker.was_overwritten ? marker.found
                                                                                : std::nullopt;
}

bool Markers::set(const Inode& file, const Marks& marks, bool has_ended) {
  Marker& marker = own_.is_beside(file) ? own_ : on_root_;
  const bool is_needed = marker.is_ordered || (has_ended && &marker == &on_root_);
  if (!marker.is_beside(file) || !is_needed) return true;
  const bool worked = marker.works.value_or(marker.found.has_value());
  marker.works = ::setxattr(marker.holder->alias().c_str(), marker.name().c_str(), &marks,
                            sizeof marks, 0) == 0;
  if (*marker.works) marker.ended = marks.ended;
  if (has_ended && &marker == &on_root_ && *marker.works && counts().add(marks.ended)) {
    for (const std::uint64_t earlier : std::exchange(counted_, {})) counts().try_remove(earlier);
    counted_.insert(marks.ended);
  }
  return *marker.works || !worked;
}

bool Markers::guards(const Inode& file) const {
  return on_root_.is_beside(file) && on_root_.works == true;
}

std::vector<DiskMarks::Raised> Markers::raise_disk_marks(const Inode& file) const {
  return on_root_.is_beside(file) && on_root_.works == false && !on_root_.found && ended() == 0
             ? below_root_.raise_root(file)
             : below_root_.raise(file);
}

void Markers::note_synced(std::int64_t ended) {
  database_.defer("UPDATE marker SET synced = max(synced, ?)", ended);
}

}  // namespace perdure::servers::storage
