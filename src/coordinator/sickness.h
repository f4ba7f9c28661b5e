#pragma once

#include <deque>
#include <map>
#include <set>

#include "coordinator/notes.h"
#include "coordinator/symptoms.h"

namespace perdure::coordinator {

/// Remembers each node's recent symptoms, and says which nodes belong in quarantine. A node is only
/// ever sick by comparison, so trouble that the whole site shares counts against none.
/// docs/design/placement.md gives the rules. None of safety depends on them.
class Sickness {
 public:
  /// `patience` is Patience::quarantine.
  explicit Sickness(Duration patience) : patience_(patience) {}

  /// `deposed` have lost a shard since the last survey without handing it over, which shows
  /// drop-outs that are too short for a survey to meet.
  void observe(const Survey& survey, const Terrain& terrain, const std::set<NodeId>& deposed,
               bool is_in_upheaval, Instant now);
  /// The nodes that are to be in quarantine from now on, given those that are. One that only crawls
  /// is added if `may_add_crawler`, and then alone: the site must first show that it can carry
  /// that.
  [[nodiscard]] store::Quarantine review(const store::Quarantine& present, const Terrain& terrain,
                                         bool may_add_crawler, Instant now);

  /// It keeps dropping out, so that one more drop-out is no news.
  [[nodiscard]] bool is_unsteady(NodeId node) const;
  /// For how long it was away in its recent drop-outs together.
  [[nodiscard]] Duration absence_of(NodeId node) const;
  /// It has been slow for a while, so a replica that is built there may never keep up.
  [[nodiscard]] bool is_crawling(NodeId node) const;

  void save(Notes& notes, Ages ages) const;
  void recall(const Notes& notes, Ages ages);

 private:
  struct DropOut {
    Instant began;
    /// The last survey that showed it.
    Instant ended;
  };

  struct Record {
    std::deque<DropOut> drop_outs;
    bool is_out = false;
    /// When it came back, until it has caught up. Being behind is no symptom meanwhile.
    std::optional<Instant> catching_up_since;
    /// Grows while it crawls, and shrinks as fast while it does not.
    Duration crawled{};
    store::Ailment crawl = store::BEHIND;
    /// Only in quarantine: when it was put there, or last relapsed.
    std::optional<Instant> sick_at;
  };

  void note_presence(Record& record, bool is_out, Instant now) const;
  void note_pace(Record& record, std::optional<store::Ailment> crawl, Duration passed,
                 Instant now) const;
  [[nodiscard]] std::optional<store::Ailment> crawl_of(NodeId node, const Symptoms& symptoms,
                                                       Instant now);
  /// How many more drop-outs it has had than the site's own troubles explain.
  [[nodiscard]] std::ptrdiff_t excess_of(const Record& record) const;
  [[nodiscard]] std::optional<store::Ailment> diagnose(const Record& record) const;

  Duration patience_;
  std::map<NodeId, Record> records_;
  /// The median node's count.
  std::ptrdiff_t usual_drop_outs_ = 0;
  std::optional<Instant> observed_at_;
  std::optional<Instant> added_crawler_at_;
};

}  // namespace perdure::coordinator
