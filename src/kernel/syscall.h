#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/result.h"
#include "files/caller.h"
#include "files/vfs.h"
#include "outside/outside.h"

namespace perdure::kernel {

class System;
struct Process;
struct Thread;

/// A place in the program's memory.
using Address = std::uint64_t;
/// What the program finds in rax: the value, or the error's code negated.
using Reply = Result<std::int64_t>;

/// One attempt at one system call, and the handler's view of the thread that made it.
///
/// A handler that cannot finish yet fails with files::blocked() or files::waiting(). It is then
/// run again from the top, with the same arguments, at each wake. So it must change nothing before
/// it blocks, except what it notes in the thread's Memo or Progress, which are in the image.
class Syscall {
 public:
  Syscall(System& system, Thread& thread) : system_(system), thread_(thread) {}
  /// For a call that the stub has answered already. Addresses are then offsets in its `copies`.
  Syscall(System& system, Thread& thread, std::string_view copies)
      : system_(system), thread_(thread), copies_(copies) {}

  [[nodiscard]] std::uint64_t argument(std::size_t index) const;

  [[nodiscard]] System& system() const { return system_; }
  [[nodiscard]] Thread& thread() const { return thread_; }
  [[nodiscard]] Process& process() const;
  [[nodiscard]] outside::Outside& outside() const;
  /// Of the emulation that this call began under.
  [[nodiscard]] bool has(outside::Quirk quirk) const;

  [[nodiscard]] files::Vfs& vfs() const;
  [[nodiscard]] files::Caller caller() const;

  /// Queues a signal for the calling thread, such as SIGPIPE.
  void raise(int signal) const;

  /// Fails with `code`, and tells the operator that `what` is not emulated.
  [[nodiscard]] std::unexpected<Error> unsupported(std::string_view what, int code = ENOSYS) const;
  /// The same for what programs commonly do without. It is named only in the process's events.
  [[nodiscard]] std::unexpected<Error> refuse(std::string_view what, int code) const;

  // The program's memory. Each fails with EFAULT unless the whole range can be reached.

  [[nodiscard]] Result<> read_into(Address address, std::span<char> bytes) const;
  [[nodiscard]] Result<> write_bytes(Address address, std::string_view bytes) const;
  /// The caller limits `size`.
  [[nodiscard]] Result<std::string> read_bytes(Address address, std::size_t size) const;
  /// Up to a zero byte. ENAMETOOLONG unless that is among the first `size_max`.
  [[nodiscard]] Result<std::string> read_string(Address address, std::size_t size_max) const;

  template <typename T>
    requires std::is_trivially_copyable_v<T>
  [[nodiscard]] Result<T> read(Address address) const {
    T value{};
    TRY(read_into(address, {reinterpret_cast<char*>(&value), sizeof value}));
    return value;
  }

  /// The caller limits `count`.
  template <typename T>
    requires std::is_trivially_copyable_v<T>
  [[nodiscard]] Result<std::vector<T>> read_array(Address address, std::size_t count) const {
    std::vector<T> values(count);
    TRY(read_into(address, {reinterpret_cast<char*>(values.data()), count * sizeof(T)}));
    return values;
  }

  template <typename T>
    requires std::is_trivially_copyable_v<T>
  [[nodiscard]] Result<> write(Address address, const T& value) const {
    return write_bytes(address, {reinterpret_cast<const char*>(&value), sizeof value});
  }

  /// For an argument that may be null.
  template <typename T>
  [[nodiscard]] Result<> write_if_asked(Address address, const T& value) const {
    return address == 0 ? Result<>{} : write(address, value);
  }

  template <typename T>
    requires std::is_trivially_copyable_v<T>
  [[nodiscard]] Result<> write_array(Address address, const std::vector<T>& values) const {
    return write_bytes(address,
                       {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)});
  }

 private:
  System& system_;
  Thread& thread_;
  std::optional<std::string_view> copies_;
};

}  // namespace perdure::kernel
