#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "io/loop.h"

namespace perdure::node {

/// Decides which of a node's processes fit in its memory. See docs/design/overload.md#memory.
///
/// It goes by what they hold, since `--memory` is a limit that most never come near. New processes
/// leave room for those of a lost rack, and resumes may use that. If those that have run need
/// more than all of it, the youngest wait. One that sleeps takes only what it has kept, and waits
/// in line for room for the rest before it runs.
class MemoryRoom {
 public:
  struct Size {
    /// Zero where the node has no share of its own, and takes what its host has free.
    std::uint64_t bytes = 0;
    /// The part that new processes leave free.
    double reserve = 0;
    std::function<std::uint64_t()> free_on_host;
  };

  /// One process's part. It takes no room until it is granted.
  class Claim {
   public:
    struct Holder {
      /// Processes of one fleet are expected to grow alike.
      std::string fleet;
      /// Zero for none.
      std::uint64_t limit_bytes = 0;
      /// By the wall clock.
      std::function<Duration()> born;
      /// Has it stop at a checkpoint, and drop the claim later. False if it cannot now.
      std::function<bool()> evict;
      /// It may wake, after a refusal.
      std::function<void()> on_admitted = [] {};
      /// The room has become short, so it should sleep if it can.
      std::function<void()> on_shortage = [] {};
      /// Set while it is idle, and has pages that it could give up.
      std::function<std::optional<Instant>()> idle_since = [] { return std::nullopt; };
    };

    Claim(MemoryRoom& room, Holder holder);
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

    /// For a process that has never run. Ask again until it is granted.
    [[nodiscard]] bool try_start();
    /// For one whose checkpoint says what it held. New ones leave room for it meanwhile.
    [[nodiscard]] bool try_resume(std::uint64_t bytes);
    /// `absent_bytes` of those have yet to come back from the disk.
    void on_weighed(std::uint64_t bytes, std::uint64_t absent_bytes = 0);
    /// Of a granted one. It takes no room for what is absent, until it may wake. One that
    /// only naps has yet to give up its pages.
    void on_asleep(bool only_naps = false);
    /// If it is refused, `on_admitted` follows in its turn.
    [[nodiscard]] bool try_wake();
    /// It waits for work, so its weight is roughly that of its fleet. One that never does counts as
    /// loaded once it has stopped growing.
    void on_loaded();

    /// What it holds, or needs.
    [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
    [[nodiscard]] std::uint64_t absent_bytes() const { return absent_bytes_; }
    [[nodiscard]] bool is_granted() const { return is_granted_; }
    [[nodiscard]] std::optional<Instant> refused_since() const { return refused_since_; }
    /// Why it is refused.
    [[nodiscard]] std::string explain() const;

   private:
    friend class MemoryRoom;

    /// What it is counted as, which for a young one allows for growth.
    [[nodiscard]] std::uint64_t expected_bytes() const;
    [[nodiscard]] std::uint64_t held_bytes() const {
      return bytes_ - (is_asleep_ ? absent_bytes_ : 0);
    }
    bool decide(bool fits);
    void tell_fleet();
    [[nodiscard]] bool can_wake() const;
    void wake();
    void recount();

    MemoryRoom& room_;
    Holder holder_;
    bool is_granted_ = false;
    bool is_new_ = false;
    bool is_weighed_ = false;
    bool is_loaded_ = false;
    bool is_evicted_ = false;
    bool is_asleep_ = false;
    bool only_naps_ = false;
    /// It waits, and younger ones are making room for it.
    bool is_next_ = false;
    Instant granted_at_;
    /// When it was last found to have grown by much, and to what.
    Instant grew_at_;
    std::uint64_t grew_to_ = 0;
    std::optional<Instant> refused_since_;
    std::uint64_t bytes_ = 0;
    std::uint64_t absent_bytes_ = 0;
    /// Its part of the room's sums.
    std::uint64_t held_ = 0;
    std::uint64_t taken_ = 0;
    std::uint64_t wanted_ = 0;
    std::uint64_t awake_ = 0;
    std::uint64_t coming_ = 0;
    std::uint64_t refused_ = 0;
  };

  MemoryRoom(io::Loop& loop, Size size);

  [[nodiscard]] std::uint64_t capacity() const { return capacity_; }
  [[nodiscard]] std::uint64_t held() const { return held_; }
  /// How much the pages of lazy files may take, which now take `resident`. They get what the
  /// processes leave, as a page cache does.
  [[nodiscard]] std::uint64_t room_for_files(std::uint64_t resident) const;
  /// How many have been refused for long enough to tell the operator.
  [[nodiscard]] std::size_t waiting() const;
  /// Some wait, or the reserve is used.
  [[nodiscard]] bool is_short() const { return refused_ > 0 || held_ > for_starts(); }
  /// It would be short even if every idle process gave back its claim on absent pages.
  [[nodiscard]] bool needs_pages() const;
  [[nodiscard]] std::size_t asleep() const;
  /// What the processes hold leaves too little for those of a lost rack.
  [[nodiscard]] bool is_reserve_used() const { return size_.reserve > 0 && held_ > for_starts(); }

 private:
  struct Fleet {
    std::size_t claims = 0;
    std::uint64_t largest_bytes = 0;
    bool is_known = false;
  };

  [[nodiscard]] std::uint64_t for_starts() const;
  void review();
  /// Whether sleep may yet spare an eviction.
  [[nodiscard]] bool awaits_sleepers() const;
  void keep_the_oldest();
  void admit_soon();
  void admit();
  /// What those that are next need.
  [[nodiscard]] std::uint64_t promised() const;

  io::Loop& loop_;
  Size size_;
  std::uint64_t capacity_ = 0;
  /// What granted claims hold, and what they are counted as.
  std::uint64_t held_ = 0;
  std::uint64_t taken_ = 0;
  /// What refused resumes and wakes need.
  std::uint64_t wanted_ = 0;
  /// Of `held_`: what a later sleep may free, and what is claimed but still absent.
  std::uint64_t awake_ = 0;
  std::uint64_t coming_ = 0;
  /// How many claims wait.
  std::uint64_t refused_ = 0;
  bool was_short_ = false;
  /// The last review that found room for all.
  Instant fitted_at_ = loop_.now();
  /// Those that wait to wake, and since when the first has been first.
  std::list<Claim*> wakers_;
  Instant first_since_;
  Hold admission_;
  std::set<Claim*> claims_;
  std::map<std::string, Fleet> fleets_;
  Hold timer_;
};

}  // namespace perdure::node
