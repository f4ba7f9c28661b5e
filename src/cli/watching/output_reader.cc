#include "cli/watching/output_reader.h"

#include <algorithm>

#include "cli/processes/fleet.h"
#include "process/history/output_frames.h"

namespace perdure::cli {
namespace {

using remote::ProcessInfo;
using remote::Reply;

constexpr std::size_t line_bytes_max = 1 << 20;
/// The search for the tail begins so far from the end, and goes so many times as far at each miss.
constexpr std::uint64_t first_reach = 16 << 10;
constexpr std::uint64_t reach_factor = 8;
/// It goes no further back than this for the start of a line that the other stream has interrupted.
constexpr std::uint64_t start_reach_max = 1 << 20;

bool has_stopped(const ProcessInfo& process) {
  // A new program that is parked while it is watched may yet give way to the old one.
  return process.state() >= ProcessInfo::exited ||
         (process.state() == ProcessInfo::parked &&
          process.upgrade().stage() != remote::UpgradeInfo::watched);
}

}  // namespace

OutputReader::OutputReader(remote::Client& client, std::string name, Options options,
                           std::function<void()> on_news)
    : client_(client),
      name_(std::move(name)),
      options_(std::move(options)),
      on_news_(std::move(on_news)) {
  process_.set_output_origin(options_.origin);
  // A read past the end gives only the extent.
  options_.tail ? read(UINT64_MAX, false, &OutputReader::on_extent) : read_on();
}

std::deque<OutputReader::Line> OutputReader::take() {
  if (is_seeking_) return {};
  if (!is_asking_ && !ending_) read_on();
  return std::exchange(lines_, {});
}

void OutputReader::ask(remote::Request request, void (OutputReader::*then)(const Reply&)) {
  request.set_origin(process_.output_origin());
  is_asking_ = true;
  client_.ask(std::move(request), lifetime_.guard([this, then](const Result<Reply>& reply) {
    is_asking_ = false;
    if (!reply) return finish(std::unexpected(reply.error()));
    process_ = reply->process();
    (this->*then)(*reply);
  }));
}

void OutputReader::read(std::uint64_t offset, bool between_appends,
                        void (OutputReader::*then)(const Reply&)) {
  remote::Request request = request_for(name_);
  request.mutable_read()->set_stream(std::string(process::output_stream));
  request.mutable_read()->set_offset(offset);
  request.mutable_read()->set_between_appends(between_appends);
  ask(std::move(request), then);
}

void OutputReader::on_extent(const Reply& reply) {
  offset_ = *(first_end_ = reply.extent().end());
  if (*options_.tail == 0 || offset_ == 0) return options_.follows ? read_on() : finish({});
  is_seeking_ = true;
  reach_ = first_reach;
  seek();
}

void OutputReader::seek() {
  read(*first_end_ - std::min(*first_end_, reach_), true, &OutputReader::on_sought);
}

void OutputReader::on_sought(const Reply& reply) {
  offset_ = reply.offset();
  reach_ = std::max(reach_, *first_end_ - std::min(*first_end_, offset_));
  has_all_ = offset_ <= reply.extent().start();
  partial_frame_.clear();
  partial_lines_ = {};
  lines_.clear();
  has_lost_line_ = {};
  on_tail(reply);
}

void OutputReader::on_tail(const Reply& reply) {
  split(reply);
  has_gap_ = false;
  const bool is_at_end = offset_ >= *first_end_ || reply.bytes().empty();
  if (is_at_end && (!options_.follows || has_stopped(reply.process()))) end_lines();
  // The search's first line of each stream may lack its start, so it must not be in the tail.
  for (; lines_.size() > *options_.tail; lines_.pop_front())
    has_lost_line_[lines_.front().is_error ? 1 : 0] = true;
  const bool has_surplus = has_lost_line_[0] || has_lost_line_[1];
  const auto may_lack_start = [&](const Line& line) {
    return !has_lost_line_[line.is_error ? 1 : 0];
  };
  if (!is_at_end) return read(offset_, false, &OutputReader::on_tail);
  const bool is_in_doubt = reach_ < start_reach_max && std::ranges::any_of(lines_, may_lack_start);
  if ((!has_surplus || is_in_doubt) && !has_all_) {
    reach_ *= reach_factor;
    return seek();
  }
  is_seeking_ = false;
  has_gap_ = !has_surplus && reply.extent().start() > 0;
  options_.follows ? on_news_() : finish({});
}

void OutputReader::read_on() {
  remote::Request request = request_for(name_);
  remote::Request::Follow& follow = *request.mutable_follow();
  follow.set_wait(options_.follows && first_end_);
  follow.set_output_offset(offset_);
  follow.set_known_reports(UINT64_MAX);
  ask(std::move(request), &OutputReader::on_output);
}

void OutputReader::on_output(const Reply& reply) {
  split(reply);
  if (!first_end_) first_end_ = reply.extent().end();
  const bool is_over = options_.follows
                           ? offset_ >= reply.extent().end() && has_stopped(reply.process())
                           : offset_ >= *first_end_ || reply.bytes().empty();
  if (is_over) return finish({});
  lines_.empty() ? read_on() : on_news_();
}

void OutputReader::split(const Reply& reply) {
  if (reply.offset() > offset_) {
    has_gap_ = true;
    offset_ = reply.offset();
    partial_frame_.clear();
    partial_lines_ = {};
  }
  offset_ += reply.bytes().size();
  partial_frame_ += reply.bytes();
  std::string_view rest = partial_frame_;
  while (auto frame = process::OutputFrame::take(rest)) {
    std::string& line = partial_lines_[frame->is_error ? 1 : 0];
    for (std::string_view bytes = frame->bytes; !bytes.empty();) {
      const std::size_t size = std::min(bytes.find('\n'), bytes.size() - 1) + 1;
      line += bytes.substr(0, size);
      bytes.remove_prefix(size);
      if (line.ends_with('\n') || line.size() >= line_bytes_max) {
        lines_.push_back({frame->is_error, std::exchange(line, {})});
      }
    }
  }
  partial_frame_.erase(0, partial_frame_.size() - rest.size());
}

void OutputReader::end_lines() {
  for (const bool is_error : {false, true}) {
    std::string& line = partial_lines_[is_error ? 1 : 0];
    if (!line.empty()) lines_.push_back({is_error, std::exchange(line, {})});
  }
}

void OutputReader::finish(Result<> ending) {
  if (std::exchange(is_seeking_, false)) lines_.clear();
  end_lines();
  ending_ = std::move(ending);
  on_news_();
}

}  // namespace perdure::cli
