#include "image/lazy_file.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <future>

#include "base/background.h"
#include "base/file.h"
#include "base/lifetime.h"
#include "base/time.h"
#include "io/loop_lock.h"

namespace perdure::image {
namespace {

constexpr std::size_t read_pieces_max = (1 << 20) / LazyFile::piece_bytes;
constexpr std::size_t ahead_pieces_max = 16 * read_pieces_max;
/// Other calls to the file's server wait behind so many.
constexpr std::size_t reads_ahead_max = 4;
constexpr Duration cancel_check_every = 10ms;
/// The node maps each file whole, and needs the rest of its 128 TiB of addresses for itself.
constexpr std::uint64_t all_files_bytes_max = 96ULL << 40;

class Promise final : public LazyFile::Waiter {
 public:
  void wake(const Result<>& loaded) override { promise_.set_value(loaded); }
  std::future<Result<>> future() { return promise_.get_future(); }

 private:
  std::promise<Result<>> promise_;
};

/// An empty file needs a mapping too.
std::uint64_t mapped_bytes(std::uint64_t size) { return page_ceil(size + 1); }

}  // namespace

Result<> LazyFile::Pool::make_filler() {
  const std::scoped_lock lock(mutex_);
  if (filler_) return {};
  Fd filler(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_SIGBUS};
  if (!filler || ::ioctl(filler.get(), UFFDIO_API, &api) != 0)
    return fail_errno("the host refused userfaultfd; see `perdure doctor`");
  filler_ = std::move(filler);
  return {};
}

Result<std::shared_ptr<LazyFile>> LazyFile::Pool::open(std::uint64_t size,
                                                       std::shared_ptr<Source> source) {
  TRY(make_filler());
  std::uint64_t all_bytes = size;
  for (const auto& file : files()) all_bytes += file->size_;
  if (all_bytes > all_files_bytes_max)
    return fail(ENOMEM, "a node's processes may map files of {} TiB in all",
                all_files_bytes_max >> 40);
  const auto failure = [] { return fail_errno("cannot make room for a mapped file"); };
  const Fd memory(::memfd_create("lazy", MFD_CLOEXEC));
  if (!memory || ::ftruncate(memory.get(), static_cast<off_t>(size)) != 0) return failure();
  void* mapping =
      ::mmap(nullptr, mapped_bytes(size), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (mapping == MAP_FAILED) return failure();
  std::shared_ptr<LazyFile> file(new LazyFile(*this, size, std::move(source)));
  file->mapping_ = static_cast<char*>(mapping);
  uffdio_register guard{.range = {reinterpret_cast<Address>(mapping), mapped_bytes(size)},
                        .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (::ioctl(filler_.get(), UFFDIO_REGISTER, &guard) != 0) return failure();
  file->fd_ = TRY(open_file(fmt::format("/proc/self/fd/{}", memory.get()), O_RDONLY));
  const std::scoped_lock lock(mutex_);
  files_.push_back(file);
  return file;
}

std::vector<std::shared_ptr<LazyFile>> LazyFile::Pool::files() {
  std::vector<std::shared_ptr<LazyFile>> live;
  const std::scoped_lock lock(mutex_);
  for (const auto& weak : files_) {
    if (auto file = weak.lock()) live.push_back(std::move(file));
  }
  files_.assign(live.begin(), live.end());
  return live;
}

std::uint64_t LazyFile::Pool::resident_bytes() {
  std::uint64_t bytes = 0;
  for (const auto& file : files()) {
    bytes += file->stray_bytes();
    const std::scoped_lock lock(file->mutex_);
    bytes += file->present_count_ * piece_bytes;
  }
  return bytes;
}

void LazyFile::Pool::shrink_to(std::uint64_t bytes) {
  for (const auto& file : files()) {
    if (file->stray_bytes() > 0) file->punch_strays();
  }
  const std::uint64_t resident = resident_bytes();
  if (resident <= bytes) return;
  const double excess = 1 - static_cast<double>(bytes) / static_cast<double>(resident);
  for (const auto& file : files()) {
    std::unique_lock lock(file->mutex_);
    const double count = std::ceil(excess * static_cast<double>(file->present_count_));
    lock.unlock();
    file->evict(static_cast<std::size_t>(count));
  }
}

LazyFile::LazyFile(Pool& pool, std::uint64_t size, std::shared_ptr<Source> source)
    : pool_(pool), size_(size), source_(std::move(source)) {}

// Its last holder may be the node's loop.
LazyFile::~LazyFile() {
  Hold mapping([start = mapping_, size = mapped_bytes(size_)] { ::munmap(start, size); });
  if (piece_count() > ahead_pieces_max)
    destroy_in_background(std::move(mapping), std::move(fd_), std::move(source_));
}

PinnedFile LazyFile::pinned() {
  return {.fd = fd_.get(),
          .size = size_,
          .lazy = shared_from_this(),
          .reader = std::bind_front(&LazyFile::read, shared_from_this())};
}

void LazyFile::request(std::uint64_t offset, const std::shared_ptr<Waiter>& waiter) {
  const std::size_t piece = offset / piece_bytes;
  if (piece >= piece_count()) return waiter->wake(fail(EFAULT, "a page lies past its file's end"));
  std::unique_lock lock(mutex_);
  if (state_of(piece) == State::present) {
    lock.unlock();
    return waiter->wake({});
  }
  waiters_[piece].insert(waiter);
  if (state_of(piece) == State::loading) return;
  queue_around(piece);
  std::vector runs{take_run(piece)};
  take_from_queue(runs);
  lock.unlock();
  for (const Pieces run : runs) load(run);
}

bool LazyFile::with_loaded(std::uint64_t offset, Range bounds,
                           const std::function<void(Range)>& visit) {
  const std::scoped_lock lock(mutex_);
  const auto is_loaded = [&](std::uint64_t at) {
    return state_of(at / piece_bytes) == State::present;
  };
  if (offset >= size_ || !is_loaded(offset)) return false;
  Range loaded{offset - offset % piece_bytes, offset - offset % piece_bytes + piece_bytes};
  while (loaded.start > bounds.start && is_loaded(loaded.start - 1)) loaded.start -= piece_bytes;
  while (loaded.end < bounds.end && is_loaded(loaded.end)) loaded.end += piece_bytes;
  visit(
      {std::max(loaded.start, bounds.start), std::min({loaded.end, bounds.end, page_ceil(size_)})});
  return true;
}

LazyFile::State LazyFile::state_of(std::size_t piece) const {
  const auto found = states_.find(piece);
  return found == states_.end() ? State::absent : found->second;
}

/// It takes the largest aligned stretch of which a quarter has been asked for. So scattered reads
/// cost one piece each, and dense ones soon move at the source's full speed.
void LazyFile::queue_around(std::size_t piece) {
  const std::size_t count_max = is_local() ? read_pieces_max : ahead_pieces_max;
  Pieces wanted{piece, piece + 1};
  for (std::size_t count = 4; count <= count_max; count *= 4) {
    const std::size_t first = piece / count * count;
    const std::size_t end = std::min(first + count, piece_count());
    const std::size_t asked = std::distance(states_.lower_bound(first), states_.lower_bound(end));
    if (4 * asked >= end - first) wanted = {first, end};
  }
  for (std::size_t next = wanted.first; next < wanted.end; ++next) {
    if (states_.try_emplace(next, State::queued).second) queue_.push_back(next);
  }
}

LazyFile::Pieces LazyFile::take_run(std::size_t piece) {
  Pieces run{piece, piece + 1};
  while (run.first % read_pieces_max != 0 && state_of(run.first - 1) == State::queued) --run.first;
  while (run.end % read_pieces_max != 0 && state_of(run.end) == State::queued) ++run.end;
  for (std::size_t next = run.first; next < run.end; ++next) states_[next] = State::loading;
  ++reads_in_flight_;
  return run;
}

void LazyFile::take_from_queue(std::vector<Pieces>& runs) {
  for (; !queue_.empty() && reads_in_flight_ < reads_ahead_max; queue_.pop_front()) {
    if (state_of(queue_.front()) == State::queued) runs.push_back(take_run(queue_.front()));
  }
}

std::uint64_t LazyFile::bytes_in(Pieces pieces) const {
  return std::min(pieces.end * piece_bytes, size_) - pieces.first * piece_bytes;
}

void LazyFile::load(Pieces pieces) {
  source_->read(pieces.first * piece_bytes, bytes_in(pieces),
                [weak = weak_from_this(), pieces](Result<std::string> bytes) {
                  if (const auto file = weak.lock()) file->on_read(pieces, std::move(bytes));
                });
}

void LazyFile::on_read(Pieces pieces, Result<std::string> bytes) {
  const Result<> loaded =
      bytes ? install(pieces, std::move(*bytes)) : std::unexpected(bytes.error());
  std::set<std::shared_ptr<Waiter>> woken;
  std::vector<Pieces> runs;
  {
    const std::scoped_lock lock(mutex_);
    for (std::size_t piece = pieces.first; piece < pieces.end; ++piece) {
      if (loaded) {
        states_[piece] = State::present;
        ++present_count_;
      } else {
        states_.erase(piece);
      }
      if (auto waiting = waiters_.extract(piece)) woken.merge(waiting.mapped());
    }
    --reads_in_flight_;
    take_from_queue(runs);
  }
  for (const auto& waiter : woken) waiter->wake(loaded);
  for (const Pieces run : runs) load(run);
}

// A write(2) would not do. Where memfds get huge pages, it would fill the neighbours with zeros.
Result<> LazyFile::install(Pieces pieces, std::string bytes) {
  if (bytes.size() != bytes_in(pieces)) return fail(EIO, "a mapped file has lost its end");
  bytes.resize(page_ceil(bytes.size()));
  for (std::uint64_t done = 0; done < bytes.size();) {
    uffdio_copy copy{.dst = reinterpret_cast<Address>(mapping_) + pieces.first * piece_bytes + done,
                     .src = reinterpret_cast<Address>(bytes.data()) + done,
                     .len = bytes.size() - done};
    if (::ioctl(pool_.filler_.get(), UFFDIO_COPY, &copy) == 0 || copy.copy > 0) {
      done += copy.copy;
    } else if (errno == EEXIST) {
      // An unguarded mapping has put zeros there.
      std::memcpy(mapping_ + pieces.first * piece_bytes + done, &bytes[done], page_bytes);
      done += page_bytes;
    } else if (errno != EAGAIN) {
      const auto failure = fail_errno("cannot put a mapped file's page into memory");
      punch(pieces);
      return failure;
    }
  }
  // They stay in the memfd, and do not count as the node's own.
  ::madvise(mapping_ + pieces.first * piece_bytes, bytes.size(), MADV_DONTNEED);
  return {};
}

void LazyFile::punch(Pieces pieces) {
  ::madvise(mapping_ + pieces.first * piece_bytes, page_ceil(bytes_in(pieces)), MADV_REMOVE);
}

std::uint64_t LazyFile::stray_bytes() {
  const std::scoped_lock lock(mutex_);
  struct stat status{};
  if (::fstat(fd_.get(), &status) != 0) return 0;
  const std::uint64_t held = status.st_blocks * S_BLKSIZE;
  const std::size_t pieces = present_count_ + reads_in_flight_ * read_pieces_max;
  return held - std::min(held, pieces * piece_bytes);
}

void LazyFile::punch_strays() {
  for (off_t offset = 0; (offset = ::lseek(fd_.get(), offset, SEEK_DATA)) >= 0;) {
    const std::size_t piece = offset / piece_bytes;
    const std::scoped_lock lock(mutex_);
    if (state_of(piece) == State::absent) punch({piece, piece + 1});
    offset = static_cast<off_t>((piece + 1) * piece_bytes);
  }
}

// The node cannot see which pieces are in use, so they go in turn.
void LazyFile::evict(std::size_t count) {
  while (count > 0) {
    const std::scoped_lock lock(mutex_);
    if (present_count_ == 0) return;
    const auto next = states_.lower_bound(next_to_evict_);
    const auto [piece, state] = next == states_.end() ? *states_.begin() : *next;
    next_to_evict_ = piece + 1;
    if (state != State::present) continue;
    states_.erase(piece);
    punch({piece, piece + 1});
    --present_count_;
    --count;
  }
}

Result<> LazyFile::fetch(std::uint64_t offset) {
  const auto promise = std::make_shared<Promise>();
  std::future<Result<>> loaded = promise->future();
  request(offset, promise);
  while (loaded.wait_for(cancel_check_every) != std::future_status::ready) {
    if (io::is_job_cancelled()) return fail(ECANCELED, "its life has ended");
  }
  return loaded.get();
}

Result<std::string> LazyFile::read(std::uint64_t offset, std::size_t size) {
  std::string bytes;
  offset = std::min(offset, size_);
  size = std::min<std::uint64_t>(size, size_ - offset);
  bytes.reserve(size);
  while (bytes.size() < size) {
    const std::uint64_t next = offset + bytes.size();
    std::unique_lock lock(mutex_);
    if (state_of(next / piece_bytes) == State::present) {
      const std::size_t count = std::min(size - bytes.size(), piece_bytes - next % piece_bytes);
      bytes += TRY(read_at(fd_.get(), next, count));
    } else {
      lock.unlock();
      TRY(fetch(next));
    }
  }
  return bytes;
}

}  // namespace perdure::image
