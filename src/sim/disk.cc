#include "sim/disk.h"

#include "base/invariant.h"

namespace perdure::sim {
namespace {

constexpr std::uint64_t sector_bytes = 512;

}  // namespace

class Disk::OpenFile final : public io::File {
 public:
  OpenFile(Disk& disk, std::shared_ptr<Inode> inode) : disk_(disk), inode_(std::move(inode)) {}

  void bypass_cache() override { must_align_ = true; }
  [[nodiscard]] std::size_t block_bytes() const override { return sector_bytes; }

  Result<std::uint64_t> size() override { return inode_->cached.size(); }

  Result<std::string> read(std::uint64_t offset, std::size_t size) override {
    TRY(check_readable(offset, size));
    return inode_->cached.substr(std::min<std::size_t>(offset, inode_->cached.size()), size);
  }

  void read_all(std::span<Read> reads) override {
    for (Read& read : reads) {
      expect_aligned(read.offset, read.into.size());
      const std::size_t offset = std::min<std::size_t>(read.offset, inode_->cached.size());
      read.got = inode_->cached.copy(read.into.data(), read.into.size(), offset);
      if (const Result<> readable = check_readable(offset, *read.got); !readable) {
        read.got = std::unexpected(readable.error());
      }
    }
  }

  Result<> write(std::uint64_t offset, std::string_view bytes) override {
    expect_aligned(offset, bytes.size());
    const std::uint64_t end = offset + bytes.size();
    auto& holes = inode_->discarded_sectors;
    const auto first = holes.lower_bound(offset / sector_bytes);
    const auto last = holes.lower_bound(io::round_up(end, sector_bytes) / sector_bytes);
    if (first != last && std::distance(first, last) * sector_bytes > disk_.free_bytes()) {
      return fail(ENOSPC, "No space left on device");
    }
    TRY(reserve(end));
    holes.erase(first, last);
    overwrite(offset, bytes);
    return {};
  }

  Result<> reserve(std::uint64_t size) override {
    TRY(disk_.allow_change());
    if (size <= inode_->cached.size()) return {};
    if (size - inode_->cached.size() > disk_.free_bytes()) {
      return fail(ENOSPC, "No space left on device");
    }
    inode_->cached.resize(size);
    return {};
  }

  Result<> truncate(std::uint64_t size) override {
    TRY(disk_.allow_change());
    inode_->cached.resize(std::min<std::size_t>(size, inode_->cached.size()));
    auto& holes = inode_->discarded_sectors;
    holes.erase(holes.lower_bound(size / sector_bytes), holes.end());
    return {};
  }

  Result<> discard(std::uint64_t offset, std::uint64_t size) override {
    TRY(disk_.allow_change());
    if (offset >= inode_->cached.size()) return {};
    size = std::min(size, inode_->cached.size() - offset);
    overwrite(offset, std::string(size, '\0'));
    for (auto at = io::round_up(offset, sector_bytes); at + sector_bytes <= offset + size;
         at += sector_bytes) {
      inode_->discarded_sectors.insert(at / sector_bytes);
    }
    return {};
  }

  Result<> sync() override {
    TRY(disk_.allow_change());
    ++disk_.syncs_;
    const bool fails = disk_.syncs_to_fail_ > 0;
    disk_.write_back(*inode_, fails ? 50 : 100);
    if (!fails) return {};
    --disk_.syncs_to_fail_;
    disk_.has_failed_a_sync_ = true;
    return fail(EIO, "Input/output error");
  }

 private:
  [[nodiscard]] Result<> check_readable(std::uint64_t offset, std::size_t size) const {
    const auto [first, end] = inode_->unreadable;
    if (offset < end && (offset >= first || first - offset < size))
      return fail(EIO, "Input/output error");
    return {};
  }

  void overwrite(std::uint64_t offset, std::string_view bytes) {
    inode_->cached.replace(offset, bytes.size(), bytes);
    disk_.bytes_written_ += bytes.size();
    for (auto at = offset / sector_bytes; at * sector_bytes < offset + bytes.size(); ++at) {
      inode_->dirty_sectors.insert(at);
    }
  }

  void expect_aligned(std::uint64_t offset, std::size_t size) const {
    INVARIANT(!must_align_ || (offset % sector_bytes == 0 && size % sector_bytes == 0));
  }

  Disk& disk_;
  std::shared_ptr<Inode> inode_;
  bool must_align_ = false;
};

Result<std::vector<std::string>> Disk::list() {
  std::vector<std::string> names;
  names.reserve(cached_.size());
  for (const auto& [name, inode] : cached_) names.push_back(name);
  return names;
}

Result<std::shared_ptr<io::File>> Disk::open(const std::string& name) {
  if (!cached_.contains(name)) return fail(ENOENT, "cannot open {}: no such file", name);
  return std::make_shared<OpenFile>(*this, cached_.at(name));
}

Result<std::shared_ptr<io::File>> Disk::create(const std::string& name) {
  TRY(allow_change());
  if (cached_.contains(name)) return fail(EEXIST, "cannot create {}: it exists", name);
  if (full_) return fail(ENOSPC, "No space left on device");
  cached_[name] = std::make_shared<Inode>();
  return open(name);
}

Result<> Disk::remove(const std::string& name) {
  TRY(allow_change());
  if (cached_.erase(name) == 0) return fail(ENOENT, "cannot remove {}: no such file", name);
  return {};
}

Result<> Disk::sync() {
  TRY(allow_change());
  synced_ = cached_;
  return {};
}

Result<io::DiskSpace> Disk::space() { return io::DiskSpace{size_bytes_, free_bytes()}; }

std::uint64_t Disk::free_bytes() const {
  return full_ ? 0 : size_bytes_ - std::min(size_bytes_, used_bytes());
}

Result<> Disk::allow_change() {
  if (!changes_left_) return {};
  if (*changes_left_ > 0) {
    --*changes_left_;
    return {};
  }
  if (on_frozen_) std::exchange(on_frozen_, nullptr)();
  return fail(EIO, "the machine is going down");
}

void Disk::write_back(Inode& inode, std::uint64_t percent) {
  if (chance_.percent(percent)) inode.synced.resize(inode.cached.size());
  for (const std::uint64_t sector : std::exchange(inode.dirty_sectors, {})) {
    const std::uint64_t offset = sector * sector_bytes;
    if (offset >= inode.synced.size() || !chance_.percent(percent)) continue;
    const std::size_t size = std::min(sector_bytes, inode.synced.size() - offset);
    inode.synced.replace(offset, size, inode.cached, offset, size);
  }
}

void Disk::lose_power() {
  has_failed_a_sync_ = false;
  std::erase_if(synced_, [&](const auto& entry) {
    const auto now = cached_.find(entry.first);
    return (now == cached_.end() || now->second != entry.second) && chance_.percent(50);
  });
  for (const auto& entry : cached_) {
    if (!synced_.contains(entry.first) && chance_.percent(50)) synced_.insert(entry);
  }
  for (const auto& [name, inode] : synced_) {
    write_back(*inode, chance_.below(3) * 50);
    inode->cached = inode->synced;
    std::erase_if(inode->discarded_sectors, [&bytes = inode->cached](std::uint64_t sector) {
      static const std::string zeros(sector_bytes, '\0');
      return bytes.size() < sector * sector_bytes ||
             bytes.compare(sector * sector_bytes, sector_bytes, zeros) != 0;
    });
  }
  cached_ = synced_;
}

void Disk::freeze_after(std::uint64_t changes, std::function<void()> on_frozen) {
  changes_left_ = changes;
  on_frozen_ = std::move(on_frozen);
}

void Disk::thaw() {
  changes_left_.reset();
  on_frozen_ = nullptr;
}

Disk::Image Disk::image() const {
  Image image;
  for (const auto& [name, inode] : synced_) image[name] = inode->synced;
  return image;
}

void Disk::restore(const Image& image) {
  synced_.clear();
  for (const auto& [name, bytes] : image) {
    synced_[name] = std::make_shared<Inode>(Inode{.cached = bytes, .synced = bytes});
  }
  cached_ = synced_;
}

void Disk::flip_bit(const std::string& name, std::uint64_t offset) {
  Inode& inode = *cached_.at(name);
  for (std::string* bytes : {&inode.cached, &inode.synced}) {
    if (offset < bytes->size()) (*bytes)[offset] ^= 1;
  }
}

void Disk::fail_reads(const std::string& name, std::uint64_t offset, std::uint64_t end) {
  cached_.at(name)->unreadable = {offset, end};
}

void Disk::mend_reads() {
  for (const auto& [name, inode] : cached_) inode->unreadable = {};
}

std::uint64_t Disk::used_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [name, inode] : cached_) {
    bytes += inode->cached.size() - inode->discarded_sectors.size() * sector_bytes;
  }
  return bytes;
}

}  // namespace perdure::sim
