#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/loop.h"
#include "io/network.h"

namespace perdure::names {

/// A client's links to the replicas: up to two slots, each with a different replica. A slot whose
/// replica closes or falls silent moves on to the next.
class Uplinks {
 public:
  /// None of these may destroy the Uplinks.
  struct Events {
    /// Optional: the first message on a new link.
    std::function<std::string()> greeting;
    /// Optional: there is a new link to send on.
    std::function<void()> on_dial;
    std::function<void(std::size_t slot, std::string_view message)> on_message;
    /// Optional. Called for each dial that fails, too.
    std::function<void(std::size_t slot)> on_lost;
  };

  /// A live replica speaks at once, and then at least every `heartbeat`. Clients with the same
  /// `choice` begin with the same replicas, and those with none pick theirs at random.
  Uplinks(io::Loop& loop, io::Network& network, std::vector<io::Address> replicas,
          std::string_view service, Duration heartbeat, Events events,
          std::optional<std::uint64_t> choice = {});
  Uplinks(const Uplinks&) = delete;
  Uplinks& operator=(const Uplinks&) = delete;

  /// A slot keeps the replica that it has, until that is lost. An empty list is ignored.
  void set_replicas(std::vector<io::Address> replicas);
  /// Dropped if the slot has no link just now.
  void send(std::size_t slot, std::string_view message);
  void send_to_all(std::string_view message);
  [[nodiscard]] bool connected() const;

 private:
  struct Slot {
    /// Whom it has dialled, or dials next.
    io::Address replica;
    std::unique_ptr<io::Link> link;
    /// The silence limit, or the pause before the next dial.
    Hold timer;
    /// Empty while the replica answers.
    std::optional<Instant> lost_at;
  };

  void add_slots();
  /// The first from that place on that no other slot has.
  void choose_replica(std::size_t index, std::size_t from);
  void dial(std::size_t index);
  void allow_silence(std::size_t index, Duration limit);
  void move_on(std::size_t index);
  void try_others_soon(std::size_t count);

  io::Loop& loop_;
  io::Network& network_;
  std::vector<io::Address> replicas_;
  std::string service_;
  Duration heartbeat_;
  Events events_;
  std::optional<std::uint64_t> choice_;
  std::vector<Slot> slots_;
  Hold impatience_;
  bool warned_ = false;
};

}  // namespace perdure::names
