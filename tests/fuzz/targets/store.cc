// The store's files.

#include <algorithm>
#include <cstring>

#include "sim/disk.h"
#include "store/blobs/blobs.pb.h"
#include "store/blobs/pack.h"
#include "store/blobs/transfer.h"
#include "store/log/messages.h"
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

/// The record of the newest file is a copy of its header.
Result<store::Recovered> recover(const std::string& log) {
  Folder folder(
      {{"log-0-0", log}, {store::last_file_record(0), log.substr(0, store::sector_bytes)}});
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
    const std::string payload = fmt::format("entry {}", number);
    if (number++ == 2) {
      store::disk::EntryColumns& columns = *change.mutable_columns();
      columns.add_ballots(7);
      columns.add_payload_sizes(payload.size());
      columns.add_blob_counts(1);
      columns.set_payloads(payload);
      columns.set_blob_ids(blob.bytes());
      continue;
    }
    store::wire::Entry& entry = *change.add_entries();
    entry.set_ballot(7);
    entry.set_payload(payload);
    entry.set_blob_ids(blob.bytes());
  }
  return batches;
}

/// A header and then batches, each in a sound frame, and the blank that ends them.
std::string frame_log(const std::vector<std::string>& payloads) {
  disk::FileHeader header;
  header.ParseFromString(payloads.front());
  std::string file;
  for (const std::string& payload : payloads) {
    if (payload.empty()) continue;
    file += store::make_frame(payload, file.empty() ? 0 : header.salt(), file.size());
  }
  return file + store::make_blanks(header.salt(), file.size(), file.size() + store::sector_bytes);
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
  return recover(frame_log(split(input))).has_value();
}

const Registration wal_recovery("wal_recovery", {recover_payloads, payload_seeds});

Seeds file_seeds() { return {frame_log(split(payload_seeds().front()))}; }

/// Damage is refused, or at most costs the last batches. It never yields an entry of its own.
bool recover_file(std::string_view input) {
  const auto recovered = recover(std::string(input));
  if (!recovered) return false;
  for (const store::SavedLog& log : recovered->logs) {
    std::uint64_t index = log.base.index;
    for (const store::SavedEntry& saved : log.entries) {
      INVARIANT(saved.entry.payload() == fmt::format("entry {}", ++index));
    }
  }
  return true;
}

const Registration wal_frames("wal_frames", {recover_file, file_seeds});

Seeds slice_seeds() {
  std::string slice;
  store::Entry(Ballot{7}, "entry", std::array{blob}).append_to(slice);
  store::SliceHeader{.ticket = 1, .head = {Ballot{7}, 1}, .base_config = ""}.append_to(slice);
  return {slice};
}

/// Whatever is accepted reads the same once it has been passed on.
bool read_slice(std::string_view input) {
  const auto pass_on = [](std::string_view message) -> Result<std::string> {
    store::Slice slice;
    TRY(slice.parse(message));
    std::string passed;
    for (const store::Entry& entry : slice.entries) entry.append_to(passed);
    slice.append_to(passed);
    return passed;
  };
  std::ignore = store::Advance::parse(input);
  const Result<std::string> passed = pass_on(input);
  INVARIANT(!passed || pass_on(*passed).value() == *passed);
  return passed.has_value();
}

const Registration log_slices("log_slices", {read_slice, slice_seeds});

store::Blob blob_of(std::uint64_t size) {
  return {{size, size}, std::make_shared<const std::string>(size, static_cast<char>(size))};
}

/// The index file, and the data file.
Seeds pack_seeds() {
  Folder folder;
  store::Pack pack(folder.disk);
  for (const std::uint64_t size : {0, 30, 4100}) {
    INVARIANT(pack.write(std::array{blob_of(size)}, store::Urgency::urgent).has_value());
  }
  const sim::Disk::Image files = folder.disk.image();
  return {files.at(std::string(store::blob_index_file)) + std::string(separator) +
          files.at(std::string(store::blob_data_file))};
}

/// Whatever is read is right, and stays so when more is written.
bool read_pack(std::string index, std::string data) {
  Folder folder(sim::Disk::Image{{std::string(store::blob_index_file), std::move(index)},
                                 {std::string(store::blob_data_file), std::move(data)}});
  const auto open = [&] { return store::Pack::open(folder.disk, *folder.disk.list()).value(); };
  const auto pack = open();
  std::vector<store::BlobPart> sound;
  for (const store::Placement& found : pack->list()) {
    const auto bytes = pack->read(std::array{store::BlobPart{found.id}}, {}).front();
    INVARIANT(bytes ? blob_of(found.id.low).bytes->starts_with(*bytes) : bytes.error().code == EIO);
    INVARIANT(!bytes || bytes->size() == found.size);
    if (bytes) sound.push_back({found.id});
  }
  const bool accepted = !sound.empty();
  const store::Blob fresh = blob_of(700);
  INVARIANT(pack->write({&fresh, 1}, store::Urgency::urgent).has_value());
  for (const auto& bytes : open()->read(sound, {})) INVARIANT(bytes.has_value());
  return accepted;
}

bool read_pack_files(std::string_view input) {
  const std::vector<std::string> files = split(input);
  return read_pack(files.front(), files.back());
}

const Registration blob_pack("blob_pack", {read_pack_files, pack_seeds, 5'000});

/// Entries without their checksums, which are then made right.
Seeds entry_seeds() {
  const std::string index = split(pack_seeds().front()).front();
  std::string entries;
  for (std::size_t at = 0; at < index.size(); at += store::index_entry_bytes) {
    const std::string entry = index.substr(at, store::index_entry_bytes);
    if (store::read_index_entry(entry)) entries += entry.substr(0, sizeof(store::Placement));
  }
  return {entries};
}

bool read_entries(std::string_view input) {
  static const std::string data = split(pack_seeds().front()).back();
  std::string index;
  for (store::Placement entry; input.size() >= sizeof entry; input.remove_prefix(sizeof entry)) {
    std::memcpy(&entry, input.data(), sizeof entry);
    index += store::write_index_entry(entry);
  }
  return read_pack(std::move(index), data);
}

const Registration blob_index("blob_index", {read_entries, entry_seeds, 5'000});

Seeds transfer_seeds() {
  store::wire::BlobHeader header;
  header.set_id(blob.bytes());
  header.set_size(10);
  return {fmt::format("{0}{1}some {1}bytes", header.SerializeAsString(), separator)};
}

bool receive_blobs(std::string_view input) {
  store::BlobReceiver receiver;
  bool received = false;
  for (const std::string& message : split(input)) {
    const auto taken = receiver.take(message);
    if (!taken) return false;
    if (!*taken || !(*taken)->blob.bytes) continue;
    INVARIANT((*taken)->blob.bytes->empty() || (*taken)->blob.bytes->ends_with(message));
    received = true;
  }
  return received;
}

const Registration blob_transfers("blob_transfers", {receive_blobs, transfer_seeds});

bool read_file_name(std::string_view input) {
  const auto log = store::WalFileName::parse(std::string(input));
  INVARIANT(!log || log->text() == input);
  return log.has_value();
}

Seeds name_seeds() { return {store::WalFileName{3, 14}.text()}; }

const Registration store_file_names("store_file_names", {read_file_name, name_seeds});

}  // namespace
}  // namespace perdure::fuzz
