#include "kit/copies/inspection.h"

#include "base/hash.h"
#include "kit/sqlite/object_checksums.h"
#include "kit/sqlite/object_files.h"

namespace perdure::kit::copies {
namespace {

using Checksums = sqlite::ObjectChecksums;

Result<bool> passes(sqlite::ObjectFiles& files, std::uint64_t object, std::uint64_t span,
                    const Checksums::Sums& sums) {
  // Nobody reads a block whose checksum says that it is zeros.
  std::size_t blocks = sums.size();
  while (blocks > 0 && sums[blocks - 1] == 0) --blocks;
  const auto bytes =
      files.read(object, span * Checksums::span_bytes, blocks * Checksums::block_bytes);
  if (!bytes) {
    return bytes.error().code == EIO ? Result<bool>(false) : std::unexpected(bytes.error());
  }
  for (std::size_t i = 0; i < blocks; ++i) {
    const auto block =
        std::string_view(*bytes).substr(i * Checksums::block_bytes, Checksums::block_bytes);
    if (sums[i] != 0 && sums[i] != Checksums::sum_of(block)) return false;
  }
  return true;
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

// Copies flush at different records, so their pages and hidden row IDs differ.
void Inspection::hash_rows() {
  digest_.hash = snapshot_->hash_rows("SELECT sql FROM sqlite_schema");
  for (const auto& [table] : snapshot_->rows<std::string>(
           "SELECT printf('\"%w\"', name) FROM sqlite_schema WHERE type = 'table' AND rootpage > 0 "
           "AND name NOT LIKE 'sqlite_stat%' ORDER BY name")) {
    digest_.hash = hash64(snapshot_->hash_rows("SELECT * FROM " + table), digest_.hash);
  }
}

void Inspection::find_suspects() {
  sqlite::ObjectFiles files(folder_.path());
  snapshot_->each<std::uint64_t, std::uint64_t, std::string_view>(
      "SELECT object, span, sums FROM kit_checksums",
      [&](std::uint64_t object, std::uint64_t span, std::string_view sums) {
        const Result<bool> passed = passes(files, object, span, Checksums::parse(sums));
        if (!passed) return snapshot_->fail_with(passed.error());
        if (!*passed) suspects_.push_back({object, span});
      });
}

Result<Digest> Inspection::conclude(sqlite::Database& database) {
  TRY(result_);
  sqlite::ObjectFiles files(folder_.path());
  for (const auto [object, span] : suspects_) {
    if (TRY(passes(files, object, span, Checksums::read(database, object, span)))) continue;
    database.fail_as_damaged(fmt::format("{}/{} is damaged: a block after byte {} fails its check",
                                         sqlite::ObjectFiles::folder_in(folder_.path()).string(),
                                         object, span * Checksums::span_bytes));
  }
  TRY(database.status());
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
    inspection->run([&] { return stop.stop_requested() || cancel.stop_requested(); });
  };
  return {};
}

Result<bool> Inspector::conclude(sqlite::Database& database) {
  if (!inspection_ || !inspection_->has_run()) return false;
  const Digest digest = TRY(std::exchange(inspection_, nullptr)->conclude(database));
  if (saves_digest_) TRY(folder_.set_digest(digest));
  return true;
}

}  // namespace perdure::kit::copies
