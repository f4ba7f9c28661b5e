#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/lifetime.h"
#include "base/result.h"
#include "image/pages.h"
#include "stub/abi.h"

namespace perdure::image {
class AbsentPages;
class FileFaults;
class LazyFile;
class Pager;
}  // namespace perdure::image

namespace perdure::guest {

class HostProcess;

/// A host process's mappings of lazy files (image/lazy_file.h). Every change to its map passes
/// through here, so that no such page can ever be touched while it is unguarded, even by a thread
/// that runs meanwhile.
class LazyMappings {
 public:
  /// `send` queues a command for the stub, with the descriptor of its file or -1.
  using Send = std::function<void(const stub::Command&, int)>;
  LazyMappings(HostProcess& host, Send send) : host_(host), send_(std::move(send)) {}
  /// Before the process is reaped.
  void detach();

  /// `lazy` is set if the command maps such a file.
  Result<> pass(const stub::Command& command, int file,
                const std::shared_ptr<image::LazyFile>& lazy);
  [[nodiscard]] bool overlaps(image::Range range) const;
  /// For an access by the node that has failed at the start of `rest`. It blocks until that page is
  /// there, and gives EFAULT if it shows no lazy file. `written` is null for a read.
  Result<> reach(image::Range rest, const char* written);

  /// A process has one userfaultfd. While it has absent pages, those read all its faults.
  Result<> share_faults_with(std::shared_ptr<image::AbsentPages> absent);
  /// Set if the process was killed for a page that could not be read.
  [[nodiscard]] std::optional<Error> failure() const;

 private:
  Result<> watch();
  Result<> map(stub::Command command, int file, const std::shared_ptr<image::LazyFile>& lazy);
  Result<> move(const stub::Command& command);
  void protect(image::Range range, std::uint8_t protection);

  HostProcess& host_;
  Send send_;
  /// Both are null until it has mapped one.
  std::shared_ptr<image::FileFaults> faults_;
  image::Pager* pager_ = nullptr;
  std::shared_ptr<image::AbsentPages> absent_;
  Hold watching_;
};

}  // namespace perdure::guest
