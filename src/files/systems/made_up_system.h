#pragma once

#include <string>

#include "files/tree/file_system.h"
#include "files/tree/services.h"

namespace perdure::files {

/// /proc, /sys, /dev and /perdure. They show the image and nothing of the host.
class MadeUpSystem final : public FileSystem {
 public:
  explicit MadeUpSystem(Services& services) : services_(services) {}

  Result<Status> stat(Place& place) override;
  Result<FileRef> open(Place& place, int flags, std::uint32_t mode) override;
  Result<Space> space(Memo& memo) override;
  Result<std::string> read_link(Place& place) override;
  Result<> change(Place& place, const Change& change) override;

 private:
  struct Node;

  Result<Node> find(Place& place) const;
  [[nodiscard]] Result<Node> describe(const Caller& caller, std::string key) const;
  [[nodiscard]] std::string text_of(const Caller& caller, const Node& node) const;
  [[nodiscard]] static std::string entries_of(const Caller& caller, const Node& folder);

  Services& services_;
};

}  // namespace perdure::files
