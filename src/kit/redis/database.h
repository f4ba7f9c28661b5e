#pragma once

#include "kit/external/database.h"
#include "kit/redis/settings.h"

namespace perdure::kit::redis {

/// A server's data in Redis or Valkey: hashes, whose keys are perdure:{SERVER}:HASH.
///
/// Reads find what has been committed. One that fails finds nothing, and spoils the transaction.
class Database final : public external::Database {
 public:
  /// Refuses a Redis that is set up to lose confirmed writes.
  static Result<std::unique_ptr<Database>> open(const std::string& url, const std::string& server);

  /// Marks the hashes of `owner` as being in `version`. It refuses any other, but for those from
  /// `oldest` on, which the service reads as they are.
  Result<> declare(const std::string& owner, std::int64_t version,
                   std::optional<std::int64_t> oldest = {});

  Reply get(std::string_view hash, const std::vector<std::string>& fields);
  Reply fields(std::string_view hash);
  std::int64_t count_fields(std::string_view hash);
  /// It may visit a field twice.
  void scan(std::string_view hash, const Visit& visit);

  /// Has the next commit fail for good if Redis has lost this hash, as it does for those it writes.
  void check_at_commit(const std::string& hash) { writes_.try_emplace(hash); }
  /// Adds to the transaction. With no value, the field is erased.
  void put(const std::string& hash, const std::string& field, std::optional<std::string> value);

  [[nodiscard]] std::optional<io::Address> open_at() const { return connection_.open_at(); }

  Result<> check_version(const std::string& owner, std::int64_t version) override;
  Result<external::Owner> owner() override;
  Result<bool> has_other_session() override;
  Result<> take_over(const external::Owner& from, const external::Owner& to) override;
  Result<> confirm(const external::Owner& owner) override;
  Result<> commit(const external::Owner& owner, const external::Changes& changes) override;
  bool was_full() const override { return settings_.is_full(); }
  Result<> ask_if_full() override { return settings_.run_after(connection_, {}); }
  Result<> read_pages(const Visit& visit) override;
  Result<> read_audit(const Visit& visit) override;

 private:
  Database(Connection connection, SettingsCheck settings, std::string prefix, std::string script)
      : connection_(std::move(connection)),
        settings_(std::move(settings)),
        prefix_(std::move(prefix)),
        script_(std::move(script)) {}

  Result<> check_versions(const std::string& owner, std::int64_t oldest, std::int64_t version);
  /// Runs a command whose first argument is the hash's key.
  Reply read(std::string_view command, std::string_view hash,
             const std::vector<std::string>& arguments = {});
  /// Saves `writes_` and the next owner, if the present one's text starts with `expected`.
  Result<> save(const std::string& expected, const external::Owner& next);

  Connection connection_;
  SettingsCheck settings_;
  std::string prefix_;
  /// The SHA-1 of the script that commits.
  std::string script_;
  std::map<std::string, external::Edits> writes_;
};

/// A number as a field or value holds it: in decimal. It is 0 if there is none.
[[nodiscard]] std::int64_t number_in(const std::optional<std::string_view>& text);

}  // namespace perdure::kit::redis
