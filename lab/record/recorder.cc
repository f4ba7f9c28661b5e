#include "lab/record/recorder.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>
#include <thread>
#include <tuple>

#include "lab/record/live_view.h"
#include "lab/record/scribe.h"

namespace perdure::lab {
namespace {

/// A scribe keeps up with several times what this many of the reference processes trace.
constexpr std::uint32_t processes_per_scribe = 5000;
constexpr int stop_check_ms = 50;

Result<Fd> listen_on(const Path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.native().size() >= sizeof address.sun_path) {
    return fail(ENAMETOOLONG, "the socket path {} is over {} bytes: use a shorter folder",
                path.string(), sizeof address.sun_path - 1);
  }
  std::ranges::copy(path.native(), address.sun_path);
  Fd listener(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!listener ||
      ::bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    return fail_errno("cannot listen on {}", path.string());
  }
  return listener;
}

class SocketRecorder final : public Recorder {
 public:
  explicit SocketRecorder(std::uint32_t processes) : view_(processes) {}
  ~SocketRecorder() override { std::ignore = SocketRecorder::stop(); }

  Result<> open(const Path& folder, const std::vector<Path>& sockets, std::uint32_t scribes) {
    TRY(make_folders(folder));
    for (std::uint32_t i = 0; i < scribes; ++i) {
      scribes_.push_back(TRY(Scribe::start(folder / fmt::format("{}.bin", i), view_)));
    }
    for (const Path& path : sockets) {
      Fd& listener = listeners_.emplace_back();
      if (path.empty()) continue;
      listener = TRY(listen_on(path));
      paths_.push_back(path);
    }
    doorman_ = std::jthread([this](const std::stop_token& stop) { admit_lives(stop); });
    return {};
  }

  [[nodiscard]] Progress progress() const override { return view_.progress(); }
  [[nodiscard]] bool has_failed() const override {
    return std::ranges::any_of(scribes_, &Scribe::has_failed);
  }

  /// A node restores no process without its trace socket, and logs "cannot be restored". That keeps
  /// those that never drained from running unrecorded when the site starts again to be read.
  Result<> stop() override {
    doorman_ = {};
    listeners_.clear();
    for (const Path& path : std::exchange(paths_, {})) ::unlink(path.c_str());
    for (const auto& scribe : std::exchange(scribes_, {})) {
      if (auto stopped = scribe->stop(); !stopped) outcome_ = stopped;
    }
    return outcome_;
  }

 private:
  /// On a thread of its own, because the kernel stamps a message with its send time only once the
  /// connection has been accepted.
  void admit_lives(const std::stop_token& stop) {
    std::vector<pollfd> waits;
    waits.reserve(listeners_.size());
    for (const Fd& listener : listeners_) waits.push_back({listener.get(), POLLIN, 0});
    for (bool last = false; !last && outcome_;) {
      last = stop.stop_requested();
      const Time round_began = real_time();
      ::poll(waits.data(), waits.size(), last ? 0 : stop_check_ms);
      for (std::uint32_t machine = 0; machine < waits.size(); ++machine) {
        if (waits[machine].revents != 0) admit_waiting(machine);
      }
      all_admitted_by_ = round_began;
    }
  }

  void admit_waiting(std::uint32_t machine) {
    while (Fd life{
        ::accept4(listeners_[machine].get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
      scribes_[admitted_++ % scribes_.size()]->adopt(std::move(life), machine, all_admitted_by_);
    }
    if (errno != EAGAIN && errno != EINTR && errno != ECONNABORTED) {
      outcome_ = fail_errno("the recorder could not accept a life");
    }
  }

  LiveView view_;
  std::vector<std::unique_ptr<Scribe>> scribes_;
  std::vector<Fd> listeners_;
  std::vector<Path> paths_;
  std::size_t admitted_ = 0;
  /// Every connection that was made before this has been accepted.
  Time all_admitted_by_ = real_time();
  Result<> outcome_;
  std::jthread doorman_;
};

}  // namespace

Result<std::unique_ptr<Recorder>> Recorder::start(const Path& run_folder,
                                                  const std::vector<Path>& sockets,
                                                  std::uint32_t processes) {
  auto recorder = std::make_unique<SocketRecorder>(processes);
  const std::size_t here = sockets.size() - std::ranges::count(sockets, Path());
  const std::size_t share = processes * here / std::max<std::size_t>(sockets.size(), 1);
  TRY(recorder->open(trace_folder(run_folder), sockets, 1 + share / processes_per_scribe));
  return recorder;
}

}  // namespace perdure::lab
