#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "files/file.h"

namespace perdure::files {

/// The files whose content only the kernel knows: all of /proc and /sys, and two in /etc.
class KernelTree {
 public:
  /// Each name with its type.
  using Entries = std::vector<std::pair<std::string, std::uint32_t>>;

  /// Use it within the system call that found it.
  struct Node {
    /// S_IFREG, S_IFLNK or S_IFDIR.
    std::uint32_t type = 0;
    /// A file's text, or a link's target. Making it may cost a log entry.
    std::function<std::string()> text;
    std::function<Entries()> entries;
    /// For a link to an open file, in place of the text.
    FileRef open_file;
    /// As stat(2) gives it.
    std::uint64_t size = 0;
  };

  virtual ~KernelTree() = default;

  /// `path` is absolute, and passes through no link.
  [[nodiscard]] virtual std::optional<Node> find(std::string_view path) = 0;
  [[nodiscard]] virtual std::string_view host_name() const = 0;
};

}  // namespace perdure::files
