#pragma once

#include "names/subscriber.h"
#include "site/context.h"

namespace perdure::cli {

inline constexpr Duration names_patience = 1s;
/// Longer than a client takes to leave a replica that has frozen.
inline constexpr Duration site_patience = 40s;

/// Tries until `attempt` succeeds, or meets data that cannot be read. Gives its last result.
template <typename Attempt>
auto persist(const site::Context& context, const Attempt& attempt) -> decltype(attempt()) {
  for (const Instant deadline = context.loop->now() + site_patience;; context.run_for(50ms)) {
    auto result = attempt();
    const int code = result ? 0 : result.error().code;
    if (code == 0 || code == ENOTSUP || code == EPROTO || context.loop->now() >= deadline) {
      return result;
    }
  }
}

/// What the name service knows of one name, which may be more than a restored control store does.
class NameWatch {
 public:
  NameWatch(const site::Context& context, std::string name);

  /// Waits until a server that runs has had the time to register. If the site is switched off, it
  /// goes by the saved tables.
  Result<names::Entry> await_entry() const;
  /// Waits until no node is sent to the server of `before`, and that has stopped.
  Result<> await_retirement(const names::Entry& before) const;

  /// One that is cut off from the name service is not listed as running, and may serve all the
  /// same.
  [[nodiscard]] bool answers(const names::Entry& entry) const;
  /// The whole site is on this host, where the folders show that nothing of the name can be
  /// serving.
  [[nodiscard]] bool is_switched_off() const;

 private:
  [[nodiscard]] names::Entry entry() const;
  [[nodiscard]] Result<names::Entry> saved_entry() const;

  const site::Context& context_;
  std::string name_;
  std::unique_ptr<names::Subscriber> table_;
};

}  // namespace perdure::cli
