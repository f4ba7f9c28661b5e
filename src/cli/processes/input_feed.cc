#include "cli/processes/input_feed.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <charconv>

#include "cli/processes/standard_input.h"
#include "outside/input_digest.h"

namespace perdure::cli {
namespace {

constexpr std::size_t piece_bytes = 512 << 10;
/// A pipe that stays empty for so long is taken for one that the command has merely inherited.
constexpr Duration idle_pipe_patience = 1s;

std::unexpected<Error> refuse(const remote::Reply& want, std::string_view cause) {
  return fail(
      ENODATA,
      "{0} has had {1} bytes of standard input and waits for more, but {2}. Nothing is lost."
      "\nGive all of its input again to `perdure resume {0}`, or only what follows to "
      "`perdure resume --rest {0}`.",
      want.process().name(), want.wanted_input_offset(), cause);
}

std::unexpected<Error> refuse_as_other(const std::string& name) {
  return fail(EEXIST,
              "{0} has had another standard input, so it does not get this one. Give it to a "
              "process of another --name, or first `perdure kill {0}` and `perdure rm {0}`. If "
              "this input is not meant for it, add `< /dev/null`",
              name);
}

/// True also at its end.
bool is_readable_within(int patience_ms) {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&input, 1, patience_ms)) != 0;
}

}  // namespace

InputFeed InputFeed::resumed_at(const std::string& place) {
  InputFeed feed;
  const std::size_t colon = place.find(':');
  if (colon == std::string::npos) return feed;
  std::from_chars(place.data(), &place[colon], feed.position_);
  feed.digest_ = boost::algorithm::unhex(place.substr(colon + 1));
  feed.has_read_ = feed.position_ > 0;
  return feed;
}

std::string InputFeed::place() const { return fmt::format("{}:{}", position_, to_hex(digest_)); }

bool InputFeed::has_bytes(Duration patience) const {
  int bytes = 0;
  // For a file of over 2 GiB the count wraps.
  return has_read_ ||
         (::isatty(STDIN_FILENO) == 0 && is_readable_within(static_cast<int>(patience / 1ms)) &&
          ::ioctl(STDIN_FILENO, FIONREAD, &bytes) == 0 && bytes != 0);
}

Result<> InputFeed::check(const std::string& name, const remote::InputSoFar& had) {
  // A process that was killed may have had more than its checkpoint says.
  if (position_ > had.bytes() || (had.bytes() > 0 && had.digest().empty())) return {};
  const bool is_stored = had.kind() == remote::InputSoFar::stored;
  const Fd copy = is_stored ? TRY(make_input_copy()) : Fd();
  while (position_ < had.bytes()) {
    TRY(await_and_fill(had.bytes() - position_));
    if (buffer_.empty()) return refuse_as_other(name);
    const std::size_t bytes = std::min<std::uint64_t>(buffer_.size(), had.bytes() - position_);
    if (is_stored) TRY(write_all(copy.get(), std::string_view(buffer_).substr(0, bytes)));
    pass(bytes);
  }
  const std::string digest = is_stored ? TRY(id_of_input(copy)) : digest_;
  if (had.bytes() > 0 && digest != had.digest()) return refuse_as_other(name);
  if (!had.has_ended()) return {};
  TRY(await_and_fill(1));
  if (!buffer_.empty()) return refuse_as_other(name);
  return {};
}

Result<> InputFeed::check_at_exit(const std::string& name, const remote::InputSoFar& had) {
  if (role_ == Role::starter || has_ended_ || follows_on_) return {};
  if (role_ == Role::rest) {
    if (!had.has_ended() || !has_bytes(idle_pipe_patience)) return {};
    return fail(EEXIST, "the standard input of {} had ended, so nothing can follow", name);
  }
  const bool is_fed = had.kind() == remote::InputSoFar::fed && (had.bytes() > 0 || had.has_ended());
  if (!is_fed && !had.has_ended()) return {};
  return has_bytes(idle_pipe_patience) ? check(name, had) : Result<>{};
}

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
  if (offset < position_ && want.may_be_fed_again()) rewind();
  while (position_ < offset) {
    if (!TRY(fill(piece_bytes))) return std::nullopt;
    if (buffer_.empty()) return refuse(want, "this input is shorter than that");
    pass(std::min<std::uint64_t>(buffer_.size(), offset - position_));
  }
  const bool is_checkable = !follows_on_ && offset > 0 && !want.input_digest().empty();
  if (position_ != offset || (is_checkable && want.input_digest() != digest_)) {
    return refuse(want, "this input begins with other bytes");
  }
  if (!TRY(fill(piece_bytes))) return std::nullopt;
  if (!has_read_ && role_ == Role::whole && ::isatty(STDIN_FILENO) == 0) {
    return refuse(want, "this command has none");
  }
  remote::Request::Feed piece;
  piece.set_offset(offset);
  piece.set_bytes(buffer_);
  return piece;
}

Result<bool> InputFeed::fill(std::uint64_t bytes_max) {
  if (!buffer_.empty()) return true;
  if (!is_readable_within(0)) return false;
  buffer_.resize(std::min<std::uint64_t>(bytes_max, piece_bytes));
  const ssize_t got = TEMP_FAILURE_RETRY(::read(STDIN_FILENO, buffer_.data(), buffer_.size()));
  buffer_.resize(std::max<ssize_t>(got, 0));
  if (got < 0 && errno == EAGAIN) return false;
  if (got < 0) return fail_errno("cannot read standard input");
  has_read_ = has_read_ || got > 0;
  has_ended_ = got == 0;
  if (has_ended_ && at_end_) at_end_();
  return true;
}

Result<> InputFeed::await_and_fill(std::uint64_t bytes_max) {
  while (!TRY(fill(bytes_max))) is_readable_within(-1);
  return {};
}

void InputFeed::rewind() {
  if (::lseek(STDIN_FILENO, -static_cast<off_t>(position_ + buffer_.size()), SEEK_CUR) < 0) return;
  position_ = 0;
  digest_.clear();
  buffer_.clear();
}

void InputFeed::pass(std::size_t bytes) {
  digest_ = outside::extend_digest(digest_, std::string_view(buffer_).substr(0, bytes));
  buffer_.erase(0, bytes);
  position_ += bytes;
}

}  // namespace perdure::cli
