#include "process/pins/snapshots.h"

#include <sys/eventfd.h>

#include "base/invariant.h"
#include "calls/protocol.h"
#include "perdure/ops.h"
#include "process/history/packing.h"

namespace perdure::process {
namespace {

constexpr ProcessId reader_id{0, 2};

}  // namespace

/// Brings reads from any thread to the loop.
class Snapshots::Queue {
 public:
  Queue() { INVARIANT(static_cast<bool>(bell_)); }

  [[nodiscard]] int bell() const { return bell_.get(); }
  void add(Read read) {
    const std::scoped_lock lock(mutex_);
    reads_.push_back(std::move(read));
    if (reads_.size() == 1) ::eventfd_write(bell_.get(), 1);
  }
  std::vector<Read> take() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(reads_, {});
  }

 private:
  Fd bell_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex_;
  std::vector<Read> reads_;
};

class Snapshots::Source final : public image::LazyFile::Source {
 public:
  Source(std::shared_ptr<Queue> queue, std::shared_ptr<const SavedSnapshot> snapshot,
         HandleId handle)
      : queue_(std::move(queue)), snapshot_(std::move(snapshot)), handle_(handle) {}

  void read(std::uint64_t offset, std::size_t size, Done done) override {
    queue_->add({snapshot_, handle_, offset, size, std::move(done)});
  }
  [[nodiscard]] bool is_local() const override { return false; }

 private:
  std::shared_ptr<Queue> queue_;
  std::shared_ptr<const SavedSnapshot> snapshot_;
  HandleId handle_;
};

Snapshots::Snapshots(io::Loop& loop, calls::Client& client, image::LazyFile::Pool& pool)
    : loop_(loop),
      client_(client),
      pool_(pool),
      queue_(std::make_shared<Queue>()),
      watching_(loop.watch_eventfd(queue_->bell(),
                                   [this] {
                                     for (Read& read : queue_->take()) send(std::move(read));
                                   })),
      reads_(client, reader_id),
      filler_(loop.make_worker("page", 2)) {}

Result<std::shared_ptr<const Pin>> Snapshots::open(const SavedSnapshot& snapshot) {
  const std::scoped_lock lock(mutex_);
  if (auto known = files_[snapshot.id()].lock()) return known;
  std::erase_if(files_, [](const auto& entry) { return entry.second.expired(); });
  last_handle_ = last_handle_.next();
  const auto saved = std::make_shared<const SavedSnapshot>(snapshot);
  auto lazy =
      TRY(pool_.open(snapshot.size(), std::make_shared<Source>(queue_, saved, last_handle_)));
  auto file = std::make_shared<const Pin>(Pin{.id = stored_id<FileId>(snapshot.id()),
                                              .size = snapshot.size(),
                                              .lazy = std::move(lazy),
                                              .snapshot = saved});
  files_[snapshot.id()] = file;
  return file;
}

std::optional<PageWait> Snapshots::find_wait(const PinnedFiles& files) const {
  for (const auto& [call, read] : sent_) {
    const std::string& server = read.snapshot->server();
    if (files.contains(stored_id<FileId>(read.snapshot->id())) &&
        !client_.state_of(server).trouble.empty()) {
      return PageWait{server, read.sent_at};
    }
  }
  return std::nullopt;
}

void Snapshots::send(Read read) {
  last_call_ = last_call_.next();
  reads_.send(read.snapshot->server(), read.handle, read.snapshot->capability(),
              calls::make_operation(PERDURE_OP_READ, {static_cast<std::int64_t>(read.offset),
                                                      static_cast<std::int64_t>(read.size)}),
              std::bind_front(&Snapshots::on_outcome, this, last_call_));
  read.sent_at = loop_.now();
  sent_.emplace(last_call_, std::move(read));
}

void Snapshots::on_outcome(CallId call, calls::Outcome outcome) {
  filler_->run(
      [read = std::move(sent_.extract(call).mapped()), outcome = std::move(outcome)]() mutable {
        if (outcome.error() == 0 && !outcome.strings().empty())
          return read.done(std::move(*outcome.mutable_strings(0)));
        read.done(fail(EIO, "{} cannot supply a file that the program has mapped: {}",
                       read.snapshot->server(),
                       outcome.message().empty() ? std::generic_category().message(outcome.error())
                                                 : outcome.message()));
      },
      [] {});
}

}  // namespace perdure::process
