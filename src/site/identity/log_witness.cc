#include "site/identity/log_witness.h"

#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <cstring>
#include <mutex>
#include <thread>

#include "base/anchor.h"
#include "base/hash.h"
#include "base/presence.h"
#include "base/threads.h"
#include "base/time.h"

namespace perdure::site {
namespace {

/// The number that a store with no log starts from.
constexpr std::uint64_t first_batch = 1;
constexpr Duration sync_pause = 100ms;

struct Note {
  std::uint64_t starts = 0;
  std::uint64_t batch = 0;
  std::uint64_t checksum = hash64(batch, starts);
};

}  // namespace

struct LogWitness::OpenNote {
  OpenNote(Fd opened, Path folder) : file(std::move(opened)), folder(std::move(folder)) {}

  void keep_synced(const std::stop_token& stop) {
    block_signals();
    std::ignore = sync_folder(folder);
    std::unique_lock lock(mutex);
    while (changed.wait(lock, stop, [this] { return std::exchange(is_unsynced, false); })) {
      lock.unlock();
      ::fdatasync(file.get());
      lock.lock();
      changed.wait_for(lock, stop, sync_pause, [] { return false; });
    }
  }

  Fd file;
  Path folder;
  std::mutex mutex;
  std::condition_variable_any changed;
  bool is_unsynced = false;
  std::jthread syncer{[this](const std::stop_token& stop) { keep_synced(stop); }};
};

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
  open_ =
      std::make_shared<OpenNote>(TRY(open_file(file_, O_WRONLY | O_CREAT)), file_.parent_path());
  return {};
}

void LogWitness::note(std::uint64_t batch) const {
  if (!open_) return;
  const Note note{.starts = starts_, .batch = batch};
  // The witness's failing disk must not stop the node.
  std::ignore = write_at(open_->file.get(), 0, {reinterpret_cast<const char*>(&note), sizeof note});
  const std::scoped_lock lock(open_->mutex);
  if (!std::exchange(open_->is_unsynced, true)) open_->changed.notify_one();
}

}  // namespace perdure::site
