#pragma once

#include <memory>
#include <vector>

#include "base/file.h"

/// A part may use a private file that site.toml did not name when the machine's node started. It
/// then leaves a link to it in a folder that they share, which each look at the host takes in.
namespace perdure::host {

[[nodiscard]] inline Path private_links_in(const Path& folder) { return folder / ".private"; }

/// Links to `target` from `private_links_in(folder)`. It need not exist yet.
Result<> make_private(const Path& folder, const Path& target);

/// `hidden`, and what the folders of links among them lead to.
[[nodiscard]] std::vector<Path> follow_private_links(std::vector<Path> hidden);

/// The same for one who asks often: it lists the folders again only when one has changed. Copies
/// share what they know, and any thread may use them.
class HiddenPaths {
 public:
  HiddenPaths(std::vector<Path> hidden = {});  // NOLINT(google-explicit-constructor)

  [[nodiscard]] std::shared_ptr<const std::vector<Path>> current() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace perdure::host
