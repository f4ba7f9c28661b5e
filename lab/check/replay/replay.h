#pragma once

// Runs a volume's effects through a model of its server. Each recorded result must be the model's,
// and so must the final data (P5), the object that each open reached (P7) and what reads saw (P8).

#include <memory>
#include <unordered_map>
#include <vector>

#include "base/hash.h"
#include "lab/check/history/history.h"
#include "lab/check/properties/findings.h"

namespace perdure::lab::check {

/// A successful read in a surviving history.
struct Read {
  const Call* call = nullptr;
  /// The positions of the writes around it on its handle: 0 or the highest if there is none.
  std::uint64_t after = 0;
  std::uint64_t before = UINT64_MAX;
};

/// The reads of each handle, by the effect that opened it.
using ReadsByOpen = std::unordered_map<const Effect*, std::vector<Read>>;

[[nodiscard]] ReadsByOpen gather_reads(const History& history);

void replay(const Volume& volume, const Faults& faults, const ReadsByOpen& reads,
            Findings& findings);

/// One kind of server.
class Model {
 public:
  Model(const Volume& volume, Findings& findings) : volume_(volume), findings_(findings) {}
  virtual ~Model() = default;

  /// Follows what the server did, even where that was wrong, so that one fault is reported once.
  virtual void apply(const Effect& effect, const Request& request) = 0;
  /// Call last. Returns the data that the effects leave.
  virtual ServerData finish() = 0;

 protected:
  /// Names one of the planner's handles among those of all processes.
  [[nodiscard]] static std::uint64_t key(const Call& call, std::uint32_t handle) {
    return std::uint64_t{call.process()} << 32 | handle;
  }

  /// Reports an effect with another error than this. Returns whether it was applied.
  bool expect_error(const Effect& effect, int error);
  void expect_result(const Effect& effect, std::initializer_list<std::int64_t> numbers,
                     std::uint64_t string_hash = hash64(""));
  /// An open must reach `object`, which is set if it is 0.
  void expect_object(const Effect& effect, std::uint64_t& object);

  const Volume& volume_;
  Findings& findings_;
};

std::unique_ptr<Model> storage_model(const Volume& volume, const ReadsByOpen& reads,
                                     Findings& findings);
std::unique_ptr<Model> queue_model(const Volume& volume, Findings& findings);
std::unique_ptr<Model> ledger_model(const Volume& volume, Findings& findings);

}  // namespace perdure::lab::check
