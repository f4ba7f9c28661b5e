#include "lab/apart/uplink.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>

namespace perdure::lab {
namespace {

namespace fs = std::filesystem;

constexpr Duration report_period = 200ms;
constexpr Duration judge_patience = 5min;
/// Enough for the clock to be known well before anything depends on it.
constexpr int first_readings = 16;
constexpr Time recently = 5 * second;

Result<Fd> try_to_connect(const io::Address& judge) {
  Fd socket = TRY(net::start_connecting(TRY(net::resolve(judge.host)), judge.port));
  pollfd wanted{.fd = socket.get(), .events = POLLOUT};
  if (::poll(&wanted, 1, 5000) <= 0) return fail(ETIMEDOUT, "it does not answer");
  TRY(net::connect_result(socket.get()));
  set_up_socket(socket.get());
  return socket;
}

}  // namespace

Result<std::unique_ptr<Uplink>> Uplink::connect(const io::Address& judge, Report identity,
                                                Path folder) {
  const Instant deadline = std::chrono::steady_clock::now() + judge_patience;
  Result<Fd> socket = try_to_connect(judge);
  for (; !socket && std::chrono::steady_clock::now() < deadline; socket = try_to_connect(judge)) {
    std::this_thread::sleep_for(report_period);
  }
  if (!socket) {
    return fail(socket.error().code, "cannot reach the judge at {}: {}", judge.text(),
                socket.error().message);
  }
  Seal seal = TRY(Seal::accept(socket->get(), identity.terms));
  auto uplink = std::make_unique<Uplink>(std::move(*socket), std::move(seal), std::move(identity),
                                         std::move(folder));
  for (int i = 0; i < first_readings; ++i) TRY(uplink->exchange([](Report&) {}));
  uplink->thread_ = std::jthread(std::bind_front(&Uplink::run, uplink.get()));
  return uplink;
}

bool Uplink::has_reached(const std::string& stage) const {
  const std::scoped_lock lock(mutex_);
  return reached_.contains(stage);
}

Result<> Uplink::reach(const std::string& stage) {
  return exchange([&](Report& report) { report.reached = {stage}; });
}

Result<Time> Uplink::await(const std::string& stage) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return trouble_ || begun_.contains(stage); });
  if (trouble_) return std::unexpected(*trouble_);
  return begun_.at(stage);
}

Error Uplink::await_trouble() { return await("").error(); }

void Uplink::give_up(const Error& trouble) {
  std::ignore = exchange([&](Report& report) { report.trouble = trouble.message; });
}

ClockFit Uplink::clock(Time since) const {
  const std::scoped_lock lock(mutex_);
  const auto first = std::ranges::lower_bound(readings_, since, {}, &ClockReading::asked);
  return fit_clock({std::min(first, readings_.end() - first_readings), readings_.end()});
}

Time Uplink::local(Time judges) const { return judges - clock(real_time() - recently).shift; }

void Uplink::report_progress_of(std::function<Progress()> source) {
  const std::scoped_lock lock(mutex_);
  progress_ = std::move(source);
}

void Uplink::follow(const Path& folder) {
  const std::scoped_lock lock(mutex_);
  followed_ = folder;
}

Result<> Uplink::send(const Path& path) {
  std::error_code absent;
  if (fs::is_regular_file(path, absent)) return send_file(path);
  for (fs::directory_iterator entry(path, absent), end; entry != end; entry.increment(absent)) {
    TRY(send(entry->path()));
  }
  return {};
}

Result<> Uplink::send_again(const Path& file) {
  {
    const std::scoped_lock lock(sending_);
    sent_bytes_.erase(file);
  }
  return send_file(file);
}

Result<> Uplink::send_file(const Path& file) {
  const Fd source = TRY(open_file(file, O_RDONLY));
  const std::scoped_lock lock(sending_);
  const auto size = static_cast<std::uint64_t>(::lseek(source.get(), 0, SEEK_END));
  for (std::uint64_t& sent = sent_bytes_[file]; sent < size;) {
    std::string piece = TRY(read_at(source.get(), sent, std::min(piece_bytes_max, size - sent)));
    if (piece.empty()) return fail(EIO, "{} shrank while it was sent", file.string());
    TRY(exchange([&](Report& report) {
      report.file = file.lexically_relative(folder_);
      report.offset = std::exchange(sent, sent + piece.size());
      report.piece = std::move(piece);
    }));
  }
  return {};
}

void Uplink::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!changed_.wait_for(lock, stop, report_period, [&] { return trouble_.has_value(); }) &&
         !stop.stop_requested()) {
    const Path followed = followed_;
    lock.unlock();
    // A broken connection shows in `trouble_`, and any other failure when the record is completed.
    std::ignore = exchange([](Report&) {});
    std::ignore = send(followed);
    lock.lock();
  }
}

Result<> Uplink::exchange(const std::function<void(Report&)>& fill_in) {
  const std::scoped_lock turn(talking_);
  Report report = identity_;
  fill_in(report);
  std::unique_lock lock(mutex_);
  if (trouble_) return std::unexpected(*trouble_);
  if (progress_) report.progress = progress_();
  report.heard = begun_.size();
  lock.unlock();

  const Time asked = real_time();
  const auto talk = [&]() -> Result<Receipt> {
    TRY(send_report(socket_.get(), report, seal_));
    return receive_receipt(socket_.get());
  };
  const Result<Receipt> receipt = talk();
  const Time answered = real_time();

  lock.lock();
  changed_.notify_all();
  if (!receipt) trouble_ = fail(EPIPE, "lost the judge: {}", receipt.error().message).error();
  if (receipt && !receipt->trouble.empty()) trouble_ = Error{ECANCELED, receipt->trouble};
  if (trouble_) return std::unexpected(*trouble_);
  readings_.push_back({asked, receipt->now, answered});
  begun_.insert(receipt->begun.begin(), receipt->begun.end());
  reached_.insert(receipt->reached.begin(), receipt->reached.end());
  return {};
}

}  // namespace perdure::lab
