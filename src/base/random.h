#pragma once

#include <cstddef>
#include <string>

namespace perdure {

/// Bytes from the kernel's generator, fit for keys. Protocol code draws from its io::Loop instead.
std::string random_bytes(std::size_t count);

}  // namespace perdure
