#include "process/pins/sealed_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/background.h"
#include "base/file.h"
#include "base/invariant.h"

namespace perdure::process {
namespace {

/// Each process is assured of a few files however full the pool is, and a restore needs all of its
/// own. Those may take so much more, since the node needs the rest for its logs and connections.
constexpr std::size_t overdraft_divisor = 4;
constexpr std::uint64_t quickly_freed_bytes_max = 16 << 20;

}  // namespace

Result<Fd> make_memfd() {
  Fd fd(::memfd_create("pinned", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!fd) return fail_errno("cannot make room for a pinned file");
  return fd;
}

std::size_t SealedFile::Pool::files_left() {
  const std::scoped_lock lock(mutex_);
  const std::size_t all = open_max_ + mapped_max_;
  return all - std::min(all, open_.size() + mapped_count_);
}

Result<std::unique_ptr<SealedFile>> SealedFile::seal(std::shared_ptr<Pool> pool, Fd fd,
                                                     std::uint64_t size) {
  std::unique_ptr<SealedFile> file(new SealedFile(std::move(pool), size));
  const std::scoped_lock lock(file->pool_->mutex_);
  const Pool& all = *file->pool_;
  const std::size_t files_max = all.open_max_ + all.open_max_ / overdraft_divisor + all.mapped_max_;
  if (all.open_.size() + all.mapped_count_ >= files_max) {
    return fail(ENFILE,
                "its node holds {} host files, and can spare no more descriptors. Raise the node's "
                "limit on open files, or use --bundle or --mount",
                files_max);
  }
  TRY(file->adopt(std::move(fd)));
  return file;
}

SealedFile::~SealedFile() {
  const std::scoped_lock lock(pool_->mutex_);
  if (fd_) pool_->open_.erase(place_);
  if (mapping_) --pool_->mapped_count_;
  if (size_ > quickly_freed_bytes_max) destroy_in_background(std::move(fd_), std::move(mapping_));
}

Result<image::PinnedFile> SealedFile::open() {
  const std::scoped_lock lock(pool_->mutex_);
  if (!fd_) {
    Fd fd = TRY(make_memfd());
    TRY(write_all(fd.get(), {mapping_.get(), size_}));
    TRY(adopt(std::move(fd)));
  }
  pool_->open_.splice(pool_->open_.end(), pool_->open_, place_);
  return image::PinnedFile{fd_->get(), size_, fd_};
}

std::string SealedFile::read(std::uint64_t offset, std::size_t size) {
  std::unique_lock lock(pool_->mutex_);
  const auto fd = fd_;
  const auto mapping = mapping_;
  lock.unlock();
  offset = std::min(offset, size_);
  size = std::min<std::uint64_t>(size, size_ - offset);
  if (!fd) return {mapping.get() + offset, size};
  Result<std::string> bytes = read_at(fd->get(), offset, size);
  INVARIANT(bytes.has_value());  // It is in memory.
  return std::move(*bytes);
}

Result<> SealedFile::adopt(Fd fd) {
  constexpr int seals = F_SEAL_WRITE | F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL;
  if (::fcntl(fd.get(), F_ADD_SEALS, seals) != 0) return fail_errno("cannot seal a pinned file");
  if (std::exchange(mapping_, nullptr)) --pool_->mapped_count_;
  std::list<SealedFile*>& open = pool_->open_;
  while (!open.empty() && open.size() >= pool_->open_max_) {
    if (!open.front()->close()) break;
  }
  fd_ = std::make_shared<const Fd>(std::move(fd));
  place_ = open.insert(open.end(), this);
  return {};
}

bool SealedFile::close() {
  if (pool_->mapped_count_ == pool_->mapped_max_) return false;
  const std::size_t length = std::max<std::uint64_t>(size_, 1);
  void* bytes = ::mmap(nullptr, length, PROT_READ, MAP_PRIVATE, fd_->get(), 0);
  if (bytes == MAP_FAILED) return false;
  mapping_.reset(static_cast<char*>(bytes), [length](char* start) { ::munmap(start, length); });
  ++pool_->mapped_count_;
  pool_->open_.erase(place_);
  fd_.reset();
  return true;
}

}  // namespace perdure::process
