#include "site/lone_node.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <set>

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

/// There are several if a copy was unpacked over the folder.
Result<std::set<std::uint64_t>> numbers_in(const Path& folder, std::string_view prefix) {
  std::set<std::uint64_t> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(prefix)) continue;
    std::uint64_t number = 0;
    std::from_chars(&name[prefix.size()], name.data() + name.size(), number);
    if (number != 0) numbers.insert(number);
  }
  if (!error || error.value() == ENOENT) return numbers;
  return fail(error.value(), "cannot list {}: {}", folder.string(), error.message());
}

Result<Marks> marks_in(const Path& folder) {
  const auto highest = [](const auto& numbers) { return numbers.empty() ? 0 : *numbers.rbegin(); };
  return Marks{.home = highest(TRY(numbers_in(folder, home_prefix))),
               .starts = highest(TRY(numbers_in(folder, starts_prefix)))};
}

Path witness_of(const Site& site, const Part& node) {
  Path usual = site.control_folder() / node.name;
  Path spare = spare_witness_of(node);
  const auto starts_in = [](const Path& folder) {
    return marks_in(folder).value_or(Marks{}).starts;
  };
  if (starts_in(spare) > starts_in(usual)) return spare;
  if (starts_in(usual) > 0) return usual;
  for (const Path& folder : {usual, site.control_folder(), site.file.parent_path()}) {
    if (::access(folder.c_str(), W_OK) == 0) break;
    if (errno != ENOENT) return spare;
  }
  return usual;
}

Result<> set_mark(const Path& folder, std::string_view prefix, std::uint64_t number) {
  const std::set<std::uint64_t> before = TRY(numbers_in(folder, prefix));
  if (number == 0 || before == std::set{number}) return {};
  TRY(make_folders(folder));
  const Path mark = mark_of(folder, prefix, number);
  if (before.empty()) TRY(open_file(mark, O_WRONLY | O_CREAT));
  for (const std::uint64_t other : before) {
    if (::rename(mark_of(folder, prefix, other).c_str(), mark.c_str()) != 0) {
      return fail_errno("cannot make {}", mark.string());
    }
  }
  return sync_folder(folder);
}

Result<> set_marks(const Path& folder, const Marks& marks) {
  TRY(set_mark(folder, home_prefix, marks.home));
  return set_mark(folder, starts_prefix, marks.starts);
}

Result<> compare_marks(const Part& node, const Path& control, const Marks& known) {
  if (::access((node.dir() / "store").c_str(), F_OK) != 0 && errno == ENOENT) {
    return set_marks(node.dir(), known);
  }
  const std::set<std::uint64_t> homes = TRY(numbers_in(node.dir(), home_prefix));
  if (known.home != 0 && homes.size() > homes.count(known.home)) {
    return fail(ESTALE, "the folder of {} is another site's; give it its own, or an empty one",
                node.name);
  }
  const std::set<std::uint64_t> counts = TRY(numbers_in(node.dir(), starts_prefix));
  const std::uint64_t seen = counts.empty() ? 0 : *counts.begin();
  if (seen >= known.starts) return {};
  return fail(ESTALE,
              "the folder of {} is an old copy: it has seen {} of the node's {} starts. "
              "Put the current one back. Or accept the loss: `perdure down`, `perdure server "
              "rebind` for each server, and remove {}. The rebind makes the old handles stale, but "
              "a process that had yet to attach when the copy was made would repeat its calls, so "
              "start the node before any server, and `perdure kill` such processes",
              node.name, seen, known.starts,
              mark_of(control, starts_prefix, known.starts).string());
}

}  // namespace

Path spare_witness_of(const Part& node) { return node.machine->dir / (node.name + ".starts"); }

Result<Vintage> check_starts(const Site& site, const Part& node) {
  const Path control = witness_of(site, node);
  const auto judge = [&]() -> Result<Vintage> {
    const Marks known = TRY(marks_in(control));
    TRY(compare_marks(node, control, known));
    return known.starts == 0 ? Vintage::uncounted : Vintage::current;
  };
  return is_lone(site) ? judge() : judge().value_or(Vintage::old);
}

Result<> count_start(const Site& site, const Part& node) {
  const Marks known = TRY(marks_in(witness_of(site, node)));
  Marks marks = TRY(marks_in(node.dir()));
  if (known.home != 0) marks.home = known.home;
  if (marks.home == 0) marks.home = hash64(random_bytes(8)) | 1;
  marks.starts = std::max(marks.starts, known.starts) + 1;
  TRY(set_marks(node.dir(), marks));
  return set_marks(witness_of(site, node), marks);
}

}  // namespace perdure::site
