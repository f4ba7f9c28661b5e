#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/file.h"
#include "base/id.h"
#include "base/time.h"
#include "kit/kit.pb.h"

namespace perdure::kit {

/// The kinds of row that the kit writes. An author adds others with Context::note.
namespace audit_kind {
/// The completion of a write, be it a success, a refusal or a cancel. Repeats add no row.
inline constexpr std::string_view write = "write";
/// The holder's last write had no effect after all. Results: (its sequence, its error), where an
/// error of 0 means that it runs again. In SQLite its own row now has any other.
inline constexpr std::string_view overruled = "overruled";
/// A write of the holder's succeeded with other results than were recorded, before any caller saw
/// them. In SQLite its own row now has the true ones. Results: (its sequence).
inline constexpr std::string_view corrected = "corrected";
/// Each PERDURE_OP_END_PROCESS, repeats too.
inline constexpr std::string_view end_process = "end_process";
/// An incarnation began. Results: (nonce; volume, address).
inline constexpr std::string_view start = "start";
/// These two give the lease's holder, object and token. Results: (; its name).
inline constexpr std::string_view lease_expired = "lease_expired";
/// Its handle closed, its process ended, or the volume was renewed.
inline constexpr std::string_view lease_dropped = "lease_dropped";
}  // namespace audit_kind

/// One event, committed with its effect. What a call set off, such as a requeue, follows its row.
struct AuditRow {
  /// From 1, and without gaps for as long as auditing is on.
  std::uint64_t position = 0;
  std::string kind;
  std::uint64_t incarnation = 0;
  Duration wall_time{};
  /// The volume's running time, on which leases run.
  Duration running_time{};
  ProcessId process;
  std::string process_name;
  HandleId handle;
  std::uint64_t sequence = 0;
  std::uint64_t object = 0;
  std::uint32_t code = 0;
  std::string tag;
  std::uint64_t lease_token = 0;
  Values arguments;
  int error = 0;
  Values results;
  /// The object of the handle that the call opened, or 0.
  std::uint64_t opened = 0;
};

[[nodiscard]] Digest digest_of(std::string_view bytes);

void set_digest(Digest& digest, std::string_view bytes);

/// Of a calls::Operation or a calls::Outcome. It uses again the memory that `values` has.
template <typename Message>
void set_values(Values& values, const Message& message) {
  values.Clear();
  *values.mutable_numbers() = message.numbers();
  for (const auto& text : message.strings()) set_digest(*values.add_strings(), text);
}

template <typename Message>
[[nodiscard]] Values values_of(const Message& message) {
  Values values;
  set_values(values, message);
  return values;
}

namespace sqlite {

/// Visits a server's rows after position `after`, in order. The server may be running.
Result<> read_audit(const Path& folder, std::uint64_t after,
                    const std::function<void(const AuditRow&)>& visit);

}  // namespace sqlite
}  // namespace perdure::kit
