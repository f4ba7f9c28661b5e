#include "base/anchor.h"

#include <array>
#include <atomic>

namespace perdure {
namespace {

struct Anchor {
  /// As it was given, and without links, which is how SQLite spells it.
  std::array<std::string, 2> spellings;
  Fd opened;
  std::string alias = fmt::format("/proc/self/fd/{}/.", opened.get());
};

/// Never freed, since threads may save while the process exits.
std::atomic<const Anchor*> the_anchor;

}  // namespace

void anchor_folder(const Path& folder, Fd opened) {
  std::error_code error;
  const Path real = std::filesystem::canonical(folder, error);
  the_anchor = new Anchor{{folder, error ? folder : real}, std::move(opened)};
}

int anchor_fd() {
  const Anchor* anchor = the_anchor.load();
  return anchor == nullptr ? -1 : anchor->opened.get();
}

Path anchored(const Path& path) {
  const Anchor* anchor = the_anchor.load();
  if (anchor == nullptr) return path;
  for (const std::string& folder : anchor->spellings) {
    if (!path.native().starts_with(folder)) continue;
    const std::string rest = path.native().substr(folder.size());
    if (rest.empty() || rest.starts_with('/')) return anchor->alias + rest;
  }
  return path;
}

}  // namespace perdure
