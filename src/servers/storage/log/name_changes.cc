#include "servers/storage/log/name_changes.h"

#include "base/invariant.h"
#include "servers/storage/operations/request.h"
#include "servers/storage/operations/rules.h"
#include "servers/storage/shared/doubts.h"

namespace perdure::servers::storage {
namespace {

std::string lower_case(std::string_view name) {
  std::string lowered(name);
  for (char& letter : lowered) {
    if (letter >= 'A' && letter <= 'Z') letter += 'a' - 'A';
  }
  return lowered;
}

/// Moves what a change has left to be synced into `unsynced`.
Result<> collect(Result<std::vector<Inode>> made, std::vector<Inode>& unsynced) {
  std::ranges::move(TRY(std::move(made)), std::back_inserter(unsynced));
  return {};
}

Result<> check_no_fault(const Intent& intent, const Result<>& made) {
  if (made || !is_fault(made.error()) || lacks_room(made.error())) return {};
  return cannot_change(intent, made.error());
}

}  // namespace

void NameChanges::add(Intent intent, std::optional<Inode> draft) {
  INVARIANT(!is_syncing());
  changed_names_.insert(lower_case(Path(intent.path()).filename().native()));
  if (intent.kind() == Intent::CREATE) moving_.emplace(intent.object());
  if (intent.has_displaced()) moving_.emplace(intent.displaced().object());
  if (intent.kind() == Intent::RENAME) {
    changed_names_.insert(lower_case(Path(intent.source()).filename().native()));
    for (const ObjectId id : objects_.ids_of(intent.identity())) moving_.insert(id);
  }
  intent.mutable_before()->set_due_ns(Traces::next_due_ns());
  intent.mutable_before()->set_traces_epoch(traces_.epoch());
  const std::int64_t number = log_.add(intent);
  unapplied_.push_back({number, std::move(intent), std::move(draft)});
}

bool NameChanges::changes_name(std::string_view name) const {
  return changed_names_.contains(lower_case(name));
}

bool NameChanges::has_failed_to_displace(ObjectId id) const {
  return std::ranges::any_of(unconfirmed_, [&](const Change& change) {
    return !change.made && change.intent.displaced().object() == id.value();
  });
}

Result<> NameChanges::judge(const std::vector<Edit>& changes) {
  return judge_name_changes(changes, tree_, traces_);
}

Result<> NameChanges::redo(const std::vector<Edit>& changes) {
  std::vector<Inode> unsynced;
  for (const Edit& logged : changes) {
    Change& change = unconfirmed_.emplace_back(logged.number, logged.intent);
    const Intent& intent = change.intent;
    change.is_redone = true;
    if (change.number <= progress_.found().named) continue;
    if (traces_.is_doubted(change.number)) {
      change.made = fail(ENOENT);
      continue;
    }
    change.made = collect(redo_name_change({change.number, intent, tree_, traces_}), unsynced);
    TRY(check_no_fault(intent, change.made));
    if (!change.made && fails_as_new(change)) change.is_redone = false;
    if (!change.made || intent.kind() != Intent::CREATE) continue;
    const Place place = TRY(tree_.find(intent.path()));
    if (place.entry && !place.holds(intent.identity())) {
      change.stand_in = StandIn{*place.entry, describe_status(objects_.number_of(*place.entry),
                                                              TRY(place.entry->status()))};
    }
  }
  return sync_each(open_for_sync(unsynced));
}

bool NameChanges::fails_as_new(const Change& change) const {
  const Intent& intent = change.intent;
  if (lacks_room(change.made.error())) return true;
  if (change.made.error().code == ENOLCK) return false;
  if (intent.kind() == Intent::REMOVE) return traces_.was_never_begun(change.number);
  if (change.made.error().code != EEXIST || intent.draft().empty() || intent.is_in_copy()) {
    return false;
  }
  // An open that is content with any file may be run again, whatever it did before.
  return intent.kind() == Intent::CREATE ? intent.flags() == 0 : !traces_.has_entry(change.number);
}

Result<> NameChanges::after_commit() {
  if (is_syncing()) return {};
  unconfirmed_.clear();
  if (unapplied_.empty()) return {};
  ++batches_;
  unconfirmed_.swap(unapplied_);
  traces_.note_begun(unconfirmed_.back().number);
  std::vector<Inode> unsynced;
  for (Change& change : unconfirmed_) {
    change.made = collect(
        apply_name_change({change.number, change.intent, tree_, traces_}, change.draft), unsynced);
    change.draft.reset();
    TRY(check_no_fault(change.intent, change.made));
  }
  progress_.touch();
  sync_.start([files = open_for_sync(unsynced)] { return sync_each(files); });
  sync_.wake_when_done();
  return {};
}

void NameChanges::confirm(kit::Context& context) {
  if (sync_.is_running()) return;
  if (is_syncing()) {
    if (Result<> synced = sync_.take(); !synced) return context.halt(std::move(synced).error());
    forget_names();
    const auto failed =
        std::ranges::find_if(unconfirmed_, [](const Change& change) { return !change.made; });
    progress_.note_named(failed == unconfirmed_.end() ? unconfirmed_.back().number
                                                      : failed->number - 1);
  }
  for (const Change& change : unconfirmed_) confirm(change, context);
}

void NameChanges::confirm(const Change& change, kit::Context& context) {
  const Intent& intent = change.intent;
  log_.drop(change.number);
  if (change.stand_in) open_instead(intent, *change.stand_in, context);
  if (change.made) return writeback_.drop_if_gone(ObjectId{intent.displaced().object()});

  undo_records(intent);
  const kit::Holder holder = holder_of(intent.caller());
  if (change.is_redone) {
    give_unknown_effect(context, intent);
  } else if (intent.kind() == Intent::CREATE && change.made.error().code == EEXIST) {
    // An open is run again, since without O_EXCL it is content with the other program's file.
    context.overrule(holder, intent.caller().sequence(), std::nullopt);
  } else {
    refuse(context, intent, change.made.error());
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
