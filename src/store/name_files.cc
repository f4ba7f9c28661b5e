#include "store/name_files.h"

#include <algorithm>
#include <charconv>

namespace perdure::store {

std::set<std::string> names_after(std::string_view prefix, std::span<const std::string> files) {
  std::set<std::string> names;
  for (const std::string& file : files) {
    if (file.starts_with(prefix)) names.insert(file.substr(prefix.size()));
  }
  return names;
}

std::optional<std::uint64_t> number_in(std::string_view text) {
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return text == std::to_string(number) ? std::optional(number) : std::nullopt;
}

Result<> keep_names(io::Disk& disk, const std::string& prefix, const std::set<std::string>& names) {
  const std::set<std::string> saved = names_after(prefix, TRY(disk.list()));
  if (saved == names) return {};
  for (const std::string& name : names) {
    if (!saved.contains(name)) TRY(disk.create(prefix + name));
  }
  TRY(disk.sync());
  if (std::ranges::includes(names, saved)) return {};
  for (const std::string& name : saved) {
    if (!names.contains(name)) TRY(disk.remove(prefix + name));
  }
  return disk.sync();
}

}  // namespace perdure::store
