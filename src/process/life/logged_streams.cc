#include "process/life/logged_streams.h"

#include <algorithm>

#include "base/hash.h"
#include "io/loop_lock.h"
#include "outside/quirks.h"
#include "process/history/leftovers.h"
#include "process/history/output_frames.h"
#include "process/history/retention.h"
#include "process/life/emulation.h"

namespace perdure::process {
namespace {

constexpr std::ptrdiff_t streams_max = 256;
constexpr std::size_t name_bytes_max = 255;

/// A journal's name must serve as a file's, inside a process and for `perdure journal --into`.
bool is_journal_name(std::string_view name) {
  return !name.empty() && name.size() <= name_bytes_max && name != "." && name != ".." &&
         !name.contains('/') && !name.contains('\0');
}

}  // namespace

void LoggedStreams::restore(const Image& image) {
  emulation_ = emulation_of(image, history_);
  streams_.erase(upgrade_leftovers);
  output_bytes_ = image.output_bytes();
  error_bytes_ = image.error_bytes();
  if (image.has_disk_bytes_max()) disk_bytes_max_ = image.disk_bytes_max();
}

void LoggedStreams::save(Image& image, Checkpoint& checkpoint) {
  emulation_ = {};
  image.set_output_bytes(output_bytes_);
  image.set_error_bytes(error_bytes_);
  image.set_disk_bytes_max(disk_bytes_max_);
  // The tails may hold all that was written since the last checkpoint.
  const io::OffLoop off_loop;
  streams_.save(*checkpoint.mutable_streams());
}

Result<std::uint64_t> LoggedStreams::append(std::string_view stream, std::string_view bytes) {
  const io::OnLoop lock;
  return add(stream, bytes, {});
}

Result<std::uint64_t> LoggedStreams::append_more(std::string_view stream, std::string_view bytes) {
  const io::OnLoop lock;
  return add(stream, bytes, {.continues = true});
}

Result<> LoggedStreams::append_unfinished(std::string_view stream, std::string_view bytes,
                                          bool is_first) {
  const io::OnLoop lock;
  TRY(add(stream, bytes, {.continues = !is_first, .is_unfinished = true}));
  return {};
}

Result<std::uint64_t> LoggedStreams::add(std::string_view stream, std::string_view bytes,
                                         Place place) {
  if (bytes.size() > outside::append_bytes_max) return fail(EMSGSIZE);
  const Stream* found = streams_.find(stream);
  const std::uint64_t unfinished = found == nullptr ? 0 : stored_end_of(*found) - end_of(*found);
  // To end a long write takes no room, and to drop one frees some.
  const std::uint64_t freed = place.continues ? 0 : unfinished;
  // The limit on memory bounds the leftovers.
  const bool is_charged = stream != outside::leftovers || emulation_.has(quirk::charged_leftovers);
  if (is_charged && (unfinished == 0 || bytes.size() > freed))
    TRY(make_room_for(bytes.size() - freed));
  const bool is_error = stream == outside::standard_error;
  if (is_error || stream == outside::standard_output) {
    write(output_stream, OutputFrame{is_error, bytes}.encode(), place);
    return (is_error ? error_bytes_ : output_bytes_) += bytes.size();
  }
  const bool is_journal = stream != outside::leftovers;
  if (is_journal && !is_journal_name(stream)) return fail(EINVAL);
  const std::optional<std::uint64_t> old_end = stream_end(stream);
  const auto counts = [](const auto& entry) { return !holds_leftovers(entry.first); };
  if (is_journal && !old_end && std::ranges::count_if(streams_.all(), counts) >= streams_max)
    return fail(ENOSPC);
  if (is_journal && !bytes.empty()) {
    upgrade_point_.on_change();
    takes_.on_change();
  }
  write(stream, bytes, place);
  return old_end.value_or(0) + unfinished - freed + bytes.size();
}

std::string_view LoggedStreams::acceptable_part_of(std::string_view output) const {
  // Only a program that forges its stub's notes could come past its limit.
  if (output.empty() || (!has_new_limit_ && !has_room_for(output.size()))) return {};
  std::string_view malformed = output;
  while (OutputFrame::take(malformed)) continue;
  return output.substr(0, output.size() - malformed.size());
}

void LoggedStreams::apply(const Entry& event) {
  if (event.has_expired()) return streams_.apply(event);
  if (event.has_disk_bytes_max()) {
    disk_bytes_max_ = event.disk_bytes_max();
    has_new_limit_ = true;
    return;
  }
  std::string_view frames = event.readings().output();
  if (frames.empty()) return;
  while (const auto frame = OutputFrame::take(frames)) {
    (frame->is_error ? error_bytes_ : output_bytes_) += frame->bytes.size();
  }
  streams_.apply(event);
  if (tape_.is_live()) recorder_.hurry_gently();
}

/// One program's endless output must not fill the disks that its neighbours' logs need.
bool LoggedStreams::has_room_for(std::size_t bytes) const {
  return disk_bytes_max_ == 0 || streams_.charged_bytes() + bytes <= disk_bytes_max_;
}

std::vector<Entry> LoggedStreams::due_expiries() const {
  return expiries(streams_, history_.retention_in_force(), tape_.retention_time());
}

std::uint64_t LoggedStreams::wanted_disk_bytes_max() const {
  const outside::Retention retention = history_.retention_in_force();
  const std::uint64_t first = history_.spec().disk_bytes_max();
  const std::uint64_t most = retention.has_disk_bytes_max() ? retention.disk_bytes_max() : first;
  const bool is_on_trial = history_.is_at(Upgrade::WATCHED) && upgrade_point_.is_on_trial();
  return most == first && is_on_trial ? disk_bytes_max_ : most;
}

std::vector<Entry> LoggedStreams::retention_events() const {
  std::vector<Entry> events = due_expiries();
  if (const std::uint64_t most = wanted_disk_bytes_max(); most != disk_bytes_max_)
    events.emplace_back().set_disk_bytes_max(most);
  return events;
}

// The limit is logged even if it is the same, to show a replay where the expiries end.
void LoggedStreams::take_up_retention() {
  for (;;) {
    tape_.catch_up();
    const std::vector<Entry> due = tape_.is_live() ? due_expiries() : std::vector<Entry>();
    if (due.empty() && !tape_.comes_next(Entry::kExpired)) break;
    const Entry* expiry = tape_.observe(
        Entry::kExpired, 0, [&](Entry& fresh) { *fresh.mutable_expired() = due[0].expired(); });
    if (expiry == nullptr) return;
    apply(*expiry);
  }
  const Entry* limit = tape_.observe(Entry::kDiskBytesMax, 0, [&](Entry& fresh) {
    fresh.set_disk_bytes_max(wanted_disk_bytes_max());
  });
  if (limit != nullptr && limit->disk_bytes_max() != disk_bytes_max_) apply(*limit);
}

Result<> LoggedStreams::make_room_for(std::size_t bytes) {
  if (!has_room_for(bytes) && !emulation_.has(quirk::retention_by_ticks)) take_up_retention();
  if (has_room_for(bytes)) return {};
  on_report_(
      fmt::format("its output and journals have reached their limit of {} MiB, so writes to "
                  "them fail. `perdure retain` can drop the oldest, or set a higher --disk",
                  disk_bytes_max_ >> 20));
  return fail(EDQUOT);
}

void LoggedStreams::write(std::string_view stream, std::string_view bytes, Place place) {
  const Entry* entry =
      tape_.observe(Entry::kAppend, hash64(bytes, hash64(stream)), [&](Entry& fresh) {
        fresh.mutable_append()->mutable_stream()->assign(stream);
        fresh.mutable_append()->mutable_bytes()->assign(bytes);
        fresh.mutable_append()->set_continues(place.continues);
        fresh.mutable_append()->set_is_unfinished(place.is_unfinished);
      });
  if (entry != nullptr) streams_.apply(*entry);
  has_unhurried_bytes_ = !tape_.is_logged();
  if (tape_.is_live() && tape_.is_logged()) recorder_.hurry_gently();
}

Result<> LoggedStreams::trim(std::string_view stream, std::uint64_t offset) {
  const io::OnLoop lock;
  if (!is_journal_name(stream) || !stream_end(stream)) return fail(ENOENT);
  upgrade_point_.on_change();
  const Entry* entry = tape_.observe(Entry::kTrim, hash64(stream, offset), [&](Entry& fresh) {
    fresh.mutable_trim()->mutable_stream()->assign(stream);
    fresh.mutable_trim()->set_offset(offset);
  });
  if (entry != nullptr) streams_.apply(*entry);
  return {};
}

std::optional<std::uint64_t> LoggedStreams::stream_end(std::string_view stream) const {
  const io::OnLoop lock;
  if (stream == outside::standard_output) return output_bytes_;
  if (stream == outside::standard_error) return error_bytes_;
  const Stream* found = streams_.find(stream);
  if (found == nullptr) return std::nullopt;
  return end_of(*found);
}

std::vector<std::string> LoggedStreams::journals() const {
  const io::OnLoop lock;
  std::vector<std::string> names;
  for (const auto& [name, stream] : streams_.all()) {
    if (outside::is_journal(name)) names.push_back(name);
  }
  return names;
}

}  // namespace perdure::process
