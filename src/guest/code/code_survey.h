#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/id.h"
#include "image/pages.h"
#include "image/snapshot.h"

namespace perdure::guest {

/// Where the code of an ELF file may run an instruction that has to be trapped.
///
/// Their bytes also turn up inside other instructions. Such a find is let off only if the file's
/// unwinding table puts it in a function, and decoding from that function's start passes over it.
struct CodeSurvey {
  static constexpr std::uint64_t code_bytes_max = 16 << 20;

  /// A file that is no ELF file, or has very much code, gives an empty one.
  static CodeSurvey of(const image::PinnedFile& file);

  [[nodiscard]] bool covers(image::Range offsets) const;
  [[nodiscard]] bool may_ask_cpuid() const;

  /// In the file: the pages that were looked at.
  std::vector<image::Range> code;
  /// By offset: those that may hold any, and which, as stub::traps_cpuid and stub::traps_rdtsc.
  std::map<std::uint64_t, std::uint8_t> pages;
  /// The offsets of the opcodes of rdrand and rdseed in its functions. A file that may ask cpuid
  /// has none, since it is told that they are missing.
  std::vector<std::uint64_t> random_sites;
  /// It is empty because a lazy file could not be read. Such a one is not kept.
  bool is_unread = false;
};

/// For a passing copy of a file, whose ID says nothing of its content.
[[nodiscard]] constexpr FileId made_up_id(std::uint64_t number) { return {0, number}; }

/// Surveys each file once. Any thread may call it, and waits only for the file that it asks for.
class CodeSurveys {
 public:
  [[nodiscard]] std::shared_ptr<const CodeSurvey> of(FileId id, const image::PinnedFile& file);
  /// These two let an image carry a file's survey, so that its restore need not read the code. The
  /// first is null unless the file has been surveyed.
  [[nodiscard]] std::shared_ptr<const CodeSurvey> find(FileId id);
  void adopt(FileId id, CodeSurvey survey);

 private:
  struct Known {
    std::once_flag once;
    CodeSurvey survey;
    std::atomic<bool> is_done = false;
  };

  std::shared_ptr<const CodeSurvey> make_once(FileId id, const std::function<CodeSurvey()>& make);

  std::mutex mutex_;
  std::map<FileId, std::shared_ptr<Known>> known_;
};

}  // namespace perdure::guest
