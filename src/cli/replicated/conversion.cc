#include "cli/replicated/conversion.h"

#include "base/presence.h"
#include "cli/output.h"
#include "cli/replicated/moving.h"
#include "cli/replicated/room.h"
#include "io/folder_bytes.h"
#include "kit/copies/copy.h"
#include "kit/copies/seeding.h"
#include "kit/core/identity.h"
#include "kit/sqlite/open.h"
#include "kit/sqlite/sqlite_backend.h"
#include "servers/storage/storage.h"
#include "serving/served_folder.h"
#include "serving/volume_requests.h"
#include "site/identity/server_marks.h"
#include "store/log/config.h"
#include "volumes/position_log.h"

namespace perdure::cli {
namespace {

using site::Intent;

constexpr Duration shard_patience = 40s;
/// A member with less has been filled by its copy.
constexpr std::uint64_t room_bytes_min = 1 << 20;

struct Past {
  kit::Lineage lineage;
  /// As in kit::Progress.
  std::uint64_t logged = 0;
};

Result<std::unique_ptr<kit::Backend>> open_backend(const site::Part& server) {
  using kit::sqlite::Database;
  return kit::sqlite::make_backend(
      TRY(Database::open(kit::sqlite::database_file(server.dir()), Database::Mode::read_write)));
}

Result<std::optional<kit::Identity>> read_identity(const site::Part& server) {
  // To open an empty one would put other files beside it.
  const auto file = TRY(status_if_present(kit::sqlite::database_file(server.dir()), STATX_SIZE));
  if (!file || file->stx_size == 0) return std::nullopt;
  const auto backend = TRY(open_backend(server));
  backend->begin();
  std::optional<kit::Identity> identity = backend->identity();
  TRY(backend->status());
  backend->roll_back();
  return identity;
}

/// Fails unless the folder holds that volume.
Result<Past> read_past(const site::Part& server, VolumeId volume) {
  const auto backend = TRY(open_backend(server));
  backend->begin();
  const std::optional<kit::Identity> identity = backend->identity();
  const kit::Progress progress = backend->progress();
  const std::vector<names::Position> earlier = backend->lineage();
  TRY(backend->status());
  backend->roll_back();
  if (!identity || identity->volume() != volume.bytes()) {
    return fail(ESTALE, "{} does not hold the data of {}; put its own folder back",
                server.dir().string(), server.name);
  }
  // A rebind leaves the former volume's progress, and no name.
  return Past{{earlier, kit::position_of(*identity, progress)},
              identity->name().empty() ? 0 : progress.logged};
}

class Conversion {
 public:
  /// Only a rebind has `bind`.
  Conversion(const site::Context& context, const site::Part& server, VolumeId volume,
             std::function<Result<>()> bind = nullptr)
      : context_(context), server_(server), volume_(volume), bind_(std::move(bind)) {
    intent_.set_command(bind_ ? Intent::REBIND : Intent::REPLICATE);
    intent_.set_volume(volume.bytes());
  }

  /// The name service has heard of the position `known`.
  Result<Path> run(const names::Position& known) {
    const Past past = TRY(read_past(server_, volume_));
    {
      const Draft draft(server_.dir() / "converting");
      const auto status = TRY(shard().describe());
      if (!status || has_source(*status) || TRY(drop_unchecked_copies(*status, past))) {
        TRY(check_has_passed(past.lineage, known));
        TRY(make_folders(draft.path()));
        const Path copy = draft.path() / "first";
        const volumes::Stamp stamp = TRY(make_first_copy(copy));
        // Otherwise the copies of an earlier try take up some of the room.
        if (!status) TRY(check_room(TRY(io::bytes_in(copy))));
        if (bind_) TRY(bind_());
        TRY(seed(past, copy, stamp));
      }
    }
    Path old = TRY(set_data_aside(server_, intent_, [this]() -> Result<> {
      if (check_unchanged_) TRY(std::exchange(check_unchanged_, nullptr)());
      is_tentative_ = false;
      return {};
    }));
    TRY(finish_conversion(server_, volume_));
    return old;
  }

  /// After a failure. Fails unless the server can start again.
  Result<> take_back() {
    if (is_tentative_) {
      TRY(resume_intent(server_));
      if (TRY(shard().revert())) TRY(site::IntentFile(server_).clear());
    }
    return site::check_is_settled(server_);
  }

 private:
  Result<bool> shares_its_files() const {
    return server_.kind == site::Kind::storage && !TRY(servers::is_owned_storage(server_.dir()));
  }

  /// The host may have changed the files since an interrupted command sent them.
  Result<bool> drop_unchecked_copies(const volumes::VolumeStatus& status, const Past& past) {
    if (!TRY(shares_its_files()) || !TRY(site::IntentFile(server_).read()) ||
        !past.lineage.contains(status.volume().position())) {
      return false;
    }
    return shard().revert();
  }

  /// A rebind may be the only way back to service, so a majority will do for it.
  Result<> check_room(std::uint64_t bytes, const volumes::VolumeStatus& status = {}) const {
    const std::map<NodeId, std::uint64_t> members = ask_for_room(context_, volume_);
    std::vector<std::string> lacks;
    for (const auto& [node, room] : members) {
      const auto copy = status.copies().find(node.value());
      if (room >= bytes ||
          (copy != status.copies().end() && copy->second.phase() == volumes::CopyState::WHOLE))
        continue;
      lacks.push_back(fmt::format("node-{} has {} MiB", node.value(), room >> 20));
    }
    if (lacks.empty() ||
        (bind_ && members.size() - lacks.size() >= store::quorum_of(members.size()))) {
      return {};
    }
    return fail(ENOSPC, "there is no room for the copies of {}: {}", server_.name,
                fmt::join(lacks, ", "));
  }

  static bool has_source(const volumes::VolumeStatus& status) {
    return !status.volume().replication().source().empty();
  }

  [[nodiscard]] serving::VolumeRequests shard() const {
    return {context_, server_, volume_, serving::wait_up_to(shard_patience)};
  }

  [[nodiscard]] Result<> check_has_passed(const kit::Lineage& lineage,
                                          const names::Position& position) const {
    if (lineage.contains(position)) return {};
    return fail(ESTALE, "{} is a backup or a clone: it lacks writes that {} has confirmed",
                server_.dir().string(), server_.name);
  }

  Result<volumes::Stamp> make_first_copy(const Path& copy) {
    progress_.show("copying " + server_.dir().string());
    if (!TRY(shares_its_files())) return kit::copies::make_first_copy(server_.dir(), copy);
    const Draft owned(copy.parent_path() / "owned");
    check_unchanged_ = TRY(servers::convert_storage(server_.dir(), {}, owned.path()));
    return kit::copies::make_first_copy(owned.path(), copy);
  }

  Result<> seed(const Past& past, const Path& copy, volumes::Stamp stamp) {
    const kit::Lineage& lineage = past.lineage;
    const auto port = TRY(context_.network->listen({server_.machine->host, 0}));
    const Hold seeds =
        kit::copies::serve_seeds(*context_.loop, *port, [&copy](VolumeId) { return Path(copy); });

    volumes::Request request;
    request.mutable_settings()->set_is_stopped(true);
    request.set_source(port->address().text());
    request.mutable_source_stamp()->set_index(stamp.index);
    request.mutable_source_stamp()->set_hash(stamp.hash);
    *request.mutable_has_passed() = lineage.current();
    request.set_confirmed(past.logged);
    request.set_is_copy(TRY(serving::is_unserved_copy(server_.dir(), volume_)));
    TRY(site::IntentFile(server_).save(intent_));
    is_tentative_ = true;
    volumes::Reply reply = TRY(shard().create(request));
    if (reply.has_logged()) {
      TRY(check_has_passed(lineage, reply.logged()));
      *request.mutable_has_passed() = reply.logged();
      reply = TRY(shard().create(request));
    }
    if (reply.has_logged()) return fail(EBUSY, "{} is running elsewhere; stop it", server_.name);
    if (reply.cannot_judge_copy())
      return fail(ESTALE, "{}", volumes::explain_being_a_copy(server_.name));
    if (reply.has_log_is_at()) {
      return fail(ESTALE, "{}",
                  volumes::explain_being_ahead(server_.name, past.logged, reply.log_is_at()));
    }
    return await_copies(kit::copies::Folder(copy));
  }

  /// It waits for as long as that takes, and says what for.
  Result<> await_copies(const kit::copies::Folder& source) {
    for (Instant next_look = context_.loop->now() + 1s;; context_.run_for(50ms)) {
      const auto status = TRY(shard().describe());
      if (!status) return fail(ESTALE, "{} has been retired or rebound meanwhile", server_.name);
      if (!has_source(*status)) return {};
      if (context_.loop->now() >= next_look) {
        TRY(check_room(room_bytes_min, *status));
        // A failed read marks it, and no node would ever get it then.
        TRY(source.check_whole());
        next_look = context_.loop->now() + 1s;
      }
      std::string trouble;
      for (const auto& [node, copy] : status->copies()) {
        if (copy.phase() != volumes::CopyState::FAILED) continue;
        trouble = fmt::format("; node-{}: {}", node, copy.trouble());
      }
      progress_.show("sending it to the nodes" + trouble);
    }
  }

  const site::Context& context_;
  const site::Part& server_;
  VolumeId volume_;
  std::function<Result<>()> bind_;
  Intent intent_;
  servers::CheckUnchanged check_unchanged_;
  /// The shard may have heard of this try, and the folder still has all the data.
  bool is_tentative_ = false;
  Progress progress_;
};

}  // namespace

Result<Path> convert_server(const site::Context& context, const site::Part& server,
                            const names::Entry& bound) {
  Conversion conversion(context, server, VolumeId::parse(bound.volume()).value());
  Result<Path> old = conversion.run(bound.position());
  if (old) return old;
  return fail(old.error().code, "{}.\n{} is stopped, and has lost nothing. Repeat this command{}",
              old.error().message, server.name,
              conversion.take_back() ? ", or start it as it was with `perdure up`" : "");
}

Result<Path> convert_new_volume(const site::Context& context, const site::Part& server,
                                VolumeId volume, std::function<Result<>()> bind) {
  return Conversion(context, server, volume, std::move(bind)).run({});
}

Result<> finish_conversion(const site::Part& server, VolumeId volume) {
  TRY(set_mark(server, site::Mark::stopped, volume));
  TRY(set_mark(server, site::Mark::replicated, volume));
  return site::IntentFile(server).clear();
}

Result<> check_is_not_blank(const site::Part& server) {
  if (!TRY(has_own_data(server)) || kit::copies::Folder(server.dir()).is_copy() ||
      TRY(read_identity(server))) {
    return {};
  }
  return fail(ENODATA,
              "{} holds no server's data, and may be what a failed copy has left. Put a whole "
              "backup there, or empty the folder to go on from the nodes' best copy",
              kit::sqlite::database_file(server.dir()).string());
}

Result<> check_kind_of_data(const site::Part& server) {
  // One that is not in site.toml may be of any kind.
  if (!is_server(server.kind) || !TRY(has_own_data(server)) ||
      kit::copies::Folder(server.dir()).is_copy())
    return {};
  const std::string kind = TRY(read_identity(server)).value_or(kit::Identity()).kind();
  if (kind.empty() || kind == name_of(server.kind)) return {};
  return fail(EINVAL,
              "{} holds the data of a {} server, not of a {} server, so this has changed nothing",
              server.dir().string(), kind, name_of(server.kind));
}

Result<bool> holds_volume(const site::Part& server, VolumeId volume) {
  if (!TRY(has_own_data(server))) return false;
  const Result<Past> past = read_past(server, volume);
  if (!past && past.error().code != ESTALE) return std::unexpected(past.error());
  return past.has_value();
}

}  // namespace perdure::cli
