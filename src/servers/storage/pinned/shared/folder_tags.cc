#include "servers/storage/pinned/shared/folder_tags.h"

#include <sys/xattr.h>

#include "base/hash.h"
#include "servers/storage/pinned/shared/numbered_attributes.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 1;
constexpr const char* schema = R"(
  CREATE TABLE folder_tags (
    object INTEGER PRIMARY KEY, path TEXT NOT NULL, tag INTEGER NOT NULL,
    generation INTEGER NOT NULL);
  CREATE INDEX folder_tags_by_path ON folder_tags (path);
  CREATE TABLE folder_seal (row INTEGER PRIMARY KEY, seal INTEGER NOT NULL))";

constexpr const char* tag_prefix = "user.perdure.tag.";
constexpr const char* seal_name = "user.perdure.seal";

Result<std::optional<std::uint64_t>> get(const Inode& folder, const char* name) {
  std::uint64_t value = 0;
  if (!TRY(folder.read_attribute(name, std::as_writable_bytes(std::span(&value, 1)))))
    return std::nullopt;
  return value;
}

std::optional<std::uint64_t> set_at_random(const Inode& folder, const char* name) {
  const std::uint64_t value = hash64(random_bytes(8));
  if (::setxattr(folder.alias().c_str(), name, &value, sizeof value, 0) != 0) return std::nullopt;
  return value;
}

std::optional<std::uint64_t> find_or_add_tag(const Inode& folder) {
  const NumberedAttributes attributes(folder, tag_prefix);
  // Another server of the same root may have tagged it.
  if (const auto tags = attributes.list(); tags && !tags->empty()) return *tags->begin();
  const std::uint64_t tag = hash64(random_bytes(8));
  return attributes.add(tag) ? std::optional(tag) : std::nullopt;
}

}  // namespace

Result<> FolderTags::start(bool has_root_moved) {
  TRY(database_.declare("folder_tags", format_version, schema));
  if (has_root_moved && TRY(get(tree_.root(), seal_name)) !=
                            database_.value<std::uint64_t>("SELECT seal FROM folder_seal")) {
    database_.run("DELETE FROM folder_tags");
  }
  return database_.status();
}

std::uint64_t FolderTags::attach(ObjectId id, const Inode& folder) {
  const Inode& root = tree_.root();
  const std::uint64_t of_root = hash64(root.identity());
  // Another disk may be copied in another way than the root.
  if (folder.is(root) || !folder.shares_mount_with(root)) return of_root;
  if (const auto known = database_.value<std::uint64_t>(
          "SELECT generation FROM folder_tags WHERE object = ?", id.value())) {
    return *known;
  }
  const Result<std::string> path = tree_.path_of(folder);
  if (!path) return of_root;
  const std::uint64_t generation =
      database_
          .value<std::uint64_t>("SELECT generation FROM folder_tags WHERE path = ? LIMIT 1", *path)
          .value_or(of_root);
  const std::optional<std::uint64_t> tag = find_or_add_tag(folder);
  if (!tag || !folder.sync()) return generation;
  if (const auto seal = set_at_random(root, seal_name)) {
    database_.run("INSERT INTO folder_tags VALUES (?, ?, ?, ?)", id.value(), *path, *tag,
                  generation);
    database_.run("REPLACE INTO folder_seal VALUES (1, ?)", *seal);
  }
  return generation;
}

std::optional<bool> FolderTags::is_copy(ObjectId id, const Inode& folder) const {
  const auto tag =
      database_.value<std::uint64_t>("SELECT tag FROM folder_tags WHERE object = ?", id.value());
  if (!tag) return std::nullopt;
  const auto tags = NumberedAttributes(folder, tag_prefix).list();
  return tags && tags->contains(*tag);
}

}  // namespace perdure::servers::storage
