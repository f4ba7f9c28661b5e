#include "conformance/suite.h"

#include <utility>

#include "conformance/driver.h"

namespace perdure::conformance {
namespace {

using calls::Answer;
using calls::make_operation;

Result<> expect(bool holds, std::string_view otherwise) {
  if (holds) return {};
  return fail(EPROTO, "{}", otherwise);
}

bool are_alike(const Answer& one, const Answer& other) {
  return one.kind() == other.kind() &&
         one.outcome().SerializeAsString() == other.outcome().SerializeAsString();
}

/// One promise's own data, server and handle.
class Trial {
 public:
  explicit Trial(const Subject& subject)
      : subject_(subject), open_(subject.make_data()), server_(open_) {}

  Result<> prepare() {
    TRY(server_.restart());
    handle_ = TRY(server_.attach());
    for (const calls::Operation& operation : subject_.preparation) {
      const kit::Outcome outcome = TRY(server_.call(handle_, operation));
      if (outcome.has_opened()) handle_ = server_.adopt(handle_, outcome);
    }
    return expect_count(0);
  }

  Result<> batch_keeps_order() {
    const auto answers = TRY(server_.send({write(0), handle_.call(subject_.count), write(1),
                                           write(2), handle_.call(subject_.count)}));
    TRY(expect(count_in(answers[1]) == 1, "a read did not see just the write before it"));
    return expect(count_in(answers[4]) == 3, "a read did not see all the writes before it");
  }

  Result<> effects_outlive_restarts() {
    std::vector<calls::Call> writes;
    writes.reserve(99);
    for (int n = 0; n < 99; ++n) writes.push_back(write(n));
    TRY(server_.send(std::move(writes)));
    TRY(server_.restart());
    TRY(server_.call(handle_, subject_.write(99)));
    TRY(server_.restart());
    return expect_count(100);
  }

  Result<> repeat_gets_its_outcome() {
    const std::vector<calls::Call> calls{write(0), write(1)};
    const auto first = TRY(server_.send({calls[0], calls[1], calls[0]}));
    TRY(expect(are_alike(first[0], first[2]), "a repeat in the same batch got another outcome"));
    TRY(server_.restart());
    const auto again = TRY(server_.send(calls));
    TRY(expect(are_alike(first[0], again[0]) && are_alike(first[1], again[1]),
               "a repeat after a restart got another outcome"));
    return expect_count(2);
  }

  Result<> refusal_undoes_only_itself() {
    const std::vector<calls::Call> calls{write(0), handle_.call(subject_.refused), write(1)};
    const auto first = TRY(server_.send(calls));
    TRY(expect(first[1].outcome().error() != 0, "the write that should be refused succeeded"));
    TRY(expect_count(2));
    TRY(server_.restart());
    TRY(expect(are_alike(first[1], TRY(server_.send({calls[1]}))[0]), "it was not refused again"));
    return expect_count(2);
  }

  Result<> other_request_is_a_mismatch() {
    Handle checkpoint = handle_;
    TRY(server_.send({write(0)}));
    TRY(server_.restart());
    TRY(expect(TRY(server_.ask(checkpoint, subject_.write(1))).kind() == Answer::MISMATCH,
               "it was answered"));
    return expect_count(1);
  }

  Result<> settled_write_stays_done() {
    const std::vector<calls::Call> calls{write(0), write(1)};
    TRY(server_.send(calls));
    // Settles are saved with the next change, which here is another handle's.
    Handle other = TRY(server_.attach());
    TRY(server_.send({other.call(make_operation(PERDURE_OP_CLOSE))}, {handle_.settle()}));
    TRY(server_.restart());
    for (const Answer& answer : TRY(server_.send(calls))) {
      TRY(expect(answer.kind() == Answer::MISMATCH, "its record was not freed, or it ran again"));
    }
    TRY(server_.call(handle_, subject_.write(2)));
    return expect_count(3);
  }

  Result<> closed_handle_leaves_nothing() {
    TRY(server_.send({write(0), handle_.call(make_operation(PERDURE_OP_CLOSE))}));
    TRY(server_.restart());
    TRY(expect(TRY(server_.send({write(1)}))[0].outcome().error() == EBADF, "it still served"));
    TRY(server_.send({}, {handle_.settle(true)}));
    TRY(server_.restart());
    return expect(server_.backend().mark({handle_.process, handle_.id}).sequence == 0,
                  "its mark was kept");
  }

  Result<> zombie_is_fenced() {
    Handle zombie = handle_;
    handle_.ballot = handle_.ballot.next();
    TRY(server_.call(handle_, subject_.write(0)));
    TRY(server_.restart());
    zombie.sequence = handle_.sequence;
    TRY(expect(TRY(server_.ask(zombie, subject_.write(1))).kind() == Answer::FENCED,
               "it was answered"));
    return expect_count(1);
  }

  Result<> lease_lasts_its_term() {
    const auto acquire = make_operation(PERDURE_OP_LEASE_ACQUIRE, {Duration(10s).count()}, {"it"});
    const std::int64_t token = TRY(server_.call(handle_, acquire)).numbers(0);
    server_.pass(9s);
    TRY(server_.send({}));
    server_.pass(1min);
    TRY(server_.restart());
    TRY(expect(TRY(server_.ask(handle_, acquire)).outcome().error() == EAGAIN, "it ended early"));
    server_.pass(1s);
    calls::Operation late = subject_.write(0);
    late.set_lease_token(token);
    TRY(expect(TRY(server_.ask(handle_, late)).outcome().error() == ENOLCK, "it did not end"));
    TRY(server_.restart());
    TRY(expect(TRY(server_.call(handle_, acquire)).numbers(0) > token, "tokens did not rise"));
    return expect_count(0);
  }

  Result<> lineage_is_exact() {
    TRY(server_.call(handle_, subject_.write(0)));
    names::Position seen = server_.position();
    TRY(server_.restart());
    TRY(server_.restart());
    TRY(expect(server_.lineage().contains(seen), "a position that was served is not on it"));
    seen.set_commit(seen.commit() + 1);
    return expect(!server_.lineage().contains(seen), "a position that was never served is on it");
  }

  Result<> old_copy_stops_until_rebound() {
    // A server may hold a handle's later calls back until it has answered a write.
    Handle other = TRY(open_again());
    TRY(server_.call(handle_, subject_.write(0)));
    ++handle_.sequence;
    TRY(expect(!server_.send({other.call(subject_.write(1)), write(2)}),
               "it served a call that follows a lost write"));
    TRY(expect(!server_.restart(), "it started again"));
    TRY(server_.rebind());
    TRY(expect(TRY(server_.ask(handle_, subject_.count)).outcome().error() == EBADF,
               "an old handle still worked"));
    handle_ = TRY(open_again());
    return expect_count(1);
  }

  Result<> second_server_fences_first() {
    Driver second(open_);
    TRY(second.restart());
    Handle copy = handle_;
    TRY(expect(!server_.ask(copy, subject_.write(0)), "the first still wrote"));
    TRY(server_.restart());
    TRY(expect(!second.ask(handle_, subject_.count), "the first still read"));
    return expect_count(0);
  }

 private:
  calls::Call write(int n) { return handle_.call(subject_.write(n)); }

  Result<Handle> open_again() {
    Handle handle = TRY(server_.attach());
    for (const calls::Operation& operation : subject_.preparation) {
      const Answer answer = TRY(server_.ask(handle, operation));
      if (answer.outcome().has_opened()) handle = server_.adopt(handle, answer.outcome());
    }
    return handle;
  }

  static std::int64_t count_in(const Answer& answer) {
    return answer.outcome().numbers().empty() ? -1 : answer.outcome().numbers(0);
  }

  Result<> expect_count(std::int64_t wanted) {
    const std::int64_t found = count_in(TRY(server_.ask(handle_, subject_.count)));
    return expect(found == wanted, fmt::format("the count is {}, and not {}", found, wanted));
  }

  const Subject& subject_;
  Open open_;
  Driver server_;
  Handle handle_;
};

struct TemporaryFolder {
  ~TemporaryFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path, ignored);
  }

  const Path path =
      std::filesystem::temp_directory_path() / ("perdure-conformance-" + to_hex(random_bytes(6)));
};

}  // namespace

std::function<Open()> in_folders(std::function<Result<kit::Program>(const Path&)> open) {
  return [open = std::move(open)]() -> Open {
    return [open, folder = std::make_shared<TemporaryFolder>()] { return open(folder->path); };
  };
}

std::vector<Verdict> check(const Subject& subject) {
  std::vector<Verdict> verdicts;
  const auto test = [&](const char* promise, Result<> (Trial::*run)()) {
    Trial trial(subject);
    const Result<> prepared = trial.prepare();
    verdicts.push_back({promise, prepared ? (trial.*run)() : prepared});
  };
  test("the calls of a batch apply in order", &Trial::batch_keeps_order);
  test("effects outlive restarts", &Trial::effects_outlive_restarts);
  test("a repeat gets the first outcome, and has no effect", &Trial::repeat_gets_its_outcome);
  test("a refusal undoes itself and nothing else", &Trial::refusal_undoes_only_itself);
  test("another request under a used ID has no effect", &Trial::other_request_is_a_mismatch);
  test("a settled write never runs again", &Trial::settled_write_stays_done);
  test("a closed handle is refused, and then forgotten", &Trial::closed_handle_leaves_nothing);
  test("a process that was replaced stays fenced", &Trial::zombie_is_fenced);
  test("a lease lasts its term of running time", &Trial::lease_lasts_its_term);
  test("the lineage holds what was served, and no more", &Trial::lineage_is_exact);
  test("an old copy stops until it is rebound", &Trial::old_copy_stops_until_rebound);
  if (subject.is_shared)
    test("a second server fences the first", &Trial::second_server_fences_first);
  return verdicts;
}

int report(const Subject& subject) {
  int status = EXIT_SUCCESS;
  for (const auto& [promise, kept] : check(subject)) {
    if (kept) {
      fmt::print("ok      {}\n", promise);
    } else {
      fmt::print("FAILED  {}: {}\n", promise, kept.error().message);
      status = EXIT_FAILURE;
    }
  }
  return status;
}

}  // namespace perdure::conformance
