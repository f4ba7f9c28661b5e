#pragma once

#include <functional>
#include <utility>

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
  Responder(Responder&& other) noexcept : caller_(std::exchange(other.caller_, {})) {}
  Responder& operator=(Responder&&) = delete;
  ~Responder() {
    if (caller_.send) refuse({EAGAIN, "this node does not own that shard"});
  }

  [[nodiscard]] bool is_wanted() const { return caller_.is_there(); }
  [[nodiscard]] bool is_answered() const { return !caller_.send; }

  void reply(remote::Reply reply) { std::exchange(caller_, {}).send(std::move(reply)); }

  void refuse(const Error& error) {
    remote::Reply refusal;
    refusal.set_error(error.code);
    refusal.set_message(error.message);
    reply(std::move(refusal));
  }

 private:
  Caller caller_;
};

}  // namespace perdure::node
