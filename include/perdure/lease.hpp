// Leases, which any server grants.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <optional>
#include <string_view>
#include <tuple>
#include <utility>

#include "perdure/call.hpp"
#include "perdure/process.hpp"

namespace perdure {
inline namespace v1 {

/// The sole right to a name on a server's object, for a term. The destructor releases it, but not
/// in a child that has inherited it.
///
/// `held` is only the holder's own view. What keeps a late holder from doing harm is the server's
/// check of the token, so make every call that needs the lease `under` it.
class Lease {
 public:
  /// EAGAIN if it is held, even by this process.
  static Expected<Lease> acquire(const Handle& handle, std::string_view name, Nanoseconds term) {
    const Expected<perdure_status> sent = status();
    if (!sent) return std::unexpected(sent.error());
    const Expected<Reply> reply = handle.call({PERDURE_OP_LEASE_ACQUIRE, {term.count()}, {name}});
    if (!reply) return std::unexpected(reply.error());
    // It may outlast a lease under which it was acquired.
    return Lease(handle.under(0), reply->numbers.at(0), term, *sent);
  }

  Lease(Lease&& other) noexcept
      : handle_(std::move(other.handle_)),
        token_(other.token_),
        term_(other.term_),
        acquirer_(other.acquirer_),
        sender_(other.sender_),
        sent_(std::exchange(other.sent_, std::nullopt)) {}
  Lease& operator=(Lease other) noexcept {
    std::swap(handle_, other.handle_);
    std::swap(token_, other.token_);
    std::swap(term_, other.term_);
    std::swap(acquirer_, other.acquirer_);
    std::swap(sender_, other.sender_);
    std::swap(sent_, other.sent_);
    return *this;
  }
  ~Lease() {
    if (sent_ && ::getpid() == acquirer_) std::ignore = release();
  }

  /// The term counts from when the last confirmed request was sent, since the grantor's began no
  /// earlier. Running time misses the time spent down, so after a resume nothing is left until a
  /// renewal that was sent since then succeeds. The same goes for a child after a fork.
  [[nodiscard]] Nanoseconds remaining() const {
    const Expected<perdure_status> now = status();
    if (!sent_ || !now || now->resumes != sent_->resumes || ::getpid() != sender_) return {};
    return std::max(term_ - Nanoseconds(now->running_ns - sent_->running_ns), Nanoseconds{});
  }
  [[nodiscard]] bool held() const { return remaining() > Nanoseconds{}; }

  /// Starts a new term. ENOLCK if the lease has ended, which is for good.
  Expected<> renew() {
    const Expected<perdure_status> sent = status();
    if (!sent) return std::unexpected(sent.error());
    Expected<> outcome = ask(PERDURE_OP_LEASE_RENEW);
    if (outcome && sent_) {
      sent_ = *sent;
      sender_ = ::getpid();
    }
    if (!outcome && outcome.error().code == ENOLCK) sent_.reset();
    return outcome;
  }

  /// ENOLCK if the lease had ended already.
  Expected<> release() {
    Expected<> outcome = ask(PERDURE_OP_LEASE_RELEASE);
    sent_.reset();
    return outcome;
  }

  /// The fencing token. Tokens rise across the whole server.
  [[nodiscard]] std::uint64_t token() const { return static_cast<std::uint64_t>(token_); }

 private:
  Lease(Handle handle, std::int64_t token, Nanoseconds term, perdure_status sent)
      : handle_(std::move(handle)), token_(token), term_(term), sent_(sent) {}

  [[nodiscard]] Expected<> ask(std::uint32_t code) const {
    if (!sent_) return detail::failure(ENOLCK, "the lease has ended");
    return handle_.call<void>({code, {token_}}, detail::nothing);
  }

  Handle handle_;
  std::int64_t token_;
  Nanoseconds term_;
  pid_t acquirer_ = ::getpid();
  pid_t sender_ = acquirer_;
  /// Empty once the lease is known to have ended.
  std::optional<perdure_status> sent_;
};

}  // namespace v1
}  // namespace perdure
