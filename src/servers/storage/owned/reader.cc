#include "servers/storage/owned/reader.h"

#include "kit/sqlite/open.h"
#include "servers/storage/owned/service.h"

namespace perdure::servers {

using kit::sqlite::Database;
using storage::owned::Node;
using storage::owned::Volume;

Result<OwnedReader> OwnedReader::open(const Path& folder) {
  OwnedReader reader;
  reader.database_ =
      TRY(Database::open(kit::sqlite::database_file(folder), Database::Mode::read_only));
  if (!storage::owned::is_in(*reader.database_))
    return fail(EINVAL, "{} holds no owned volume", folder.string());
  reader.volume_ = std::make_unique<Volume>(*reader.database_);
  return reader;
}

Result<Node> OwnedReader::find(const Path& path) const {
  Result<Node> node = volume_->root();
  for (const Path& name : path.relative_path()) {
    if (node && !name.empty()) node = volume_->child(*node, name.native());
  }
  TRY(database_->status());
  return node;
}

Result<std::vector<std::string>> OwnedReader::list(const Path& path) const {
  const Node folder = TRY(find(path));
  if (!folder.is_folder()) return fail(ENOTDIR);
  std::vector<std::string> names;
  database_->each<std::string_view>(
      "SELECT name FROM entries WHERE folder = ? ORDER BY name",
      [&](std::string_view name) { names.emplace_back(name); }, folder.id);
  TRY(database_->status());
  return names;
}

Result<std::string> OwnedReader::read(const Path& path) const {
  const Node file = TRY(find(path));
  if (file.is_folder()) return fail(EISDIR);
  Result<std::string> bytes = volume_->contents().read(file, 0, file.size);
  TRY(database_->status());
  return bytes;
}

}  // namespace perdure::servers
