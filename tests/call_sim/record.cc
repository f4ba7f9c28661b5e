#include "tests/call_sim/record.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace perdure::call_sim {
namespace {

struct Effect {
  const Volume* volume = nullptr;
  const kit::AuditRow* row = nullptr;
};
/// By tag.
using Effects = std::map<std::string, Effect>;

Duration real_time_of(Duration wall_time) {
  return (wall_time - Duration(std::chrono::years(50)) + 10'000 * clock_step) % clock_step;
}

/// Follows a volume's leases in real time.
class LeaseBook {
 public:
  explicit LeaseBook(Record& record) : record_(record) {}

  void add(const kit::AuditRow& row) {
    const Duration now = real_time_of(row.wall_time);
    if (row.kind == kit::audit_kind::start) {
      count_waiting_renewals(last_row_at_, Duration::max());
      const auto found = record_.admissions.find(row.results.numbers(0));
      admitted_at_ =
          found == record_.admissions.end() ? Duration::max() : real_time_of(found->second);
      traffic_ = &record_.traffic[row.results.numbers(0)];
      reply_left_at_ = {};
    } else {
      if (row.kind == kit::audit_kind::write) admitted_at_ = std::min(admitted_at_, now);
      // Otherwise a reply has left before the next batch, even if its link was closed.
      if (now > renewed_at_ && !traffic_->holds_replies)
        reply_left_at_ = std::min(reply_left_at_, now);
      served_ += now - std::clamp(std::max(admitted_at_, reply_left_at_), last_row_at_, now);
      count_waiting_renewals(now, reply_left_at(row));
    }
    last_row_at_ = now;
    if (row.kind == kit::audit_kind::lease_expired) ++record_.counts["a lease ran out"];
    if (row.kind == kit::audit_kind::end_process && row.process == holder_.first) token_ = 0;
    if (row.kind != kit::audit_kind::write) return;
    marks_[{row.process, row.handle}] = row.sequence;
    if (row.code == PERDURE_OP_CLOSE) {
      if (row.process == holder_.first && row.handle == holder_.second) token_ = 0;
    } else if (row.code == PERDURE_OP_LEASE_ACQUIRE) {
      acquire(row);
    } else if (row.code == PERDURE_OP_LEASE_RENEW || row.code == PERDURE_OP_LEASE_RELEASE) {
      use(row, row.arguments.numbers(0));
    } else if (row.lease_token != 0) {
      use(row, row.lease_token);
    }
  }

 private:
  [[nodiscard]] bool must_hold() const {
    return token_ != 0 && last_row_at_ - renewed_at_ < lease_term;
  }
  /// The time between an incarnation's last row and the next's admission is the grace.
  [[nodiscard]] bool must_be_over() const { return token_ == 0 || served_ >= lease_term; }

  [[nodiscard]] std::vector<RenewalWord> words_from_holder() const {
    std::vector<RenewalWord> words;
    if (token_ == 0) return words;
    const auto [first, last] = traffic_->renewals.equal_range(token_);
    for (const RenewalWord& word : std::ranges::subrange(first, last) | std::views::values) {
      if (word.process == holder_.first) words.push_back(word);
    }
    return words;
  }

  /// Those that the holder made within the term, and that have not run. The server can have gone
  /// only by what it had heard before `known_by`.
  void count_waiting_renewals(Duration now, Duration known_by) {
    std::vector<RenewalWord> words = words_from_holder();
    std::ranges::sort(words, {}, [](const RenewalWord& one) { return real_time_of(one.made_at); });
    for (const RenewalWord& word : words) {
      const Duration heard_at = real_time_of(word.heard_at);
      if (heard_at > known_by || word.sequence <= marks_[{word.process, word.handle}] ||
          served_ - (now - real_time_of(word.made_at)) >= lease_term) {
        continue;
      }
      if (served_ >= lease_term) ++record_.counts["a renewal waited until after its term"];
      const Duration queued_until = *word.link_ended_at ? real_time_of(**word.link_ended_at) : now;
      served_ = std::min(served_, now - std::min(word.is_notice ? heard_at : queued_until, now));
    }
  }

  /// It is a renewal, and each copy of it that had arrived came within the term.
  [[nodiscard]] bool is_timely_renewal(const kit::AuditRow& row) const {
    if (row.code != PERDURE_OP_LEASE_RENEW) return false;
    bool is_timely = false;
    for (const RenewalWord& word : words_from_holder()) {
      const Duration heard_at = real_time_of(word.heard_at);
      if (word.is_notice || word.handle != row.handle || word.sequence != row.sequence ||
          heard_at > last_row_at_) {
        continue;
      }
      is_timely = heard_at - renewed_at_ < lease_term;
    }
    return is_timely;
  }

  void renew() {
    renewed_at_ = last_row_at_;
    reply_left_at_ = served_ = {};
  }

  [[nodiscard]] Duration reply_left_at(const kit::AuditRow& row) const {
    const auto left = traffic_->departures.lower_bound(row.position);
    return left == traffic_->departures.end() ? Duration::max() : real_time_of(left->second);
  }

  void acquire(const kit::AuditRow& row) {
    if (row.error == EAGAIN && must_be_over())
      record_.violation("P13: {} met a dead lease", row.tag);
    if (row.error != 0) return;
    const auto token = static_cast<std::uint64_t>(row.results.numbers(0));
    if (must_hold()) record_.violation("P13: {} got a lease that another held", row.tag);
    if (token <= highest_token_) record_.violation("P13: {} got an old token", row.tag);
    token_ = highest_token_ = token;
    holder_ = {row.process, row.handle};
    renew();
  }

  void use(const kit::AuditRow& row, std::uint64_t token) {
    if (row.error == ENOLCK) {
      ++record_.counts["a late holder was refused"];
      if (token != token_) return;
      if (must_hold()) record_.violation("P13: {} lost its lease within its term", row.tag);
      if (is_timely_renewal(row)) record_.violation("P13: {} came in time, and failed", row.tag);
      token_ = 0;
    }
    if (row.error != 0) return;
    if (token != token_ || must_be_over()) record_.violation("P13: {} used a dead lease", row.tag);
    if (row.code == PERDURE_OP_LEASE_RENEW) {
      renew();
      reply_left_at_ = reply_left_at(row);
    }
    if (row.code == PERDURE_OP_LEASE_RELEASE) token_ = 0;
  }

  Record& record_;
  std::uint64_t token_ = 0;
  std::uint64_t highest_token_ = 0;
  std::pair<ProcessId, HandleId> holder_;
  Duration renewed_at_{};
  Duration last_row_at_{};
  Duration admitted_at_{};
  const Traffic* traffic_ = nullptr;
  /// That of the last renewal, if this incarnation ran it.
  Duration reply_left_at_{};
  /// Since the grant, the reply to the last renewal, or the last word of one that waits.
  Duration served_{};
  /// The last write of each handle.
  std::map<std::pair<ProcessId, HandleId>, std::uint64_t> marks_;
};

void check_volume(const Volume& volume, Effects& effects, Record& record) {
  LeaseBook leases(record);
  std::uint64_t incarnation = 0;
  std::set<std::int64_t> handed_out;
  for (const kit::AuditRow& row : volume.rows) {
    leases.add(row);
    if (row.kind == kit::audit_kind::start &&
        row.incarnation <= std::exchange(incarnation, row.incarnation)) {
      record.violation("P7: incarnation {} came twice", row.incarnation);
    }
    if (row.kind == "requeue") {
      ++record.counts["a taken message went back"];
      handed_out.erase(row.results.numbers(0));
    }
    if (row.kind != kit::audit_kind::write || row.code == PERDURE_OP_CLOSE) continue;
    if (!effects.try_emplace(row.tag, &volume, &row).second) {
      record.violation("P5: {} ran twice", row.tag);
    }
    const std::uint32_t code = row.code & ~PERDURE_OP_WAIT_BIT;
    const bool hands_out =
        row.error == 0 && (code == PERDURE_OP_DEQUEUE || code == PERDURE_OP_TAKE);
    if (hands_out && !handed_out.insert(row.results.numbers(0)).second) {
      record.violation("P5: {} got a message that another had", row.tag);
    }
  }
}

void check_outcomes(const Effects& effects, Record& record) {
  for (const auto& [tag, outcome] : record.first_outcomes) {
    const auto effect = effects.find(tag);
    if (effect == effects.end()) {
      record.violation("P5: {} was answered, and is on no disk", tag);
    } else if (const kit::AuditRow& row = *effect->second.row;
               row.error != outcome.error() || !same(row.results, kit::values_of(outcome))) {
      record.violation("P6: {} got another result than its server recorded", tag);
    }
  }
}

/// Follows the calls on one handle, in the order of their issue.
class HandleBook {
 public:
  void add(const Issued& call, const Effect* effect, Record& record) {
    if (effect != nullptr) {
      if (!same(effect->volume->id, kit::digest_of(call.volume))) {
        record.violation("P7: {} reached another volume", call.tag);
      }
      if (effect->row->lease_token != call.lease_token) {
        record.violation("P13: {} was not checked against its lease", call.tag);
      }
      if (effect->row->position < std::exchange(position_, effect->row->position)) {
        record.violation("P8: {} overtook an earlier call", call.tag);
      }
      if (call.code == PERDURE_OP_TRANSFER && effect->row->error == 0) --cents_;
    }
    if (call.is_abandoned) return;
    if (!call.outcome) return record.violation("P9: {} never ended", call.tag);
    if (call.outcome->error() == ESTALE) return check_stale(call, effect, record);
    if (call.outcome->error() != 0) return;
    if (call.code == PERDURE_OP_BALANCE && call.outcome->numbers(0) != cents_) {
      record.violation("P8: {} read {} cents, not {}", call.tag, call.outcome->numbers(0), cents_);
    }
    if (call.code == PERDURE_OP_PROBE &&
        call.outcome->numbers(0) < std::exchange(incarnation_, call.outcome->numbers(0))) {
      record.violation("P7: {} met a superseded incarnation", call.tag);
    }
  }

 private:
  static void check_stale(const Issued& call, const Effect* effect, Record& record) {
    ++record.counts["a call found its handle stale"];
    if (!std::ranges::any_of(record.volumes, [&](const Volume& volume) {
          return volume.is_destroyed && same(volume.id, kit::digest_of(call.volume));
        })) {
      record.violation("P7: {} is stale, but its disk is sound", call.tag);
    }
    if (effect == nullptr) return;
    ++record.counts["a stale call had run on the lost disk"];
    if (!call.outcome->effect_unknown()) record.violation("P9: {} denies its effect", call.tag);
  }

  std::uint64_t position_ = 0;
  std::int64_t incarnation_ = 0;
  std::int64_t cents_ = opening_cents;
};

}  // namespace

void Record::acknowledge(std::size_t process, std::string_view journal) {
  std::string& known = journals[process];
  if (journal.starts_with(known)) {
    known = journal;
  } else if (!known.starts_with(journal)) {
    violation("P1: process {} has lost a journal write that was acknowledged", process);
  }
}

void check_history(const std::vector<std::vector<Issued>>& histories, Record& record) {
  Effects effects;
  for (const Volume& volume : record.volumes) check_volume(volume, effects, record);
  check_outcomes(effects, record);
  for (const std::vector<Issued>& history : histories) {
    record.counts["calls"] += history.size();
    std::map<HandleId, HandleBook> handles;
    for (const Issued& call : history) {
      const auto effect = effects.extract(call.tag);
      handles[call.handle].add(call, effect ? &effect.mapped() : nullptr, record);
    }
  }
  for (const auto& [tag, effect] : effects) record.violation("P4: {} is from lost work", tag);
}

}  // namespace perdure::call_sim
