#pragma once

#include <sys/types.h>

#include <optional>

#include "image/lazy_file.h"
#include "image/pages.h"

namespace perdure::image {

/// Which of a host process's addresses show lazy files, and the means to bring those pages in.
///
/// A mapping is in this table, and then guarded, before it can be touched. It leaves the table only
/// once the host has dropped it.
///
/// Linux maps no page of a guarded mapping by itself, not even one that the memfd has, since
/// another program may have filled that with zeros. This class maps those that the node has loaded.
///
/// Calls are safe on any thread.
class FileFaults final : public LazyFile::Waiter, public std::enable_shared_from_this<FileFaults> {
 public:
  struct View {
    Range range;
    std::shared_ptr<LazyFile> file;
    /// Of the range's first byte.
    std::uint64_t offset = 0;
  };

  /// `tracker` is a copy of the process's userfaultfd.
  FileFaults(pid_t pid, Fd tracker) : tracker_(std::move(tracker)), pid_(pid) {}
  /// Before the process is reaped, and its ID can be reused.
  void detach();

  /// Replaces whatever was there.
  void insert(const View& view);
  void erase(Range range);
  /// Those that overlap `range`, each cut to fit it.
  [[nodiscard]] std::vector<View> within(Range range);
  /// Has Linux report each touch of a page that is not mapped, and note writes if `is_writable`.
  Result<> guard(Range range, bool is_writable) const;
  /// Gives the program its own copy of some pages, which spares reading the file's. It may do only
  /// the first few.
  Result<> overlay(Range pages, const char* bytes) const;

  /// Readable when `serve_fault` has something to do.
  [[nodiscard]] int fault_fd() const { return tracker_.get(); }
  void serve_fault();
  /// For a fault that another has read. If the page shows no lazy file, it runs `otherwise`, during
  /// which it cannot come to.
  [[nodiscard]] std::optional<View> find_or(Address page, const std::function<void()>& otherwise);
  /// Kills the process if the page cannot be read.
  void serve(const View& page);
  /// Maps the page and its neighbours, if it shows a lazy file that has them loaded. It wakes
  /// nobody.
  bool show(Address page);
  /// Why it has killed the process, if it has.
  [[nodiscard]] std::optional<Error> failure();

 private:
  void wake(const Result<>& loaded) override;

  // These need the lock.
  [[nodiscard]] std::vector<View> cut_to(Range range) const;
  void remove(Range range);
  bool show_locked(Address page);

  Fd tracker_;
  std::mutex mutex_;
  /// 0 once detached.
  pid_t pid_;
  /// By their ends.
  std::map<Address, View> views_;
  /// The pages that threads wait for, until their pieces come.
  std::set<Address> awaited_;
  std::optional<Error> failure_;
};

}  // namespace perdure::image
