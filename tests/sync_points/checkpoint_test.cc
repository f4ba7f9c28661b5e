// Checkpoints on the real store over simulated disks, with the power cut at each disk call in turn.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "image/page_store.h"
#include "image/pages.pb.h"
#include "process/history/checkpoint_writer.h"
#include "sim/machine.h"
#include "store/open.h"
#include "tests/process/read_histories.h"

namespace perdure::process {
namespace {

using image::Address;
using image::page_bytes;
using image::Range;

/// Enough for the page store to gather blobs, and for the log to change files.
constexpr std::uint64_t round_count = 6;
constexpr std::uint64_t page_count = 12;

/// Each page is filled with the number of the round that last wrote it.
struct Memory final : image::PageAccess {
  static Memory after(std::uint64_t rounds) {
    Memory memory;
    for (std::uint64_t round = 1; round <= rounds; ++round) memory.run(round);
    return memory;
  }

  /// Gives the pages that it wrote.
  std::vector<Range> run(std::uint64_t round) {
    std::vector<Range> dirty;
    for (Address page = (round - 1) * page_bytes; page < bytes.size(); page += round * page_bytes) {
      bytes.replace(page, page_bytes, page_bytes, static_cast<char>(round));
      dirty.push_back({page, page + page_bytes});
    }
    return dirty;
  }

  Result<> read(std::span<const Range> ranges, char* into) override {
    for (const Range& range : ranges) into += bytes.copy(into, range.size(), range.start);
    return {};
  }
  Result<> write(std::span<const Range> ranges, const char* from) override {
    for (const Range& range : ranges) {
      bytes.replace(range.start, range.size(), from, range.size());
      from += range.size();
    }
    return {};
  }
  [[nodiscard]] bool starts_as_zeros(Address) const override { return true; }

  std::string bytes = std::string(page_count * page_bytes, '\0');
};

/// Too long to stay in a checkpoint's record, after a few rounds.
std::string journal_after(std::uint64_t rounds) {
  std::string journal;
  for (std::uint64_t round = 1; round <= rounds; ++round)
    journal.append(1500, static_cast<char>(round));
  return journal;
}

/// What has been reported complete, in rounds.
struct Reported {
  std::uint64_t checkpoints = 0;
  std::uint64_t journal_writes = 0;
};

io::Address address_of(std::size_t node) { return {fmt::format("host-{}", node), 1}; }

/// A node whose one process, in each round, writes to its journal and its memory, and is saved.
class Node final : public store::WholeLogOwner, image::Source {
 public:
  Node(sim::Machine& machine, const store::Options& options, Reported& reported)
      : loop_(machine.loop()),
        reported_(reported),
        port_(machine.network().listen(address_of(options.self.value())).value()),
        packer_(loop_.make_worker("packer", 1)),
        store_(
            store::open(loop_, machine.network(), *port_, machine.disk(), options, *this).value()) {
  }

  void on_owned(ShardId shard, Ballot ballot, std::vector<store::Record> records) override {
    log_.emplace(*store_, shard, ballot, records.empty() ? LogIndex{} : records.back().index);
    auto histories = read_histories(*log_, records);
    ASSERT_TRUE(histories) << histories.error().message;
    history_ = histories->empty() ? History::create(*log_, ProcessId{1, 1}, {})
                                  : std::move(histories->front());
    restore();
    if (!::testing::Test::HasFailure()) run_round();
  }
  void on_committed(ShardId, LogIndex through) override { log_->on_committed(through); }
  void on_lost(ShardId) override {
    writer_.reset();
    history_.reset();
    log_.reset();
  }
  void on_quiesce(Task done) override { done(); }
  void on_hand_over(ShardId, Task) override {}
  [[nodiscard]] bool is_recovering() const override { return false; }

  /// An owner has restored and checked the last checkpoint, or has made it.
  [[nodiscard]] bool is_done() const {
    return history_ && history_->checkpoint().count() == round_count && log_->is_committed();
  }

  /// As a node does with processes that have been idle. Another one's batch goes first, and is too
  /// big for a replica to be sent it and what follows at once.
  void carry_forward() {
    Record other;
    other.set_process(ProcessId{2, 2}.bytes());
    other.mutable_batch()->add_entries()->mutable_random()->resize(3 << 20);
    const LogIndex keep_from = log_->append(other, {});
    history_->carry_forward();
    store_->trim(log_->shard(), keep_from);
  }

 private:
  Result<std::string> blob(BlobId id) override { return read_packed_blob(*store_, id); }
  Result<image::PinnedFile> file(FileId) override { return fail(ENOENT); }

  void restore() {
    const Checkpoint& checkpoint = history_->checkpoint();
    EXPECT_GE(checkpoint.count(), reported_.checkpoints);
    EXPECT_GE(history_->next_batch(), reported_.journal_writes);
    memory_ = {};
    pages_ = {};
    image::SavedPages saved;
    for (const std::string& piece : checkpoint.image()) {
      ASSERT_TRUE(saved.ParseFromString(blob(stored_id<BlobId>(piece)).value_or("missing")));
    }
    const Result<> restored = pages_.restore(saved, *this, memory_);
    ASSERT_TRUE(restored) << restored.error().message;
    EXPECT_TRUE(memory_.bytes == Memory::after(checkpoint.count()).bytes) << "its pages are mixed";
    EXPECT_TRUE(read_journal() == journal_after(history_->next_batch())) << "its journal is torn";
    // What one owner has restored, no later one may lack.
    reported_ = {checkpoint.count(), history_->next_batch()};
  }

  std::string read_journal() {
    const Stream* stream = history_->streams().find("journal");
    if (stream == nullptr) return {};
    std::string bytes;
    for (const auto& chunk : stream->chunks())
      bytes += blob(stored_id<BlobId>(chunk.blob())).value_or("");
    return bytes + stream->tail();
  }

  void write_journal(std::uint64_t round) {
    Batch batch;
    Entry::Append& append = *batch.add_entries()->mutable_append();
    append.set_stream("journal");
    append.set_bytes(journal_after(round).substr(journal_after(round - 1).size()));
    log_->when_committed(history_->append(batch),
                         [this, round] { reported_.journal_writes = round; });
  }

  void run_round() {
    const std::uint64_t round = history_->checkpoint().count() + 1;
    if (round > round_count) return;
    if (history_->next_batch() < round) write_journal(round);
    CheckpointWriter::Draft draft;
    image::SavedPages saved;
    ASSERT_TRUE(pages_.save(memory_.run(round), memory_, saved, draft.snapshot));
    draft.serialise_image = [saved] { return saved.SerializeAsString(); };
    draft.checkpoint.set_count(round);
    draft.checkpoint.set_next_batch(round);
    history_->streams().save(*draft.checkpoint.mutable_streams());
    writer_ = std::make_unique<CheckpointWriter>(*packer_, *history_, std::move(draft),
                                                 [this, round](LogIndex index) {
                                                   writer_.reset();
                                                   // As a node may, it trims before the checkpoint
                                                   // is committed.
                                                   store_->trim(log_->shard(), history_->oldest());
                                                   log_->when_committed(index, [this, round] {
                                                     reported_.checkpoints = round;
                                                     pause_ = loop_.after(700ms, [this] {
                                                       if (history_ && !writer_) run_round();
                                                     });
                                                   });
                                                 });
  }

  io::Loop& loop_;
  Reported& reported_;
  std::unique_ptr<io::Port> port_;
  std::unique_ptr<io::Worker> packer_;
  std::unique_ptr<store::Store> store_;
  std::optional<ShardLog> log_;
  std::unique_ptr<History> history_;
  std::unique_ptr<CheckpointWriter> writer_;
  Memory memory_;
  image::PageStore pages_;
  Hold pause_;
};

class Site {
 public:
  Site(std::uint64_t seed, std::size_t node_count) : world_(seed), nodes_(node_count) {
    store::AdminRequest request;
    store::ShardConfig& config = *request.add_create();
    config.set_shard_count(1);
    config.set_version(1);
    for (std::size_t node = 0; node < node_count; ++node) {
      machines_.emplace_back(world_, address_of(node).host);
      options_.nodes[NodeId{node}] = address_of(node);
      config.add_members(node);
    }
    create_ = request.SerializeAsString();
    start();
  }

  /// Cuts the power at one of a node's disk calls: its own, or the whole site's. False if all the
  /// rounds end before that call.
  bool run(std::size_t victim, std::uint64_t call, bool whole_site) {
    bool is_reached = false;
    machines_[victim].disk().freeze_after(call, [&] { is_reached = true; });
    EXPECT_TRUE(world_.clock.run_until([&] { return is_reached || is_done(); }, 1min));
    if (!is_reached) return false;
    whole_site ? cut_all_power() : machines_[victim].cut_power();
    // Long enough, sometimes, for another node to take over.
    world_.clock.run_for(call % 3 * 1500ms);
    start();
    EXPECT_TRUE(world_.clock.run_until([&] { return is_done(); }, 1min));
    cut_all_power();
    start();
    EXPECT_TRUE(world_.clock.run_until([&] { return is_done(); }, 1min));
    return true;
  }

  /// Goes through all the rounds, and begins to carry the last checkpoint forward.
  Site& carry_forward() {
    EXPECT_TRUE(world_.clock.run_until([&] { return is_done(); }, 1min));
    world_.clock.run_for(1s);
    for (Node* node : nodes_) {
      if (node->is_done()) node->carry_forward();
    }
    return *this;
  }

 private:
  void cut_all_power() {
    for (sim::Machine& machine : machines_) machine.cut_power();
  }

  /// Like the coordinator, it asks for the shard until each node has it.
  void start() {
    for (std::size_t node = 0; node < nodes_.size(); ++node) {
      options_.self = NodeId{node};
      if (!machines_[node].running())
        nodes_[node] = &machines_[node].start<Node>(options_, reported_);
      auto& link = links_.emplace_back(network_.dial(address_of(node), "store.admin/2"));
      link->start({.on_message = [](std::string_view) {}, .on_close = [](const Error&) {}});
      link->send(create_);
    }
  }

  [[nodiscard]] bool is_done() const {
    return ::testing::Test::HasFailure() || std::ranges::any_of(nodes_, &Node::is_done);
  }

  sim::World world_;
  Reported reported_;
  store::Options options_{.log_file_bytes = 8 << 10, .reserve_bytes = 32 << 10};
  std::string create_;
  std::deque<sim::Machine> machines_;
  std::vector<Node*> nodes_;
  sim::Latency no_latency_;
  sim::Loop loop_{world_.clock, world_.chance, no_latency_};
  sim::Network network_{world_.fabric, loop_, "operator"};
  std::vector<std::unique_ptr<io::Link>> links_;
};

/// The number of nodes, and whether a cut takes them all.
using CheckpointSyncPoints = ::testing::TestWithParam<std::tuple<std::size_t, bool>>;

TEST_P(CheckpointSyncPoints, LeaveOneWholeCheckpointThatIsNoOlderThanReported) {
  const auto [node_count, whole_site] = GetParam();
  spdlog::set_level(spdlog::level::off);
  std::uint64_t cuts = 0;
  // The seed decides the order of events, and which unsynced sectors survive.
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    for (std::size_t victim = 0; victim < node_count; ++victim) {
      for (std::uint64_t call = 0; !HasFailure(); ++call, ++cuts) {
        SCOPED_TRACE(fmt::format("seed {}, node {}, disk call {}", seed, victim, call));
        if (!Site(seed, node_count).run(victim, call, whole_site)) break;
      }
    }
  }
  fmt::print("cut the power at {} disk calls\n", cuts);
  EXPECT_GT(cuts, 4 * round_count * node_count);
}

TEST_P(CheckpointSyncPoints, KeepACheckpointThatIsBeingCarriedForward) {
  const auto [node_count, whole_site] = GetParam();
  spdlog::set_level(spdlog::level::off);
  std::uint64_t cuts = 0;
  for (std::size_t victim = 0; victim < node_count; ++victim) {
    for (std::uint64_t call = 0; !HasFailure(); ++call, ++cuts) {
      SCOPED_TRACE(fmt::format("node {}, disk call {}", victim, call));
      if (!Site(1, node_count).carry_forward().run(victim, call, whole_site)) break;
    }
  }
  EXPECT_GT(cuts, node_count);
}

INSTANTIATE_TEST_SUITE_P(Sites, CheckpointSyncPoints,
                         ::testing::Values(std::tuple(1, true), std::tuple(4, true),
                                           std::tuple(4, false)));

}  // namespace
}  // namespace perdure::process
