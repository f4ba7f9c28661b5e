#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "kernel/syscall.h"

namespace perdure::kernel {

/// The program's buffers, as one run of bytes.
class Buffers {
 public:
  struct Range {
    Address address;
    std::uint64_t size;
  };

  Buffers(const Syscall& call, std::vector<Range> ranges);
  /// From an array of iovec.
  static Result<Buffers> from_vector(const Syscall& call, Address vector, std::uint64_t count);

  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] Result<std::string> gather(std::uint64_t start, std::size_t size) const;
  /// As `writable_bytes`, of `size` bytes from `start`, and with at least one of them.
  [[nodiscard]] Result<std::size_t> room(std::uint64_t start, std::size_t size) const;
  [[nodiscard]] Result<> scatter(std::uint64_t start, std::string_view bytes) const;

 private:
  template <typename Visitor>
  Result<> visit(std::uint64_t start, std::size_t size, Visitor visitor) const;

  const Syscall& call_;
  std::vector<Range> ranges_;
  std::uint64_t size_ = 0;
};

/// Ask before taking anything that could not be put back: how much of the buffer can be written.
/// EFAULT if that is under `least`.
[[nodiscard]] Result<std::uint64_t> writable_bytes(const Syscall& call, Address address,
                                                   std::uint64_t size, std::uint64_t least);

/// files::Memo::pace, for the calling thread.
[[nodiscard]] Result<> pace(const Syscall& call);

/// A failure after some bytes have moved gives their count instead.
[[nodiscard]] Reply count_or_error(const files::Memo& memo, Error error);

}  // namespace perdure::kernel
