#include "cli/name_watch.h"

#include <algorithm>

#include "names/cache.h"
#include "site/config/ports.h"
#include "site/identity/part_folder.h"
#include "site/identity/server_marks.h"
#include "site/status/roll_call.h"

namespace perdure::cli {

using site::Kind;

NameWatch::NameWatch(const site::Context& context, std::string name)
    : context_(context),
      name_(std::move(name)),
      table_(names::subscribe(*context.loop, *context.network,
                              context.site.addresses_of(Kind::names), [](const auto&) {})) {}

Result<names::Entry> NameWatch::await_entry() const {
  return persist(context_, [&]() -> Result<names::Entry> {
    if (is_switched_off()) return saved_entry();
    if (table_->is_current() && !table_->may_be_behind()) return entry();
    return fail(ETIMEDOUT, "no names replica says whether {} is running; start one, and try again",
                name_);
  });
}

Result<> NameWatch::await_retirement(const names::Entry& before) const {
  return persist(context_, [&]() -> Result<> {
    const names::Entry now = entry();
    if (!is_switched_off() && (now.binding() == 0 || !now.volume().empty())) {
      return fail(ETIMEDOUT,
                  "the retirement of {} is saved, but no names replica has taken it up, so it "
                  "may still serve; see `perdure status`, and repeat this",
                  name_);
    }
    if (!answers(before)) return {};
    return fail(ETIMEDOUT, "the retirement of {} is saved, but it still serves at {}; stop it",
                name_, before.address());
  });
}

bool NameWatch::answers(const names::Entry& entry) const {
  const auto address = io::Address::parse(entry.address());
  if (!address) return false;
  site::Attendee server{.part = {.name = name_}, .address = *address};
  site::call_roll(context_, {&server, 1}, {}, names_patience);
  return server.reply.has_value();
}

bool NameWatch::is_switched_off() const {
  const auto is_stopped = [](const site::Part& part) {
    const auto holder = site::find_holder(part);
    return holder && !holder->has_value();
  };
  const auto is_off = [&](const site::Part& part) {
    const bool matters = part.kind == Kind::names || part.name == name_;
    return site::is_local(part.machine->host) && (!matters || is_stopped(part));
  };
  if (!std::ranges::all_of(context_.site.parts, is_off)) return false;
  if (std::ranges::all_of(context_.site.parts_of(Kind::node), is_stopped)) return true;
  // Nodes run replicated servers, so only a pinned one's folder shows that it is stopped.
  const site::Part* server = context_.site.find(name_);
  if (server == nullptr || site::may_be_replicated(context_.site, *server)) return false;
  const Result<names::Entry> saved = saved_entry();
  return saved && !saved->is_replicated();
}

Result<names::Entry> NameWatch::saved_entry() const {
  names::Table table;
  table.learn(entry());
  for (const site::Part& part : context_.site.parts) {
    if (part.kind != Kind::names && part.kind != Kind::node) continue;
    const names::Cached cached =
        TRY(names::open_cache(part.dir() / (part.kind == Kind::names ? names::replica_cache_name
                                                                     : names::node_cache_name)));
    if (are_different_sites(cached.site(), context_.site.id)) continue;
    for (const names::Entry& saved : cached.entries) table.learn(saved);
  }
  return *table.find(name_);
}

names::Entry NameWatch::entry() const {
  const names::Entry* found = table_->find(name_);
  names::Entry entry = found != nullptr ? *found : names::Entry{};
  entry.set_name(name_);
  return entry;
}

}  // namespace perdure::cli
