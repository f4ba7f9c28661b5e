#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "remote/remote.pb.h"

namespace perdure::cli {

/// This command's standard input, in the pieces that a process asks for.
///
/// A command that did not start the process must be given the same input again from its first byte.
/// What the process has had is then checked and skipped. So nothing is repeated, and no command
/// ends an input merely because it has none itself.
class InputFeed {
 public:
  enum class Role : std::uint8_t {
    starter,
    /// It has come later, and has the whole input.
    whole,
    /// The user says that this is what follows all that the process has had.
    rest,
  };

  explicit InputFeed(Role role = Role::whole) : role_(role) {}

  [[nodiscard]] Role role() const { return role_; }

  /// Goes on from another command's `place`, with the same standard input.
  static InputFeed resumed_at(const std::string& place);
  /// Only while nothing has been read but by `check`.
  [[nodiscard]] std::string place() const;

  /// Whether standard input is a file or a pipe that has bytes, or gets some within `patience`.
  [[nodiscard]] bool has_bytes(Duration patience) const;
  /// Fails unless this input begins with what the process has had, and ends there if that one has.
  /// It blocks, and reads no further.
  Result<> check(const std::string& name, const remote::InputSoFar& had);
  /// For a process that has exited: fails if it has left this input unread for having had another.
  Result<> check_at_exit(const std::string& name, const remote::InputSoFar& had);

  /// It is called before the end of standard input is believed.
  void at_end(std::function<void()> check) { at_end_ = std::move(check); }

  /// For a reply with a wanted offset. Empty if standard input must first become readable.
  Result<std::optional<remote::Request::Feed>> piece_for(const remote::Reply& want);

 private:
  Result<> begin(const remote::Reply& want);
  /// False if that would wait. At the end of the input it leaves the buffer empty.
  Result<bool> fill(std::uint64_t bytes_max);
  Result<> await_and_fill(std::uint64_t bytes_max);
  void pass(std::size_t bytes);
  /// Goes back to the first byte, if standard input is a file.
  void rewind();

  Role role_;
  std::function<void()> at_end_;
  bool has_begun_ = false;
  bool has_read_ = false;
  /// The last read met the end.
  bool has_ended_ = false;
  /// Its bytes go wherever the process has got to.
  bool follows_on_ = false;
  /// How much of the input is behind the buffer, and the digest of that.
  std::uint64_t position_ = 0;
  std::string digest_;
  /// Kept until the process asks for what follows, since a crash may lose it.
  std::string buffer_;
};

}  // namespace perdure::cli
