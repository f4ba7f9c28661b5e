#pragma once

#include <sys/epoll.h>

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "files/file.h"
#include "files/saving.h"

namespace perdure::kernel {

/// epoll(7). It asks each watched file for its readiness, so a wait costs as much as a poll(2).
class Epoll final : public files::File {
 public:
  static void add_kind(files::Restorer& restorer);

  Epoll() : File(O_RDWR) {}

  /// One epoll may watch another, but no deeper: ELOOP. Without `counts_edges`, as under the old
  /// emulation, any change to the file is an edge.
  Result<> add(int descriptor, const files::FileRef& file, epoll_event event, bool counts_edges);
  Result<> modify(int descriptor, const files::FileRef& file, epoll_event event, bool counts_edges);
  Result<> remove(int descriptor, const files::FileRef& file);

  /// Takes up to `count` events. Watches that report go to the back, so that none starves.
  /// `has_slept` leaves out those that have woken another epoll's waiter instead.
  [[nodiscard]] std::vector<epoll_event> take(std::size_t count, bool has_slept);
  /// EPOLLEXCLUSIVE: what has just woken a waiter of `woken` wakes none of this one's.
  void give_way_to(const Epoll& woken);
  [[nodiscard]] bool has_had_exclusive_watch() const { return has_had_exclusive_watch_; }

  int poll() override;
  [[nodiscard]] std::optional<std::uint64_t> edges(int) const override;
  [[nodiscard]] std::string_view kind() const override { return "eventpoll"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  struct Watch {
    int descriptor = 0;
    /// A watch ends when its file's last descriptor is closed.
    std::weak_ptr<File> file;
    epoll_event event{};
    bool counts_edges = false;
    /// For EPOLLET: `changes` at the last report.
    std::optional<std::uint64_t> reported_at;
    /// For EPOLLONESHOT.
    bool spent = false;
    /// For EPOLLEXCLUSIVE: `changes` when it last gave way.
    std::optional<std::uint64_t> gave_way_at;

    /// Absent for a file that keeps no count. It reports for as long as it is ready, and so loses
    /// no edge.
    [[nodiscard]] std::optional<std::uint64_t> changes(const File& watched) const;
    [[nodiscard]] std::uint32_t due_events() const;
    [[nodiscard]] bool is_exclusive() const {
      return counts_edges && (event.events & EPOLLEXCLUSIVE) != 0;
    }
  };

  [[nodiscard]] std::list<Watch>::iterator find(int descriptor, const files::FileRef& file);
  Watch& append(Watch watch);
  /// Forgets the ended watches that have this descriptor.
  void sweep(int descriptor);
  [[nodiscard]] bool watches_an_epoll() const;

  /// In the order in which they report.
  std::list<Watch> watches_;
  bool has_had_exclusive_watch_ = false;
  std::multimap<int, std::list<Watch>::iterator> by_descriptor_;
  /// Another epoll has watched this one.
  bool nested_ = false;
};

}  // namespace perdure::kernel
