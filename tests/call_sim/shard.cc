#include "tests/call_sim/shard.h"

#include <set>

#include "process/history/history.h"

namespace perdure::call_sim {

using store::LogIndex;

Shard::Shard(std::size_t number, Record& record) : ProcessModel{number, record} {
  outside::Spec spec = make_spec();
  spec.set_executable(FileId{1, 1}.bytes());
  testing::MemoryShard store;
  process::ShardLog first(store, ShardId{number}, ballot, {});
  process::History::create(first, ProcessId{1, number}, process::first_base(spec));
  for (const store::Record& created : store.records) log.push_back({created.payload});
  committed = log.size();
}

std::vector<store::Record> Shard::peek(io::Loop& chance) const {
  std::vector<store::Record> found;
  for (std::size_t i = trimmed, lag = chance.random() % 8; i + lag < log.size(); ++i) {
    found.push_back({LogIndex{i + 1}, log[i].payload});
  }
  return found;
}

std::vector<store::Record> Shard::pass_on(io::Loop& chance) {
  ballot = ballot.next();
  const std::size_t in_doubt = log.size() - committed;
  const std::size_t survivors = chance.random() % (in_doubt + 1);
  if (survivors > 0) ++record.counts["uncommitted records survived a takeover"];
  if (survivors < in_doubt) ++record.counts["uncommitted records were lost"];
  log.resize(committed += survivors);

  std::vector<store::Record> found;
  std::set<BlobId> named;
  const bool has_forgotten = chance.random() % 2 == 0;
  for (std::size_t i = trimmed; i < log.size(); ++i) {
    named.insert(log[i].blobs.begin(), log[i].blobs.end());
    if (!log[i].is_forgotten || !has_forgotten) found.push_back({LogIndex{i + 1}, log[i].payload});
  }
  std::erase_if(blobs, [&](const auto& blob) { return !named.contains(blob.first); });
  return found;
}

LogIndex Writer::append(ShardId, std::string_view payload, std::span<const BlobId> blobs) {
  if (ballot_ == Ballot{}) shard_.record.violation("P4: a rehearsal has written to the log");
  appended_ = appended_.next();
  if (is_current()) shard_.log.push_back({std::string(payload), {blobs.begin(), blobs.end()}});
  if (!commit_) commit_soon();
  return appended_;
}

void Writer::trim(ShardId, LogIndex keep_from) {
  after_commit([this, keep_from] {
    shard_.trimmed = std::max<std::size_t>(shard_.trimmed, keep_from.value() - 1);
  });
}

void Writer::forget(ShardId, const std::vector<LogIndex>& records) {
  after_commit([this, records] {
    for (const LogIndex index : records) shard_.log.at(index.value() - 1).is_forgotten = true;
  });
}

Hold Writer::put_blob(ShardId, BlobId id, std::shared_ptr<const std::string> bytes, store::PutHints,
                      Task done) {
  shard_.blobs[id] = *bytes;
  return loop_.after(delay(), std::move(done));
}

void Writer::confirm(ShardId, Task done) {
  confirmations_.push_back(loop_.after(delay(), [this, done = std::move(done)]() mutable {
    if (is_current()) done();
  }));
}

Result<std::string> Writer::read_blob(BlobId id) {
  if (shard_.blobs.contains(id)) return shard_.blobs[id];
  if (is_current()) shard_.record.violation("P2: {} lacks a blob", shard_.process_name());
  return fail(ENODATA);
}

Duration Writer::delay() {
  return std::max(shard_.stalled_until - loop_.now(), Duration{}) + loop_.random() % 5000 * 1us;
}

void Writer::commit_soon() {
  commit_ = loop_.after(delay(), [this, through = appended_] {
    if (!is_current()) return;
    commit_ = {};
    shard_.committed = through.value();
    for (; !changes_.empty() && changes_.front().first <= through; changes_.pop_front()) {
      changes_.front().second();
    }
    if (appended_ > through) commit_soon();
    on_committed_(through);
  });
}

void Writer::after_commit(Task change) {
  if (!is_current()) return;
  if (!commit_) return change();
  changes_.emplace_back(appended_, std::move(change));
}

}  // namespace perdure::call_sim
