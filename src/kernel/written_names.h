#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>

namespace perdure::kernel {

class SavedKernel;

/// The names in /tmp and /var/tmp that stand in files which the image has read, such as a script or
/// its settings. mkstemp(3) has not made those up, so other programs may use them too.
class WrittenNames {
 public:
  void on_read(std::string_view bytes);
  [[nodiscard]] bool contains(std::string_view name) const;
  /// The name is put together from words that stand in those files or in `given`, and from dates
  /// and pieces that are too short to be random.
  [[nodiscard]] bool has_words_of(std::string_view name, std::string_view given) const;

  void save(SavedKernel& saved) const;
  void restore(const SavedKernel& saved);

 private:
  /// Each begins with a name. In compiled code, nothing need show where that ends.
  std::set<std::string, std::less<>> texts_;
  /// Their hashes.
  std::set<std::uint32_t> words_;
  std::uint64_t bytes_searched_for_words_ = 0;
};

}  // namespace perdure::kernel
