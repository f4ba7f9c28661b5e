#pragma once

#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

namespace perdure::kernel {

/// A struct of Linux's ABI, as a program or a checkpoint holds it.
template <typename T>
  requires std::is_trivially_copyable_v<T>
[[nodiscard]] std::string to_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

/// The struct with which `bytes` start, or nothing if they are too few.
template <typename T>
  requires std::is_trivially_copyable_v<T>
[[nodiscard]] std::optional<T> leading(std::string_view bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

}  // namespace perdure::kernel
