#include "servers/storage/owned/service.h"

#include "base/presence.h"
#include "kit/sqlite/open.h"
#include "servers/storage/operations/dead_disk.h"
#include "servers/storage/operations/operations.h"
#include "servers/storage/operations/stale_handles.h"
#include "servers/storage/owned/mapping_check.h"
#include "servers/storage/owned/request.h"
#include "servers/storage/storage.h"

namespace perdure::servers {
namespace storage::owned {
namespace {

class OwnedStorage final : public kit::Service {
 public:
  explicit OwnedStorage(kit::sqlite::Database& database)
      : database_(database), volume_(database), locks_(database), stale_(database) {}

  Result<> start(kit::Context& context) override {
    if (database_.value<int>("SELECT 1 FROM sqlite_schema WHERE name = 'intents'")) {
      return fail(EINVAL, "{} serves plain files; convert it with `perdure server replicate`",
                  database_.file().parent_path().string());
    }
    folder_ = TRY(open_file(database_.file().parent_path(), O_PATH));
    TRY(volume_.declare_tables());
    TRY(locks_.declare_table());
    TRY(guards_.start());
    if (!volume_.has_root()) {
      Node root = volume_.make(S_IFDIR | S_IRWXU, context.wall_time().count());
      root.links = 2;
      volume_.nodes().save(root.id, root);
      volume_.set_root(root.id, 0);
    }
    after_rollback();
    return database_.status();
  }

  Result<kit::Object> attach(kit::Context& context, std::string_view folder) override {
    return halt_if_disk_is_dead(find_attached(folder), context, folder_.get());
  }

  Result<Outcome> perform(const kit::Call& call) override {
    Result<Outcome> outcome = carry_out(call);
    if (!outcome && outcome.error().code == ENOSPC && is_promised(call))
      call.context.wait_for_room();
    return halt_if_disk_is_dead(std::move(outcome), call.context, folder_.get());
  }

  bool is_unaffected(const kit::Call& call) override {
    return call.code() == PERDURE_OP_READ &&
           !volume_.nodes().has_uncommitted(ObjectId{call.object.id});
  }

  // Any change to a file's bytes saves its node.
  std::optional<std::uint64_t> subject_of(const kit::Call& call) override {
    if (call.code() != PERDURE_OP_READ) return std::nullopt;
    return call.object.id;
  }

  void list_changed_subjects(std::vector<std::uint64_t>& subjects) const override {
    for (const ObjectId id : volume_.nodes().uncommitted()) subjects.push_back(id.value());
  }

  bool must_wait(const kit::Call& call) override {
    const bool waits = is_promised(call) && !can_keep_promises(folder_.get());
    awaits_room_ |= waits;
    return waits || guards_.must_wait(call);
  }

  // New files would use up the reserve, since their rows are in the database.
  [[nodiscard]] kit::WhenFull when_full(const kit::Call& call) const override {
    if (is_promised(call)) return kit::WhenFull::wait;
    const bool adds_data = call.code() == PERDURE_OP_ALLOCATE || would_create(call).value_or(false);
    return adds_data ? kit::WhenFull::fail : Service::when_full(call);
  }

  void close(kit::Context& context, const kit::Holder& holder, const kit::Object& object) override {
    stale_.forget(holder, object);
    guards_.close(context, holder, object);
    if ((object.rights & right_of_a_mount) == 0)
      volume_.release(holder.process, ObjectId{object.id});
  }

  void end_process(kit::Context& context, ProcessId process) override {
    locks_.release_process(context, process);
    locks_.end_visits(process);
    stale_.forget_all(process);
    guards_.close_all(context, process);
    if (process != mounts) volume_.release_all(process);
  }

  void end_all_processes(kit::Context& context) override {
    locks_.release_all();
    locks_.end_visits(std::nullopt);
    stale_.forget_all(std::nullopt);
    guards_.close_all(context, std::nullopt);
    volume_.release_all(std::nullopt);
  }

  void list_locks(kit::Context& context, const calls::HoldingsQuery& query,
                  calls::Holdings& holdings) override {
    locks_.list(context, query, holdings);
  }

  [[nodiscard]] bool voids_handles() const override { return true; }

  [[nodiscard]] bool needs_commit() const override { return locks_.has_unsaved(); }

  Result<> before_commit() override {
    locks_.save();
    return {};
  }

  Result<> after_commit() override {
    volume_.nodes().after_commit();
    locks_.after_batch();
    return {};
  }

  void after_rollback() override {
    locks_.after_batch();
    locks_.load();
    stale_.load();
    guards_.load();
  }

  [[nodiscard]] bool has_chores() const override {
    return awaits_room_ || guards_.has_waiters() || volume_.nodes().has_unsaved_reads() ||
           locks_.has_chores();
  }

  Result<> do_chores(kit::Context& context) override {
    locks_.do_chores(context);
    awaits_room_ = false;
    volume_.nodes().save_reads();
    return {};
  }

 private:
  Result<kit::Object> find_attached(std::string_view folder) {
    const Node root = TRY(volume_.root());
    const Node found = TRY(Operations<Node>::find_attached(
        folder, [&](std::string_view path) { return volume_.walk(root, path); }));
    if (!found.is(root) && !volume_.is_held_by(mounts, found.id)) volume_.hold(mounts, found.id);
    return kit::Object{.id = found.id.value(),
                       .generation = volume_.generation(),
                       .rights = right_to_read | right_of_a_mount};
  }

  Result<Outcome> carry_out(const kit::Call& call) {
    if (call.operation.code() == PERDURE_OP_AWAIT_CHANGE) return check_mapping(call, volume_);
    if (std::optional<Outcome> refusal = TRY(locks_.screen(call))) return std::move(*refusal);
    if (!Operations<Node>::needs_its_file(call)) return locks_.perform(call);
    if (stale_.has(call))
      return fail(ESTALE, "this handle's file was missing for a time; open it again");
    const Node own = TRY(volume_.find(ObjectId{call.object.id}));
    if (!Operations<Node>::offers(call)) return locks_.perform(call);
    TRY(guards_.check(call));
    OwnedRequest request(call, own, database_, locks_, guards_, folder_.get());
    Outcome outcome = TRY(Operations<Node>::perform(request));
    guards_.note_outcome(call, outcome);
    return outcome;
  }

  [[nodiscard]] Result<Place> walk(const kit::Call& call, std::string_view path) const {
    OwnedRequest request(call, TRY(volume_.find(ObjectId{call.object.id})), database_, locks_,
                         guards_, folder_.get());
    return request.walk(path);
  }

  [[nodiscard]] Result<Guards::File> find_file(const kit::Call& call, std::string_view path) const {
    const std::optional<Node> file =
        path.empty() ? TRY(volume_.find(ObjectId{call.object.id})) : TRY(walk(call, path)).entry;
    if (!file) return fail(ENOENT);
    return Guards::File{file->id, file->size};
  }

  [[nodiscard]] Result<bool> would_create(const kit::Call& call) const {
    if (call.code() != PERDURE_OP_OPEN || (call.number(0) & (O_CREAT | O_PATH)) != O_CREAT)
      return false;
    return !TRY(walk(call, call.string(0))).entry;
  }

  kit::sqlite::Database& database_;
  Fd folder_;
  /// A promised write has waited for room since the last chores.
  bool awaits_room_ = false;
  // Even a look at a path fills a cache, and is an observation.
  mutable Volume volume_;
  mutable OwnedLocks locks_;
  /// Only a conversion leaves any.
  StaleHandles stale_;
  mutable Guards guards_{database_, std::bind_front(&OwnedStorage::find_file, this)};
};

}  // namespace

bool is_in(kit::sqlite::Database& database) {
  return database.value<int>("SELECT 1 FROM sqlite_schema WHERE name = 'nodes'").has_value();
}

}  // namespace storage::owned

Result<kit::Program> open_owned_storage(const Path& folder) {
  return kit::sqlite::open_program(folder, "storage", [](kit::sqlite::Database& database) {
    return std::make_unique<storage::owned::OwnedStorage>(database);
  });
}

Result<bool> is_owned_storage(const Path& folder) {
  using kit::sqlite::Database;
  const Path file = kit::sqlite::database_file(folder);
  if (!TRY(is_present(file))) return false;
  const auto database = TRY(Database::open(file, Database::Mode::read_only));
  const bool is_owned = storage::owned::is_in(*database);
  TRY(database->status());
  return is_owned;
}

}  // namespace perdure::servers
