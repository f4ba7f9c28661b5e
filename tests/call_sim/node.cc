#include "tests/call_sim/node.h"

#include "base/invariant.h"
#include "calls/make_client.h"
#include "node/shard.h"
#include "sim/tunnels.h"
#include "tests/call_sim/fake_kernel.h"
#include "tests/process/read_histories.h"

namespace perdure::call_sim {

using process::Standing;

/// All that one ballot of a shard has on its node: the production shard, process and life.
class Tenure {
 public:
  Tenure(io::Loop& loop, calls::Client& client, Shard& model)
      : model_(model),
        writer_(loop, model, [this](auto through) { shard_->log().on_committed(through); }),
        kernels_(model),
        pins_(writer_),
        worker_(loop.make_worker("worker", 2)),
        facilities_{loop, writer_, client, kernels_, pins_, *worker_, *worker_, *worker_, *worker_},
        admission_(loop, [] { return node::Admission::Load{}; }, {.bytes = 1ULL << 40}) {
    facilities_.note_event = [this](auto kind, auto, auto text) { on_event(kind, text); };
  }

  void rehearse() {
    shard_ = node::Shard::rehearse(facilities_, admission_, ShardId{model_.number},
                                   process::reader_of(model_.peek(facilities_.loop)));
  }

  void begin() {
    const std::vector<store::Record> records = model_.pass_on(facilities_.loop);
    writer_.begin();
    shard_ = node::Shard::open(facilities_, admission_, ShardId{model_.number}, model_.ballot,
                               process::reader_of(records), std::move(shard_))
                 .value();
    if (process().history().checkpoint().count() < model_.reported_checkpoints) {
      model_.record.violation("P3: {} lost a checkpoint that was reported", model_.process_name());
    }
    tick();
  }

  [[nodiscard]] bool is_current() const { return writer_.is_current(); }
  [[nodiscard]] node::Shard& shard() const { return *shard_; }
  [[nodiscard]] node::Process& process() const { return *shard_->find(model_.process_name()); }
  [[nodiscard]] FakeKernels& kernels() { return kernels_; }

  [[nodiscard]] const Program& program() const {
    if (!process().has_ended()) return kernels_.program();
    return model_.snapshots.at(std::stoul(process().history().standing().reason())).program;
  }

 private:
  void count(const std::string& what) { ++model_.record.counts[what]; }

  void on_event(std::string_view kind, std::string_view text) {
    count(fmt::format("event: {}", kind));
    if (kind == "parked") model_.record.violation("P4: {}: {}", model_.process_name(), text);
    if (kind == "lost" && text.contains("newer owner")) {
      count("a server fenced a zombie");
      if (is_current()) model_.record.violation("P9: {} was fenced", model_.process_name());
    }
    if (kind != "restored") return;
    if (text.contains("rehearsal")) count("a rehearsed life went on");
    for (const Issued& call : program().history()) {
      if (call.outcome || !model_.record.first_outcomes.contains(call.tag)) continue;
      count("a write was sent again whose outcome a lost life had seen");
    }
  }

  void tick() {
    ticker_ = facilities_.loop.after(250ms, [this] {
      shard_->tick();
      model_.reported_checkpoints =
          std::max(model_.reported_checkpoints, process().checkpoint_age().count());
      tick();
    });
  }

  Shard& model_;
  Writer writer_;
  FakeKernels kernels_;
  process::Pins pins_;
  std::unique_ptr<io::Worker> worker_;
  process::Facilities facilities_;
  node::Admission admission_;
  std::unique_ptr<node::Shard> shard_;
  Hold ticker_;
};

namespace {

/// Relayed links show the number that their successors will have.
class MisnumberingTunnels final : public sim::Tunnels {
 public:
  using Tunnels::Tunnels;

  std::unique_ptr<io::Link> dial(std::unique_ptr<io::Link> tunnel,
                                 std::string_view service) override {
    return std::make_unique<Link>(Tunnels::dial(std::move(tunnel), service));
  }

 private:
  class Link final : public io::Link {
   public:
    explicit Link(std::unique_ptr<io::Link> inner) : inner_(std::move(inner)) {}

    void start(Events events) override { inner_->start(std::move(events)); }
    void send(std::string_view bytes) override {
      calls::ToServer message;
      INVARIANT(message.ParseFromString(std::string(bytes)));
      if (!message.has_hello()) return inner_->send(bytes);
      message.mutable_hello()->set_connection(message.hello().connection() + 1);
      inner_->send(message.SerializeAsString());
    }
    [[nodiscard]] std::size_t backlog_bytes() const override { return inner_->backlog_bytes(); }

   private:
    std::unique_ptr<io::Link> inner_;
  };
};

}  // namespace

Node::Node(sim::Machine& machine, std::vector<io::Address> names, const Relays& relays)
    : loop_(machine.loop()),
      port_(machine.network().listen({machine.host(), 1}).value()),
      tunnels_(relays.reuses_numbers ? std::make_unique<MisnumberingTunnels>(machine.network())
                                     : std::make_unique<sim::Tunnels>(machine.network())),
      paths_(loop_, machine.network(), *tunnels_) {
  const auto subscribe = [&](names::Subscriber::OnChange on_change) {
    auto table = names::subscribe(loop_, machine.network(), std::move(names), std::move(on_change));
    relay_.emplace(*port_, *tunnels_, *table);
    return table;
  };
  client_ = calls::make_client(loop_, machine.network(), subscribe, &paths_);
  std::vector<calls::Paths::Node> others;
  for (const std::string& host : relays.hosts) {
    if (host != machine.host()) others.push_back({{host, 1}, host});
  }
  paths_.set_nodes(machine.host(), others);
}

Node::~Node() = default;

Tenure* Node::find(const Shard& shard) const {
  const auto found = tenures_.find(shard.number);
  return found == tenures_.end() ? nullptr : found->second.get();
}

void Node::rehearse(Shard& shard) {
  (rehearsals_[shard.number] = std::make_unique<Tenure>(loop_, *client_, shard))->rehearse();
}

void Node::take_over(Shard& shard) {
  tenures_.erase(shard.number);
  auto tenure = std::move(rehearsals_[shard.number]);
  if (!tenure) tenure = std::make_unique<Tenure>(loop_, *client_, shard);
  (tenures_[shard.number] = std::move(tenure))->begin();
}

const Program* Node::program_of(const Shard& shard) const {
  const Tenure* tenure = find(shard);
  return tenure != nullptr && tenure->is_current() ? &tenure->program() : nullptr;
}

bool Node::has_said_farewell(const Shard& shard) const {
  const Tenure* tenure = find(shard);
  return tenure != nullptr && tenure->is_current() && tenure->process().has_ended() &&
         tenure->process().history().checkpoint().servers().empty();
}

void Node::signal(const Shard& shard, int number) {
  const Tenure* tenure = find(shard);
  process::Life* life = tenure == nullptr ? nullptr : tenure->process().live();
  if (life != nullptr) life->signal(number, 0, [] {});
}

void Node::lose_process(const Shard& shard) {
  if (Tenure* tenure = find(shard)) tenure->kernels().lose_kernel();
}

void Node::pause(const Shard& shard) {
  if (const Tenure* tenure = find(shard)) tenure->process().pause();
}

void Node::resume(const Shard& shard) {
  const Tenure* tenure = find(shard);
  if (tenure != nullptr && tenure->process().state() == Standing::PAUSED)
    tenure->process().resume();
}

bool Node::part(const Shard& shard) {
  const Tenure* tenure = find(shard);
  return tenure != nullptr && tenure->is_current() && tenure->shard().quiesce();
}

}  // namespace perdure::call_sim
