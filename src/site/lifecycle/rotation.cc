#include "site/lifecycle/rotation.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"
#include "site/config/ports.h"
#include "site/etcd/member.h"
#include "site/identity/part_folder.h"
#include "site/status/shard_health.h"

namespace perdure::site {
namespace {

using net::Course;
using net::KeyIds;
using net::KeySet;

constexpr Duration survey_patience = 2s;
/// A part syncs its key file before it answers.
constexpr Duration save_patience = 10s;
constexpr Duration restart_patience = 30s;
constexpr std::size_t listed_max = 10;

std::string listing(std::vector<std::string> lines) {
  if (const std::size_t count = lines.size(); count > listed_max) {
    lines.resize(listed_max);
    lines.push_back(fmt::format("and {} more", count - listed_max));
  }
  return fmt::format("\n  {}\n", fmt::join(lines, "\n  "));
}

const std::string& machine_of(const Part& part) {
  return part.machine ? part.machine->name : part.name;
}

/// A server may run on another machine than the one that lists it, with that machine's key file.
bool answers_for_its_machine(const Attendee& one) {
  return one.reply &&
         (!is_server(one.part.kind) || is_same_host(one.address.host, one.part.machine->host));
}

}  // namespace

Result<Rotation::Outcome> Rotation::add() {
  KeySet keys = context_.keys.held();
  if (keys.second_is_old) {
    return fail(EBUSY, "the last rotation is unfinished; end it with `perdure key retire`");
  }
  if (keys.keys.size() == 1) keys.keys.emplace_back(random_bytes(net::Key::secret_bytes));
  return step_to(keys, Course::forward, nullptr);
}

Result<Rotation::Outcome> Rotation::undo_add() {
  const KeySet& held = context_.keys.held();
  if (held.second_is_old) {
    return fail(EBUSY,
                "the new key is in use; finish with `perdure key retire`, and then add another");
  }
  const auto is_ready = [id = held.ids().in_use](const KeyIds& ids) { return ids.in_use == id; };
  return step_to({{held.keys.front()}}, Course::back, is_ready);
}

Result<Rotation::Outcome> Rotation::use() {
  const KeySet& held = context_.keys.held();
  if (held.keys.size() == 1)
    return fail(ENOENT, "there is no new key; `perdure key add` makes one");
  const KeySet wanted = held.second_is_old ? held : KeySet{{held.keys[1], held.keys[0]}, true};
  return step_to(wanted, Course::forward,
                 [id = wanted.ids().in_use](const KeyIds& ids) { return ids.holds(id); });
}

Result<Rotation::Outcome> Rotation::retire() {
  const KeySet& held = context_.keys.held();
  if (!held.ids().next.empty()) {
    return fail(EBUSY,
                "every part would be locked out, as the old key is still in use; run "
                "`perdure key use` first, or `perdure key add --undo` to drop the new one");
  }
  const auto is_ready = [id = held.ids().in_use](const KeyIds& ids) { return ids.in_use == id; };
  return step_to({{held.keys.front()}}, Course::forward, is_ready);
}

/// Without `is_ready`, the step can lock nobody out.
Result<Rotation::Outcome> Rotation::step_to(const KeySet& wanted, Course course,
                                            const Test& is_ready) {
  const KeyIds ids = wanted.ids();
  survey();
  TRY(check_none_is_ahead(ids, course));
  if (is_ready) {
    TRY(check_none_is_unlisted());
    // Those that missed the step before.
    if (course == Course::forward) spread(context_.keys.held().ids(), course);
    if (auto locked_out = failing(is_ready, true); !locked_out.empty()) {
      return fail(
          EBUSY,
          "that could lock these out:{}Start them, copy this machine's key file to those that "
          "lack a key, and repeat this command. To go on without one, name it with --without.",
          listing(std::move(locked_out)));
    }
  }
  TRY(net::save_keys(context_.site.key_file, wanted, course));
  context_.keys.replace(wanted);
  // A part that started since the first look may have read the file before it changed.
  survey();
  spread(ids, course);

  const auto has_them = [&](const KeyIds& held) { return held == ids; };
  if (auto missed = failing(has_them, true); is_ready && !missed.empty()) {
    return fail(EIO,
                "the step is unfinished, which does no harm:{}Mend that, and repeat this command.",
                listing(std::move(missed)));
  }
  const auto is_done = [&](const Attendee& one) { return one.reply && has_them(one.keys()); };
  return Outcome{.keys = ids,
                 .parts = static_cast<std::size_t>(std::ranges::count_if(attendees_, is_done)),
                 .left_behind = failing(has_them, false)};
}

Result<> Rotation::check_none_is_unlisted() const {
  coordinator::NodeAdmin nodes(*context_.loop, *context_.network, context_.site.node_addresses());
  const auto replies = context_.wait_for<coordinator::NodeAdmin::Replies>(
      [&](auto done) { nodes.ask_all({}, survey_patience, done); });
  return check_nodes_are_listed({*replies, context_.site.shard_count}, context_.site);
}

void Rotation::survey() {
  options_.on_progress("asking the parts");
  // A part that has its folder and does not listen yet may have read the key file already.
  const auto is_starting = [&](const Attendee& one) {
    if (one.reply || !one.part.machine) return false;
    if (!one.is_stopped()) return one.reply.error().code == EAGAIN;
    return holder_of(one.part) || (one.part.kind == Kind::etcd && is_healthy(context_, one.part));
  };
  for (const Instant deadline = context_.loop->now() + survey_patience;; context_.run_for(50ms)) {
    attendees_ = find_attendees(context_);
    call_roll(context_, attendees_, {}, survey_patience);
    bool is_settled = true;
    for (Attendee& one : attendees_) {
      if (!is_starting(one)) continue;
      one.reply = fail(EAGAIN, "it runs, but does not listen; wait for it, or restart it");
      is_settled = false;
    }
    if (is_settled || context_.loop->now() > deadline) return;
  }
}

Result<> Rotation::check_none_is_ahead(const KeyIds& wanted, Course course) const {
  const KeyIds own = context_.keys.held().ids();
  bool any_accepts = false;
  const Attendee* refuser = nullptr;
  for (const Attendee& one : attendees_) {
    if (!one.reply && one.reply.error().code == EACCES) refuser = &one;
    any_accepts |= one.reply && !(one.part.machine && is_here(one.part));
    if (!one.reply || net::may_change(one.keys(), wanted, course) || own.follow(one.keys()))
      continue;
    return fail(ESTALE,
                "{} holds key {}, and this machine's file has {}; run this on {}, or copy the key "
                "file from there to {}",
                one.part.name, one.keys().text(), own.text(), machine_of(one.part),
                context_.site.key_file.string());
  }
  if (refuser == nullptr || any_accepts || is_left_out(refuser->part)) return {};
  return fail(EACCES, "{}: {}", refuser->part.name, refuser->reply.error().message);
}

bool Rotation::is_left_out(const Part& part) const {
  const std::set<std::string>& without = options_.without;
  return without.contains(part.name) || (part.machine && (without.contains(part.machine->name) ||
                                                          without.contains(part.machine->rack)));
}

std::vector<std::string> Rotation::failing(const Test& test, bool heeds_without) const {
  std::set<std::string> with_good_file;
  for (const Attendee& one : attendees_) {
    if (with_good_file.contains(machine_of(one.part))) continue;
    if (!one.part.machine || answers_for_its_machine(one) || is_here(one.part))
      with_good_file.insert(machine_of(one.part));
  }
  std::map<std::string, std::string> causes;
  for (const Attendee& one : attendees_) {
    const std::string& machine = machine_of(one.part);
    if (heeds_without && is_left_out(one.part)) continue;
    if (one.is_stopped()) {
      if (!with_good_file.contains(machine)) causes.emplace(machine, "none of its parts answers");
    } else if (!one.reply || !one.reply->error().empty()) {
      causes[machine] =
          one.part.name + ": " + (one.reply ? one.reply->error() : one.reply.error().message);
    } else if (!test(one.keys())) {
      causes[machine] = fmt::format("{} holds key {}", one.part.name, one.keys().text());
    }
  }
  std::vector<std::string> lines;
  lines.reserve(causes.size());
  for (const auto& [machine, cause] : causes)
    lines.push_back(fmt::format("{}: {}", machine, cause));
  return lines;
}

void Rotation::spread(const KeyIds& wanted, Course course) {
  PartRequest request;
  request.set_key_in_use(wanted.in_use);
  request.set_next_key(wanted.next);
  request.set_previous_key(wanted.previous);
  request.set_goes_back(course == Course::back);
  const auto is_behind = [&](const Attendee& one) {
    // Its machine's file may have been given a key that the part has not taken up.
    return one.reply && (one.keys() != wanted || course == Course::back) &&
           net::may_change(one.keys(), wanted, course);
  };
  const auto is_etcd = [](const Attendee& one) { return one.part.kind == Kind::etcd; };
  const auto rest = std::ranges::stable_partition(
      attendees_, [&](const Attendee& one) { return is_behind(one) && !is_etcd(one); });
  options_.on_progress(fmt::format("telling {} parts", rest.begin() - attendees_.begin()));
  call_roll(context_, {attendees_.begin(), rest.begin()}, request, save_patience);
  for (Attendee& member : rest) {
    if (is_behind(member) && !restart_etcd(member, request, wanted)) break;
  }
}

bool Rotation::restart_etcd(Attendee& member, const PartRequest& request, const KeyIds& wanted) {
  options_.on_progress("restarting " + member.part.name);
  const bool was_healthy = is_healthy(context_, member.part);
  call_roll(context_, {&member, 1}, request, save_patience);
  if (member.reply && !member.reply->error().empty()) return true;
  for (const Instant deadline = context_.loop->now() + restart_patience;
       context_.loop->now() < deadline;) {
    context_.run_for(20ms);
    call_roll(context_, {&member, 1}, {}, survey_patience);
    const bool is_back = member.reply && member.keys() == wanted;
    if (is_back && (!was_healthy || is_healthy(context_, member.part))) return true;
  }
  member.reply = fail(ETIMEDOUT, "it has not come back from its restart; see its log");
  return false;
}

}  // namespace perdure::site
