#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "lab/apart/clock.h"
#include "lab/apart/wire.h"
#include "net/socket.h"

namespace perdure::lab {

/// A member's end of its connection to the judge. A thread of its own keeps reporting, reads the
/// judge's clock each time, and sends what is added to the record. Once the judge has gone or has
/// given up, every wait fails.
class Uplink {
 public:
  /// Waits for the judge to start. `identity` is what each report begins as. Files are named by
  /// their paths below `folder`, and go to the same below the judge's.
  static Result<std::unique_ptr<Uplink>> connect(const io::Address& judge, Report identity,
                                                 Path folder);
  Uplink(Fd socket, Seal seal, Report identity, Path folder)
      : socket_(std::move(socket)),
        identity_(std::move(identity)),
        folder_(std::move(folder)),
        seal_(std::move(seal)) {}

  /// By this host, even before it was last started.
  [[nodiscard]] bool has_reached(const std::string& stage) const;
  /// Returns once the judge knows.
  Result<> reach(const std::string& stage);
  /// Waits until it is known when the stage begins. Returns that, on the judge's clock.
  Result<Time> await(const std::string& stage);
  /// Returns only when the series has failed.
  Error await_trouble();
  void give_up(const Error& trouble);

  /// Over the readings since this host's time `since`.
  [[nodiscard]] ClockFit clock(Time since) const;
  /// What this host's clock will show at that time on the judge's.
  [[nodiscard]] Time local(Time judges) const;

  /// Until it is called again. `source` may be empty, and is called from another thread.
  void report_progress_of(std::function<Progress()> source);
  /// The files in this folder, which may only grow, are sent as they do.
  void follow(const Path& folder);
  /// Sends what the judge lacks of the files at or below `path`, which must have stopped growing.
  Result<> send(const Path& path);
  /// Sends all of a file that has been rewritten.
  Result<> send_again(const Path& file);

 private:
  void run(const std::stop_token& stop);
  /// One report, which `fill_in` may add to, and its receipt.
  Result<> exchange(const std::function<void(Report&)>& fill_in);
  Result<> send_file(const Path& file);

  const Fd socket_;
  const Report identity_;
  const Path folder_;
  /// Held for a whole exchange, and guards `seal_`.
  std::mutex talking_;
  Seal seal_;
  /// Held while a file is sent, and guards `sent_bytes_`.
  std::mutex sending_;
  std::map<Path, std::uint64_t> sent_bytes_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::set<std::string> reached_;
  std::map<std::string, Time> begun_;
  std::vector<ClockReading> readings_;
  std::function<Progress()> progress_;
  Path followed_;
  std::optional<Error> trouble_;
  std::jthread thread_;
};

}  // namespace perdure::lab
