#pragma once

#include "kit/redis/database.h"

namespace perdure::kit::redis {

/// A service's hashes, with a checksum for each field in the hash `sums-HASH`, since Redis's
/// append-only file has none. A field that was stored without one passes, until `add_missing_sums`.
///
/// Its calls are those of Database. Damage spoils the transaction, unless `get` finds it.
class CheckedHashes {
 public:
  explicit CheckedHashes(Database& database) : db_(database) {}

  /// Each is ENOENT if it is missing, and EBADMSG if it is damaged.
  std::vector<Result<std::string>> get(const std::string& hash,
                                       const std::vector<std::string>& fields);
  Reply fields(const std::string& hash);
  void scan(const std::string& hash, const Database::Visit& visit);
  void put(const std::string& hash, const std::string& field, std::optional<std::string> value);
  /// For the fields that release 0.3.0 or earlier stored. It reads the hash only if there are any.
  void add_missing_sums(const std::string& hash);

 private:
  void report_damage(std::string_view hash, std::string_view field);

  Database& db_;
};

}  // namespace perdure::kit::redis
