#include "cli/processes/input_feed.h"

#include <poll.h>
#include <unistd.h>

#include "cli/processes/standard_input.h"
#include "outside/input_digest.h"

namespace perdure::cli {
namespace {

constexpr std::size_t piece_bytes = 512 << 10;

std::unexpected<Error> refuse(const remote::Reply& want, std::string_view cause) {
  return fail(
      ENODATA,
      "{0} has had {1} bytes of standard input and waits for more, but {2}. Nothing is lost."
      "\nGive all of its input again to `perdure resume {0}`, or only what follows to "
      "`perdure resume --rest {0}`.",
      want.process().name(), want.wanted_input_offset(), cause);
}

}  // namespace

Result<> InputFeed::begin(const remote::Reply& want) {
  const bool is_terminal = ::isatty(STDIN_FILENO) == 1;
  follows_on_ =
      role_ == Role::rest || want.input_is_typed() || (role_ == Role::starter && is_terminal);
  if (!follows_on_ && (is_terminal || input_is_null()))
    return refuse(want, "this command has none");
  if (!follows_on_ && want.wanted_input_offset() > 0 && want.input_digest().empty()) {
    return refuse(want, "there is no record to check this input against");
  }
  has_begun_ = true;
  return {};
}

Result<std::optional<remote::Request::Feed>> InputFeed::piece_for(const remote::Reply& want) {
  if (!has_begun_) TRY(begin(want));
  const std::uint64_t offset = want.wanted_input_offset();
  if (follows_on_ && offset == position_ + buffer_.size()) pass(buffer_.size());
  if (follows_on_) position_ = offset;
  while (position_ < offset) {
    if (!TRY(fill())) return std::nullopt;
    if (buffer_.empty()) return refuse(want, "this input is shorter than that");
    pass(std::min<std::uint64_t>(buffer_.size(), offset - position_));
  }
  const bool is_checkable = !follows_on_ && offset > 0 && !want.input_digest().empty();
  if (position_ != offset || (is_checkable && want.input_digest() != digest_)) {
    return refuse(want, "this input begins with other bytes");
  }
  if (!TRY(fill())) return std::nullopt;
  if (!has_read_ && role_ == Role::whole && ::isatty(STDIN_FILENO) == 0) {
    return refuse(want, "this command has none");
  }
  remote::Request::Feed piece;
  piece.set_offset(offset);
  piece.set_bytes(buffer_);
  return piece;
}

Result<bool> InputFeed::fill() {
  if (!buffer_.empty()) return true;
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  if (TEMP_FAILURE_RETRY(::poll(&input, 1, 0)) == 0) return false;
  buffer_.resize(piece_bytes);
  const ssize_t got = TEMP_FAILURE_RETRY(::read(STDIN_FILENO, buffer_.data(), buffer_.size()));
  buffer_.resize(std::max<ssize_t>(got, 0));
  if (got < 0 && errno == EAGAIN) return false;
  if (got < 0) return fail_errno("cannot read standard input");
  has_read_ = has_read_ || got > 0;
  return true;
}

void InputFeed::pass(std::size_t bytes) {
  digest_ = outside::extend_digest(digest_, std::string_view(buffer_).substr(0, bytes));
  buffer_.erase(0, bytes);
  position_ += bytes;
}

}  // namespace perdure::cli
