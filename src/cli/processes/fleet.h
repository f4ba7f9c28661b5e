#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cli/output.h"
#include "remote/client.h"
#include "site/context.h"

namespace perdure::cli {

/// A site's processes, as a command sees them: blocking calls that ride out failovers.
class Fleet {
 public:
  explicit Fleet(site::Context context);

  [[nodiscard]] net::Loop& loop() const { return *context_.loop; }
  [[nodiscard]] remote::Client& client() { return client_; }
  [[nodiscard]] const site::Site& site() const { return context_.site; }
  [[nodiscard]] std::uint64_t shard_count() const { return client_.shard_count(); }
  [[nodiscard]] const site::Context& context() const { return context_; }

  [[nodiscard]] std::unexpected<Error> not_running() const;

  /// From now on, waits out an outage of any length, unless a personal site has stopped.
  void be_patient() { is_patient_ = true; }

  /// For a wait that may rightly be endless: says so whenever that process is held up by the site.
  [[nodiscard]] Hold watch(const std::string& name);

  Result<remote::Reply> ask(remote::Request request);
  /// Many at once, with the replies in the requests' order.
  std::vector<Result<remote::Reply>> ask_all(std::vector<remote::Request> requests);
  /// The same, but each request is made only when its turn has come, and may then be left out.
  void ask_in_turn(std::size_t count,
                   const std::function<std::optional<remote::Request>(std::size_t)>& make,
                   const std::function<void(std::size_t, Result<remote::Reply>)>& take,
                   std::size_t in_flight_max = 1024);
  /// One round of the nodes, sorted by name. Shards may be missing.
  remote::Census survey(const std::string& pattern, bool with_removed = false);
  remote::Census survey(const remote::Request::Survey& survey);
  remote::NodeReplies ask_every_node(const std::function<remote::Request(NodeId)>& request_for);
  /// A survey that waits until no shard is missing.
  Result<std::vector<remote::ProcessInfo>> list(const std::string& pattern,
                                                bool with_removed = false);
  /// The names that shell patterns stand for. A pattern that matches none is an error.
  Result<std::vector<std::string>> expand(const std::vector<std::string>& patterns,
                                          bool with_removed = false);

 private:
  Result<> keep_waiting(const remote::Census& census, Duration waited);
  void look_at(const std::string& name, const std::shared_ptr<Hold>& timer);
  /// Prints it, unless it was the last thing said.
  void say(const std::string& text);

  site::Context context_;
  remote::Client client_;
  Hold following_;
  Progress progress_;
  bool is_patient_ = false;
  std::string said_;
};

/// A request about the process of this name.
[[nodiscard]] remote::Request request_for(const std::string& name);

}  // namespace perdure::cli
