// Leases, which any server grants.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <memory>
#include <mutex>
#include <new>
#include <string_view>
#include <tuple>
#include <utility>

#include "perdure/abi.h"
#include "perdure/call.hpp"
#include "perdure/process.hpp"

namespace perdure {
inline namespace v1 {

namespace detail {

using SharedFlag = std::shared_ptr<std::atomic<bool>>;

/// A clear flag, in memory that children will share.
inline Expected<SharedFlag> make_shared_flag() {
  struct Page {
    std::atomic<std::uint64_t> used;
    std::array<std::atomic<bool>, 4088> flags;
  };
  struct Pool {
    std::mutex mutex;
    std::shared_ptr<Page> page;
  };
  // It must outlast the destructors of other statics.
  static Pool& pool = *new Pool;
  // A child may have inherited it locked.
  const std::unique_lock lock(pool.mutex, std::try_to_lock);
  std::shared_ptr<Page> own;
  for (std::shared_ptr<Page>& page = lock ? pool.page : own;;) {
    if (page) {
      const std::uint64_t place = page->used++;
      if (place < page->flags.size()) return SharedFlag(page, &page->flags[place]);
    }
    void* memory = ::mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS | PERDURE_MAP_LEASES, -1, 0);
    if (memory == MAP_FAILED) return failure(errno);
    page.reset(new (memory) Page{}, [](Page* old) { ::munmap(old, sizeof(Page)); });
  }
}

}  // namespace detail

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
    Expected<detail::SharedFlag> has_ended = detail::make_shared_flag();
    if (!has_ended) return std::unexpected(has_ended.error());
    const Expected<Reply> reply = handle.call({PERDURE_OP_LEASE_ACQUIRE, {term.count()}, {name}});
    if (!reply) return std::unexpected(reply.error());
    const std::string object = reply->strings.empty() ? "" : reply->strings[0];
    // It may outlast a lease under which it was acquired.
    return Lease(handle.under(0), reply->numbers.at(0), object + "/" + std::string(name), term,
                 *sent, *std::move(has_ended));
  }

  Lease(Lease&& other) noexcept
      : handle_(std::move(other.handle_)),
        token_(other.token_),
        subject_(std::move(other.subject_)),
        term_(other.term_),
        acquirer_(other.acquirer_),
        sender_(other.sender_),
        sent_(other.sent_),
        has_ended_(std::move(other.has_ended_)) {}
  Lease& operator=(Lease other) noexcept {
    std::swap(handle_, other.handle_);
    std::swap(token_, other.token_);
    std::swap(subject_, other.subject_);
    std::swap(term_, other.term_);
    std::swap(acquirer_, other.acquirer_);
    std::swap(sender_, other.sender_);
    std::swap(sent_, other.sent_);
    std::swap(has_ended_, other.has_ended_);
    return *this;
  }
  ~Lease() {
    if (!has_ended() && ::getpid() == acquirer_) std::ignore = release();
    if (has_ended_) detail::LeaseSubjects::all().retire(token());
  }

  /// The term counts from when the last confirmed request was sent, since the grantor's began no
  /// earlier. Running time misses the time spent down, so after a resume nothing is left until a
  /// renewal that was sent since then succeeds. The same goes for a child after a fork.
  [[nodiscard]] Nanoseconds remaining() const {
    const Expected<perdure_status> now = status();
    if (!now || now->resumes != sent_.resumes || ::getpid() != sender_ || has_ended()) return {};
    return std::max(term_ - Nanoseconds(now->running_ns - sent_.running_ns), Nanoseconds{});
  }
  [[nodiscard]] bool held() const { return remaining() > Nanoseconds{}; }

  /// Starts a new term. ENOLCK, or ESTALE after a rebind, says that it has ended for good.
  Expected<> renew() {
    const Expected<perdure_status> sent = status();
    if (!sent) return std::unexpected(sent.error());
    if (has_ended()) return ended();
    Expected<> outcome = ask(PERDURE_OP_LEASE_RENEW);
    if (outcome) {
      sent_ = *sent;
      sender_ = ::getpid();
    } else if (outcome.error().code == ENOLCK || outcome.error().code == ESTALE) {
      *has_ended_ = true;
    }
    return outcome;
  }

  /// ENOLCK if the lease had ended already.
  Expected<> release() {
    // Every copy must know before a rival can have it.
    if (!has_ended_ || has_ended_->exchange(true)) return ended();
    return ask(PERDURE_OP_LEASE_RELEASE);
  }

  /// The fencing token. Tokens rise across the whole server.
  [[nodiscard]] std::uint64_t token() const { return static_cast<std::uint64_t>(token_); }

 private:
  friend class Ledger;
  friend class Queue;

  Lease(Handle handle, std::int64_t token, std::string subject, Nanoseconds term,
        perdure_status sent, detail::SharedFlag has_ended)
      : handle_(std::move(handle)),
        token_(token),
        subject_(std::move(subject)),
        term_(term),
        sent_(sent),
        has_ended_(std::move(has_ended)) {
    detail::LeaseSubjects::all().add(this->token(), subject_);
  }

  [[nodiscard]] Handle guard(const Handle& handle) const { return handle.under(token(), subject_); }
  [[nodiscard]] bool has_ended() const { return !has_ended_ || *has_ended_; }
  static Expected<> ended() { return detail::failure(ENOLCK, "the lease has ended"); }
  [[nodiscard]] Expected<> ask(std::uint32_t code) const {
    return handle_.call<void>({code, {token_}}, detail::nothing);
  }

  Handle handle_;
  std::int64_t token_;
  /// The object and the name that it is on.
  std::string subject_;
  Nanoseconds term_;
  pid_t acquirer_ = ::getpid();
  pid_t sender_ = acquirer_;
  perdure_status sent_;
  /// Set once any process knows that. Null after a move.
  detail::SharedFlag has_ended_;
};

}  // namespace v1
}  // namespace perdure
