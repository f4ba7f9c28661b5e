// Files that people write.

#include <sys/mman.h>

#include <algorithm>
#include <cmath>

#include "examples/planner/instance.h"
#include "examples/planner/vrp_file.h"
#include "lab/plan/parse.h"
#include "site/config/site_file.h"
#include "tests/fuzz/target.h"

namespace perdure::fuzz {
namespace {

bool read_site(std::string_view input) {
  // toml++ 3.3 asks whether some other characters are blanks in a branch marked as unreachable.
  const std::string_view text = input.substr(input.starts_with("\xEF\xBB\xBF") ? 3 : 0);
  if (std::ranges::any_of(text, [](unsigned char c) { return c >= 0x80; })) return false;
  const Path file = "/sites/site.toml";
  const auto site = site::parse_site(input, file);
  if (!site) return false;
  const std::string written = site::format_site(*site);
  const auto again = site::parse_site(written, file);
  INVARIANT(again && site::format_site(*again) == written);
  return true;
}

Seeds site_seeds() {
  return {R"(version = 1
key = "key"
audit = false
personal = false
shards = 32
[[machine]]
name = "machine-0"
rack = "rack-0"
host = "127.0.0.1"
port = 11000
dir = "."
trace_socket = "trace"
parts = ["node-0", "names-0", "etcd-0", "coordinator-0", "storage-0", "ledger-0"]
[[machine]]
name = "machine-1"
rack = "rack-1"
host = "127.0.0.2"
port = 11000
dir = "other"
parts = ["node-1", "node-2", "queue-0"]
[roots]
storage-0 = "/exports"
)"};
}

const Registration site_file("site_file", {read_site, site_seeds, 5000});

bool read_workload(std::string_view input) {
  const auto workload = lab::parse_workload(input, "fuzz");
  return workload && lab::choose_plan(*workload, "tiny", "storm", std::nullopt);
}

Seeds workload_seeds() { return {read_file(SOURCE_ROOT "/workloads/fenwick.toml").value()}; }

const Registration workload("workload", {read_workload, workload_seeds, 1000});

bool read_vrp(std::string_view input) {
  const Fd file(::memfd_create("fuzz", MFD_CLOEXEC));
  INVARIANT(write_all(file.get(), input).has_value());
  try {
    const auto instance =
        planner::read_instance(fmt::format("/proc/self/fd/{}", file.get()), false);
    INVARIANT(instance.depot >= 0 && instance.depot < instance.size());
    for (planner::Node place = 0; place < instance.size(); ++place) {
      const double distance = instance.distance(instance.depot, place);
      INVARIANT(std::isfinite(distance) && distance >= 0);
    }
    return true;
  } catch (const planner::Rejection&) {
    return false;
  }
}

Seeds vrp_seeds() {
  const std::string head = "NAME : a\nTYPE : CVRP\nDIMENSION : 3\nCAPACITY : 10\nVEHICLES : 2\n";
  const std::string tail = "DEMAND_SECTION\n1 0\n2 4\n3 5.5\nDEPOT_SECTION\n1\n-1\nEOF\n";
  return {head + "EDGE_WEIGHT_TYPE : EUC_2D\nDISTANCE : 900\nSERVICE_TIME : 1\n" +
              "NODE_COORD_SECTION\n1 0 0\n2 3 4\n3 -1e2 7\n" + tail,
          head + "EDGE_WEIGHT_TYPE : EXPLICIT\nEDGE_WEIGHT_FORMAT : LOWER_ROW\n" +
              "EDGE_WEIGHT_SECTION\n5\n6 7\n" + tail};
}

const Registration vrp("vrp", {read_vrp, vrp_seeds, 5000});

}  // namespace
}  // namespace perdure::fuzz
