#pragma once

#include <compare>
#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/random.h"

namespace perdure {

/// A number that cannot be mistaken for another kind of number.
template <typename Tag>
class Id {
 public:
  constexpr Id() = default;
  constexpr explicit Id(std::uint64_t value) : value_(value) {}
  [[nodiscard]] constexpr std::uint64_t value() const { return value_; }
  [[nodiscard]] constexpr Id next() const { return Id{value_ + 1}; }
  friend constexpr auto operator<=>(Id, Id) = default;

 private:
  std::uint64_t value_ = 0;
};

/// Lower-case hexadecimal.
std::string to_hex(std::string_view bytes);

/// 128 random or hashed bits that name one thing everywhere. In a message it is 16 bytes.
template <typename Tag>
struct Uid {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  [[nodiscard]] static Uid random() { return *parse(random_bytes(sizeof(Uid))); }
  [[nodiscard]] static std::optional<Uid> parse(std::string_view bytes) {
    if (bytes.size() != sizeof(Uid)) return std::nullopt;
    Uid id;
    std::memcpy(&id, bytes.data(), sizeof id);
    return id;
  }
  [[nodiscard]] std::string bytes() const {
    return {reinterpret_cast<const char*>(this), sizeof *this};
  }
  [[nodiscard]] std::string hex() const { return to_hex(bytes()); }
  friend constexpr auto operator<=>(const Uid&, const Uid&) = default;
};

/// The N of "node-N".
using NodeId = Id<struct NodeTag>;
/// From 0 up to the site's shard count, which is fixed when the site is made.
using ShardId = Id<struct ShardTag>;
/// A writer's right to a shard's log. Each new owner, and each restart of one, has a higher one.
using Ballot = Id<struct BallotTag>;
/// Drawn when a process is created, and the same in all its lives.
using ProcessId = Uid<struct ProcessTag>;
/// Issued by a process, from 1, and never reused.
using HandleId = Id<struct HandleTag>;
/// Issued by a process, from 1, for each thing that it waits for. Replay issues the same ones.
using CallId = Id<struct CallTag>;
/// Names immutable bytes in the store.
using BlobId = Uid<struct BlobTag>;
/// Names a pinned file: the first half of its content's SHA-256.
using FileId = Uid<struct FileTag>;
/// Drawn when a server's data folder is made.
using VolumeId = Uid<struct VolumeTag>;

}  // namespace perdure

template <typename Tag>
struct std::hash<perdure::Id<Tag>> {
  std::size_t operator()(perdure::Id<Tag> id) const noexcept { return id.value(); }
};

template <typename Tag>
struct std::hash<perdure::Uid<Tag>> {
  std::size_t operator()(const perdure::Uid<Tag>& id) const noexcept { return id.high ^ id.low; }
};
