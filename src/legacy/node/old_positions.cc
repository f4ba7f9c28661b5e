#include "legacy/node/old_positions.h"

#include <unistd.h>

#include <algorithm>

#include "base/anchor.h"
#include "base/fields.h"
#include "base/hash.h"
#include "io/disk.h"
#include "legacy/node/old_positions.pb.h"
#include "legacy/volumes/import.h"

namespace perdure::node {
namespace {

constexpr int rider_field = 30;
constexpr std::uint64_t given_up = std::uint64_t{1} << 62;

std::string checksum_of(std::string_view body) { return fmt::format("{:016x}", hash64(body)); }

/// Empty if the file is missing, unfinished or damaged.
Result<std::optional<std::string>> read_checked(const Path& file) {
  const Result<std::string> bytes = read_file(file);
  if (!bytes && bytes.error().code == ENOENT) return std::nullopt;
  if (!bytes) return std::unexpected(bytes.error());
  std::string body = bytes->substr(std::min(bytes->size(), checksum_of("").size()));
  if (!bytes->starts_with(checksum_of(body))) return std::nullopt;
  return body;
}

names::Position position_at(std::uint64_t incarnation, std::uint64_t nonce, std::uint64_t commit) {
  names::Position position;
  position.set_incarnation(incarnation);
  position.set_nonce(nonce);
  position.set_commit(commit);
  return position;
}

void add_log(volumes::OldPositions& positions, const store::Store& store, ShardId shard) {
  PositionRider rider;
  store.peek(shard, [&](std::string_view record) {
    const std::optional<std::string_view> bytes = find_bytes(record, rider_field);
    if (!bytes || !rider.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()))) return;
    for (const calls::Sighting& seen : rider.seen()) {
      positions.raise(seen.volume(), position_at(seen.incarnation(), seen.nonce(), seen.commit()));
    }
  });
}

Result<std::vector<Path>> list_fence_files(const Path& folder) {
  std::vector<Path> files;
  const auto disk = TRY(io::open_disk(folder));
  for (const std::string& name : TRY(disk->list())) {
    if (name.starts_with("fences-")) files.push_back(folder / name);
  }
  return files;
}

Result<> add_fences(volumes::OldPositions& positions, const Path& file) {
  FenceList list;
  if (!list.ParseFromString(TRY(read_checked(file)).value_or(""))) return {};
  for (const FenceList::Fence& fence : list.fences()) {
    if (fence.admitted() >= given_up) {
      positions.retire(fence.volume());
    } else if (fence.nonce() != 0) {
      positions.raise(fence.volume(), position_at(fence.admitted(), fence.nonce(), 0));
    }
  }
  return {};
}

bool is_of_earlier_release(const store::ShardStatus& status) {
  return status.config().volume_shards() == 0;
}

bool is_used_volume_shard(const store::ShardStatus& status) {
  return status.config().shard() >= status.config().shard_count() && status.ballot() > 0;
}

}  // namespace

Result<std::string> keep_old_positions(const Path& folder, store::Store& store,
                                       const std::vector<names::Entry>& table) {
  const std::vector<store::ShardStatus> replicas = store.status();
  volumes::OldPositions positions;
  if (std::ranges::none_of(replicas, is_of_earlier_release)) return positions.encode();
  const Path file = folder / "old-positions";
  const std::vector<Path> fence_files = TRY(list_fence_files(folder / "store"));
  if (std::ranges::any_of(replicas, is_used_volume_shard)) {
    for (const Path& fences : fence_files) ::unlink(anchored(fences).c_str());
    ::unlink(anchored(file).c_str());
    return positions.encode();
  }
  if (std::optional<std::string> saved = TRY(read_checked(file))) return *std::move(saved);

  for (const store::ShardStatus& status : replicas) {
    add_log(positions, store, ShardId{status.config().shard()});
  }
  for (const Path& fences : fence_files) TRY(add_fences(positions, fences));
  for (const names::Entry& entry : table) {
    positions.raise(entry.volume(), entry.position());
    for (const std::string& volume : entry.former_volumes()) positions.retire(volume);
  }
  std::string record = positions.encode();
  TRY(store.draw_on_reserve(record.size() + 2 * io::block_bytes_max,
                            [&] { return replace_file(file, checksum_of(record) + record); }));
  return record;
}

}  // namespace perdure::node
