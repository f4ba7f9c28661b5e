#include "files/private/inodes.h"

#include <sys/stat.h>

#include <algorithm>

#include "files/tree/status.h"
#include "outside/quirks.h"

namespace perdure::files {
namespace {

constexpr std::uint64_t window_bytes = image::SharedPages::window_bytes;

/// A folder's own "." is a link to it, which goes with its name.
std::uint64_t links_per_name(const Inode& inode) { return S_ISDIR(inode.status.mode) ? 2 : 1; }

void stamp(Inode& inode, Duration now) { inode.status.modified = inode.status.changed = now; }

void drop_set_ids(Status& file, const Services& services) {
  if (!services.has(quirk::lax_permissions))
    file.mode &= ~(S_ISUID | ((file.mode & S_IXGRP) != 0 ? S_ISGID : 0));
}

}  // namespace

Inodes::Inodes(Services& services, Vfs::MemoryGauge memory_bytes)
    : services_(services), memory_bytes_(std::move(memory_bytes)) {
  make(S_IFDIR | 0755, {}).value()->status.links = 2;
}

Inode* Inodes::find(std::uint64_t number) {
  const auto found = inodes_.find(number);
  return found == inodes_.end() ? nullptr : &found->second;
}

Inode* Inodes::child(const Inode& folder, std::string_view name) {
  const auto found = folder.names.find(name);
  return found == folder.names.end() ? nullptr : find(found->second);
}

Result<> Inodes::check_room_for_name() const {
  if (inodes_.size() >= private_inodes_max || name_count_ >= private_inodes_max) {
    return fail(ENOSPC);
  }
  return {};
}

Result<Inode*> Inodes::make(std::uint32_t mode, Duration now) {
  TRY(check_room_for_name());
  Inode& inode = inodes_[next_number_];
  inode.status = {
      .device = private_device, .inode = next_number_++, .mode = mode, .links = 0, .accessed = now};
  stamp(inode, now);
  ++revision_;
  return &inode;
}

void Inodes::link(Inode& folder, std::string_view name, Inode& inode, Duration now) {
  INVARIANT(folder.names.emplace(name, inode.status.inode).second);
  inode.status.links += links_per_name(inode);
  inode.status.changed = now;
  inode.linkable = false;
  folder.status.links += links_per_name(inode) - 1;
  stamp(folder, now);
  ++name_count_;
  ++revision_;
}

void Inodes::unlink(Inode& folder, std::string_view name, Duration now) {
  Inode& inode = *child(folder, name);
  folder.names.erase(folder.names.find(name));
  inode.status.links -= links_per_name(inode);
  inode.status.changed = now;
  folder.status.links -= links_per_name(inode) - 1;
  stamp(folder, now);
  --name_count_;
  may_be_unused_ = true;
  ++revision_;
}

void Inodes::note_could_not_move(Inode& inode) {
  inode.could_not_move = true;
  ++revision_;
}

void Inodes::set_stay(Inode& inode, Stay stay) {
  if (std::exchange(inode.stay, stay) == stay) return;
  leavers_.erase(inode.status.inode);
  if (stay == Stay::until_closed) leavers_.insert(inode.status.inode);
  may_be_unused_ = true;
  ++revision_;
}

std::vector<std::uint64_t> Inodes::take_leavers() {
  if (!std::exchange(may_be_unused_, false)) return {};
  return {leavers_.begin(), leavers_.end()};
}

void Inodes::collect(Inode& inode) {
  may_be_unused_ = true;
  if (inode.status.links > 0 || inode.opens > 0) return;
  leavers_.erase(inode.status.inode);
  shared_.erase(inode.status.inode);
  held_bytes_ -= inode.content.held_bytes();
  if (inode.window) shared_pages_.close_window(*inode.window);
  inodes_.erase(std::uint64_t{inode.status.inode});
  ++revision_;
}

std::uint64_t Inodes::free_bytes(std::uint64_t wanted) const {
  const std::uint64_t limit = services_.memory_bytes_max();
  return limit - std::min(limit, held_bytes_ + memory_bytes_(wanted));
}

std::string Inodes::read(const Inode& inode, std::uint64_t offset, std::size_t size) {
  if (!inode.window) return inode.content.read(offset, size);
  return size == 0 ? std::string() : shared_pages_.load(*inode.window + offset, size);
}

Result<> Inodes::write(Inode& inode, std::uint64_t offset, std::string_view bytes) {
  if (inode.could_not_move && inode.status.links == 0) return fail(ESTALE);
  if (offset > (inode.window ? window_bytes : INT64_MAX) - bytes.size()) return fail(EFBIG);
  if (inode.window) {
    shared_pages_.store(*inode.window + offset, bytes);
    if (offset + bytes.size() > inode.status.size) shared_pages_.note_resize();
  } else {
    const std::uint64_t growth = inode.content.growth(offset, bytes.size());
    if (growth > 0 && growth > free_bytes(growth)) return fail(ENOSPC);
    inode.content.write(offset, bytes);
    held_bytes_ += growth;
  }
  inode.status.size = std::max(inode.status.size, offset + bytes.size());
  drop_set_ids(inode.status, services_);
  stamp(inode, services_.now());
  ++revision_;
  return {};
}

Result<> Inodes::punch_hole(Inode& inode, std::uint64_t offset, std::uint64_t size) {
  if (inode.could_not_move && inode.status.links == 0) return fail(ESTALE);
  const std::uint64_t end = std::min(offset + size, inode.status.size);
  if (offset < end && inode.window) {
    shared_pages_.clear({*inode.window + offset, *inode.window + end});
  } else if (offset < end) {
    held_bytes_ -= inode.content.held_bytes();
    inode.content.clear(offset, end);
    held_bytes_ += inode.content.held_bytes();
  }
  drop_set_ids(inode.status, services_);
  stamp(inode, services_.now());
  ++revision_;
  return {};
}

Result<> Inodes::change(Inode& inode, const Change& change) {
  Status& status = inode.status;
  const Duration now = services_.now();
  if (change.size) {
    if (!S_ISREG(status.mode)) return fail(S_ISDIR(status.mode) ? EISDIR : EINVAL);
    if (inode.window) {
      if (*change.size > window_bytes) return fail(EFBIG);
      const std::uint64_t kept = std::min(status.size, *change.size);
      shared_pages_.clear({*inode.window + kept, *inode.window + window_bytes});
      shared_pages_.note_resize();
    }
    held_bytes_ -= inode.content.held_bytes();
    inode.content.cut(*change.size);
    held_bytes_ += inode.content.held_bytes();
    status.size = *change.size;
    drop_set_ids(status, services_);
    status.modified = now;
  }
  if (change.mode) status.mode = (status.mode & S_IFMT) | (*change.mode & ALLPERMS);
  status.accessed = change.accessed.value_or(status.accessed);
  status.modified = change.modified.value_or(status.modified);
  status.changed = now;
  ++revision_;
  return {};
}

Result<image::Address> Inodes::share(Inode& inode) {
  if (inode.window) return *inode.window;
  if (inode.status.size > window_bytes) return fail(ENOMEM);
  inode.window = shared_pages_.open_window();
  shared_.insert(inode.status.inode);
  for (const auto& [index, chunk] : inode.content.chunks()) {
    shared_pages_.store(*inode.window + index * Content::chunk_bytes, chunk.bytes);
  }
  held_bytes_ -= std::exchange(inode.content, {}).held_bytes();
  ++revision_;
  return *inode.window;
}

bool Inodes::shares_named_file() const {
  return std::ranges::any_of(shared_, [&](std::uint64_t number) {
    const Inode& inode = inodes_.at(number);
    // A shared mapping keeps its file open.
    return inode.status.links > 0 && inode.opens > 0;
  });
}

Result<> Inodes::restore(InodeMap inodes, std::uint64_t next_number) {
  if (!inodes.contains(root_number)) return fail(EBADMSG, "the checkpoint's /tmp has no root");
  inodes_ = std::move(inodes);
  next_number_ = next_number;
  name_count_ = held_bytes_ = 0;
  for (const auto& [number, inode] : inodes_) {
    if (inode.window) {
      shared_pages_.claim_window(*inode.window);
      shared_.insert(number);
    }
    if (inode.stay == Stay::until_closed) leavers_.insert(number);
    name_count_ += inode.names.size();
    held_bytes_ += inode.content.held_bytes();
  }
  return {};
}

}  // namespace perdure::files
