#pragma once

#include <list>
#include <memory>
#include <utility>
#include <vector>

#include "calls/wire.pb.h"
#include "io/network.h"

namespace perdure::testing {

/// Stands between a call client and the network, to watch its messages and to lose some.
class Tap final : public io::Network {
 public:
  explicit Tap(io::Network& network) : network_(network) {}

  std::unique_ptr<io::Link> dial(const io::Address& to, std::string_view service) override {
    ++dials;
    return std::make_unique<TappedLink>(*this, network_.dial(to, service));
  }
  Result<std::unique_ptr<io::Port>> listen(const io::Address& at) override {
    return network_.listen(at);
  }

  /// Resets every open link, and carries traffic again.
  void reset_links() {
    lose_requests = lose_replies = false;
    for (TappedLink* link : std::list(links_)) {
      const auto on_close = link->events.on_close;
      on_close({ECONNRESET, "reset by the test"});
    }
  }

  bool lose_requests = false;
  bool lose_replies = false;
  int dials = 0;
  /// Lost ones too.
  std::vector<calls::ToServer> sent;

 private:
  struct TappedLink final : io::Link {
    TappedLink(Tap& tap, std::unique_ptr<io::Link> inner) : tap(tap), inner(std::move(inner)) {
      tap.links_.push_back(this);
    }
    ~TappedLink() override { tap.links_.remove(this); }

    void start(Events given) override {
      events = given;
      given.on_message = [this, deliver = events.on_message](std::string_view message) {
        deaf |= tap.lose_replies;
        if (!deaf) deliver(message);
      };
      inner->start(std::move(given));
    }
    void send(std::string_view message) override {
      tap.sent.emplace_back().ParseFromString(std::string(message));
      mute |= tap.lose_requests;
      if (!mute) inner->send(message);
    }
    std::size_t backlog_bytes() const override { return inner->backlog_bytes(); }

    Tap& tap;
    std::unique_ptr<io::Link> inner;
    Events events;
    // A link keeps order, so once it has lost a message it carries no later one.
    bool deaf = false;
    bool mute = false;
  };

  io::Network& network_;
  std::list<TappedLink*> links_;
};

}  // namespace perdure::testing
