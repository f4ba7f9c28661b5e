#pragma once

#include "kit/service.h"
#include "servers/storage/files/object_table.h"
#include "servers/storage/operations/place.h"

namespace perdure::servers::storage {

using kit::Outcome;

// The bits of kit::Object::rights. A handle to a folder allows any operation on a path below it.
inline constexpr std::uint32_t right_to_read = 1;
inline constexpr std::uint32_t right_to_write = 2;
/// Marks a handle that came from an attach.
inline constexpr std::uint32_t right_of_a_mount = 4;
/// Marks one that came from PERDURE_OP_GUARD.
inline constexpr std::uint32_t right_of_a_guard = 8;
/// For the flags of open(2).
[[nodiscard]] std::uint32_t rights_of(int flags);

/// An attach is a read, which may run any number of times. So its handles cannot be counted, and a
/// folder that has once been mounted is held for good, under this name.
inline constexpr ProcessId mounts{};

/// One call, and what its operation needs of the volume. operations.h holds the rules, which are
/// the same for both kinds of volume. It calls a method that changes something only once Linux
/// would allow that change.
template <typename Node>
class Request {
 public:
  using Place = PlaceOf<Node>;

  Request(const kit::Call& call, Node own) : call(call), own(std::move(own)) {}
  virtual ~Request() = default;

  [[nodiscard]] bool has(std::uint32_t right) const { return (call.object.rights & right) != 0; }

  /// Walks one of the call's strings, less its start: see `take_start`.
  virtual Result<Place> walk(std::string_view& path) = 0;
  /// From the root. ENOENT for what has been removed.
  virtual Result<std::string> path_of(const Node& node) = 0;
  virtual Result<std::string> path_of(const Place& place) = 0;

  // These give the whole outcome of their operation.
  virtual Result<Outcome> create(const Place& place, int flags, mode_t mode) = 0;
  virtual Result<Outcome> open(const Node& node, int flags) = 0;
  virtual Result<Outcome> stat(const Node& node) = 0;
  virtual Result<Outcome> read(std::int64_t offset, std::int64_t count_max) = 0;
  virtual Result<Outcome> snapshot() = 0;
  virtual Result<Outcome> guard(std::int64_t end) = 0;
  virtual Result<Outcome> list() = 0;
  virtual Result<Outcome> space() = 0;

  /// Of the handle's file, with every earlier write.
  virtual Result<std::int64_t> size_before_write() = 0;
  virtual Result<> write(std::int64_t offset, std::string_view bytes) = 0;
  /// Any descriptor on the disk that has those bytes.
  [[nodiscard]] virtual int disk() const = 0;
  virtual Result<> truncate(const Node& file, std::int64_t size) = 0;
  virtual Result<> allocate(std::int64_t offset, std::int64_t size) = 0;
  /// Of bytes within the file, after `size_before_write`. It says how many it has got through.
  virtual Result<std::int64_t> punch_hole(std::int64_t offset, std::int64_t size) = 0;
  virtual Result<> sync() = 0;
  virtual Result<> set_mode(const Node& node, mode_t mode) = 0;
  struct Times {
    /// INT64_MIN keeps a time.
    std::int64_t accessed_ns = 0;
    std::int64_t modified_ns = 0;
    /// They are the caller's present. Its clock would put that out of order with its writes.
    bool are_now = false;
  };
  virtual Result<> set_times(const Node& node, Times times) = 0;

  virtual Result<> make_folder(const Place& place, mode_t mode) = 0;
  virtual Result<> symlink(const Place& place, std::string_view target) = 0;
  virtual Result<> link(const Place& existing, const Place& added) = 0;
  virtual Result<> remove(const Place& place) = 0;
  /// They name different files.
  virtual Result<> rename(const Place& from, const Place& to, unsigned flags) = 0;

  const kit::Call& call;
  /// The handle's object.
  const Node own;
};

/// The object that a path starts from, if it names one. Takes that start off.
Result<std::optional<ObjectId>> take_start(std::string_view& path, bool is_handle_a_folder);
/// For such a start. ESTALE would condemn the call's own handle.
[[nodiscard]] inline std::unexpected<Error> is_not_held(ObjectId start) {
  return fail(ENOENT, "the caller does not have object {} open", start.value());
}

/// The numbers that ops.h calls STAT.
Outcome describe_status(std::uint64_t number, const Status& status);

}  // namespace perdure::servers::storage
