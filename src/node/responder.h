#pragma once

#include <functional>
#include <utility>

#include "base/lifetime.h"
#include "base/result.h"
#include "remote/remote.pb.h"

namespace perdure::node {

/// The duty to answer one request. If it is dropped, as happens when its shard is lost, the caller
/// is told to ask again.
class Responder {
 public:
  struct Caller {
    std::function<void(remote::Reply)> send;
    std::function<bool()> is_there;
  };

  explicit Responder(Caller caller) : caller_(std::move(caller)) {}
  Responder(Responder&& other) noexcept
      : caller_(std::exchange(other.caller_, {})), has_started_(other.has_started_) {}
  Responder& operator=(Responder&&) = delete;
  ~Responder() {
    if (caller_.send) refuse({EAGAIN, "this node does not own that shard"});
  }

  [[nodiscard]] bool is_wanted() const { return caller_.is_there(); }
  [[nodiscard]] bool is_answered() const { return !caller_.send; }

  /// The request has made a process, which may outlast a refusal.
  void note_start() { has_started_ = true; }

  /// Its reply leaves once `gate` runs the task that it is given.
  void hold_reply(std::function<void(Task)> gate) {
    caller_.send = [gate = std::move(gate), send = std::move(caller_.send)](remote::Reply reply) {
      if (reply.error() != 0) return send(std::move(reply));
      gate([send, reply = std::move(reply)] { send(reply); });
    };
  }

  void reply(remote::Reply reply) { std::exchange(caller_, {}).send(std::move(reply)); }

  void refuse(const Error& error) {
    remote::Reply refusal;
    refusal.set_error(error.code);
    refusal.set_message(error.message);
    refusal.set_has_started_nothing(!has_started_);
    reply(std::move(refusal));
  }

 private:
  Caller caller_;
  bool has_started_ = false;
};

}  // namespace perdure::node
