#pragma once

#include <fnmatch.h>

#include <string>

namespace perdure::dashboard {

/// What was typed into a search box: a part of a name, or a shell pattern. Case does not matter.
class Search {
 public:
  explicit Search(std::string typed);

  [[nodiscard]] bool matches(const std::string& name) const {
    return ::fnmatch(pattern_.c_str(), name.c_str(), 0) == 0;
  }
  /// For a node, which minds case.
  [[nodiscard]] const std::string& pattern() const { return pattern_; }

 private:
  std::string pattern_;
};

}  // namespace perdure::dashboard
