#include "kit/copies/inspection.h"

#include <sys/resource.h>

#include "base/hash.h"
#include "kit/copies/losses.h"
#include "kit/sqlite/committed_objects.h"
#include "kit/sqlite/object_checksums.h"

namespace perdure::kit::copies {
namespace {

using Checksums = sqlite::ObjectChecksums;

Result<std::vector<Flaw>> flaws_in(sqlite::CommittedObjects& objects, Block first,
                                   std::span<const Checksums::Sum> sums) {
  while (!sums.empty() && sums.back() == 0) sums = sums.first(sums.size() - 1);
  auto found = objects.read(first.object, first.number * Checksums::block_bytes,
                            sums.size() * Checksums::block_bytes);
  if (!found && !sqlite::ObjectFiles::is_damage(found.error()))
    return std::unexpected(found.error());
  std::string bytes = std::move(found).value_or("");
  std::vector<Flaw> flaws;
  for (const std::size_t i : Checksums::check(bytes, sums)) {
    flaws.push_back({{first.object, first.number + i}, sums[i]});
  }
  return flaws;
}

/// A server's threads outrank programs, but no call waits for an inspection.
Hold give_up_precedence() {
  const int nice = ::getpriority(PRIO_PROCESS, 0);
  ::setpriority(PRIO_PROCESS, 0, std::max(nice, 0));
  return Hold([nice] { ::setpriority(PRIO_PROCESS, 0, nice); });
}

}  // namespace

Result<std::shared_ptr<Inspection>> Inspection::start(const Folder& folder) {
  auto inspection = std::make_shared<Inspection>(folder);
  inspection->lock_ = TRY(folder.lock_to_read());
  inspection->snapshot_ =
      TRY(sqlite::Database::open(folder.database(), sqlite::Database::Mode::read_only));
  inspection->snapshot_->run("BEGIN");
  inspection->digest_.index = TRY(Progress::read(*inspection->snapshot_)).stamp.index;
  return inspection;
}

void Inspection::run(std::function<bool()> is_unwanted) {
  snapshot_->give_up_when(std::move(is_unwanted));
  snapshot_->check_every_page();
  hash_rows();
  if (snapshot_->has_table("kit_checksums")) find_suspects();
  result_ = snapshot_->status();
  snapshot_.reset();
  lock_ = {};
  has_run_ = true;
}

// Copies flush at different records, so their pages and hidden row IDs differ. So do their
// backlogs.
void Inspection::hash_rows() {
  digest_.hash = snapshot_->hash_rows("SELECT sql FROM sqlite_schema");
  for (const auto& [table] : snapshot_->rows<std::string>(
           "SELECT printf('\"%w\"', name) FROM sqlite_schema WHERE type = 'table' AND rootpage > 0 "
           "AND name NOT LIKE 'sqlite_stat%' ORDER BY name")) {
    const bool is_backlog = table == "\"kit_edits\"";
    digest_.hash =
        hash64(is_backlog ? 0 : snapshot_->hash_rows("SELECT * FROM " + table), digest_.hash);
  }
}

void Inspection::find_suspects() {
  sqlite::CommittedObjects objects(*snapshot_, folder_.path());
  snapshot_->each<std::uint64_t, std::uint64_t, std::string_view>(
      "SELECT object, span, sums FROM kit_checksums",
      [&](std::uint64_t object, std::uint64_t span, std::string_view sums) {
        const auto flaws =
            flaws_in(objects, {object, span * Checksums::span_blocks}, Checksums::parse(sums));
        if (!flaws) return snapshot_->fail_with(flaws.error());
        if (!flaws->empty()) suspects_.push_back({object, span});
      });
}

Result<Digest> Inspection::conclude(sqlite::Database& database) {
  TRY(result_);
  sqlite::CommittedObjects objects(database, folder_.path());
  TRY(objects.load());
  const Losses known = Losses::of(folder_);
  Losses still_lost;
  std::vector<Flaw> flaws;
  for (const auto [object, span] : suspects_) {
    for (const Flaw& flaw : TRY(flaws_in(objects, {object, span * Checksums::span_blocks},
                                         Checksums::read(database, object, span)))) {
      known.has(flaw.block) ? still_lost.add(flaw.block) : flaws.push_back(flaw);
    }
  }
  TRY(database.status());
  flaws_ = std::move(flaws);
  if (!flaws_.empty()) {
    const Block first = flaws_.front().block;
    database.fail_as_damaged(fmt::format("{}/{} is damaged: the block at byte {} fails its check",
                                         sqlite::ObjectFiles::folder_in(folder_.path()).string(),
                                         first.object, first.number * Checksums::block_bytes),
                             Verdict::damaged_object);
  }
  TRY(database.status());
  TRY(still_lost.save(folder_));
  return digest_;
}

void Inspector::cancel() {
  std::exchange(cancel_, {}).request_stop();
  job_ = nullptr;
  inspection_.reset();
}

Result<> Inspector::start(bool saves_digest) {
  cancel();
  inspection_ = TRY(Inspection::start(folder_));
  saves_digest_ = saves_digest;
  job_ = [inspection = inspection_, stop = stop_.get_token(), cancel = cancel_.get_token()] {
    const Hold yielding = give_up_precedence();
    inspection->run([&] { return stop.stop_requested() || cancel.stop_requested(); });
  };
  return {};
}

Result<bool> Inspector::conclude(sqlite::Database& database) {
  if (!inspection_ || !inspection_->has_run()) return false;
  const auto inspection = std::exchange(inspection_, nullptr);
  const Result<Digest> concluded = inspection->conclude(database);
  flaws_ = std::move(inspection->flaws());
  const Digest digest = TRY(concluded);
  if (saves_digest_) TRY(folder_.set_digest(digest));
  return true;
}

}  // namespace perdure::kit::copies
