#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "control/store.h"
#include "io/network.h"
#include "net/key_ring.h"
#include "net/loop.h"

namespace perdure::control {

/// HTTPS requests to etcd's JSON gateway, on a few connections that are kept open. A member that
/// fails is left for the next. No request is sent twice.
class Gateway {
 public:
  Gateway(net::Loop& loop, net::KeyRing keys, std::vector<io::Address> members);
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway();

  /// A POST, or without a body a GET. `done` gets the reply, unless the Gateway is destroyed first.
  void request(std::string path, std::string body, Done<std::string> done);
  /// Later requests go to the next member, as after a failure.
  void leave_member();

 private:
  class Pool;

  net::Loop& loop_;
  net::KeyRing keys_;
  /// How many requests there have been, which numbers them.
  std::uint64_t asked_ = 0;
  std::map<std::uint64_t, Done<std::string>> awaited_;
  std::unique_ptr<Pool> pool_;
  Lifetime lifetime_;
};

}  // namespace perdure::control
