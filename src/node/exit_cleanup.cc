#include "node/exit_cleanup.h"

#include <algorithm>
#include <csignal>

#include "host/reservations.h"
#include "outside/outside.h"
#include "process/history/leftovers.h"
#include "process/history/retention.h"

namespace perdure::node {
namespace {

using process::CheckpointWriter;
using process::Standing;

/// A base takes so much of its journals' ends along, without blobs.
constexpr std::size_t tail_bytes_max = 2 << 20;

Standing killed(std::string reason) {
  Standing standing;
  standing.set_state(Standing::ENDED);
  standing.set_exit_status(128 + SIGKILL);
  standing.set_reason(std::move(reason));
  standing.set_has_abandoned_calls(true);
  return standing;
}

Standing with_reason(Standing standing, std::string_view more) {
  if (!standing.reason().empty() && !more.empty()) *standing.mutable_reason() += "; ";
  *standing.mutable_reason() += more;
  return standing;
}

}  // namespace

Result<> ExitCleanup::check_journals_are_sealed() const {
  std::size_t bytes = 0;
  for (const auto& [name, stream] : history_.streams().all()) {
    if (outside::is_journal(name)) bytes += stream.tail().size();
  }
  if (!is_unsealed() || bytes <= tail_bytes_max) return {};
  return fail(ENOSPC,
              "the nodes' disks have no room to keep the journals of {0}; use `perdure rm --purge "
              "{0}`, or first `perdure retain {0} --keep-journals 1MiB`",
              history_.spec().name());
}

std::string ExitCleanup::describe_packing() const {
  if (packer_ && packer_->failure())
    return "its private files cannot be packed: " + *packer_->failure();
  return packer_ && packer_->waits_for_memory() ? "its private files wait for memory, to be packed"
         : history_.allowance().is_blocked()    ? "its private files wait for room on the disks"
                                                : "its private files are being packed";
}

bool ExitCleanup::is_packing_held_up() const {
  return (packer_ && packer_->failure()) || history_.allowance().is_blocked();
}

Result<> ExitCleanup::check_can_pack() const {
  if (!packer_ || !packer_->failure()) return {};
  return fail(ENODATA,
              "the private files of {0} cannot be packed: {1}. Its next owner tries again, and "
              "`perdure rm {0}` gives them up",
              history_.spec().name(), *packer_->failure());
}

void ExitCleanup::end(std::string reason, std::optional<calls::Parting> parting) {
  if (parting) parting_ = std::move(parting);
  reason_ = reason;
  CheckpointWriter::Draft draft{.checkpoint = history_.remains(),
                                .standing = killed(std::move(reason))};
  if (parting_) *draft.checkpoint.mutable_parting() = *parting_;
  writer_ = std::make_unique<CheckpointWriter>(facilities_.packer, history_, std::move(draft),
                                               [this](process::LogIndex) {
                                                 writer_.reset();
                                                 follow_end();
                                               });
}

void ExitCleanup::end_unpacked(std::string reason, std::optional<calls::Parting> parting,
                               std::optional<Leftovers> known) {
  if (parting) parting_ = std::move(parting);
  end_unsealed(std::move(reason), true);
  if (known) seal(std::move(*known));
  follow_end();
}

void ExitCleanup::end_unsealed(std::string reason, bool keeps_image) {
  writer_.reset();
  process::Checkpoint checkpoint = history_.unsealed_remains(keeps_image);
  if (parting_) *checkpoint.mutable_parting() = *parting_;
  history_.append(std::move(checkpoint), killed(std::move(reason)));
}

std::vector<std::string> ExitCleanup::find_reserving_folders() const {
  std::vector<std::string> folders;
  // An earlier owner has seen to one whose farewell is over.
  if (history_.standing().state() >= Standing::ENDED && history_.checkpoint().servers().empty())
    return folders;
  for (const outside::Mount& mount : history_.spec().mounts()) {
    if (mount.has_private_temporaries()) folders.push_back("/" + mount.folder());
  }
  return folders;
}

void ExitCleanup::follow_end() {
  // At once, since whoever hears of the end may want those names.
  for (const std::string& folder : std::exchange(reserving_folders_, {}))
    host::unreserve_all(folder, history_.id());
  start_packing();
  if (history_.checkpoint().servers().empty() || has_said_farewell_) return;
  if (!farewell_) {
    farewell_.emplace(facilities_.loop, facilities_.client, history_, [this] {
      has_said_farewell_ = true;
      facilities_.loop.post(lifetime_.guard([this] { farewell_.reset(); }));
    });
  }
  if (!history_.is_unpacked() || !history_.may_replay_from_servers())
    farewell_->start_once_confirmed();
}

void ExitCleanup::start_packing() {
  if (!history_.is_unpacked() || packer_ || sealer_) return;
  packer_.emplace(facilities_, uploads_, memory_, history_,
                  std::bind_front(&ExitCleanup::on_packed, this));
}

void ExitCleanup::on_packed(Leftovers leftovers) {
  if (!leftovers.archive.empty()) return seal(std::move(leftovers));
  // To let go of the image takes no room.
  process::Checkpoint checkpoint = history_.checkpoint();
  checkpoint.clear_unpacked();
  history_.append(std::move(checkpoint), with_reason(history_.standing(), leftovers.description));
  if (is_unsealed()) seal({});
  facilities_.loop.post(lifetime_.guard([this] { packer_.reset(); }));
  follow_end();
}

// One record names the archive and drops the image, so a crash leaves one or the other.
void ExitCleanup::seal(Leftovers leftovers) {
  CheckpointWriter::Draft draft{
      .checkpoint = last_checkpoint(),
      .standing = with_reason(history_.standing(), leftovers.description)};
  if (!leftovers.archive.empty()) {
    process::put_leftovers(*draft.checkpoint.mutable_streams(), outside::leftovers,
                           std::move(leftovers.archive));
  }
  sealer_ = std::make_unique<CheckpointWriter>(facilities_.packer, history_, std::move(draft),
                                               [this](process::LogIndex) { on_sealed(); });
}

void ExitCleanup::on_sealed() {
  sealer_.reset();
  packer_.reset();
  // The draft may be from before the servers answered.
  if (has_said_farewell_ && !history_.checkpoint().servers().empty()) {
    process::Checkpoint checkpoint = history_.checkpoint();
    checkpoint.clear_servers();
    history_.append(std::move(checkpoint), history_.standing());
  }
  follow_end();
}

void ExitCleanup::give_up_leftovers() {
  if (!history_.is_unpacked()) return;
  sealer_.reset();
  packer_.reset();
  on_packed({.description = "its private files were given up"});
}

void ExitCleanup::remove(bool purge, bool keeps_leftovers) {
  INVARIANT(history_.standing().state() >= Standing::ENDED);
  sealer_.reset();
  packer_.reset();
  process::Checkpoint checkpoint = last_checkpoint();
  auto& streams = *checkpoint.mutable_streams();
  const auto dropped = std::ranges::remove_if(streams, [&](const process::Stream& stream) {
    if (keeps_leftovers && process::holds_leftovers(stream.name())) return false;
    return purge || !outside::is_journal(stream.name());
  });
  streams.erase(dropped.begin(), dropped.end());
  Standing standing = history_.standing();
  standing.set_state(streams.empty() ? Standing::PURGED : Standing::REMOVED);
  history_.append(std::move(checkpoint), std::move(standing));
  if (is_farewell_held()) farewell_->start_once_confirmed();
}

void ExitCleanup::expire() {
  const std::vector<process::Entry> due =
      process::expiries(history_.streams(), history_.retention_in_force(),
                        history_.log().clock().at(facilities_.loop.now()));
  if (due.empty()) return;
  // An expiry outdates what is being stored, so it goes first only if that waits for room.
  if (sealer_ && !history_.allowance().is_blocked()) return;
  if (is_unsealed() || history_.is_unpacked()) {
    if (sealer_) packer_.reset();
    sealer_.reset();
    process::Batch batch;
    batch.mutable_entries()->Add(due.begin(), due.end());
    history_.append(batch);
    return;
  }
  if (!history_.batches().empty()) {
    history_.cut(due);
    return;
  }
  process::Streams streams = history_.streams();
  for (const process::Entry& expiry : due) streams.apply(expiry);
  process::Checkpoint checkpoint = history_.checkpoint();
  streams.save(*checkpoint.mutable_streams());
  history_.append(std::move(checkpoint), history_.standing());
}

void ExitCleanup::tick(bool is_killed) {
  if (writer_ && is_killed && history_.allowance().is_blocked()) {
    end_unsealed(reason_, false);
    follow_end();
  }
  if (history_.is_unpacked()) return start_packing();
  if (is_unsealed() && !sealer_) seal({});
}

process::Checkpoint ExitCleanup::last_checkpoint() const {
  process::Checkpoint checkpoint = history_.remains();
  *checkpoint.mutable_parting() = history_.checkpoint().parting();
  *checkpoint.mutable_servers() = history_.checkpoint().servers();
  return checkpoint;
}

}  // namespace perdure::node
