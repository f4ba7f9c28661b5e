#pragma once

#include <functional>
#include <set>

#include "net/key_file.h"
#include "site/status/roll_call.h"

namespace perdure::site {

/// Takes a site's key through the steps of a rotation. Each step checks the parts, writes this
/// machine's key file, and then has every part do the same with its own. The operator takes a new
/// key to the other machines. Parts that are one step apart understand each other, so a step that
/// is cut short does no harm, and is just repeated.
class Rotation {
 public:
  struct Options {
    /// Machines, racks and parts that a step may lock out.
    std::set<std::string> without;
    std::function<void(const std::string&)> on_progress;
  };

  struct Outcome {
    net::KeyIds keys;
    /// The running parts that hold them.
    std::size_t parts = 0;
    /// One line for each machine that may lack them.
    std::vector<std::string> left_behind;
  };

  Rotation(const Context& context, Options options)
      : context_(context), options_(std::move(options)) {}

  /// Each does nothing but catch up the parts, if this machine's file has had that step.
  Result<Outcome> add();
  Result<Outcome> undo_add();
  Result<Outcome> use();
  Result<Outcome> retire();

 private:
  using Test = std::function<bool(const net::KeyIds&)>;

  Result<Outcome> step_to(const net::KeySet& wanted, net::Course course, const Test& is_ready);
  void survey();
  [[nodiscard]] Result<> check_none_is_ahead(const net::KeyIds& wanted, net::Course course) const;
  [[nodiscard]] Result<> check_none_is_unlisted() const;
  [[nodiscard]] bool is_left_out(const Part& part) const;
  /// By machine: why its parts, or those that start there later, may fail `test`.
  [[nodiscard]] std::vector<std::string> failing(const Test& test, bool heeds_without) const;
  void spread(const net::KeyIds& wanted, net::Course course);
  /// False if it is not back, so that no other member may follow.
  bool restart_etcd(Attendee& member, const PartRequest& request, const net::KeyIds& wanted);

  const Context& context_;
  Options options_;
  std::vector<Attendee> attendees_;
};

}  // namespace perdure::site
