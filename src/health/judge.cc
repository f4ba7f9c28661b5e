#include "health/judge.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "coordinator/symptoms.h"
#include "site/status/shard_health.h"

namespace perdure::health {
namespace {

using metrics::Page;
using site::Kind;
using Causes = std::vector<Problem::Cause>;

/// A problem that a part sees in itself.
struct Symptom {
  std::string_view kind;
  bool is_urgent;
  /// How many of `noun` have it there.
  double (*count)(const Page&);
  std::string_view noun;
  std::string_view state;
  /// The gauge whose note, if it has one, says why.
  std::string_view gauge;
  std::string_view advice;
};

double parked(const Page& page) { return page.value("perdure_processes", "parked"); }

double crash_looping(const Page& page) { return page.value("perdure_processes_crash_looping"); }

constexpr double disk_free_share_min = 0.1;
constexpr double descriptor_share_max = 0.8;
constexpr std::size_t racks_named_max = 2;

constexpr std::array symptoms{
    Symptom{"disk-failing", true,
            [](const Page& page) { return page.value("perdure_disk_failing"); }, "disk",
            "full or failing", "perdure_disk_failing", "Make room, or replace the disk."},
    Symptom{"data-lost", true,
            [](const Page& page) -> double { return page.value("perdure_blobs_lost") > 0; }, "node",
            "with damaged data that no replica can supply", "",
            "A journal or checkpoint has no sound copy, and fails by name when it is read."},
    Symptom{"shard-unreadable", true,
            [](const Page& page) { return page.value("perdure_shards_unreadable"); }, "shard",
            "with a log that cannot be read", "", "Its processes wait. `perdure events` says why."},
    Symptom{"server-waiting", true,
            [](const Page& page) -> double {
              return page.has("perdure_server_ready") && page.value("perdure_server_ready") == 0;
            },
            "server", "not ready", "perdure_server_ready", "Calls to it wait. Its log says more."},
    Symptom{"server-hung", true, [](const Page& page) { return page.value("perdure_server_hung"); },
            "server", "hung", "perdure_server_hung",
            "Calls to it wait. Look at its disk, or at the locks and standbys of its database."},
    Symptom{"server-held", true,
            [](const Page& page) { return page.value("perdure_server_unlogged"); }, "server",
            "holding replies back", "perdure_server_unlogged",
            "Calls to it wait. Start its shard's nodes, or mend the network between them."},
    Symptom{"database-down", true,
            [](const Page& page) { return page.value("perdure_proxy_database_down"); }, "database",
            "out of a proxy's reach", "perdure_proxy_database_down",
            "Queries wait. Start PostgreSQL, or give the proxy its new URL."},
    Symptom{"crash-loop", true, crash_looping, "process", "in a crash loop", "",
            "`perdure ps --stuck` names them, and `perdure logs --tail 20 NAME` may say why."},
    Symptom{"workers-dead", true,
            [](const Page& page) { return page.value("perdure_fleet_members_dead"); }, "process",
            "dead in a fleet", "perdure_fleet_members_dead",
            "`perdure fleet status` says why. Restart them, or apply a mended file."},
    Symptom{"parked", true, parked, "process", "parked", "", "`perdure ps --stuck` says why."},
    Symptom{"failovers", true,
            [](const Page& page) { return page.value("perdure_shards_unsteady"); }, "shard",
            "failing over again and again", "", "See `perdure events --kind failover`."},
    Symptom{"stuck", false,
            [](const Page& page) {
              return page.value("perdure_processes_stuck") - parked(page) - crash_looping(page);
            },
            "process", "stuck", "", "`perdure ps --stuck` says why."},
    Symptom{"set-aside", false,
            [](const Page& page) { return page.value("perdure_queue_messages_set_aside"); }, "job",
            "set aside", "", "`perdure queue list --server NAME` says why."},
    Symptom{"rollout-failed", false,
            [](const Page& page) { return page.value("perdure_rollouts_failed"); }, "rollout",
            "stopped by a failure", "perdure_rollouts_failed",
            "`perdure fleet status` says why. Undo it, or apply a mended file."},
    Symptom{"checkpoints-late", false,
            [](const Page& page) { return page.value("perdure_checkpoints_overdue"); }, "process",
            "late with checkpoints", "perdure_checkpoints_overdue",
            "A resume would take longer. Look at the load on the nodes' disks and cores."},
    Symptom{
        "log-write-dropped", false,
        [](const Page& page) { return page.value("perdure_log_write_dropped"); }, "node",
        "whose old log ended in a torn or damaged write", "perdure_log_write_dropped",
        "If it was not torn by the crash, and no other node has it, confirmed work may be lost. "
        "Check the latest results. Restarting the node clears this."},
    Symptom{
        "database-open", false,
        [](const Page& page) { return page.value("perdure_server_database_open"); }, "server",
        "whose database asks for no password", "",
        "Programs may reach it at another address. Give it a password, and restart the server."},
    Symptom{"database-unchecked", false,
            [](const Page& page) { return page.value("perdure_server_database_unchecked"); },
            "server", "whose PostgreSQL has data_checksums off", "",
            "Some damage to its files would go unnoticed. Turn them on with `pg_checksums`."},
    Symptom{"restart-needed", false,
            [](const Page& page) { return page.value("perdure_site_file_unapplied"); }, "part",
            "not running as site.toml says", "perdure_site_file_unapplied",
            "Restart each, or undo the edit."},
    Symptom{"overloaded", false, [](const Page& page) { return page.value("perdure_overloaded"); },
            "node", "overloaded", "perdure_overloaded",
            "Calls go first, and checkpoints are taken less often. Add machines or faster disks."},
    Symptom{"memory-full", false,
            [](const Page& page) { return page.value("perdure_memory_waiting"); }, "process",
            "waiting for memory", "", "End or pause others, or add machines."},
    Symptom{"memory-short", false,
            [](const Page& page) { return page.value("perdure_memory_reserve_used"); }, "node",
            "without the memory to take on a lost rack's processes", "",
            "Bring back any machines that are down, or add some."},
    Symptom{"disk-filling", false,
            [](const Page& page) -> double {
              return page.value("perdure_disk_free_bytes") <
                     disk_free_share_min * page.value("perdure_disk_size_bytes");
            },
            "part", "on a disk that is over 90% full", "", "Make room."},
    Symptom{"output-filling", false,
            [](const Page& page) { return page.value("perdure_processes_output_filling"); },
            "process", "past 90% of the limit on output and journals",
            "perdure_processes_output_filling",
            "Writes fail at the limit. `perdure retain` can drop the oldest, or raise it."},
    Symptom{"descriptors-short", false,
            [](const Page& page) -> double {
              return page.value("process_open_fds") >
                     descriptor_share_max * page.value("process_max_fds");
            },
            "part", "near the limit on open files", "", "Raise LimitNOFILE."},
};

class Judge {
 public:
  Judge(const site::Site& site, const coordinator::Survey& stores,
        const std::vector<Reading>& readings)
      : site_(site), stores_(stores), readings_(readings) {}

  Problems judge(bool knew_names) && {
    if (stores_.answered.empty()) {
      add("site-down", true, "No node answers", silent(is_kind(Kind::node)),
          "`perdure up` starts the site.");
      return std::move(problems_);
    }
    judge_shards();
    judge_quarantine();
    judge_silent_parts();
    if (!knew_names) judge_missing_table();
    for (const Symptom& symptom : symptoms) judge(symptom);
    judge_etcd();
    judge_coordinators();
    std::ranges::stable_partition(problems_, &Problem::is_urgent);
    return std::move(problems_);
  }

 private:
  using Test = std::function<bool(const Reading&)>;

  static Test is_kind(Kind kind) {
    return [kind](const Reading& reading) { return reading.kind == kind; };
  }

  void add(std::string_view kind, bool is_urgent, std::string headline, Causes causes,
           std::string_view advice) {
    if (causes.empty()) return;
    problems_.push_back({kind, is_urgent, std::move(headline), std::move(causes), advice});
  }

  [[nodiscard]] Causes silent(const Test& test) const {
    Causes causes;
    for (const Reading& one : readings_) {
      if (!one.page && test(one)) causes.push_back({one.part, one.page.error().message});
    }
    return causes;
  }

  /// Any replicas that it still has are a problem of their own.
  [[nodiscard]] bool is_retired(const std::string& node) const {
    return std::ranges::any_of(readings_, [&](const Reading& one) {
      return one.page && one.page->value("perdure_node_retired", node) != 0;
    });
  }

  void judge_shards() {
    const site::ShardHealth shards = site::judge_shards(stores_, site_);
    const std::size_t unowned = shards.count - shards.owned;
    const site::ShardHealth::Volumes& volumes = shards.volumes;
    // The volume shards share their nodes, so they are named only when they alone are affected.
    const auto count_of = [](std::size_t of_processes, std::size_t of_volumes) {
      return of_processes > 0 ? counted(of_processes, "shard")
                              : counted(of_volumes, "volume shard");
    };
    if (shards.recorded_count != shards.count) {
      add("shard-count", true, "site.toml has the wrong count of shards", {{"", shards.trouble}},
          "Put it back.");
    } else if (!shards.hot_copies.empty()) {
      add("no-quorum", true, "Too many nodes run on hot copies", {{"", shards.hot_copies}},
          "If the whole site was down when they were made, `perdure shard vouch` loses nothing.");
    } else if (shards.without_quorum + volumes.without_quorum > 0) {
      add("no-quorum", true,
          count_of(shards.without_quorum, volumes.without_quorum) + " with no quorum",
          {{"", shards.trouble}},
          "Start the missing nodes or, if their disks are lost for good, see "
          "`perdure shard accept-loss`.");
    } else if (unowned > 0) {
      add("recovering", true, "Recovering " + counted(unowned, "shard"), {{"", shards.trouble}},
          "Their processes run again once they have an owner.");
    } else if (volumes.owned < volumes.count) {
      add("recovering", true, "Recovering " + count_of(0, volumes.count - volumes.owned),
          {{"", shards.trouble}}, "Their servers answer again once they have an owner.");
    }
    if (shards.degraded + volumes.degraded > 0) {
      add("replicas-away", false,
          count_of(shards.degraded, volumes.degraded) + " short of a replica",
          {{"", shards.repair}}, "Another loss could stop them.");
    }
    Causes behind;
    for (const auto& [node, count] : shards.behind) {
      behind.push_back({fmt::format("node-{}", node.value()), counted(count, "replica")});
    }
    const std::string headline = counted(behind.size(), "node") + " catching up";
    add("replicas-behind", false, headline, std::move(behind),
        "Stop no other node until that is done.");
  }

  void judge_quarantine() {
    const Duration length = coordinator::quarantine_spans * site_.patience.quarantine;
    Causes causes;
    for (const auto& [node, ailment] : stores_.exclusions.quarantined) {
      causes.push_back({fmt::format("node-{}", node.value()),
                        fmt::format("{}; this ends after {} s without a relapse",
                                    coordinator::describe(ailment), length / 1s)});
    }
    const std::string headline = counted(causes.size(), "node") + " in quarantine";
    add("node-quarantined", false, headline, std::move(causes),
        "Other nodes do its work. Mend its machine, and `perdure undrain` ends this at once.");
  }

  /// ", with all of rack-2", if these are all the nodes of a rack that has several.
  [[nodiscard]] std::string name_lost_racks(const Causes& down) const {
    std::set<std::string_view> names;
    for (const Problem::Cause& cause : down) names.insert(cause.part);
    std::map<std::string_view, std::size_t> lost;
    std::set<std::string_view> standing;
    for (const Reading& one : readings_) {
      if (one.kind != Kind::node || down.empty()) continue;
      const std::string& rack = site_.find(one.part)->machine->rack;
      if (one.page) standing.insert(rack);
      if (names.contains(one.part)) ++lost[rack];
    }
    std::erase_if(lost,
                  [&](const auto& one) { return one.second < 2 || standing.contains(one.first); });
    if (lost.size() > racks_named_max) return fmt::format(", with all of {} racks", lost.size());
    return lost.empty()
               ? ""
               : fmt::format(", with all of {}", fmt::join(lost | std::views::keys, " and "));
  }

  void judge_silent_parts() {
    const auto add_silent = [&](std::string_view kind, bool is_urgent, std::string_view noun,
                                std::string_view state, const Test& test) {
      Causes causes = silent(test);
      const std::string headline = fmt::format("{} {}{}", counted(causes.size(), noun), state,
                                               kind == "node-down" ? name_lost_racks(causes) : "");
      add(kind, is_urgent, headline, std::move(causes),
          "`perdure up` starts what is not running. The part's log may say why.");
    };
    const auto is_node = [&](bool is_drained) {
      return [this, is_drained](const Reading& one) {
        return one.kind == Kind::node && !is_retired(one.part) &&
               stores_.drained.contains(NodeId{site_.find(one.part)->number}) == is_drained;
      };
    };
    const auto answers = [](const Reading& one) { return one.kind == Kind::names && one.page; };
    add_silent("server-down", true, "server", "down",
               [](const Reading& one) { return is_server(one.kind); });
    add_silent("node-down", false, "node", "down", is_node(false));
    add_silent("drained-node-off", false, "drained node", "off", is_node(true));
    // With none left, no server that restarts can be found.
    add_silent("names-down", std::ranges::none_of(readings_, answers), "names replica", "down",
               is_kind(Kind::names));
    // Without a quorum, even a sound member serves no read.
    add_silent("etcd-down", false, "etcd member", "down",
               [is_excused = !etcd_serves()](const Reading& one) {
                 return one.kind == Kind::etcd && !(is_excused && one.is_alive);
               });
    add_silent("coordinator-down", false, "coordinator", "down", is_kind(Kind::coordinator));
    const auto is_open = [](const Reading& one) { return one.kind == Kind::gateway && one.page; };
    add_silent("gateway-down", std::ranges::none_of(readings_, is_open), "gateway", "down",
               is_kind(Kind::gateway));
  }

  /// If no replica answers at all, that is listed already.
  void judge_missing_table() {
    Causes causes;
    for (const Reading& one : readings_) {
      if (one.kind != Kind::names || !one.page) continue;
      causes.push_back({one.part, "it has not given its table of names"});
    }
    add("names-down", true, "Cannot tell which servers are running", std::move(causes),
        "The replica is slow, or cannot read the bindings in the control store.");
  }

  void judge(const Symptom& symptom) {
    Causes causes;
    double total = 0;
    for (const Reading& one : readings_) {
      const double count = one.page ? symptom.count(*one.page) : 0;
      if (count <= 0) continue;
      total += count;
      const std::string& note = one.page->note(symptom.gauge);
      const bool is_countable =
          symptom.noun == "process" || symptom.noun == "shard" || symptom.noun == "job";
      causes.push_back({one.part, !note.empty()  ? note
                                  : is_countable ? counted(count, symptom.noun)
                                                 : std::string(symptom.state)});
    }
    add(symptom.kind, symptom.is_urgent,
        fmt::format("{} {}", counted(total, symptom.noun), symptom.state), std::move(causes),
        symptom.advice);
  }

  /// A read needs a quorum, so one member that serves it is enough.
  [[nodiscard]] bool etcd_serves() const {
    return std::ranges::any_of(readings_, [](const Reading& one) {
      return one.kind == Kind::etcd && one.page && !one.is_in_reserve();
    });
  }

  void judge_etcd() {
    if (silent(is_kind(Kind::etcd)).empty() || etcd_serves()) return;
    add("etcd-no-quorum", false, "etcd has no quorum", {{"", "none of its members serves a read"}},
        "Processes run on, but nothing is repaired, and no member is replaced. Start its members "
        "or, if most are lost for good, see \"etcd has no quorum\" in the runbook.");
  }

  void judge_coordinators() {
    Causes idle;
    for (const Reading& one : readings_) {
      if (one.kind != Kind::coordinator || !one.page) continue;
      if (one.page->value("perdure_coordinator_elected") != 0) return;
      const bool has_etcd = one.page->value("perdure_control_store_up") != 0;
      idle.push_back({one.part, has_etcd ? "it has yet to be elected" : "etcd does not answer it"});
    }
    add("no-coordinator", false, "No coordinator is elected", std::move(idle),
        "Processes run on, but nothing is repaired or balanced.");
  }

  const site::Site& site_;
  const coordinator::Survey& stores_;
  const std::vector<Reading>& readings_;
  Problems problems_;
};

}  // namespace

Problems judge(const site::Site& site, const coordinator::Survey& stores,
               const std::vector<Reading>& readings, bool knew_names) {
  return Judge(site, stores, readings).judge(knew_names);
}

}  // namespace perdure::health
