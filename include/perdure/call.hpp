// Handles, and calls of any operation on them.
#pragma once

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "perdure/error.hpp"
#include "perdure/perdure.h"

namespace perdure {
inline namespace v1 {

/// Running time, which stands still while the process is down.
using Nanoseconds = std::chrono::nanoseconds;
using Timeout = std::optional<Nanoseconds>;

namespace detail {

inline std::string text_of(perdure_bytes bytes) {
  return bytes.size == 0 ? "" : std::string(static_cast<const char*>(bytes.data), bytes.size);
}

class Descriptor {
 public:
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() { ::close(number_); }

  [[nodiscard]] int number() const { return number_; }

 private:
  int number_;
};

/// What each of this process's Leases is on, by its token: an object and a name.
class LeaseSubjects {
 public:
  static LeaseSubjects& all() {
    // It must outlast the destructors of other statics.
    static LeaseSubjects& subjects = *new LeaseSubjects;
    return subjects;
  }

  void add(std::uint64_t token, const std::string& subject) {
    const std::scoped_lock lock(mutex_);
    // Each server has tokens of its own. One that two have given must displace no other lease.
    const auto [entry, is_new] = subjects_.emplace(token, subject);
    if (!is_new && entry->second != subject) entry->second = std::to_string(token);
  }
  /// Its token may still be used, so the latest are not forgotten yet.
  void retire(std::uint64_t token) {
    constexpr std::size_t retired_max = 1024;
    const std::scoped_lock lock(mutex_);
    retired_.push_back(token);
    if (retired_.size() <= retired_max) return;
    subjects_.erase(retired_.front());
    retired_.pop_front();
  }
  /// A token from elsewhere is a subject of its own.
  std::string of(std::uint64_t token) {
    const std::scoped_lock lock(mutex_);
    const auto found = subjects_.find(token);
    return found == subjects_.end() ? std::to_string(token) : found->second;
  }

 private:
  LeaseSubjects() {
    const auto unlock = [] { all().mutex_.unlock(); };
    ::pthread_atfork([] { all().mutex_.lock(); }, unlock, unlock);
  }

  std::mutex mutex_;
  std::map<std::uint64_t, std::string> subjects_;
  std::deque<std::uint64_t> retired_;
};

}  // namespace detail

/// Any operation of any server. ops.h gives the values of the built-in ones.
struct Request {
  std::uint32_t code = 0;
  std::vector<std::int64_t> numbers = {};
  std::vector<std::string_view> strings = {};
  /// The caller's own name for the call, for the server's audit table.
  std::string_view tag = {};
};

struct Reply;
template <typename T>
class Call;

/// An object on a server. Calls on it apply in the order started. Copies share one descriptor,
/// which closes with the last of them.
class Handle {
 public:
  /// Takes over a descriptor from the C library.
  explicit Handle(int descriptor)
      : descriptor_(std::make_shared<const detail::Descriptor>(descriptor)) {}

  /// Opens the root of a server that `perdure run --grant` named.
  static Expected<Handle> attach(const std::string& server) {
    const int descriptor = perdure_attach(server.c_str());
    if (descriptor >= 0) return Handle(descriptor);
    const std::string cause = detail::failure(-descriptor).error().message;
    return detail::failure(-descriptor, "cannot attach to " + server + ": " + cause);
  }

  /// `decode` turns a successful reply into the call's value. `give_back` gets that reply instead
  /// if the call is destroyed before `wait` has given it, unless the runtime can give it back.
  template <typename T>
  Call<T> start(const Request& request, std::function<T(Reply)> decode,
                std::function<void(const Reply&)> give_back = {}) const;
  Call<Reply> start(const Request& request) const;
  /// The same two, but they wait for the outcome.
  template <typename T>
  Expected<T> call(const Request& request, const std::function<T(Reply)>& decode) const;
  Expected<Reply> call(const Request& request) const;

  /// The same handle, but the server refuses its calls with ENOLCK once this lease has ended.
  /// It stays under its other leases, but for an earlier one of the same name. 0 lifts them all.
  [[nodiscard]] Handle under(std::uint64_t lease_token) const {
    return under(lease_token, detail::LeaseSubjects::all().of(lease_token));
  }

  /// That of the last lease that it was put under, or 0.
  [[nodiscard]] std::uint64_t lease_token() const { return lease_token_; }

  /// Polls as readable while a result waits.
  [[nodiscard]] int descriptor() const { return descriptor_->number(); }

 private:
  friend class Lease;

  [[nodiscard]] Handle under(std::uint64_t lease_token, const std::string& subject) const {
    Handle guarded = *this;
    guarded.lease_token_ = lease_token;
    if (lease_token == 0) {
      guarded.leases_.clear();
    } else {
      guarded.leases_[subject] = lease_token;
    }
    return guarded;
  }

  /// Empty if it has too many values.
  [[nodiscard]] std::optional<perdure_request> encode(const Request& request) const {
    const std::size_t tokens = leases_.size() > 1 ? leases_.size() : 0;
    if (request.numbers.size() + tokens > PERDURE_NUMBERS_MAX) return std::nullopt;
    if (request.strings.size() > PERDURE_STRINGS_MAX) return std::nullopt;
    perdure_request raw{};
    raw.handle = descriptor();
    raw.code = request.code;
    for (const std::int64_t number : request.numbers) raw.numbers[raw.number_count++] = number;
    for (const std::string_view text : request.strings) {
      raw.strings[raw.string_count++] = {text.data(), text.size()};
    }
    raw.tag = {request.tag.data(), request.tag.size()};
    raw.lease_token = tokens > 0 ? PERDURE_SEVERAL_LEASES + tokens : lease_token_;
    if (tokens == 0) return raw;
    for (const auto& lease : leases_) {
      raw.numbers[raw.number_count++] = static_cast<std::int64_t>(lease.second);
    }
    return raw;
  }

  /// The call's number, or a negated errno value.
  [[nodiscard]] std::int64_t send(const Request& request) const {
    const std::optional<perdure_request> raw = encode(request);
    if (!raw) return -EINVAL;
    std::int64_t call = 0;
    const int status = perdure_start(&*raw, 1, &call);
    return status < 0 ? status : call;
  }

  std::shared_ptr<const detail::Descriptor> descriptor_;
  std::uint64_t lease_token_ = 0;
  /// The tokens of all its leases, by their subjects.
  std::map<std::string, std::uint64_t> leases_;
};

struct Reply {
  std::vector<std::int64_t> numbers;
  std::vector<std::string> strings;
  /// Set if the operation opened a handle.
  std::optional<Handle> opened;
};

namespace detail {

/// `wait` fills `raw` and the buffer that it is given, as perdure_finish does.
template <typename Wait>
Expected<Reply> receive(perdure_result& raw, Wait wait) {
  constexpr std::size_t usual_reply_bytes = 4096;
  std::string buffer(usual_reply_bytes, '\0');
  int status = wait(buffer.data(), buffer.size());
  if (status == -ERANGE) {
    buffer.resize(raw.message.size);
    status = perdure_finish(raw.call, 0, &raw, buffer.data(), buffer.size());
  }
  if (status == -ENOENT) {
    return failure(ECHILD, "the call belongs to the process that started it", true);
  }
  if (status < 0) return failure(-status);
  if (raw.error != 0) {
    return failure(raw.error, text_of(raw.message), (raw.flags & PERDURE_EFFECT_UNKNOWN) != 0);
  }
  Reply reply{{raw.numbers, raw.numbers + raw.number_count}, {}, {}};
  for (std::uint32_t index = 0; index < raw.string_count; ++index) {
    reply.strings.push_back(text_of(raw.strings[index]));
  }
  if (raw.opened >= 0) reply.opened.emplace(raw.opened);
  return reply;
}

template <typename T>
Expected<T> decoded(Expected<Reply> reply, const std::function<T(Reply)>& decode) {
  if (!reply) return std::unexpected(std::move(reply).error());
  if constexpr (std::is_void_v<T>) {
    return {};
  } else {
    return decode(*std::move(reply));
  }
}

}  // namespace detail

/// A call in flight, for one thread at a time. If it was refused at the start, `wait` says why.
///
/// The runtime keeps a result until it is read, so the destructor waits for it. It first cancels a
/// call that could wait for ever, such as a take. A message that it had got goes back to its queue.
template <typename T>
class [[nodiscard]] Call {
 public:
  /// `number` is from the C library: a call's number, or a negated errno value.
  Call(std::int64_t number, std::function<T(Reply)> decode, bool may_wait_for_ever = false,
       std::function<void(const Reply&)> give_back = {})
      : number_(number),
        decode_(std::move(decode)),
        give_back_(std::move(give_back)),
        may_wait_for_ever_(may_wait_for_ever) {}
  Call(Call&& other) noexcept
      : number_(std::exchange(other.number_, finished)),
        decode_(std::move(other.decode_)),
        give_back_(std::move(other.give_back_)),
        may_wait_for_ever_(other.may_wait_for_ever_) {}
  Call& operator=(Call other) noexcept {
    std::swap(number_, other.number_);
    std::swap(decode_, other.decode_);
    std::swap(give_back_, other.give_back_);
    std::swap(may_wait_for_ever_, other.may_wait_for_ever_);
    return *this;
  }
  ~Call() {
    if (may_wait_for_ever_) cancel();
    if (!in_flight() || (give_back_ && perdure_give_back(number_) == 0)) return;
    if (const Expected<Reply> reply = finish({}); reply && give_back_) give_back_(*reply);
  }

  /// The outcome, which is given once. A timeout gives up the wait, not the call: the error is
  /// ETIMEDOUT, the call is still in flight, and a later wait gets its outcome.
  Expected<T> wait(Timeout timeout = {}) { return detail::decoded(finish(timeout), decode_); }

  /// Cancels the call once the timeout runs out, and waits until the server has decided. So here
  /// ETIMEDOUT means that the call had no effect and never will.
  Expected<T> wait_or_cancel(Timeout timeout) {
    Expected<T> outcome = wait(timeout);
    if (!in_flight()) return outcome;
    cancel();
    Expected<T> decided = wait();
    return !decided && decided.error().code == ECANCELED ? std::move(outcome) : std::move(decided);
  }

  /// The outcome becomes ECANCELED, unless the server has already run the call.
  void cancel() const {
    if (in_flight()) perdure_cancel(number_);
  }

  [[nodiscard]] bool in_flight() const { return number_ >= 0; }

 private:
  static constexpr std::int64_t finished = -EALREADY;

  Expected<Reply> finish(Timeout timeout) {
    if (!in_flight()) return detail::failure(-number_);
    const std::int64_t timeout_ns = timeout ? std::max<std::int64_t>(timeout->count(), 1) : 0;
    perdure_result raw{};
    Expected<Reply> reply = detail::receive(raw, [&](void* buffer, std::size_t size) {
      return perdure_finish(number_, timeout_ns, &raw, buffer, size);
    });
    if ((raw.flags & PERDURE_TIMED_OUT) == 0) number_ = finished;
    return reply;
  }

  std::int64_t number_;
  std::function<T(Reply)> decode_;
  std::function<void(const Reply&)> give_back_;
  bool may_wait_for_ever_;
};

template <typename T>
Call<T> Handle::start(const Request& request, std::function<T(Reply)> decode,
                      std::function<void(const Reply&)> give_back) const {
  // The call holds a copy of the handle, so that the descriptor outlives it.
  return {send(request),
          [handle = *this, decode = std::move(decode)](Reply reply) {
            return decode(std::move(reply));
          },
          (request.code & PERDURE_OP_WAIT_BIT) != 0, std::move(give_back)};
}

inline Call<Reply> Handle::start(const Request& request) const {
  return start<Reply>(request, [](Reply reply) { return reply; });
}

template <typename T>
Expected<T> Handle::call(const Request& request, const std::function<T(Reply)>& decode) const {
  return detail::decoded(call(request), decode);
}

inline Expected<Reply> Handle::call(const Request& request) const {
  const std::optional<perdure_request> encoded = encode(request);
  if (!encoded) return detail::failure(EINVAL);
  perdure_result raw{};
  return detail::receive(raw, [&](void* buffer, std::size_t size) {
    return perdure_call(&*encoded, &raw, buffer, size);
  });
}

namespace detail {

inline std::int64_t first_number(const Reply& reply) { return reply.numbers.at(0); }
inline void nothing(const Reply&) {}

}  // namespace detail

}  // namespace v1
}  // namespace perdure
