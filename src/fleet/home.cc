#include "fleet/home.h"

#include <algorithm>

#include "fleet/differences.h"
#include "fleet/names.h"
#include "fleet/rollout.h"

namespace perdure::fleet {
namespace {

constexpr std::string_view fleet_prefix = "fleet/";
constexpr std::string_view shelf_kind = "release";
/// So that a rollout takes nothing from a site that is resuming.
constexpr Duration first_round_after = 2s;
/// Rounds are so far apart at least, and the home shard's node sends one request in so long.
constexpr Duration pause_min = 100ms;
constexpr Duration pause_for_a_slice = 500us;
/// While nothing changes, the pause grows to this.
constexpr Duration pause_max = 4s;
constexpr Duration courier_kept_for = 30s;
constexpr int commands_remembered = 64;
/// Of those that a revision keeps.
constexpr std::size_t changes_max = 20;
constexpr std::size_t line_bytes_max = 200;

/// From the present revision. A fleet that has none needs no shelf.
std::vector<std::string> all_differences(const Fleet& fleet, const Shelf* shelf,
                                         const Revision& revision, const Release& release) {
  const bool is_new = fleet.revisions().empty() || fleet.is_removed();
  const Revision before = is_new ? Revision() : present(fleet);
  std::vector<std::string> lines =
      differences(is_new ? Release() : *shelf->find(before.release()), release);
  std::ranges::move(differences(before, revision), std::back_inserter(lines));
  return lines;
}

}  // namespace

struct Home::Kept {
  Fleet fleet;
  Shelf shelf;
  /// Null while there has been no round for long.
  std::unique_ptr<Courier> courier;
  bool is_in_round = false;
  /// They are answered by the next round that begins.
  std::vector<Done> askers;
  /// As of the last round.
  std::string report;
  Duration pause{};
  Instant round_allowed_at;
  Hold timer;
  Lifetime lifetime;
};

Home::Home(process::Facilities& facilities, process::ShardLog& log, process::Notes& notes,
           CheckServers check_servers)
    : facilities_(facilities), log_(log), notes_(notes), check_servers_(std::move(check_servers)) {
  for (const std::string& key : notes_.keys(fleet_prefix)) {
    Kept& kept = keep(key.substr(fleet_prefix.size()));
    kept.fleet = read_note<Fleet>(notes_, key);
    if (!kept.fleet.has_trust()) derive_trust(kept.fleet);
    // An accepted loss may have taken its latest plans, which other shards still follow.
    const auto status = log_.store().find_status(log_.shard());
    if (status && kept.fleet.plan().ballot() < status->era()) {
      doubt_reach(kept.fleet);
      save(kept);
    }
    if (!kept.fleet.is_settled()) set_round(kept, first_round_after);
  }
  // A crash has cut short a fleet's first apply, or its removal.
  for (const std::string& name : Shelf::fleets_in(notes_, shelf_kind)) {
    if (find(name) == nullptr) Shelf(notes_, shelf_kind, name).keep_only({});
  }
}

Home::~Home() = default;

Home::Kept& Home::keep(const std::string& name) {
  std::unique_ptr<Kept>& kept = fleets_[name];
  if (!kept) kept.reset(new Kept{.shelf = Shelf(notes_, shelf_kind, name)});
  kept->fleet.set_name(name);
  return *kept;
}

Home::Kept* Home::find(const std::string& name) const {
  const auto found = fleets_.find(name);
  return found == fleets_.end() ? nullptr : found->second.get();
}

void Home::serve(const Request& request, const outside::Spec& program, Done done) {
  if (!request.has_list() && !request.has_show()) return done(change(request, program));
  Kept* kept = find(request.name());
  if (request.show() && kept != nullptr) {
    kept->askers.push_back(std::move(done));
    return hurry(*kept);
  }
  Reply reply;
  if (kept != nullptr) *reply.mutable_fleet() = kept->fleet;
  if (request.has_list()) {
    for (const auto& [name, other] : fleets_) reply.add_names(name);
  }
  done(std::move(reply));
}

std::vector<std::string> Home::failed() const {
  std::vector<std::string> names;
  for (const auto& [name, kept] : fleets_) {
    if (kept->fleet.phase() == Fleet::FAILED && !kept->fleet.is_removed()) names.push_back(name);
  }
  return names;
}

Result<Reply> Home::change(const Request& request, const outside::Spec& program) {
  if (request.apply().has_dry_run()) return apply(request, program);
  Reply reply;
  Kept* kept = find(request.name());
  const auto& commands = (kept != nullptr ? kept->fleet : Fleet::default_instance()).commands();
  if (const auto done = std::ranges::find(commands, request.id(), &Fleet::Command::id);
      done != commands.end()) {
    reply.set_revision(done->revision());
    return reply;
  }
  if (!request.has_apply() && (kept == nullptr || kept->fleet.is_removed()))
    return request.has_remove() ? Result<Reply>(reply) : no_such_fleet(request.name());
  if (request.follows() != (commands.empty() ? 0 : commands.rbegin()->id())) {
    return fail(ESTALE,
                "{0} has just been changed by another command; see `perdure fleet history {0}`",
                request.name());
  }
  if (request.has_apply()) {
    reply = TRY(apply(request, program));
    kept = find(request.name());
  } else if (request.has_undo()) {
    reply.set_is_repeat(repeats_undo(kept->fleet, request.undo()));
    if (!reply.is_repeat()) TRY(undo(*kept, request.undo(), request.author()));
  } else if (request.has_scale()) {
    for (const std::uint64_t release : {kept->fleet.plan().target(), kept->fleet.plan().fallback()})
      TRY(check_count(kept->shelf.find(release)->spec(), request.scale()));
    note_event(*kept, fmt::format("scaled from {} to {} by {}", kept->fleet.plan().count(),
                                  request.scale(), request.author()));
    scale(kept->fleet, request.scale());
  } else if (request.has_remove()) {
    note_event(*kept, "removed by " + request.author());
    remove(kept->fleet);
  } else {
    return fail(EINVAL, "the node does not know this request");
  }
  reply.set_revision(present(kept->fleet).number());
  Fleet::Command& command = *kept->fleet.add_commands();
  command.set_id(request.id());
  command.set_revision(reply.revision());
  if (kept->fleet.commands_size() > commands_remembered)
    kept->fleet.mutable_commands()->DeleteSubrange(0, 1);
  save(*kept);
  hurry(*kept);
  return reply;
}

Result<Reply> Home::apply(const Request& request, const outside::Spec& program) {
  const Request::Apply& asked = request.apply();
  TRY(check_fleet_name(request.name()));
  const Kept* known = find(request.name());
  if (known == nullptr && fleets_.size() >= fleets_max)
    return fail(ENOSPC, "a site has at most {} fleets; `perdure fleet rm` removes one", fleets_max);
  const Fleet& fleet = known != nullptr ? known->fleet : Fleet::default_instance();
  const bool is_live = known != nullptr && !fleet.is_removed();

  Release release;
  *release.mutable_spec() = program;
  release.set_restarts_always(asked.restarts_always());
  Revision revision;
  revision.set_count(asked.has_count() ? asked.count() : is_live ? fleet.plan().count() : 1);
  *revision.mutable_policy() = asked.policy();
  revision.set_program(program.executable_path().substr(0, line_bytes_max));
  TRY(check_count(program, revision.count()));

  Reply reply;
  const Shelf* shelf = known != nullptr ? &known->shelf : nullptr;
  for (std::string& line : all_differences(fleet, shelf, revision, release))
    reply.add_changes(std::move(line));
  if (is_live) *reply.mutable_fleet() = fleet;
  if (asked.has_dry_run()) return reply;

  Kept& kept = keep(request.name());
  if (is_live && reply.changes().empty() && fleet.phase() != Fleet::FAILED) {
    renew(kept.fleet, facilities_.loop.random());
    return reply;
  }
  release.set_id(facilities_.loop.random() | 1U);
  for (const auto& [id, other] : kept.shelf.all()) {
    if (is_live && differences(other, release).empty()) release.set_id(id);
  }
  kept.shelf.add(release);
  revision.set_release(release.id());
  add(kept, std::move(revision), request.author());
  return reply;
}

Result<> Home::undo(Kept& kept, std::uint64_t number, const std::string& author) {
  const Fleet& fleet = kept.fleet;
  const Revision* earlier = number == 0 ? last_good_revision(fleet) : find_revision(fleet, number);
  if (earlier == nullptr) {
    return fail(
        ENOENT, "{0} has no {1}; `perdure fleet history {0}` lists what is kept", fleet.name(),
        number == 0 ? "earlier revision to go back to" : fmt::format("revision {}", number));
  }
  Revision copy = copy_of(fleet, *earlier, number != 0);
  const outside::Spec& spec = kept.shelf.find(copy.release())->spec();
  TRY(check_count(spec, copy.count()));
  TRY(check_servers_(spec));
  add(kept, std::move(copy), author);
  return {};
}

void Home::add(Kept& kept, Revision revision, const std::string& author) {
  std::vector<std::string> lines =
      all_differences(kept.fleet, &kept.shelf, revision, *kept.shelf.find(revision.release()));
  if (kept.fleet.revisions().empty() || kept.fleet.is_removed()) lines.clear();
  if (lines.size() > changes_max) {
    lines[changes_max - 1] = fmt::format("and {} more", lines.size() - changes_max + 1);
    lines.resize(changes_max);
  }
  revision.clear_changes();
  for (const std::string& line : lines) revision.add_changes(line.substr(0, line_bytes_max));
  revision.set_wall_ns(facilities_.loop.wall_time().count());
  revision.set_author(author.substr(0, line_bytes_max));
  const std::uint64_t copied = revision.copy_of();
  add_revision(kept.fleet, std::move(revision), facilities_.loop.random());
  note_event(kept, fmt::format("revision {}{} stored by {}", present(kept.fleet).number(),
                               copied == 0 ? "" : fmt::format(", a copy of {},", copied), author));
}

// A release is added before the note that names it and erased after, so no crash leaves one short.
void Home::save(Kept& kept) {
  Fleet& fleet = kept.fleet;
  const std::string key = std::string(fleet_prefix) + fleet.name();
  // Only the slices' copies need a new version, and a settled fleet sends none.
  if (!fleet.is_settled()) {
    fleet.mutable_plan()->set_ballot(log_.ballot().value());
    fleet.mutable_plan()->set_index(log_.appended().next().value());
  }
  notes_.put(key, fleet.SerializeAsString());
  std::set<std::uint64_t> named{fleet.plan().fallback()};
  for (const Revision& revision : fleet.revisions()) named.insert(revision.release());
  kept.shelf.keep_only(named);
}

void Home::note_event(const Kept& kept, std::string_view text) const {
  facilities_.note_event("fleet", kept.fleet.name(), text);
}

void Home::hurry(Kept& kept) {
  kept.pause = {};
  if (kept.is_in_round) return;
  set_round(kept, std::max(kept.round_allowed_at - facilities_.loop.now(), Duration{}));
}

void Home::set_round(Kept& kept, Duration delay) {
  kept.timer = facilities_.loop.after(delay, [this, &kept] { begin_round(kept); });
}

void Home::begin_round(Kept& kept) {
  kept.is_in_round = true;
  // A slice must never act on a plan that a crash could take back.
  Slice orders;
  *orders.mutable_plan() = kept.fleet.plan();
  orders.set_reach(kept.fleet.reach());
  log_.when_confirmed(kept.lifetime.guard([this, &kept, orders = std::move(orders),
                                           asks_all = kept.fleet.is_reach_unknown()]() mutable {
    const auto shards = static_cast<std::uint32_t>(
        log_.store().find_status(log_.shard()).value().config().shard_count());
    if (!kept.courier || kept.courier->is_stale()) {
      kept.courier = std::make_unique<Courier>(facilities_, kept.fleet.name(), kept.shelf, shards);
    }
    const std::uint32_t slices = asks_all ? shards : std::min(orders.reach(), shards);
    kept.round_allowed_at =
        facilities_.loop.now() + std::max(pause_min, pause_for_a_slice * slices);
    const std::uint64_t index = orders.plan().index();
    // They are to see what the fleet does under its latest plan.
    std::vector<Done> askers;
    if (index == kept.fleet.plan().index()) askers.swap(kept.askers);
    kept.courier->begin_round(std::move(orders), slices,
                              [this, &kept, index, askers = std::move(askers)]() mutable {
                                end_round(kept, index, std::move(askers));
                              });
  }));
}

void Home::end_round(Kept& kept, std::uint64_t plan_index, std::vector<Done> askers) {
  kept.is_in_round = false;
  Fleet& fleet = kept.fleet;
  if (plan_index != fleet.plan().index()) {
    std::ranges::move(askers, std::back_inserter(kept.askers));
    return hurry(kept);
  }
  Reply reply;
  *reply.mutable_fleet() = fleet;
  *reply.mutable_report() = kept.courier->sum_of_round();
  for (Done& done : askers) done(reply);

  const Report recent = kept.courier->recent_sum();
  take_step(kept, recent);
  if (fleet.is_removed() && fleet.is_settled()) {
    for (Done& done : kept.askers) done(Reply());
    const std::string name = fleet.name();
    notes_.erase(std::string(fleet_prefix) + name);
    kept.shelf.keep_only({});
    fleets_.erase(name);
    return;
  }
  const std::string report = recent.SerializeAsString();
  const bool has_news = std::exchange(kept.report, report) != report;
  if (!kept.askers.empty() || plan_index != fleet.plan().index()) return hurry(kept);
  if (fleet.is_settled()) {
    kept.timer = facilities_.loop.after(courier_kept_for, [&kept] { kept.courier.reset(); });
    return;
  }
  kept.pause =
      has_news ? Duration{} : std::min(kept.pause + kept.pause / 4 + pause_min / 4, pause_max);
  set_round(kept, std::max(kept.round_allowed_at - facilities_.loop.now(), kept.pause));
}

void Home::take_step(Kept& kept, const Report& report) {
  Fleet& fleet = kept.fleet;
  const Fleet before = fleet;
  advance(fleet, report, facilities_.loop.random());
  if (fleet.SerializeAsString() == before.SerializeAsString()) return;
  const Revision revision = present(fleet);
  if (is_rolling(before) && fleet.phase() == Fleet::DONE)
    note_event(kept, fmt::format("revision {} is rolled out", revision.number()));
  if (is_rolling(before) && fleet.phase() == Fleet::FAILED) {
    const std::string failure =
        fmt::format("revision {} has failed: {}", revision.number(), fleet.failure());
    note_event(kept, failure);
    if (revision.policy().auto_undo() && revision.copy_of() == 0 && undo(kept, 0, "auto_undo"))
      fleet.set_failure(failure);
  }
  save(kept);
}

}  // namespace perdure::fleet
