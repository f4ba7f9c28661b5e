#include "store/wal/replay.h"

#include "base/fields.h"
#include "legacy/store/entry_columns.h"
#include "store/peers/lineage.h"
#include "store/wal/wal.pb.h"

namespace perdure::store {
namespace {

auto nonsense() { return fail(EIO, "the store's log holds a batch that makes no sense"); }

/// Of the message that `outer` is at.
std::uint64_t number_in(protozero::pbf_reader& outer, int field) {
  protozero::pbf_reader message = outer.get_message();
  return message.next(field, protozero::pbf_wire_type::varint) ? message.get_uint64() : 0;
}

void take_state(const disk::Change& change, SavedLog& log) {
  log.config = change.config();
  log.promise = Ballot{change.promise()};
  log.whole = change.whole();
  log.base = Position::from(change.base());
  log.replaced_by = change.replaced_by();
  log.floor = Position::from(change.floor());
  log.era = change.era();
  log.removed = change.removed();
  log.erasure = change.erasure();
  log.is_erased = change.is_erased();
  log.is_only_learned = change.is_only_learned();
  log.is_hot_copy = change.is_hot_copy();
}

}  // namespace

Result<> WalReplay::read_change(std::string_view bytes) {
  change_.shard = change_.base = change_.first_index = 0;
  change_.entries.clear();
  change_.columns = {};
  change_.state.clear();
  const char* start = bytes.data();
  return read_fields(bytes, [&](protozero::pbf_reader& field) -> Result<> {
    bool is_state = true;
    switch (field.tag_and_type()) {
      case bytes_field(disk::Change::kConfigFieldNumber):
        change_.shard = number_in(field, ShardConfig::kShardFieldNumber);
        break;
      case bytes_field(disk::Change::kBaseFieldNumber):
        change_.base = number_in(field, wire::Position::kIndexFieldNumber);
        break;
      case number_field(disk::Change::kFirstIndexFieldNumber):
        change_.first_index = field.get_uint64();
        break;
      case bytes_field(disk::Change::kEntriesFieldNumber):
        change_.entries.push_back(read_bytes(field));
        is_state = false;
        break;
      case bytes_field(disk::Change::kColumnsFieldNumber):
        change_.columns = read_bytes(field);
        is_state = false;
        break;
      default:
        field.skip();
    }
    const char* end = field.data().data();
    if (is_state) change_.state.append(start, end - start);
    start = end;
    return {};
  });
}

Result<std::uint64_t> WalReplay::each_change(std::string_view batch, auto visit) {
  std::uint64_t number = 0;
  lineage_change_ = {};
  const Result<> read = read_fields(batch, [&](protozero::pbf_reader& field) -> Result<> {
    switch (field.tag_and_type()) {
      case number_field(disk::Batch::kNumberFieldNumber):
        number = field.get_uint64();
        return {};
      case bytes_field(disk::Batch::kChangesFieldNumber):
        TRY(read_change(read_bytes(field)));
        return visit();
      case bytes_field(disk::Batch::kLineageFieldNumber):
        lineage_change_ = read_bytes(field);
        return {};
      default:
        field.skip();
        return {};
    }
  });
  if (read) return number;
  return read.error().code == EIO ? std::unexpected(read.error()) : nonsense();
}

Result<> WalReplay::foresee(std::string_view batch) {
  TRY(each_change(batch, [this]() -> Result<> {
    shards_[change_.shard].last_base = change_.base;
    return {};
  }));
  return {};
}

Result<> WalReplay::apply(std::string_view batch, std::uint64_t number) {
  const std::uint64_t found = TRY(each_change(batch, [&] { return apply_change(number); }));
  wire::Lineage change;
  if (found != number ||
      !change.ParseFromArray(lineage_change_.data(), std::ssize(lineage_change_))) {
    return nonsense();
  }
  if (!lineage_change_.empty()) Lineage::apply(change, lineage_);
  return {};
}

Result<> WalReplay::apply_change(std::uint64_t batch) {
  auto& [log, first, last_base, state] = shards_[change_.shard];
  state.swap(change_.state);
  log.batch = batch;
  auto& entries = log.entries;
  if (change_.first_index < first || change_.first_index > first + entries.size()) {
    first = change_.first_index;
  }
  while (first + entries.size() > change_.first_index) entries.pop_back();
  for (const std::string_view bytes : change_.entries) {
    const bool will_be_trimmed = first + entries.size() <= last_base;
    entries.push_back(
        {will_be_trimmed ? Entry({}, {}) : TRY(Entry::read({bytes.data(), bytes.size()})), batch});
  }
  if (!change_.columns.empty()) {
    disk::EntryColumns columns;
    if (!columns.ParseFromArray(change_.columns.data(), std::ssize(change_.columns)))
      return nonsense();
    std::vector<Entry> added = TRY(entries_in(columns));
    for (Entry& entry : added) entries.push_back({std::move(entry), batch});
  }
  for (; first <= change_.base && !entries.empty(); ++first) entries.pop_front();
  return {};
}

Result<std::vector<SavedLog>> WalReplay::finish() {
  std::vector<SavedLog> logs;
  // Growing would copy the logs.
  logs.reserve(shards_.size());
  for (auto& [number, shard] : shards_) {
    disk::Change last;
    if (!last.ParseFromString(shard.state)) return nonsense();
    take_state(last, shard.log);
    if (shard.first != shard.log.base.index + 1 || shard.first <= shard.last_base) {
      return fail(EIO, "the store's log of shard {} has a gap", number);
    }
    logs.push_back(std::move(shard.log));
  }
  return logs;
}

}  // namespace perdure::store
