#include "files/mounts/pending_changes.h"

#include <algorithm>

#include "files/mounts/mounted_file.h"
#include "files/saving.h"

namespace perdure::files {
namespace {

constexpr std::string_view pending_write_kind = "pending write";

template <typename Kind>
Result<std::shared_ptr<Kind>> restore_as(Restorer& restorer, std::uint32_t index) {
  std::shared_ptr<Kind> file = std::dynamic_pointer_cast<Kind>(TRY(restorer.file(index)));
  if (!file) return fail(EBADMSG, "a write in the checkpoint is damaged");
  return file;
}

}  // namespace

PendingWrite::PendingWrite(std::shared_ptr<MountedFile> file, std::size_t size, Offset offset,
                           bool moves_cursor)
    : File(O_PATH),
      file_(std::move(file)),
      size_(size),
      offset_(offset),
      moves_cursor_(moves_cursor) {}

void PendingWrite::add_kind(Restorer& restorer) {
  restorer.add_kind(pending_write_kind, [&restorer](const SavedFile& outer) -> Result<FileRef> {
    const auto saved = TRY(parse_saved<SavedPendingWrite>(outer.state()));
    auto write = std::make_shared<PendingWrite>(
        nullptr, saved.size(), saved.has_offset() ? Offset(saved.offset()) : std::nullopt,
        saved.moves_cursor());
    if (saved.has_file()) write->file_ = TRY(restore_as<MountedFile>(restorer, saved.file()));
    if (saved.has_source()) write->source_ = TRY(restore_as<WriteSource>(restorer, saved.source()));
    write->error_ = saved.error();
    write->refusals_ = saved.refusals();
    if (!write->operation_.ParseFromString(saved.operation())) return fail(EBADMSG);
    return write;
  });
}

Result<std::size_t> PendingWrite::result() const {
  if (file_) return blocked();
  if (error_ != 0) return fail(error_);
  return size_;
}

void PendingWrite::finish(const calls::Outcome& outcome) {
  const std::shared_ptr<MountedFile> file = std::exchange(file_, nullptr);
  error_ = error_in(outcome);
  if (error_ != 0) return;
  file->note_written(offset_ ? Offset(*offset_ + size_) : std::nullopt, outcome);
  if (source_) std::exchange(source_, nullptr)->consume(size_);
  if (!moves_cursor_) return;
  if (!offset_ && !outcome.numbers().empty()) offset_ = outcome.numbers(0);
  if (offset_) file->set_cursor(*offset_ + size_);
}

bool PendingWrite::is_refused() const { return ServerLocks::is_refusal(error_); }

void PendingWrite::move_to(std::uint64_t offset) {
  offset_ = offset;
  operation_.set_numbers(0, static_cast<std::int64_t>(offset));
}

void PendingWrite::restart(std::shared_ptr<MountedFile> file) {
  file_ = std::move(file);
  error_ = 0;
  ++refusals_;
}

std::string_view PendingWrite::kind() const { return pending_write_kind; }

std::string PendingWrite::save(Saver& saver) const {
  SavedPendingWrite saved;
  if (file_) saved.set_file(saver.add(*file_));
  if (source_) saved.set_source(saver.add(*source_));
  saved.set_size(size_);
  if (offset_) saved.set_offset(*offset_);
  saved.set_moves_cursor(moves_cursor_);
  saved.set_error(error_);
  saved.set_operation(operation_.SerializeAsString());
  saved.set_refusals(refusals_);
  return saved.SerializeAsString();
}

void PendingChanges::add(CallId call, std::uint64_t device, int process,
                         std::shared_ptr<PendingWrite> write) {
  changes_.push_back({call, device, process, std::move(write)});
}

void PendingChanges::adopt(Memo& memo) {
  for (const auto& [call, device] : memo.take_unanswered_changes()) {
    changes_.push_back({call, device});
  }
}

void PendingChanges::reap() {
  std::erase_if(changes_, [&](const Change& change) {
    const outside::Answer* answer = outside_.calls.answer(change.call);
    if (answer == nullptr) return false;
    if (change.write) change.write->finish(answer->outcome);
    if (answer->opened) outside_.calls.close(*answer->opened);
    outside_.calls.forget(change.call);
    return true;
  });
}

bool PendingChanges::has_abandoned() const {
  return std::ranges::any_of(changes_, &Change::is_abandoned);
}

bool PendingChanges::has_abandoned(std::uint64_t device) const {
  return std::ranges::any_of(changes_, [&](const Change& change) {
    return change.device == device && change.is_abandoned();
  });
}

std::vector<CallId> PendingChanges::abandoned() const {
  std::vector<CallId> calls;
  for (const Change& change : changes_) {
    if (change.is_abandoned()) calls.push_back(change.call);
  }
  return calls;
}

bool PendingChanges::has_writes() const {
  return std::ranges::any_of(changes_,
                             [](const Change& change) { return change.write != nullptr; });
}

bool PendingChanges::has_writes_by(int process) const {
  return std::ranges::any_of(
      changes_, [&](const Change& change) { return change.write && change.process == process; });
}

bool PendingChanges::will_move_cursor_of(const MountedFile& file) const {
  return std::ranges::any_of(changes_, [&](const Change& change) {
    return change.write && change.write->will_move_cursor_of(file);
  });
}

void PendingChanges::save(SavedVfs& saved, Saver& saver) const {
  for (const Change& change : changes_) {
    SavedVfs::PendingChange& entry = *saved.add_pending_changes();
    entry.set_call(change.call.value());
    entry.set_device(change.device);
    entry.set_process(change.process);
    if (change.write) entry.set_write(saver.add(*change.write));
  }
}

Result<> PendingChanges::restore(const SavedVfs& saved, Restorer& restorer) {
  for (const SavedVfs::PendingChange& entry : saved.pending_changes()) {
    Change change{CallId{entry.call()}, entry.device(), entry.process()};
    if (entry.has_write()) change.write = TRY(restore_as<PendingWrite>(restorer, entry.write()));
    changes_.push_back(std::move(change));
  }
  return {};
}

}  // namespace perdure::files
