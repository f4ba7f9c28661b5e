#pragma once

#include <map>

#include "calls/channel.h"
#include "calls/encoding.h"

namespace perdure::testing {

/// A client whose links lead nowhere, so that calls stay in their outboxes.
class UnconnectedClient final : public calls::Client, private io::Network {
 public:
  explicit UnconnectedClient(io::Loop& loop) : loop_(loop) {}

  std::unique_ptr<calls::Session> open_session(calls::Caller, calls::Session::Events) override {
    return nullptr;
  }
  calls::Channel& channel_to(const std::string& server) override {
    io::Network& network = *this;
    return channels_.try_emplace(server, loop_, network, server).first->second;
  }
  void prepare(const std::string&) override {}
  ServerState state_of(const std::string&) const override {
    ++looks;
    return state;
  }
  calls::Sighting last_seen(const std::string&) const override { return {}; }
  void recall(const std::string&, const calls::Sighting&) override {}

  ServerState state{.volume = "volume"};
  mutable int looks = 0;
  /// Those of the last link to each port.
  std::map<std::uint16_t, io::Link::Events> links;

 private:
  struct MuteLink final : io::Link {
    explicit MuteLink(Events& events) : events(events) {}
    void start(Events given) override { events = std::move(given); }
    void send(std::string_view) override {}
    std::size_t backlog_bytes() const override { return 0; }
    Events& events;
  };

  std::unique_ptr<io::Link> dial(const io::Address& address, std::string_view) override {
    return std::make_unique<MuteLink>(links[address.port]);
  }
  Result<std::unique_ptr<io::Port>> listen(const io::Address&) override { return fail(ENOTSUP); }

  io::Loop& loop_;
  std::map<std::string, calls::Channel> channels_;
};

/// Notes which calls have been answered.
struct NotingSender final : calls::Sender {
  void on_answer(calls::Rpc& rpc, calls::Answer::Kind) override {
    answered.push_back(rpc.id.value());
  }
  std::vector<std::uint64_t> answered;
};

inline void set_request(calls::Rpc& rpc, std::uint32_t code, std::uint64_t handle,
                        std::uint64_t sequence, const std::string& volume = "volume",
                        std::size_t payload_bytes = 0) {
  calls::Request request;
  request.set_handle(handle);
  request.set_sequence(sequence);
  request.mutable_capability()->set_volume(volume);
  *request.mutable_operation() = calls::make_operation(code, {}, {std::string(payload_bytes, 'x')});
  rpc.request = calls::encode(request);
  rpc.index_request();
}

}  // namespace perdure::testing
