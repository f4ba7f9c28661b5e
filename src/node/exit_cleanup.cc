#include "node/exit_cleanup.h"

#include <algorithm>
#include <csignal>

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

void ExitCleanup::end(std::string reason, std::optional<calls::Parting> parting,
                      std::string leftovers) {
  if (parting) parting_ = std::move(parting);
  CheckpointWriter::Draft draft{.checkpoint = ending_checkpoint(),
                                .standing = killed(std::move(reason))};
  if (!leftovers.empty()) {
    process::put_leftovers(*draft.checkpoint.mutable_streams(), outside::leftovers,
                           std::move(leftovers));
  }
  writer_ = std::make_unique<CheckpointWriter>(facilities_.packer, history_, std::move(draft),
                                               [this](process::LogIndex) {
                                                 writer_.reset();
                                                 say_farewell();
                                               });
}

void ExitCleanup::end_unsealed() {
  writer_.reset();
  process::Checkpoint checkpoint = ending_checkpoint();
  checkpoint.set_next_batch(history_.checkpoint().next_batch());
  checkpoint.set_resumes(history_.checkpoint().resumes());
  *checkpoint.mutable_streams() = history_.checkpoint().streams();
  history_.append(std::move(checkpoint), killed({}));
  say_farewell();
}

void ExitCleanup::say_farewell() {
  if (history_.checkpoint().servers().empty()) return;
  farewell_.emplace(facilities_.loop, facilities_.client, history_, [this] {
    facilities_.loop.post(lifetime_.guard([this] { farewell_.reset(); }));
  });
}

void ExitCleanup::remove(bool purge) {
  INVARIANT(history_.standing().state() >= Standing::ENDED);
  sealer_.reset();
  process::Checkpoint checkpoint = last_checkpoint();
  auto& streams = *checkpoint.mutable_streams();
  const auto dropped = std::ranges::remove_if(streams, [&](const process::Stream& stream) {
    return purge || !outside::is_journal(stream.name());
  });
  streams.erase(dropped.begin(), dropped.end());
  Standing standing = history_.standing();
  standing.set_state(streams.empty() ? Standing::PURGED : Standing::REMOVED);
  history_.append(std::move(checkpoint), std::move(standing));
}

void ExitCleanup::expire() {
  const std::vector<process::Entry> due = process::expiries(
      history_.streams(), history_.retention(), history_.log().clock().at(facilities_.loop.now()));
  if (due.empty()) return;
  if (is_unsealed()) {
    sealer_.reset();
    process::Batch batch;
    batch.mutable_entries()->Add(due.begin(), due.end());
    history_.append(batch);
    return;
  }
  process::Streams streams = history_.streams();
  for (const process::Entry& expiry : due) streams.apply(expiry);
  process::Checkpoint checkpoint = history_.checkpoint();
  streams.save(*checkpoint.mutable_streams());
  history_.append(std::move(checkpoint), history_.standing());
}

void ExitCleanup::tick(bool is_killed) {
  if (writer_ && is_killed && history_.allowance().is_blocked()) end_unsealed();
  if (!is_unsealed() || sealer_ || farewell_) return;
  sealer_ = std::make_unique<CheckpointWriter>(
      facilities_.packer, history_,
      CheckpointWriter::Draft{.checkpoint = last_checkpoint(), .standing = history_.standing()},
      [this](process::LogIndex) { sealer_.reset(); });
}

process::Checkpoint ExitCleanup::ending_checkpoint() const {
  process::Checkpoint checkpoint = history_.remains();
  if (parting_) *checkpoint.mutable_parting() = *parting_;
  return checkpoint;
}

process::Checkpoint ExitCleanup::last_checkpoint() const {
  process::Checkpoint checkpoint = history_.remains();
  *checkpoint.mutable_parting() = history_.checkpoint().parting();
  *checkpoint.mutable_servers() = history_.checkpoint().servers();
  return checkpoint;
}

}  // namespace perdure::node
