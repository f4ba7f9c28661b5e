#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "image/pages.h"
#include "stub/abi.h"

namespace perdure::guest {

/// The command slots of a stopped stub's mailbox. They come with the stub's excerpts of the
/// program's memory, and go back with what it is to do before the program runs.
class CommandQueue {
 public:
  /// The bytes of `ranges` lie end to end.
  struct Stores {
    std::vector<image::Range> ranges;
    std::string bytes;
    std::uint64_t slots = 0;
  };

  explicit CommandQueue(stub::Mailbox& mailbox) : mailbox_(mailbox) {}

  /// The program has stopped.
  void take_excerpts();
  /// False unless an excerpt has all those bytes, and nothing may have changed them.
  [[nodiscard]] bool read_excerpt(image::Address address, std::span<char> into) const;
  void drop_excerpts() { excerpt_slots_ = 0; }

  [[nodiscard]] bool is_full() const;
  /// `file` is the descriptor that a map command shows, or -1.
  Result<> add(stub::Command command, int file);
  /// False if it does not fit, or would come after a command.
  [[nodiscard]] bool add_store(image::Address address, std::string_view bytes);

  /// Stores with no command after them, which the caller may as well make itself.
  [[nodiscard]] Stores take_stores() { return std::exchange(stores_, {}); }
  [[nodiscard]] bool has_commands() const { return count_ > 0; }
  /// Completes the mailbox, and returns the files to send with it. The queue is then empty.
  [[nodiscard]] std::vector<Fd> close();

 private:
  void place_stores();

  stub::Mailbox& mailbox_;
  std::uint32_t count_ = 0;
  std::uint32_t excerpt_slots_ = 0;
  /// Not yet in the mailbox. There are none while it has a command.
  Stores stores_;
  std::vector<Fd> files_;
};

}  // namespace perdure::guest
