#include "hosting/sweep.h"

#include <boost/algorithm/hex.hpp>
#include <vector>

#include "base/anchor.h"
#include "kit/copies/folder.h"

namespace perdure::hosting {
namespace {

constexpr std::string_view erasing_suffix = ".erasing";
constexpr std::string_view retired_name = "retired";

std::optional<VolumeId> volume_named(const std::string& name) {
  if (name.size() != 2 * sizeof(VolumeId) ||
      name.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return std::nullopt;
  }
  return VolumeId::parse(boost::algorithm::unhex(name));
}

Result<> move(const Path& from, const Path& to) {
  TRY(make_folders(to.parent_path()));
  if (::rename(anchored(from).c_str(), anchored(to).c_str()) != 0) {
    return fail_errno("cannot move {} to {}", from.string(), to.string());
  }
  return sync_folder(from.parent_path());
}

/// It loses its name first, lest what a power cut leaves of it pass for a copy.
Result<> erase(const Path& copy) {
  const Path doomed = Path(copy).replace_extension(erasing_suffix);
  TRY(remove_tree(doomed));
  if (copy == doomed) return {};
  TRY(move(copy, doomed));
  return remove_tree(doomed);
}

/// A node that has just started may not yet know that a later conversion was committed.
bool is_of_conversion(const Path& copy, volumes::Stamp first) {
  using kit::copies::Copy;
  const kit::copies::Folder folder(copy);
  const auto database = folder.open_database(kit::sqlite::Database::Mode::read_only);
  const auto progress = database ? kit::copies::Progress::read(**database) : fail(ENODATA);
  if (folder.has_put_off_records() || (progress && progress->stamp.index > first.index)) {
    return false;
  }
  return folder.phase() != Copy::Phase::whole || (progress && progress->stamp == first);
}

}  // namespace

Result<> Sweep::run() const {
  std::vector<Path> copies;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; entry != end;
       entry.increment(error)) {
    copies.push_back(entry->path());
  }
  if (error && error.value() != ENOENT) {
    return fail(error.value(), "cannot list {}: {}", folder.string(), error.message());
  }
  for (const Path& copy : copies) {
    const std::optional<VolumeId> volume = volume_named(copy.stem());
    if (!volume || (copy.has_extension() && copy.extension() != erasing_suffix)) continue;
    if (retired.contains(*volume) && !copy.has_extension()) {
      TRY(move(copy,
               folder / retired_name / fmt::format("{}-{}", retired.at(*volume), volume->hex())));
    } else if (is_surplus(*volume) ||
               (reverted.contains(*volume) &&
                (copy.has_extension() || is_of_conversion(copy, reverted.at(*volume))))) {
      TRY(erase(copy));
    }
  }
  return {};
}

Path find_copy(const Path& folder, VolumeId volume) {
  Path usual = folder / volume.hex();
  std::error_code error;
  if (exists(usual, error) || error) return usual;
  for (std::filesystem::directory_iterator entry(folder / retired_name, error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().native().ends_with(volume.hex())) return entry->path();
  }
  return usual;
}

}  // namespace perdure::hosting
