#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "remote/client.h"

namespace perdure::cli {

/// Reads one process's output as lines, each once, across failovers and restarts. It reads on only
/// when its lines have been taken, so many can be open at once.
class OutputReader {
 public:
  struct Options {
    /// Begin with the last so many lines.
    std::optional<std::size_t> tail;
    /// Go on until the process exits or is parked.
    bool follows = false;
    /// An `output_origin`. If it is set, another output of that name gives ESTALE.
    std::string origin;
    /// Without a tail: where to begin, as an earlier reader's `offset` gave it.
    std::uint64_t offset = 0;
  };
  struct Line {
    bool is_error = false;
    /// It ends with a line feed, unless the output does not, or it is a piece of a very long line.
    std::string text;
  };

  /// `on_news` is called when there are lines to take, and at the end. It may not destroy this.
  OutputReader(remote::Client& client, std::string name, Options options,
               std::function<void()> on_news);

  [[nodiscard]] const std::string& name() const { return name_; }
  /// As last seen. Before the first answer it has at most its `output_origin`.
  [[nodiscard]] const remote::ProcessInfo& process() const { return process_; }
  [[nodiscard]] std::uint64_t offset() const { return offset_; }
  std::deque<Line> take();
  /// Whether retention has dropped output that was wanted, since the last call.
  bool take_gap() { return std::exchange(has_gap_, false); }
  /// Set once it will find no more lines.
  [[nodiscard]] const std::optional<Result<>>& ending() const { return ending_; }

 private:
  void ask(remote::Request request, void (OutputReader::*then)(const remote::Reply&));
  void read(std::uint64_t offset, bool between_appends,
            void (OutputReader::*then)(const remote::Reply&));
  void on_extent(const remote::Reply& reply);
  void seek();
  void on_sought(const remote::Reply& reply);
  void on_tail(const remote::Reply& reply);
  void read_on();
  void on_output(const remote::Reply& reply);
  void split(const remote::Reply& reply);
  void end_lines();
  void finish(Result<> ending);

  remote::Client& client_;
  std::string name_;
  Options options_;
  std::function<void()> on_news_;
  remote::ProcessInfo process_;
  /// Where the output ended at the first look.
  std::optional<std::uint64_t> first_end_;
  std::uint64_t offset_ = options_.offset;
  /// The start of a frame, and of a line of standard output and of standard error.
  std::string partial_frame_;
  std::array<std::string, 2> partial_lines_;
  std::deque<Line> lines_;

  // While the tail is being sought: how far back the search began, and what it has passed over.
  bool is_seeking_ = false;
  std::uint64_t reach_ = 0;
  bool has_all_ = false;
  /// For each stream: the search has dropped its first line.
  std::array<bool, 2> has_lost_line_{};

  bool is_asking_ = false;
  bool has_gap_ = false;
  std::optional<Result<>> ending_;
  Lifetime lifetime_;
};

}  // namespace perdure::cli
