#pragma once

#include <cstdint>
#include <functional>

#include "servers/storage/pinned/holders/observation.pb.h"

// What is done with a Fact of observation.proto.
namespace perdure::servers::storage {

/// A version that any value matches.
inline constexpr std::int64_t any_value = INT64_MIN;

/// Is asked about an edit's number.
using EditTest = std::function<bool(std::int64_t edit)>;

[[nodiscard]] inline bool is_seen(const Fact& fact) { return !fact.versions().empty(); }
[[nodiscard]] inline bool is_changing(const Fact& fact) { return fact.versions_size() > 1; }
[[nodiscard]] inline bool is_just(const Fact& fact, std::int64_t value) {
  return fact.versions_size() == 1 && fact.versions(0).value() == value;
}

/// It has this value, and no other.
void set_value(Fact& fact, std::int64_t value);
/// That edit may give it this value. This does nothing to a fact that was not seen.
void add_version(Fact& fact, std::int64_t value, std::int64_t edit);
/// Drops the versions that finished edits have replaced. Says whether there were any.
bool drop_replaced(Fact& fact, const EditTest& is_unfinished);

/// Whether a crash can have left this value. Any suits a fact that was not seen.
[[nodiscard]] bool allows(const Fact& fact, std::int64_t value, const EditTest& may_be_made);
/// The same for a size, which a write that was cut short leaves between two versions.
[[nodiscard]] bool spans(const Fact& fact, std::int64_t value, const EditTest& may_be_made);

}  // namespace perdure::servers::storage
