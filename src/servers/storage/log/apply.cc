#include "servers/storage/log/apply.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstdio>

#include "servers/storage/files/job.h"
#include "servers/storage/files/set_ids.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

Result<> unknown_kind(const Intent& intent) {
  return fail(EBADMSG, "an intent is of the unknown kind {}", static_cast<int>(intent.kind()));
}

Result<> edit_in_place(const Intent& intent, const Inode& inode) {
  switch (intent.kind()) {
    case Intent::WRITE:
      return write_at(TRY(inode.writer()), intent.offset(), intent.data());
    case Intent::TRUNCATE:
      return checked(::ftruncate(TRY(inode.writer()), intent.offset()));
    case Intent::SET_MODE:
      return set_shown_mode(inode, intent.mode());
    case Intent::SET_TIMES:
      if (intent.is_touch())
        return checked(::utimensat(inode.anchor(), "", nullptr, AT_EMPTY_PATH));
      return inode.set_times(intent.atime_ns(), intent.mtime_ns());
    default:
      return unknown_kind(intent);
  }
}

Result<> add_link(const Inode& inode, const Place& place) {
  return checked(::linkat(AT_FDCWD, inode.alias().c_str(), place.folder.anchor(),
                          place.name.c_str(), AT_SYMLINK_FOLLOW));
}

/// EEXIST if `to` is taken.
Result<> rename_to_free_name(const Inode& folder, const std::string& name, const Place& to) {
  const auto attempt = [&](unsigned flags) {
    return checked(
        ::renameat2(folder.anchor(), name.c_str(), to.folder.anchor(), to.name.c_str(), flags));
  };
  if (to.entry) return fail(EEXIST);
  const Result<> renamed = attempt(RENAME_NOREPLACE);
  // Some file systems refuse the flag.
  return renamed || renamed.error().code != EINVAL ? renamed : attempt(0);
}

void remove_draft(const Intent& intent, const Place& place) {
  // Release 0.1.0 had a hidden name only for a file.
  const bool is_old = intent.draft().empty() && intent.kind() == Intent::CREATE;
  const std::string& name = is_old ? intent.source() : intent.draft();
  if (name.empty()) return;
  ::unlinkat(place.folder.anchor(), name.c_str(),
             intent.kind() == Intent::MAKE_FOLDER ? AT_REMOVEDIR : 0);
}

Result<> name_draft(const Intent& intent, const Place& place, const Inode& draft) {
  if (intent.source().empty()) return add_link(draft, place);
  Result<> named = rename_to_free_name(place.folder, intent.source(), place);
  if (!named) remove_draft(intent, place);
  return named;
}

Result<> make_entry(const Intent& intent, const Inode& folder, const std::string& name) {
  switch (intent.kind()) {
    case Intent::MAKE_FOLDER:
      return checked(::mkdirat(folder.anchor(), name.c_str(), intent.mode()));
    case Intent::SYMLINK:
      return checked(::symlinkat(intent.source().c_str(), folder.anchor(), name.c_str()));
    default:
      return checked(::mknodat(folder.anchor(), name.c_str(), S_IFREG | intent.mode(), 0));
  }
}

/// EINVAL where a rename cannot be told to replace nothing.
Result<> make_through_draft(const NameChange& change, const Place& place) {
  const std::string& draft = change.intent.draft();
  if (draft.empty() || is_frozen(place.folder.first_status())) return fail(EINVAL);
  TRY(make_entry(change.intent, place.folder, draft));
  const auto name_it = [&]() -> Result<> {
    TRY(change.traces.note_entry(change.number, TRY(place.folder.child(draft)).identity()));
    change.note_trying(place);
    const int folder = place.folder.anchor();
    return checked(
        ::renameat2(folder, draft.c_str(), folder, place.name.c_str(), RENAME_NOREPLACE));
  };
  Result<> named = name_it();
  if (!named) remove_draft(change.intent, place);
  return named;
}

Result<> make_traced_entry(const NameChange& change, const Place& place) {
  if (place.entry) return fail(EEXIST);
  Result<> made = make_through_draft(change, place);
  if (made || made.error().code != EINVAL) return made;
  // After a crash between these two notes, the effect is unknown.
  TRY(change.traces.note_entry(change.number, ""));
  change.note_trying(place);
  TRY(make_entry(change.intent, place.folder, place.name));
  if (const auto entry = place.folder.child(place.name)) {
    std::ignore = change.traces.note_entry(change.number, entry->identity());
  }
  return {};
}

Result<> make_link(const NameChange& change, const Place& place) {
  const Place existing = TRY(change.tree.find(change.intent.source()));
  if (!existing.holds(change.intent.identity())) return fail(ENOENT);
  change.note_trying(place);
  return add_link(*existing.entry, place);
}

Result<> remove(const NameChange& change, const Place& place) {
  if (!place.holds(change.intent.identity())) return fail(ENOENT);
  change.note_trying(place);
  return checked(::unlinkat(place.folder.anchor(), place.name.c_str(),
                            place.entry->is_folder() ? AT_REMOVEDIR : 0));
}

Result<> rename(const NameChange& change, const Place& to) {
  const Intent& intent = change.intent;
  const Place from = TRY(change.tree.find(intent.source()));
  if (!from.holds(intent.identity())) return fail(ENOENT);
  change.note_trying(to);
  if (intent.flags() == RENAME_NOREPLACE) return rename_to_free_name(from.folder, from.name, to);
  return checked(::renameat2(from.folder.anchor(), from.name.c_str(), to.folder.anchor(),
                             to.name.c_str(), intent.flags()));
}

Result<> make(const NameChange& change, const Place& place, const std::optional<Inode>& draft) {
  const Intent& intent = change.intent;
  switch (intent.kind()) {
    case Intent::CREATE:
      // A crash may have taken the draft.
      if (!draft) return make_traced_entry(change, place);
      change.note_trying(place);
      return name_draft(intent, place, *draft);
    case Intent::MAKE_FOLDER:
    case Intent::SYMLINK:
      return make_traced_entry(change, place);
    case Intent::LINK:
      return make_link(change, place);
    case Intent::REMOVE:
      return remove(change, place);
    case Intent::RENAME:
      return rename(change, place);
    default:
      return unknown_kind(intent);
  }
}

Result<> make_and_note(const NameChange& change, const Place& place,
                       const std::optional<Inode>& draft) {
  Result<> made = make(change, place, draft);
  made ? change.traces.note_made(change.number, place.folder) : change.traces.note_failed();
  return made;
}

/// For a change that has left no trace.
bool looks_made(const Intent& intent, const Place& place) {
  switch (intent.kind()) {
    case Intent::CREATE:
      // The stand-in for a draft that a crash took is known only by being empty.
      return place.holds(intent.identity()) ||
             (place.entry && place.entry->is_file() &&
              place.entry->status().value_or(Status{}).stx_size == 0);
    case Intent::MAKE_FOLDER:
      return place.entry && place.entry->is_folder();
    case Intent::SYMLINK:
      return place.entry && place.entry->link_target() == intent.source();
    case Intent::REMOVE:
      return !place.holds(intent.identity());
    default:
      return place.holds(intent.identity());
  }
}

/// Whether it would destroy what another program has made while no server held its caller's lock.
bool is_overtaken(const Intent& intent, const Place& place) {
  const bool destroys = intent.kind() == Intent::REMOVE || intent.kind() == Intent::RENAME;
  if (!destroys || !is_under_lock(intent) || intent.is_in_copy() || !place.entry) return false;
  const Intent::Victim& victim = intent.victim();
  // A power cut may have taken its size and time.
  return !place.holds(victim.identity()) ||
         (place.entry->is_file() && place.entry->cache_epoch() == victim.cache_epoch() &&
          place.entry->stamp() != Stamp{victim.size(), victim.modified_ns()});
}

/// Gives it its mode.
Result<Inode> finish_new_entry(const Intent& intent, const Place& place) {
  Inode made = TRY(place.folder.child(place.name));
  if (made.is_link()) return fail(ELOOP);
  if (made.identity() != intent.identity()) {
    // The caller's umask has been applied, and the server's must not be.
    const mode_t inherited = made.is_folder() ? TRY(made.status()).stx_mode & S_ISGID : 0;
    ::chmod(made.alias().c_str(), intent.mode() | inherited);  // Some file systems have no modes.
  }
  return made;
}

Result<Inode> source_folder(const Intent& intent, const Tree& tree) {
  return TRY(tree.find(intent.source())).folder;
}

/// The change stands, whatever another program has done since. So only a fault is an error.
Result<std::vector<Inode>> finish_change(const Intent& intent, const Place& place,
                                         const Tree& tree) {
  Result<Inode> other = fail(ENOENT);
  if (intent.kind() == Intent::CREATE || intent.kind() == Intent::MAKE_FOLDER) {
    other = finish_new_entry(intent, place);
  } else if (intent.kind() == Intent::RENAME) {
    other = source_folder(intent, tree);
  }
  if (other) return std::vector{*other, place.folder};
  if (is_fault(other.error()) && !lacks_room(other.error())) return std::unexpected(other.error());
  return std::vector{place.folder};
}

}  // namespace

void refuse(kit::Context& context, const Intent& intent, const Error& cause) {
  const char* why = lacks_room(cause) ? "the file system has no room for this change"
                                      : "another program changed the files first";
  context.overrule(holder_of(intent.caller()), intent.caller().sequence(),
                   calls::refusal(cause.code, why));
}

void give_unknown_effect(kit::Context& context, const Intent& intent) {
  // A program that sees only an errno takes any but EIO to mean that nothing changed.
  kit::Outcome outcome =
      calls::refusal(EIO, "the server crashed, and the files have changed since");
  outcome.set_effect_unknown(true);
  context.overrule(holder_of(intent.caller()), intent.caller().sequence(), outcome);
}

std::unexpected<Error> cannot_change(const Intent& intent, const Error& cause) {
  return fail(cause.code, "cannot change {}: {}; nothing is lost, so mend that and start again",
              is_edit(intent) ? fmt::format("object {}", intent.object()) : intent.path(),
              std::generic_category().message(cause.code));
}

Result<> reserve_room(const Inode& file, int writer, const Stamp& found, std::int64_t offset,
                      std::int64_t size) {
  Result<> reserved = checked(::fallocate(writer, FALLOC_FL_KEEP_SIZE, offset, size));
  // That has set the file's time. If no commit follows, it would look like another program's write.
  if (reserved || reserved.error().code != EOPNOTSUPP) {
    std::ignore = file.set_times(INT64_MIN, found.modified_ns);
  }
  return reserved;
}

Result<std::int64_t> append_to(const Inode& file, std::string_view bytes) {
  const int writer = TRY(file.writer());
  const iovec all{const_cast<char*>(bytes.data()), bytes.size()};
  const ssize_t put = TEMP_FAILURE_RETRY(::pwritev2(writer, &all, 1, -1, RWF_APPEND));
  TRY(checked(put));
  const off_t end = ::lseek(writer, 0, SEEK_CUR);
  TRY(checked(end));
  TRY(write_at(writer, end, bytes.substr(put)));
  return end - put;
}

Result<std::int64_t> apply_edit(const Intent& intent, const Inode& inode) {
  if (intent.kind() == Intent::APPEND) return append_to(inode, intent.data());
  TRY(edit_in_place(intent, inode));
  return intent.offset();
}

Result<std::vector<Inode>> apply_name_change(const NameChange& change,
                                             const std::optional<Inode>& draft) {
  const auto& [number, intent, tree, traces] = change;
  const Place place = TRY(tree.find(intent.path()));
  TRY(make_and_note(change, place, draft));
  return finish_change(intent, place, tree);
}

bool seems_made(const NameChange& change, const Place& place) {
  const Intent& intent = change.intent;
  if (change.traces.was_never_begun(change.number)) return false;
  if (intent.draft().empty() || intent.is_in_copy()) return looks_made(intent, place);
  return place.holds(intent.identity()) ||
         (place.entry && change.traces.has_entry(change.number, place.entry->identity()));
}

Result<std::vector<Inode>> redo_name_change(const NameChange& change) {
  const auto& [number, intent, tree, traces] = change;
  const Place place = TRY(tree.find(intent.path()));
  // Under a file system that is not mounted yet lies another folder.
  if (place.folder.identity() != intent.folder()) return fail(ENOENT);
  const bool may_be_made = (makes_entry(intent) || intent.kind() == Intent::LINK) &&
                           traces.may_have_made(number, place.folder) &&
                           !place.folder.child(intent.draft());
  remove_draft(intent, place);
  if (!seems_made(change, place)) {
    // Another program has undone it, or may have.
    const bool is_noted = traces.was_made(number, place.folder);
    if (is_noted && !place.entry) return finish_change(intent, place, tree);
    if (is_noted || may_be_made) return fail(place.entry ? EEXIST : ENOENT);
    if (is_overtaken(intent, place)) return fail(ENOLCK);
    TRY(make_and_note(change, place, std::nullopt));
  }
  return finish_change(intent, place, tree);
}

std::vector<Fd> open_for_sync(const std::vector<Inode>& inodes) {
  std::vector<Fd> files;
  for (auto next = inodes.begin(); next != inodes.end(); ++next) {
    const auto is_same = [&](const Inode& earlier) { return earlier.is(*next); };
    if (std::none_of(inodes.begin(), next, is_same))
      files.push_back(next->reopen(O_RDONLY).value_or(Fd()));
  }
  return files;
}

Result<> sync_each(const std::vector<Fd>& files) {
  constexpr std::size_t syncs_per_thread = 3;
  return run_side_by_side(0, files.size(), syncs_per_thread,
                          [&](std::size_t index) { return sync_descriptor(files[index].get()); });
}

}  // namespace perdure::servers::storage
