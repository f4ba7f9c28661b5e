#pragma once

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <map>

#include "base/id.h"
#include "kernel/saved.pb.h"

namespace perdure::kernel {

/// Which thread was given each message that the image has taken, and has not let go of.
class HeldMessages {
 public:
  void on_taken(HandleId handle, std::int64_t message, int thread) {
    holders_.emplace(message, Holder{handle, thread});
  }
  /// At the result of an ack or the like. Another handle than the taker's may release it, and two
  /// servers may use one ID.
  void on_let_go(HandleId handle, std::int64_t message, int error) {
    const auto [first, last] = holders_.equal_range(message);
    const auto own =
        std::find_if(first, last, [&](const auto& held) { return held.second.handle == handle; });
    if (own != last) {
      if (error == 0 || error == ENOENT || error == ESTALE) holders_.erase(own);
    } else if (first != last && error == 0) {
      holders_.erase(first);
    }
  }
  void on_closed(HandleId handle) {
    std::erase_if(holders_, [&](const auto& held) { return held.second.handle == handle; });
  }

  [[nodiscard]] bool has_holder_beside(int thread) const {
    return std::ranges::any_of(holders_,
                               [&](const auto& held) { return held.second.thread != thread; });
  }

  void save(SavedKernel& saved) const {
    for (const auto& [message, holder] : holders_) {
      SavedHeldMessage& entry = *saved.add_held_messages();
      entry.set_handle(holder.handle.value());
      entry.set_message(message);
      entry.set_thread(holder.thread);
    }
  }
  void restore(const SavedKernel& saved) {
    for (const SavedHeldMessage& entry : saved.held_messages()) {
      on_taken(HandleId{entry.handle()}, entry.message(), entry.thread());
    }
  }

 private:
  struct Holder {
    HandleId handle;
    int thread = 0;
  };

  std::multimap<std::int64_t, Holder> holders_;
};

}  // namespace perdure::kernel
