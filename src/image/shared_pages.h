#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "base/fd.h"
#include "image/page_store.h"

namespace perdure::image {

/// Stands for an image's SharedPages wherever a pinned file's ID could stand.
inline constexpr FileId shared_pages_id{~0ULL, ~0ULL};

/// The memory that an image's address spaces share with each other and with its private files.
///
/// It is one sparse memfd, which they all map. Each shared file has a window of it, so large that
/// no mapping can reach another's. Its size never changes, so only an access past its end can
/// fault.
///
/// Calls cannot fail in a way that a program may see. If the host fails, `trouble` says so, and
/// the image must be restored.
class SharedPages final : private PageAccess {
 public:
  static constexpr std::uint64_t window_bytes = 1ULL << 36;
  static constexpr std::uint64_t windows_max = 1 << 17;

  SharedPages() = default;
  SharedPages(const SharedPages&) = delete;
  SharedPages& operator=(const SharedPages&) = delete;
  ~SharedPages() override;

  /// For mmap(2).
  [[nodiscard]] PinnedFile file();
  [[nodiscard]] const std::optional<Error>& trouble() const { return trouble_; }
  /// What it takes of the host's memory. Replay would not repeat this.
  [[nodiscard]] std::uint64_t resident_bytes() const;

  /// The start of the lowest free window, which holds zeros.
  [[nodiscard]] Address open_window();
  /// For a restore: marks a window as in use.
  void claim_window(Address window) { windows_.insert(window); }
  void close_window(Address window);

  [[nodiscard]] std::string load(Address address, std::size_t size);
  void store(Address address, std::string_view bytes);
  /// Sets the bytes to zero, and frees their pages.
  void clear(Range range);
  /// Calls `visit` with each piece of the range that holds any pages. None is long. Replay
  /// would not repeat this.
  Result<> for_each_filled(Range range, const std::function<Result<>(Range)>& visit) const;

  /// A file that has a window may have changed its size, which its mappings must follow.
  void note_resize() { has_resized_ = true; }
  [[nodiscard]] bool take_resize() { return std::exchange(has_resized_, false); }

  /// No one tracks stores into it, so this reads all its pages to find those that changed.
  void save(SavedPages& saved, Snapshot& snapshot);
  Result<> restore(const SavedPages& saved, Source& source);

 private:
  using Digest = std::pair<std::uint64_t, std::uint64_t>;

  Result<> read(std::span<const Range> ranges, char* into) override;
  Result<> write(std::span<const Range> ranges, const char* from) override;
  [[nodiscard]] bool starts_as_zeros(Address) const override { return true; }

  /// Frees the pages.
  void punch(Range range);
  /// Notes what these pages hold now, and adds those that differ from before to `changed`.
  void digest(Address start, std::string_view pages, std::vector<Range>& changed);
  Result<std::vector<Range>> find_changes();
  void note(const Result<>& outcome);

  Fd file_;
  std::set<Address> windows_;
  PageStore pages_;
  /// Of each page, as it was last saved or restored.
  std::map<Address, Digest> digests_;
  std::optional<Error> trouble_;
  bool has_resized_ = false;
};

}  // namespace perdure::image
