#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "io/loop.h"
#include "io/network.h"

namespace perdure::names {

inline constexpr std::string_view beacon_service = "names.beacon/3";

/// A sender's link to one node, for beacon.proto. Signals are repeated, so it resends nothing.
class SignalLink {
 public:
  SignalLink(io::Loop& loop, io::Network& network, io::Address node)
      : loop_(loop), network_(network), node_(std::move(node)) {}
  SignalLink(const SignalLink&) = delete;
  SignalLink& operator=(const SignalLink&) = delete;

  /// It dials first, if it is lost.
  void send(std::string_view message);

  [[nodiscard]] const io::Address& node() const { return node_; }
  /// The node has answered, and owes no answer for long.
  [[nodiscard]] bool is_heard() const;
  /// It has closed, or has been silent for so long that a new link would get through sooner.
  [[nodiscard]] bool is_lost() const;

 private:
  [[nodiscard]] Duration silence() const;

  io::Loop& loop_;
  io::Network& network_;
  io::Address node_;
  std::unique_ptr<io::Link> link_;
  bool has_answered_ = false;
  /// When the first message since the last answer was sent.
  std::optional<Instant> asked_at_;
};

}  // namespace perdure::names
