#pragma once

#include <deque>

#include "coordinator/placement.h"
#include "hosting/facilities.h"
#include "remote/client.h"
#include "tests/base/scratch_folder.h"
#include "tests/call_sim/fake_kernel.h"
#include "tests/call_sim/services.h"
#include "tests/control/memory_store.h"
#include "tests/joined_sim/fleet_kernels.h"
#include "tests/joined_sim/host_files.h"
#include "tests/joined_sim/server_host.h"

/// A whole site under one seed: production nodes with their stores, processes and copies,
/// replicated servers on SQLite, the name service and the coordinator. Only the kernel with its
/// program, and etcd, are models. It is set up and asked through the services that commands use.
namespace perdure::joined_sim {

using call_sim::Record;

struct Shape {
  /// Each is in a rack of its own.
  std::size_t nodes = 5;
  std::uint64_t shards = 0;
  /// A name begins with its kind, as in "ledger-0".
  std::vector<std::string> servers;
  /// One for each process.
  std::vector<std::optional<call_sim::Routine>> routines;
  sim::Latency network_latency{100us, 1ms};
  sim::Latency job_latency{100us, 1ms};
  std::uint64_t disk_bytes = 1ULL << 40;
  std::uint64_t log_file_bytes = 0;
  hosting::Limits limits;
  coordinator::Patience patience;
};

class Site;

/// A machine for one node. Its store is on the machine's disk, and all else is in its folder.
class Host {
 public:
  /// What is synced.
  struct Backup {
    sim::Disk::Image store;
    Folder::Image folder;
  };

  Host(Site& site, std::size_t number, const Path& folder);

  void start();
  /// Unlike the machine's own two, it lets the dying node write nothing more.
  void crash(bool power_cut);
  void set_job_latency(sim::Latency latency);
  [[nodiscard]] Backup back_up() const;
  /// It cuts the power first.
  void restore(const Backup& backup);

  // These need it to run.

  [[nodiscard]] ServerHost& servers() const;
  [[nodiscard]] call_sim::FakeKernels& kernels_of(std::size_t process) const;
  [[nodiscard]] bool is_refilled() const;

  mutable sim::Machine machine;
  Folder folder;

 private:
  class Program;

  Site& site_;
  std::size_t number_;
  sim::Latency job_latency_;
  Program* program_ = nullptr;
};

class Site {
 public:
  /// Of simulated time, for anything that is awaited while there is no fault.
  static constexpr Duration deadline = 30s;

  Site(std::uint64_t seed, Shape chosen);
  ~Site();

  /// Starts every part, and creates the servers and the processes.
  [[nodiscard]] bool found();
  /// Starts each part that is stopped, with these odds.
  void start_stopped(std::uint64_t percent);
  void run_for(Duration duration) { world.clock.run_for(duration); }

  // These run the site until it answers, and give nothing after the deadline.

  std::optional<remote::Reply> ask(const std::string& name, remote::Request request);
  std::optional<remote::Reply> ask(std::size_t process, remote::Request request) {
    return ask(processes[process].process_name(), std::move(request));
  }
  /// Also uploads the one executable, if the node lacks it.
  std::optional<remote::Reply> ask_with_program(const std::string& name,
                                                const remote::Request& request);
  std::optional<volumes::VolumeStatus> describe(std::size_t server);
  /// That of the life that runs now. It lasts until the site runs again.
  const call_sim::Program* program_of(std::size_t process);

  static void add_executable(outside::Spec& spec);
  [[nodiscard]] std::map<NodeId, io::Address> addresses() const;
  /// It waits for an owner for ever.
  [[nodiscard]] std::unique_ptr<remote::Client> make_client(sim::Machine& machine) const;

  const Shape shape;
  sim::World world;
  Record record;
  std::deque<call_sim::ProcessModel> processes;
  /// For the processes of any other name.
  FleetKernels fleet_kernels{record};
  std::deque<Host> hosts;
  std::deque<call_sim::NamesHost> names;
  sim::Machine coordinator{world, "coordinator"};

 private:
  [[nodiscard]] std::vector<coordinator::NodePlace> places() const;
  std::optional<volumes::Reply> ask_volume(std::size_t server, volumes::Request::Kind kind);
  [[nodiscard]] bool spawn(std::size_t process);

  testing::ScratchFolder scratch_;
  Hold random_bytes_;
  testing::ControlData control_;
  sim::Machine console_{world, "console"};
};

}  // namespace perdure::joined_sim
