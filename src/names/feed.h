#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/site_id.h"
#include "io/loop.h"
#include "io/network.h"
#include "names/table.h"

namespace perdure::names {

/// Nothing if it cannot be read, or is from another site's table than `own`.
[[nodiscard]] std::optional<Batch> read_batch(std::string_view message, SiteId own);

/// Sends a table, and then its changes, to every caller of one service.
class Feed {
 public:
  enum class Start : std::uint8_t { at_once, on_query };

  /// An entry is sent as running if one of the sources in the mask `witnesses` says so.
  Feed(io::Loop& loop, io::Port& port, std::string_view service, const Table& table,
       std::uint32_t witnesses, SiteIdSource site = no_site_id, Start start = Start::at_once);

  [[nodiscard]] int size() const { return static_cast<int>(links_.size()); }

  /// With no names it is a heartbeat.
  void publish(const std::vector<std::string>& names);
  /// Later batches say that the table holds every binding.
  void set_complete();
  /// As in a Batch.
  void set_unchecked(bool unchecked);

 private:
  using Links = std::list<std::unique_ptr<io::Link>>;

  void accept(std::unique_ptr<io::Link> link);
  /// False if the caller is to get no changes.
  bool answer(io::Link& link, Query query);
  void send_table(io::Link& link);
  [[nodiscard]] std::vector<std::string> encode(const std::vector<std::string>& names) const;

  io::Loop& loop_;
  const Table& table_;
  std::uint32_t witnesses_;
  SiteIdSource site_;
  Start start_;
  bool is_for_replicas_;
  bool complete_ = false;
  bool unchecked_ = false;
  /// The whole table as it was a moment ago, and no earlier than the last `publish`, or nothing.
  std::vector<std::string> snapshot_;
  Hold snapshot_expiry_;
  /// Those that get the changes, and the other callers.
  Links links_;
  Links askers_;
  Hold serving_;
};

}  // namespace perdure::names
