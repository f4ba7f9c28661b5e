#include "servers/storage/pinned/log/editor.h"

#include <fcntl.h>

#include <algorithm>

#include "servers/storage/pinned/log/apply.h"

namespace perdure::servers::storage {
namespace {

/// A link cannot be opened, so its folder has to do.
Fd open_folder_of(const Inode& link) {
  const auto folder = Inode::at(Path(link.real_path().value_or("")).parent_path());
  return folder ? folder->reopen_for_sync() : Fd();
}

}  // namespace

bool Editor::Unanswered::has_ended() const {
  return !is_long && (!sync || sync->is_done()) && (!marker_sync || marker_sync->is_done());
}

void Editor::add(Intent intent, ObjectId id, const Inode& file, const Status& found) {
  // Only if another program has just moved a busy file into this call's way.
  if (!jobs_.is_idle()) jobs_.wait(id);
  if (!has_unanswered(id)) objects_.follow(id, file);
  intent.set_object(id.value());
  record_found(intent, file, found);
  attempts_.prepare(intent, file);
  const std::int64_t number = log_.add(intent);
  for (const std::string& path : objects_.paths_of(id))
    inventory_.note_edit(intent, path, size_of(id, Stamp::of(found).size));
  const std::int64_t end = is_write(intent) ? end_of(intent) : 0;
  enter(unapplied_, number, std::move(intent), file);
  std::optional<std::int64_t>& furthest = files_.at(id).end;
  furthest = std::max(furthest.value_or(0), end);
}

Editor::Unanswered& Editor::enter(List& list, std::int64_t number, Intent intent,
                                  std::optional<Inode> file) {
  // It is synced through this descriptor, which hears only of the failures that come later.
  if (file) std::ignore = file->reader();
  files_[ObjectId{intent.object()}].spans[number] =
      is_write(intent) ? Span{intent.offset(), end_of(intent)} : Span{};
  const std::size_t bytes = intent.data().size();
  bytes_ += bytes;
  if (&list == &applied_) held_.insert(holder_of(intent.caller()));
  return list.emplace_back(number, std::move(intent), std::move(file), bytes);
}

void Editor::leave(const Unanswered& edit) {
  const auto file = files_.find(edit.id());
  file->second.spans.erase(edit.number);
  if (file->second.spans.empty()) files_.erase(file);
  bytes_ -= edit.bytes;
}

bool Editor::edits(ObjectId id) const {
  const auto file = files_.find(id);
  return file != files_.end() && file->second.end.has_value();
}

std::int64_t Editor::size_of(ObjectId id, std::int64_t size_now) const {
  const auto file = files_.find(id);
  return file == files_.end() ? size_now : std::max(size_now, file->second.end.value_or(0));
}

bool Editor::has_unanswered(ProcessId process) const {
  const auto next = held_.lower_bound({process, HandleId{}});
  return (next != held_.end() && next->process == process) ||
         std::ranges::any_of(unapplied_, [&](const Unanswered& edit) {
           return holder_of(edit.intent.caller()).process == process;
         });
}

bool Editor::overlaps(ObjectId id, Span span) const {
  const auto file = files_.find(id);
  return file != files_.end() && std::ranges::any_of(file->second.spans, [&](const auto& other) {
           return other.second.from < span.to && span.from < other.second.to;
         });
}

bool Editor::is_full() const {
  return files_.size() >= files_max_ || std::cmp_greater_equal(bytes_, IntentLog::ring_bytes / 2);
}

Result<> Editor::after_commit() {
  ended_.clear();
  if (unapplied_.empty()) return {};
  std::vector<Inode> disks;
  for (const Unanswered& edit : unapplied_) {
    held_.insert(holder_of(edit.intent.caller()));
    files_.at(edit.id()).end.reset();
    if (std::ranges::count(disks, edit.file->device(), &Inode::device) == 0)
      disks.push_back(*edit.file);
  }

  const Death::Watch watch = attempts_.death().watch();
  attempts_.begin_edits(disks, unapplied_.back().number);
  // A later write to one of these was foretold a size that counted on the one that failed.
  std::set<ObjectId> failed;
  for (Unanswered& edit : unapplied_) {
    edit.is_long = takes_long(edit.intent) && !jobs_.is_full();
    if (edit.is_long) {
      start_long(edit);
      continue;
    }
    const Result<std::int64_t> offset = apply_edit(edit.intent, *edit.file, [&] {
      const bool is_append = edit.intent.kind() == Intent::APPEND;
      if (is_append) appends_.begin(edit.number, edit.file->writer().value_or(-1));
      if (is_append || is_under_lock(edit.intent)) attempts_.note_writing(edit.number, *edit.file);
    });
    TRY(note_outcome(edit, offset));
    appends_.end();
    if (!offset) {
      failed.insert(edit.id());
    } else if (edit.intent.kind() == Intent::WRITE && failed.contains(edit.id())) {
      edit.correction = kit::success({edit.file->stamp().size});
    }
  }
  attempts_.end_edits(disks);

  for (Unanswered& edit : unapplied_) {
    if (!edit.is_long) start_sync(edit);
  }
  applied_.splice(applied_.end(), unapplied_);
  return {};
}

Result<> Editor::note_outcome(Unanswered& edit, const Result<std::int64_t>& offset) {
  if (!offset) {
    if (is_fault(offset.error()) && !lacks_room(offset.error()))
      return cannot_change(edit.intent, offset.error());
    edit.correction = refusal_for(offset.error());
    edit.is_put_back = edit.intent.caller().is_promised() &&
                       (lacks_room(offset.error()) || offset.error().code == made_in_part);
    return {};
  }
  const Status left = TRY(edit.file->status());
  attempts_.note_landing(edit.number, *offset, *edit.file, left);
  if (!edit.file->is_link()) edit.changed_ns = to_ns(left.stx_ctime);
  if (*offset != edit.intent.offset()) edit.correction = kit::success({*offset});
  return {};
}

void Editor::start_sync(Unanswered& edit) {
  edit.intent.clear_data();
  edit.intent.mutable_data()->shrink_to_fit();
  const Inode& file = *edit.file;
  if (const Result<int> reader = file.reader()) {
    edit.sync = syncer_.sync(file, *reader);
  } else {
    edit.sync =
        syncer_.run([other = file.is_link() ? open_folder_of(file) : file.reopen_for_sync()] {
          return sync_descriptor(other.get());
        });
  }
  Markers& markers = attempts_.markers();
  if (const Result<int> root = markers.guards(file) ? markers.root().reader() : fail(ENOENT)) {
    edit.marker_sync = syncer_.sync(markers.root(), *root);
    edit.marked = markers.ended();
    return;
  }
  std::vector<Inode> holders;
  for (DiskMarks::Raised& raised : markers.raise_disk_marks(file)) {
    holders.push_back(raised.holder);
    edit.disk_marks.push_back(std::move(raised.mark));
  }
  if (!holders.empty())
    edit.marker_sync = syncer_.run([files = open_for_sync(holders)] { return sync_each(files); });
}

void Editor::start_long(Unanswered& edit) {
  attempts_.begin_edits({&*edit.file, 1}, edit.number);
  // If its batch is undone this is called again, and the edit may have ended by then.
  const auto on_done = [this, number = edit.number](const Result<>& made, kit::Context& context) {
    const auto found = std::ranges::find(applied_, number, &Unanswered::number);
    if (found == applied_.end() || !std::exchange(found->is_long, false)) return;
    const Result<> noted = note_outcome(*found, made ? Result<std::int64_t>(found->intent.offset())
                                                     : std::unexpected(made.error()));
    if (!noted) return context.halt(noted.error());
    attempts_.end_edits({&*found->file, 1});
    start_sync(*found);
  };
  jobs_.start({edit.id(), *edit.file, holder_of(edit.intent.caller()), on_done},
              [writer = edit.file->reopen(O_WRONLY), intent = edit.intent,
               &death = attempts_.death()]() -> Result<> {
                if (!writer) return std::unexpected(writer.error());
                return death.watch([&] { return resize(intent, writer->get()); });
              });
}

Result<> Editor::redo(const Inode& file, Edits edits,
                      const std::function<bool(const Intent&)>& may_make) {
  EditRedo redo(file, attempts_, edits.back().number);
  std::vector<Unanswered*> entered;
  const Death::Watch watch = attempts_.death().watch();
  attempts_.begin_edits({&file, 1}, edits.back().number);
  for (const Edit& logged : edits) {
    Unanswered& edit = *entered.emplace_back(&enter(applied_, logged.number, logged.intent, file));
    EditRedo::Landed landed = redo.finish(logged, may_make(logged.intent));
    const bool may_be_made = !attempts_.was_never_tried(logged.number, logged.intent, file);
    if (landed && !*landed) {
      edit.correction = unknown_effect();
      continue;
    }
    TRY(note_outcome(edit,
                     landed ? Result<std::int64_t>(**landed) : std::unexpected(landed.error())));
    if (!landed && may_be_made && landed.error().code != ERESTART)
      edit.correction = unknown_effect();
  }
  attempts_.end_edits({&file, 1});
  for (Unanswered* edit : entered) start_sync(*edit);
  file.close_writer();
  return {};
}

void Editor::give_up(const Edit& edit, std::optional<kit::Outcome> outcome) {
  enter(applied_, edit.number, edit.intent, std::nullopt).correction = std::move(outcome);
}

void Editor::confirm(kit::Context& context) {
  for (auto next = applied_.begin(); next != applied_.end();) {
    const auto edit = next++;
    if (!edit->has_ended()) continue;
    for (const Syncer::Ticket& sync : {edit->sync, edit->marker_sync}) {
      if (!sync || sync->outcome()) continue;
      attempts_.forget_landings();
      return context.halt(sync->outcome().error());
    }
    leave(*edit);
    held_.erase(held_.find(holder_of(edit->intent.caller())));
    edit->file.reset();
    ended_.splice(ended_.end(), applied_, edit);
  }

  std::map<ObjectId, std::int64_t> changed_ns;
  std::int64_t marked = 0;
  for (const Unanswered& edit : ended_) {
    log_.drop(edit.number);
    marked = std::max(marked, edit.marked);
    for (const DiskMarks::Mark& mark : edit.disk_marks)
      attempts_.markers().below_root().note_synced(mark);
    changed_ns[edit.id()] = std::max(changed_ns[edit.id()], edit.changed_ns);
    if (edit.is_put_back) {
      const kit::Holder holder = holder_of(edit.intent.caller());
      context.overrule(holder, edit.intent.caller().sequence(), std::nullopt);
      put_back_.insert(holder);
      continue;
    }
    if (!edit.correction) continue;
    correct(context, edit.intent, *edit.correction);
    if (const Intent::Caller& caller = edit.intent.caller();
        caller.opens() && edit.correction->error() != 0)
      objects_.release(holder_of(caller).process, edit.id());
  }
  if (marked != 0) attempts_.markers().note_synced(marked);
  for (const auto& [id, synced_ns] : changed_ns) {
    objects_.note_stamp(id, synced_ns);
    objects_.forget_if_unused(id);
  }
}

void Editor::after_rollback() {
  for (const Unanswered& edit : std::exchange(unapplied_, {})) {
    files_.at(edit.id()).end.reset();
    leave(edit);
  }
}

void Editor::wait() const {
  for (const Unanswered& edit : applied_) {
    if (edit.sync) edit.sync->wait();
    if (edit.marker_sync) edit.marker_sync->wait();
  }
}

}  // namespace perdure::servers::storage
