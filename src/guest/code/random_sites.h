#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "image/snapshot.h"
#include "stub/abi.h"

/// No host can trap rdrand or rdseed, so those of CodeSurvey::random_sites are changed to fault.
namespace perdure::guest {

class HostProcess;
class Memory;
struct Region;

inline constexpr std::string_view random_opcode = "\x0f\xc7";

/// Of the byte after that opcode.
[[nodiscard]] constexpr bool names_random_register(char byte) { return (byte & 0xf0) == 0xf0; }

/// Call it for a region that has just been mapped. A restored one has its patches already. It fails
/// only if the process is lost.
Result<> patch_random_sites(HostProcess& host, Memory& memory, const Region& region,
                            const image::PinnedFile& file);

/// One that has been patched.
class RandomDraw {
 public:
  /// Nothing unless `code` starts with one.
  static std::optional<RandomDraw> decode(std::string_view code);
  /// Does what the instruction would on success.
  void perform(stub::Registers& registers, std::uint64_t number) const;

  [[nodiscard]] std::size_t size() const { return size_; }
  /// A mov of the same size, from the top of the stack to its register. Empty if that is rsp.
  [[nodiscard]] std::string as_load() const;

 private:
  std::size_t size_ = 0;
  /// As the instruction set numbers them.
  unsigned register_ = 0;
  unsigned bits_ = 32;
  bool has_size_prefix_ = false;
  /// 0 if it has none.
  char rex_ = 0;
};

}  // namespace perdure::guest
