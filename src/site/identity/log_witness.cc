#include "site/identity/log_witness.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include "base/anchor.h"
#include "base/hash.h"
#include "base/presence.h"

namespace perdure::site {
namespace {

/// The number that a store with no log starts from.
constexpr std::uint64_t first_batch = 1;

struct Note {
  std::uint64_t starts = 0;
  std::uint64_t batch = 0;
  std::uint64_t checksum = hash64(batch, starts);
};

}  // namespace

Result<bool> LogWitness::has_lost_batches(std::uint64_t starts, std::uint64_t batch) const {
  if (file_.empty()) return false;
  if (batch <= first_batch) {
    if (::unlink(anchored(file_).c_str()) == 0) std::ignore = sync_folder(file_.parent_path());
    return false;
  }
  const std::string bytes = TRY(read_if_present(file_)).value_or("");
  Note note;
  if (bytes.size() != sizeof note) return false;
  std::memcpy(&note, bytes.data(), sizeof note);
  return note.checksum == hash64(note.batch, note.starts) && note.starts == starts &&
         note.batch > batch;
}

Result<> LogWitness::begin(std::uint64_t starts) {
  if (file_.empty()) return {};
  starts_ = starts;
  open_ = TRY(open_file(file_, O_WRONLY | O_CREAT));
  return {};
}

void LogWitness::note(std::uint64_t batch) const {
  if (!open_) return;
  const Note note{.starts = starts_, .batch = batch};
  // The witness's failing disk must not stop the node.
  std::ignore = write_at(open_.get(), 0, {reinterpret_cast<const char*>(&note), sizeof note});
}

}  // namespace perdure::site
