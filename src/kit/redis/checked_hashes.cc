#include "kit/redis/checked_hashes.h"

#include <unordered_map>
#include <unordered_set>

#include "base/hash.h"

namespace perdure::kit::redis {
namespace {

std::string sums_of(const std::string& hash) { return "sums-" + hash; }

/// It is stored, so changing it is a change of format.
std::string sum_of(std::string_view field, std::string_view value) {
  return std::to_string(static_cast<std::int64_t>(hash64(value, hash64(field))));
}

}  // namespace

std::vector<Result<std::string>> CheckedHashes::get(const std::string& hash,
                                                    const std::vector<std::string>& fields) {
  Reply values = db_.get(hash, fields);
  const Reply sums = db_.get(sums_of(hash), fields);
  std::vector<Result<std::string>> found;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    std::optional<std::string>& value = values[index];
    if (!value) {
      found.emplace_back(fail(ENOENT));
    } else if (sums[index] && sums[index] != sum_of(fields[index], *value)) {
      found.emplace_back(fail(EBADMSG));
    } else {
      found.emplace_back(*std::move(value));
    }
  }
  return found;
}

// Here and in `scan`, the loss of a whole hash is left to Database, which knows its cause.
Reply CheckedHashes::fields(const std::string& hash) {
  Reply names = db_.fields(hash);
  if (names.empty()) return names;
  const std::unordered_set<std::optional<std::string_view>> present(names.begin(), names.end());
  for (const auto& name : db_.fields(sums_of(hash))) {
    if (!present.contains(name)) report_damage(hash, name.value_or(""));
  }
  return names;
}

void CheckedHashes::scan(const std::string& hash, const Database::Visit& visit) {
  std::unordered_map<std::string, std::string> values;
  db_.scan(hash,
           [&](std::string_view field, std::string_view value) { values.emplace(field, value); });
  if (values.empty()) return;
  db_.scan(sums_of(hash), [&](std::string_view field, std::string_view sum) {
    const auto found = values.find(std::string(field));
    if (found == values.end() || sum != sum_of(field, found->second)) report_damage(hash, field);
  });
  for (const auto& [field, value] : values) visit(field, value);
}

void CheckedHashes::put(const std::string& hash, const std::string& field,
                        std::optional<std::string> value) {
  db_.put(sums_of(hash), field, value ? std::optional(sum_of(field, *value)) : std::nullopt);
  db_.put(hash, field, std::move(value));
}

void CheckedHashes::add_missing_sums(const std::string& hash) {
  if (db_.count_fields(sums_of(hash)) >= db_.count_fields(hash)) return;
  const Reply names = db_.fields(sums_of(hash));
  const std::unordered_set<std::optional<std::string_view>> summed(names.begin(), names.end());
  db_.scan(hash, [&](std::string_view field, std::string_view value) {
    if (!summed.contains(field)) db_.put(sums_of(hash), std::string(field), sum_of(field, value));
  });
}

void CheckedHashes::report_damage(std::string_view hash, std::string_view field) {
  db_.transaction.checked<void>(fail(external::outage,
                                     "Redis's data is damaged: the field '{}' of the server's hash "
                                     "{} fails its checksum; put it right, or restore a backup",
                                     field, hash));
}

}  // namespace perdure::kit::redis
