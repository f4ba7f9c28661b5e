#include "cli/renewal.h"

#include <algorithm>

#include "cli/databases.h"
#include "cli/name_watch.h"
#include "cli/replicated/conversion.h"
#include "cli/replicated/fetching.h"
#include "cli/replicated/moving.h"
#include "kit/core/identity.h"
#include "kit/sqlite/open.h"
#include "serving/creation.h"
#include "serving/volume_requests.h"
#include "serving/volume_shards.h"
#include "site/config/sibling.h"
#include "site/identity/manifest.h"
#include "site/identity/server_marks.h"

namespace perdure::cli {
namespace {

using site::Intent;
using site::Mark;

class Renewer : Renewal {
 public:
  explicit Renewer(const Renewal& renewal) : Renewal(renewal) {}

  Result<VolumeId> run() {
    TRY(site::check_is_named(context.site, server));
    begun_ = TRY(resume_intent(server));
    if (server.database.empty()) TRY(check_kind_of_data(server));
    const bool was_replicated = TRY(stop_if_replicated());
    Result<VolumeId> volume = was_replicated ? renew_replicated() : renew_other();
    if (volume) {
      TRY(intent_file_.clear());
    } else if (was_replicated && !begun_ && !has_begun_to_bind_) {
      if (may_have_fetched_) TRY(remove_data(server.dir()));
      TRY(intent_file_.clear());
      volume.error().message += fmt::format(".\n{} is stopped, and is not rebound", server.name);
    } else if (was_replicated) {
      volume.error().message += fmt::format(".\n{} is stopped until this is repeated", server.name);
    }
    return volume;
  }

 private:
  /// Only the rebind of a replicated server leaves an intent.
  [[nodiscard]] bool is_repeat() const { return begun_ && begun_->command() == Intent::REBIND; }

  Result<bool> stop_if_replicated() const {
    if (!server.database.empty() || !server.root.empty()) return false;
    if (!old_) return is_repeat();
    // After an accepted loss, its shard may know nothing of it.
    const bool is_known = is_repeat() || bound.is_replicated() ||
                          TRY(read_mark(server, Mark::replicated)) == old_ ||
                          TRY(read_mark(server, Mark::creating)) == old_;
    if (!is_known && !context.site.check_can_replicate(server)) return false;
    if (is_switched_off) {
      if (!is_known && (bound.position().incarnation() > 0 || TRY(holds_volume(server, *old_))))
        return false;
      return fail(ENOTCONN,
                  "{} {} replicated, with its data on the nodes; start them, and repeat this",
                  server.name, is_known ? "is" : "may be");
    }
    if (!TRY(old_shard().describe()) && !is_known && !TRY(predecessor()).has_replication())
      return false;
    // It may only be between two starts.
    TRY(set_mark(server, Mark::stopped, *old_));
    TRY(old_shard().set_stopped(true));
    return true;
  }

  [[nodiscard]] serving::VolumeRequests old_shard() const {
    return {context, server, old_.value(), serving::wait_up_to(site_patience)};
  }

  [[nodiscard]] Result<volumes::Volume> predecessor() const {
    if (TRY(has_own_data(server)) || TRY(read_mark(server, Mark::creating)) == old_) return {};
    return find_predecessor(context, server, bound);
  }

  /// Whether another machine has started or rebound the server since the interrupted try, which
  /// left its data here. `now` says what this try would replace.
  Result<bool> is_overtaken(const Intent& now) const {
    if (!is_repeat() || !old_ || !TRY(has_own_data(server))) return false;
    // A backup of the volume that it set out to replace holds that volume too.
    if (begun_->volume() == old_->bytes() ||
        (begun_->replaced_volume() != old_->bytes() && TRY(holds_volume(server, *old_))))
      return bound.position().incarnation() > 0;
    if (begun_->replaced_volume().empty())
      return std::ranges::count(bound.former_volumes(), begun_->volume()) > 0;
    return now.replaced_volume() != begun_->replaced_volume() ||
           now.replaced_records() > begun_->replaced_records();
  }

  Result<Intent> begin() {
    Intent intent;
    intent.set_command(Intent::REBIND);
    if (is_repeat()) intent.set_volume(begun_->volume());
    if (old_) {
      intent.set_replaced_volume(old_->bytes());
      const auto status = TRY(old_shard().describe());
      if (status) intent.set_replaced_records(status->volume().replication().last().index());
    }
    if (!TRY(is_overtaken(intent))) {
      TRY(intent_file_.save(intent));
      return intent;
    }
    const Path kept = TRY(set_data_aside(server, *begun_, [] { return Result<>(); }));
    begun_.reset();
    return fail(ESTALE,
                "{} has served or been rebound since this rebind was interrupted, so that is "
                "called off. The older data that it would have gone on from is now in {}",
                server.name, kept.string());
  }

  Result<VolumeId> renew_other() {
    if (server.database.empty() && server.root.empty() && !TRY(has_own_data(server))) {
      fmt::print("{} holds no data, so {} starts empty.\n", server.dir().string(), server.name);
      if (!old_ && context.site.creates_replicated(server)) return bind_empty_volume();
    }
    return bind_pinned_volume();
  }

  Result<VolumeId> renew_replicated() {
    TRY(check_is_not_blank(server));
    Intent intent = TRY(begin());
    if (!TRY(has_own_data(server))) TRY(fetch());
    if (!context.site.creates_replicated(server)) {
      fmt::print("{} was replicated, and is now pinned to its folder, as {} says.\n", server.name,
                 context.site.file.string());
      return bind_pinned_volume();
    }
    if (!TRY(has_own_data(server))) return bind_empty_volume();

    const bool is_bound = is_repeat() && old_ && begun_->volume() == old_->bytes() &&
                          TRY(holds_volume(server, *old_));
    const VolumeId volume = is_bound ? *old_ : TRY(renew_data());
    intent.set_volume(volume.bytes());
    TRY(intent_file_.save(intent));
    const Path kept =
        TRY(convert_new_volume(context, server, volume, [&] { return bind_to(volume); }));
    fmt::print("The data that it goes on from is also in {}.\n", kept.string());
    return volume;
  }

  Result<> fetch() {
    // An interrupted fetch may have left all but the database.
    if (is_repeat()) TRY(remove_data(server.dir()));
    if (old_ && TRY(fetch_from(*old_))) return {};
    const std::optional<VolumeId> retired = VolumeId::parse(TRY(predecessor()).id());
    if (retired && TRY(fetch_from(*retired))) {
      fmt::print(
          "The last rebind of {} never gave the nodes its data, so this goes on from the volume "
          "that it retired.\n",
          server.name);
    } else {
      fmt::print("No node has a whole copy of {}, so it starts empty.\n", server.name);
    }
    return {};
  }

  Result<bool> fetch_from(VolumeId volume) {
    Result<bool> fetched = fetch_volume(context, server, volume, server.dir(), Loss::accepted);
    // A failure may leave some of the files. One that was in their way is the operator's.
    may_have_fetched_ = fetched ? *fetched : fetched.error().code != EEXIST;
    return fetched;
  }

  Result<VolumeId> renew_data() const {
    const auto suits = serving::volumes_at_home(context.site, *server.machine);
    if (server.database.empty()) return kit::sqlite::renew_volume(server.dir(), suits);
    kit::external::Claim claim = make_claim(context, server);
    claim.look_up = nullptr;
    claim.is_rebind = true;
    const kit::Program program = TRY(open_in_database(context.site, server, claim));
    return kit::renew_volume(*program.backend, suits);
  }

  Result<VolumeId> bind_pinned_volume() {
    const VolumeId volume = TRY(renew_data());
    TRY(bind_to(volume));
    return volume;
  }

  /// Its next start creates it.
  Result<VolumeId> bind_empty_volume() {
    const VolumeId volume = serving::draw_volume(context.site, server);
    TRY(set_mark(server, Mark::creating, volume));
    TRY(bind_to(volume));
    return volume;
  }

  Result<> bind_to(VolumeId volume) {
    has_begun_to_bind_ = true;
    TRY(clear_mark(server, Mark::replicated));
    TRY(site::write_manifest(server.dir(), {context.site.id, server.name}));
    return bind(volume);
  }

  const std::optional<VolumeId> old_ = VolumeId::parse(bound.volume());
  const site::IntentFile intent_file_{server};
  std::optional<Intent> begun_;
  bool may_have_fetched_ = false;
  bool has_begun_to_bind_ = false;
};

}  // namespace

Result<VolumeId> renew(const Renewal& renewal) { return Renewer(renewal).run(); }

}  // namespace perdure::cli
