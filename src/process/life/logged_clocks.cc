#include "process/life/logged_clocks.h"

#include "io/loop_lock.h"

namespace perdure::process {
namespace {

/// Readings come from the program's own memory, and may be anything.
template <typename Operation>
std::int64_t wrapping(std::uint64_t one, std::uint64_t other) {
  return static_cast<std::int64_t>(Operation{}(one, other));
}

using Repeats = google::protobuf::RepeatedField<std::uint32_t>;

void save_repeats(std::span<const stub::Note> notes, Repeats& repeats) {
  repeats.Clear();
  while (!notes.empty() && notes.back().repeats == 0) notes = notes.first(notes.size() - 1);
  for (const stub::Note& note : notes) repeats.Add(note.repeats);
}

std::uint32_t repeats_at(const Repeats& repeats, int index) {
  return index < repeats.size() ? repeats[index] : 0;
}

/// A run may have stopped in the middle of a note.
void drop_given(std::vector<stub::Note>& owed, std::span<const stub::Note> given) {
  std::uint64_t count = 0;
  for (const stub::Note& note : given) count += 1ULL + note.repeats;
  auto next = owed.begin();
  for (; next != owed.end() && count > next->repeats; ++next) count -= 1ULL + next->repeats;
  if (next != owed.end()) {
    next->value = wrapping<std::plus<>>(next->value, count);
    next->repeats -= count;
  }
  owed.erase(owed.begin(), next);
}

}  // namespace

void LoggedClocks::restore(const Image& image) {
  if (image.has_wake_at_ns()) alarm_ = Duration(image.wake_at_ns());
  for (int i = 0; i < image.readings_size(); ++i)
    owed_.push_back({image.readings(i), repeats_at(image.repeats(), i)});
  lent_at_step_ = image.position().step();
  cpu_offset_ = Duration(image.position().cpu_ns());
}

void LoggedClocks::save(Image& image) const {
  image.mutable_position()->set_cpu_ns(cpu_time_now().count());
  if (alarm_) image.set_wake_at_ns(alarm_->count());
  for (const stub::Note& note : owed_) image.add_readings(note.value);
  save_repeats(owed_, *image.mutable_repeats());
}

void LoggedClocks::on_live() { cpu_offset_ = cpu_time_now() - host_cpu_time_(); }

outside::Clocks LoggedClocks::read_clocks() {
  const io::OnLoop lock;
  tape_.observe(Entry::kClocks, 0, [](Entry& entry) { entry.mutable_clocks(); });
  return last_clocks();
}

Duration LoggedClocks::cpu_time_now() const {
  return std::max(cpu_offset_ + host_cpu_time_(), Duration(tape_.position().cpu_ns()));
}

Duration LoggedClocks::read_cpu_time() {
  const io::OnLoop lock;
  tape_.observe(Entry::kCpuNs, 0, [&](Entry& entry) { entry.set_cpu_ns(cpu_time_now().count()); });
  return Duration(tape_.position().cpu_ns());
}

outside::Clocks LoggedClocks::last_clocks() const {
  const io::OnLoop lock;
  const Position& position = tape_.position();
  return {.running = Duration(position.running_ns()),
          .boot = Duration(position.running_ns()) + tape_.boot_lead(),
          .wall = Duration(position.wall_ns()) - tape_.wall_lag(),
          .hidden = tape_.wall_lag()};
}

outside::Resumes LoggedClocks::resumes() const {
  const io::OnLoop lock;
  return {tape_.position().resumes(), Duration(tape_.position().away_ns())};
}

void LoggedClocks::wake_at(std::optional<Duration> deadline) {
  const io::OnLoop lock;
  alarm_ = deadline;
}

void LoggedClocks::on_alarm() {
  if (alarm_ <= last_clocks().running) alarm_.reset();
}

// A replay gives all of a step's readings in one run, so each step has only one loan of fresh ones.
outside::LoanTerms LoggedClocks::lend() {
  const Position& position = tape_.position();
  const bool is_first_run = std::exchange(lent_at_step_, position.step()) != position.step();
  if (!owed_.empty()) return {.replay = owed_};
  if ((!is_first_run && tape_.is_logged()) || !tape_.is_live()) return {};
  const Duration offset = tape_.running_offset();
  return {.offsets = {{.running = offset,
                       .boot = offset + tape_.boot_lead(),
                       .wall = -tape_.wall_lag()}},
          .doze_until = tape_.running_now() + unlogged_sleep_max};
}

const Entry* LoggedClocks::take_readings(std::span<const stub::Note> readings, bool has_cpu_time,
                                         std::string_view output) {
  if (!owed_.empty() || !tape_.is_live()) {
    drop_given(owed_, readings);
    return nullptr;
  }
  // The run may have taken steps since its loan.
  lent_at_step_ = tape_.position().step();
  Entry& entry = reused_entry(Entry::kReadings);
  Entry::Readings& fresh = *entry.mutable_readings();
  fresh.clear_steps();
  for (std::int64_t last = 0; const stub::Note& note : readings)
    fresh.add_steps(wrapping<std::minus<>>(note.value, std::exchange(last, note.value)));
  save_repeats(readings, *fresh.mutable_repeats());
  fresh.set_cpu_ns(has_cpu_time ? cpu_time_now().count() : 0);
  fresh.mutable_output()->assign(output);
  return &tape_.record(entry);
}

void LoggedClocks::on_readings(const Entry::Readings& logged) {
  std::int64_t value = 0;
  for (int i = 0; i < logged.steps_size(); ++i) {
    value = wrapping<std::plus<>>(value, logged.steps(i));
    owed_.push_back({value, repeats_at(logged.repeats(), i)});
  }
}

}  // namespace perdure::process
