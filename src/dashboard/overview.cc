#include "dashboard/overview.h"

namespace perdure::dashboard {
namespace {

using site::Kind;

constexpr Duration sample_period = 1s;
constexpr std::size_t moments_max = 300;
constexpr const char* answers_counter = "perdure_call_answers_total";
constexpr const char* age_gauge = "perdure_checkpoint_age_max_seconds";

}  // namespace

Overview::Overview(const site::Context& context, const site::Site& listed, const site::Site& site)
    : loop_(*context.loop),
      site_(site),
      nodes_(site.parts_of(Kind::node)),
      coordinators_(site.parts_of(Kind::coordinator)),
      shards_(context, site),
      examiner_(context, listed) {
  std::ranges::sort(nodes_, {}, &site::Part::number);
  sample();
  examine();
}

void Overview::inherit(const Overview& earlier, bool with_shards) {
  if (with_shards) shards_.inherit(earlier.shards_);
  history_ = earlier.history_;
  moves_ = earlier.moves_;
}

void Overview::sample() {
  sample_timer_ = loop_.after(sample_period, [this] { sample(); });
  history_.push_back(measure());
  if (history_.size() > moments_max) history_.pop_front();
}

void Overview::examine() {
  examiner_.examine([this](const health::Examiner::Findings& found) {
    findings_ = found;
    std::set<NodeId> stopped;
    for (const site::Part& node : nodes_) {
      if (shards_.is_stopped(NodeId{node.number})) stopped.emplace(node.number);
    }
    moves_.follow(found.replicated, stopped, loop_.now());
    afflictions_.clear();
    for (const health::Problem& problem : found.problems) {
      for (const auto& cause : problem.causes) afflictions_.emplace(problem.kind, cause.part);
    }
    examine_timer_ = loop_.after(sample_period, [this] { examine(); });
  });
}

bool Overview::has_problem(std::string_view kind, const std::string& part) const {
  return afflictions_.contains({kind, part});
}

bool Overview::has_any_stuck() const {
  return std::ranges::any_of(shards_.map().shards(), [](const ShardMap::Shard& shard) {
    return shard.tally.stuck() > shard.tally.parked() + shard.tally.crash_looping();
  });
}

std::optional<std::vector<site::Part>> Overview::unlisted_nodes() const {
  if (!findings_) return std::nullopt;
  std::vector<site::Part> nodes = findings_->unlisted;
  std::erase_if(nodes, [](const site::Part& part) { return part.kind != Kind::node; });
  return nodes;
}

const site::ReplicatedServer* Overview::copies_of(const std::string& server) const {
  if (!findings_) return nullptr;
  const auto found = findings_->replicated.find(server);
  return found == findings_->replicated.end() ? nullptr : &found->second;
}

bool Overview::is_retired(const site::Part& node) const {
  return std::ranges::any_of(coordinators_, [&](const site::Part& coordinator) {
    const metrics::Page* page = page_of(coordinator);
    return page != nullptr && page->value("perdure_node_retired", node.name) != 0;
  });
}

health::Problems Overview::problems() const {
  if (!findings_) return {};
  health::Problems problems = findings_->problems;
  std::vector<health::Problem::Cause> silent;
  std::set<std::string> silent_racks;
  for (const site::Part& node : nodes_) {
    const std::string& trouble = shards_.trouble_of(NodeId{node.number});
    const auto is_known = [&](const char* kind) { return has_problem(kind, node.name); };
    if (trouble.empty() || is_retired(node)) continue;
    silent_racks.insert(node.machine->rack);
    if (std::ranges::none_of(std::array{"site-down", "node-down", "drained-node-off"}, is_known)) {
      silent.push_back({node.name, trouble});
    }
  }
  // It takes the nodes a moment to find that they have no quorum.
  const auto recovering = std::ranges::find(problems, "recovering", &health::Problem::kind);
  if (recovering != problems.end() && silent_racks.size() > 1)
    recovering->headline = "Shards with no owner";
  if (silent.empty()) return problems;
  std::string headline =
      fmt::format("{} node{} silent", silent.size(), silent.size() == 1 ? "" : "s");
  problems.insert(problems.begin(), {"node-silent", true, std::move(headline), std::move(silent),
                                     "The site is being examined again."});
  return problems;
}

const metrics::Page* Overview::page_of(const site::Part& part) const {
  const health::Probe* probe = examiner_.probe_of(part.name);
  return probe == nullptr ? nullptr : probe->page();
}

Overview::Moment Overview::measure() const {
  Moment moment{.at = loop_.now()};
  metrics::Histogram latency;
  for (const site::Part& node : nodes_) {
    if (page_of(node) == nullptr) continue;
    const health::Probe& probe = *examiner_.probe_of(node.name);
    moment.checkpoint_age_s =
        std::max(moment.checkpoint_age_s.value_or(0), probe.page()->value(age_gauge));
    if (const auto rate = probe.rate(answers_counter)) {
      moment.calls_per_s = moment.calls_per_s.value_or(0) + *rate;
    }
    latency.add(probe.gain("perdure_call_seconds"));
  }
  moment.p50_s = latency.quantile_s(0.5);
  moment.p99_s = latency.quantile_s(0.99);
  return moment;
}

Json Overview::node_json(const site::Part& part) const {
  const NodeId id{part.number};
  Json node = {{"name", part.name},
               {"machine", part.machine->name},
               {"rack", part.machine->rack},
               {"up", shards_.map().answers(id)},
               {"stopped", shards_.is_stopped(id)},
               {"retired", is_retired(part)},
               {"drained", findings_ && findings_->drained.contains(id)},
               {"trouble", has_problem("disk-failing", part.name) ? "it cannot write to its disk"
                                                                  : shards_.trouble_of(id)}};
  if (const metrics::Page* page = page_of(part)) {
    const health::Probe& probe = *examiner_.probe_of(part.name);
    node["calls_per_s"] = or_null(probe.rate(answers_counter));
    node["cores"] = or_null(probe.rate("process_cpu_seconds_total"));
    node["disk_free_bytes"] = page->value("perdure_disk_free_bytes");
  }
  return node;
}

Json Overview::control_json(const site::Part& part) const {
  const metrics::Page* page = page_of(part);
  const bool is_up = part.kind != Kind::etcd ? page != nullptr
                                             : findings_ && findings_->etcd_up.contains(part.name);
  return {{"name", part.name},
          {"up", is_up},
          {"elected", page != nullptr && page->value("perdure_coordinator_elected") != 0}};
}

Json Overview::shards_json() const {
  Json shards = Json::array();
  for (const ShardMap::Shard& shard : shards_.map().shards()) {
    const remote::Tally& tally = shard.tally;
    shards.push_back(
        {{"node", shard.node ? Json(fmt::format("node-{}", shard.node->value())) : Json()},
         {"owned", !shard.unowned_since},
         {"by_state",
          {tally.running(), tally.resuming(), tally.paused(), tally.parked(), tally.exited()}},
         {"stuck", tally.stuck()}});
  }
  return shards;
}

Json Overview::history_json() const {
  const Instant now = loop_.now();
  Json history = Json::array();
  for (const Moment& moment : history_) {
    history.push_back({{"ago_s", rounded_s(now - moment.at)},
                       {"calls_per_s", or_null(moment.calls_per_s)},
                       {"p50_s", or_null(moment.p50_s)},
                       {"p99_s", or_null(moment.p99_s)},
                       {"checkpoint_age_s", or_null(moment.checkpoint_age_s)}});
  }
  return history;
}

Json Overview::json() {
  Json nodes = Json::array();
  for (const site::Part& part : nodes_) nodes.push_back(node_json(part));
  Json control = Json::array();
  for (const Kind kind : {Kind::names, Kind::coordinator, Kind::etcd}) {
    for (const site::Part& part : site_.parts_of(kind)) control.push_back(control_json(part));
  }
  return {{"site", site_.file.parent_path().string()},
          {"has_looked", findings_ && shards_.has_looked()},
          {"problems", health::json_of(problems())},
          {"jobs", (findings_ ? findings_->backlog : health::Backlog{}).json()},
          {"nodes", std::move(nodes)},
          {"control", std::move(control)},
          {"shards", shards_json()},
          {"recovery", shards_.recovery_json()},
          {"history", history_json()}};
}

}  // namespace perdure::dashboard
