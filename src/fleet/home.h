#pragma once

#include <functional>
#include <map>
#include <memory>

#include "fleet/courier.h"

namespace perdure::fleet {

/// The home shard's owner: keeps every fleet's revisions, carries out commands on them, and moves
/// rollouts on. For a fleet that is settled it has no timer and no connection.
class Home {
 public:
  /// What it is given may not be committed yet.
  using Done = std::move_only_function<void(Result<Reply>)>;
  /// Refuses a kept release whose servers have gone since.
  using CheckServers = std::function<Result<>(const outside::Spec&)>;

  /// Carries on with each fleet that is not settled, once the site has had time to resume.
  Home(process::Facilities& facilities, process::ShardLog& log, process::Notes& notes,
       CheckServers check_servers);
  ~Home();

  /// `program` is the spec of an apply. Unless that is a dry run, its files are on a quorum.
  void serve(const Request& request, const outside::Spec& program, Done done);

  /// The fleets whose latest rollout has failed.
  [[nodiscard]] std::vector<std::string> failed() const;

 private:
  struct Kept;

  Kept& keep(const std::string& name);
  [[nodiscard]] Kept* find(const std::string& name) const;
  Result<Reply> change(const Request& request, const outside::Spec& program);
  Result<Reply> apply(const Request& request, const outside::Spec& program);
  Result<> undo(Kept& kept, std::uint64_t number, const std::string& author);
  void add(Kept& kept, Revision revision, const std::string& author);
  void save(Kept& kept);
  void note_event(const Kept& kept, std::string_view text) const;

  /// Has a round begin soon.
  void hurry(Kept& kept);
  void set_round(Kept& kept, Duration delay);
  void begin_round(Kept& kept);
  void end_round(Kept& kept, std::uint64_t plan_index, std::vector<Done> askers);
  void take_step(Kept& kept, const Report& report);

  process::Facilities& facilities_;
  process::ShardLog& log_;
  process::Notes& notes_;
  CheckServers check_servers_;
  std::map<std::string, std::unique_ptr<Kept>> fleets_;
};

}  // namespace perdure::fleet
