#include "site/lone_node.h"

#include <fcntl.h>

#include <charconv>

namespace perdure::site {
namespace {

constexpr std::string_view prefix = "starts-";

bool is_lone(const Site& site) { return site.parts_of(Kind::node).size() == 1; }

Path mark_of(const Path& folder, std::uint64_t starts) {
  return folder / fmt::format("{}{}", prefix, starts);
}

Result<std::uint64_t> starts_in(const Path& folder) {
  std::uint64_t most = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(prefix)) continue;
    std::uint64_t starts = 0;
    std::from_chars(&name[prefix.size()], name.data() + name.size(), starts);
    most = std::max(most, starts);
  }
  if (!error || error.value() == ENOENT) return most;
  return fail(error.value(), "cannot list {}: {}", folder.string(), error.message());
}

Result<> set_starts(const Path& folder, std::uint64_t starts) {
  TRY(make_folders(folder));
  const Path mark = mark_of(folder, starts);
  if (::rename(mark_of(folder, TRY(starts_in(folder))).c_str(), mark.c_str()) != 0) {
    TRY(open_file(mark, O_WRONLY | O_CREAT));
  }
  return sync_folder(folder);
}

}  // namespace

Result<> check_starts(const Site& site, const Part& node) {
  if (!is_lone(site)) return {};
  const std::uint64_t own = TRY(starts_in(node.dir()));
  const std::uint64_t known = TRY(starts_in(site.control_folder()));
  if (own >= known) return {};
  return fail(ESTALE,
              "the folder of {} is empty or an old copy: it has seen {} of the node's {} starts. "
              "Put the current one back. Or accept the loss: `perdure down`, `perdure server "
              "rebind` for each server, so that no process repeats a call, and remove {}",
              node.name, own, known, mark_of(site.control_folder(), known).string());
}

Result<> count_start(const Site& site, const Part& node) {
  if (!is_lone(site)) return {};
  const std::uint64_t starts = TRY(starts_in(node.dir())) + 1;
  TRY(set_starts(node.dir(), starts));
  return set_starts(site.control_folder(), starts);
}

}  // namespace perdure::site
