#include "process/checkpoint/checkpointer.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "guest/memory/page_keeper.h"
#include "io/loop_lock.h"
#include "process/history/file_chunks.h"
#include "process/history/leftovers.h"
#include "process/life/emulation.h"

namespace perdure::process {
namespace {

/// Each address space bounds its own, but a program may keep making new ones.
constexpr int copy_rounds_max = 7;
constexpr Duration write_fault_time = 1us;
/// A put in the background may wait for a tenth of this.
constexpr Duration unhurried_interval_min = 1s;
/// Between requested checkpoints, while bulk crowds the disk.
constexpr int rest_per_flight = 3;
constexpr Duration rest_max = 1s;
/// So many take a few milliseconds to copy and compress.
constexpr std::size_t express_bytes_max = 2 << 20;
/// No larger one is taken early for the sake of the RedoBudget.
constexpr std::size_t cheap_bytes_max = 2 << 20;
/// One of those that takes longer to store shows that some disk or link has nothing to spare. It
/// waits up to 200 ms for company.
constexpr Duration cheap_flight_max = 500ms;
constexpr Duration slow_min = 2s;
/// After the one that drops its shortcuts. The first may move only what fits in a pause.
constexpr int tidyings_after_shortcuts = 2;

}  // namespace

void Checkpointer::start() {
  const Instant now = facilities_.loop.now();
  schedule_.emplace(interval(), now, facilities_.loop.random());
  if (history_.checkpoint().count() == 0) return;
  schedule_->start_quietly(now);
  // No log shows how many lives it has lost, and if all are short it would never get on.
  if (outside_.is_parallel()) schedule_->hurry(now);
}

void Checkpointer::follow_rush() {
  const Instant now = facilities_.loop.now();
  ReplayBarrier& replays = facilities_.replays;
  if (!schedule_->may_stay_quiet(now) || !replays.is_in_a_rush()) return;
  for (const Call& call : outside_.calls().table().unanswered()) {
    if (!call.is_to_server() || call.may_wait()) continue;
    if (std::exchange(oldest_call_, call.id) == call.id) replays.on_slow_first_call();
    break;
  }
  schedule_->stay_quiet_until(replays.rush_lasts_until());
}

void Checkpointer::keep_earlier_times() {
  if (!has_run_since_last_) return;
  const Duration age = facilities_.loop.wall_time() - Duration(history_.checkpoint().wall_ns());
  // Those that are overdue do not all come at once.
  const Duration soon(facilities_.loop.random() % (interval() / 5 + 1ns).count());
  changed_at_ = facilities_.loop.now() - std::clamp(age, Duration{}, interval() - soon);
  schedule_->count_from(*changed_at_);
}

void Checkpointer::postpone(Duration time) {
  postponement_ = facilities_.loop.after(time, [this] {
    postponement_ = {};
    queue_if_wanted();
  });
  if (is_writing() || copy_rounds_ > 0) return;
  turn_.reset();
  place_.move_to(stage());
}

void Checkpointer::abandon() {
  is_abandoned_ = true;
  writer_.reset();
  turn_.reset();
  wanted_.reset();
  timer_ = {};
  rest_ = {};
  lifetime_.renew();
  place_.move_to(std::nullopt);
}

std::optional<CheckpointStages::Stage> Checkpointer::stage() const {
  using enum CheckpointStages::Stage;
  if (is_abandoned_) return std::nullopt;
  if (writer_) return writer_->is_packing() ? compression : replicas;
  if (is_copying_) return copy;
  if (is_due()) return program;
  return turn_ || is_requested_ ? std::optional(turn) : std::nullopt;
}

void Checkpointer::on_change() {
  place_.move_to(stage());
  events_.on_change();
}

io::Worker& Checkpointer::packer_for(std::size_t bytes) const {
  const bool is_small = bytes <= express_bytes_max && history_.checkpoint().count() > 0;
  return is_small ? *facilities_.express : facilities_.packer;
}

void Checkpointer::want(store::Urgency urgency) {
  if (wanted_ != store::Urgency::urgent) wanted_ = urgency;
  queue_if_wanted();
}

void Checkpointer::queue_if_wanted() {
  if (!wanted_ || is_requested_ || turn_ || is_writing() || postponement_) return;
  const Instant since = changed_at_.value_or(facilities_.loop.now());
  turn_.emplace(
      facilities_.checkpoints,
      CheckpointQueue::Request{.shard = history_.log().shard(),
                               .deadline = std::max(since, schedule_->quiet_until()) + interval(),
                               .is_first = history_.checkpoint().count() == 0,
                               .bytes = last_bytes_,
                               .on_turn = lifetime_.guard([this] { on_change(); })});
  place_.move_to(stage());
}

void Checkpointer::request() {
  is_requested_ = true;
  on_change();
}

void Checkpointer::request(Task done) {
  awaiting_.push_back(std::move(done));
  request();
}

void Checkpointer::request_sound(Task done) {
  if (history_.log().has_other_replicas()) return request(std::move(done));
  request(
      lifetime_.guard([this, done = std::move(done)]() mutable { read_back(std::move(done)); }));
}

void Checkpointer::read_back(Task done) {
  std::vector<BlobId> kept;
  for (const std::string& name : history_.checkpoint().blobs()) {
    kept.push_back(stored_id<BlobId>(name));
  }
  std::erase_if(kept, [&](BlobId id) { return facilities_.store.lacks(id); });
  facilities_.restorer.compute(
      [&store = facilities_.store, kept]() mutable {
        std::erase_if(kept, [&](BlobId id) { return store.read_blob(id).has_value(); });
        return std::set(kept.begin(), kept.end());
      },
      lifetime_.guard([this, done = std::move(done)](const std::set<BlobId>& unread) mutable {
        const auto is_unread = [&](const std::string& name) {
          return unread.contains(stored_id<BlobId>(name));
        };
        // The store gives a blob up only once its scrub has failed on it too.
        if (std::ranges::any_of(history_.checkpoint().blobs(), is_unread)) {
          return request_sound(std::move(done));
        }
        if (find_lost_blobs().empty()) return done();
        request(std::move(done));
      }));
}

void Checkpointer::tick(const kernel::Kernel& kernel) {
  const bool is_busy =
      std::exchange(has_run_since_tick_, kernel.state() == kernel::Kernel::State::executing);
  if (!is_busy || history_.spec().keeps_checkpoint_interval()) return;
  const Duration cpu_time = kernel.host_cpu_time();
  bursts_.look(facilities_.loop.now(), cpu_time);
  if (schedule_->has_too_much_to_redo(cpu_time)) want(store::Urgency::urgent);
  if (redo_.wants_checkpoint(facilities_.loop.now(), cpu_time) && last_bytes_ <= cheap_bytes_max &&
      !facilities_.checkpoints.is_congested()) {
    is_over_budget_ = true;
    want(store::Urgency::background);
  }
}

void Checkpointer::give_back_space_if_tight() {
  if (!history_.log().room().reported().is_tight || is_pending()) return;
  if (tidyings_owed_ > 0 || !history_.checkpoint().shortcuts().empty())
    want(store::Urgency::background);
}

// A process that has not run since its last checkpoint has no timer, and costs nothing.
void Checkpointer::arm() {
  const bool has_changed = has_run_since_last_ || recorder_.bytes_since_cut() > 0;
  if (Schedule::has_too_much_to_replay(recorder_.bytes_since_cut())) want(store::Urgency::urgent);
  if (timer_ || !has_changed) return;
  if (!changed_at_) changed_at_ = facilities_.loop.now();
  wait_until_due();
}

void Checkpointer::wait_until_due() {
  timer_ = facilities_.loop.after(schedule_->due() - facilities_.loop.now(), [this] {
    if (facilities_.loop.now() < schedule_->due()) return wait_until_due();
    const bool can_wait = interval() >= unhurried_interval_min;
    want(can_wait ? store::Urgency::background : store::Urgency::urgent);
  });
}

bool Checkpointer::is_due() const {
  return has_turn() || (!is_writing() && ((is_requested_ && !rest_) || recorder_.needs_cut()));
}

// The loop runs on during each OffLoop, and may abandon the life meanwhile.
void Checkpointer::take(kernel::Kernel& kernel) {
  const Instant start = held_since_.value_or(facilities_.loop.now());
  const Duration cpu_time = kernel.host_cpu_time();
  const bool is_copying = start_copying(kernel, schedule_->is_computing(cpu_time));
  pause_ = std::max(pause_, facilities_.loop.now() - start);
  if (is_copying || is_abandoned()) return;

  CheckpointWriter::Draft draft{.standing = history_.standing()};
  draft.snapshot.lost = find_lost_blobs();
  draft.snapshot.allows_shortcuts =
      history_.log().has_other_replicas() && !history_.log().room().reported().is_tight;
  tidyings_owed_ = history_.checkpoint().shortcuts().empty() ? std::max(tidyings_owed_ - 1, 0)
                                                             : tidyings_after_shortcuts;
  auto saved = [&] {
    const io::OffLoop off_loop;
    return kernel.save(draft.snapshot);
  }();
  if (is_abandoned()) return;
  if (!saved) return events_.on_failure(saved.error().message);
  // Protobuf gives nothing for a message that is too large.
  if (saved->empty() || saved->size() > saved_kernel_bytes_max) {
    return events_.on_failure("its pipes, sockets and open files hold more than 2,000 MiB");
  }
  Image image;
  image.set_kernel(std::move(*saved));
  draft.checkpoint.set_has_dropped_bytes(history_.checkpoint().has_dropped_bytes() ||
                                         kernel.has_dropped_bytes());
  draft.checkpoint.set_has_cut_stream(kernel.has_cut_stream());
  draft.checkpoint.set_has_private_files(kernel.has_private_files());
  const bool is_at_upgrade_point = outside_.upgrade_point().is_held();
  save_outside(std::move(image), draft);
  if (is_at_upgrade_point && !is_abandoned()) {
    const io::OffLoop off_loop;
    if (const std::uint64_t size = kernel.weigh_leftovers(); size > 0) {
      std::string archive;
      archive.reserve(size);
      kernel.pack_leftovers(archive, UINT64_MAX);
      put_leftovers(*draft.checkpoint.mutable_streams(), upgrade_leftovers, std::move(archive));
    }
  }
  pause_ = std::max(pause_, facilities_.loop.now() - start);
  const Duration faults = write_fault_time * static_cast<std::int64_t>(draft.snapshot.write_faults);
  const std::optional<Instant> burst = bursts_.on_checkpoint(start, cpu_time);
  if (burst && start >= schedule_->due()) schedule_->count_from(*burst);
  if (std::exchange(is_over_budget_, false)) schedule_->count_from(start);
  redo_.on_checkpoint(start, cpu_time);
  schedule_->on_checkpoint(start, pause_, cpu_time, faults);
  write(std::move(draft));
}

bool Checkpointer::is_abandoned() const { return is_abandoned_ || io::is_job_cancelled(); }

bool Checkpointer::start_copying(kernel::Kernel& kernel, bool is_computing) {
  if (held_since_ || copy_rounds_ == copy_rounds_max) return false;
  const Instant now = facilities_.loop.now();
  // Frugality spends space to save writes. Waits for room look like congestion, and the dead pages
  // would then take the headroom that the next checkpoint needs.
  const bool is_frugal =
      (facilities_.checkpoints.must_be_frugal() || facilities_.replays.is_in_a_rush()) &&
      !history_.log().room().reported().is_tight;
  std::vector<Task> chores;
  bool holds_program = false;
  bool is_short = true;
  {
    const io::OffLoop off_loop;
    for (guest::PageKeeper* keeper : kernel.page_keepers()) {
      keeper->be_frugal(is_frugal);
      std::optional<guest::PageKeeper::Chore> chore = keeper->prepare(now, is_computing);
      if (!chore) continue;
      chores.push_back(std::move(chore->work));
      holds_program = holds_program || chore->holds_program;
      is_short = is_short && chore->is_short;
    }
  }
  if (holds_program) held_since_ = now;
  if (chores.empty() || is_abandoned()) return false;

  ++copy_rounds_;
  is_copying_ = true;
  place_.move_to(stage());
  (is_short ? *facilities_.express : facilities_.restorer)
      .run(
          [chores = std::move(chores)]() mutable {
            for (Task& chore : chores) chore();
            chores.clear();
          },
          lifetime_.guard([this] {
            is_copying_ = false;
            on_change();
          }));
  return true;
}

void Checkpointer::take(const Standing& ending) {
  CheckpointWriter::Draft draft{.standing = history_.standing()};
  Image image;
  *image.mutable_ending() = ending;
  save_outside(std::move(image), draft);
  schedule_->on_checkpoint(facilities_.loop.now(), {}, {});
  write(std::move(draft));
}

void Checkpointer::take_last(const Standing& ending) {
  CheckpointWriter::Draft draft{.standing = ending};
  Image unused;
  outside_.save(unused, draft);
  tell_commands(unused, draft.checkpoint);
  draft.checkpoint.clear_files();
  if (history_.launch().is_unacknowledged()) {
    draft.checkpoint.set_loaded_code(outside_.loaded_code().SerializeAsString());
  }
  write(std::move(draft));
}

std::set<BlobId> Checkpointer::find_lost_blobs() const {
  std::set<BlobId> lost;
  for (const std::string& name : history_.checkpoint().blobs()) {
    if (const auto id = stored_id<BlobId>(name); facilities_.store.lacks(id)) lost.insert(id);
  }
  return lost;
}

void Checkpointer::add_lost_chunks(CheckpointWriter::Draft& draft) const {
  for (const FileRef& file : draft.checkpoint.files()) {
    const std::vector<BlobId> chunks = chunks_of(file);
    for (std::size_t number = 0; number < chunks.size(); ++number) {
      if (!facilities_.store.lacks(chunks[number])) continue;
      const auto pin = facilities_.pins.find(stored_id<FileId>(file.id()));
      if (!pin || !pin->sealed) break;
      draft.lost_chunks.emplace_back(
          [pin, number, id = chunks[number]] { return PackedBlob{id, read_chunk(*pin, number)}; });
    }
  }
}

void Checkpointer::tell_commands(const Image& image, Checkpoint& checkpoint) const {
  checkpoint.set_input_digest(image.calls().input_digest());
  checkpoint.set_input_has_ended(image.calls().input_has_ended());
  if (history_.is_at(Upgrade::ASKED) || history_.spec().restarts_max() > 0) {
    *checkpoint.mutable_signals() = image.position().signals();
  }
}

void Checkpointer::save_outside(Image image, CheckpointWriter::Draft& draft) {
  image.set_emulation(outside::emulation_version);
  outside_.save(image, draft);
  tell_commands(image, draft.checkpoint);
  add_lost_chunks(draft);
  draft.image_bytes = image.kernel().size();
  draft.serialise_image = [image = std::move(image)]() mutable {
    return serialise_image(std::move(image));
  };
}

void Checkpointer::write(CheckpointWriter::Draft draft) {
  if (is_abandoned()) return;
  has_run_since_last_ = false;
  copy_rounds_ = 0;
  held_since_.reset();
  timer_ = {};
  const Recorder::Cut cut = recorder_.cut();
  const bool is_last = draft.standing.state() == Standing::ENDED;
  if (turn_ && !turn_->has_come()) turn_.reset();
  std::size_t bytes = draft.image_bytes;
  for (const auto& [id, blob] : draft.snapshot.added) bytes += blob.size();
  if (turn_) turn_->on_copied(bytes);
  draft.urgency = choose_urgency(draft.standing);
  // Time that it has stayed quiet for is not also spent on waiting for a slow replica.
  if (turn_) draft.due = changed_at_ ? *changed_at_ + interval() : turn_->deadline();
  const bool was_requested = is_requested_;
  is_requested_ = false;
  wanted_.reset();
  changed_at_.reset();
  draft.checkpoint.set_next_batch(cut.next_batch);
  draft.checkpoint.set_count(history_.checkpoint().count() + 1);
  const std::uint64_t held = events_.resident_bytes();
  draft.checkpoint.set_resident_bytes(held > 0 ? held : history_.checkpoint().resident_bytes());
  // The image is of the start of the pause.
  const Instant taken_at = facilities_.loop.now() - pause_;
  draft.checkpoint.set_wall_ns((facilities_.loop.wall_time() - pause_).count());
  const Checkpoint& last = history_.checkpoint();
  const Duration started =
      facilities_.loop.wall_time() - (outside_.tape().running_now() - first_running_time);
  draft.checkpoint.set_first_wall_ns(last.count() == 0 ? started.count() : last.first_wall_ns());
  draft.checkpoint.set_pause_ns(std::exchange(pause_, {}).count());
  history_.on_tick(outside_.tape().running_now());

  auto waiters = std::make_shared<std::vector<Task>>(std::exchange(awaiting_, {}));
  writer_ = std::make_unique<CheckpointWriter>(
      packer_for(bytes), history_, std::move(draft),
      [this, cut, is_last, was_requested, bytes, taken_at, waiters](LogIndex index) {
        on_appended(index, bytes, taken_at);
        for (Task& done : *waiters) facilities_.loop.post(std::move(done));
        if (is_last) return events_.on_last_appended();
        if (was_requested) give_way_to_bulk(facilities_.loop.now() - taken_at);
        outside_.on_checkpoint_appended();
        recorder_.on_checkpoint_appended(cut, index);
        queue_if_wanted();
        on_change();
      },
      [this] {
        if (turn_) turn_->on_progress();
        place_.move_to(stage());
      });
  place_.move_to(stage());
}

store::Urgency Checkpointer::choose_urgency(const Standing& standing) const {
  const bool is_awaited =
      is_requested_ || recorder_.is_holding() || standing.state() == Standing::ENDED;
  if (is_awaited || !turn_) return store::Urgency::urgent;
  // A large one would hold up the small ones that programs wait for.
  const bool may_hurry = !facilities_.checkpoints.is_congested() && !turn_->is_large();
  if (wanted_ == store::Urgency::urgent && may_hurry) return *wanted_;
  return turn_->is_bulk() ? store::Urgency::bulk : store::Urgency::background;
}

// A program that needs a checkpoint for each output takes one after another, and those are urgent.
// A few such programs would keep a third of a slow disk from the large checkpoints.
void Checkpointer::give_way_to_bulk(Duration took) {
  if (!facilities_.store.is_crowded_by_bulk()) return;
  rest_ = facilities_.loop.after(std::min(rest_per_flight * took, rest_max), [this] {
    rest_ = {};
    on_change();
  });
}

void Checkpointer::on_appended(LogIndex index, std::size_t bytes, Instant taken_at) {
  const std::size_t packed_bytes = std::exchange(writer_, nullptr)->packed_bytes();
  const CheckpointStages::Waits waits = place_.finish();
  if (turn_ && !turn_->is_bulk()) tell_if_slow(waits);
  if (turn_) turn_->on_stored();
  turn_.reset();
  const Duration flight = facilities_.loop.now() - taken_at;
  if (bytes <= cheap_bytes_max && flight > cheap_flight_max) facilities_.redo.on_slow_checkpoint();
  // A first checkpoint holds the whole heap, so it says little of the next.
  if (history_.checkpoint().count() > 1 && schedule_) {
    last_bytes_ = bytes;
    schedule_->on_stored(packed_bytes, flight);
    if (schedule_->exceeds_share()) tell_of_excess(packed_bytes);
  }
  events_.on_appended(index, bytes, taken_at);
}

void Checkpointer::tell_if_slow(const CheckpointStages::Waits& waits) {
  const Duration total = std::reduce(waits.begin(), waits.end());
  if (total < std::max(interval() / 2, slow_min) ||
      !facilities_.meters.checkpoint_stages.may_tell(facilities_.loop.now())) {
    return;
  }
  std::string parts;
  for (std::size_t i = 0; i < waits.size(); ++i)
    parts += fmt::format("{} {} ms, ", CheckpointStages::names.at(i), waits.at(i) / 1ms);
  const store::BlobWaits blobs = facilities_.store.blob_waits();
  const auto kib = [](const store::BlobWaits::ByKind& kinds) {
    double sum = 0;
    for (const auto& [kind, bytes] : kinds) sum += bytes;
    return sum / 1024;
  };
  spdlog::info(
      "{}: a slow checkpoint waited for {}with {:.0f} KiB of this node's blobs unsent, "
      "{:.0f} unconfirmed and {:.0f} unwritten",
      history_.spec().name(), parts, kib(blobs.unsent), kib(blobs.unconfirmed),
      kib(blobs.unwritten));
}

void Checkpointer::tell_of_excess(std::size_t packed_bytes) {
  if (std::exchange(has_told_of_excess_, true)) return;
  facilities_.note_event(
      "heavy-checkpoints", history_.spec().name(),
      fmt::format("each stores {:.1f} MiB, which is over its share of {} MiB a second. A longer "
                  "--checkpoint-every would write less",
                  packed_bytes / double{1 << 20}, Schedule::share_bytes_per_s >> 20));
}

}  // namespace perdure::process
