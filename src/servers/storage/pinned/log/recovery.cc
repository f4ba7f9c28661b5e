#include "servers/storage/pinned/log/recovery.h"

#include <algorithm>
#include <ranges>

#include "servers/storage/files/sound_reads.h"

namespace perdure::servers::storage {

Result<> Recovery::judge(bool may_be_old) {
  std::vector<Edit> log = TRY(parts_.log.load());
  const auto is_old = [](const Edit& edit) { return !edit.intent.is_unanswered(); };
  if (std::ranges::any_of(log, is_old)) TRY(parts_.old_log.start());

  std::vector<Edit> changes;
  for (Edit& edit : log) {
    if (is_old(edit) && is_edit(edit.intent)) {
      if (parts_.old_log.was_never_tried(edit)) untried_.insert(edit.number);
      old_edits_.push_back(std::move(edit));
    } else if (may_be_old) {
      // As far as this log knows, nobody has been told of it.
      parts_.log.drop(edit.number);
    } else if (is_edit(edit.intent)) {
      const ObjectId id{edit.intent.object()};
      const Result<Inode> file = parts_.objects.open(id);
      if (file && parts_.attempts.was_never_tried(edit.number, edit.intent, *file))
        untried_.insert(edit.number);
      if (file && is_write(edit.intent) && is_under_lock(edit.intent) &&
          parts_.attempts.was_never_written(edit, *file)) {
        unwritten_.insert(edit.number);
      }
      edits_[id].push_back(std::move(edit));
    } else {
      changes.push_back(std::move(edit));
    }
  }
  untried_.merge(
      TRY(parts_.names.judge(changes, std::bind_front(&OldLog::judge, &parts_.old_log))));
  return {};
}

std::optional<bool> Recovery::is_written_since(const Inode& file) const {
  const auto found = edits_.find(parts_.objects.id_of(file).value_or(ObjectId{}));
  if (found == edits_.end()) return false;
  const std::vector<Edit>& edits = found->second;
  // `cp -r` gives every file a new time.
  if (edits.back().intent.is_in_copy() && was_modified_since_birth(file)) return std::nullopt;
  if (parts_.attempts.is_written_since(edits, file)) return true;
  const auto landing = parts_.attempts.landing_of(edits.back().number, file);
  const bool has_known_time = !may_be_made(edits.front().number) ||
                              (landing && landing->modified_ns == file.stamp().modified_ns);
  return has_known_time ? std::optional(false) : std::nullopt;
}

bool Recovery::may_be_torn(const Inode& file) const {
  const auto found = edits_.find(parts_.objects.id_of(file).value_or(ObjectId{}));
  return found != edits_.end() &&
         parts_.attempts.has_lost_cache(found->second.back().intent, file) &&
         !found->second.back().intent.is_in_copy() &&
         !parts_.attempts.is_changed_since(found->second, file);
}

Result<> Recovery::save_findings() {
  if (edits_.empty()) return {};
  std::vector<Attempts::Finding> findings;
  for (const auto& [id, edits] : edits_) {
    const Result<Inode> file = parts_.objects.open(id);
    if (!file) continue;
    for (const Edit& edit : edits)
      findings.push_back(judge_edit(edit, edits, *file, parts_.attempts));
  }
  TRY(check_reads());
  return parts_.attempts.save(findings);
}

Result<Recovery::Rewritten> Recovery::redo(kit::Context& context, Known known) {
  known_ = std::move(known);
  TRY(save_findings());
  TRY(parts_.names.save_verdicts());
  TRY(parts_.attempts.death().erase_stamp());
  // A change of names may need a mode that an edit sets.
  TRY(redo_edits());
  return parts_.old_log.redo(
      context, std::exchange(old_edits_, {}), known_.locked, known_.may_be_old,
      [&] { return parts_.names.redo(std::bind_front(&Recovery::may_make, this)); });
}

Result<> Recovery::end_redo() {
  parts_.old_log.strand_the_rest();
  TRY(look_again(nullptr));
  return {};
}

bool Recovery::may_make(const Intent& intent) const {
  if (!is_under_lock(intent)) return true;
  const ProcessId process = holder_of(intent.caller()).process;
  if (known_.has_lost(process)) return false;
  if (intent.kind() != Intent::REMOVE && intent.kind() != Intent::RENAME) return true;
  const Result<Place> place = parts_.tree.find(intent.path());
  return !place || !place->entry || known_.may_overwrite(process, *place->entry);
}

Result<> Recovery::redo_edits(const std::function<Result<>()>& before_each) {
  for (auto next = edits_.begin(); next != edits_.end();) {
    const Result<Inode> file = parts_.objects.open(next->first);
    if (!file && is_fault(file.error()))
      return cannot_change(next->second.front().intent, file.error());
    if (file && before_each) TRY(before_each());
    if (file)
      TRY(parts_.editor.redo(*file, next->second, std::bind_front(&Recovery::may_make, this)));
    next = file ? edits_.erase(next) : std::next(next);
  }
  return {};
}

Result<bool> Recovery::look_again(const std::function<Result<>()>& check_holders) {
  const std::size_t count = edits_.size();
  TRY(redo_edits([&]() -> Result<> {
    if (check_holders) TRY(check_holders());
    return save_findings();
  }));
  for (auto next = edits_.begin(); next != edits_.end();) {
    const auto& [id, edits] = *next;
    if (parts_.disks.is_on_missing_disk(id)) {
      ++next;
      continue;
    }
    for (const Edit& edit : edits) {
      // Nobody can tell what became of a file that a call has removed, and that nobody has open.
      const bool is_moot = !parts_.objects.has_any_path(id) && !parts_.objects.is_held(id) &&
                           edit.intent.found().links() <= 1;
      parts_.editor.give_up(edit, is_moot ? std::nullopt : std::optional(unknown_effect()));
    }
    next = edits_.erase(next);
  }
  return edits_.size() < count;
}

bool Recovery::holds(const kit::Holder& holder) const {
  return std::ranges::any_of(edits_ | std::views::values | std::views::join, [&](const Edit& edit) {
    return holder_of(edit.intent.caller()) == holder;
  });
}

void Recovery::abandon(std::optional<ProcessId> process) {
  for (std::vector<Edit>& edits : std::views::values(edits_)) {
    std::erase_if(edits, [&](const Edit& edit) {
      if (process && holder_of(edit.intent.caller()).process != *process) return false;
      parts_.log.drop(edit.number);
      return true;
    });
  }
  std::erase_if(edits_, [](const auto& file) { return file.second.empty(); });
}

}  // namespace perdure::servers::storage
