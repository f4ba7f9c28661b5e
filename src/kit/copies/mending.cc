#include "kit/copies/mending.h"

#include <spdlog/spdlog.h>

#include <set>

#include "io/progress.h"
#include "kit/copies/losses.h"
#include "kit/copies/seeding.h"
#include "kit/sqlite/object_checksums.h"
#include "kit/sqlite/object_files.h"

namespace perdure::kit::copies {
namespace {

using sqlite::ObjectFiles;

constexpr std::uint64_t block_bytes = sqlite::ObjectChecksums::block_bytes;
constexpr std::size_t request_blocks_max = 1024;
/// A disk that fails a read for so long is taken to have lost the block.
constexpr Duration read_patience = 20s;
constexpr Duration round_pause = 1s;

class Mender {
 public:
  Mender(io::Loop& loop, io::Network& network, Mending what)
      : loop_(loop),
        network_(network),
        what_(std::move(what)),
        began_(loop.now()),
        worker_(loop.make_worker("mend", 1)) {
    next_round_.set_after({});
  }

 private:
  void begin_round() {
    peers_ = what_.peers();
    known_losses_.clear();
    unread_.clear();
    if (what_.only_looks) return ask_next_peer();
    worker_->compute([this, flaws = what_.flaws] { return read_own(flaws); },
                     this_peer_.guard([this](Reading reading) {
                       what_.flaws = std::move(reading.left);
                       unread_.insert(reading.unread.begin(), reading.unread.end());
                       ask_next_peer();
                     }));
  }

  struct Reading {
    std::vector<Flaw> left;
    std::vector<Block> unread;
  };

  /// The flaws may have been failed reads.
  [[nodiscard]] Reading read_own(const std::vector<Flaw>& flaws) const {
    ObjectFiles files(what_.folder, O_RDONLY);
    Reading reading;
    for (const Flaw& flaw : flaws) {
      const Result<bool> is_sound = is_sound_in(files, flaw);
      if (!is_sound) reading.unread.push_back(flaw.block);
      if (is_sound != true) reading.left.push_back(flaw);
    }
    return reading;
  }

  void ask_next_peer() {
    link_.reset();
    silence_.stop();
    if (what_.flaws.empty()) return finish({});
    if (peers_.addresses.empty()) return end_round();
    asked_ = 0;
    link_ = network_.dial(peers_.addresses.back(), service_name);
    peers_.addresses.pop_back();
    link_->start({.on_message = std::bind_front(&Mender::on_reply, this),
                  .on_close = [this](const Error&) { pass_over_peer(); },
                  .on_progress = silence_.listener()});
    ask();
  }

  void pass_over_peer() {
    peers_.are_all_known = false;
    this_peer_.renew();
    ask_next_peer();
  }

  [[nodiscard]] std::span<const Flaw> wanted() const {
    return std::span(what_.flaws)
        .subspan(asked_, std::min(request_blocks_max, what_.flaws.size() - asked_));
  }

  void ask() {
    if (wanted().empty()) return ask_next_peer();
    SeedRequest request;
    request.set_volume(what_.volume.bytes());
    for (const Flaw& flaw : wanted()) {
      Chunk& block = *request.add_blocks();
      block.set_object(flaw.block.object);
      block.set_offset(flaw.block.number * block_bytes);
    }
    link_->send(request.SerializeAsString());
    silence_.start();
  }

  void on_reply(std::string_view bytes) {
    silence_.stop();
    SeedReply reply;
    if (!reply.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
        std::cmp_not_equal(reply.reads_size(), wanted().size())) {
      return pass_over_peer();
    }
    known_losses_.push_back(Losses::parse(reply.losses()));
    for (int next = 0; const Flaw& flaw : wanted()) {
      if (reply.reads(next++).data().empty()) unread_.insert(flaw.block);
    }
    worker_->compute(
        [this, reply = std::move(reply), flaws = std::vector(wanted().begin(), wanted().end())] {
          return write(flaws, reply);
        },
        this_peer_.guard([this](const Result<std::vector<Flaw>>& left) {
          if (!left) return what_.peers().has_whole ? finish(left) : pass_over_peer();
          const auto first = what_.flaws.begin() + static_cast<std::ptrdiff_t>(asked_);
          what_.flaws.erase(std::ranges::copy(*left, first).out, first + std::ssize(wanted()));
          asked_ += left->size();
          ask();
        }));
  }

  /// Returns the flaws that are left.
  [[nodiscard]] Result<std::vector<Flaw>> write(const std::vector<Flaw>& flaws,
                                                const SeedReply& reply) const {
    ObjectFiles files(what_.folder);
    std::vector<Flaw> left;
    for (int next = 0; const Flaw& flaw : flaws) {
      const std::string& data = reply.reads(next++).data();
      if (data.size() == block_bytes && sqlite::ObjectChecksums::sum_of(data) == flaw.sum) {
        if (what_.only_looks) continue;
        TRY(files.apply({flaw.block.object, flaw.block.number * block_bytes, block_bytes, data}));
      } else {
        left.push_back(flaw);
      }
    }
    TRY(files.sync());
    return left;
  }

  [[nodiscard]] bool is_known_loss(const Flaw& flaw) const {
    return std::ranges::any_of(known_losses_,
                               [&](const Losses& losses) { return losses.has(flaw.block); });
  }

  void end_round() {
    if (what_.only_looks) return finish(what_.flaws);
    const auto is_unread = [&](const Flaw& flaw) { return unread_.contains(flaw.block); };
    if (loop_.now() < began_ + read_patience && std::ranges::any_of(what_.flaws, is_unread)) {
      return next_round_.set_after(round_pause);
    }
    if (!std::ranges::all_of(what_.flaws, std::bind_front(&Mender::is_known_loss, this))) {
      // A whole copy may have a later version of the block.
      if (what_.peers().has_whole) return finish(what_.flaws);
      if (peers_.has_whole || !peers_.are_all_known) return next_round_.set_after(round_pause);
    }
    worker_->compute(
        [this] {
          const Folder folder(what_.folder);
          Losses losses = Losses::of(folder);
          for (const Flaw& flaw : what_.flaws) losses.add(flaw.block);
          spdlog::error("{}: {}", what_.folder.string(), losses.summary());
          return losses.save(folder);
        },
        this_peer_.guard([this](const Result<>& saved) {
          saved ? finish({}) : finish(std::unexpected(saved.error()));
        }));
  }

  void finish(Result<std::vector<Flaw>> left) {
    std::exchange(what_.on_done, nullptr)(std::move(left));
  }

  io::Loop& loop_;
  io::Network& network_;
  Mending what_;
  Instant began_;
  /// Those that this round has yet to ask, and whether all before them have answered.
  Peers peers_;
  std::vector<Losses> known_losses_;
  /// The blocks that some disk has failed to read in this round.
  std::set<Block> unread_;
  io::SilenceLimit silence_{loop_, peer_patience, [this] { pass_over_peer(); }};
  std::unique_ptr<io::Link> link_;
  /// The present peer lacks so many of the first flaws.
  std::size_t asked_ = 0;
  Lifetime this_peer_;
  std::unique_ptr<io::Worker> worker_;
  io::Timer next_round_{loop_, [this] { begin_round(); }};
};

}  // namespace

Hold mend(io::Loop& loop, io::Network& network, Mending what) {
  return Hold([mender = std::make_unique<Mender>(loop, network, std::move(what))] {});
}

Result<bool> is_sound_in(ObjectFiles& files, const Flaw& flaw) {
  return sqlite::ObjectChecksums::sum_of(TRY(files.read(
             flaw.block.object, flaw.block.number * block_bytes, block_bytes))) == flaw.sum;
}

Result<SeedReply> serve_blocks(const Folder& folder, const SeedRequest& request) {
  if (std::cmp_greater(request.blocks_size(), request_blocks_max)) {
    return fail(EPROTO, "those are too many blocks");
  }
  ObjectFiles files(folder.path(), O_RDONLY);
  SeedReply reply;
  reply.set_losses(Losses::of(folder).text());
  for (const Chunk& block : request.blocks()) {
    auto data = files.read(block.object(), block.offset(), block_bytes);
    if (!data && !ObjectFiles::is_damage(data.error())) return std::unexpected(data.error());
    reply.add_reads()->set_data(std::move(data).value_or(""));
  }
  return reply;
}

}  // namespace perdure::kit::copies
