#pragma once

#include <optional>

#include "site/intent.pb.h"
#include "site/site.h"

namespace perdure::site {

/// A command that makes several changes saves its intent before the first, and clears it after the
/// last. Until then, what it works on does not start, and a repeat of the command finishes it.
class IntentFile {
 public:
  /// For a rebind or a conversion. The writer holds the server's folder.
  explicit IntentFile(const Part& server);
  /// For a restore of that machine or, if it is empty, of this host.
  IntentFile(const Path& site_file, const std::string& machine);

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

/// These fail, and say which command to repeat, if one is unfinished.
Result<> check_is_settled(const Part& server);
Result<> check_is_restored(const Path& site_file);

}  // namespace perdure::site
