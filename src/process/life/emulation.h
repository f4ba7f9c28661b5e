#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "outside/emulation.h"
#include "process/history/history.h"
#include "process/life/image.pb.h"

namespace perdure::process {

/// The kernel's part of an image is one field, and those end at 2 GiB.
inline constexpr std::size_t saved_kernel_bytes_max = std::size_t{2000} << 20;

/// For a process with no checkpoint: what its log was begun under. The current one if it is empty.
[[nodiscard]] outside::Emulation first_emulation(const History& history);
/// That of the log which follows this image, or the start if the image is empty.
[[nodiscard]] inline outside::Emulation emulation_of(const Image& image, const History& history) {
  return image.emulation() != 0 ? outside::Emulation(image.emulation()) : first_emulation(history);
}

/// A whole image may be larger than one protobuf message can be, so each call is encoded as an
/// Image of its own. Those add up to the whole when they are parsed in turn.
[[nodiscard]] std::string serialise_image(Image image);

// These two fail with ENOTSUP for what another release has saved, and this one cannot run.

/// Of what only the log says: its bundles, and the entries before its first checkpoint.
Result<> check_formats(const History& history);
Result<Image> parse_image(const std::string& bytes);

}  // namespace perdure::process
