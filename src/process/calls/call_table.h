#pragma once

#include <algorithm>
#include <optional>
#include <ranges>
#include <string>

#include "base/id_map.h"
#include "process/calls/call.h"

namespace perdure::process {

struct Handle {
  KnownServer* server = nullptr;
  /// Encoded.
  std::string capability;
  /// Of its latest write.
  std::uint64_t sequence = 0;
  /// Its newest call, if that is held back.
  std::optional<CallId> held;
  /// Its volume is gone, so calls on it are refused here.
  bool is_stale = false;
  /// Made by an attach, so the server holds nothing for it before its first write.
  bool is_root = false;

  [[nodiscard]] std::uint64_t object() const;
};

/// A process's handles and calls. It is part of the image and changes only as the program and the
/// log dictate, which is why a replay gives each request the ID that it had before.
class CallTable {
 public:
  /// `servers` must outlive it.
  CallTable(ProcessId process, KnownServers& servers, const SavedCalls& saved);
  [[nodiscard]] SavedCalls save() const;

  /// Oldest first.
  [[nodiscard]] auto calls() const {
    return std::views::transform(calls_, [](const auto& entry) -> Call& { return *entry.second; });
  }
  [[nodiscard]] auto unanswered() const {
    return std::views::filter(calls(), [](const Call& call) { return !call.is_answered; });
  }
  template <typename Predicate>
  [[nodiscard]] bool has_unanswered(Predicate matches) const {
    return std::ranges::any_of(unanswered(), matches);
  }
  [[nodiscard]] Call* find(CallId id) const;
  [[nodiscard]] const auto& handles() const { return handles_; }
  /// How much of standard input it has been given.
  [[nodiscard]] std::uint64_t input_offset() const { return input_offset_; }
  [[nodiscard]] const std::string& input_digest() const { return input_digest_; }

  /// Of the answers that the program has yet to take.
  [[nodiscard]] std::size_t uncollected_bytes() const { return uncollected_bytes_; }

  /// EAGAIN if the program has too many calls, or too many bytes unanswered, in all.
  [[nodiscard]] Result<> check_room(std::size_t count_max = outside::calls_max) const;
  /// The same for one more call to this place, so that one which is away holds up no other.
  /// `server` is null for other targets. Closes do not count, and the calls that nobody waits for
  /// have a limit of their own. A call with few `bytes` is never refused for those of others.
  [[nodiscard]] Result<> check_room_at(Target target, const KnownServer* server,
                                       std::size_t bytes) const;
  /// The ID that `add` will give.
  [[nodiscard]] CallId next_call() const { return last_call_.next(); }
  /// As outside::LoanTerms::next_call.
  [[nodiscard]] std::optional<CallId> foreseen_call() const;
  /// A call that needs no handle.
  [[nodiscard]] CallPtr prepare(Target target, std::string_view server,
                                const calls::Operation& operation) const;
  /// Gives a write its sequence number, so it must be added. On a stale handle the call comes back
  /// already answered.
  [[nodiscard]] CallPtr prepare(HandleId handle, const calls::Operation& operation);
  /// Drops the handle, and returns the call that tells its server. Null if that needs no telling.
  [[nodiscard]] CallPtr prepare_close(HandleId handle, const calls::Parting& parting = {});
  /// Another handle to the object of a call that still has its request.
  [[nodiscard]] HandleId add_handle_like(const Call& call);
  [[nodiscard]] HandleId add_handle_like(HandleId original);
  /// Gives it its ID.
  Call& add(CallPtr call);

  /// The handle's newest call, if that is held back.
  [[nodiscard]] Call* held_on(HandleId handle) const;
  /// False unless the call is held back.
  bool extend(CallId id, std::string_view bytes);
  /// A held call with all that it has gathered, for `release`.
  [[nodiscard]] CallPtr completed(const Call& held) const;
  /// Puts that in the held one's place.
  Call& release(CallPtr completed);

  void answer(Call& call, const Entry::Answered& answered);
  /// Of one that is answered.
  void erase(CallId id);

 private:
  [[nodiscard]] CallPtr encode(Target target, KnownServer* server, HandleId handle,
                               std::uint64_t sequence, const std::string* capability,
                               const calls::Operation& operation) const;
  [[nodiscard]] CallPtr restore(const SavedCall& saved) const;
  HandleId add_handle(Handle handle);

  ProcessId process_;
  CallId last_call_;
  HandleId last_handle_;
  IdMap<CallId, CallPtr> calls_;
  IdMap<HandleId, Handle> handles_;
  std::size_t held_count_ = 0;
  /// The payloads of the unanswered calls.
  std::size_t unanswered_bytes_ = 0;
  std::size_t uncollected_bytes_ = 0;
  KnownServers& servers_;
  std::uint64_t input_offset_;
  std::string input_digest_;
  bool input_has_ended_;
};

}  // namespace perdure::process
