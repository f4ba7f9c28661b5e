#pragma once

#include <memory>
#include <optional>

#include "image/pages.h"

namespace perdure::guest {

/// The free ranges of an address space, in a tree that finds one of a given size in logarithmic
/// time. At first all is free.
class Gaps {
 public:
  Gaps();
  Gaps(const Gaps& other);
  Gaps& operator=(const Gaps& other);
  ~Gaps();

  /// Both take a range that may be partly free.
  void fill(image::Range range);
  void free(image::Range range);

  /// The start of the highest free `size` bytes inside `bounds`.
  [[nodiscard]] std::optional<image::Address> find(std::uint64_t size, image::Range bounds) const;

 private:
  struct Tree;
  std::unique_ptr<Tree> tree_;
};

}  // namespace perdure::guest
