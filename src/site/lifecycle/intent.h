#pragma once

#include <optional>

#include "site/lifecycle/intent.pb.h"
#include "site/site.h"

namespace perdure::site {

/// A command that makes several changes saves its intent before the first, and clears it after the
/// last. Until then, what it works on does not start, and a repeat of the command finishes it.
class IntentFile {
 public:
  /// For a rebind or a conversion. The writer holds the server's folder.
  explicit IntentFile(const Part& server);
  /// For a restore of that machine or, if it is empty, of this host.
  IntentFile(const Site& site, const std::string& machine);

  /// Nothing only if the file is known to be missing.
  [[nodiscard]] Result<std::optional<Intent>> read() const;
  Result<> save(Intent intent) const;
  Result<> clear() const;

 private:
  Path path_;
  bool has_own_folder_ = false;
};

/// In a server's folder.
inline constexpr std::string_view intent_name = "unfinished";

/// Tells the operator to repeat that command.
[[nodiscard]] std::unexpected<Error> unfinished(const Part& server, Intent::Command command);

/// These fail, and say which command to repeat, if one is unfinished.
Result<> check_is_settled(const Part& server);
/// A site with no site.toml yet has its key beside that.
Result<> check_is_restored(const Path& key_folder);
/// Reads site.toml, and makes that check.
Result<Site> read_whole_site(const Path& file);

}  // namespace perdure::site
