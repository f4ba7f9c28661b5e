#pragma once

#include <array>

#include "files/systems/kernel_tree.h"

namespace perdure::kernel {

class System;

/// They stand in for the host's, if the image has a machine ID.
inline constexpr std::array identity_files{"/etc/hostname", "/etc/machine-id"};

/// Shows an image to its own processes. What cannot be told truly is left out.
class ProcTree final : public files::KernelTree {
 public:
  explicit ProcTree(System& system) : system_(system) {}

  [[nodiscard]] std::optional<Node> find(std::string_view path) override;
  [[nodiscard]] std::string_view host_name() const override;

 private:
  System& system_;
};

}  // namespace perdure::kernel
