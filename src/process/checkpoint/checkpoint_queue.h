#pragma once

#include <array>
#include <map>
#include <optional>

#include "store/blobs/window.h"

namespace perdure::process {

/// Gives turns to the checkpoints of a node that nobody waits for: the most overdue first, and as
/// fast as earlier ones are stored. One that waits here has copied nothing. So it takes no memory,
/// and pages that are written again meanwhile are stored only once.
///
/// First and large checkpoints are *bulk*. They wait apart from the rest, so that neither kind
/// holds the other up.
class CheckpointQueue {
 public:
  struct Request {
    ShardId shard;
    /// When it should have been taken at the latest.
    Instant deadline;
    /// It is a process's first. These go ahead, as node::Admission lets few such processes run.
    bool is_first = false;
    /// A guess.
    std::size_t bytes = 0;
    /// It runs from the loop, and may outlive its Turn.
    Task on_turn;
  };

  /// A place in the queue, and then a share of its window, until it is destroyed.
  class Turn {
   public:
    Turn(CheckpointQueue& queue, Request request);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

    [[nodiscard]] bool has_come() const { return !request_.on_turn; }
    [[nodiscard]] bool is_bulk() const { return is_bulk_; }
    [[nodiscard]] bool is_large() const;
    [[nodiscard]] Instant deadline() const { return request_.deadline; }
    /// These three are for after it has come.
    void on_copied(std::size_t bytes);
    void on_progress();
    void on_stored();

   private:
    friend CheckpointQueue;

    CheckpointQueue& queue_;
    Request request_;
    store::Window::Ticket ticket_;
    /// When it was asked for, and then when it was copied.
    Instant since_;
    bool is_bulk_;
  };

  explicit CheckpointQueue(io::Loop& loop);

  /// How far past its deadline the most overdue one is that still waits.
  [[nodiscard]] Duration delay() const;
  /// Whether some have had to wait lately.
  [[nodiscard]] bool is_congested() const;
  /// Whether a checkpoint should store no more than it must. Once congestion is over, ever fewer
  /// are told to, so that the tidying that they put off does not come all at once.
  [[nodiscard]] bool must_be_frugal();
  /// About how many bytes of bulk are stored in the time that one checkpoint should take.
  [[nodiscard]] std::size_t capacity() const;

 private:
  /// First checkpoints, then by deadline, then by ticket.
  using Place = std::tuple<bool, Instant, store::Window::Ticket>;

  struct Line {
    store::Window window;
    std::map<Place, Turn*> waiting;
  };

  [[nodiscard]] static Place place_of(const Turn& turn);
  [[nodiscard]] Line& line_of(const Turn& turn) { return lines_[turn.is_bulk_ ? 1 : 0]; }
  void charge(const Turn& turn);
  void review_after(Duration delay);
  void review();

  io::Loop& loop_;
  std::array<Line, 2> lines_;
  store::Window::Ticket last_ticket_ = 0;
  std::optional<Instant> congested_at_;
  Hold timer_;
};

}  // namespace perdure::process
