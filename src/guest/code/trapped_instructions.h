#pragma once

#include <array>
#include <functional>
#include <future>
#include <map>
#include <string_view>
#include <utility>

#include "guest/code/code_survey.h"
#include "image/ranges.h"
#include "stub/abi.h"

namespace perdure::guest {

inline constexpr std::string_view cpuid_instruction = "\x0f\xa2";
inline constexpr std::string_view rdtsc_instruction = "\x0f\x31";
inline constexpr std::string_view rdtscp_instruction = "\x0f\x01\xf9";

/// Keeps one host process from running cpuid or rdtsc untrapped, with the traps off most of the
/// time.
///
/// Linux flips each trap at every switch to or from the process, and in a virtual machine that
/// costs more than the rest of a system call. So while a trap is off, the few pages that may hold
/// its instruction cannot be executed, and reaching one turns it on for a while. With any code that
/// has not been surveyed, both stay on. The program can tell none of this.
class TrappedInstructions {
 public:
  using Send = std::function<void(const stub::Command&)>;

  explicit TrappedInstructions(Send send) : send_(std::move(send)) {}

  /// Before each change to the process's map. `survey` is of the file that it maps, or null.
  void before_change(const stub::Command& change, const CodeSurvey* survey);
  void before_run();
  /// Turns both on for good.
  void keep_on();
  /// The program has run the instruction of this trap.
  void on_trapped(std::uint8_t trap);
  /// True if this was the cause of an access fault there. The program should then just go on.
  [[nodiscard]] bool on_fault(image::Address address);
  /// Before any code is mapped: the program started on a CPU with another XSAVE layout.
  void patch_xsave() { patches_xsave_ = true; }
  [[nodiscard]] bool patches_xsave() const { return patches_xsave_; }
  /// That, or the host cannot trap cpuid.
  [[nodiscard]] bool patches_code() const;
  /// If it patches code: the pages that may have become code since this was last asked, in any
  /// order.
  [[nodiscard]] image::Ranges take_new_code() { return std::exchange(new_code_, {}); }
  /// Likewise ElfFile::data_sections of the files that have been mapped as code.
  [[nodiscard]] std::map<FileId, std::shared_future<image::Ranges>>& data_sections() {
    return data_sections_;
  }

 private:
  struct Page {
    std::uint8_t traps_needed = 0;
    bool is_barred = false;
  };
  struct Trap {
    std::uint8_t bit = 0;
    /// It goes off after this many runs without a use.
    std::uint32_t patience = 4;
    std::uint32_t idle_runs = 0;
  };

  [[nodiscard]] std::uint8_t wanted_traps() const;
  void send_changes();

  Send send_;
  std::map<image::Address, Page> pages_;
  std::array<Trap, 2> traps_{{{stub::traps_cpuid}, {stub::traps_rdtsc}}};
  std::uint8_t host_traps_ = stub::traps_cpuid | stub::traps_rdtsc;
  image::Ranges new_code_;
  std::map<FileId, std::shared_future<image::Ranges>> data_sections_;
  bool has_new_pages_ = false;
  bool stay_on_ = false;
  bool patches_xsave_ = false;
};

}  // namespace perdure::guest
