#pragma once

#include <functional>
#include <optional>

#include "io/loop.h"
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

/// For a command that may wait for long: about once a second, gives the nodes of an edited file.
[[nodiscard]] Hold follow_nodes(
    io::Loop& loop, const Path& file,
    const std::function<void(const std::map<NodeId, io::Address>&)>& take);

}  // namespace perdure::site
