#pragma once

#include <string>

#include "search.h"

namespace planner {

struct Settings {
  Effort effort;
  bool unrounded = false;

  std::string queue_server = "queue-0";
  std::string queue = "jobs";
  std::string ledger_server = "ledger-0";
  std::string customer = "customer";
  std::string carrier = "carrier";
  bool until_empty = false;
};

/// Plans the jobs in a queue, each of which is the path of a .vrp file, and pays for them.
///
/// It throws if a plan cannot be saved or paid for. That job then returns to the queue.
void work(const Settings& settings);

}  // namespace planner
