#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <utility>

#include "base/invariant.h"
#include "kernel/syscall.h"

namespace perdure::kernel {

/// Every system call that is emulated. Each family in syscalls/ adds its own.
class Table {
 public:
  struct Entry {
    std::string_view name;
    /// Registers beyond these may hold anything, so they stay out of the call's fingerprint.
    std::size_t argument_count = 0;
    std::function<Reply(Syscall&)> handler;
    /// Set if it always gives this, as `add_constant` takes it.
    std::optional<std::int64_t> constant;
  };

  void add(std::uint64_t number, Entry entry) {
    INVARIANT(entries_.emplace(number, std::move(entry)).second);
  }

  /// The handler's parameters are the call's arguments, each cut down to its own integer type.
  template <typename... Args>
  void add(std::uint64_t number, std::string_view name, Reply (*handler)(Syscall&, Args...)) {
    const auto unpack = [handler]<std::size_t... I>(Syscall& call, std::index_sequence<I...>) {
      return handler(call, static_cast<Args>(call.argument(I))...);
    };
    add(number, {name, sizeof...(Args), [unpack](Syscall& call) {
                   return unpack(call, std::index_sequence_for<Args...>{});
                 }});
  }

  /// A call with a fixed reply, 0 or more or a negated errno value, that programs do without.
  void add_constant(std::uint64_t number, std::string_view name, std::int64_t reply) {
    // The C library tries these two in every program.
    const bool is_routine = name == "rseq" || name == "clone3";
    add(number, {name, 0,
                 [=](Syscall& call) -> Reply {
                   if (reply >= 0) return reply;
                   const auto code = static_cast<int>(-reply);
                   if (is_routine) return fail(code);
                   return call.refuse(fmt::format("system call {}", name), code);
                 },
                 reply});
  }

  /// Null if the call is not supported.
  [[nodiscard]] const Entry* find(std::uint64_t number) const {
    const auto found = entries_.find(number);
    return found == entries_.end() ? nullptr : &found->second;
  }

  /// By number.
  [[nodiscard]] const std::map<std::uint64_t, Entry>& entries() const { return entries_; }

 private:
  std::map<std::uint64_t, Entry> entries_;
};

}  // namespace perdure::kernel
