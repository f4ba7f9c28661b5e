#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "calls/rpc.h"

namespace perdure::calls {

/// A node's unanswered renewals of leases on one server. A renewal keeps its place among its
/// process's calls, so it may wait for long. Its Notice (wire.proto) waits for nothing.
class Notices {
 public:
  void add(const Rpc& renewal, Instant now);
  void remove(const Rpc& renewal);
  [[nodiscard]] bool is_empty() const { return renewals_.empty(); }

  /// How far the server's clock is ahead of the client's, at least.
  void set_clock_lead(std::optional<Duration> lead) { clock_lead_ = lead; }
  /// The next `compose` is to tell of them all.
  void repeat() { is_due_ = !is_empty(); }
  [[nodiscard]] bool is_due() const { return is_due_; }
  /// How soon to repeat them. A server looks after the renewals that it has been sent.
  [[nodiscard]] Duration period() const;
  /// If they are due, appends those for `volume` as fields of a ToServer.
  void compose(std::string& out, std::string_view volume);

 private:
  struct Renewal {
    const Rpc* rpc;
    std::uint64_t token;
    Instant made_at;
  };

  std::vector<Renewal> renewals_;
  std::optional<Duration> clock_lead_;
  bool is_due_ = false;
};

}  // namespace perdure::calls
