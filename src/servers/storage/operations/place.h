#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace perdure::servers::storage {

/// Where a path led. A Node is one file, folder or link: an Inode of the host, or an owned::Node.
template <typename Node>
struct PlaceOf {
  Node folder;
  /// "." if the path names the place where it started, or ends with a dot.
  std::string name = ".";
  /// Empty if `folder` has no such name.
  std::optional<Node> entry;
  /// The path ends with a slash.
  bool wants_folder = false;
  /// How much of the path leads here.
  std::size_t length = 0;
  /// `entry` is a link, and the path goes on through it.
  bool stopped_short = false;

  [[nodiscard]] bool holds(std::string_view identity) const {
    return entry && entry->identity() == identity;
  }
};

/// Whether `path` is `folder` or lies below it. The empty folder is the root.
bool is_within(std::string_view path, std::string_view folder);
std::string join_path(std::string_view folder, std::string_view name);
/// Refuses a path that is too long, or that could leave the folder where it starts.
Result<> check_form(std::string_view path);

/// Walks down from `start`, and stops at the first link. `step(folder, name, is_start)` gives the
/// entry, or ENOENT.
template <typename Node, typename Step>
Result<PlaceOf<Node>> walk_path(const Node& start, std::string_view path, const Step& step) {
  TRY(check_form(path));
  PlaceOf<Node> place{.folder = start, .entry = start, .wants_folder = path.ends_with('/')};
  for (std::size_t from = 0; (from = path.find_first_not_of('/', from)) != path.npos;) {
    if (!place.entry) return fail(ENOENT);
    if (place.entry->is_link() && place.length > 0) {
      place.stopped_short = true;
      return place;
    }
    if (!place.entry->is_folder()) return fail(ENOTDIR);

    const bool is_start = place.length == 0;
    place.length = std::min(path.find('/', from), path.size());
    place.name = path.substr(from, place.length - from);
    place.folder = *std::exchange(place.entry, std::nullopt);
    from = place.length;
    if (Result<Node> entry = step(place.folder, place.name, is_start)) {
      place.entry = std::move(*entry);
    } else if (entry.error().code != ENOENT) {
      return std::unexpected(entry.error());
    }
  }
  return place;
}

}  // namespace perdure::servers::storage
