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

  /// One epoll may watch another, but no deeper: ELOOP.
  Result<> add(int descriptor, const files::FileRef& file, epoll_event event);
  Result<> modify(int descriptor, const files::FileRef& file, epoll_event event);
  Result<> remove(int descriptor, const files::FileRef& file);

  /// Takes up to `count` events. Watches that report go to the back, so that none starves.
  [[nodiscard]] std::vector<epoll_event> take(std::size_t count);

  int poll() override;
  [[nodiscard]] std::string_view kind() const override { return "eventpoll"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  struct Watch {
    int descriptor = 0;
    /// A watch ends when its file's last descriptor is closed.
    std::weak_ptr<File> file;
    epoll_event event{};
    /// For EPOLLET: the file's EdgeSource::changes at the last report.
    std::optional<std::uint64_t> reported_at;
    /// For EPOLLONESHOT.
    bool spent = false;

    [[nodiscard]] std::uint32_t due_events() const;
  };

  [[nodiscard]] std::list<Watch>::iterator find(int descriptor, const files::FileRef& file);
  Watch& append(Watch watch);
  /// Forgets the ended watches that have this descriptor.
  void sweep(int descriptor);
  [[nodiscard]] bool watches_an_epoll() const;

  /// In the order in which they report.
  std::list<Watch> watches_;
  std::multimap<int, std::list<Watch>::iterator> by_descriptor_;
  /// Another epoll has watched this one.
  bool nested_ = false;
};

}  // namespace perdure::kernel
