#pragma once

#include <functional>

#include "site/lifecycle/intent.h"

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

/// Removes a server's database and objects, which must be no more than a copy.
Result<> remove_data(const Path& folder);

/// Moves a server's data out of its folder, and gives where it is then: beside that folder or, if
/// that is the top of a disk, inside it. Programs cannot see either. `confirm` is called once the
/// host's programs can no longer reach `files/` by that name, and before the rest is moved.
Result<Path> set_data_aside(const site::Part& server, site::Intent intent,
                            const std::function<Result<>()>& confirm);

/// Gives the intent of a command that has not finished, if any, and first moves back what that has
/// set aside inside the folder.
Result<std::optional<site::Intent>> resume_intent(const site::Part& server);

}  // namespace perdure::cli
