#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "hosting/committed_log.h"
#include "kit/copies/copy.h"

namespace perdure::hosting {

using kit::copies::Copy;

/// Does a Standby's work on its disk. It blocks, and is for one thread at a time.
class Applier {
 public:
  /// How a copy that needs a fetch is to go on.
  enum class Remedy : std::uint8_t { none, fetched, mended, appeal };

  /// It is carried out in this order.
  struct Errand {
    /// Unless it is empty: why the copy is to be seeded again.
    std::string condemnation;
    bool reopens_losses = false;
    Stamp trimmed;
    std::vector<LoggedVolume::Record> records;
    /// The errand ends here if the copy's spool can take the records within this size. Unless it
    /// `may_begin_spool`, the copy must have one already.
    std::size_t spool_bytes_max = 0;
    bool may_begin_spool = false;
    Remedy remedy = Remedy::none;
    /// For an appeal: what the other members have in their spools, if they have been asked.
    std::shared_ptr<const kit::copies::SpooledRecords> others_records;
    std::optional<std::uint64_t> mark;
    bool flushes = false;
    /// A server is likely to open the copy soon.
    bool prepares = false;
    /// If the copy is whole, so that a server can open it.
    bool closes = false;
  };

  struct Outcome {
    Copy::State state;
    std::uint64_t fetch_index_min = 0;
    std::vector<kit::copies::Flaw> flaws;
    Copy::Job job;
    bool is_closed = false;
  };

  Applier(store::Store& store, Path folder, VolumeId volume)
      : store_(store), folder_(std::move(folder)), volume_(volume) {}

  /// After a failure the copy may need any of the log's records again.
  Result<Outcome> run(const Errand& errand);
  /// It first tries to apply the records that were put off.
  void close();

 private:
  Result<> carry_out(const Errand& errand);
  void read_ahead(const Errand& errand) const;
  [[nodiscard]] Result<> check_folder() const;
  Result<bool> put_off(const Errand& errand);
  Result<> apply(const LoggedVolume::Record& logged);

  store::Store& store_;
  Path folder_;
  VolumeId volume_;
  std::unique_ptr<Copy> copy_;
};

}  // namespace perdure::hosting
