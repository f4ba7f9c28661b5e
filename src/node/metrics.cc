// What a node says of itself at /metrics. docs/monitoring.md lists it.

#include "base/seconds.h"
#include "metrics/page.h"
#include "node/fleets/fleets.h"
#include "node/node.h"
#include "store/load.h"

namespace perdure::node {
namespace {

void report_states(metrics::Page& page, const std::vector<remote::Tally>& tallies) {
  const auto sum = [&](auto field) {
    double total = 0;
    for (const remote::Tally& tally : tallies) total += (tally.*field)();
    return total;
  };
  page.gauges("perdure_processes", "Processes of the shards that this node owns.", "state",
              {{{"running", sum(&remote::Tally::running)},
                {"resuming", sum(&remote::Tally::resuming)},
                {"paused", sum(&remote::Tally::paused)},
                {"parked", sum(&remote::Tally::parked)},
                {"exited", sum(&remote::Tally::exited)}}});
  page.gauge("perdure_processes_stuck", "Those that `perdure ps --stuck` would list.",
             sum(&remote::Tally::stuck));
  page.gauge("perdure_processes_crash_looping", "Those of them that keep failing at their start.",
             sum(&remote::Tally::crash_looping));
}

void report_stages(metrics::Page& page, const process::CheckpointStages& stages) {
  std::vector<std::pair<std::string, double>> waiting;
  std::vector<std::pair<std::string, double>> waited;
  for (const auto& tally : stages.tallies()) {
    const std::string_view name = process::CheckpointStages::names[waiting.size()];
    waiting.emplace_back(name, tally.waiting);
    waited.emplace_back(name, in_seconds(tally.waited));
  }
  page.gauges("perdure_checkpoints_waiting", "Checkpoints, by what they wait for.", "for", waiting);
  page.counters("perdure_checkpoint_wait_seconds_total", "How long they have waited for each.",
                "for", waited);
}

void report_blob_waits(metrics::Page& page, const store::BlobWaits& waits) {
  page.gauges("perdure_blob_unsent_bytes", "This node's blobs that wait for their turn to be sent.",
              "kind", waits.unsent);
  page.gauges("perdure_blob_unconfirmed_bytes", "Those that wait for the replicas to store them.",
              "kind", waits.unconfirmed);
  page.gauges("perdure_blob_unwritten_bytes", "Any node's blobs that wait for this disk.", "kind",
              waits.unwritten);
  page.gauge("perdure_blob_owed_bytes", "This node's blobs that only other replicas have stored.",
             static_cast<double>(waits.owed_bytes));
  page.counter("perdure_blob_rest_seconds_total", "How long blobs have left this disk to the log.",
               in_seconds(waits.rested));
  page.counter("perdure_blob_yield_seconds_total",
               "How long blobs have left the loop to calls and commits.",
               in_seconds(waits.yielded));
}

void report_load(metrics::Page& page, const store::Load& load) {
  std::vector<std::pair<std::string, double>> waits;
  for (const auto& [name, wait] : load.parts()) waits.emplace_back(name, in_seconds(wait));
  page.gauges("perdure_load_seconds", "About how long a call waits here. The sum is its load.",
              "for", waits);
}

void report_call_stages(metrics::Page& page, const process::Meters& meters) {
  const auto add = [&](std::string name, std::string help, auto figure) {
    page.counters(std::move(name), std::move(help), "kind",
                  {{{"read", figure(meters.reads)}, {"write", figure(meters.writes)}}});
  };
  add("perdure_calls_timed_total", "Calls that the next two figures stand for.",
      [](const auto& stages) { return static_cast<double>(stages.calls); });
  add("perdure_call_node_seconds_total", "Their time at this node, mostly for its log's commit.",
      [](const auto& stages) { return stages.at_node.count(); });
  add("perdure_call_server_seconds_total", "Their time from then until the answer.",
      [](const auto& stages) { return stages.at_server.count(); });
}

void report_meters(metrics::Page& page, const process::Meters& meters) {
  page.counter("perdure_calls_total", "Calls to servers that programs have made.",
               meters.calls.events());
  page.counter("perdure_call_answers_total", "Answers that they have had.", meters.answers);
  page.counter("perdure_call_timeouts_total", "Calls that outlasted their program's timeout.",
               meters.timeouts);
  page.histogram("perdure_call_seconds",
                 "From a call to its answer, but for calls that wait by design. Sampled when busy.",
                 meters.latency);
  report_call_stages(page, meters);
  page.counter("perdure_checkpoint_bytes_total", "New pages and files in checkpoints.",
               meters.checkpoint_bytes);
  page.histogram("perdure_checkpoint_pause_seconds", "How long each checkpoint held its program.",
                 meters.checkpoint_pauses);
  report_stages(page, meters.checkpoint_stages);
  page.counter("perdure_resumes_total", "Restores from a checkpoint.", meters.resumes);
  page.histogram("perdure_loop_delay_seconds",
                 "How late the node's timer ran, four times a second.", meters.loop_delays);
}

void report_memory(metrics::Page& page, const MemoryRoom& memory) {
  page.gauge("perdure_memory_bytes", "What its processes may hold together.", memory.capacity());
  page.gauge("perdure_memory_held_bytes", "What they hold.", memory.held());
  page.gauge("perdure_memory_asleep", "Idle processes that have given up pages.", memory.asleep());
  page.gauge("perdure_memory_waiting", "Processes that wait for memory.", memory.waiting());
  page.gauge("perdure_memory_reserve_used", "1 if too little is left for a lost rack's processes.",
             memory.is_reserve_used() ? 1 : 0);
}

void report_replicas(metrics::Page& page, std::vector<store::ShardStatus> replicas) {
  // A node whose disk has failed may be left with only tombstones.
  const auto failing = std::ranges::find_if(replicas, &store::ShardStatus::disk_fails);
  const bool fails = failing != replicas.end();
  page.gauge("perdure_disk_failing", "1 if the part cannot write to its disk.", fails ? 1 : 0,
             fails ? failing->trouble() : "");
  std::erase_if(replicas, [](const auto& replica) { return replica.removed(); });
  const auto count = [&](auto test) { return std::ranges::count_if(replicas, test); };
  page.gauge("perdure_replicas", "Shards that have a replica here.", replicas.size());
  page.gauge("perdure_replicas_without_quorum", "Those that need more replicas to answer.",
             count(&store::ShardStatus::lacks_quorum));
  page.gauge("perdure_shards_degraded", "Owned shards with a replica that is away or behind.",
             count([](const auto& one) { return one.owned() && !one.ailing().empty(); }));
}

}  // namespace

void Node::report(metrics::Page& page) const {
  std::vector<remote::Tally> tallies;
  tallies.reserve(shards_.size());
  for (const auto& [id, owned] : shards_) tallies.push_back(owned.shard->tally());
  report_states(page, tallies);
  std::vector<std::string> failed;
  for (const auto& [id, owned] : shards_)
    std::ranges::move(owned.commands->fleets().home().failed(), std::back_inserter(failed));
  page.gauge("perdure_rollouts_failed", "Fleets whose latest rollout has failed.",
             static_cast<double>(failed.size()), failed.empty() ? "" : "fleet " + failed.front());
  std::map<std::string, std::uint32_t> dead;
  for (const auto& [id, owned] : shards_) owned.commands->fleets().count_dead(dead);
  double all_dead = 0;
  for (const auto& [fleet, count] : dead) all_dead += count;
  page.gauge("perdure_fleet_members_dead",
             "Processes of fleets that have failed or been killed, and are not restarted.",
             all_dead, dead.empty() ? "" : "fleet " + dead.begin()->first);
  std::size_t filling = 0;
  std::string one_filling;
  for (const auto& [id, owned] : shards_) {
    const auto& names = owned.shard->near_disk_limit();
    filling += names.size();
    if (!names.empty()) one_filling = "process " + names.begin()->second;
  }
  page.gauge("perdure_processes_output_filling",
             "Processes whose output and journals take over 90% of their limit.", filling,
             one_filling);
  const OverloadWatch::Sample load = sample_load();
  page.gauge("perdure_checkpoint_age_max_seconds",
             "The longest that any process has gone with work that no checkpoint holds.",
             in_seconds(load.age_max));
  page.gauge("perdure_checkpoints_overdue", "Processes for which that is over two intervals.",
             load.late);
  page.gauge("perdure_overloaded", "1 if the node does not keep up with its checkpoints.",
             overload_watch_.reason().empty() ? 0 : 1, overload_watch_.reason());
  page.gauge("perdure_disk_saturated", "1 if checkpoints take all of the disk that the log leaves.",
             load.disk_is_saturated ? 1 : 0);
  page.gauge("perdure_starts_waiting", "New processes that wait for room to start.",
             admission_.waiting());
  report_memory(page, admission_.memory());
  page.gauge("perdure_memory_file_bytes", "What it holds of large files that its processes share.",
             lazy_files_->resident_bytes());
  store::Delays delays = store_->delays();
  wait_meter_.add_to(delays);
  report_load(page, store::Load(delays));
  report_blob_waits(page, store_->blob_waits());
  report_meters(page, facilities_->meters);
  page.gauge("perdure_hosts_relayed", "Hosts of servers that it reaches only through other nodes.",
             options_.paths.relayed_hosts());
  page.gauge("perdure_relay_links", "Links to servers that it carries for other nodes.",
             relay_->links());

  page.gauge("perdure_site_shards", "The shards of the whole site.", options_.shard_count);
  page.gauge("perdure_shards_owned", "Shards whose processes this node runs.", shards_.size());
  page.gauge("perdure_shards_unsteady", "Those that have failed over to it twice in two minutes.",
             shard_watch_->unsteady_count());
  page.gauge("perdure_shards_unreadable", "Those that it owns, but whose logs it cannot read.",
             unreadable_.size());
  report_replicas(page, store_->status());
  page.gauge("perdure_blobs_lost", "Damaged blobs of which no replica has a sound copy.",
             store_->count_lost_blobs());
  const std::string dropped = store_->disk().dropped_write();
  page.gauge("perdure_log_write_dropped",
             "1 if this start dropped the last write of a log of release 0.1.0 or 0.2.0.",
             dropped.empty() ? 0 : 1, dropped);
}

}  // namespace perdure::node
