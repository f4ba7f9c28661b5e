#pragma once

#include <initializer_list>
#include <memory>

#include "calls/blocking_client.h"
#include "cli/command.h"

namespace perdure::cli {

/// The root of one server, for the length of one command.
class Connection {
 public:
  using Numbers = std::initializer_list<std::int64_t>;
  using Strings = std::initializer_list<std::string_view>;

  /// `peers` are the servers that the command line leaves open, in order.
  Connection(const site::Context& context, std::vector<std::string> peers);

  Result<> attach(const std::string& server, site::Kind kind);
  [[nodiscard]] const std::vector<std::string>& peers() const { return peers_; }
  [[nodiscard]] HandleId root() const { return root_; }
  [[nodiscard]] HandleId another_root() { return calls_.duplicate(root_); }

  Result<calls::Outcome> call(HandleId handle, std::uint32_t code, Numbers numbers = {},
                              Strings strings = {});
  /// Sends a read that may wait, and gives it up after `patience`, which is no failure.
  Result<> wait_for(HandleId handle, calls::Operation read, Duration patience);
  /// For an operation on the root that opens a handle.
  Result<HandleId> open(std::uint32_t code, Numbers numbers, Strings strings);
  // As in calls::BlockingClient, for many calls at once.
  using Calls = std::vector<calls::BlockingClient::Call>;
  Result<std::vector<calls::Outcome>> outcomes_of(Calls calls);
  Result<HandleId> take_opened(const calls::Outcome& outcome) {
    return calls_.take_opened(root_, outcome);
  }

 private:
  const site::Context& context_;
  std::string server_;
  std::string awaited_;
  std::unique_ptr<calls::Client> client_;
  calls::BlockingClient calls_;
  HandleId root_;
  std::vector<std::string> peers_;
};

/// Adds a command with the site options and --server, which runs `action` on that server. With no
/// --server, `means_all` may ask for every server of the kind as the connection's peers.
CLI::App& add_client_command(CLI::App& group, site::Kind kind, const Help& help,
                             std::function<Result<>(Connection&)> action,
                             std::function<bool()> means_all = {});

}  // namespace perdure::cli
