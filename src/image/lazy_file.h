#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "base/fd.h"
#include "image/pages.h"
#include "image/snapshot.h"

namespace perdure::image {

/// Bytes that never change, in a memfd that a node's processes share. Each **piece** of 64 KiB is a
/// hole until somebody needs it, and may become one again when memory is short.
///
/// Linux fills a hole with zeros if it is touched through a mapping that no userfaultfd guards, and
/// a program that tampers with its stub can make one. So that a page is in the memfd says nothing.
/// Use the descriptor only to map the file, as FileFaults describes.
///
/// Calls are safe on any thread.
class LazyFile : public std::enable_shared_from_this<LazyFile> {
 public:
  static constexpr std::uint64_t piece_bytes = 64 << 10;
  /// A smaller local one must behave just as if it were held whole, since a replay may find either.
  static constexpr std::uint64_t large_bytes_min = 32 << 20;

  /// Where the bytes come from.
  class Source {
   public:
    using Done = std::function<void(Result<std::string>)>;

    virtual ~Source() = default;
    /// Of bytes within one aligned MiB. `done` may run on any thread.
    virtual void read(std::uint64_t offset, std::size_t size, Done done) = 0;
    /// It needs no other machine, and `read` blocks until it is done.
    [[nodiscard]] virtual bool is_local() const = 0;
  };

  class Waiter {
   public:
    virtual ~Waiter() = default;
    virtual void wake(const Result<>& loaded) = 0;
  };

  /// A node's lazy files.
  class Pool {
   public:
    explicit Pool(Pager& pager) : pager_(pager) {}

    Result<std::shared_ptr<LazyFile>> open(std::uint64_t size, std::shared_ptr<Source> source);
    [[nodiscard]] std::size_t count() { return files().size(); }
    /// With any holes that a program has filled.
    [[nodiscard]] std::uint64_t resident_bytes();
    /// Drops pieces until about so much is left. Each file gives up the same part of what it holds.
    void shrink_to(std::uint64_t bytes);

   private:
    Result<> make_filler();
    std::vector<std::shared_ptr<LazyFile>> files();

    friend LazyFile;
    Pager& pager_;
    /// The node's own userfaultfd, from the first `open` on.
    Fd filler_;
    std::mutex mutex_;
    std::vector<std::weak_ptr<LazyFile>> files_;
  };

  LazyFile(const LazyFile&) = delete;
  LazyFile& operator=(const LazyFile&) = delete;
  ~LazyFile();

  [[nodiscard]] PinnedFile pinned();
  [[nodiscard]] Pager& pager() const { return pool_.pager_; }
  [[nodiscard]] bool is_local() const { return source_->is_local(); }

  /// Wakes the waiter once the piece with this byte has come, or has failed to.
  void request(std::uint64_t offset, const std::shared_ptr<Waiter>& waiter);
  /// Calls `visit` with the unbroken stretch of loaded bytes around `offset`, as far as it lies
  /// within `bounds`. None of it is evicted meanwhile. False if that byte is not loaded.
  bool with_loaded(std::uint64_t offset, Range bounds, const std::function<void(Range)>& visit);
  // These two block, until they are done or the caller's job is cancelled.
  Result<> fetch(std::uint64_t offset);
  /// Gives fewer bytes only at the end of the file.
  Result<std::string> read(std::uint64_t offset, std::size_t size);

 private:
  enum class State : std::uint8_t { absent, queued, loading, present };
  struct Pieces {
    std::size_t first = 0;
    std::size_t end = 0;
  };

  LazyFile(Pool& pool, std::uint64_t size, std::shared_ptr<Source> source);

  void load(Pieces pieces);
  void on_read(Pieces pieces, Result<std::string> bytes);
  Result<> install(Pieces pieces, std::string bytes);
  void punch(Pieces pieces);
  void evict(std::size_t count);
  /// The memfd's pages beyond those that its pieces can account for.
  [[nodiscard]] std::uint64_t stray_bytes();
  void punch_strays();
  [[nodiscard]] std::uint64_t bytes_in(Pieces pieces) const;
  [[nodiscard]] std::size_t piece_count() const { return (size_ + piece_bytes - 1) / piece_bytes; }

  // These need the lock.
  [[nodiscard]] State state_of(std::size_t piece) const;
  void queue_around(std::size_t piece);
  /// The queued pieces that can be read together with this one. They are then loading.
  [[nodiscard]] Pieces take_run(std::size_t piece);
  void take_from_queue(std::vector<Pieces>& runs);

  Pool& pool_;
  std::uint64_t size_;
  std::shared_ptr<Source> source_;
  /// It is open only for reading.
  Fd fd_;
  /// The node's own mapping, through which it fills the holes.
  char* mapping_ = nullptr;

  std::mutex mutex_;
  /// Of the pieces that are not absent, since a sparse file may have very many.
  std::map<std::size_t, State> states_;
  std::size_t present_count_ = 0;
  std::size_t reads_in_flight_ = 0;
  /// To be read ahead. Some may have been taken since.
  std::deque<std::size_t> queue_;
  std::map<std::size_t, std::set<std::shared_ptr<Waiter>>> waiters_;
  std::size_t next_to_evict_ = 0;
};

}  // namespace perdure::image
