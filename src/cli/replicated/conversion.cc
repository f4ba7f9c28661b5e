#include "cli/replicated/conversion.h"

#include "cli/output.h"
#include "cli/replicated/moving.h"
#include "kit/copies/copy.h"
#include "kit/copies/seeding.h"
#include "kit/core/identity.h"
#include "kit/sqlite/open.h"
#include "kit/sqlite/sqlite_backend.h"
#include "servers/storage/storage.h"
#include "serving/volume_requests.h"
#include "site/server_marks.h"
#include "volumes/position_log.h"

namespace perdure::cli {
namespace {

constexpr Duration shard_patience = 40s;

struct Past {
  kit::Lineage lineage;
  /// As in kit::Progress.
  std::uint64_t logged = 0;
};

/// Fails unless the folder holds the volume that the name is bound to.
Result<Past> read_past(const site::Part& server, const names::Entry& bound) {
  using kit::sqlite::Database;
  const auto backend = TRY(kit::sqlite::make_backend(
      TRY(Database::open(kit::sqlite::database_file(server.dir()), Database::Mode::read_write))));
  backend->begin();
  const std::optional<kit::Identity> identity = backend->identity();
  const kit::Progress progress = backend->progress();
  const std::vector<names::Position> earlier = backend->lineage();
  TRY(backend->status());
  backend->roll_back();
  if (!identity || identity->volume() != bound.volume()) {
    return fail(ESTALE, "{} does not hold the data of {}; put its own folder back",
                server.dir().string(), server.name);
  }
  // A rebind leaves the former volume's progress, and no name.
  return Past{{earlier, kit::position_of(*identity, progress)},
              identity->name().empty() ? 0 : progress.logged};
}

class Conversion {
 public:
  Conversion(const site::Context& context, const site::Part& server, const names::Entry& bound)
      : context_(context),
        server_(server),
        bound_(bound),
        volume_(VolumeId::parse(bound.volume()).value_or(VolumeId{})) {}

  Result<Path> run() {
    const Past past = TRY(read_past(server_, bound_));
    {
      const Draft draft(server_.dir() / "converting");
      const auto status = TRY(shard().describe());
      if (!status || has_source(*status)) TRY(seed(past, draft.path()));
    }
    Path old = TRY(set_folder_aside(server_));
    TRY(set_mark(server_, site::Mark::stopped, volume_));
    TRY(set_mark(server_, site::Mark::replicated, volume_));
    return old;
  }

 private:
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
    if (server_.kind != site::Kind::storage || servers::is_owned_storage(server_.dir())) {
      return kit::copies::make_first_copy(server_.dir(), copy);
    }
    const Draft owned(copy.parent_path() / "owned");
    TRY(servers::convert_storage(server_.dir(), {}, owned.path()));
    return kit::copies::make_first_copy(owned.path(), copy);
  }

  Result<> seed(const Past& past, const Path& draft) {
    const kit::Lineage& lineage = past.lineage;
    TRY(check_has_passed(lineage, bound_.position()));
    TRY(make_folders(draft));
    const Path copy = draft / "first";
    const volumes::Stamp stamp = TRY(make_first_copy(copy));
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
    volumes::Reply reply = TRY(shard().create(request));
    if (reply.has_logged()) {
      TRY(check_has_passed(lineage, reply.logged()));
      *request.mutable_has_passed() = reply.logged();
      reply = TRY(shard().create(request));
    }
    if (reply.has_logged()) return fail(EBUSY, "{} is running elsewhere; stop it", server_.name);
    if (reply.has_log_is_at()) {
      return fail(ESTALE, "{}",
                  volumes::explain_being_ahead(server_.name, past.logged, reply.log_is_at()));
    }
    return await_copies();
  }

  /// It waits for as long as that takes, and says what for.
  Result<> await_copies() {
    for (;; context_.run_for(50ms)) {
      const auto status = TRY(shard().describe());
      if (!status) return fail(ESTALE, "{} has been retired or rebound meanwhile", server_.name);
      if (!has_source(*status)) return {};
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
  const names::Entry& bound_;
  VolumeId volume_;
  Progress progress_;
};

}  // namespace

Result<Path> convert_server(const site::Context& context, const site::Part& server,
                            const names::Entry& bound) {
  return Conversion(context, server, bound).run();
}

}  // namespace perdure::cli
