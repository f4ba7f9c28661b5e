#include "lab/rig/rot.h"

#include <fcntl.h>

#include <random>
#include <set>

namespace perdure::lab {

Result<int> flip_bits(const Path& folder, std::string_view prefix, std::uint64_t seed) {
  std::set<Path> files;
  std::error_code absent;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder, absent)) {
    if (entry.is_regular_file() && entry.path().filename().native().starts_with(prefix)) {
      files.insert(entry.path());
    }
  }
  std::mt19937_64 random(seed);
  int changed = 0;
  for (const Path& path : files) {
    const Fd file = TRY(open_file(path, O_RDWR));
    const std::string bytes = TRY(read_all(file.get()));
    const std::size_t last = bytes.find_last_not_of('\0');
    if (last == std::string::npos) continue;
    const std::size_t offset = random() % (last + 1);
    const auto flipped = static_cast<char>(bytes[offset] ^ (1 << (random() % 8)));
    TRY(write_at(file.get(), offset, {&flipped, 1}));
    ++changed;
  }
  return changed;
}

}  // namespace perdure::lab
