#pragma once

#include <functional>
#include <list>
#include <string>
#include <vector>

#include "names/names.pb.h"
#include "remote/client.h"
#include "site/context.h"

namespace perdure::cli {

/// Makes a names part's /metrics/targets. It asks the nodes for the published ports each time.
class TargetList {
 public:
  explicit TargetList(const site::Context& context) : context_(context) {}

  /// `servers` is the table of names, and `done` gets the JSON.
  void make(std::vector<names::Entry> servers, std::function<void(std::string)> done);

 private:
  const site::Context& context_;
  /// One for each list that is being made, since site.toml may have gained nodes.
  std::list<remote::Client> clients_;
  Lifetime lifetime_;
};

}  // namespace perdure::cli
