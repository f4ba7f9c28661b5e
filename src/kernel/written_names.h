#pragma once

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

  void save(SavedKernel& saved) const;
  void restore(const SavedKernel& saved);

 private:
  /// Each begins with a name. In compiled code, nothing need show where that ends.
  std::set<std::string, std::less<>> texts_;
};

}  // namespace perdure::kernel
