#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "io/loop.h"

namespace perdure::node {

/// Decides which of a node's processes fit in its memory. See docs/design/overload.md#memory.
///
/// It goes by what they hold, since `--memory` is a limit that most never come near. One that
/// sleeps takes only what it has kept. Resumes, wakes and programs that replace another all wait in
/// one line, and may use all the room. New processes come after them, and leave room for those of
/// a lost rack.
///
/// If those that run have outgrown the node, or an older one arrives, the youngest stop. And one
/// that has run for a whole `turn` stops for one that has waited as long, whatever their ages.
class MemoryRoom {
 public:
  struct Size {
    /// Zero where the node has no share of its own, and takes what its host has free.
    std::uint64_t bytes = 0;
    /// The part that new processes leave free.
    double reserve = 0;
    std::function<std::uint64_t()> free_on_host;
  };

  static constexpr Duration turn = 5min;

  enum class Eviction : std::uint8_t { outgrown, turn_over };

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
      std::function<bool()> can_stop = [] { return false; };
      /// Has it stop at a checkpoint, and drop the claim later.
      std::function<void(Eviction)> evict;
      /// It has left the line, and may run.
      std::function<void()> on_admitted = [] {};
      /// The room has become short, so it should sleep if it can.
      std::function<void()> on_shortage = [] {};
      /// Set while it is idle, and has pages that it could give up.
      std::function<std::optional<Instant>()> idle_since = [] { return std::nullopt; };
    };

    enum class Purpose : std::uint8_t {
      /// Younger ones stop for it, as for the next.
      resume,
      /// It comes back asleep. That takes little, so it may pass those that wait to run.
      sleep,
      /// A new program takes the place of one that held so much, and has yet to load.
      succession,
      /// It had woken for a job, or been evicted. It stops nobody before it is due, and no elder's
      /// arrival cuts its turn short.
      take_turn,
    };

    Claim(MemoryRoom& room, Holder holder);
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

    /// For a new process, which has no place in the line. Ask again until it is granted.
    [[nodiscard]] bool try_start();
    /// For one that is neither granted nor in line. If it is refused, `on_admitted` follows in its
    /// turn.
    [[nodiscard]] bool request(std::uint64_t bytes, Purpose purpose = Purpose::resume);
    /// The same for the absent pages of one that is asleep. It may be repeated.
    [[nodiscard]] bool try_wake();
    /// Another life of the same name takes over all that it holds. It is granted and awake.
    void pass_to(Holder holder);
    /// `absent_bytes` of those have yet to come back from the disk.
    void on_weighed(std::uint64_t bytes, std::uint64_t absent_bytes = 0);
    /// Of a granted one. It takes no room for what is absent, until it may wake. One that
    /// only naps has yet to give up its pages.
    void on_asleep(bool only_naps = false);
    /// It waits for work, so its weight is roughly that of its fleet. One that never does counts as
    /// loaded once it has stopped growing.
    void on_loaded();

    /// What it holds, or needs.
    [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
    [[nodiscard]] std::uint64_t absent_bytes() const { return absent_bytes_; }
    [[nodiscard]] bool is_granted() const { return is_granted_; }
    [[nodiscard]] bool can_be_passed_on() const {
      return is_granted_ && sleep_ == Sleep::awake && !is_evicted_;
    }
    [[nodiscard]] std::optional<Instant> refused_since() const { return refused_since_; }
    /// Why it is refused.
    [[nodiscard]] std::string explain() const;

   private:
    friend class MemoryRoom;

    enum class Sleep : std::uint8_t { awake, light, deep };
    using Place = std::list<Claim*>::iterator;

    [[nodiscard]] std::uint64_t held_bytes() const {
      return sleep_ == Sleep::awake ? std::max(bytes_, inherited_bytes_) : bytes_ - absent_bytes_;
    }
    /// What new processes count it as, which for a young one allows for growth.
    [[nodiscard]] std::uint64_t expected_bytes() const;
    /// The part of it that is unlikely to come free soon.
    [[nodiscard]] std::uint64_t lasting_bytes() const;
    [[nodiscard]] bool has_had_its_turn() const { return room_.loop_.now() - since_ >= turn; }
    [[nodiscard]] bool is_due() const { return room_.loop_.now() - *refused_since_ >= turn; }
    [[nodiscard]] bool is_leaving() const { return is_evicted_ && !has_had_its_turn(); }
    [[nodiscard]] bool can_stop() const;
    [[nodiscard]] bool comes_to_sleep() const { return !is_granted_ && purpose_ == Purpose::sleep; }
    [[nodiscard]] bool fits() const;
    [[nodiscard]] bool join_line();
    void grant();
    void tell_fleet();
    void recount();

    MemoryRoom& room_;
    Holder holder_;
    Purpose purpose_ = Purpose::resume;
    Sleep sleep_ = Sleep::awake;
    bool is_granted_ = false;
    bool is_new_ = false;
    bool is_weighed_ = false;
    bool is_loaded_ = false;
    bool is_evicted_ = false;
    /// Set while it is in line.
    std::optional<Place> place_;
    /// Counts up with each start, and each arrival at the line.
    std::uint64_t ticket_ = 0;
    /// When it was last given room or evicted, and what it held just before it was given it.
    Instant since_;
    std::uint64_t held_before_ = 0;
    Instant loading_since_;
    /// What its predecessor held. It counts as no less while it is young.
    std::uint64_t inherited_bytes_ = 0;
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

  /// As in Size.
  [[nodiscard]] std::uint64_t share() const { return size_.bytes; }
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
  void shrink_to_fit();
  void make_way_for_elders();
  void take_turns();
  /// Evicts those of `claims` that do not fit beside `kept` and their elders. If it does, any of
  /// them that has yet to be granted, and then fits, goes to the head of the line.
  void keep_the_oldest(const std::vector<Claim*>& claims, std::uint64_t kept, Eviction why);
  /// Those that have waited for a turn, in their order. It leaves out any that is kept from
  /// running by processes which cannot be stopped.
  [[nodiscard]] std::vector<Claim*> find_due() const;
  /// How much more may go to those behind `due`, if it is to fit once all before it have gone.
  [[nodiscard]] std::uint64_t room_to_pass(const Claim& due) const;
  void admit_soon();
  void admit();

  io::Loop& loop_;
  Size size_;
  std::uint64_t capacity_ = 0;
  /// What granted claims hold, and what they are counted as.
  std::uint64_t held_ = 0;
  std::uint64_t taken_ = 0;
  /// What those in line need.
  std::uint64_t wanted_ = 0;
  /// Of `held_`: what a later sleep may free, and what is claimed but still absent.
  std::uint64_t awake_ = 0;
  std::uint64_t coming_ = 0;
  /// How many claims wait.
  std::uint64_t refused_ = 0;
  bool was_short_ = false;
  /// The last review that found room for all.
  Instant fitted_at_ = loop_.now();
  std::list<Claim*> line_;
  std::uint64_t last_ticket_ = 0;
  Hold admission_;
  std::set<Claim*> claims_;
  std::map<std::string, Fleet> fleets_;
  Hold timer_;
};

}  // namespace perdure::node
