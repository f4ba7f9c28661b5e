#pragma once

#include <functional>
#include <memory>
#include <utility>

namespace perdure {

using Task = std::move_only_function<void()>;

/// A member that lets callbacks outlive their object. Use it on one thread.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  /// Wraps `callback` so that it does nothing once this Lifetime has ended.
  template <typename Callback>
  [[nodiscard]] auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... args) mutable {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }

  /// Silences every callback guarded so far.
  void renew() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

/// Keeps a timer, watch or claim in force until it is destroyed or replaced.
class [[nodiscard]] Hold {
 public:
  Hold() = default;
  explicit Hold(Task release) : release_(std::move(release)) {}
  Hold(Hold&& other) noexcept : release_(std::exchange(other.release_, nullptr)) {}
  Hold& operator=(Hold&& other) noexcept {
    const Hold old(std::exchange(release_, std::exchange(other.release_, nullptr)));
    return *this;
  }
  ~Hold() {
    if (release_) release_();
  }

  /// True until it is replaced by an empty Hold, even if its timer has fired.
  explicit operator bool() const { return static_cast<bool>(release_); }

 private:
  Task release_;
};

}  // namespace perdure
