#include "process/life/logged_outside.h"

#include "base/random.h"
#include "outside/uploads.h"

namespace perdure::process {

LoggedOutside::LoggedOutside(Facilities& facilities, Uploads& uploads, const History& history,
                             Recorder& recorder, Events events)
    : facilities_(facilities),
      uploads_(uploads),
      history_(history),
      recorder_(recorder),
      events_(std::move(events)),
      tape_(facilities.loop, history, recorder,
            {.on_resumed = [this] { has_changed_ = true; }, .on_live = [this] { go_live(); }}),
      upgrade_point_(history.upgrade(), events_.on_first_change),
      clocks_(tape_, events_.host_cpu_time),
      streams_(history, tape_, recorder, takes_, upgrade_point_, events_.on_report),
      calls_(history, tape_, takes_, upgrade_point_) {}

void LoggedOutside::restore(const Image& image, PinnedFiles files) {
  files_ = std::move(files);
  if (image.has_memory_bytes_max()) memory_bytes_max_ = image.memory_bytes_max();
  tape_.restore(image.position());
  upgrade_point_.restore(image);
  clocks_.restore(image);
  streams_.restore(image);
  calls_.restore(image);
  takes_.restore(history_.checkpoint(), calls_.table());
}

void LoggedOutside::save(Image& image, CheckpointWriter::Draft& draft) {
  *image.mutable_position() = tape_.position();
  image.set_memory_bytes_max(memory_bytes_max_);
  upgrade_point_.save(image);
  clocks_.save(image);
  streams_.save(image, draft.checkpoint);
  calls_.save(image, draft.checkpoint);
  save_files(draft);
  *draft.checkpoint.mutable_parting() = parting();
  draft.checkpoint.set_messages_held(takes_.held());
  draft.checkpoint.set_takers_have_ended(takers_have_ended_ || has_unknown_takers_);
  draft.checkpoint.set_boot_lead_ns(tape_.boot_lead().count());
  draft.checkpoint.set_resumes(tape_.position().resumes());
}

void LoggedOutside::save_files(CheckpointWriter::Draft& draft) {
  std::set<FileId>& in_use = draft.snapshot.files;
  for (const auto& file : outside::uploaded_files(history_.spec())) {
    // A node of an older release starts a process without its stored input.
    if (files_.contains(file.id)) in_use.insert(file.id);
  }
  for (const Call& call : calls_.table().calls()) {
    if (call.answer.pinned) in_use.insert(*call.answer.pinned);
    if (call.pin) in_use.insert(call.pin->id);
  }
  std::erase_if(files_, [&](const auto& file) { return !in_use.contains(file.first); });
  for (const FileId id : in_use) *draft.checkpoint.add_files() = files_.at(id).pin->ref();
}

void LoggedOutside::go_live() {
  clocks_.on_live();
  calls_.go_live(std::make_unique<Dispatcher>(
      facilities_, uploads_,
      Dispatcher::View{history_, calls_.table(), calls_.servers(), streams_.all(), files_},
      recorder_, events_.dispatcher));
  events_.on_live();
}

void LoggedOutside::apply(const Entry& event) {
  switch (event.kind_case()) {
    case Entry::kAnswered:
    case Entry::kTimedOut:
      has_changed_ = true;
      return calls_.apply(event);
    case Entry::kReadings:
      clocks_.on_readings(event.readings());
      return streams_.apply(event);
    case Entry::kExpired:
    case Entry::kDiskBytesMax:
      return streams_.apply(event);
    case Entry::kMemoryBytesMax:
      memory_bytes_max_ = event.memory_bytes_max();
      return;
    case Entry::kAlarm:
      clocks_.on_alarm();
      [[fallthrough]];
    default:
      has_changed_ = true;
  }
}

bool LoggedOutside::is_fresh() {
  tape_.catch_up();
  return tape_.is_live();
}

std::uint64_t LoggedOutside::read_resident_bytes() {
  const std::uint64_t bytes = is_fresh() ? io::off_loop(std::cref(events_.resident_bytes)) : 0;
  const Entry* entry = tape_.observe(Entry::kResidentBytes, 0,
                                     [&](Entry& fresh) { fresh.set_resident_bytes(bytes); });
  return entry == nullptr ? 0 : entry->resident_bytes();
}

std::string LoggedOutside::read_random(std::size_t count) {
  const Entry* entry = tape_.observe(Entry::kRandom, count,
                                     [&](Entry& fresh) { fresh.set_random(random_bytes(count)); });
  return entry == nullptr ? std::string(count, '\0') : entry->random();
}

std::string LoggedOutside::observe(const std::function<std::string()>& look) {
  std::string found = is_fresh() ? io::off_loop(std::cref(look)) : "";
  const Entry* entry = tape_.observe(Entry::kObserved, 0,
                                     [&](Entry& fresh) { fresh.set_observed(std::move(found)); });
  return entry == nullptr ? std::string() : entry->observed();
}

bool LoggedOutside::read_lease_is_fresh(const std::string& server, std::uint64_t token) {
  const Entry* entry = tape_.observe(Entry::kObserved, token, [&](Entry& fresh) {
    fresh.set_observed(lock_keeper_.is_fresh(server, token) ? "y" : "");
  });
  return entry != nullptr && !entry->observed().empty();
}

image::PinnedFile LoggedOutside::pinned(FileId file) const {
  const Pin& pin = *files_.at(file).pin;
  Result<image::PinnedFile> opened = pin.content->open();
  if (opened) return std::move(*opened);
  events_.on_lost(opened.error().message);
  return {.size = pin.size};
}

outside::LoanTerms LoggedOutside::lend() {
  streams_.on_loan();
  outside::LoanTerms terms = clocks_.lend();
  if (has_change()) terms.doze_until.reset();
  if (terms.offsets) terms.next_call = calls_.table().foreseen_call();
  return terms;
}

void LoggedOutside::take_readings(std::span<std::int64_t> readings, bool has_cpu_time,
                                  std::string_view output) {
  const Entry* entry =
      clocks_.take_readings(readings, has_cpu_time, streams_.acceptable_part_of(output));
  if (entry != nullptr) streams_.apply(*entry);
}

bool LoggedOutside::is_take(CallId id) const {
  const Call* call = calls_.table().find(id);
  return call != nullptr && call->server != nullptr && call->is_take();
}

bool LoggedOutside::has_same_server(CallId id, HandleId handle) const {
  const Call* call = calls_.table().find(id);
  const auto found = calls_.table().handles().find(handle);
  return call != nullptr && found != calls_.table().handles().end() &&
         found->second.server == call->server;
}

// The program cannot tell whether it was held here, so nothing need be logged.
bool LoggedOutside::pass_upgrade_point(outside::Takers takers) {
  has_only_thread_ = takers == outside::Takers::only_thread;
  takers_have_ended_ = !has_only_thread_ && takers != outside::Takers::this_thread;
  upgrade_point_.on_arrival();
  // An ended thread may have handed its job to another, so only a wait for more work counts.
  if (takers == outside::Takers::ended_threads) upgrade_point_.on_proceed();
  return is_parallel() && history_.is_at(Upgrade::ASKED) &&
         upgrade_point_.is_reached(calls_.table(), false);
}

bool LoggedOutside::read_upgrade_wanted() {
  const Entry* entry = tape_.observe(Entry::kUpgradeWanted, 0, [&](Entry& fresh) {
    fresh.set_upgrade_wanted(history_.is_at(Upgrade::ASKED));
  });
  return entry != nullptr && entry->upgrade_wanted();
}

bool LoggedOutside::read_is_on_trial() {
  if (!history_.is_successor()) return false;
  const Entry* entry = tape_.observe(Entry::kObserved, 0, [&](Entry& fresh) {
    fresh.set_observed(upgrade_point_.is_on_trial() ? "y" : "");
  });
  return entry != nullptr && !entry->observed().empty();
}

}  // namespace perdure::process
