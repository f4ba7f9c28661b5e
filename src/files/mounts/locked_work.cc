#include "files/mounts/locked_work.h"

#include <algorithm>

#include "base/hash.h"
#include "outside/quirks.h"

namespace perdure::files {
namespace {

/// A buffer that is flushed again begins as it did, though it may have grown.
constexpr std::size_t compared_bytes_max = 256;

bool is_repeat(const SavedLockedWork::Use& use, std::string_view bytes) {
  return use.unwritten_size() > 0 &&
         hash64(bytes.substr(0, use.unwritten_size())) == use.unwritten_hash();
}

bool may_be_left_over(const SavedLockedWork::Use& use, std::string_view bytes) {
  return use.is_seen() || is_repeat(use, bytes);
}

}  // namespace

void LockedWork::begin(SectionId id, std::uint64_t lock, FileKey file) {
  if (services_.has(quirk::forgotten_lock_losses)) return;
  lock = hash64(services_.author.thread, lock);
  for (auto& [key, stale] : stale_) {
    if (key != file && stale.lost_lock() != lock) continue;
    stale.clear_is_seen();
    if (!stale.is_read()) stale.clear_unwritten_size();
  }
  if (!services_.has(quirk::survived_lock_losses)) return;
  is_in_use_ = true;
  Section& section = sections_[id];
  section = {.lock = lock, .earlier_losses = losses_, .threads = {services_.author.thread}};
  section.uses[file].set_is_seen(true);
}

void LockedWork::on_lost(std::uint64_t device) {
  for (auto& [id, section] : sections_) section.is_lost |= id.first == device;
}

void LockedWork::on_closed(SectionId id) {
  if (const auto found = sections_.find(id); found != sections_.end())
    found->second.is_closed = true;
}

void LockedWork::end(SectionId id, bool is_lost) {
  const auto ended = sections_.extract(id);
  if (!ended || !(is_lost || ended.mapped().is_lost)) return;
  ++losses_;
  for (const auto& [file, use] : ended.mapped().uses) {
    SavedLockedWork::Use& stale = stale_[file];
    stale.MergeFrom(use);
    stale.set_lost_lock(ended.mapped().lock);
    stale.set_loss(losses_);
  }
}

void LockedWork::enlist(int thread) {
  for (auto& [id, section] : sections_) {
    if (section.threads.contains(services_.author.thread)) section.threads.insert(thread);
    if (section.guests.contains(services_.author.thread)) section.guests.insert(thread);
  }
}

void LockedWork::invite(int thread, int giver) {
  for (auto& [id, section] : sections_) {
    if (section.threads.contains(giver) || section.guests.contains(giver))
      section.guests.insert(thread);
  }
}

void LockedWork::on_thread_ended(int thread) {
  for (auto& [id, section] : sections_) {
    section.threads.erase(thread);
    section.guests.erase(thread);
  }
}

bool LockedWork::includes_caller(const Section& section) const {
  return services_.author.thread == 0 || section.threads.contains(services_.author.thread);
}

bool LockedWork::has_caller_as_guest(const Section& section) const {
  return section.guests.contains(services_.author.thread);
}

bool LockedWork::includes_caller(std::uint64_t device) const {
  return std::ranges::any_of(sections_, [&](const auto& one) {
    return one.first.first == device &&
           (includes_caller(one.second) || has_caller_as_guest(one.second));
  });
}

void LockedWork::on_read(FileKey file) {
  const auto mark = [](SavedLockedWork::Use& use, bool is_under_its_lock) {
    use.set_is_seen(is_under_its_lock);
    use.set_is_read(is_under_its_lock);
  };
  if (const auto stale = stale_.find(file); stale != stale_.end()) mark(stale->second, false);
  for (auto& [id, section] : sections_) {
    if (includes_caller(section)) {
      mark(section.uses[file], !section.is_closed);
    } else if (has_caller_as_guest(section)) {
      section.uses[file].set_is_read(!section.is_closed);
    }
  }
}

Result<> LockedWork::before_write(FileKey file, std::string_view bytes) {
  if (const auto stale = stale_.find(file); stale != stale_.end()) {
    // No new lock makes an update of old contents right, and a stream flushes before it reads.
    if (stale->second.is_read() && is_repeat(stale->second, bytes)) return fail(EIO);
    const bool has_newer_lock = std::ranges::any_of(sections_, [&](const auto& one) {
      const Section& section = one.second;
      return includes_caller(section) && !section.is_closed &&
             section.earlier_losses >= stale->second.loss();
    });
    if (!has_newer_lock && may_be_left_over(stale->second, bytes)) return fail(EIO);
  }
  for (const auto& [id, section] : sections_) {
    const auto use = section.uses.find(file);
    if (section.is_closed && use != section.uses.end() && may_be_left_over(use->second, bytes))
      return blocked();
  }
  bytes = bytes.substr(0, compared_bytes_max);
  for (auto& [id, section] : sections_) {
    const auto use = section.uses.find(file);
    const bool is_guests_update =
        has_caller_as_guest(section) && use != section.uses.end() && use->second.is_read();
    if (!(includes_caller(section) || is_guests_update) || section.is_closed) continue;
    section.uses[file].set_unwritten_size(bytes.size());
    section.uses[file].set_unwritten_hash(hash64(bytes));
  }
  return {};
}

void LockedWork::on_written(FileKey file) {
  stale_.erase(file);
  for (auto& [id, section] : sections_) {
    if (const auto use = section.uses.find(file); use != section.uses.end())
      use->second.clear_unwritten_size();
  }
}

void LockedWork::forget(FileKey file) {
  stale_.erase(file);
  for (auto& [id, section] : sections_) section.uses.erase(file);
}

SavedLockedWork LockedWork::save() const {
  const auto save_uses = [](const Uses& uses, auto& into) {
    for (const auto& [file, use] : uses) (*into.Add() = use).set_file(file);
  };
  SavedLockedWork saved;
  for (const auto& [id, section] : sections_) {
    SavedLockedWork::Section& one = *saved.add_sections();
    one.set_device(id.first);
    one.set_owner(id.second);
    one.set_lock(section.lock);
    one.set_earlier_losses(section.earlier_losses);
    one.set_is_lost(section.is_lost);
    one.set_is_closed(section.is_closed);
    one.mutable_threads()->Assign(section.threads.begin(), section.threads.end());
    one.mutable_guests()->Assign(section.guests.begin(), section.guests.end());
    save_uses(section.uses, *one.mutable_uses());
  }
  save_uses(stale_, *saved.mutable_stale());
  saved.set_losses(losses_);
  saved.set_is_in_use(is_in_use_);
  return saved;
}

void LockedWork::restore(const SavedLockedWork& saved) {
  const auto restore_uses = [](const auto& from) {
    Uses uses;
    for (const SavedLockedWork::Use& use : from) uses[use.file()] = use;
    return uses;
  };
  for (const SavedLockedWork::Section& one : saved.sections()) {
    sections_[{one.device(), one.owner()}] = {
        .lock = one.lock(),
        .earlier_losses = one.earlier_losses(),
        .is_lost = one.is_lost(),
        .is_closed = one.is_closed(),
        .threads = {one.threads().begin(), one.threads().end()},
        .guests = {one.guests().begin(), one.guests().end()},
        .uses = restore_uses(one.uses())};
  }
  stale_ = restore_uses(saved.stale());
  losses_ = saved.losses();
  is_in_use_ = saved.is_in_use();
}

}  // namespace perdure::files
