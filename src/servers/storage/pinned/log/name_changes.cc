#include "servers/storage/pinned/log/name_changes.h"

#include "base/invariant.h"
#include "servers/storage/files/sound_reads.h"
#include "servers/storage/operations/request.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

std::string lower_case(std::string_view name) {
  std::string lowered(name);
  for (char& letter : lowered) {
    if (letter >= 'A' && letter <= 'Z') letter += 'a' - 'A';
  }
  return lowered;
}

Result<> check_no_fault(const Intent& intent, const Result<>& made) {
  if (made || made.error().code == EAGAIN || !is_fault(made.error()) || lacks_room(made.error()))
    return {};
  return cannot_change(intent, made.error());
}

/// A call that gives a name means whichever file has that name when the change is made. EAGAIN if
/// it must be run again for that, since other rules apply to folders and links.
Result<> follow_replacement(Intent& intent, const Place& then, const Place& now) {
  if (!now.entry || now.holds(intent.identity()) || then.name != now.name) return {};
  if (!(then.entry->is_file() && now.entry->is_file()) &&
      !(then.entry->is_link() && now.entry->is_link()))
    return fail(EAGAIN);
  intent.set_identity(now.entry->identity());
  return {};
}

}  // namespace

void NameChanges::add(Intent intent, const Place& place, std::optional<Place> source,
                      std::optional<Inode> draft) {
  INVARIANT(!is_syncing());
  changed_names_.insert(lower_case(Path(intent.path()).filename().native()));
  if (intent.kind() == Intent::CREATE) moving_.emplace(intent.object());
  if (intent.has_displaced()) moving_.emplace(intent.displaced().object());
  if (intent.kind() == Intent::RENAME) {
    changed_names_.insert(lower_case(Path(intent.source()).filename().native()));
    for (const ObjectId id : objects_.ids_of(intent.identity())) moving_.insert(id);
  }
  attempts_.prepare(intent, place.folder);
  const std::int64_t number = log_.add(intent);
  inventory_.note_logged(intent);
  if (unapplied_.empty()) attempts_.announce(number);
  unapplied_.push_back({number, std::move(intent), place, std::move(source), std::move(draft)});
}

bool NameChanges::changes_name(std::string_view name) const {
  return changed_names_.contains(lower_case(name));
}

Result<std::set<std::int64_t>> NameChanges::judge(std::span<const Edit> changes,
                                                  const OldJudge& judge_old) {
  std::set<std::int64_t> never_made;
  if (changes.empty()) return never_made;
  if (changes.size() > changes_max) return fail(EBADMSG, "the log has too many changes of names");
  Attempts::Verdicts verdicts = attempts_.verdicts_on(changes.front().number);
  std::vector<Inode> folders;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const Intent& intent = changes[index].intent;
    Verdict& verdict = unconfirmed_.emplace_back(changes[index].number, intent).verdict;
    const std::uint64_t bit = std::uint64_t{1} << index;
    const Result<Place> place = tree_.find(intent.path());
    // Under a file system that is not mounted yet lies another folder.
    const bool has_folder = place && place->folder.identity() == intent.folder();
    if ((verdicts.made & bit) != 0) {
      verdict = Verdict::made;
    } else if ((verdicts.unknown & bit) != 0 || !has_folder) {
      verdict = Verdict::unknown;
    } else {
      const auto known = intent.is_unanswered() ? std::nullopt : judge_old(changes[index], *place);
      verdict = known ? *known : judge_name_change(changes, index, *place, tree_, attempts_);
    }
    if (has_folder) folders.push_back(place->folder);
    if (verdict == Verdict::never_made) never_made.insert(changes[index].number);
    if (verdict == Verdict::made) verdicts.made |= bit;
    if (verdict == Verdict::unknown) verdicts.unknown |= bit;
  }
  TRY(check_reads());
  // No power cut may take a change once it is known to be made.
  std::vector<Inode> unsynced = folders;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    if (unconfirmed_[index].verdict == Verdict::made) std::ignore = make(index, unsynced);
  }
  TRY(sync_each(open_for_sync(unsynced)));
  unsaved_.emplace(verdicts, std::move(folders));
  return never_made;
}

Result<> NameChanges::save_verdicts() {
  const auto unsaved = std::exchange(unsaved_, std::nullopt);
  return unsaved ? attempts_.save(unsaved->first, unsaved->second) : Result<>();
}

Result<> NameChanges::redo(const std::function<bool(const Intent&)>& may_make) {
  if (unconfirmed_.empty()) return {};
  attempts_.begin_batch(unconfirmed_.front().number);
  std::vector<Inode> unsynced;
  for (std::size_t index = 0; index < unconfirmed_.size(); ++index) {
    Change& change = unconfirmed_[index];
    if (const Result<Place> place = tree_.find(change.intent.path())) {
      remove_draft(change.intent, *place);
      unsynced.push_back(place->folder);
    }
    // Whoever took its caller's lock may have done the same. Only a new entry is surely ours.
    const bool is_ours = change.verdict == Verdict::made && makes_entry(change.intent);
    if (!is_ours && !may_make(change.intent)) change.verdict = Verdict::unknown;
    TRY(check_reads());
    if (change.verdict == Verdict::unknown) {
      change.made = fail(ENOENT);
    } else if (change.verdict != Verdict::made) {
      change.made = must_be_sent_back(change.intent) ? fail(ERESTART) : make(index, unsynced);
    }
    if (change.made && change.intent.kind() == Intent::CREATE) change.made = find_stand_in(index);
    inventory_.note_redone(change.intent, change.made.has_value());
    TRY(check_no_fault(change.intent, change.made));
  }
  return sync_each(open_with_marker(std::move(unsynced)));
}

Result<Place> NameChanges::find_again(const std::optional<Place>& found,
                                      const std::string& path) const {
  if (!found || found->name != Path(path).filename()) return tree_.find(path);
  const Result<Inode> entry = tree_.step_despite_mode(found->folder, found->name);
  if (!entry && entry.error().code != ENOENT) return std::unexpected(entry.error());
  return Place{found->folder, found->name, entry ? std::optional(*entry) : std::nullopt};
}

Result<> NameChanges::make(std::size_t index, std::vector<Inode>& unsynced) {
  Change& change = unconfirmed_[index];
  Intent& intent = change.intent;
  const bool has_source = intent.kind() == Intent::LINK || intent.kind() == Intent::RENAME;
  const Place place = TRY(find_again(change.place, intent.path()));
  const Result<Place> source =
      has_source ? find_again(change.source, intent.source()) : fail(ENOENT);
  if (change.place && !makes_entry(intent) && (source || !has_source))
    TRY(follow_replacement(intent, has_source ? *change.source : *change.place,
                           has_source ? *source : place));
  const NameChange made{index, intent, place, source, attempts_};
  if (change.verdict != Verdict::made) TRY(make_name_change(made, change.draft));
  std::vector<Inode> changed = TRY(finish_name_change(made));
  if (change.draft) change.named = changed.front();
  std::ranges::move(changed, std::back_inserter(unsynced));
  return {};
}

Result<> NameChanges::find_stand_in(std::size_t index) {
  Change& create = unconfirmed_[index];
  const Result<Place> place = tree_.find(create.intent.path());
  if (!place || !place->entry || place->holds(create.intent.identity())) return {};
  const Inode& file = *place->entry;
  const bool is_known = create.intent.is_unanswered() && !create.intent.is_in_copy();
  if (!file.is_file() || (is_known && !attempts_.is_stand_in(index, file))) return fail(EEXIST);
  create.stand_in = StandIn{file, describe_status(objects_.number_of(file), TRY(file.status()))};
  return {};
}

std::vector<Fd> NameChanges::open_with_marker(std::vector<Inode> unsynced) {
  Markers& markers = attempts_.markers();
  const auto is_guarded = [&](const Inode& inode) { return markers.guards(inode); };
  marked_ = std::ranges::any_of(unsynced, is_guarded) ? markers.ended() : 0;
  disk_marks_.clear();
  for (const Inode& changed : std::vector(unsynced)) {
    for (DiskMarks::Raised& raised : markers.raise_disk_marks(changed)) {
      unsynced.push_back(raised.holder);
      disk_marks_.push_back(std::move(raised.mark));
    }
  }
  if (marked_ != 0) unsynced.push_back(markers.root());
  return open_for_sync(unsynced);
}

Result<> NameChanges::after_commit() {
  if (is_syncing()) return {};
  unconfirmed_.clear();
  inventory_.forget_notes();
  marked_ = 0;
  disk_marks_.clear();
  if (unapplied_.empty()) return {};
  ++batches_;
  unconfirmed_.swap(unapplied_);
  attempts_.begin_batch(unconfirmed_.front().number);
  std::vector<Inode> unsynced;
  for (std::size_t index = 0; index < unconfirmed_.size(); ++index) {
    Change& change = unconfirmed_[index];
    change.made = inventory_.follow(change.intent, [&] { return make(index, unsynced); });
    change.draft.reset();
    change.place = change.source = std::nullopt;
    TRY(check_no_fault(change.intent, change.made));
  }
  sync_.start([files = open_with_marker(std::move(unsynced))] { return sync_each(files); });
  sync_.wake_when_done();
  return {};
}

void NameChanges::confirm(kit::Context& context) {
  if (sync_.is_running()) return;
  if (is_syncing()) {
    if (Result<> synced = sync_.take(); !synced) return context.halt(std::move(synced).error());
    forget_names();
  }
  for (const Change& change : unconfirmed_) confirm(change, context);
  inventory_.confirm();
  if (marked_ != 0) attempts_.markers().note_synced(marked_);
  for (const DiskMarks::Mark& mark : disk_marks_)
    attempts_.markers().below_root().note_synced(mark);
}

void NameChanges::confirm(const Change& change, kit::Context& context) {
  const Intent& intent = change.intent;
  log_.drop(change.number);
  if (change.stand_in) open_instead(intent, *change.stand_in, context);
  if (change.named) objects_.note_named(ObjectId{intent.object()}, *change.named);
  if (change.made) return;

  undo_records(intent);
  const Error& cause = change.made.error();
  const bool is_certain = change.verdict == Verdict::never_made || cause.code == ERESTART ||
                          (change.verdict == Verdict::not_made && lacks_room(cause));
  // Without O_EXCL, an open is content with the other program's file.
  const bool may_open_theirs = intent.kind() == Intent::CREATE && cause.code == EEXIST &&
                               (is_certain || intent.flags() == 0);
  if (may_open_theirs || (is_certain && cause.code == EAGAIN)) {
    context.overrule(holder_of(intent.caller()), intent.caller().sequence(), std::nullopt);
  } else {
    correct(context, intent, is_certain ? refusal_for(cause) : unknown_effect());
  }
}

// The recorded outcome gives the draft's inode and object. Nobody has seen it, and nobody may: any
// later stat or open would disagree with it.
void NameChanges::open_instead(const Intent& create, const StandIn& stand_in,
                               kit::Context& context) {
  const kit::Holder holder = holder_of(create.caller());
  objects_.release(holder.process, ObjectId{create.object()});
  const ObjectId id = objects_.admit(stand_in.inode);
  objects_.hold(holder.process, id);
  kit::Outcome outcome = stand_in.description;
  *outcome.mutable_opened() = context.grant({.id = id.value(), .rights = create.caller().rights()});
  context.overrule(holder, create.caller().sequence(), outcome);
}

void NameChanges::undo_records(const Intent& intent) {
  const ObjectId id{intent.object()};
  if (intent.caller().opens()) objects_.release(holder_of(intent.caller()).process, id);
  if (id != ObjectId{}) objects_.forget_if_unused(id);
  // Paths are only hints, so the new ones may stay.
  if (intent.kind() == Intent::RENAME) objects_.copy_paths(intent.path(), intent.source());
  if (intent.flags() == RENAME_EXCHANGE) objects_.copy_paths(intent.source(), intent.path());
  if (intent.has_displaced()) {
    objects_.undo_removal(ObjectId{intent.displaced().object()}, intent.displaced().identity(),
                          intent.path());
  }
}

void NameChanges::after_rollback() {
  for (const Change& change : std::exchange(unapplied_, {})) {
    if (!change.draft || change.intent.source().empty()) continue;
    if (const auto draft = change.draft->real_path()) ::unlink(draft->c_str());
  }
  if (!is_syncing()) forget_names();
}

void NameChanges::forget_names() {
  changes_any_path_ = false;
  changed_names_.clear();
  moving_.clear();
}

}  // namespace perdure::servers::storage
