#include "legacy/servers/reapplier.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

/// More than other programs can append between a commit and its apply.
constexpr std::size_t search_bytes_max = 16 << 20;
constexpr std::int64_t page_bytes = 4096;

bool overlaps(const Intent& edit, std::int64_t from, std::int64_t to) {
  return changes_bytes(edit) && edit.offset() < to && (!is_write(edit) || end_of(edit) > from);
}

bool is_another(Author author) { return author == Author::other || author == Author::restorer; }

/// Whether the edits leave the time of modification to the clock.
bool are_timed_by_clock(Edits edits) {
  for (const Edit& edit : std::views::reverse(edits)) {
    if (changes_bytes(edit.intent)) return true;
    if (edit.intent.kind() == Intent::SET_TIMES && edit.intent.mtime_ns() != INT64_MIN) {
      return edit.intent.is_touch();
    }
  }
  return false;
}

}  // namespace

Result<Reapplier::Report> Reapplier::redo(Edits edits) {
  // Another program's write in place looks like an interrupted change, and no lock may outlast
  // that.
  report_.is_rewritten = is_another(author_of(edits)) ||
                         (author_of(edits) == Author::interrupted && !has_nothing_new(edits));
  if (circumstances_.may_be_old && author_of(edits) != Author::server &&
      to_ns(status_.stx_ctime) > edits.front().intent.found().changed_ns()) {
    TRY(set_aside(edits));
    return report_;
  }

  const auto is_synced = [&](const Edit& edit) {
    return edit.intent.cache_epoch() != 0 && edit.number <= progress_.applied &&
           edit.number <= progress_.synced;
  };
  const auto is_cached = [&](const Edit& edit) {
    return edit.intent.cache_epoch() == file_.cache_epoch() && edit.number <= progress_.applied;
  };
  const auto first_unsynced = std::ranges::find_if_not(edits, is_synced);
  const Edits cached(first_unsynced, std::find_if_not(first_unsynced, edits.end(), is_cached));
  const Edits rest(cached.end(), edits.end());
  if (first_unsynced != edits.begin()) report_.finished = std::prev(first_unsynced)->number;

  if (!cached.empty()) TRY(refresh(cached));
  if (rest.empty()) return report_;
  if (rest.front().intent.cache_epoch() != file_.cache_epoch()) {
    TRY(recover(rest));
  } else {
    TRY(finish(rest));
  }
  return report_;
}

// They come after whatever another program has done, unless a lock was to keep that out.
Result<> Reapplier::finish(Edits edits) {
  report_.is_rewritten |= !TRY(find_foreign(edits, file_, Doubt::counts_as_lost)).empty();
  const auto needs_lock = [&](const Edit& edit) {
    return is_under_lock(edit.intent) && changes_bytes(edit.intent) &&
           (circumstances_.is_locked || edit.intent.kind() != Intent::APPEND);
  };
  if (std::ranges::none_of(edits, needs_lock) || !TRY(is_overtaken(edits))) return make_all(edits);
  report_.is_rewritten = true;
  for (auto next = edits.begin(); next != edits.end(); ++next) {
    if (needs_lock(*next)) {
      report_.doubtful.push_back(&*next);
    } else {
      TRY(make_all(Edits(next, 1)));
    }
  }
  return {};
}

Result<bool> Reapplier::is_overtaken(Edits edits) const {
  const Intent::Found& before = edits.front().intent.found();
  const auto found_that_time = [&](const Edit& edit) {
    return edit.intent.found().changed_ns() == to_ns(status_.stx_ctime);
  };
  if (Stamp::of(status_) == Stamp{before.size(), before.modified_ns()} ||
      std::ranges::any_of(edits, found_that_time)) {
    return false;
  }
  if (traces_.was_never_begun(edits.back().number)) return true;
  // The server's own work leaves no other bytes, and leaves none only if a kill stopped it at once.
  const std::vector<Part> parts = TRY(survey(edits, Doubt::counts_as_lost));
  return std::ranges::count(parts, Part::State::foreign, &Part::state) > 0 ||
         (!parts.empty() && std::ranges::count(parts, Part::State::intact, &Part::state) == 0 &&
          traces_.is_after_death(Stamp::of(status_).modified_ns));
}

Author Reapplier::author_of(Edits edits) const {
  return last_author(edits, status_, progress_, circumstances_);
}

bool Reapplier::has_nothing_new(Edits edits) const {
  const Intent::Found& before = edits.front().intent.found();
  const std::int64_t size = Stamp::of(status_).size;
  if (size == 0) return true;
  if (!before.has_digest() || size < before.size() || size > sizes_in(edits).most ||
      digest_if_small(file_, before.size()) != before.digest()) {
    return false;
  }
  // A journal can have a write's new size without its bytes.
  const auto added =
      file_.peek(before.size(), std::min<std::size_t>(size - before.size(), search_bytes_max));
  return added && before.size() + std::ssize(*added) == size &&
         added->find_first_not_of('\0') == std::string::npos;
}

Result<std::vector<Reapplier::Part>> Reapplier::survey(Edits edits, Doubt doubt) const {
  const std::set<std::int64_t> foreign = TRY(find_foreign(edits, file_, doubt));
  std::vector<Part> parts;
  for (const Piece& piece : surviving_pieces(edits)) {
    const std::string present = TRY(read_at(TRY(file_.reader()), piece.offset, piece.bytes.size()));
    for (std::size_t from = 0; from < piece.bytes.size(); from += parts.back().bytes.size()) {
      const auto offset = piece.offset + static_cast<std::int64_t>(from);
      const std::string_view bytes = piece.bytes.substr(from, page_bytes - offset % page_bytes);
      Part& part = parts.emplace_back(Piece{piece.write, offset, bytes});
      if (from < present.size() && present.compare(from, bytes.size(), bytes) == 0) continue;
      const bool is_foreign =
          foreign.lower_bound(offset) != foreign.lower_bound(offset + std::ssize(bytes));
      part.state = is_foreign ? Part::State::foreign : Part::State::lost;
    }
  }
  return parts;
}

// After a failed write, Linux keeps the page as if it were on the disk, or drops it, and tells only
// one caller. So even bytes that are there are written again, for the next sync to save.
Result<> Reapplier::refresh(Edits edits) {
  if (surviving_pieces(edits).empty()) return {};
  // It may be a program that is running by now.
  if (const auto writer = file_.writer(); !writer && !is_fault(writer.error())) return {};
  const bool is_overtaken = is_another(author_of(edits));
  // A block that was cut off may come back with the bytes that it had.
  const std::int64_t cut = sizes_in(edits).cut;
  bool leaves_any = false;
  for (const Part& part : TRY(survey(edits, Doubt::counts_as_lost))) {
    const bool is_lost = part.state == Part::State::lost ||
                         (part.offset >= cut && part.write->kind() != Intent::APPEND);
    if (part.state == Part::State::intact || (is_lost && !is_overtaken)) {
      TRY(write_at(TRY(file_.writer()), part.offset, part.bytes));
    } else {
      leaves_any = true;
    }
  }
  std::ignore = file_.set_times(INT64_MIN, Stamp::of(status_).modified_ns);
  if (!is_overtaken && !leaves_any) return {};
  report_.finished = edits.back().number;
  return file_.sync();
}

Result<> Reapplier::recover(Edits edits) {
  const Author author = author_of(edits);
  if (is_another(author)) return merge(edits, author);
  const Sizes sizes = sizes_in(edits);
  const std::set<std::int64_t> foreign = TRY(find_foreign(edits, file_, Doubt::counts_as_lost));
  // If nobody has changed the file's time, strange bytes that it had before the edits are older
  // than they are: another program's last write was not synced either.
  const bool has_later_bytes =
      author == Author::server
          ? !sizes.has_cut() && foreign.lower_bound(sizes.least) != foreign.end()
          : !foreign.empty();
  const bool has_grown = Stamp::of(status_).size > sizes.most && sizes.has_cut();
  if (has_later_bytes || has_grown) return merge(edits, Author::unknown);
  if (author != Author::server || (!foreign.empty() && !sizes.has_cut())) {
    // What it would have saved is most likely the version before the edits.
    if (const auto saved = save_present(edits, TRY(survey(edits, Doubt::counts_as_lost))); !saved) {
      spdlog::error("cannot save what a redo replaces: {}", saved.error().message);
    }
  }
  TRY(make_all(edits));
  // Programs have seen the time that the edits gave the file, and `make` goes by it.
  if (edits.back().left && are_timed_by_clock(edits)) {
    report_.restored_ns = edits.back().left->modified_ns;
    std::ignore = file_.set_times(INT64_MIN, *report_.restored_ns);
  }
  return {};
}

// The other program did not see what the crash took. Its own bytes stay, and the edits' go wherever
// it has left the file as they found it.
Result<> Reapplier::merge(Edits edits, Author author) {
  report_.is_rewritten = true;
  const Sizes sizes = sizes_in(edits);
  const std::int64_t size = Stamp::of(status_).size;
  const Intent::Found& before = edits.front().intent.found();
  const bool is_reverted = author == Author::restorer ||
                           (before.has_digest() && digest_if_small(file_, size) == before.digest());
  // A lock guards a structure, such as a database's, that pages of two histories would break.
  const bool is_replaced =
      is_reverted || circumstances_.is_locked || sizes.has_cut() || size < sizes.least;
  const bool was_there = seems_flushed(edits, status_, progress_);
  bool may_extend = !is_replaced && TRY(keeps_its_end(edits, sizes.least));

  std::vector<Part> left_out;
  std::set<const Intent*> displaced;
  bool makes_any = false;
  const bool may_write = file_.writer().has_value();
  for (const Part& part : TRY(survey(edits, Doubt::counts_as_foreign))) {
    const bool is_new = part.offset + std::ssize(part.bytes) > sizes.least;
    const bool is_foreign = part.state == Part::State::foreign;
    const bool is_crowded = is_foreign || (is_new && !displaced.empty());
    if (part.state == Part::State::intact) {
      if (may_write) TRY(write_at(TRY(file_.writer()), part.offset, part.bytes));
    } else if (is_crowded && may_extend && part.write->kind() == Intent::APPEND) {
      displaced.insert(part.write);
      makes_any = true;
    } else if (!is_crowded && !was_there && (is_new ? may_extend : !is_replaced)) {
      TRY(write_at(TRY(file_.writer()), part.offset, part.bytes));
      makes_any = true;
    } else {
      left_out.push_back(part);
      may_extend &= !is_new;
    }
  }
  for (const Edit& edit : edits) {
    const Intent& intent = edit.intent;
    if (displaced.contains(&intent)) TRY(find_or_append(edit));
    if (was_there) continue;
    if (intent.kind() == Intent::SET_MODE) TRY(set_attribute(intent, edits));
    if (intent.kind() == Intent::TRUNCATE && may_extend && file_.stamp().size < intent.offset()) {
      TRY(apply_edit(intent, file_));
    }
  }
  if (!makes_any) std::ignore = file_.set_times(INT64_MIN, Stamp::of(status_).modified_ns);
  // A holder that may still wait for its answer must not be told that these were made.
  std::set<const Intent*> dropped;
  for (const Part& part : left_out) dropped.insert(part.write);
  for (const Edit& edit : std::views::reverse(edits)) {
    if (edit.left || edit.number <= progress_.applied) break;
    if (is_under_lock(edit.intent) && dropped.contains(&edit.intent))
      report_.doubtful.push_back(&edit);
  }
  return give_way(edits, left_out);
}

Result<> Reapplier::set_aside(Edits edits) {
  std::vector<Part> parts = TRY(survey(edits, Doubt::counts_as_foreign));
  std::erase_if(parts, [](const Part& part) { return part.state == Part::State::intact; });
  return give_way(edits, parts);
}

Result<> Reapplier::give_way(Edits edits, const std::vector<Part>& left_out) {
  // A full disk must not keep the server from starting, so it only strands these edits.
  if (const Result<> saved = save_logged(edits, left_out); !saved) {
    return fail(saved.error().code == ENOSPC ? EAGAIN : saved.error().code);
  }
  report_.finished = edits.back().number;
  return file_.sync();
}

/// Whether the file still has the end to which the edits added their bytes.
Result<bool> Reapplier::keeps_its_end(Edits edits, std::int64_t size_before) const {
  if (Stamp::of(status_).size == size_before) return true;
  const auto first = std::ranges::find_if(edits, [&](const Edit& edit) {
    return is_write(edit.intent) && end_of(edit.intent) > size_before;
  });
  if (first == edits.end()) return true;
  const std::string& preceding = first->intent.preceding();
  if (preceding.empty()) return !seems_flushed(edits, status_, progress_);
  const std::int64_t end = first->intent.found().size();
  const std::int64_t from = end - std::ssize(preceding);
  return TRY(read_at(TRY(file_.reader()), from, preceding.size())) == preceding ||
         std::ranges::any_of(edits,
                             [&](const Edit& edit) { return overlaps(edit.intent, from, end); });
}

Result<> Reapplier::make_all(Edits edits) {
  for (auto next = edits.begin(); next != edits.end(); ++next) {
    const Intent& intent = next->intent;
    if (intent.kind() == Intent::APPEND) {
      TRY(append(*next, Edits(next + 1, edits.end())));
    } else if (changes_bytes(intent)) {
      if (intent.kind() == Intent::TRUNCATE) floor_ = 0;
      TRY(apply_edit(intent, file_));
    } else {
      TRY(set_attribute(intent, edits));
    }
  }
  // The next start will take these cuts to have ended.
  return sizes_in(edits).has_cut() ? file_.sync() : Result<>();
}

Result<> Reapplier::set_attribute(const Intent& intent, Edits edits) {
  // A mode that no edit found is another program's.
  const auto found_that_mode = [&](const Edit& edit) {
    return !edit.intent.has_found() || edit.intent.found().mode() == status_.stx_mode;
  };
  if (intent.kind() == Intent::SET_MODE && std::ranges::none_of(edits, found_that_mode)) return {};
  const auto made = apply_edit(intent, file_);
  if (made) return {};
  if (is_fault(made.error())) return std::unexpected(made.error());
  // The file has another owner now, and that is no reason to hold up its bytes.
  spdlog::error("cannot set the mode or times of {} again: {}",
                file_.real_path().value_or("a file"),
                std::generic_category().message(made.error().code));
  return {};
}

// It goes to its logged offset, unless another program's bytes are there.
Result<> Reapplier::append(const Edit& edit, Edits later) {
  const Intent& intent = edit.intent;
  if (traces_.was_never_begun(edit.number) &&
      Stamp::of(TRY(file_.status())).size > intent.offset()) {
    return append_anew(edit);
  }
  const Piece whole{&intent, intent.offset(), intent.data()};
  const auto replaces_it = [&](const Edit& other) {
    return overlaps(other.intent, whole.offset, end_of(intent));
  };
  if (whole.offset < floor_ ||
      (!whole.can_leave(TRY(read_at(TRY(file_.reader()), whole.offset, whole.bytes.size()))) &&
       std::ranges::none_of(later, replaces_it))) {
    return find_or_append(edit);
  }
  return write_at(TRY(file_.writer()), whole.offset, whole.bytes);
}

Result<> Reapplier::find_or_append(const Edit& edit) {
  if (traces_.was_never_begun(edit.number)) return append_anew(edit);
  const std::string& bytes = edit.intent.data();
  const int reader = TRY(file_.reader());
  if (const auto offset = traces_.landing_of(edit.number);
      offset && TRY(read_at(reader, *offset, bytes.size())) == bytes) {
    note_landing(edit, *offset);
    return {};
  }

  // A crash may have come before the trace, or taken it.
  const std::int64_t from = std::max(floor_, edit.intent.offset());
  const std::int64_t rest = std::max<std::int64_t>(Stamp::of(TRY(file_.status())).size - from, 0);
  const std::string present =
      TRY(read_at(reader, from, std::min<std::size_t>(rest, search_bytes_max + bytes.size())));
  if (const auto found = find_whole(present, bytes)) {
    note_landing(edit, from + *found);
    return {};
  }
  const bool is_unanswered = edit.intent.cache_epoch() == file_.cache_epoch() &&
                             edit.number > progress_.applied && !edit.left;
  if (!is_unanswered || !present.contains(bytes)) return append_anew(edit);
  report_.doubtful.push_back(&edit);
  return {};
}

Result<> Reapplier::append_anew(const Edit& edit) {
  const std::int64_t offset = TRY(apply_edit(edit.intent, file_));
  traces_.note_landing(edit.number, offset);
  note_landing(edit, offset);
  return {};
}

void Reapplier::note_landing(const Edit& edit, std::int64_t offset) {
  floor_ = offset + std::ssize(edit.intent.data());
  if (offset != edit.intent.offset()) report_.moved.emplace_back(&edit, offset);
}

Result<> Reapplier::save_present(Edits edits, const std::vector<Part>& parts) {
  const std::int64_t size = Stamp::of(status_).size;
  const Sizes sizes = sizes_in(edits);
  // By offset, their ends.
  std::map<std::int64_t, std::int64_t> ranges;
  std::int64_t final_size = sizes.cut;
  bool is_whole = true;
  for (const Part& part : parts) {
    const std::int64_t end = part.offset + std::ssize(part.bytes);
    final_size = std::max(final_size, end);
    is_whole &= part.state == Part::State::intact;
    if (part.state != Part::State::intact && part.offset < sizes.least) ranges[part.offset] = end;
  }
  is_whole &= size <= final_size;
  if (is_whole) return {};
  if (sizes.cut < size) ranges[sizes.cut] = size;
  std::erase_if(ranges, [&](const auto& range) { return range.first >= size; });
  const std::string name = file_.real_path().value_or("a file");
  if (ranges.empty()) {
    spdlog::warn(
        "{} lacked the last bytes that this server added before it crashed, and has them "
        "again",
        name);
    return {};
  }
  const Path path = superseded_ / fmt::format("{}.found", edits.front().number);
  TRY(save(path, [&](int copy) -> Result<> {
    for (const auto& [from, to] : ranges) TRY(copy_range(TRY(file_.reader()), copy, from, to));
    return {};
  }));
  spdlog::warn(
      "{} lacked this server's last writes, and has them again. In case another program undid "
      "them, and not the crash, {} holds the bytes that were there, at their offsets",
      name, path.string());
  return {};
}

Result<> Reapplier::save_logged(Edits edits, const std::vector<Part>& parts) {
  if (parts.empty()) {
    if (const Sizes sizes = sizes_in(edits); sizes.cut < Stamp::of(status_).size) {
      spdlog::warn(
          "another program has changed {} since this server crashed, so it is not cut to "
          "{} bytes again",
          file_.real_path().value_or("a file"), sizes.cut);
    }
    return {};
  }
  const Path path = superseded_ / std::to_string(edits.front().number);
  TRY(save(path, [&](int copy) -> Result<> {
    for (const Part& part : parts) TRY(write_at(copy, part.offset, part.bytes));
    return {};
  }));
  spdlog::warn(
      "another program has changed {} since this server crashed, and that stays. In case the crash "
      "took the server's last writes from it, {} holds those that it lacks, at their offsets",
      file_.real_path().value_or("a file"), path.string());
  return {};
}

Result<> Reapplier::save(const Path& path, const std::function<Result<>(int)>& fill) {
  TRY(make_folders(superseded_));
  const Fd copy = TRY(open_file(path, O_WRONLY | O_CREAT));
  TRY(fill(copy.get()));
  TRY(sync_descriptor(copy.get()));
  return sync_folder(superseded_);
}

}  // namespace perdure::servers::storage
