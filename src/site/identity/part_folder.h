#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>
#include <span>
#include <string>

#include "site/site.h"

// What each part's folder holds besides its data: `lock`, `format-N`, `part.json` and `log`.

namespace perdure::site {

/// Refuses root the folder of a part that runs as another user, as `lock_folder` does too. A part
/// with no folder of root's that has never run counts as the user's whose key and parts they are.
Result<> check_user(const Site& site, const Part& part);

/// Makes the folder and locks it, for as long as this process keeps the descriptor open. The lock
/// passes through exec, and a child must close the descriptor. A folder in a newer format is
/// refused.
Result<Fd> lock_folder(const Part& part);

/// When the first of the locks that the site's parts or `own` have here was made. A rename keeps
/// that time, and no copy does. Nothing if none has run here.
std::optional<std::chrono::system_clock::time_point> oldest_lock(const Site& site, const Part& own);

/// The process that runs on the part's folder. Asking does not disturb one that is starting. It
/// fails if this process cannot tell, or could not name it.
Result<std::optional<pid_t>> find_holder(const Part& part);
/// The same, for a caller that has another way to find a part which this does not show.
std::optional<pid_t> holder_of(const Part& part);

/// Whether a signal has stopped that process.
bool is_frozen(pid_t pid);
/// Whether it has been killed, or has begun to exit. It holds its folder until its last thread has
/// ended, which a sync can delay.
bool is_dying(pid_t pid);

/// Writes part.json, which says that this process has started, where it listens, and which release
/// of Perdure it is. Its ending is added later, unless it is a member of etcd.
Result<> publish(const Part& part, const std::string& address);

/// For a part that is not running: why, if its last run here was not told to stop. Or empty.
std::string explain_last_ending(const Part& part);
/// Its last run was on this machine, and has ended because it was told to.
bool was_stopped(const Part& part);

/// These two are from part.json, if that process wrote it.
std::optional<std::string> published_address(const Part& part, pid_t pid);
std::optional<std::string> published_version(const Part& part, pid_t pid);
/// Where the part listens, if it runs here and its port has since moved in site.toml, because an
/// earlier part of its machine was added or taken out.
std::optional<io::Address> outdated_address(const Part& part);

/// Whether that process is of a release that this one cannot talk to, by its part.json.
bool has_other_protocols(const Part& part, pid_t pid);
/// Fails, and says what to do, if one of these parts runs such a release on this machine.
Result<> check_no_other_release_runs(std::span<const Part> parts);

inline Path lock_file(const Part& part) { return part.dir() / "lock"; }
/// Where a part that `up` started writes its messages.
inline Path log_file(const Part& part) { return part.dir() / "log"; }

}  // namespace perdure::site
