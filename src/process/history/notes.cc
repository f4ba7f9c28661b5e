#include "process/history/notes.h"

#include <algorithm>

#include "process/history/file_chunks.h"

namespace perdure::process {
namespace {

/// Notes are copied once the log has had this many times their size in garbage.
constexpr std::uint64_t garbage_for_carrying = 2;

}  // namespace

const std::string* Notes::find(std::string_view key) const {
  const auto found = notes_.find(key);
  return found == notes_.end() ? nullptr : &found->second.note.value();
}

std::vector<std::string> Notes::keys(std::string_view prefix) const {
  std::vector<std::string> keys;
  for (auto at = notes_.lower_bound(prefix); at != notes_.end() && at->first.starts_with(prefix);
       ++at) {
    keys.push_back(at->first);
  }
  return keys;
}

void Notes::put(const std::string& key, std::string value, const std::vector<FileRef>& files) {
  Logged& logged = notes_[key];
  log_.room().on_garbage(logged.note.ByteSizeLong());
  logged.note.set_key(key);
  logged.note.set_value(std::move(value));
  logged.note.mutable_files()->Assign(files.begin(), files.end());
  logged.index = write(logged.note);
}

// A trim drops this record only after the ones that it overrides, so it is never copied.
void Notes::erase(const std::string& key) {
  const auto erased = notes_.extract(key);
  if (erased.empty()) return;
  const Note& note = erased.mapped().note;
  log_.room().on_garbage(note.ByteSizeLong());
  for (const FileRef& file : note.files()) log_.room().on_garbage(file.size());
  Note mark;
  mark.set_key(key);
  write(mark);
}

LogIndex Notes::make_way(LogIndex keep_from, LogIndex urgent_before) {
  std::uint64_t bytes = 0;
  for (const auto& [key, logged] : notes_) {
    if (logged.index < keep_from) bytes += logged.note.ByteSizeLong();
  }
  if (bytes == 0) return keep_from;
  const std::uint64_t garbage = log_.room().all_garbage_bytes();
  const bool is_worth_it = garbage - garbage_at_carry_ >= garbage_for_carrying * bytes;
  if (is_worth_it) garbage_at_carry_ = garbage;
  const LogIndex before = is_worth_it ? keep_from : std::min(keep_from, urgent_before);
  for (auto& [key, logged] : notes_) {
    if (logged.index < before) logged.index = write(logged.note);
    keep_from = std::min(keep_from, logged.index);
  }
  return keep_from;
}

LogIndex Notes::write(const Note& note) {
  Record record;
  *record.mutable_note() = note;
  std::vector<BlobId> blobs;
  for (const FileRef& file : note.files())
    std::ranges::copy(chunks_of(file), std::back_inserter(blobs));
  return log_.append(record, blobs);
}

}  // namespace perdure::process
