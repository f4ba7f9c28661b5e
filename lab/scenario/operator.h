#pragma once

#include <map>

#include "lab/record/run.h"
#include "lab/rig/rig.h"
#include "lab/scenario/console.h"

namespace perdure::lab {

/// Runs a site on a rig's machines as a person would, with the perdure command on each.
/// Every part's log goes to logs/ in the run's folder, where no fault reaches it.
class Operator {
 public:
  /// Commands that stand ready on their machines.
  using Launch = std::vector<std::shared_ptr<Job>>;

  Operator(Rig& rig, const Layout& layout, const Console& console, const Plan& plan);

  [[nodiscard]] Parts replicated_among(const Parts& parts) const;
  /// Those that have a process of their own, on the machine that lists them.
  [[nodiscard]] Parts without_replicated(const Parts& parts) const;
  /// The replicated servers that run on these machines now, each with the name of its machine.
  [[nodiscard]] std::map<std::string, std::string> hosted_on(const Victims& machines) const;
  /// The servers, of either kind, that this process runs.
  [[nodiscard]] Parts servers_in(const ProcessNames& process) const;

  /// `trace_sockets` has one for each machine.
  Result<> write_site_file(const std::vector<Path>& trace_sockets, bool is_apart = false) const;
  Result<> switch_on(const Victims& machines);
  /// Starts the parts, and waits until they listen.
  Result<> start(const Parts& parts);
  /// Starts these parts but for nodes and coordinators, and waits until the pinned servers have
  /// opened their data. Without nodes they cannot register. A coordinator would move servers while
  /// their data is read, so that two hosts saved one, or none did.
  Result<> recover_servers(const Parts& parts);
  /// Starts the parts, and waits until they serve.
  Result<> bring_up(const Parts& parts);
  /// The same, left for the caller to start. It also rebinds the pinned servers whose disk was
  /// replaced. The nodes would start the replicated ones among `late`, so it stops those.
  Result<Launch> prepare_launch(const Parts& parts, const Parts& late = {});
  /// When that last stopped this server, or 0, which excuses nothing, if it has not.
  [[nodiscard]] Time held_back_at(const std::string& server) const;
  /// Each pinned server is to start at the address that the next one on its machine has now.
  Result<Launch> prepare_swap(const Parts& servers);
  /// Stops the machine's parts in good order.
  Result<> stop(int machine);
  /// A replicated server is started again by its node. Gives the other replicated servers that
  /// shared a process with one of `parts`, and so died too, each with the name of its machine.
  /// It adds to `deaths`, which are as in Run.
  Result<std::map<std::string, std::string>> crash(const Parts& parts,
                                                   std::vector<ServerSpan>& deaths);
  /// Stops the replicated servers among `parts` in good order, until they are launched.
  Result<> stop_replicated(const Parts& parts);
  /// Saves the data of these stopped replicated servers, and rebinds each to its best copy.
  Result<> rebind(const Parts& servers);
  /// Starts, on fresh ports, those of the parts' databases that are not running.
  Result<Launch> prepare_databases(const Parts& parts);
  Result<> kill_databases(const Parts& parts);
  /// The machine, which is off, has another disk now.
  void note_replaced_disk(int machine);

  /// Copies the folders of the machine's pinned servers, from the disk at `disk`.
  Result<> save_servers(int machine, const Path& disk);
  /// The same for the replicated servers that were stopped on these machines.
  Result<> save_replicated(const Victims& machines);

  /// Call once the site runs without its understudies. Does the share of `parts` in making
  /// etcd-0 and coordinator-0 lead, and starts the understudies among them.
  Result<> gather_leaders(const Parts& parts);
  /// Fails if they are among `parts`, and do not lead.
  [[nodiscard]] Result<> check_leaders(const Parts& parts) const;

  [[nodiscard]] UsageSample sample_usage(const Parts& parts) const;
  [[nodiscard]] std::vector<ArrivalSample> sample_arrivals(const Victims& machines) const;
  /// Nothing, unless all the machine's parts are running.
  [[nodiscard]] std::optional<FootprintSample> sample_footprint(int machine, Time due) const;
  /// Those whose process has ended. Their machines must be on.
  [[nodiscard]] Parts dead_parts(const Parts& parts) const;

 private:
  struct Child {
    int machine = 0;
    int pid = 0;
  };

  /// The replicated servers that the nodes of these machines run now.
  [[nodiscard]] std::multimap<std::string, Child> children_on(const Victims& machines) const;
  [[nodiscard]] std::vector<int> pids_of(const Parts& parts) const;
  /// Then come the servers that the nodes among them run.
  [[nodiscard]] std::vector<FamilyUsage> usage_with_children(const Parts& parts) const;
  [[nodiscard]] Command command_for(const std::string& verb, int machine, const Parts& parts) const;
  [[nodiscard]] Path log_of(const std::string& name) const;
  [[nodiscard]] Path folder_of(const std::string& part) const;
  // As the part last published them, or 0.
  [[nodiscard]] std::string address_of(const std::string& part) const;
  [[nodiscard]] std::string port_of(const std::string& part) const;
  [[nodiscard]] int pid_of(const std::string& part) const;
  Result<std::shared_ptr<Job>> prepare(int machine, const Command& command);
  /// It is touched once the server is held back.
  [[nodiscard]] Path stop_mark_of(const std::string& server) const;
  Result<Launch> prepare_up(const Parts& parts, bool wait, const Parts& late = {});

  Rig& rig_;
  const Layout& layout_;
  const Console& console_;
  const Plan& plan_;
  const Parts replicated_;
  std::map<std::string, int> machine_of_;
  /// Servers whose disk was replaced, each with its latest rebind, if any.
  std::map<std::string, std::shared_ptr<Job>> unbound_;
  /// Replicated servers that are late, each with the command that stops it.
  std::map<std::string, std::shared_ptr<Job>> held_back_;
};

}  // namespace perdure::lab
