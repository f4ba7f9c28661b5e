#include "files/memo.h"

#include <algorithm>
#include <charconv>

#include "base/invariant.h"
#include "files/saving.h"

namespace perdure::files {

Result<const outside::Answer*> Memo::answer(Key key) const {
  const outside::Answer* answer = outside_->calls.answer(calls_.at(key.value()).id);
  if (answer == nullptr) return blocked();
  return answer;
}

HandleId Memo::take_handle(Key key) {
  Call& call = calls_.at(key.value());
  const outside::Answer* answer = outside_->calls.answer(call.id);
  INVARIANT(answer != nullptr && answer->opened && !call.handle_taken);
  call.handle_taken = true;
  return *answer->opened;
}

void Memo::forget_calls() {
  for (const auto& [key, call] : calls_) {
    const outside::Answer* answer = outside_->calls.answer(call.id);
    if (answer != nullptr && answer->opened && !call.handle_taken)
      outside_->calls.close(*answer->opened);
    outside_->calls.forget(call.id);
  }
  calls_.clear();
}

std::map<CallId, std::uint64_t> Memo::take_unanswered_changes() {
  std::map<CallId, std::uint64_t> taken;
  std::erase_if(calls_, [&](const auto& entry) {
    const Call& call = entry.second;
    if (call.changed_device == 0 || outside_->calls.answer(call.id) != nullptr) return false;
    taken.emplace(call.id, call.changed_device);
    return true;
  });
  return taken;
}

CallId Memo::take_awaited() {
  const auto newest =
      std::ranges::max_element(calls_, {}, [](const auto& entry) { return entry.second.id; });
  if (newest == calls_.end() || outside_->calls.answer(newest->second.id) != nullptr) return {};
  return calls_.extract(newest).mapped().id;
}

Result<> Memo::yield() {
  const Key last("last yield");
  const std::string stretch = std::to_string(progress_ / yield_bytes);
  if (const std::string* done = note(last); done != nullptr && *done == stretch) return {};
  TRY(ask(Key("yield", stretch), [&] { return outside_->calls.yield(); }));
  set_note(last, stretch);
  return {};
}

const std::string* Memo::note(Key key) const {
  const auto found = notes_.find(key.value());
  return found == notes_.end() ? nullptr : &found->second;
}

void Memo::set_note(Key key, std::string text) { notes_[key.value()] = std::move(text); }

std::uint64_t Memo::first(Key key, std::uint64_t number) {
  const std::string& text = notes_.try_emplace(key.value(), std::to_string(number)).first->second;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

std::shared_ptr<File> Memo::held(Key key) const {
  const auto found = files_.find(key.value());
  return found == files_.end() ? nullptr : found->second;
}

void Memo::hold(Key key, std::shared_ptr<File> file) { files_[key.value()] = std::move(file); }

bool Memo::is_last_holder() const {
  return std::ranges::any_of(files_, [&](const auto& held) {
    const auto is_same = [&](const auto& other) { return other.second == held.second; };
    return held.second.use_count() == std::ranges::count_if(files_, is_same);
  });
}

void Memo::drop(Key key) {
  notes_.erase(key.value());
  files_.erase(key.value());
}

void Memo::clear() {
  forget_calls();
  notes_.clear();
  files_.clear();
  progress_ = 0;
}

SavedMemo Memo::save(Saver& saver) const {
  SavedMemo saved;
  for (const auto& [key, call] : calls_) {
    SavedMemo::Call& entry = *saved.add_calls();
    entry.set_key(key);
    entry.set_id(call.id.value());
    entry.set_handle_taken(call.handle_taken);
    entry.set_changed_device(call.changed_device);
    const outside::Answer* answer = outside_->calls.answer(call.id);
    if (answer != nullptr && answer->pinned) saver.snapshot().keep_file(*answer->pinned);
  }
  for (const auto& [key, text] : notes_) {
    SavedMemo::Note& entry = *saved.add_notes();
    entry.set_key(key);
    entry.set_text(text);
  }
  for (const auto& [key, file] : files_) {
    SavedMemo::Held& entry = *saved.add_files();
    entry.set_key(key);
    entry.set_file(saver.add(*file));
  }
  saved.set_progress(progress_);
  return saved;
}

Result<> Memo::restore(const SavedMemo& saved, Restorer& restorer) {
  for (const auto& call : saved.calls()) {
    calls_[call.key()] = Call{CallId{call.id()}, call.handle_taken(), call.changed_device()};
  }
  for (const auto& note : saved.notes()) notes_[note.key()] = note.text();
  for (const auto& held : saved.files()) files_[held.key()] = TRY(restorer.file(held.file()));
  progress_ = saved.progress();
  return {};
}

}  // namespace perdure::files
