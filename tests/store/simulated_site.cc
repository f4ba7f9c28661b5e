#include "tests/store/simulated_site.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/invariant.h"
#include "store/log/config.h"

namespace perdure::store::testing {
namespace {

io::Address address_of(std::size_t node) { return {fmt::format("host-{}", node), 1}; }

}  // namespace

std::string content_of(BlobId id) {
  std::string bytes(id.low, '\0');
  for (std::size_t at = 0; at < bytes.size(); ++at)
    bytes[at] = static_cast<char>(id.high + at % 251);
  if (id == secret_blob) bytes.replace(0, secret_text.size(), secret_text);
  return bytes;
}

TestNode::TestNode(sim::Machine& machine, SimulatedSite& site, std::size_t number)
    : site_(site),
      number_(number),
      port_(machine.network().listen({machine.host(), 1}).value()),
      turn_end_(machine.loop(), [this] { bytes_in_turn_ = 0; }) {
  auto opened = open(machine.loop(), machine.network(), *port_, machine.disk(),
                     site.options_of(number), *this);
  if (opened) {
    store_ = std::move(*opened);
  } else {
    refusal_ = opened.error();
  }
}

TestNode::~TestNode() = default;

bool TestNode::all_committed(ShardId shard) const {
  return tenures_.at(shard).uncommitted.empty() && tenures_.at(shard).puts.empty();
}

void TestNode::append(ShardId shard, std::size_t bytes, std::vector<BlobId> blobs,
                      std::optional<Duration> patience) {
  Tenure& tenure = tenures_.at(shard);
  const bool is_secret = blobs == std::vector{secret_blob};
  std::string payload =
      fmt::format("{:<{}}{}", ++site_.records_made, bytes, is_secret ? secret_text : "");
  if (site_.has_noisy_records) {
    for (char& byte : payload) {
      if (byte == ' ') byte = static_cast<char>('a' + site_.world.chance.below(26));
    }
  }
  const LogIndex index = store_->append(shard, payload, blobs);
  if (is_secret) tenure.secret = index;
  if (patience) {
    store_->hurry(*patience);
    tenure.hurried[index] = site_.world.clock.now();
  }
  site_.history(shard).on_appended(payload, {tenure.ballot, index, std::move(blobs)});
  tenure.untrimmed.push_back(index);
  tenure.uncommitted.push_back({index, payload});
}

void TestNode::append_blob(ShardId shard, BlobId id, PutHints hints) {
  const std::uint64_t put = ++puts_made_;
  const auto bytes = std::make_shared<const std::string>(content_of(id));
  tenures_.at(shard).puts[put] =
      store_->put_blob(shard, id, bytes, std::move(hints), [this, shard, id, put] {
        append(shard, 20, {id});
        tenures_.at(shard).puts.erase(put);
      });
}

void TestNode::append_secret(ShardId shard) { append_blob(shard, secret_blob); }

void TestNode::trim(ShardId shard, std::size_t records) {
  // As a real owner does, it first writes the record that makes the earlier ones needless.
  append(shard);
  Tenure& tenure = tenures_.at(shard);
  while (tenure.untrimmed.size() > records + 1) tenure.untrimmed.pop_front();
  if (tenure.secret && *tenure.secret < tenure.untrimmed.front() && !tenure.has_asked_erasure) {
    store_->erase(shard, tenure.secret->next());
    tenure.has_asked_erasure = true;
  }
  store_->trim(shard, tenure.untrimmed.front());
  site_.history(shard).on_trim(tenure.ballot, tenure.untrimmed.front(), tenure.untrimmed.back());
}

void TestNode::forget(ShardId shard, std::size_t back) {
  append(shard);
  const Tenure& tenure = tenures_.at(shard);
  if (tenure.untrimmed.size() < back + 2) return;
  const LogIndex record = tenure.untrimmed.rbegin()[static_cast<std::ptrdiff_t>(back) + 1];
  if (record == tenure.secret) return;
  store_->forget(shard, {record});
  site_.history(shard).on_forget(tenure.ballot, record, tenure.untrimmed.back());
}

void TestNode::confirm(ShardId shard) {
  History& history = site_.history(shard);
  store_->confirm(shard, [this, &history, ballot = tenures_.at(shard).ballot,
                          latest = history.latest_ballot()] {
    ++confirmations;
    history.on_confirmed(ballot, latest);
  });
}

void TestNode::check_blobs(ShardId shard, const Record& record) {
  if (!site_.owners_read_blobs) return;
  for (const BlobId id : site_.history(shard).written(record.payload).blobs) {
    const auto bytes = store_->read_blob(id);
    if (bytes ? *bytes != content_of(id) : !site_.rotten.contains({number_, id})) {
      site_.violations.push_back(
          fmt::format("node {} lacks a blob of record {}", number_, record.index.value()));
    }
  }
}

void TestNode::on_read(std::string_view payload) {
  bytes_in_turn_ += payload.size();
  most_bytes_in_a_turn = std::max(most_bytes_in_a_turn, bytes_in_turn_);
  turn_end_.schedule();
}

void TestNode::on_owned(ShardId shard, Ballot ballot, std::vector<Record> log) {
  INVARIANT(!owns(shard));
  site_.history(shard).on_owned(ballot, log);
  records_handed = log.size();
  Tenure& tenure = tenures_[shard];
  tenure.ballot = ballot;
  for (const Record& record : log) {
    check_blobs(shard, record);
    tenure.untrimmed.push_back(record.index);
    if (record.payload.ends_with(secret_text)) tenure.secret = record.index;
  }
  for (const Record& record : site_.history(shard).forgotten_before(ballot)) {
    check_blobs(shard, record);
  }
}

void TestNode::on_committed(ShardId shard, LogIndex through) {
  Tenure& tenure = tenures_.at(shard);
  for (auto& records = tenure.uncommitted; !records.empty() && records.front().index <= through;
       records.pop_front()) {
    site_.history(shard).on_committed(tenure.ballot, records.front());
    if (const auto since = tenure.hurried.extract(records.front().index)) {
      commit_times.push_back(site_.world.clock.now() - since.mapped());
    }
  }
  if (tenure.part && tenure.uncommitted.empty()) std::exchange(tenure.part, nullptr)();
}

void TestNode::on_hand_over(ShardId shard, Task done) {
  append(shard);
  if (!asks_heirs) {
    tenures_.at(shard).part = std::move(done);
    return;
  }
  store_->ask_heir(shard, [this, shard, done = std::make_shared<Task>(std::move(done))](
                              std::string_view answer) {
    answer == "ready" ? (*done)() : store_->give_up_hand_over(shard, std::string(answer));
  });
}

void TestNode::on_asked_to_inherit(ShardId shard, const HeirQuestion& question) {
  const LogIndex head = store_->peek_after(shard, {}, SIZE_MAX, [](LogIndex, std::string_view) {});
  if (heirs_answer && head >= question.through && std::exchange(answered_, question) != question)
    store_->answer_owner(shard, question, *heirs_answer);
}

void TestNode::on_lost(ShardId shard) {
  ++losses;
  INVARIANT(tenures_.erase(shard) == 1);
}

void TestNode::on_quiesce(Task done) { finish_quiescing = std::move(done); }

SimulatedSite::SimulatedSite(std::uint64_t seed, Shape shape)
    : world(seed), shape_(std::move(shape)), nodes_(shape_.nodes) {
  spdlog::set_level(std::getenv("PERDURE_SIM_LOG") ? spdlog::level::info : spdlog::level::off);
  for (std::size_t node = 0; node < shape_.nodes; ++node) {
    machines_.push_back(std::make_unique<sim::Machine>(world, address_of(node).host));
  }
  start_stopped_nodes();
}

Options SimulatedSite::options_of(std::size_t node) const {
  Options options{.self = NodeId{node},
                  .log_file_bytes = shape_.log_file_bytes,
                  .rewrite_bytes_max = shape_.rewrite_bytes_max,
                  .reserve_bytes = shape_.reserve * shape_.log_file_bytes,
                  .log_scrub_every = shape_.log_scrub_every,
                  .is_old_copy = old_copies.contains(node),
                  .is_hot_copy = hot_copies.contains(node),
                  .may_join = may_join};
  if (shape_.racks > 0) options.rack = std::to_string(node % shape_.racks);
  options.build_blob = [](std::span<const BlobPart> origins,
                          const ReadParts& read) -> Result<Bytes> {
    std::string bytes;
    for (Result<std::string>& part : read(origins)) bytes += TRY(std::move(part));
    return std::make_shared<const std::string>(std::move(bytes));
  };
  for (std::size_t each = 0; each < shape_.nodes; ++each) {
    options.nodes[NodeId{each}] = address_of(each);
    if (hosts_.contains(each)) options.nodes[NodeId{each}].host = hosts_.at(each);
  }
  return options;
}

void SimulatedSite::move_node(std::size_t node, const std::string& host) {
  hosts_[node] = host;
  for (std::size_t each = 0; each < shape_.nodes; ++each) {
    if (each != node && machine(each).running())
      nodes_[each]->store().set_addresses(options_of(each).nodes);
  }
}

ShardConfig SimulatedSite::config_of(ShardId shard) const {
  if (!shape_.placement.empty()) return shape_.placement.at(shard.value());
  ShardConfig config;
  config.set_shard(shard.value());
  config.set_shard_count(shape_.shards);
  config.set_version(1);
  for (std::size_t rank = 0; rank < std::min<std::size_t>(shape_.nodes, 4); ++rank) {
    config.add_members((shard.value() + rank) % shape_.nodes);
  }
  return config;
}

TestNode& SimulatedSite::node(std::size_t node) {
  INVARIANT(machine(node).running());
  return *nodes_[node];
}

History& SimulatedSite::history(ShardId shard) {
  return histories_.try_emplace(shard, violations).first->second;
}

void SimulatedSite::start(std::size_t node) {
  nodes_[node] = &machine(node).start<TestNode>(*this, node);
}

void SimulatedSite::start_stopped_nodes() {
  for (std::size_t node = 0; node < shape_.nodes; ++node) {
    if (!machine(node).running()) start(node);
  }
}

const std::optional<AdminReply>& SimulatedSite::ask(std::size_t node, const AdminRequest& request) {
  Exchange& exchange = exchanges_.emplace_back();
  exchange.link = operator_network_.dial(address_of(node), "store.admin/2");
  exchange.link->start({.on_message =
                            [&exchange](std::string_view message) {
                              exchange.reply.emplace().ParseFromString(std::string(message));
                            },
                        .on_close = [](const Error&) {}});
  exchange.link->send(request.SerializeAsString());
  return exchange.reply;
}

bool SimulatedSite::create_shards() {
  std::vector<AdminRequest> requests(shape_.nodes);
  for (std::size_t shard = 0; shard < shape_.shards; ++shard) {
    const ShardConfig config = config_of(ShardId{shard});
    for (const NodeId node : named_nodes(config)) *requests[node.value()].add_create() = config;
  }
  for (std::size_t node = 0; node < shape_.nodes; ++node) ask(node, requests[node]);
  return run_until([&] { return is_settled(); });
}

std::optional<std::size_t> SimulatedSite::owner_of(ShardId shard) {
  for (std::size_t each = 0; each < shape_.nodes; ++each) {
    if (machine(each).running() && node(each).owns(shard)) return each;
  }
  return std::nullopt;
}

coordinator::Survey SimulatedSite::survey() {
  coordinator::NodeAdmin::Replies replies;
  for (std::size_t each = 0; each < shape_.nodes; ++each) {
    if (!machine(each).running() || node(each).refusal()) continue;
    AdminReply& reply = *replies[NodeId{each}];
    for (ShardStatus& status : node(each).store().status()) *reply.add_shards() = std::move(status);
  }
  return {replies, shape_.shards};
}

bool SimulatedSite::is_proven(std::size_t node) { return is_proven(node, survey()); }

bool SimulatedSite::is_proven(std::size_t node, const coordinator::Survey& survey) {
  const NodeId id{node};
  return survey.answered.contains(id) &&
         std::ranges::all_of(survey.shards, [&](const coordinator::ShardView& shard) {
           if (!shard.status.has_config()) return false;
           if (!takes_part(shard.config(), id)) return !shard.replicas.contains(id);
           return shard.replicas.contains(id) && shard.replicas.at(id).proven();
         });
}

bool SimulatedSite::is_settled() {
  for (std::size_t shard = 0; shard < shape_.shards; ++shard) {
    const auto owner = owner_of(ShardId{shard});
    if (!owner || !node(*owner).all_committed(ShardId{shard})) return false;
  }
  const coordinator::Survey seen = survey();
  for (std::size_t each = 0; each < shape_.nodes; ++each) {
    if (!is_proven(each, seen)) return false;
  }
  return true;
}

std::vector<std::string> SimulatedSite::files_with_secret() {
  std::vector<std::string> found;
  for (std::size_t each = 0; each < shape_.nodes; ++each) {
    sim::Disk& disk = machine(each).disk();
    sim::Disk::Image files = disk.image();
    for (const std::string& name : disk.list().value_or(std::vector<std::string>{})) {
      files[name] += disk.open(name).value()->read(0, SIZE_MAX).value();
    }
    for (const auto& [name, bytes] : files) {
      if (bytes.contains(secret_text)) found.push_back(fmt::format("{}/{}", each, name));
    }
  }
  return found;
}

bool SimulatedSite::run_until(const std::function<bool()>& done, Duration limit, Duration step) {
  for (Duration waited{}; waited < limit && !done(); waited += step) run_for(step);
  return done();
}

}  // namespace perdure::store::testing
