#include "cli/replicated/salvage.h"

#include <unistd.h>

#include <list>
#include <set>

#include "backup/connection.h"
#include "cli/replicated/moving.h"
#include "kit/copies/combining.h"
#include "kit/copies/gathering.h"
#include "kit/copies/mending.h"
#include "kit/copies/seeding.h"
#include "serving/volume_requests.h"

namespace perdure::cli {
namespace {

using kit::copies::Copy;
using kit::copies::SpooledRecords;

/// From its first failure. One that makes headway takes as long as it needs.
constexpr Duration fetch_patience = 40s;
constexpr Duration node_patience = 10s;

struct Source {
  std::string node;
  io::Address address;
  kit::copies::Offer offer;
  /// Its last record, once it has been given all that the nodes' spools have.
  std::uint64_t reach = offer.index();

  [[nodiscard]] auto rank() const { return std::tuple(reach, offer.index(), offer.is_whole()); }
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
  SpooledRecords spooled;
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
  std::ranges::stable_sort(poll.sources, std::greater(), &Source::rank);
  return poll;
}

/// No one spool need be whole, if each record is sound in some.
void add_spools(const site::Context& context, VolumeId volume, Poll& poll) {
  kit::copies::Gathering what{.volume = volume, .after = UINT64_MAX};
  for (const Source& source : poll.sources) {
    what.peers.push_back(source.address);
    if (source.offer.has_hash()) what.after = std::min(what.after, source.offer.index());
  }
  bool is_done = false;
  what.on_done = [&](SpooledRecords records) {
    poll.spooled = std::move(records);
    is_done = true;
  };
  const Hold gathering = kit::copies::gather(*context.loop, *context.network, std::move(what));
  while (!is_done) context.run_for(5ms);
  poll.may_improve |= poll.spooled.may_lack_some;
  for (Source& source : poll.sources) {
    if (!source.offer.has_hash()) continue;
    source.reach = poll.spooled.reach_from({source.offer.index(), source.offer.hash()}).index;
  }
  std::ranges::stable_sort(poll.sources, std::greater(), &Source::rank);
}

struct Salvage {
  const site::Context& context;
  VolumeId volume;
  Path folder;

  Result<std::uint64_t> run(std::uint64_t index_min, std::uint64_t last) const {
    const serving::Waiter waiter = serving::wait_up_to(fetch_patience);
    std::set<std::string> failed;
    // A read that has failed here may have passed for damage, so each source gets a second try.
    std::set<std::string> tried;
    std::optional<Error> failure;
    // Those that have failed for damage, and have yet to be combined.
    std::vector<Source> damaged;
    for (std::uint64_t fetched = 0;;) {
      Poll poll = poll_nodes(context, volume);
      add_spools(context, volume, poll);
      const auto best = std::ranges::find_if(
          poll.sources, [&](const Source& one) { return !failed.contains(one.node); });
      const std::uint64_t offered = best == poll.sources.end() ? 0 : best->reach;
      const bool is_short = std::max(offered, fetched) < std::max(last, index_min);
      // A log that has lost records cannot tell what a node that has failed to read may have.
      const bool is_in_doubt =
          std::max(offered, fetched) != last && (poll.doubt || poll.spooled.may_lack_some);
      Result<std::uint64_t> done = fetched;
      if (!damaged.empty() && std::max(offered, fetched) < damaged.front().reach) {
        if (damaged.size() > 1) done = combine(damaged, poll);
        damaged.clear();
      } else if (((is_short && poll.may_improve) || is_in_doubt) && waiter("")) {
        context.run_for(500ms);
      } else if (is_short && poll.silence && std::max(offered, fetched) >= index_min) {
        return std::unexpected(another_may("all of the log in its copy", *poll.silence));
      } else if (offered >= std::max(index_min, fetched + 1)) {
        done = fetch(poll, [&] { return transfer(*best, false); });
        if (!done && done.error().code != ENOSPC && tried.insert(best->node).second &&
            done.error().code != ETIMEDOUT) {
          fetched = 0;
          continue;
        }
        if (!done) failed.insert(best->node);
        if (!done && done.error().code == EBADMSG) {
          damaged.push_back(*best);
        } else if (!done) {
          // Only damage is a reason to make do with an older copy.
          index_min = offered;
        }
      } else {
        if (fetched == 0) TRY(check_has_none(poll, failure ? failure : poll.doubt));
        return fetched;
      }
      if (!done && done.error().code == ENOSPC) return done;
      if (!done) failure = done.error();
      fetched = done ? *done : 0;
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

  Result<std::uint64_t> combine(const std::vector<Source>& sources, const Poll& poll) const {
    return fetch(poll, [&]() -> Result<> {
      const Path database = kit::copies::Folder(folder).database();
      const Draft draft(folder / "copy-combining");
      TRY(make_folders(draft.path()));
      std::vector<Path> parts;
      for (const Source& source : sources) {
        TRY(transfer(source, true));
        TRY(move_file(database, parts.emplace_back(draft.path() / source.node)));
      }
      for (const char* suffix : {"-wal", "-shm", "-seals"})
        ::unlink((Path(database) += suffix).c_str());
      TRY(kit::copies::combine_databases(parts, draft.path() / "result"));
      return move_file(draft.path() / "result", database);
    });
  }

  static Result<> move_file(const Path& from, const Path& to) {
    if (::rename(from.c_str(), to.c_str()) == 0) return {};
    return fail_errno("cannot rename {}", from.string());
  }

  /// `fill` puts the data in the folder. Gives its last record, once it has passed every check.
  Result<std::uint64_t> fetch(const Poll& poll, const std::function<Result<>()>& fill) const {
    const auto copy = TRY(Copy::open(folder, volume));
    const auto check = [&] {
      copy->set_mark(0);
      while (const Copy::Job job = copy->take_job()) job();
      return copy->flush();
    };
    TRY(copy->condemn("it is being fetched"));
    TRY(fill());
    TRY(copy->on_fetched());
    TRY(check());
    if (auto flaws = copy->take_flaws(); !flaws.empty()) {
      TRY(mend(std::move(flaws), poll));
      TRY(copy->on_mended());
      TRY(check());
    }
    if (copy->state().phase != Copy::Phase::whole) {
      const auto verdict = TRY(kit::copies::Folder(folder).marks()).verdict;
      return fail(verdict == kit::copies::Verdict::damaged_rows ? EBADMSG : EIO,
                  "the fetched copy is not whole: {}", copy->state().trouble);
    }
    while (const std::string* next = poll.spooled.successor_of(copy->state().applied)) {
      TRY(copy->apply(*next));
      TRY(kit::copies::Folder(folder).check_whole());
    }
    TRY(copy->flush());
    TRY(kit::copies::Folder(folder).check_whole());
    return copy->state().flushed.index;
  }

  Result<> transfer(const Source& source, bool skips_bad_pages) const {
    std::optional<Result<>> outcome;
    serving::Waiter waiter;
    const auto on_trouble = [&](const Error& trouble) {
      if (!waiter) waiter = serving::wait_up_to(fetch_patience);
      if (Result<> goes_on = waiter(trouble.message); !goes_on) outcome = std::move(goes_on);
      if (trouble.code == EBADMSG) outcome = std::unexpected(trouble);
    };
    const Hold fetching =
        kit::copies::fetch(*context.loop, *context.network,
                           {.folder = folder,
                            .volume = volume,
                            .index_min = source.offer.index(),
                            .salvages = true,
                            .skips_bad_pages = skips_bad_pages,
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

Result<std::uint64_t> salvage(const site::Context& context, VolumeId volume, const Path& folder,
                              std::uint64_t index_min, std::uint64_t last) {
  return Salvage{context, volume, folder}.run(index_min, last);
}

bool has_best_copy(const site::Context& context, VolumeId volume, std::string_view node) {
  const std::vector<Source> sources = poll_nodes(context, volume).sources;
  return !sources.empty() && sources[0].node == node && sources[0].offer.index() > 0 &&
         (sources.size() == 1 || sources[0].rank() > sources[1].rank());
}

}  // namespace perdure::cli
