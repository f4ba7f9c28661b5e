#include "kit/copies/seeding.h"

#include <list>
#include <memory>

#include "base/back_off.h"
#include "io/progress.h"
#include "kit/copies/gathering.h"
#include "kit/copies/mending.h"
#include "kit/copies/transfer.h"

namespace perdure::kit::copies {
namespace {

constexpr Duration sink_patience = 30s;
constexpr Duration pause_min = 50ms;
constexpr Duration pause_max = 2s;
/// A copy whose disk is full cannot apply its spool, and is then offered as it is.
constexpr Duration spool_patience = 5s;
constexpr Duration spool_pause = 20ms;

template <typename Message>
bool parse(Message& message, std::string_view bytes) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

/// Brings the records that were put off into the data, which is all that a fetch gets. False if
/// that is up to the Copy that has the folder, or has failed.
bool apply_spool(const Folder& folder, VolumeId volume) {
  const auto apply = [&]() -> Result<> {
    if (!TRY(folder.has_put_off_records()) || TRY(folder.volume()) != volume) return {};
    return TRY(Copy::open(folder.path(), volume))->flush();
  };
  const Result<> applied = apply();
  return applied || applied.error().code == ENOSPC;
}

class SeedService {
 public:
  SeedService(io::Loop& loop, io::Port& port, std::function<Result<Path>(VolumeId)> folder_of,
              std::function<void(VolumeId)> flush)
      : loop_(loop),
        folder_of_(std::move(folder_of)),
        flush_(std::move(flush)),
        serving_(
            port.serve(std::string(service_name), std::bind_front(&SeedService::accept, this))) {}

 private:
  struct Caller {
    std::unique_ptr<io::Link> link;
    VolumeId volume;
    /// The worker's.
    std::shared_ptr<std::unique_ptr<SeedSource>> source =
        std::make_shared<std::unique_ptr<SeedSource>>();
    /// It runs while the caller's next request is awaited.
    std::optional<io::SilenceLimit> silence;
    Hold pause;
    Lifetime lifetime;
  };
  using Place = std::list<Caller>::iterator;

  void accept(std::unique_ptr<io::Link> link) {
    if (!worker_) worker_ = loop_.make_worker("seed source", 1);
    const auto caller = callers_.emplace(callers_.end());
    caller->link = std::move(link);
    caller->silence.emplace(loop_, sink_patience, [this, caller] { hang_up(caller); });
    caller->link->start({.on_message = std::bind_front(&SeedService::serve, this, caller),
                         .on_close = [this, caller](const Error&) { hang_up(caller); },
                         .on_progress = caller->silence->listener()});
    caller->silence->start();
  }

  void hang_up(Place caller) {
    worker_->run([source = caller->source] { source->reset(); }, [] {});
    callers_.erase(caller);
  }

  void serve(Place caller, std::string_view bytes) {
    SeedRequest request;
    if (!parse(request, bytes)) return hang_up(caller);
    if (!request.volume().empty()) {
      caller->volume = VolumeId::parse(request.volume()).value_or(VolumeId{});
    }
    work_on(caller, request, loop_.now() + spool_patience);
  }

  void work_on(Place caller, const SeedRequest& request, Instant patience_end) {
    // The reply, and whether it tells of damage. Empty if the request must wait for a flush.
    using Answer = std::optional<std::pair<std::string, bool>>;
    caller->silence->stop();
    caller->pause = {};
    worker_->compute(
        [source = caller->source, request, folder_of = folder_of_, volume = caller->volume,
         may_wait = loop_.now() < patience_end]() -> Answer {
          const Result<Path> found = request.volume().empty() ? Path() : folder_of(volume);
          const Path folder = found.value_or(Path());
          if (may_wait && !folder.empty() && !request.has_spooled_after() &&
              !apply_spool(Folder(folder), volume)) {
            return {};
          }
          const auto answer = [&]() -> Result<SeedReply> {
            TRY(Result<Path>(found));
            if (request.has_spooled_after())
              return serve_spooled(Folder(folder), request.spooled_after());
            if (!request.blocks().empty()) return serve_blocks(Folder(folder), request);
            if (request.asks_for_offer()) return make_offer(Folder(folder), volume);
            if (!*source)
              *source = TRY(SeedSource::open(Folder(folder), volume, request.index_min(),
                                             request.salvages()));
            return (*source)->serve(request);
          };
          Result<SeedReply> reply = answer();
          if (reply) return std::pair(reply->SerializeAsString(), false);
          SeedReply refusal;
          refusal.set_is_damaged(reply.error().code == EBADMSG);
          source->reset();
          refusal.set_refusal(reply.error().message);
          return std::pair(refusal.SerializeAsString(),
                           reply.error().code == EIO || refusal.is_damaged());
        },
        caller->lifetime.guard([this, caller, request, patience_end](const Answer& answer) {
          if (!answer) {
            caller->pause = loop_.after(spool_pause, [this, caller, request, patience_end] {
              work_on(caller, request, patience_end);
            });
            return flush_(caller->volume);
          }
          const auto& [reply, is_damaged] = *answer;
          caller->link->send(reply);
          caller->silence->start();
          if (is_damaged) flush_(caller->volume);
        }));
  }

  io::Loop& loop_;
  std::function<Result<Path>(VolumeId)> folder_of_;
  std::function<void(VolumeId)> flush_;
  std::list<Caller> callers_;
  std::unique_ptr<io::Worker> worker_;
  Hold serving_;
};

class Fetcher {
 public:
  Fetcher(io::Loop& loop, io::Network& network, Fetch what)
      : loop_(loop),
        network_(network),
        what_(std::move(what)),
        began_(loop.now()),
        worker_(loop.make_worker("seed sink", 1)) {
    next_try_.set_after({});
  }

 private:
  using Next = Result<std::optional<SeedRequest>>;

  void try_next() {
    if (untried_.empty()) {
      const std::vector<io::Address> sources = what_.sources();
      untried_.assign(sources.begin(), sources.end());
    }
    if (untried_.empty()) return give_up({EAGAIN, "no other member is known"});
    source_ = untried_.front();
    untried_.pop_front();
    is_checking_ = what_.checks_source_first;
    dial();
  }

  void dial() {
    link_ = network_.dial(source_, service_name);
    link_->start({.on_message = std::bind_front(&Fetcher::on_reply, this),
                  .on_close = [this](const Error& error) { blame_source(error.message); },
                  .on_progress = silence_.listener()});
    SeedRequest request;
    request.set_volume(what_.volume.bytes());
    request.set_index_min(what_.index_min);
    request.set_salvages(what_.salvages);
    ask(request);
  }

  void ask(SeedRequest request) {
    request.set_skips_bad_pages(what_.skips_bad_pages);
    link_->send(request.SerializeAsString());
    silence_.start();
  }

  // The folder is not touched until some source has a snapshot for it.
  void on_reply(std::string_view bytes) {
    silence_.stop();
    SeedReply reply;
    if (!parse(reply, bytes)) return blame_source("its reply makes no sense");
    if (reply.has_refusal())
      return blame_source(reply.refusal(), reply.is_damaged() ? EBADMSG : EAGAIN);
    if (is_checking_) {
      is_checking_ = !reply.listing().empty() && !reply.listing().rbegin()->has_object();
      return is_checking_ ? ask({}) : dial();
    }
    worker_->compute(
        [this, reply = std::move(reply)]() -> Next {
          if (!sink_) sink_ = TRY(SeedSink::open(Folder(what_.folder)));
          auto next = TRY(sink_->take(reply));
          if (!next) sink_.reset();
          return next;
        },
        this_try_.guard([this](const Next& next) {
          if (!next) return give_up({EAGAIN, next.error().message});
          if (*next) return ask(**next);
          link_.reset();
          std::exchange(what_.on_done, nullptr)();
        }));
  }

  void blame_source(std::string_view reason, int code = EAGAIN) {
    give_up({code, fmt::format("cannot fetch it from {}: {}", source_.text(), reason)});
  }

  void give_up(const Error& trouble) {
    link_.reset();
    silence_.stop();
    this_try_.renew();
    worker_->run([this] { sink_.reset(); }, [] {});
    next_try_.set_after(untried_.empty() ? back_off(loop_.now() - began_, pause_min, pause_max)
                                         : Duration{});
    if (what_.on_trouble) what_.on_trouble(trouble);
  }

  io::Loop& loop_;
  io::Network& network_;
  Fetch what_;
  Instant began_;
  /// In this round.
  std::deque<io::Address> untried_;
  io::Address source_;
  /// As for Fetch::checks_source_first.
  bool is_checking_ = false;
  io::SilenceLimit silence_{loop_, peer_patience, [this] { blame_source("it does not answer"); }};
  std::unique_ptr<io::Link> link_;
  Lifetime this_try_;
  /// The worker's.
  std::unique_ptr<SeedSink> sink_;
  std::unique_ptr<io::Worker> worker_;
  io::Timer next_try_{loop_, [this] { try_next(); }};
};

}  // namespace

Hold serve_seeds(io::Loop& loop, io::Port& port, std::function<Result<Path>(VolumeId)> folder_of,
                 std::function<void(VolumeId)> flush) {
  return Hold([service = std::make_unique<SeedService>(loop, port, std::move(folder_of),
                                                       std::move(flush))] {});
}

Hold fetch(io::Loop& loop, io::Network& network, Fetch what) {
  return Hold([fetcher = std::make_unique<Fetcher>(loop, network, std::move(what))] {});
}

}  // namespace perdure::kit::copies
