#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>

#include "base/fd.h"
#include "image/page_index.h"
#include "image/patches.h"
#include "image/snapshot.h"

namespace perdure::image {

class FileFaults;
class SavedBlob;

/// Reads parts of blobs for as long as a node runs. Calls block, and come from any thread.
class PartSource {
 public:
  virtual ~PartSource() = default;

  /// Exactly `size` of the bytes that were given to `add_blob`. `is_urgent` if a program waits.
  virtual Result<std::string> read(BlobId id, std::size_t offset, std::size_t size,
                                   bool is_urgent) = 0;
  /// A restore does not leave such a blob out again, so that lasting damage shows by its name.
  [[nodiscard]] virtual bool has_failed_on(BlobId id) = 0;
};

/// The pages of a host process that its restore left out, or that it gave up to sleep, and the
/// means to bring them in.
///
/// Linux reports each touch of a missing page in the guarded ranges, whether it is absent or has
/// never been written. The program then waits for `serve_fault`, but an access by the kernel or by
/// the node would fail. Pages arrive write-protected, so no checkpoint takes them for dirty.
///
/// Calls are safe on any thread, and those that bring pages in block.
class AbsentPages {
 public:
  /// `tracker` is a copy of the process's userfaultfd.
  AbsentPages(pid_t pid, Fd tracker, PartSource& source)
      : tracker_(std::move(tracker)), source_(source), pid_(pid) {}
  /// Before the process is reaped, and its ID can be reused.
  void detach();
  /// For another to take over: it brings in nothing more, and gives the ranges that it guards.
  [[nodiscard]] Ranges retire();

  // In this order, before any of the rest.

  /// The blob's live pages are all in anonymous memory.
  void leave_out(const SavedBlob& blob);
  /// Comes before any page is written there, since a huge page would fill its neighbours too.
  /// `earlier` are guarded already. Each region is left with one guard at most, since a guard cuts
  /// the host's mapping in three.
  Result<> guard(std::span<const Range> anonymous, const Ranges& earlier);
  /// Puts pages that are not absent into tracked anonymous memory.
  Result<> install(Range range, const char* bytes) const;
  /// It keeps those to the absent pages. They are in the order of their pages.
  void set_patches(std::vector<Patch> patches);

  /// Before the host's map changes: these pages are no longer wanted.
  void forget(Range range);
  /// The mapping that ends at the start of `growth` is extended, and so guards that too.
  void on_growth(Range growth);

  /// Brings in the absent pages among these.
  Result<> fetch(Range range);
  /// Whether the node may access these pages without `fetch` and `fill_holes`.
  [[nodiscard]] bool is_present(Range range);
  /// After `fetch`, for a part of one anonymous region whose changes have all reached the host.
  Result<> fill_holes(Range anonymous);

  /// Readable when `serve_fault` has something to do.
  [[nodiscard]] int fault_fd() const { return tracker_.get(); }
  /// Kills the process if its page stays unreadable.
  void serve_fault();
  /// For those on lazy files.
  void pass_faults_to(std::shared_ptr<FileFaults> files);
  /// Brings in some pages that nothing has asked for yet.
  Result<> fetch_more();
  /// While this is set, a page comes only if it or a neighbour is touched.
  void set_on_demand(bool is_on_demand) { is_on_demand_ = is_on_demand; }
  [[nodiscard]] bool is_on_demand() const { return is_on_demand_; }
  /// Whether the program is likely to want those soon.
  [[nodiscard]] bool is_urgent() const { return is_urgent_ && !is_complete(); }
  [[nodiscard]] std::uint64_t absent_bytes() const { return absent_count_ * page_bytes; }
  [[nodiscard]] bool is_complete() const { return absent_count_ == 0; }

  /// Once it is complete, and the program is stopped. It does only a part of a large memory, whose
  /// pages then all count as written. True once nothing is guarded.
  Result<bool> stop_guarding(std::span<const Range> anonymous);

 private:
  /// Neighbouring places in one blob.
  struct Piece {
    std::uint32_t blob = 0;
    std::uint32_t first = 0;
    std::uint32_t count = 0;
  };

  struct Blob {
    BlobId id;
    std::string pages;
    bool is_hot = false;
    /// While on demand. It needs the lock.
    Piece last_demanded;
  };

  [[nodiscard]] static Piece piece_around(Slot slot, std::uint32_t count);
  Result<> load(Piece piece, bool is_urgent);
  /// It waits a while for the store to mend a rotten blob.
  Result<> load_patiently(Piece piece);
  Result<> track(Range range, std::uint64_t mode) const;

  // These need the lock.
  [[nodiscard]] std::vector<Run> absent_in(Piece piece);
  [[nodiscard]] Slot* find_absent(Address page);
  Result<> bring_in(Range run, char* bytes);
  void supply_zeros(Address page);

  Fd tracker_;
  PartSource& source_;
  /// Hot ones come first.
  std::vector<std::uint32_t> order_;
  std::vector<Blob> blobs_;
  std::atomic<std::size_t> absent_count_ = 0;
  std::atomic<bool> is_urgent_ = false;
  std::atomic<bool> is_on_demand_ = false;

  /// Never held during a read.
  std::mutex mutex_;
  /// 0 once detached.
  pid_t pid_;
  /// A slot's mark says whether the page is absent or known to be present.
  PageIndex index_;
  std::vector<Patch> patches_;
  Ranges guarded_;
  std::shared_ptr<FileFaults> files_;
  /// On cold blobs.
  std::uint32_t fault_count_ = 0;
  /// Counts the pieces that `fetch_more` has taken, round and round.
  std::size_t next_piece_ = 0;
};

}  // namespace perdure::image
