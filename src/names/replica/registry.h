#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/site_id.h"
#include "control/store.h"
#include "io/loop.h"
#include "io/network.h"
#include "names/table.h"

namespace perdure::names {

/// Calls `done` once no server of the entry's former volumes can answer, unless the Hold is
/// dropped.
using RetireVolumes = std::function<Hold(const Entry& entry, Task done)>;

/// The servers connected to one replica. It decides which of them may have their name, and enters
/// those in the table.
class Registry {
 public:
  /// What the Registry writes to the table as.
  static constexpr Table::Source source = 0;

  /// `on_change` is told the name of each entry that it touches. A server waits while
  /// `may_judge` says no for what it has announced.
  Registry(io::Loop& loop, io::Port& port, control::Store& control, SiteId site, Table& table,
           RetireVolumes retire_volumes, std::function<bool(const Entry&)> may_judge,
           std::function<void(const std::string&)> on_change);

  /// The name's entry has changed: dismisses its server if that has been replaced.
  void review(const std::string& name);

 private:
  struct Server {
    std::unique_ptr<io::Link> link;
    Entry announced;
    /// The positions that it has confirmed to be on its lineage.
    std::vector<Position> vouched;
    Hold retirement;
    bool are_former_volumes_retired = false;
    /// The control store has been read since it announced itself.
    bool binding_is_fresh = false;
    bool has_served = false;
    bool is_logged = false;
    /// Why it was last told that it waits.
    std::string waits_for;
    /// Its next message after this is answered, to show that the replica lives.
    Instant answer_due;
    Hold retry;
    Lifetime lifetime;
  };
  using Place = std::list<Server>::iterator;

  void accept(std::unique_ptr<io::Link> link);
  void on_message(Place server, std::string_view bytes);
  /// Takes the next step towards admitting or refusing it.
  void judge(Place server);
  /// False, after challenging it, unless the server has confirmed that position or a later one.
  [[nodiscard]] static bool has_vouched(Server& server, const Position& position);
  void retire_former_volumes(Place server, const Entry& known);
  void judge_later(Place server, std::string_view reason);
  static void tell_to_wait(Server& server, std::string_view reason);
  void fetch_binding(Place server);
  /// For a volume that must not be bound afresh.
  void find_binding(Place server);
  void admit(Place server);
  void enter(const Server& server, bool running);
  void refuse(Place server, const std::string& reason);
  void drop(Place server);
  [[nodiscard]] bool is_admitted(Place server) const;

  io::Loop& loop_;
  control::Store& control_;
  SiteId site_;
  Table& table_;
  RetireVolumes retire_volumes_;
  std::function<bool(const Entry&)> may_judge_;
  std::function<void(const std::string&)> on_change_;
  std::list<Server> servers_;
  std::map<std::string, Place> admitted_;
  Hold serving_;
};

}  // namespace perdure::names
