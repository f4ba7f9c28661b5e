#pragma once

#include <functional>

#include "site/site.h"

namespace perdure::cli {

/// The place of a folder that holds nothing but a copy. It is cleared now, and at the end.
class Draft {
 public:
  explicit Draft(Path path) : path_(std::move(path)) { clear(); }
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() { clear(); }

  [[nodiscard]] const Path& path() const { return path_; }

 private:
  void clear() const;

  Path path_;
};

/// Renames what one folder holds into another. A server's database goes last, so the folder that
/// has it has lost nothing for good.
Result<> move_data(const Path& from, const Path& to,
                   const std::function<bool(const std::string& name)>& stays);

/// Renames the folder of a server that was pinned, and gives its new path. If it is the top of a
/// disk, what it holds goes into a folder inside it. Programs cannot see either.
Result<Path> set_folder_aside(const site::Part& server);

}  // namespace perdure::cli
