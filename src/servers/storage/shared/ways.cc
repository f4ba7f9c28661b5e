#include "servers/storage/shared/ways.h"

namespace perdure::servers::storage {
namespace {

using kit::sqlite::Blob;

constexpr int format_version = 1;
constexpr const char* schema = R"(
  CREATE TABLE ways (path BLOB PRIMARY KEY, sign BLOB NOT NULL, is_holders INTEGER NOT NULL)
    WITHOUT ROWID
)";

/// A start looks at each.
constexpr std::size_t ways_max = 8192;
constexpr int links_max = 40;

bool is_way(const Inode& entry) { return entry.is_folder() || entry.is_link(); }

std::string sign_of(const Inode& entry) {
  return entry.is_link() ? "->" + entry.link_target().value_or("") : entry.identity();
}

/// Follows links as the host's programs would, but only within the tree.
Result<Inode> end_of(const Tree& tree, Path path) {
  const Path root = TRY(tree.root().real_path());
  for (int links = 0; links < links_max; ++links) {
    const Place place = TRY(tree.walk(tree.root(), path.native()));
    if (!place.entry) return fail(ENOENT);
    if (!place.entry->is_link()) return *place.entry;
    const Path link = path.native().substr(0, place.length);
    Path next = root / link.parent_path() / TRY(place.entry->link_target());
    next += path.native().substr(place.length);
    path = next.lexically_normal().lexically_relative(root);
  }
  return fail(ELOOP);
}

}  // namespace

Result<> Ways::start(bool is_copy) {
  TRY(database_.declare("ways", format_version, schema));
  if (is_copy) database_.run("DELETE FROM ways WHERE CAST(sign AS TEXT) NOT LIKE '->%'");
  database_.each<std::string, std::string, bool>(
      "SELECT path, sign, is_holders FROM ways",
      [&](const std::string& path, const std::string& sign, bool is_holders) {
        ways_[path] = {sign, is_holders};
      });
  return database_.status();
}

bool Ways::set(const std::string& path, Way way) {
  Way& known = ways_[path];
  if (known.sign == way.sign && (known.is_holders || !way.is_holders)) return false;
  known = std::move(way);
  unsaved_.insert(path);
  is_saving_ = false;
  return true;
}

void Ways::note(const Place& place, bool is_holders) {
  const Inode& last = place.entry && is_way(*place.entry) ? *place.entry : place.folder;
  if (!is_way(last) || last.is(tree_.root())) return;
  if (ways_.size() >= ways_max) make_room();
  const Result<std::string> path = tree_.path_of(last);
  if (!path || !set(*path, {sign_of(last), is_holders})) return;
  Result<Inode> folder = tree_.root();
  for (Path above; const Path& name : Path(*path).parent_path()) {
    folder = folder->child(name);
    if (!folder) return;
    set(above /= name, {sign_of(*folder), is_holders});
  }
}

void Ways::make_room() {
  const auto forget = [&](bool spares_holders) {
    std::erase_if(ways_, [&](const auto& entry) {
      if (spares_holders && entry.second.is_holders) return false;
      unsaved_.insert(entry.first);
      return true;
    });
  };
  forget(true);
  if (ways_.size() > ways_max / 2) forget(false);
}

Ways::Table Ways::take(const std::string& path) {
  Table taken;
  // '0' is the byte after '/'.
  for (const auto& [from, to] : {std::pair(path, path + '\0'), {path + '/', path + '0'}}) {
    for (auto next = ways_.lower_bound(from); next != ways_.end() && next->first < to;) {
      taken[next->first.substr(path.size())] = std::move(next->second);
      unsaved_.insert(next->first);
      next = ways_.erase(next);
    }
  }
  return taken;
}

void Ways::note_rename(const std::string& from, const std::string& to, bool is_exchange) {
  const Table moved = take(from);
  const Table displaced = take(to);
  for (const auto& [rest, way] : moved) set(to + rest, way);
  if (!is_exchange) return;
  for (const auto& [rest, way] : displaced) set(from + rest, way);
}

void Ways::each_changed_since(
    std::int64_t since_ns, const std::function<void(const Inode& end, bool is_same)>& visit) const {
  for (const auto& [path, way] : ways_) {
    const Result<Place> place = tree_.find(path);
    if (!place || !place->entry || !is_way(*place->entry)) continue;
    const Inode& entry = *place->entry;
    if (to_ns(entry.first_status().stx_ctime) <= since_ns) continue;
    const bool is_same = sign_of(entry) == way.sign;
    if (entry.is_folder()) {
      visit(entry, is_same);
    } else if (!is_same) {
      if (const Result<Inode> end = end_of(tree_, path)) visit(*end, false);
    }
  }
}

void Ways::before_commit() {
  for (const std::string& path : unsaved_) {
    const auto found = ways_.find(path);
    if (found == ways_.end()) {
      database_.defer("DELETE FROM ways WHERE path = ?", Blob{path});
    } else {
      database_.defer("REPLACE INTO ways VALUES (?, ?, ?)", Blob{path}, Blob{found->second.sign},
                      found->second.is_holders);
    }
  }
  is_saving_ = true;
}

void Ways::after_commit() {
  if (std::exchange(is_saving_, false)) unsaved_.clear();
}

}  // namespace perdure::servers::storage
