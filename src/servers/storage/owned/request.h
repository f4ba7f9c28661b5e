#pragma once

#include "servers/storage/operations/guards.h"
#include "servers/storage/owned/owned_locks.h"
#include "servers/storage/owned/volume.h"

namespace perdure::servers::storage::owned {

/// A call on an owned volume. Its whole effect is in its batch's transaction.
class OwnedRequest final : public Request<Node> {
 public:
  OwnedRequest(const kit::Call& call, const Node& own, kit::sqlite::Database& database,
               OwnedLocks& locks, Guards& guards, int disk)
      : Request(call, own),
        database_(database),
        volume_(*own.volume),
        locks_(locks),
        guards_(guards),
        disk_(disk),
        now_ns_(call.context.wall_time().count()) {}

  Result<Place> walk(std::string_view& path) override;
  Result<std::string> path_of(const Node& node) override { return volume_.path_of(node); }
  Result<std::string> path_of(const Place& place) override { return volume_.path_of(place); }

  Result<Outcome> create(const Place& place, int flags, mode_t mode) override;
  Result<Outcome> open(const Node& node, int flags) override;
  Result<Outcome> stat(const Node& node) override;
  Result<Outcome> read(std::int64_t offset, std::int64_t count_max) override;
  Result<Outcome> list() override;
  Result<Outcome> snapshot() override;
  Result<Outcome> guard(std::int64_t end) override;
  Result<Outcome> space() override;

  Result<std::int64_t> size_before_write() override { return own.size; }
  Result<> write(std::int64_t offset, std::string_view bytes) override;
  [[nodiscard]] int disk() const override { return disk_; }
  Result<> truncate(const Node& file, std::int64_t size) override;
  Result<> allocate(std::int64_t offset, std::int64_t size) override;
  Result<std::int64_t> punch_hole(std::int64_t offset, std::int64_t size) override;
  /// Nobody else writes, and every change is durable before it is answered.
  Result<> sync() override { return {}; }
  Result<> set_mode(const Node& node, mode_t mode) override;
  Result<> set_times(const Node& node, Times times) override;

  Result<> make_folder(const Place& place, mode_t mode) override;
  Result<> symlink(const Place& place, std::string_view target) override;
  Result<> link(const Place& existing, const Place& added) override;
  Result<> remove(const Place& place) override;
  Result<> rename(const Place& from, const Place& to, unsigned flags) override;

 private:
  Result<Node> make(const Place& place, mode_t mode);
  Result<> before_change(std::int64_t offset, std::int64_t count);
  /// With the present as its time of change.
  void save(Node node);
  /// The same, for a file whose bytes have changed.
  void save_written(Node file, std::int64_t size);
  void add_name(const Place& place, const Node& node);
  void remove_name(const Place& place);

  kit::sqlite::Database& database_;
  Volume& volume_;
  OwnedLocks& locks_;
  Guards& guards_;
  int disk_;
  std::int64_t now_ns_;
};

}  // namespace perdure::servers::storage::owned
