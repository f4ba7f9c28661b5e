#include "files/write_behind/lost_writes.h"

#include <algorithm>
#include <system_error>

namespace perdure::files {
namespace {

/// Past this, the oldest file that is closed is forgotten.
constexpr std::size_t losses_max = 4096;

}  // namespace

bool LostWrites::Loss::is_owed_to(Author asker) const {
  if (handle == HandleId{} || author.process == 0) return true;
  return asker.process == author.process &&
         (asker.thread == author.thread || asker.thread == 0 || author.thread == 0 ||
          author.thread == Author::replaced);
}

void LostWrites::add(MountedInode file, HandleId handle, Author author, int error) {
  std::erase_if(losses_, [&](const Loss& loss) {
    return loss.file == file && loss.handle == handle && loss.author == author;
  });
  if (losses_.size() >= losses_max) {
    const auto closed = std::ranges::find(losses_, HandleId{}, &Loss::handle);
    if (closed != losses_.end()) losses_.erase(closed);
  }
  losses_.push_back({file, handle, author, error});
  if (handle == HandleId{}) report(error);
}

Result<> LostWrites::check(MountedInode file) const {
  const auto found = std::ranges::find(losses_, file, &Loss::file);
  return found == losses_.end() ? Result<>{} : fail(found->error);
}

template <typename Matches>
Result<> LostWrites::tell(Author asker, Matches matches) {
  Result<> result;
  for (Loss& loss : losses_) {
    if (!matches(loss)) continue;
    if (result) result = fail(loss.error);
    loss.is_told |= loss.is_owed_to(asker);
  }
  return result;
}

Result<> LostWrites::confirm(MountedInode file, Author asker) {
  return tell(asker, [&](const Loss& loss) { return loss.file == file; });
}

Result<> LostWrites::confirm_server(MountedInode file, Author asker) {
  return tell(asker, [&](const Loss& loss) {
    return loss.file == file || (loss.file.device == file.device && !loss.is_told);
  });
}

Result<> LostWrites::warn_author(MountedInode file, Author asker) {
  Result<> result;
  for (Loss& loss : losses_) {
    if (loss.is_known() || loss.file != file || !loss.is_by_program_of(asker)) continue;
    loss.is_warned = true;
    result = fail(loss.error);
  }
  return result;
}

Result<> LostWrites::withdraw(HandleId handle, Author author) {
  const auto found = std::ranges::find_if(
      losses_, [&](const Loss& loss) { return loss.handle == handle && loss.author == author; });
  if (found == losses_.end()) return {};
  const int error = found->error;
  losses_.erase(found);
  return fail(error);
}

Result<> LostWrites::allow_reading(MountedInode file, Author asker) {
  TRY(warn_author(file, asker));
  for (const Loss& loss : losses_) {
    if (loss.file == file && !loss.is_known()) return fail(loss.error);
  }
  return {};
}

Result<> LostWrites::allow_destroying(MountedInode victim, Author asker) {
  Result<> result;
  for (Loss& loss : losses_) {
    if (loss.is_known() || loss.file == victim) continue;
    if (loss.is_by_program_of(asker) && std::exchange(loss.has_refused_author, true)) continue;
    result = fail(loss.error);
  }
  return result;
}

void LostWrites::on_written(MountedInode file) {
  std::erase_if(losses_, [&](const Loss& loss) { return loss.file == file && loss.is_told; });
}

void LostWrites::on_emptied(MountedInode file) {
  for (const Loss& loss : losses_) {
    if (loss.file == file) report_if_untold(loss);
  }
  std::erase_if(losses_, [&](const Loss& loss) { return loss.file == file; });
}

void LostWrites::on_unnamed(MountedInode file) {
  for (Loss& loss : losses_) loss.is_removed |= loss.file == file;
}

/// One that is still open can still be written, read and synced.
void LostWrites::on_removed(MountedInode file) {
  on_unnamed(file);
  std::erase_if(losses_,
                [&](const Loss& loss) { return loss.file == file && loss.handle == HandleId{}; });
}

void LostWrites::on_closed(HandleId handle) {
  std::erase_if(losses_, [&](const Loss& loss) {
    return loss.handle == handle && loss.is_removed && loss.is_told;
  });
  for (Loss& loss : losses_) {
    if (loss.handle != handle) continue;
    report_if_untold(loss);
    loss.handle = {};
  }
}

void LostWrites::on_thread_ended(int thread) {
  for (Loss& loss : losses_) {
    if (loss.author.thread == thread) loss.author.thread = 0;
  }
}

void LostWrites::on_exec(int process) {
  for (Loss& loss : losses_) {
    if (loss.author.process == process) loss.author.thread = Author::replaced;
  }
}

bool LostWrites::on_process_ended(int process) {
  bool was_untold = false;
  for (Loss& loss : losses_) {
    if (loss.author.process != process) continue;
    report_if_untold(loss);
    was_untold |= !std::exchange(loss.is_told, true);
  }
  return was_untold;
}

/// One of a closed file has been reported already.
void LostWrites::report_if_untold(const Loss& loss) {
  if (!loss.is_told && loss.handle != HandleId{}) report(loss.error);
}

void LostWrites::report(int error) {
  if (error == 0) return;
  if (first_untold_error_ == 0) first_untold_error_ = error;
  outside_.control.report(
      fmt::format("a write on a mount failed, and no fsync or close told the program: {}",
                  std::generic_category().message(error)));
}

Result<> LostWrites::check_all_told() {
  for (const Loss& loss : std::exchange(losses_, {})) report_if_untold(loss);
  if (first_untold_error_ != 0) return fail(first_untold_error_);
  return {};
}

bool LostWrites::has_untold() const {
  return first_untold_error_ != 0 || !std::ranges::all_of(losses_, &Loss::is_told);
}

void LostWrites::save(SavedWrites& saved) const {
  saved.set_first_untold_error(first_untold_error_);
  for (const Loss& loss : losses_) {
    SavedWrites::Loss& entry = *saved.add_losses();
    entry.set_device(loss.file.device);
    entry.set_inode(loss.file.inode);
    entry.set_handle(loss.handle.value());
    entry.set_process(loss.author.process);
    entry.set_thread(loss.author.thread);
    entry.set_error(loss.error);
    entry.set_is_told(loss.is_told);
    entry.set_is_warned(loss.is_warned);
    entry.set_has_refused_author(loss.has_refused_author);
    entry.set_is_removed(loss.is_removed);
  }
}

void LostWrites::restore(const SavedWrites& saved) {
  first_untold_error_ = saved.first_untold_error();
  for (const SavedWrites::Loss& entry : saved.losses()) {
    losses_.push_back({{entry.device(), entry.inode()},
                       HandleId{entry.handle()},
                       {entry.process(), entry.thread()},
                       entry.error(),
                       entry.is_told(),
                       entry.is_warned(),
                       entry.has_refused_author(),
                       entry.is_removed()});
  }
}

}  // namespace perdure::files
