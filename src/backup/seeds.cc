#include "backup/seeds.h"

#include <set>

#include "backup/connection.h"
#include "kit/copies/losses.h"
#include "kit/copies/seeding.h"
#include "kit/copies/transfer.h"

namespace perdure::backup {
namespace {

using kit::copies::Chunk;

PieceId piece_of(const Chunk& chunk) { return {chunk.hash_high(), chunk.hash_low()}; }

Result<Seed> fetch_from(Connection& source, Archive& archive, kit::copies::SeedRequest request,
                        const std::function<Result<>()>& between) {
  Seed seed;
  seed.set_volume(request.volume());
  // Those of the seed whose bytes the request asks for.
  std::vector<Chunk*> awaited;
  for (;;) {
    TRY(between());
    const auto reply = TRY(source.ask<kit::copies::SeedReply>(std::exchange(request, {})));
    if (reply.has_refusal()) return source.blame(reply.refusal());
    for (int read = 0; Chunk * chunk : std::exchange(awaited, {})) {
      // An object may have changed since it was listed.
      const PieceId id = TRY(archive.add(reply.reads().at(read++).data()));
      chunk->set_hash_high(id.high);
      chunk->set_hash_low(id.low);
    }
    seed.set_losses(reply.losses());
    if (reply.listing().empty()) return seed;
    for (const Chunk& listed : reply.listing()) {
      Chunk& chunk = *seed.add_chunks() = listed;
      if (!archive.reuse(piece_of(chunk))) *request.add_reads() = *awaited.emplace_back(&chunk);
    }
  }
}

}  // namespace

Result<Seed> fetch_seed(const site::Context& context, Archive& archive,
                        const volumes::VolumeStatus& status, int turn,
                        const std::function<Result<>()>& between) {
  // Copies lay their rows out differently, so each backup had best ask the same one.
  std::vector<std::uint64_t> nodes;
  for (const auto& [node, copy] : status.copies()) {
    if (copy.phase() == volumes::CopyState::WHOLE) nodes.push_back(node);
  }
  std::ranges::sort(nodes, {}, [&](auto node) { return std::pair(node == status.node(), node); });

  Result<Seed> seed = fail(EAGAIN, "no node has a whole copy");
  for (std::size_t tried = 0; tried < nodes.size(); ++tried) {
    const std::uint64_t node = nodes[(turn + tried) % nodes.size()];
    const site::Part* part = context.site.find(fmt::format("node-{}", node));
    if (part == nullptr) continue;
    kit::copies::SeedRequest request;
    request.set_volume(status.volume().id());
    // The log may begin at the end of its spool, which a busy node may be slow to apply.
    const volumes::CopyState& copy = status.copies().at(node);
    request.set_index_min(std::max(copy.flushed(), copy.spooled()));
    Connection source(context, *part, kit::copies::service_name);
    seed = fetch_from(source, archive, std::move(request), between);
    if (seed || seed.error().code != EAGAIN) return seed;
  }
  return fail(EAGAIN, "cannot copy {}: {}", status.volume().replication().settings().name(),
              seed.error().message);
}

Result<> unpack_seed(const Archive& archive, const Seed& seed, const Path& folder) {
  for (const Chunk& chunk : seed.chunks()) {
    TRY(kit::copies::write_chunk(kit::copies::Folder(folder), chunk,
                                 TRY(archive.read(piece_of(chunk)))));
  }
  return kit::copies::Losses::parse(seed.losses()).save(kit::copies::Folder(folder));
}

}  // namespace perdure::backup
