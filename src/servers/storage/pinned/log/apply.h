#pragma once

#include "kit/service.h"
#include "servers/storage/files/objects.h"
#include "servers/storage/pinned/log/intent.h"
#include "servers/storage/pinned/shared/attempts.h"

namespace perdure::servers::storage {

/// For the caller of a change that could not be made.
[[nodiscard]] kit::Outcome refusal_for(const Error& cause);
/// For the caller of one that may or may not have been.
[[nodiscard]] kit::Outcome unknown_effect();
/// Replaces the outcome that was recorded with the intent.
void correct(kit::Context& context, const Intent& intent, const kit::Outcome& outcome);

/// The error that stops the server when a committed change cannot be made.
std::unexpected<Error> cannot_change(const Intent& intent, const Error& cause);

/// What a write fails with if it has found room for only some of its bytes.
inline constexpr int made_in_part = EINPROGRESS;

/// Gives the offset. With none, it writes at the end in one step, whoever else appends. A write
/// that finds no room changes no byte, if the file system can reserve it. `when_ready` is called
/// between the two steps.
Result<std::int64_t> write_whole(const Inode& file, std::optional<std::int64_t> offset,
                                 std::string_view bytes,
                                 const std::function<void()>& when_ready = nullptr);

/// Where these bytes stand by themselves in what has been appended to a file: first, or as whole
/// lines, or anywhere if they are too many to be a part of another program's by chance.
[[nodiscard]] std::optional<std::int64_t> find_whole(std::string_view appended,
                                                     std::string_view bytes);

/// Whether an edit is better made on another thread.
[[nodiscard]] bool takes_long(const Intent& intent);
/// For a TRUNCATE or an ALLOCATE. Any thread may call this.
Result<> resize(const Intent& intent, int writer);
/// Gives the offset at which a write landed. Does not sync.
Result<std::int64_t> apply_edit(const Intent& intent, const Inode& inode,
                                const std::function<void()>& before_write = nullptr);

/// A logged change of names, and where it is to be made.
struct NameChange {
  /// Its place in its batch.
  std::size_t index = 0;
  const Intent& intent;
  const Place& place;
  /// Of a LINK or a RENAME.
  const Result<Place>& source;
  Attempts& attempts;
};

/// For a CREATE, `draft` is the file that was made ready, unless a crash has taken it. Nothing was
/// changed if the error is a lack of room, or if it is no fault, which means that another program
/// came first.
Result<> make_name_change(const NameChange& change, const std::optional<Inode>& draft);
/// For one that has been made. It gives the files and folders that are then to be synced.
Result<std::vector<Inode>> finish_name_change(const NameChange& change);
/// Removes whatever a crash has left under the intent's hidden name.
void remove_draft(const Intent& intent, const Place& place);

/// Each one once.
std::vector<Fd> open_for_sync(const std::vector<Inode>& inodes);
/// Any thread may call this.
Result<> sync_each(const std::vector<Fd>& files);

}  // namespace perdure::servers::storage
