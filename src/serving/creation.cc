#include "serving/creation.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/presence.h"
#include "names/bindings.h"
#include "names/subscriber.h"
#include "serving/volume_requests.h"
#include "serving/volume_shards.h"
#include "site/identity/server_marks.h"
#include "site/lifecycle/intent.h"
#include "site/monitoring/exporter.h"
#include "volumes/retirement.h"

namespace perdure::serving {
namespace {

using site::Mark;

/// Most waits are over by then.
constexpr Duration complain_after = 2s;

class Creation {
 public:
  explicit Creation(const site::PartContext& context)
      : context_(context),
        part_(context.part),
        table_(names::subscribe(*context.loop, *context.network,
                                context.site.addresses_of(site::Kind::names),
                                [this](const auto&) { context_.loop->stop(); })),
        exporter_(context, *context.port, part_, {.report = [this](metrics::Page& page) {
                    page.gauge("perdure_server_ready", "0 while it waits for its volume.", 0,
                               awaited_);
                  }}) {
    for (const int number : {SIGTERM, SIGINT}) {
      signals_.push_back(context.loop->on_signal(number, [this] {
        is_told_to_stop_ = true;
        context_.loop->stop();
      }));
    }
  }

  Result<Mode> run() {
    const Result<Mode> mode = settle();
    return is_told_to_stop_ ? Mode::done : mode;
  }

 private:
  Result<Mode> settle() {
    while (entry() == nullptr && !table_->complete()) TRY(pause("it waits for the name service"));
    // A small site's servers do not otherwise wait for its nodes.
    if (!may_be_replicated(context_.site, part_) &&
        (entry() == nullptr || !entry()->is_replicated()))
      return Mode::pinned;
    if (entry() == nullptr) TRY(recover_binding());
    if (entry() == nullptr) {
      if (!TRY(is_to_be_replicated())) return Mode::pinned;
      TRY(create());
    }
    const std::optional<VolumeId> bound = VolumeId::parse(entry()->volume());
    const std::optional<VolumeId> drawn = TRY(read_mark(part_, Mark::creating));
    if (drawn && drawn != bound) TRY(abandon(*drawn));
    if (!bound) {
      return fail(ESTALE,
                  "{0} has been retired. Take it out of site.toml, or let it serve afresh with "
                  "`perdure server rebind {0}`",
                  part_.name);
    }
    // A rebind binds the name first.
    if (drawn == bound) TRY(shard_of(*bound).create());
    const auto status = TRY(shard_of(*bound).describe());
    // An empty database in its folder would pass for the data that a rebind is to go on from.
    if (!status && (entry()->is_replicated() || TRY(read_mark(part_, Mark::replicated)) == bound)) {
      return volume_is_lost();
    }
    if (!status && entry()->position().incarnation() == 0 && !entry()->former_volumes().empty()) {
      return fail(
          ESTALE,
          "{0} has been rebound, but its folder lacks that data. Put the folder back, or go "
          "on from any copy that is left with `perdure server rebind {0}`",
          part_.name);
    }
    if (status && status->volume().replication().settings().is_stopped()) {
      TRY(shard_of(*bound).set_stopped(false));
    }
    TRY(status ? set_mark(part_, Mark::replicated, *bound) : clear_mark(part_, Mark::replicated));
    TRY(clear_mark(part_, Mark::creating));
    TRY(clear_mark(part_, Mark::stopped));
    if (!status) return Mode::pinned;
    spdlog::info("{} is replicated, so the nodes run it. `perdure status --json` names its log",
                 part_.name);
    return Mode::done;
  }

  [[nodiscard]] const names::Entry* entry() const { return table_->find(part_.name); }

  /// Files that were put in a new storage server's folder are the host's.
  Result<bool> is_to_be_replicated() const {
    return TRY(read_mark(part_, Mark::creating)) || TRY(read_mark(part_, Mark::replicated)) ||
           (context_.site.creates_replicated(part_) && !TRY(is_present(part_.dir() / "files")));
  }

  /// The control store and every table of names may be lost, while the nodes have the volume.
  Result<> recover_binding() {
    const auto found = TRY(find_volume(context_, part_, std::bind_front(&Creation::note, this)));
    if (!found || VolumeId::parse(found->id()) == TRY(read_mark(part_, Mark::creating))) return {};
    names::Entry binding;
    binding.set_name(part_.name);
    binding.set_kind(found->replication().settings().kind());
    binding.set_volume(found->id());
    binding.set_binding(1);
    std::string trouble = "it waits for the name service";
    bool is_asking = false;
    const auto control = context_.control_store();
    while (entry() == nullptr) {
      if (!std::exchange(is_asking, true)) {
        names::bind(*control, binding, [&](const Result<names::Entry>& bound) {
          is_asking = bound.has_value();
          if (!bound) trouble = bound.error().message;
        });
      }
      TRY(pause(trouble));
    }
    return {};
  }

  /// Returns once the name is bound. The volume's server does that by registering, so the name
  /// service judges it as it does any new server.
  Result<> create() {
    std::optional<VolumeId> volume = TRY(read_mark(part_, Mark::replicated));
    if (!volume) {
      volume = TRY(read_mark(part_, Mark::creating)).value_or(draw_volume(context_.site, part_));
      TRY(set_mark(part_, Mark::creating, *volume));
      TRY(shard_of(*volume).create());
    }
    while (entry() == nullptr) {
      const auto status = TRY(shard_of(*volume).describe());
      if (entry() != nullptr) break;
      if (!status) return volume_is_lost();
      // A pause ends whenever any server registers.
      const Instant next_look = context_.loop->now() + complain_after;
      while (entry() == nullptr && context_.loop->now() < next_look) {
        TRY(pause(status->trouble().empty() ? "it waits for the name service" : status->trouble()));
      }
    }
    return {};
  }

  [[nodiscard]] std::unexpected<Error> volume_is_lost() const {
    return fail(
        ESTALE,
        "{0} was replicated, but this site's nodes do not have its volume. Put their "
        "folders back, or go on from any copy that is left with `perdure server rebind {0}`",
        part_.name);
  }

  /// Another volume has the name.
  Result<> abandon(VolumeId volume) {
    bool is_done = false;
    const volumes::Retirement retirement(
        *context_.loop, *context_.network, volume_layout(context_.site), {volume},
        volumes::Retirement::Mode::retire, [&] { is_done = true; });
    while (!is_done) TRY(pause(retirement.trouble()));
    return clear_mark(part_, Mark::creating);
  }

  VolumeRequests shard_of(VolumeId volume) {
    return {context_, part_, volume, std::bind_front(&Creation::note, this)};
  }

  Result<> note(const std::string& awaited) {
    if (is_told_to_stop_) return fail(ECANCELED, "it was told to stop");
    awaited_ = awaited;
    if (context_.loop->now() - began_ >= complain_after && logged_ != awaited) {
      spdlog::warn("{} waits: {}", part_.name, logged_ = awaited);
    }
    return {};
  }

  Result<> pause(const std::string& awaited) {
    TRY(note(awaited));
    context_.run_for(250ms);
    return {};
  }

  const site::PartContext& context_;
  const site::Part& part_;
  const Instant began_ = context_.loop->now();
  std::string awaited_;
  std::string logged_;
  bool is_told_to_stop_ = false;
  std::unique_ptr<names::Subscriber> table_;
  site::Exporter exporter_;
  std::vector<Hold> signals_;
};

}  // namespace

VolumeId draw_volume(const site::Site& site, const site::Part& server) {
  const ShardId shard = deal_volume_shard(site, server);
  const volumes::Layout layout = volumes::Layout::after(site.shard_count);
  for (;;) {
    if (const VolumeId volume = VolumeId::random(); layout.shard_of(volume) == shard) return volume;
  }
}

Result<Mode> settle_mode(const site::PartContext& context) {
  TRY(site::check_is_settled(context.part));
  return TRY(has_no_data_in_sight(context.part)) ? Creation(context).run() : Mode::pinned;
}

}  // namespace perdure::serving
