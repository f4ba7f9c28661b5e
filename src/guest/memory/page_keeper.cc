#include "guest/memory/page_keeper.h"

#include "guest/host/host_features.h"
#include "guest/memory/copy_round.h"
#include "guest/memory/host_pages.h"
#include "guest/memory/map_commands.h"
#include "guest/memory/memory.h"
#include "image/pager.h"
#include "image/pages.pb.h"

namespace perdure::guest {
namespace {

/// How many pages a pause on the loop may copy.
constexpr std::uint64_t pause_pages_max = 160;
/// A scan of more than this is itself too long for the loop.
constexpr std::size_t scanned_pages_max = 4096;
/// Holding the program for so few costs it less than their faults would after one more round.
constexpr std::uint64_t held_pages = 1024;
constexpr std::size_t free_rounds_max = 4;
constexpr std::uint64_t short_round_pages_max = 512;
/// Less memory than this is worth neither a trip to a worker nor a survey.
constexpr std::size_t small_pages = 256;
/// The stub frees so much well within the time that a flush allows.
constexpr std::uint64_t discarded_pages_max = 1 << 16;

bool tracks_writes() { return HostFeatures::get().tracks_writes; }

void append(image::Ranges& ranges, std::span<const Range> more) {
  ranges.insert(ranges.end(), more.begin(), more.end());
}

image::Ranges all_but(std::span<const Range> ranges) {
  image::Ranges rest{{0, page_floor(~0ULL)}};
  for (const Range& range : ranges) {
    const Address end = std::exchange(rest.back().end, range.start);
    if (rest.back().size() == 0) rest.pop_back();
    rest.push_back({range.end, end});
  }
  return rest;
}

}  // namespace

HostPages PageKeeper::access() const { return {host_, map_, absent_.get()}; }

Result<> PageKeeper::before_read(Range bytes) { return access().reach(bytes); }

// A write pins its page and then copies. A scan in between would protect the page too soon.
Result<> PageKeeper::before_write(Range bytes) {
  if (round_ || has_all_dirty_) owed_.push_back({page_floor(bytes.start), page_ceil(bytes.end)});
  return access().reach(bytes);
}

void PageKeeper::before_move(Range range) { std::ignore = fetch(range); }

Result<> PageKeeper::fetch(Range range) {
  if (!absent_) return {};
  const Result<> fetched = absent_->fetch(range);
  return fetched ? fetched : host_.lose(fetched.error());
}

void PageKeeper::forget(Range range) {
  has_all_dirty_ = false;
  saved_.reset();
  hashes_.forget(range);
  if (absent_) absent_->forget(range);
  if (round_) return forgotten_.push_back(range);
  store_.forget(range);
}

void PageKeeper::on_growth(Range growth) {
  if (absent_) absent_->on_growth(growth);
}

std::optional<PageKeeper::Chore> PageKeeper::prepare(Instant now, bool is_computing) {
  if (!tracks_writes()) {
    store_.set_effort(is_frugal_ ? image::Effort::frugal : image::Effort::usual);
    return std::nullopt;
  }
  prepared_at_ = now;
  if (!is_computing) open_.close();
  Result<std::optional<Chore>> chore = next_chore(now);
  if (chore) return std::move(*chore);
  host_.lose(chore.error());
  return std::nullopt;
}

Result<std::optional<PageKeeper::Chore>> PageKeeper::next_chore(Instant now) {
  TRY(end_round());
  // A page that is stored again is read, which a survey would take for the program's use.
  store_.set_effort(is_frugal_              ? image::Effort::frugal
                    : survey_.is_watching() ? image::Effort::usual
                                            : image::Effort::thorough);
  if (has_all_dirty_ || has_held_) return std::nullopt;
  const std::size_t rounds = round_counts_.size();
  const bool is_small = store_.size() < small_pages && !store_.is_untidy() && !survey_.should_end();
  const bool scans_quickly = store_.size() <= scanned_pages_max && open_.ranges().empty();
  if ((rounds == 0 ? is_small : scans_quickly) && TRY(scan(pause_pages_max))) {
    return std::nullopt;
  }
  if (rounds == 0) return TRY(begin_round(now, false));

  const std::uint64_t last = round_counts_.back();
  const bool is_gaining = rounds == 1 || last < round_counts_[rounds - 2] / 2;
  const bool goes_on = is_gaining && last > held_pages && rounds < free_rounds_max &&
                       image::count_pages(open_.ranges()) < last / 2;
  return TRY(begin_round(now, !goes_on));
}

bool PageKeeper::should_begin_survey(Instant now) const {
  // Pages that the pager brings in look used.
  return !absent_ && store_.size() >= small_pages && survey_.should_begin(now);
}

Result<PageKeeper::Chore> PageKeeper::begin_round(Instant now, bool holds_program) {
  TRY(host_.flush());
  saved_.reset();
  const bool is_first = round_counts_.empty();
  const bool begins_survey = is_first && should_begin_survey(now);
  Pagemap pagemap = TRY(Pagemap::open(host_.pid()));
  round_ = std::make_shared<CopyRound>(
      CopyRound{.pid = host_.pid(),
                .pagemap = std::move(pagemap),
                .store = std::exchange(store_, {}),
                .absent = absent_,
                .anonymous = anonymous_ranges(map_),
                .files = file_ranges(map_),
                .left_open = holds_program ? open_.for_last_scan() : open_.ranges(),
                .pages_max = is_large_ ? 0 : short_round_pages_max,
                .tidies = is_first && !is_asleep_,
                .ends_survey = is_first && survey_.should_end(),
                .begins_survey = begins_survey,
                .dirty = take_owed()});
  has_all_dirty_ = true;
  has_held_ = holds_program;
  return Chore{[round = round_] { round->run(); }, holds_program, !is_large_};
}

Result<> PageKeeper::end_round() {
  const std::shared_ptr<CopyRound> round = std::exchange(round_, nullptr);
  if (!round) return {};
  if (round->failure) return host_.lose(*round->failure);
  store_ = std::move(round->store);
  const image::Ranges forgotten = image::unite(std::exchange(forgotten_, {}));
  for (const Range& range : forgotten) store_.forget(range);
  if (round->has_given_up) {
    append(owed_, round->dirty);
    is_large_ = true;
    has_all_dirty_ = has_held_ = false;
    return {};
  }
  // The scan may have seen, and protected, what was written there afterwards.
  append(owed_, image::intersect(forgotten, round->dirty));
  append(owed_, round->missed);

  round_counts_.push_back(image::count_pages(round->dirty));
  write_faults_ +=
      round_counts_.back() - image::count_pages(image::intersect(round->dirty, open_.ranges()));
  if (round_counts_.size() == 1) open_.on_checkpoint(round->dirty);
  if (round->ends_survey) survey_.on_ended();
  if (round->begins_survey) survey_.on_begun(*prepared_at_, store_);
  return {};
}

Result<WrittenPages> PageKeeper::take_written(std::uint64_t pages_max) {
  if (!tracks_writes()) {
    HostPages pages = access();
    const image::Ranges own = TRY(list_own());
    image::Ranges changed = TRY(hashes_.take_changed(own, pages));
    return WrittenPages{.dirty = std::move(changed)};
  }
  TRY(host_.flush());
  return TRY(Pagemap::open(host_.pid())).take_written(anonymous_ranges(map_), {}, pages_max);
}

Result<bool> PageKeeper::scan(std::uint64_t pages_max) {
  const WrittenPages written = TRY(take_written(pages_max));
  for (const Range& range : written.zeroed) store_.forget(range);
  append(owed_, written.dirty);
  return has_all_dirty_ = written.is_whole;
}

image::Ranges PageKeeper::private_ranges() const {
  image::Ranges ranges = anonymous_ranges(map_);
  append(ranges, file_ranges(map_));
  return image::unite(std::move(ranges));
}

/// Some may have been unmapped since.
image::Ranges PageKeeper::take_owed() {
  return image::intersect(image::unite(std::exchange(owed_, {})), private_ranges());
}

Result<> PageKeeper::save(image::SavedPages& saved, image::Snapshot& snapshot) {
  TRY(end_round());
  HostPages pages = access();
  const Result<bool> scanned = has_all_dirty_ ? true : scan(0);
  TRY(pages.probe());
  TRY(scanned);

  for (const Range& range : store_.give_up(snapshot.lost)) {
    // Only another replica can supply a page that has yet to be brought in.
    if (!absent_ || absent_->is_complete() || absent_->is_present(range)) owed_.push_back(range);
  }
  const image::Ranges dirty = take_owed();
  const std::uint64_t count = image::count_pages(dirty);
  std::size_t moves_max = image::PageStore::moves_for(count);
  if (prepared_at_) moves_max = pause_pages_max - std::min(count, pause_pages_max - 1);
  if (!round_counts_.empty() || is_asleep_) moves_max = 0;
  TRY(store_.copy(dirty, moves_max, pages));
  store_.hand_over(saved, snapshot);
  saved.set_is_surveyed(survey_.has_ended());
  remember(saved);
  snapshot.write_faults += std::exchange(write_faults_, 0);

  if (absent_ && absent_->is_complete()) TRY(end_paging());
  if (prepared_at_) survey_.advance(*prepared_at_, store_, anonymous_ranges(map_), host_);
  prepared_at_.reset();
  round_counts_.clear();
  has_held_ = has_all_dirty_ = is_large_ = false;
  return {};
}

/// Every page is clean, so protecting them all again loses nothing.
Result<> PageKeeper::end_paging() {
  TRY(host_.flush());
  if (TRY(absent_->stop_guarding(anonymous_ranges(map_)))) {
    paging_ = {};
    absent_.reset();
    TRY(host_.lazy_mappings().share_faults_with(nullptr));
  }
  TRY(take_written());
  return {};
}

bool PageKeeper::holds_any(Range range) const { return store_.index().first_in(range).has_value(); }

Result<> PageKeeper::restore(const image::SavedPages& saved, image::Source& source) {
  TRY(host_.flush());
  if (saved.is_surveyed()) survey_.on_restored();
  image::Pager* pager = pager_of(source);
  is_asleep_ = source.leaves_asleep();
  std::set<const image::SavedBlob*> left_out;
  for (const image::SavedBlob& blob : saved.blobs()) {
    const std::optional<BlobId> id = BlobId::parse(blob.id());
    const bool can_wait = is_asleep_ ? !blob.covers_files() : !blob.is_first();
    if (pager != nullptr && id && can_wait && !pager->source().has_failed_on(*id)) {
      left_out.insert(&blob);
    }
  }
  const std::vector<image::Patch> patches = TRY(store_.restore_patches(saved, source));
  if (!left_out.empty()) TRY(begin_paging(left_out, {}, patches, *pager));

  HostPages pages = access();
  TRY(store_.restore(saved, source, pages, patches,
                     [&](const image::SavedBlob& blob) { return left_out.contains(&blob); }));
  // What was just written is in the image already.
  TRY(take_written());
  remember(saved);
  return pages.probe();
}

image::Pager* PageKeeper::pager_of(image::Source& source) const {
  // A guard can cut a region in three, and the host's limit leaves room for twice `regions_max`.
  const bool has_room_for_guards = map_.regions().size() <= regions_max / 2;
  return tracks_writes() && has_room_for_guards ? source.pager() : nullptr;
}

Result<> PageKeeper::begin_paging(const std::set<const image::SavedBlob*>& blobs,
                                  const image::Ranges& kept, std::vector<image::Patch> patches,
                                  image::Pager& pager) {
  const auto absent = std::make_shared<image::AbsentPages>(
      host_.pid(), TRY(host_.borrow(stub::tracker_fd)), pager.source());
  absent->set_on_demand(is_asleep_);
  for (const image::SavedBlob* blob : blobs) absent->leave_out(*blob);
  for (const Range& range : kept) absent->forget(range);
  absent->set_patches(std::move(patches));

  const auto take_over = [&]() -> Result<> {
    const image::Ranges guarded = absent_ ? absent_->retire() : image::Ranges{};
    paging_ = {};
    absent_ = absent;
    pager_ = &pager;
    TRY(absent_->guard(anonymous_ranges(map_), guarded));
    TRY(host_.lazy_mappings().share_faults_with(absent_));
    paging_ = TRY(pager.serve(absent_));
    return {};
  };
  const Result<> taken = take_over();
  if (!taken) std::ignore = host_.lose(taken.error());
  return taken;
}

void PageKeeper::remember(const image::SavedPages& saved) {
  const bool is_large = store_.size() * page_bytes >= sleeping_bytes_min;
  saved_ = is_large ? std::make_shared<const image::SavedPages>(saved) : nullptr;
}

bool PageKeeper::needs_save_before_sleep() const {
  return saved_ ? !open_.ranges().empty()
                : round_ || store_.size() * page_bytes >= sleeping_bytes_min;
}

// A clean page that is in no blob holds zeros, and goes too.
Result<> PageKeeper::sleep(image::Source& source) {
  image::Pager* pager = pager_of(source);
  if (!saved_ || pager == nullptr) return {};
  std::vector<image::Patch> patches = TRY(image::PageStore().restore_patches(*saved_, source));
  const Result<bool> scanned = scan(0);
  has_all_dirty_ = false;
  TRY(access().probe());
  if (!scanned) return host_.lose(scanned.error());

  owed_ = image::unite(std::move(owed_));
  const image::Ranges clean = image::intersect(anonymous_ranges(map_), all_but(owed_));
  std::set<const image::SavedBlob*> blobs;
  for (const image::SavedBlob& blob : saved_->blobs()) blobs.insert(&blob);
  is_asleep_ = true;
  TRY(begin_paging(blobs, all_but(clean), std::move(patches), *pager));

  std::uint64_t pages = 0;
  for (Range rest : clean) {
    while (rest.size() > 0) {
      const Address first = store_.index().first_in(rest).value_or(rest.end);
      const Range part{rest.start, std::min(rest.end, first + discarded_pages_max * page_bytes)};
      queue_change(host_, stub::Command::Kind::discard, part);
      rest.start = part.end;
      pages += (part.end - first) / page_bytes;
      if (pages < discarded_pages_max) continue;
      pages = 0;
      TRY(host_.flush());
    }
  }
  return host_.flush();
}

void PageKeeper::refill() {
  if (!absent_ || !absent_->is_on_demand()) return;
  absent_->set_on_demand(false);
  pager_->reconsider();
}

std::uint64_t PageKeeper::absent_bytes() const { return absent_ ? absent_->absent_bytes() : 0; }

Result<image::Ranges> PageKeeper::list_own() {
  TRY(fetch(user_range));
  TRY(host_.flush());
  const Pagemap pagemap = TRY(Pagemap::open(host_.pid()));
  const Result<image::Ranges> own =
      tracks_writes() ? pagemap.list_own() : pagemap.list_own_among(private_ranges(), host_.pid());
  TRY(access().probe());
  return own ? own : host_.lose(own.error());
}

}  // namespace perdure::guest
