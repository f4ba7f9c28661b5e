#include "lab/apart/desk.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <unordered_set>

#include "lab/rig/command.h"

namespace perdure::lab {

Result<std::unique_ptr<Desk>> Desk::open(const io::Address& at, std::string terms,
                                         std::size_t hosts, Path folder) {
  return std::make_unique<Desk>(TRY(net::open_listener(at)), std::move(terms), hosts,
                                std::move(folder));
}

Desk::Desk(Fd listener, std::string terms, std::size_t hosts, Path folder)
    : listener_(std::move(listener)),
      terms_(std::move(terms)),
      folder_(std::move(folder)),
      hosts_(hosts),
      doorman_(std::bind_front(&Desk::admit, this)) {}

Desk::~Desk() {
  doorman_ = {};
  // Only for reading, so that a receipt which is on its way still gets there.
  for (const Connection& connection : connections_) ::shutdown(connection.socket.get(), SHUT_RD);
}

Result<> Desk::await(const std::string& stage, const std::set<int>& hosts, Duration limit) {
  std::set<int> awaited = hosts;
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, limit, [&] {
    std::erase_if(awaited, [&](int host) { return hosts_.at(host).reached.contains(stage); });
    return awaited.empty() || !trouble_.empty();
  });
  if (!trouble_.empty()) return fail(ECANCELED, "{}", trouble_);
  if (awaited.empty()) return {};
  return fail(ETIMEDOUT, "hosts {} did not reach \"{}\" in {} s", fmt::join(awaited, ", "), stage,
              limit / 1s);
}

void Desk::begin(const std::string& stage, Time time) {
  const std::scoped_lock lock(mutex_);
  begun_.emplace_back(stage, time);
}

void Desk::give_up(const Error& trouble) {
  const std::scoped_lock lock(mutex_);
  if (trouble_.empty()) trouble_ = trouble.message;
  changed_.notify_all();
}

Progress Desk::progress() const {
  const std::scoped_lock lock(mutex_);
  Progress total;
  std::unordered_set<std::uint32_t> started;
  std::unordered_set<std::uint32_t> drained;
  for (const Host& host : hosts_) {
    started.insert(host.progress.started_ones.begin(), host.progress.started_ones.end());
    total.running += host.progress.running;
    drained.insert(host.progress.drained_ones.begin(), host.progress.drained_ones.end());
    total.outcomes += host.progress.outcomes;
    total.timed += host.progress.timed;
    total.slow += host.progress.slow;
  }
  total.started = static_cast<std::uint32_t>(started.size());
  total.drained = static_cast<std::uint32_t>(drained.size());
  return total;
}

double Desk::spins_per_ms() const {
  const std::scoped_lock lock(mutex_);
  double ms_per_spin = 0;
  for (const Host& host : hosts_) ms_per_spin += 1 / host.spins_per_ms;
  return static_cast<double>(hosts_.size()) / ms_per_spin;
}

Time Desk::went_silent(int host) const {
  const std::scoped_lock lock(mutex_);
  return hosts_.at(host).went_silent;
}

void Desk::admit(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::erase_if(connections_, [](const Connection& connection) {
      return connection.served.wait_for(0s) == std::future_status::ready;
    });
    if (!wait_readable(listener_.get(), 50ms)) continue;
    Fd socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket) continue;
    set_up_socket(socket.get());
    auto served = std::async(std::launch::async, &Desk::serve, this, socket.get());
    connections_.emplace_back(std::move(socket), std::move(served));
  }
}

/// A connection that ends is no trouble in itself: its host may have had its power cut.
Result<> Desk::serve(int socket) {
  Seal seal = TRY(Seal::offer(socket, terms_));
  for (bool is_first = true;; is_first = false) {
    Result<Report> heard = receive_report(socket, seal);
    if (heard ? heard->host < 0 || heard->host >= std::ssize(hosts_)
              : heard.error().code == EACCES) {
      return send_receipt(
          socket, Receipt{.trouble = "the judge has another key, workload or options than this"});
    }
    const Report report = TRY(std::move(heard));
    if (!report.trouble.empty()) {
      give_up(fail(ECANCELED, "host {} gave up: {}", report.host, report.trouble).error());
    }
    if (const Result<> kept = keep_piece(report); !kept) give_up(kept.error());
    TRY(send_receipt(socket, note(report, is_first)));
  }
}

Result<> Desk::keep_piece(const Report& report) const {
  if (report.file.empty()) return {};
  const Path name(report.file);
  if (name.is_absolute() || std::ranges::count(name, "..") > 0) {
    return fail(EINVAL, "host {} sent a file for outside the record: {}", report.host, report.file);
  }
  const Path path = folder_ / name;
  std::error_code shown_by_the_open;
  if (report.offset == 0)
    std::filesystem::create_directories(path.parent_path(), shown_by_the_open);
  const int afresh = report.offset == 0 ? O_TRUNC : 0;
  const Fd file = TRY(open_file(path, O_WRONLY | O_CREAT | afresh, 0644));
  return write_at(file.get(), report.offset, report.piece);
}

Receipt Desk::note(const Report& report, bool is_first) {
  const std::scoped_lock lock(mutex_);
  Receipt receipt{.now = real_time(), .trouble = trouble_};
  Host& host = hosts_[report.host];
  if (is_first) {
    receipt.reached.assign(host.reached.begin(), host.reached.end());
    host.went_silent = host.last_word;
  }
  host.last_word = receipt.now;
  host.progress = report.progress;
  host.spins_per_ms = report.spins_per_ms;
  host.reached.insert(report.reached.begin(), report.reached.end());
  if (!report.reached.empty()) changed_.notify_all();
  std::ranges::copy(std::span(begun_).subspan(std::min(report.heard, begun_.size())),
                    std::back_inserter(receipt.begun));
  return receipt;
}

}  // namespace perdure::lab
