#pragma once

namespace perdure::testing {

/// Steers the system calls that SQLite makes in a test program that links this. Syncs are counted
/// and not made, since no test here cuts the power.
struct FakeDisk {
  int syncs = 0;
  bool syncs_fail = false;
  bool full = false;
};

FakeDisk& fake_disk();

}  // namespace perdure::testing
