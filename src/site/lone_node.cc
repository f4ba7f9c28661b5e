#include "site/lone_node.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "base/hash.h"
#include "base/random.h"

namespace perdure::site {
namespace {

constexpr std::string_view starts_prefix = "starts-";
constexpr std::string_view home_prefix = "home-";

/// Each is 0 if the folder lacks it.
struct Marks {
  std::uint64_t home = 0;
  std::uint64_t starts = 0;
};

bool is_lone(const Site& site) { return site.parts_of(Kind::node).size() == 1; }

Path mark_of(const Path& folder, std::string_view prefix, std::uint64_t number) {
  return folder / fmt::format("{}{}", prefix, number);
}

Result<Marks> marks_in(const Path& folder) {
  Marks marks;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const auto read = [&](std::string_view prefix, std::uint64_t& most) {
      if (!name.starts_with(prefix)) return;
      std::uint64_t number = 0;
      std::from_chars(&name[prefix.size()], name.data() + name.size(), number);
      most = std::max(most, number);
    };
    read(home_prefix, marks.home);
    read(starts_prefix, marks.starts);
  }
  if (!error || error.value() == ENOENT) return marks;
  return fail(error.value(), "cannot list {}: {}", folder.string(), error.message());
}

Result<> set_marks(const Path& folder, const Marks& marks) {
  const Marks before = TRY(marks_in(folder));
  const auto change = [&](std::string_view prefix, std::uint64_t from,
                          std::uint64_t to) -> Result<> {
    if (from == to || to == 0) return {};
    TRY(make_folders(folder));
    const Path mark = mark_of(folder, prefix, to);
    if (::rename(mark_of(folder, prefix, from).c_str(), mark.c_str()) != 0) {
      TRY(open_file(mark, O_WRONLY | O_CREAT));
    }
    return sync_folder(folder);
  };
  TRY(change(home_prefix, before.home, marks.home));
  return change(starts_prefix, before.starts, marks.starts);
}

}  // namespace

Result<> check_starts(const Site& site, const Part& node) {
  if (!is_lone(site)) return {};
  const Path control = site.control_folder();
  const Marks known = TRY(marks_in(control));
  if (::access((node.dir() / "store").c_str(), F_OK) != 0 && errno == ENOENT) {
    return set_marks(node.dir(), known);
  }
  const Marks own = TRY(marks_in(node.dir()));
  if (own.home != 0 && known.home != 0 && own.home != known.home) {
    return fail(ESTALE, "the folder of {} is another site's; give it its own, or an empty one",
                node.name);
  }
  if (own.starts >= known.starts) return {};
  return fail(ESTALE,
              "the folder of {} is an old copy: it has seen {} of the node's {} starts. "
              "Put the current one back. Or accept the loss: `perdure down`, `perdure server "
              "rebind` for each server, so that no process repeats a call, and remove {}",
              node.name, own.starts, known.starts,
              mark_of(control, starts_prefix, known.starts).string());
}

Result<> count_start(const Site& site, const Part& node, bool has_replicas) {
  const Marks known = TRY(marks_in(site.control_folder()));
  if (!is_lone(site) || (!has_replicas && known.starts > 0)) return set_marks(node.dir(), known);
  Marks marks = TRY(marks_in(node.dir()));
  if (marks.home == 0) marks.home = known.home != 0 ? known.home : hash64(random_bytes(8)) | 1;
  ++marks.starts;
  TRY(set_marks(node.dir(), marks));
  return set_marks(site.control_folder(), marks);
}

}  // namespace perdure::site
