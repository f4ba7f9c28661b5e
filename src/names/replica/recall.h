#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/site_id.h"
#include "names/names.pb.h"
#include "names/table.h"
#include "names/uplinks.h"

namespace perdure::names {

/// Asks the nodes for the tables that they keep, until most of them have answered. Only they can
/// tell a new site from one that has lost its control store and every replica's cache.
class Recall {
 public:
  struct Wish {
    /// Asked for at each dial.
    std::function<Query()> query;
    /// It stays connected, and goes on to get the nodes' changes.
    bool follows;
  };

  /// `on_batch` gets each piece of a node's table. A node of another site counts as away.
  Recall(io::Loop& loop, io::Network& network, const std::vector<io::Address>& nodes,
         std::function<void(const Batch&)> on_batch, SiteIdSource site = no_site_id,
         const Wish& wish = {[] { return Query(); }, false});

  [[nodiscard]] bool is_done() const { return heard_.size() >= needed_ && held_.empty(); }
  [[nodiscard]] bool follows() const { return follows_; }

  /// From now on an unchecked table is held back, and is dropped unless it shares a volume with
  /// `known`. While that is empty, a table on which most nodes agree stands in for it.
  void check_against(const Table& known) { known_ = &known; }
  /// `known` now has all the control store's bindings. If there are none, it is enough that most
  /// of the tables agree, since they are the last record.
  void on_bindings_read();

 private:
  void on_message(std::size_t node, std::string_view message);
  void judge_held_tables();
  /// Empty if there is none yet.
  [[nodiscard]] std::vector<Entry> agreed_table() const;
  void hang_up_soon();

  io::Loop& loop_;
  std::function<void(const Batch&)> on_batch_;
  SiteIdSource site_;
  std::size_t needed_;
  bool follows_;
  std::set<std::size_t> heard_;
  const Table* known_ = nullptr;
  bool has_read_bindings_ = false;
  /// Unchecked tables by node: those of which a part has come, and whole ones.
  std::map<std::size_t, std::vector<Entry>> arriving_;
  std::map<std::size_t, std::vector<Entry>> held_;
  std::vector<std::unique_ptr<Uplinks>> links_;
  Lifetime lifetime_;
};

}  // namespace perdure::names
