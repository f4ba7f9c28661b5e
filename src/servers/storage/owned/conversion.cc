// Turns the folder of a storage server that shares its files into that of an owned volume.

#include <fcntl.h>
#include <unistd.h>

#include "base/hash.h"
#include "kit/core/engine.h"
#include "kit/sqlite/open.h"
#include "servers/storage/owned/import.h"
#include "servers/storage/owned/service.h"
#include "servers/storage/pinned/shared/mount_points.h"

namespace perdure::servers {
namespace storage::owned {
namespace {

using kit::sqlite::Database;

/// All but the kit's tables, and those that both kinds of volume have.
constexpr const char* shared_tables = R"(
  SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT GLOB 'kit_*' AND name NOT GLOB 'sqlite_*'
    AND name NOT IN ('versions', 'audit', 'guards', 'holds', 'locks', 'stale_handles', 'visitors')
)";

/// A start brings old formats up to date, finishes unanswered changes, follows a moved folder, and
/// checks what the holders of locks have seen. It also takes their locks on the host again.
Result<> start_and_stop(kit::Program& program, bool audit) {
  const kit::Engine::Clocks clocks{.now = Instant::clock::now(),
                                   .wall_time = std::chrono::system_clock::now().time_since_epoch(),
                                   .admitted_at = Instant::max()};
  const auto engine =
      TRY(kit::Engine::start(*program.backend, *program.service,
                             {.name = program.backend->identity().value_or(kit::Identity{}).name(),
                              .kind = program.kind,
                              .nonce = hash64(random_bytes(sizeof(std::uint64_t))),
                              .audit = audit,
                              .clocks = clocks}));
  return engine->finish(clocks);
}

Result<> copy_database(const Path& source, const Path& target) {
  std::error_code error;
  for (const char* suffix : {"", "-wal", "-seals"}) {
    std::filesystem::copy_file(kit::sqlite::database_file(source) += suffix,
                               kit::sqlite::database_file(target) += suffix, error);
    // The seals are made again if they are missing.
    if (error && (error.value() != ENOENT || suffix != std::string_view("-seals")))
      return fail(error.value(), "cannot copy the database of {}: {}", source.string(),
                  error.message());
  }
  return {};
}

/// An owned volume does not know which files a holder has read. So one that may have missed another
/// program's write, in a gap of its locks, loses those.
class Holders {
 public:
  explicit Holders(Database& database)
      : database_(database),
        gaps_(database.rows<ProcessId, std::int64_t, std::int64_t>(
            "SELECT process, began, ended FROM lock_gaps ORDER BY rowid")) {
    for (auto& row :
         database.rows<std::string, std::int64_t>("SELECT identity, modified FROM set_times")) {
      own_times_.insert(std::move(row));
    }
  }

  void see(const Inode& file) {
    if (!file.is_file()) return;
    const std::int64_t modified_ns = to_ns(file.first_status().stx_mtime);
    for (const auto& [process, began_ns, ended_ns] : gaps_) {
      if (began_ns < modified_ns && modified_ns < ended_ns &&
          !own_times_.contains({file.identity(), modified_ns})) {
        losers_.insert(process);
      }
    }
  }

  void carry_over(kit::Backend& backend) {
    for (const auto& [process, began_ns, ended_ns] : gaps_) {
      if (losers_.contains(process)) continue;
      database_.run("INSERT INTO inherited_gaps VALUES (NULL, ?, ?, ?)", process, began_ns,
                    ended_ns);
    }
    for (const ProcessId process : losers_)
      database_.run("DELETE FROM locks WHERE process = ?", process);
    for (const kit::Lease& lease : backend.leases()) {
      const bool is_standing = lease.holder.handle == HandleId{};
      if (is_standing && losers_.contains(lease.holder.process)) backend.erase_lease(lease.token);
    }
  }

 private:
  Database& database_;
  std::vector<std::tuple<ProcessId, std::int64_t, std::int64_t>> gaps_;
  /// Times in a gap that the server itself gave to files, with their identities.
  std::set<std::tuple<std::string, std::int64_t>> own_times_;
  std::set<ProcessId> losers_;
};

Result<> convert_database(kit::Backend& backend, Database& database, Tree tree, TreeWatch& watch,
                          const Path& source) {
  backend.begin();
  InodeNumbers numbers(database);
  Objects objects(database, tree, numbers, source / "kept", [](ObjectId /*id*/) { return false; });
  MountPoints disks(database, tree, objects);
  TRY(objects.start());
  // The start just before this has forgotten the disks that were given up.
  TRY(disks.start(false, INT64_MAX));
  if (disks.has_missing() || database.value<int>("SELECT 1 FROM intents LIMIT 1")) {
    return fail(EBUSY,
                "{} has unfinished changes, or waits for a disk. Start its server, see that it "
                "serves, and stop it",
                source.string());
  }
  const auto old_tables = database.rows<std::string>(shared_tables);

  Volume volume(database);
  TRY(volume.declare_tables());
  Holders holders(database);
  TRY(Import(backend, volume, tree, objects, watch, std::bind_front(&Holders::see, &holders))
          .run());
  holders.carry_over(backend);
  for (const auto& [table] : old_tables)
    database.script(fmt::format("DROP TABLE {}", table).c_str());
  TRY(backend.commit());
  TRY(backend.flush());
  return backend.upkeep();
}

}  // namespace
}  // namespace storage::owned

Result<CheckUnchanged> convert_storage(const Path& source, const Path& root, const Path& target,
                                       std::vector<Path> hidden) {
  using kit::sqlite::Database;
  bool has_audit = false;
  {
    const auto database =
        TRY(Database::open(kit::sqlite::database_file(source), Database::Mode::read_only));
    if (storage::owned::is_in(*database))
      return fail(EEXIST, "{} is an owned volume already", source.string());
    has_audit = database->value<int>("SELECT 1 FROM audit LIMIT 1").has_value();
  }
  // It holds its callers' locks on the host for as long as the result is kept.
  kit::Program shared = TRY(open_storage(source, root, hidden));
  TRY(storage::owned::start_and_stop(shared, has_audit));

  const Path draft = Path(target) += ".unfinished";
  std::error_code ignored;
  std::filesystem::remove_all(draft, ignored);
  const Hold tidy([&] { std::filesystem::remove_all(draft, ignored); });
  TRY(make_folders(draft));
  TRY(storage::owned::copy_database(source, draft));
  hidden.insert(hidden.end(), {source, draft});
  storage::Tree tree = TRY(storage::Tree::open(root.empty() ? source / "files" : root, hidden));
  storage::owned::TreeWatch watch(tree.root());
  {
    Database* database = nullptr;
    const kit::Program owned =
        TRY(kit::sqlite::open_program(draft, shared.kind, [&](Database& opened) {
          database = &opened;
          return nullptr;
        }));
    TRY(storage::owned::convert_database(*owned.backend, *database, std::move(tree), watch,
                                         source));
  }
  TRY(TRY(storage::Inode::at(kit::sqlite::database_file(draft))).sync());
  TRY(sync_folder(draft));
  if (::rename(draft.c_str(), target.c_str()) != 0)
    return fail_errno("cannot make {}", target.string());
  TRY(sync_folder(absolute(target).parent_path()));
  return [shared = std::move(shared), watch = std::move(watch)] { return watch.check(); };
}

}  // namespace perdure::servers
