#pragma once

#include <functional>
#include <map>
#include <set>

#include "control/etcd/gateway.h"
#include "health/judge.h"
#include "health/probe_all.h"
#include "health/work.h"
#include "names/subscriber.h"
#include "site/context.h"
#include "site/status/replicated_servers.h"
#include "site/status/shard_health.h"
#include "volumes/replicated/inquiry.h"

namespace perdure::health {

/// Asks every part of a site how it is, and judges the answers. It needs no quorum, etcd or
/// coordinator. It keeps its links between rounds, and sends nothing then.
class Examiner {
 public:
  struct Findings {
    Problems problems;
    std::set<NodeId> drained;
    /// The names of etcd's members in reserve.
    std::set<std::string> in_reserve;
    /// The names of all that answer, in reserve or not.
    std::set<std::string> etcd_up;
    site::ReplicatedServers replicated;
    struct Attendance {
      std::size_t asked = 0;
      std::size_t answered = 0;
    };
    std::map<site::Kind, Attendance> attendance;
    site::ShardHealth shards;
    Backlog backlog;
    /// Stand-ins for the nodes and servers that site.toml lacks.
    std::vector<site::Part> unlisted;
    /// By ID, the processes that a proxy says are stuck. Their nodes cannot tell.
    std::map<std::string, remote::Stuck> held_up;

    /// Marks it as stuck if it is one of those, and is not so already.
    void mark(remote::ProcessInfo& process) const;
  };
  using Done = std::function<void(const Findings&)>;

  /// `self` names the part that this process is, if it is one.
  Examiner(const site::Context& context, site::Site site, std::string self = {});

  /// Starts a round, or joins the one under way. It takes 4 s at most, or twice that when it
  /// learns of a node that site.toml lacks.
  void examine(Done done);

  /// From now on it keeps no link to a server, and asks them on several threads. A first round is
  /// mostly their handshakes.
  void use_threads();

  /// Null if that part has not been asked.
  [[nodiscard]] const Probe* probe_of(const std::string& part) const;

 private:
  void begin_round();
  void ask_stores(bool is_second_look);
  void ask_for_copies();
  void ask_servers();
  /// Says why each replicated server that is silent is so.
  void explain_silences();
  void ask(const std::string& name, site::Kind kind, Result<io::Address> address);
  void ask_on_threads();
  void ask_etcd(const site::Part& member);
  void ask_if_in_reserve(const site::Part& member, std::size_t at);
  /// Where the part is, as far as this machine's folders tell. Port 0 leaves it open.
  [[nodiscard]] Result<io::Address> locate(const site::Part& part) const;
  /// Returns whether the coordinators have named other nodes than before.
  bool adopt_nodes();
  /// A viewer can see only that members run, so it counts them.
  void infer_etcd_quorum();
  [[nodiscard]] Findings conclude();
  void advance();

  const site::Context& context_;
  /// As site.toml has it, and with the nodes that only the coordinators know.
  const site::Site listed_;
  site::Site site_;
  metrics::Query for_coordinators_;
  std::string self_;
  std::set<std::string> registered_;
  std::unique_ptr<names::Subscriber> table_;
  coordinator::NodeAdmin nodes_;
  /// All but the frozen ones.
  std::map<NodeId, io::Address> asked_nodes_;
  std::map<std::string, Probe> probes_;
  std::map<std::string, control::Gateway> members_;
  std::map<std::string, Probe> keepers_;
  std::map<std::string, Probe> reserves_;

  // The rest are of the round under way.

  std::vector<Done> waiting_;
  std::vector<Reading> readings_;
  /// The places in `readings_` that are still to be filled.
  std::set<std::size_t> awaited_;
  std::optional<coordinator::Survey> stores_;
  std::optional<volumes::Survey> copies_survey_;
  std::optional<site::ReplicatedServers> replicated_;
  /// The servers that wait for `ask_on_threads`, and their places in `readings_`.
  std::vector<std::pair<ProbeTarget, std::size_t>> unasked_;
  std::vector<site::Part> unlisted_servers_;
  /// The places of the members of etcd whose keepers have yet to answer.
  std::set<std::size_t> awaited_keepers_;
  bool has_adopted_ = false;
  bool has_asked_servers_ = false;
  /// Whether the table had a word on each of them.
  bool knew_names_ = false;
  Hold names_deadline_;
  Hold etcd_deadline_;
  Hold second_look_;
  std::unique_ptr<io::Worker> threads_;
  Lifetime lifetime_;
};

/// One round, for a command.
Examiner::Findings examine(const site::Context& context);

/// What a server says that it waits for. Empty if it is ready, or does not answer.
std::string ask_why_waiting(const site::Context& context, const site::Part& server,
                            const io::Address& address);

}  // namespace perdure::health
