#include "kit/copies/lost_blocks.h"

#include "base/back_off.h"
#include "io/timer.h"
#include "kit/copies/losses.h"
#include "kit/sqlite/object_checksums.h"
#include "kit/sqlite/object_files.h"

namespace perdure::kit::copies {
namespace {

using Checksums = sqlite::ObjectChecksums;

constexpr Duration pause_min = 2s;
constexpr Duration pause_max = 1h;

struct Review {
  std::vector<Flaw> flaws;
  std::string summary;
};

/// Takes the blocks that are sound off the list.
Result<Review> review_losses(const Folder& folder) {
  const Hold lock = TRY(folder.lock_to_read());
  TRY(folder.check_whole());
  const auto database = TRY(folder.open_database(sqlite::Database::Mode::read_only));
  sqlite::ObjectFiles files(folder.path(), O_RDONLY);
  Review review;
  Losses left;
  for (const Block block : TRY(Losses::read(folder)).blocks()) {
    const auto sums =
        Checksums::read(*database, block.object, block.number / Checksums::span_blocks);
    const Flaw flaw{block, sums.at(block.number % Checksums::span_blocks)};
    if (flaw.sum == 0 || is_sound_in(files, flaw).value_or(false)) continue;
    review.flaws.push_back(flaw);
    left.add(block);
  }
  TRY(database->status());
  TRY(left.save(folder));
  review.summary = left.summary();
  return review;
}

class Searcher {
 public:
  Searcher(io::Loop& loop, io::Network& network, LossSearch what)
      : loop_(loop),
        network_(network),
        what_(std::move(what)),
        began_(loop.now()),
        worker_(loop.make_worker("losses", 1)) {
    rest();
  }

 private:
  void rest() { next_look_.set_after(back_off(loop_.now() - began_, pause_min, pause_max)); }

  void look() {
    worker_->compute([folder = what_.folder] { return review_losses(Folder(folder)); },
                     lifetime_.guard([this](const Result<Review>& review) {
                       if (!review) return rest();
                       ask_peers(review->flaws);
                       std::function(what_.on_shortened)(review->summary);
                     }));
  }

  void ask_peers(const std::vector<Flaw>& flaws) {
    asking_ = mend(loop_, network_,
                   {.folder = what_.folder,
                    .volume = what_.volume,
                    .flaws = flaws,
                    .only_looks = true,
                    .peers = what_.peers,
                    .on_done = [this, count = flaws.size()](Result<std::vector<Flaw>> left) {
                      if (left && left->size() < count) return std::function(what_.on_found)();
                      rest();
                      asking_ = {};
                    }});
  }

  io::Loop& loop_;
  io::Network& network_;
  LossSearch what_;
  Instant began_;
  Hold asking_;
  Lifetime lifetime_;
  std::unique_ptr<io::Worker> worker_;
  io::Timer next_look_{loop_, [this] { look(); }};
};

}  // namespace

Hold search_for_losses(io::Loop& loop, io::Network& network, LossSearch what) {
  return Hold([searcher = std::make_unique<Searcher>(loop, network, std::move(what))] {});
}

}  // namespace perdure::kit::copies
