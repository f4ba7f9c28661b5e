#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/store.h"
#include "tests/store/whole_log_owner.h"

namespace perdure::store::testing {

/// What the owners of one shard have been told, kept outside all faults. It notes each way in which
/// the store contradicts itself.
class History {
 public:
  /// A record as its writer made it. No two have one payload.
  struct Written {
    Ballot ballot;
    LogIndex index;
    std::vector<BlobId> blobs;
  };

  explicit History(std::vector<std::string>& violations) : violations_(violations) {}

  void on_appended(const std::string& payload, Written written);
  void on_trim(Ballot ballot, LogIndex keep_from, LogIndex last_appended);
  void on_forget(Ballot ballot, LogIndex record, LogIndex last_appended);
  void on_owned(Ballot ballot, const std::vector<Record>& log);
  void on_committed(Ballot ballot, const Record& record);
  /// `latest` is what `latest_ballot` was when the owner asked.
  void on_confirmed(Ballot ballot, Ballot latest);

  [[nodiscard]] Ballot latest_ballot() const;
  [[nodiscard]] const Written& written(const std::string& payload) const;
  [[nodiscard]] const std::map<LogIndex, std::string>& committed() const { return committed_; }
  [[nodiscard]] std::size_t owners() const { return adopted_.size(); }
  /// An owner need not be handed these, but must have their blobs until they are trimmed.
  [[nodiscard]] std::vector<Record> forgotten_before(Ballot ballot) const;
  [[nodiscard]] std::set<BlobId> untrimmed_blobs() const;

 private:
  struct Trim {
    LogIndex keep_from;
    /// It is in force once this is committed.
    LogIndex after;
    Ballot ballot;
  };

  void note_committed(Ballot ballot, const Record& record);
  [[nodiscard]] bool is_in_force(const Trim& trim) const;
  [[nodiscard]] LogIndex kept_from() const;
  [[nodiscard]] bool is_forgotten(LogIndex record) const;

  std::vector<std::string>& violations_;
  std::map<std::string, Written> written_;
  std::map<LogIndex, std::string> committed_;
  /// The first ballot that said each record was committed.
  std::map<LogIndex, Ballot> committed_by_;
  /// The last record that each ballot was handed.
  std::map<Ballot, LogIndex> adopted_;
  std::vector<Trim> trims_;
  /// Each as a trim of that one record.
  std::multimap<LogIndex, Trim> forgettings_;
};

}  // namespace perdure::store::testing
