#pragma once

#include <optional>

#include "site/site.h"

namespace perdure::site {

/// Lets a part follow edits of site.toml, at the price of one `stat` for each look.
class SiteWatch {
 public:
  explicit SiteWatch(Path file) : file_(std::move(file)) {}

  /// The site at the first look, and then after each edit. A faulty edit is logged and passed over.
  [[nodiscard]] std::optional<Site> look();

 private:
  Path file_;
  std::optional<std::filesystem::file_time_type> seen_;
};

}  // namespace perdure::site
