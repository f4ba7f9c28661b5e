#include "cli/replicated/fetching.h"

#include <list>
#include <set>

#include "backup/connection.h"
#include "cli/output.h"
#include "cli/replicated/moving.h"
#include "kit/copies/copy.h"
#include "kit/copies/losses.h"
#include "kit/copies/mending.h"
#include "kit/copies/seeding.h"
#include "kit/copies/seeding.pb.h"
#include "serving/volume_requests.h"

namespace perdure::cli {
namespace {

using kit::copies::Copy;

/// From its first failure. One that makes headway takes as long as it needs.
constexpr Duration fetch_patience = 40s;
constexpr Duration node_patience = 10s;

/// Waits until a copy has synced the whole log, or no member's is whole. Gives the log's last
/// record.
Result<std::uint64_t> await_copies(const site::Context& context, const site::Part& server,
                                   VolumeId volume) {
  const serving::Waiter waiter = serving::wait_up_to(fetch_patience);
  const serving::VolumeRequests shard(context, server, volume, waiter);
  for (;; context.run_for(100ms)) {
    const auto status = TRY(shard.describe());
    if (!status) return 0;
    const std::uint64_t last = status->volume().replication().last().index();
    const auto has_all = [&](const auto& copy) {
      return copy.second.phase() == volumes::CopyState::WHOLE && copy.second.flushed() >= last;
    };
    const auto is_not_whole = [](const auto& copy) {
      return copy.second.phase() == volumes::CopyState::SEEDING;
    };
    if (std::ranges::any_of(status->copies(), has_all) ||
        std::ranges::all_of(status->copies(), is_not_whole)) {
      return last;
    }
    TRY(waiter(fmt::format("no copy of {} has all of its log; see `perdure status`", server.name)));
  }
}

struct Source {
  std::string node;
  io::Address address;
  kit::copies::Offer offer;
};

/// After an accepted loss, the best copy may be ahead of the log or behind it, of a volume that the
/// log lacks, or on a node that is no member any more. So every node is asked.
struct Poll {
  /// All that have answered, the best first.
  std::vector<Source> sources;
  /// A node that has not, and one that cannot tell what it has.
  std::optional<Error> silence;
  std::optional<Error> doubt;
  bool may_improve = false;
};

Poll poll_nodes(const site::Context& context, VolumeId volume) {
  kit::copies::SeedRequest request;
  request.set_volume(volume.bytes());
  request.set_asks_for_offer(true);
  const std::vector<site::Part> nodes = context.site.parts_of(site::Kind::node);
  std::list<backup::Connection> links;
  for (const site::Part& node : nodes) {
    links.emplace_back(context, node, kit::copies::service_name).send(request);
  }
  const Instant deadline = context.loop->now() + node_patience;
  Poll poll;
  for (auto next = links.begin(); const site::Part& node : nodes) {
    backup::Connection& link = *next++;
    const auto reply = link.receive<kit::copies::SeedReply>(deadline);
    if (!reply) {
      poll.silence = reply.error();
      continue;
    }
    if (reply->has_refusal()) poll.doubt = link.blame(reply->refusal()).error();
    poll.may_improve |= reply->has_refusal() || reply->offer().may_recover();
    poll.sources.push_back({node.name, node.address, reply->offer()});
  }
  std::ranges::stable_sort(poll.sources, std::greater(), [](const Source& source) {
    return std::pair(source.offer.index(), source.offer.is_whole());
  });
  return poll;
}

/// Makes one sound copy in `folder`, out of whatever the nodes have.
struct Salvage {
  const site::Context& context;
  VolumeId volume;
  Path folder;

  /// Gives its last record, or 0 if no node has a copy with `index_min`. The log ends at `last`.
  Result<std::uint64_t> run(std::uint64_t index_min, std::uint64_t last) const {
    const serving::Waiter waiter = serving::wait_up_to(fetch_patience);
    std::set<std::string> failed;
    std::optional<Error> failure;
    for (std::uint64_t fetched = 0;;) {
      const Poll poll = poll_nodes(context, volume);
      const auto best = std::ranges::find_if(
          poll.sources, [&](const Source& one) { return !failed.contains(one.node); });
      const std::uint64_t offered = best == poll.sources.end() ? 0 : best->offer.index();
      if (std::max(offered, fetched) < std::max(last, index_min) && poll.may_improve &&
          waiter("")) {
        context.run_for(500ms);
      } else if (offered >= std::max(index_min, fetched + 1)) {
        const Result<std::uint64_t> done = fetch(*best, poll);
        if (!done && done.error().code == ENOSPC) return done;
        if (!done) {
          failed.insert(best->node);
          failure =
              Error{done.error().code, fmt::format("{}: {}", best->node, done.error().message)};
          // Only damage is a reason to make do with an older copy.
          if (!failure->message.contains("damaged")) index_min = offered;
        }
        fetched = done.value_or(0);
      } else if (fetched > 0) {
        return fetched;
      } else {
        TRY(check_has_none(poll, failure ? failure : poll.doubt));
        return 0;
      }
    }
  }

  static Result<> check_has_none(const Poll& poll, const std::optional<Error>& failure) {
    if (failure) return fail(failure->code, "no node's copy can be used: {}", failure->message);
    if (poll.may_improve) return fail(EAGAIN, "a copy is being checked; see `perdure status`");
    if (poll.silence) return std::unexpected(another_may("a whole copy", *poll.silence));
    return {};
  }

  static Error another_may(std::string_view have, const Error& silence) {
    return {ETIMEDOUT,
            fmt::format("no node that answers has {}, but another may: {}. Start it or, if its "
                        "disk is lost, start it empty or take it out of site.toml",
                        have, silence.message)};
  }

  Result<std::uint64_t> fetch(const Source& source, const Poll& poll) const {
    const auto copy = TRY(Copy::open(folder, volume));
    const auto check = [&] {
      copy->set_mark(source.offer.index());
      while (const Copy::Job job = copy->take_job()) job();
      return copy->flush();
    };
    TRY(copy->condemn("it is being fetched"));
    TRY(transfer(source));
    TRY(copy->on_fetched());
    TRY(check());
    if (auto flaws = copy->take_flaws(); !flaws.empty()) {
      TRY(mend(std::move(flaws), poll));
      TRY(copy->on_mended());
      TRY(check());
    }
    if (copy->state().phase != Copy::Phase::whole) {
      return fail(EBADMSG, "the fetched copy is not whole: {}", copy->state().trouble);
    }
    return copy->state().flushed.index;
  }

  Result<> transfer(const Source& source) const {
    std::optional<Result<>> outcome;
    serving::Waiter waiter;
    const auto on_trouble = [&](const std::string& reason) {
      if (!waiter) waiter = serving::wait_up_to(fetch_patience);
      if (Result<> goes_on = waiter(reason); !goes_on) outcome = std::move(goes_on);
      if (reason.contains("damaged")) outcome = fail(EBADMSG, "{}", reason);
    };
    const Hold fetching =
        kit::copies::fetch(*context.loop, *context.network,
                           {.folder = folder,
                            .volume = volume,
                            .index_min = source.offer.index(),
                            .salvages = true,
                            .sources = [&] { return std::vector{source.address}; },
                            .on_trouble = on_trouble,
                            .on_done = [&] { outcome.emplace(); }});
    while (!outcome) context.run_for(20ms);
    return *outcome;
  }

  /// A block counts as lost only if every node has been asked for it.
  Result<> mend(std::vector<kit::copies::Flaw> flaws, const Poll& poll) const {
    std::optional<Result<std::vector<kit::copies::Flaw>>> left;
    const auto peers = [&, waiter = serving::wait_up_to(fetch_patience)] {
      kit::copies::Peers all{.has_whole = poll.silence || !waiter(""), .are_all_known = true};
      std::ranges::transform(poll.sources, std::back_inserter(all.addresses), &Source::address);
      return all;
    };
    const Hold mending =
        kit::copies::mend(*context.loop, *context.network,
                          {.folder = folder,
                           .volume = volume,
                           .flaws = std::move(flaws),
                           .peers = peers,
                           .on_done = [&](auto outcome) { left = std::move(outcome); }});
    while (!left) context.run_for(20ms);
    if (TRY(*left).empty()) return {};
    return std::unexpected(another_may(
        "every block", poll.silence.value_or(Error{ETIMEDOUT, "one has stopped answering"})));
  }
};

}  // namespace

Result<bool> fetch_volume(const site::Context& context, const site::Part& server, VolumeId volume,
                          const Path& folder, Loss loss) {
  using kit::copies::Losses;
  Progress progress;
  progress.show("fetching a copy of " + server.name);
  const std::uint64_t last = TRY(await_copies(context, server, volume));
  const Draft draft(folder / "fetching");
  const Salvage salvage{context, volume, draft.path()};
  const std::uint64_t fetched =
      TRY(salvage.run(loss == Loss::refused && last > 0 ? last : 1, last));
  if (fetched == 0) return false;
  if (TRY(await_copies(context, server, volume)) != last) {
    return fail(EBUSY, "{} ran while it was copied; stop it, and repeat this", server.name);
  }
  // The files that make it a member's copy stay behind.
  TRY(move_data(draft.path(), folder, [](const std::string& name) {
    return name.starts_with("copy") && name != Losses::file_name;
  }));
  progress.show("");
  if (fetched < last) {
    fmt::print("The best copy of {} that is left lacks the last {} of its {} records.\n",
               server.name, last - fetched, last);
  }
  if (const std::string lost = Losses::of(kit::copies::Folder(folder)).summary(); !lost.empty()) {
    fmt::print("{}: {}.\n", server.name, lost);
  }
  return true;
}

}  // namespace perdure::cli
