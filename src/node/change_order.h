#pragma once

#include <cstdint>
#include <string>
#include <unordered_map>

#include "base/id.h"
#include "remote/remote.pb.h"

namespace perdure::node {

/// Numbers the requests that change a shard's processes, for the length of one ballot. Once one
/// has been taken up, every request for that name that was sent before it is void. So a copy that
/// was held up cannot overtake its own repeat, or a later command. A caller that is still there
/// asks again.
class ChangeOrder {
 public:
  /// Past this many, it forgets them all, which voids every request that is on its way.
  static constexpr std::size_t names_max = 4096;

  explicit ChangeOrder(Ballot ballot) { view_.set_ballot(ballot.value()); }

  [[nodiscard]] const remote::View& view() const { return view_; }

  /// Call it before each step of the request. False if the request is void.
  [[nodiscard]] bool admit(remote::Request& request) {
    const auto latest = latest_.find(request.name());
    const std::uint64_t changed_at = latest == latest_.end() ? forgotten_at_ : latest->second;
    if (request.view().ballot() != view_.ballot() || request.view().changes() < changed_at) {
      return false;
    }
    // Its nonce shows a repeat, and a stream of signals must not starve a slower command.
    if (request.has_signal()) return true;
    if (latest_.size() == names_max) {
      latest_.clear();
      forgotten_at_ = view_.changes();
    }
    view_.set_changes(view_.changes() + 1);
    latest_[request.name()] = view_.changes();
    *request.mutable_view() = view_;
    return true;
  }

 private:
  remote::View view_;
  std::unordered_map<std::string, std::uint64_t> latest_;
  std::uint64_t forgotten_at_ = 0;
};

}  // namespace perdure::node
