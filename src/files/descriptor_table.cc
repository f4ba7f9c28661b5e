#include "files/descriptor_table.h"

#include <fcntl.h>

#include <algorithm>

#include "files/saving.h"

namespace perdure::files {

Result<FileRef> DescriptorTable::get(int number) const {
  const auto found = entries_.find(number);
  if (found == entries_.end()) return fail(EBADF);
  return found->second.file;
}

Result<int> DescriptorTable::next_free(int lowest) const {
  int number = std::max(lowest, all_used_below_);
  for (auto used = entries_.lower_bound(number);; ++number) {
    if (used != entries_.end() && used->first == number) {
      ++used;
    } else if (!reserved_.contains(number)) {
      break;
    }
  }
  if (lowest <= all_used_below_) all_used_below_ = number;
  if (number >= limit_) return fail(EMFILE);
  return number;
}

Result<int> DescriptorTable::add(FileRef file, bool close_on_exec, int lowest) {
  const int number = TRY(next_free(lowest));
  TRY(put(number, std::move(file), close_on_exec));
  return number;
}

Result<> DescriptorTable::put(int number, FileRef file, bool close_on_exec) {
  if (number < 0 || number >= limit_) return fail(EBADF);
  std::ignore = remove(number);
  entries_[number] = Entry{std::move(file), close_on_exec};
  ++changes_;
  return {};
}

Result<FileRef> DescriptorTable::remove(int number) {
  if (reserved_.erase(number) > 0) all_used_below_ = std::min(all_used_below_, number);
  FileRef file = TRY(get(number));
  entries_.erase(number);
  ++changes_;
  all_used_below_ = std::min(all_used_below_, number);
  if ((file->flags() & O_PATH) == 0) locks_.holders.erase(file->lock_domain());
  return file;
}

Result<bool> DescriptorTable::close_on_exec(int number) const {
  TRY(get(number));
  return entries_.at(number).close_on_exec;
}

Result<> DescriptorTable::set_close_on_exec(int number, bool close) {
  TRY(get(number));
  entries_.at(number).close_on_exec = close;
  return {};
}

void DescriptorTable::on_exec() {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto& [number, entry] = *next++;
    if (entry.close_on_exec) std::ignore = remove(number);
  }
}

const File* DescriptorTable::find_record_locks(const File& file) const {
  const auto found = locks_.holders.find(file.lock_domain());
  return found == locks_.holders.end() ? nullptr : found->second.get();
}

void DescriptorTable::set_limit(int limit) { limit_ = std::clamp(limit, 0, descriptors_max); }

SavedTable DescriptorTable::save(Saver& saver) const {
  SavedTable saved;
  for (const auto& [number, entry] : entries_) {
    SavedTable::Entry& saved_entry = *saved.add_entries();
    saved_entry.set_number(number);
    saved_entry.set_file(saver.add(*entry.file));
    saved_entry.set_close_on_exec(entry.close_on_exec);
  }
  for (const auto& [domain, holder] : locks_.holders) {
    SavedTable::Locks& saved_locks = *saved.add_locks();
    saved_locks.set_domain(domain);
    saved_locks.set_file(saver.add(*holder));
  }
  saved.mutable_reserved_numbers()->Assign(reserved_.begin(), reserved_.end());
  saved.set_limit(limit_);
  return saved;
}

Result<> DescriptorTable::restore(const SavedTable& saved, Restorer& restorer) {
  entries_.clear();
  all_used_below_ = 0;
  for (const auto& entry : saved.entries()) {
    FileRef file = TRY(restorer.file(entry.file()));
    entries_[entry.number()] = Entry{std::move(file), entry.close_on_exec()};
  }
  for (const auto& locks : saved.locks()) {
    locks_.holders[locks.domain()] = TRY(restorer.file(locks.file()));
  }
  reserved_ = {saved.reserved_numbers().begin(), saved.reserved_numbers().end()};
  limit_ = saved.limit();
  return {};
}

}  // namespace perdure::files
