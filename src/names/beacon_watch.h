#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "io/timer.h"
#include "names/beacon.pb.h"
#include "names/signal_link.h"
#include "names/subscriber.h"

namespace perdure::names {

/// A node's end of the servers' beacons (beacon.h). It passes each signal on, once, to the nodes
/// that are 1 to 7 times a power of 8 places after it. So 300 nodes have 18 links each, a signal
/// takes three hops, and it has many ways round dark machines.
class BeaconWatch {
 public:
  /// Gets each signal of an admitted or logged start. True if the table lacked its entry, and now
  /// has it.
  using OnAdmitted = std::function<bool(const Signal&)>;

  BeaconWatch(io::Loop& loop, io::Network& network, io::Port& port, OnAdmitted on_admitted);

  /// As in Subscriber.
  void set_nodes(const std::vector<io::Address>& nodes);
  [[nodiscard]] std::optional<Starting> starting(const std::string& name,
                                                 std::uint64_t other_than) const;
  [[nodiscard]] bool is_said_down(const std::string& name) const;
  [[nodiscard]] bool is_a_server_missed() const;
  /// While that holds, this node or another keeps saying so.
  void set_misses_a_server(bool misses);
  void signal(const std::string& name, Signal::Word word);
  /// `is_needed` is asked of each signal of a replicated server, before `on_admitted`.
  void pass_on_only(std::function<bool(const Signal&)> is_needed) {
    is_needed_ = std::move(is_needed);
  }
  void deny_doubts(Subscriber::HasQuorum has_quorum) { has_quorum_ = std::move(has_quorum); }

 private:
  /// One start of a server, or one node that speaks of it.
  struct Speaker {
    std::uint64_t nonce = 0;
    std::uint64_t serial = 0;
    Instant first_heard;
    Instant last_heard;
    Signal::Word word = Signal::STARTING;
    /// Since when it has repeated a doubt with no pause, and no word to the contrary.
    std::optional<Instant> doubts_since;
    /// Its last signal, if that was not passed on.
    std::optional<Signal> withheld;
  };

  void accept(std::unique_ptr<io::Link> link);
  void on_signal(Signal& signal);
  void on_missed(const Signal& signal);
  void say_missed();
  void pass_on_soon(Signal signal);
  void pass_on();
  void sweep();

  io::Loop& loop_;
  io::Network& network_;
  OnAdmitted on_admitted_;
  Subscriber::HasQuorum has_quorum_;
  std::function<bool(const Signal&)> is_needed_ = [](const Signal&) { return true; };
  std::list<std::unique_ptr<io::Link>> senders_;
  std::list<SignalLink> neighbours_;
  /// By name. A copy may start beside its original.
  std::unordered_map<std::string, std::vector<Speaker>> speakers_;
  /// Of this node's own signals.
  std::uint64_t nonce_ = 0;
  std::uint64_t serial_ = 0;
  Signals unsent_;
  Instant passed_on_at_;
  Instant missed_until_;
  /// Another node speaks for this one until then.
  Instant spoken_for_until_;
  io::Timer missing_{loop_, [this] { say_missed(); }};
  io::Timer passing_{loop_, [this] { pass_on(); }};
  io::Timer sweeping_{loop_, [this] { sweep(); }};
  Hold serving_;
};

}  // namespace perdure::names
