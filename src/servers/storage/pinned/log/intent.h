#pragma once

#include "kit/service.h"
#include "servers/storage/pinned/log/intent.pb.h"

namespace perdure::servers::storage {

inline bool is_edit(const Intent& intent) { return intent.kind() < Intent::CREATE; }
inline bool is_write(const Intent& intent) {
  return intent.kind() == Intent::WRITE || intent.kind() == Intent::APPEND;
}
inline bool changes_bytes(const Intent& intent) {
  return is_write(intent) || intent.kind() == Intent::TRUNCATE || intent.kind() == Intent::ALLOCATE;
}
/// Whether it names a file, folder or link that is the server's own work.
inline bool makes_entry(const Intent& intent) {
  return intent.kind() == Intent::CREATE || intent.kind() == Intent::MAKE_FOLDER ||
         intent.kind() == Intent::SYMLINK;
}
inline bool is_under_lock(const Intent& intent) { return intent.caller().has_locked_at_ns(); }
/// Whether a start that finds it not made must leave that to a new call.
inline bool must_be_sent_back(const Intent& intent) {
  return intent.caller().rests_on_other_servers();
}
/// Whether it may make its file shorter.
inline bool cuts(const Intent& intent) {
  return intent.kind() == Intent::TRUNCATE &&
         (!intent.has_found() || intent.found().size() > intent.offset());
}
inline std::int64_t end_of(const Intent& edit) { return edit.offset() + std::ssize(edit.data()); }

inline kit::Holder holder_of(const Intent::Caller& caller) {
  return {ProcessId::parse(caller.process()).value_or(ProcessId{}), HandleId{caller.handle()}};
}

}  // namespace perdure::servers::storage
