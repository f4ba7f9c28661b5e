#include "site/identity/founding.h"

#include "names/bindings.h"
#include "site/config/site_file.h"
#include "site/identity/recorded_id.h"
#include "site/status/roll_call.h"

namespace perdure::site {
namespace {

constexpr Duration replica_patience = 2s;

std::vector<Attendee> ask_replicas(const Context& context) {
  std::vector<Attendee> replicas;
  for (const Part& part : context.site.parts_of(Kind::names)) {
    replicas.push_back({part, part.address});
  }
  call_roll(context, replicas, {}, replica_patience);
  return replicas;
}

std::unexpected<Error> is_not_new(std::string_view evidence) {
  return fail(EEXIST,
              "every node is empty, but the site is not new: {}. Put the nodes' folders back, or "
              "give their processes up with `perdure shard accept-loss`",
              evidence);
}

/// It blocks, on a loop of its own.
Result<> check_parts(const Path& site_file) {
  const Context context = TRY(Context::open(TRY(read_site(site_file))));
  const std::vector<Attendee> replicas = ask_replicas(context);
  for (const Attendee& replica : replicas) {
    if (replica.reply && !replica.reply->is_empty()) {
      return is_not_new(fmt::format("the folder of {} has served", replica.part.name));
    }
  }
  for (const Attendee& replica : replicas) {
    if (replica.reply) continue;
    return fail(EAGAIN,
                "shards are created only once every names replica has answered, and {} has not",
                replica.part.name);
  }
  if (context.site.id == SiteId{} || can_record_id(context.site)) return {};
  return is_not_new(
      fmt::format("{} has an `id`, which a new site must not have unless the file "
                  "can be rewritten",
                  site_file.string()));
}

}  // namespace

void FoundingCheck::check(control::Done<void> done) {
  names::list_bindings(
      control_, lifetime_.guard([this, done = std::move(done)](const auto& bindings) mutable {
        if (!bindings) return done(std::unexpected(bindings.error()));
        if (!bindings->empty()) {
          return done(is_not_new(fmt::format("{} is bound", bindings->front().name())));
        }
        if (!worker_) worker_ = context_.loop->make_worker("founding", 1);
        worker_->compute([file = context_.site.file] { return check_parts(file); },
                         std::move(done));
      }));
}

SiteId remembered_id(const Context& context) {
  if (context.site.id != SiteId{}) return context.site.id;
  for (const Attendee& replica : ask_replicas(context)) {
    if (replica.reply && replica.reply->site_id() != 0) return SiteId{replica.reply->site_id()};
  }
  return {};
}

}  // namespace perdure::site
