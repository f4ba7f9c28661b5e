#include "hosting/sweep.h"

#include <boost/algorithm/hex.hpp>
#include <vector>

#include "base/anchor.h"
#include "base/presence.h"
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
Result<bool> is_of_conversion(const Path& copy, volumes::Stamp first) {
  const kit::copies::Folder folder(copy);
  if (TRY(folder.has_put_off_records())) return false;
  const auto database = folder.open_database(kit::sqlite::Database::Mode::read_only);
  const auto progress = database ? kit::copies::Progress::read(**database) : fail(ENODATA);
  if (progress && progress->stamp.index > first.index) return false;
  const kit::copies::Marks marks = TRY(folder.marks());
  // One that cannot be read may have gone further.
  if (!progress && (marks.is_suspect() || marks.verdict == kit::copies::Verdict::unknown))
    return false;
  return marks.phase() != kit::copies::Copy::Phase::whole || (progress && progress->stamp == first);
}

}  // namespace

Result<> Sweep::run() const {
  for (const std::string& name : TRY(list_folder(folder))) {
    const Path copy = folder / name;
    const std::optional<VolumeId> volume = volume_named(copy.stem());
    if (!volume || (copy.has_extension() && copy.extension() != erasing_suffix)) continue;
    if (retired.contains(*volume) && !copy.has_extension()) {
      TRY(move(copy,
               folder / retired_name / fmt::format("{}-{}", retired.at(*volume), volume->hex())));
    } else if (is_surplus(*volume) ||
               (reverted.contains(*volume) &&
                (copy.has_extension() || TRY(is_of_conversion(copy, reverted.at(*volume)))))) {
      TRY(erase(copy));
    }
  }
  return {};
}

Result<Path> find_copy(const Path& folder, VolumeId volume) {
  Path usual = folder / volume.hex();
  if (TRY(is_present(usual))) return usual;
  for (const std::string& name : TRY(list_folder(folder / retired_name))) {
    if (name.ends_with(volume.hex())) return folder / retired_name / name;
  }
  return usual;
}

}  // namespace perdure::hosting
