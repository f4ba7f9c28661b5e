// The store's files.

#include <algorithm>

#include "sim/disk.h"
#include "store/blobs/blob_file.h"
#include "store/wal/frame.h"
#include "store/wal/recovery.h"
#include "tests/fuzz/target.h"

namespace perdure::fuzz {
namespace {

namespace disk = store::disk;

constexpr NodeId node{1};
constexpr BlobId blob{1, 2};

struct Folder {
  explicit Folder(const sim::Disk::Image& files = {}) { disk.restore(files); }

  sim::Chance chance{1};
  sim::Disk disk{chance};
};

Result<store::Recovered> recover(const sim::Disk::Image& files) {
  Folder folder(files);
  return store::recover(folder.disk, folder.disk.list().value(), {.self = node});
}

std::vector<disk::Batch> some_batches() {
  std::vector<disk::Batch> batches(3);
  for (std::uint64_t number = 1; disk::Batch & batch : batches) {
    batch.set_number(number);
    batch.set_oldest_needed(1);
    disk::Change& change = *batch.add_changes();
    change.mutable_config()->set_shard_count(8);
    change.mutable_config()->add_members(node.value());
    change.set_promise(7);
    change.set_first_index(number);
    change.mutable_base()->set_index(number / 3);
    store::Entry entry{.ballot = Ballot{7}, .payload = fmt::format("entry {}", number++)};
    entry.blobs.push_back(blob);
    store::pack(entry, *change.mutable_entries());
  }
  return batches;
}

/// A header and then batches, each in a sound frame.
std::string frame_log(const std::vector<std::string>& payloads) {
  disk::FileHeader header;
  header.ParseFromString(payloads.front());
  std::string file;
  for (const std::string& payload : payloads) {
    if (payload.empty()) continue;
    file += store::make_frame(payload, file.empty() ? 0 : header.salt(), file.size());
  }
  return file;
}

Seeds payload_seeds() {
  disk::FileHeader header;
  header.set_format(store::wal_format);
  header.set_node(node.value());
  header.set_generation(1);
  header.set_first_batch(1);
  header.set_salt(99);
  return {header.SerializeAsString() + std::string(separator) + join(some_batches())};
}

/// Behind the checksums, where only a defect could have put nonsense.
bool recover_payloads(std::string_view input) {
  return recover({{"log-0-0", frame_log(split(input))}}).has_value();
}

const Registration wal_recovery("wal_recovery", {recover_payloads, payload_seeds});

Seeds file_seeds() { return {frame_log(split(payload_seeds().front()))}; }

/// Damage is refused, or at most costs the last batches. It never yields an entry of its own.
bool recover_file(std::string_view input) {
  const auto recovered = recover({{"log-0-0", std::string(input)}});
  if (!recovered) return false;
  for (const store::SavedLog& log : recovered->logs) {
    std::uint64_t index = log.base.index;
    for (const auto& [entry, batch] : log.entries) {
      INVARIANT(entry.payload == fmt::format("entry {}", ++index));
    }
  }
  return true;
}

const Registration wal_frames("wal_frames", {recover_file, file_seeds});

std::string file_of_blob(std::string_view bytes) {
  Folder folder;
  const auto file = store::write_blob_file(folder.disk, blob, bytes).value();
  return file->read(0, file->size().value()).value();
}

Seeds blob_seeds() { return {file_of_blob("some pages of a checkpoint")}; }

bool read_blob(std::string_view input) {
  Folder folder(sim::Disk::Image{{store::blob_file_name(blob), std::string(input)}});
  const auto bytes = store::read_blob_file(folder.disk, blob);
  INVARIANT(bytes ? file_of_blob(*bytes) == input : bytes.error().code == EIO);
  return bytes.has_value();
}

const Registration blob_file("blob_file", {read_blob, blob_seeds});

bool read_file_name(std::string_view input) {
  const auto id = store::blob_of_file(input);
  const auto log = store::WalFileName::parse(std::string(input));
  INVARIANT((!id || store::blob_file_name(*id) == input) && (!log || log->text() == input));
  return id || log;
}

Seeds name_seeds() { return {store::blob_file_name(blob), store::WalFileName{3, 14}.text()}; }

const Registration store_file_names("store_file_names", {read_file_name, name_seeds});

}  // namespace
}  // namespace perdure::fuzz
