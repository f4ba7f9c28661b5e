#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/lifetime.h"
#include "base/time.h"
#include "image/absent_pages.h"

namespace perdure::image {

/// A node's threads that bring in absent pages: at once those that programs touch or are likely to,
/// and the rest slowly. Calls are safe on any thread.
class Pager {
 public:
  /// The rest are left alone for `quiet_time` after a restore, while other restores need the disk.
  static Result<std::unique_ptr<Pager>> create(std::unique_ptr<PartSource> source,
                                               Duration quiet_time = 3s);
  ~Pager();

  [[nodiscard]] PartSource& source() const { return *source_; }
  /// The Hold must outlive neither this nor the process's ID.
  Result<Hold> serve(std::shared_ptr<AbsentPages> pages);
  Result<Hold> serve(std::shared_ptr<FileFaults> files);
  /// Some that it serves are no longer on demand.
  void reconsider();
  /// It fetches nothing at leisure for so long.
  void rest_for(Duration time);

 private:
  struct Client {
    std::shared_ptr<AbsentPages> pages;
    Instant quiet_until;
    Instant failed_until;
  };

  Pager(std::unique_ptr<PartSource> source, Duration quiet_time, Fd faults, Fd stopping);
  Result<> watch(int operation, int fd, std::uint64_t key);
  void serve_faults();
  void fill(const std::stop_token& stop);
  /// When the client's next piece is due.
  [[nodiscard]] Instant due(const Client& client) const;

  std::unique_ptr<PartSource> source_;
  Duration quiet_time_;
  /// An epoll instance, and an eventfd in it.
  Fd faults_;
  Fd stopping_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::uint64_t changes_ = 0;
  std::uint64_t last_key_ = 0;
  std::map<std::uint64_t, Client> clients_;
  std::map<std::uint64_t, std::shared_ptr<FileFaults>> file_clients_;
  /// No piece is fetched at leisure before these.
  Instant resting_until_;
  Instant held_until_;
  std::vector<std::jthread> threads_;
};

}  // namespace perdure::image
