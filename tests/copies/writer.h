#pragma once

#include <map>
#include <random>

#include "kit/copies/copy.h"
#include "kit/replication.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {

using kit::copies::Copy;
using kit::sqlite::Database;
using volumes::Stamp;

inline constexpr VolumeId volume{.high = 7, .low = 7};

MATCHER(IsOk, "") {
  if (!arg) *result_listener << arg.error().message;
  return arg.has_value();
}

MATCHER_P2(IsError, code, text, "") {
  if (!arg) *result_listener << arg.error().code << ": " << arg.error().message;
  return !arg && arg.error().code == code && arg.error().message.contains(text);
}

/// What a Writer's volume holds.
struct Data {
  static constexpr std::uint64_t object_count = 3;
  static constexpr std::size_t object_bytes = 400'000;

  static Data of(Database& database);
  /// What has been flushed there.
  static Data in(const Path& folder);

  std::map<std::int64_t, std::int64_t> counters;
  std::vector<std::string> objects{object_count, std::string(object_bytes, '\0')};
  friend bool operator==(const Data&, const Data&) = default;
};

/// Stands for a server, pinned or replicated as its folder is. It makes random changes of every
/// kind, and keeps a model of what they come to.
class Writer {
 public:
  Writer(const Path& folder, std::uint64_t seed);

  [[nodiscard]] kit::Backend& backend() const { return *backend_; }
  [[nodiscard]] kit::Replication& replication() const { return *backend_->replication(); }
  [[nodiscard]] Database& database() const { return *db_; }

  /// A full disk undoes it.
  void run_random_batch();
  /// A batch of one operation, which the model does not follow.
  Result<> run(const std::function<Result<>(Database&)>& operation) const;
  /// Moves its records to the end of `log`.
  void send(std::vector<kit::Replication::Record>& log) const;

  Data data;

 private:
  void change_counter();
  void change_object();
  std::uint64_t draw(std::uint64_t below) { return random_() % below; }

  std::mt19937_64 random_;
  std::unique_ptr<kit::Backend> backend_;
  Database* db_ = nullptr;
  std::map<std::int64_t, kit::sqlite::Ticket> rows_;
};

/// While it lasts, it notes what each object's file had when it was synced.
class ObjectDisk {
 public:
  ObjectDisk();
  ObjectDisk(const ObjectDisk&) = delete;
  ObjectDisk& operator=(const ObjectDisk&) = delete;
  ~ObjectDisk() { fake_disk() = {}; }

  /// The objects in that folder go back to that.
  void cut_power(const Path& folder) const;

 private:
  std::map<Path, std::string> synced_;
};

/// While the result lasts, the 4 KiB there act as a bad sector: they cannot be read, or written in
/// part, until they are written whole or cut off.
[[nodiscard]] Hold spoil_sector(const Path& file, std::int64_t offset);

/// Overwrites some bytes there.
void rot(const Path& file, std::uint64_t offset);

}  // namespace perdure::testing
