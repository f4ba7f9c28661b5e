#pragma once

#include <memory>
#include <vector>

#include "base/file.h"
#include "host/lookup.h"

/// A part may use a private file that site.toml did not name when the machine's node started. It
/// then leaves a link to it in a folder that they share, which each look at the host takes in.
namespace perdure::host {

[[nodiscard]] inline Path private_links_in(const Path& folder) { return folder / ".private"; }

/// `paths`, and where each leads now if that differs, since a program may move a link on the way.
[[nodiscard]] std::vector<Path> with_real_paths(std::vector<Path> paths);

/// Links to `target` from `private_links_in(folder)`. It need not exist yet.
Result<> make_private(const Path& folder, const Path& target);

/// `hidden`, and what the folders of links among them lead to.
Result<std::vector<Path>> follow_private_links(std::vector<Path> hidden);

/// The same for one who asks often: it lists the folders again only when one has changed. Copies
/// share what they know, and any thread may use them.
class HiddenPaths {
 public:
  HiddenPaths(std::vector<Path> hidden = {});  // NOLINT(google-explicit-constructor)

  [[nodiscard]] std::shared_ptr<const std::vector<Path>> current() const;
  /// What those paths lead to, or did when they last led anywhere.
  [[nodiscard]] std::vector<FileId> files() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace perdure::host
