#include "files/private/archive.h"

#include "files/tree/status.h"
#include "io/loop_lock.h"

namespace perdure::files {
namespace {

constexpr std::size_t pack_bytes_max = 4 << 20;
constexpr std::size_t small_pack_bytes = 256 << 10;
/// A description up to this size is not worth a blob.
constexpr std::size_t in_place_bytes_max = 4096;

template <typename Visit>
void for_each_chunk(InodeMap& inodes, Visit visit) {
  for (auto& [number, inode] : inodes) {
    for (auto& [index, chunk] : inode.content.chunks()) visit(chunk);
  }
}

Result<BlobId> parse_blob_id(std::string_view bytes) {
  const std::optional<BlobId> id = BlobId::parse(bytes);
  if (!id) return fail(EBADMSG, "the checkpoint's /tmp names no valid blob");
  return *id;
}

using Packs = std::vector<std::pair<BlobId, std::string>>;

Result<Inode> restore_inode(const SavedInodes::Inode& saved, const Packs& packs) {
  Content::Chunks chunks;
  for (const SavedInodes::Chunk& chunk : saved.chunks()) {
    if (chunk.pack() >= packs.size() ||
        std::uint64_t{chunk.offset()} + chunk.size() > packs[chunk.pack()].second.size()) {
      return fail(EBADMSG, "a file in the checkpoint's /tmp lies outside its blob");
    }
    const auto& [id, bytes] = packs[chunk.pack()];
    chunks[chunk.index()] = {bytes.substr(chunk.offset(), chunk.size()), {{id, chunk.offset()}}};
  }
  Inode inode{restore_status(saved.status()), Content(std::move(chunks))};
  for (const SavedInodes::Name& name : saved.names()) inode.names[name.name()] = name.inode();
  inode.linkable = saved.linkable();
  inode.could_not_move = saved.could_not_move();
  if (saved.is_to_move_out())
    inode.stay = saved.is_stranded() ? Stay::stranded : Stay::until_closed;
  inode.is_stand_in = saved.is_stand_in();
  if (saved.has_window()) inode.window = saved.window();
  return inode;
}

}  // namespace

SavedPrivate Archive::save(Inodes& inodes, image::Snapshot& snapshot) {
  for (const BlobId id : snapshot.lost) {
    if (packs_.erase(id) > 0 || std::ranges::count(last_.blobs(), id.bytes()) > 0)
      last_revision_.reset();
  }
  const bool changed = last_revision_ != inodes.revision();
  if (changed) drop_poor_packs(inodes.all());
  for (const auto& [id, size] : packs_) snapshot.keep_blob(id);
  snapshot.live_parts.insert(live_parts_.begin(), live_parts_.end());
  if (!changed) {
    for (const std::string& id : last_.blobs()) snapshot.keep_blob(*BlobId::parse(id));
    return last_;
  }

  pack_unsaved_chunks(inodes.all(), snapshot);
  if (io::is_job_cancelled()) return {};
  std::string description = describe(inodes).SerializeAsString();
  last_.Clear();
  if (description.size() <= in_place_bytes_max) {
    last_.set_inodes(std::move(description));
  } else {
    for (std::size_t start = 0; start < description.size(); start += pack_bytes_max) {
      last_.add_blobs(snapshot.add_blob(description.substr(start, pack_bytes_max)).bytes());
    }
  }
  last_revision_ = inodes.revision();
  return last_;
}

void Archive::drop_poor_packs(InodeMap& inodes) {
  std::map<BlobId, std::uint64_t> live_bytes;
  bool any_unsaved = false;
  for_each_chunk(inodes, [&](const Content::Chunk& chunk) {
    if (chunk.saved) live_bytes[chunk.saved->pack] += chunk.bytes.size();
    any_unsaved = any_unsaved || !chunk.saved;
  });
  std::erase_if(packs_, [&](const auto& pack) {
    const auto& [id, size] = pack;
    return live_bytes[id] * 2 <= size || (any_unsaved && size < small_pack_bytes);
  });
  live_parts_.clear();
  for (const auto& [id, size] : packs_) {
    if (live_bytes[id] < size) live_parts_[id] = static_cast<double>(live_bytes[id]) / size;
  }
  for_each_chunk(inodes, [&](Content::Chunk& chunk) {
    if (chunk.saved && !packs_.contains(chunk.saved->pack)) chunk.saved.reset();
  });
}

void Archive::pack_unsaved_chunks(InodeMap& inodes, image::Snapshot& snapshot) {
  std::string pack;
  std::vector<std::pair<Content::Chunk*, std::uint32_t>> members;
  const auto seal = [&] {
    const auto size = static_cast<std::uint32_t>(pack.size());
    const BlobId id = snapshot.add_blob(std::exchange(pack, {}));
    packs_[id] = size;
    for (const auto& [chunk, offset] : std::exchange(members, {})) chunk->saved = {id, offset};
  };
  for_each_chunk(inodes, [&](Content::Chunk& chunk) {
    if (chunk.saved || io::is_job_cancelled()) return;
    if (pack.size() + chunk.bytes.size() > pack_bytes_max) seal();
    members.emplace_back(&chunk, pack.size());
    pack.append(chunk.bytes);
  });
  if (!members.empty()) seal();
}

SavedInodes Archive::describe(Inodes& inodes) const {
  SavedInodes saved;
  saved.set_next_inode(inodes.next_number());
  std::map<BlobId, std::uint32_t> pack_indexes;
  for (const auto& [id, size] : packs_) {
    pack_indexes[id] = saved.packs_size();
    saved.add_packs(id.bytes());
  }
  for (auto& [number, inode] : inodes.all()) {
    SavedInodes::Inode& saved_inode = *saved.add_inodes();
    *saved_inode.mutable_status() = save_status(inode.status);
    saved_inode.set_linkable(inode.linkable);
    saved_inode.set_could_not_move(inode.could_not_move);
    saved_inode.set_is_to_move_out(inode.stay != Stay::for_good);
    saved_inode.set_is_stranded(inode.stay == Stay::stranded);
    saved_inode.set_is_stand_in(inode.is_stand_in);
    if (inode.window) saved_inode.set_window(*inode.window);
    for (const auto& [name, child] : inode.names) {
      SavedInodes::Name& saved_name = *saved_inode.add_names();
      saved_name.set_name(name);
      saved_name.set_inode(child);
    }
    for (const auto& [index, chunk] : inode.content.chunks()) {
      SavedInodes::Chunk& saved_chunk = *saved_inode.add_chunks();
      saved_chunk.set_index(index);
      saved_chunk.set_pack(pack_indexes.at(chunk.saved->pack));
      saved_chunk.set_offset(chunk.saved->offset);
      saved_chunk.set_size(chunk.bytes.size());
    }
  }
  return saved;
}

Result<> Archive::restore(Inodes& inodes, const SavedPrivate& saved, image::Source& source) {
  std::string bytes = saved.inodes();
  for (const std::string& id : saved.blobs()) bytes += TRY(source.blob(TRY(parse_blob_id(id))));
  const auto description = TRY(parse_saved<SavedInodes>(bytes));

  Packs packs;
  for (const std::string& name : description.packs()) {
    const BlobId id = TRY(parse_blob_id(name));
    packs.emplace_back(id, TRY(source.blob(id)));
    packs_[id] = packs.back().second.size();
  }
  InodeMap restored;
  for (const SavedInodes::Inode& inode : description.inodes()) {
    restored[inode.status().inode()] = TRY(restore_inode(inode, packs));
  }
  TRY(inodes.restore(std::move(restored), description.next_inode()));
  last_ = saved;
  last_revision_ = inodes.revision();
  return {};
}

}  // namespace perdure::files
