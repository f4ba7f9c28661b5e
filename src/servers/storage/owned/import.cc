#include "servers/storage/owned/import.h"

#include <unistd.h>

#include <algorithm>

#include "base/hash.h"
#include "servers/storage/files/set_ids.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage::owned {
namespace {

constexpr std::int64_t piece_bytes = 1 << 20;
constexpr std::int64_t transaction_bytes_max = 2 << 20;
/// Roughly what a node's rows take.
constexpr std::int64_t node_bytes = 128;
/// Higher inode numbers are hashes, which counting will never reach.
constexpr std::uint64_t counted_number_max = 1ULL << 48;

/// In an owned volume every caller has the owner's rights, and only modes limit those.
Result<> check_keeps_rights(const Inode& inode) {
  if (inode.is_link() || has_plain_rights(inode, inode.first_status())) return {};
  return fail(EPERM,
              "{} is another user's, immutable, append-only or on a read-only mount, and a "
              "replicated server would let programs change it. Move it away, or make it a plain "
              "file or folder of the server's user",
              inode.real_path().value_or("a file"));
}

}  // namespace

Result<> Import::run() {
  for (const ObjectId id : objects_.ids()) {
    const Result<Inode> inode = objects_.open(id);
    if (!inode && inode.error().code == ESTALE) continue;
    open_.emplace(HostKey(TRY(inode).device(), inode->number()), id);
  }
  TRY(watch_.start());
  TRY(check_keeps_rights(tree_.root()));
  const ObjectId root = TRY(add_node(tree_.root()));
  add_links(root, 2);
  volume_.set_root(root, hash64(tree_.root().identity()));
  TRY(add_entries(tree_.root(), root));
  for (const auto& [key, id] : open_) TRY(add_node(TRY(objects_.open(id))));
  volume_.nodes().skip_numbers(last_number_);
  return watch_.check();
}

Result<> Import::add_entries(const Inode& folder, ObjectId id) {
  for (const auto& [name, number] : TRY(entries_to_copy(folder, tree_.root()))) {
    const Inode entry = TRY(about(folder, tree_.step_despite_mode(folder, name)));
    const ObjectId entry_id = TRY(about(entry, add_entry(id, name, entry)));
    if (entry.is_folder()) TRY(add_entries(entry, entry_id));
  }
  return {};
}

Result<ObjectId> Import::add_entry(ObjectId folder, const std::string& name, const Inode& entry) {
  if (!entry.is_file() && !entry.is_folder() && !entry.is_link()) {
    return fail(ENXIO, "{} is no file, folder or link, so it cannot be kept; move it away",
                entry.real_path().value_or(name));
  }
  if (entry.is_folder() && added_.contains({entry.device(), entry.number()})) {
    return fail(EMLINK, "{} is mounted twice in the tree; unmount it",
                entry.real_path().value_or(name));
  }
  TRY(check_keeps_rights(entry));
  const ObjectId id = TRY(add_node(entry));
  volume_.insert_entry(folder, name, id);
  add_links(id, entry.is_folder() ? 2 : 1);
  if (entry.is_folder()) add_links(folder, 1);
  TRY(count_work(node_bytes));
  return id;
}

Result<ObjectId> Import::add_node(const Inode& inode) {
  const HostKey key(inode.device(), inode.number());
  if (const auto added = added_.find(key); added != added_.end()) return added->second;
  const Status& status = inode.first_status();
  see_(inode);
  const auto open = open_.find(key);
  const bool is_open = open != open_.end();
  const std::uint64_t object = volume_.nodes().draw_number();
  const Node node{
      {.number = is_open && objects_.is_kept(open->second) ? objects_.number_of(open->second)
                                                           : objects_.number_of(inode),
       .object = object,
       .mode = shown_mode(inode, status.stx_mode),
       .size = inode.is_folder() ? Volume::folder_bytes : Stamp::of(status).size,
       .accessed_ns = to_ns(status.stx_atime),
       .modified_ns = to_ns(status.stx_mtime),
       .changed_ns = to_ns(status.stx_ctime)},
      is_open ? open->second : ObjectId{object},
      &volume_};
  last_number_ =
      std::max({last_number_, object, node.number < counted_number_max ? node.number : 0});
  volume_.nodes().save(node.id, node);
  if (is_open || inode.is_folder() || status.stx_nlink > 1) added_.emplace(key, node.id);
  if (inode.is_file()) TRY(copy_bytes(inode, node));
  if (inode.is_link()) TRY(volume_.contents().write(node, 0, TRY(inode.link_target())));
  return node.id;
}

Result<> Import::copy_bytes(const Inode& file, const Node& node) {
  if (node.size == 0) return {};
  const int reader = TRY(watch_.open(file));
  for (std::int64_t offset = 0; offset < node.size;) {
    offset = ::lseek(reader, offset, SEEK_DATA);
    if (offset < 0 && errno == ENXIO) break;
    TRY(checked(offset));
    const std::int64_t end = std::min<std::int64_t>(::lseek(reader, offset, SEEK_HOLE), node.size);
    TRY(checked(end));
    for (; offset < end; offset = std::min(end, offset + piece_bytes)) {
      const std::string bytes = TRY(read_at(reader, offset, std::min(piece_bytes, end - offset)));
      TRY(volume_.contents().write(node, offset, bytes));
      TRY(count_work(std::ssize(bytes)));
    }
  }
  return {};
}

void Import::add_links(ObjectId id, int count) {
  Attributes node = volume_.nodes().find(id).value_or(Attributes{});
  node.links += count;
  volume_.nodes().save(id, node);
}

Result<> Import::count_work(std::int64_t bytes) {
  uncommitted_bytes_ += bytes;
  if (uncommitted_bytes_ < transaction_bytes_max) return {};
  uncommitted_bytes_ = 0;
  TRY(backend_.commit());
  volume_.nodes().after_commit();
  if (backend_.wants_upkeep()) {
    TRY(backend_.flush());
    TRY(backend_.upkeep());
  }
  backend_.begin();
  return {};
}

}  // namespace perdure::servers::storage::owned
