#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <string>

#include "store/log/entry.h"
#include "store/log/position.h"

// The two messages of wire.proto that every commit sends. Unlike the generated classes, these are
// written and read with no allocation but an Entry's own. wire.proto explains the fields.
namespace perdure::store {

struct Advance {
  ShardId shard;
  Position head;

  void append_to(std::string& message) const;
  [[nodiscard]] static Result<Advance> parse(std::string_view message);
};

/// All of a wire::Slice but its entries.
struct SliceHeader {
  ShardId shard;
  std::uint64_t ticket = 0;
  Ballot leading;
  Position head;
  Position previous;
  std::uint64_t committed = 0;
  std::uint64_t awaited = 0;
  bool is_last = false;
  /// An encoded ShardConfig. The other three count only with it.
  std::optional<std::string_view> base_config;
  Position base;
  std::uint64_t erasure = 0;
  std::uint64_t replaced_by = 0;

  void append_to(std::string& message) const;
};

struct Slice : SliceHeader {
  /// Their ballots never fall, from `previous` through `head`.
  boost::container::small_vector<Entry, 8> entries;

  /// Fills in an empty slice, which then refers to `message`.
  [[nodiscard]] Result<> parse(std::string_view message);
};

}  // namespace perdure::store
