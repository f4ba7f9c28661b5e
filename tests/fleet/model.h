#pragma once

#include <map>
#include <random>
#include <set>

#include "fleet/member.h"
#include "fleet/rollout.h"
#include "node/upgrade_machine.h"

namespace perdure::fleet {

/// A release's ID says what its program does. Every release is always restarted.
enum Manner : std::uint8_t { good, fails_at_once, fails_on_a_job, exits_with_0, manners };
inline Manner manner_of(std::uint64_t release) { return static_cast<Manner>(release % manners); }

/// The home shard's rules, the slices' and the upgrade machine's together, on members that are only
/// their states. Plans reach each slice late, and commands come at any time. Each step asserts that
/// no program is ended amid its work, that only canaries get an untried release, and that a fleet
/// which is called converged is so.
class Model {
 public:
  static constexpr std::uint32_t canaries = 2;

  struct Process : Member {
    enum class Job : std::uint8_t { none, taken, paid };

    node::UpgradePhase phase = node::UpgradePhase::none;
    Job job = Job::none;
    /// It never comes to an upgrade point again.
    bool is_hung = false;
    /// In reviews, for which it has been awaited and not at its point.
    int waited = 0;
    /// What its upgrade asks for, and on trial what it would go back to.
    Member other;
  };

  explicit Model(std::uint64_t seed, std::uint32_t slices = 4) : chance_(seed), slices_(slices) {}

  Fleet fleet;
  std::map<std::uint32_t, Process> members;
  bool has_jobs = true;
  /// Writes are not answered, so a program that has come to its point waits there.
  bool is_server_down = false;
  /// The members that each release has been given to.
  std::map<std::uint64_t, std::set<std::uint32_t>> given;
  std::size_t most_upgrading = 0;

  std::uint64_t apply(Manner manner, std::uint32_t count, std::uint32_t batch = 3);
  /// With 0, to the last good revision.
  void undo(std::uint64_t number = 0);
  void remove();
  /// Every revision is lost, and the slices go on.
  void lose_home();
  /// As `perdure run` does.
  void start_stranger(std::uint32_t index);
  void pause(std::uint32_t index);
  void resume_all();

  bool one_in(int many) { return chance_() % many == 0; }
  void run(int rounds);

  /// Exactly the members below the count run, and all with this release.
  void expect_converged_on(std::uint64_t release);

 private:
  [[nodiscard]] std::uint32_t highest() const;
  void tell(std::uint32_t slice);
  void review(const Plan& plan, std::uint32_t index);
  Member give(const Plan& plan, std::uint32_t index);
  static void on_input(Process& member, node::UpgradeInput input);
  void live(Process& member);
  void work(Process& member);
  void check_state(const Report& sum);

  std::mt19937_64 chance_;
  std::vector<Slice> slices_;
  std::uint64_t releases_ = 0;
  /// Rises with each command, so that a late plan can be told from a new one.
  std::uint64_t commands_ = 0;
  /// Since which command each release must not be given out, having been undone or removed.
  std::map<std::uint64_t, std::uint64_t> banned_since_;
  /// A fleet's members can run nothing else while these are all that it has.
  std::set<std::uint64_t> exempt_;
};

}  // namespace perdure::fleet
