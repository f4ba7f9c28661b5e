#include "hosting/copy_sizes.h"

#include "io/folder_bytes.h"

namespace perdure::hosting {
namespace {

/// A volume may have millions of files, so a long measure is followed by a long rest.
constexpr Duration rest_min = 5s;
constexpr int rest_per_work = 200;
constexpr Duration rest_max = 10min;
/// A repair waits no longer for a disk that does not answer.
constexpr Duration patience = 30s;

}  // namespace

std::optional<std::uint64_t> CopySizes::estimate(std::uint64_t appended_bytes) {
  if (log_.volumes().empty()) return 0;
  const Instant now = facilities_.loop.now();
  if (now >= next_) measure(appended_bytes);
  if (!sizes_ && now < began_ + patience) return std::nullopt;
  std::uint64_t bytes = appended_bytes - appended_bytes_;
  for (const auto& [volume, size] : sizes_.value_or(Sizes{})) bytes += size;
  return bytes;
}

void CopySizes::measure(std::uint64_t appended_bytes) {
  next_ = Instant::max();
  std::map<VolumeId, Path> folders;
  for (const auto& [volume, logged] : log_.volumes()) {
    if (!logged.volume.is_retired()) folders[volume] = facilities_.folder_of(volume);
  }
  facilities_.inspector->compute(
      [folders, before = sizes_.value_or(Sizes{})]() mutable {
        Sizes sizes;
        for (const auto& [volume, folder] : folders)
          sizes[volume] = io::bytes_in(folder).value_or(before[volume]);
        return sizes;
      },
      lifetime_.guard([this, appended_bytes, began = facilities_.loop.now()](Sizes sizes) {
        sizes_ = std::move(sizes);
        const Instant now = facilities_.loop.now();
        appended_bytes_ = appended_bytes;
        next_ = now + std::clamp(rest_per_work * (now - began), rest_min, rest_max);
      }));
}

}  // namespace perdure::hosting
