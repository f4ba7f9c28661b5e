#pragma once

#include <functional>

namespace perdure::testing {

/// Steers the system calls that SQLite makes in a test program that links this. Syncs are counted
/// and not made, unless a test that cuts the power takes them over.
struct FakeDisk {
  int syncs = 0;
  bool syncs_fail = false;
  bool full = false;
  /// Takes the place of each sync, on any thread.
  std::function<int(int fd)> sync;
};

FakeDisk& fake_disk();

}  // namespace perdure::testing
