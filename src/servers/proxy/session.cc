#include "servers/proxy/session.h"

#include <spdlog/spdlog.h>

#include "base/formats.h"
#include "servers/proxy/defaults.h"
#include "servers/proxy/login.h"
#include "servers/proxy/relay.h"
#include "servers/proxy/server_data.h"

namespace perdure::servers::proxy {
namespace {

constexpr const char* login_note = "login";

/// As an ErrorResponse.
std::string encode(const Error& cause) {
  const bool is_encoded = cause.code == fatal || cause.code == rejected;
  return is_encoded ? cause.message : make_error(sqlstate::connection_failure, cause.message);
}

std::string with_remark(const Error& cause, std::string_view remark) {
  const std::string error = encode(cause);
  return with_field(error, Field::message,
                    fmt::format("{}. {}", field_of(error, Field::message), remark));
}

class Session {
 public:
  Session(Upstream& upstream, Committers& committers, Mailbox& mailbox, kit::Holder holder,
          const std::string& name, calls::Prompt first)
      : upstream_(upstream),
        committers_(committers),
        mailbox_(mailbox),
        holder_(holder),
        process_(name),
        grants_(first.has_grants() ? std::optional(first.grants()) : std::nullopt),
        client_(mailbox, std::move(first)) {}

  void run() {
    const bool had_open_commit = client_.mark().has_commit();
    const std::uint64_t commits = client_.mark().commits();
    Error ending = guarded([this] { return serve(); }).error();
    if (stage_ != Stage::relaying && ends_connection(ending)) {
      ending = guarded([&] { return end_unrebuilt(ending, had_open_commit, commits); }).error();
    }
    if (ending.code == broken) {
      drop_backend();
      // Its program may be paused, and then be killed before it starts over.
      if (mailbox_.has_open_commit()) std::ignore = end_committer();
      if (stage_ == Stage::relaying) std::ignore = client_.note_break();
    } else if (mailbox_.stop_order() == Mailbox::Stop::none) {
      hang_up(ending);
    }
    const bool is_erased = mailbox_.stop_order() == Mailbox::Stop::for_good && erase_record();
    if (is_erased || !mailbox_.has_open_commit())
      committers_.remove(holder_.process, login_, client_.mark().backend());
  }

 private:
  enum class Stage : std::uint8_t { logging_in, rebuilding, relaying };

  /// A client's functions can replace the proxy's own statements, whose rows may then be short.
  static Result<> guarded(const std::function<Result<>()>& work) {
    try {
      return work();
    } catch (const std::logic_error& error) {
      return fail(EIO, "PostgreSQL gave Perdure an unexpected answer: {}", error.what());
    }
  }

  Result<> serve() {
    const bool is_new = client_.note(login_note).empty();
    if (!is_new) login_.ParseFromString(client_.note(login_note));
    if (is_new) TRY(log_in_anew());
    const Hold enrolment = upstream_.enrol(login_.cancel_key(), mailbox_);
    if (!is_new) TRY(log_in_again());

    TRY(keep_defaults());
    if (grants_ && login_.password().empty()) {
      TRY(check_server_data(*backend_, *grants_, std::bind_front(&Session::connect_to, this)));
    }
    Continuity continuity(*backend_, client_);
    TRY(continuity.check(client_.mark().has_commit() && TRY(look_up_commit())));
    TRY(open_record());
    TRY(continuity.check_starts(*record_));
    const auto connect = [this] { return upstream_.try_to_connect(login_, mailbox_); };
    const auto enlist = [this] {
      return committers_.add(holder_, login_, client_.mark().backend());
    };
    Keeper keeper(*backend_, client_, *record_, continuity, connect, enlist,
                  !login_.password().empty());
    if (is_new) TRY(welcome());
    const Mark::Backend old = client_.mark().backend();
    TRY(keeper.rebuild(mailbox_));
    committers_.remove(holder_.process, login_, old);
    if (client_.mark().breaks() >= tries_max) {
      return fail(EIO, "Perdure has given up a statement that lost its backend {} times",
                  tries_max);
    }
    if (client_.mark().cannot_redo()) ++upstream_.lost_transactions;
    stage_ = Stage::relaying;
    const Hold watch = backend_->on_stalled_redo([&] { return keeper.check_stalled_redo(); });
    Result<> ending = Relay(*backend_, client_, keeper).serve();
    if (ending.error().code == broken) TRY(keeper.check_lost_redo());
    return ending;
  }

  Result<> log_in_anew() {
    if (client_.mark().cannot_redo()) return fail(fatal);
    client_.go_to_baseline();
    backend_ = TRY(log_in(client_, upstream_, mailbox_, login_));
    return {};
  }

  Result<> welcome() {
    TRY(client_.tell(frame(reply::authentication, int32(0)) +
                     frame(reply::key_data, login_.cancel_key())));
    Baseline first;
    first.set_offset(client_.place().offset());
    first.set_owes_ready(true);
    TRY(client_.set_baseline(first));
    client_.set_note(login_note, login_.SerializeAsString());
    return {};
  }

  Result<> log_in_again() {
    TRY(check_format("this session", login_.version(), notes_version));
    // So idle sessions make no storm of connections after a restart.
    if (client_.is_at_rest() && TRY(client_.peek()).type() == request::terminate)
      return fail(fatal);
    backend_ = TRY(upstream_.connect(login_, mailbox_));
    ++upstream_.rebuilds;
    stage_ = Stage::rebuilding;
    return {};
  }

  Result<> keep_defaults() {
    const std::string lacking = TRY(compare_defaults(*backend_, client_));
    if (lacking.empty()) return {};
    // Where both give a setting, the client's own is the later, and holds.
    Login login = login_;
    login.mutable_parameters()->insert(0, lacking);
    drop_backend();
    backend_ = TRY(upstream_.connect(login, mailbox_));
    return {};
  }

  Result<std::unique_ptr<Backend>> connect_to(const std::string& database) {
    Login login = login_;
    login.set_parameters(text("user") + text(parameters_of(login_)["user"]) + text("database") +
                         text(database) + '\0');
    return upstream_.try_to_connect(login, mailbox_);
  }

  Result<> open_record() {
    record_ = TRY(CommitRecord::open(*backend_, login_.session(), process_, upstream_));
    return record_->make_table();
  }

  /// Whether the open commit has happened.
  Result<bool> look_up_commit() {
    record_ = TRY(CommitRecord::open(*backend_, login_.session(), process_, upstream_));
    return record_->has_committed(client_.mark(), mailbox_);
  }

  [[nodiscard]] bool ends_connection(const Error& error) const {
    return error.code != broken && !error.message.empty() &&
           mailbox_.stop_order() == Mailbox::Stop::none;
  }

  /// After a rebuild has failed for good. The client is still owed its commit's outcome. `commits`
  /// is the session's count before the rebuild.
  Result<> end_unrebuilt(const Error& cause, bool had_open_commit, std::uint64_t commits) {
    Mark& mark = client_.mark();
    // It would take a minute more to be refused again.
    if (mark.has_commit() && stage_ == Stage::rebuilding && cause.code != EBUSY) {
      if (Result<> settled = settle_commit(); !settled && !ends_connection(settled.error()))
        return settled;
    }
    if (mark.has_commit()) return std::unexpected(cause);
    if (mark.commits() > 0 && mark.told() == 0 && !mark.cannot_redo()) TRY(finish_request());
    if (!had_open_commit) return std::unexpected(cause);
    return end_with(with_remark(cause, mark.commits() > commits
                                           ? "The last transaction has committed"
                                           : "The last transaction has not committed"));
  }

  /// On a backend that has none of the session's settings.
  Result<> settle_commit() {
    drop_backend();
    backend_ = TRY(upstream_.connect(login_, mailbox_));
    Mark& mark = client_.mark();
    if (!TRY(look_up_commit())) {
      mark.clear_commit();
      return {};
    }
    if (mark.seen().start().had_synchronous_standby()) TRY(record_->sign_patiently(mailbox_));
    mark.set_commits(mark.commits() + 1);
    client_.go_to_place();
    return client_.take_commit(mark.commit());
  }

  /// Nothing has been told since the baseline. A driver takes its request as failed if an error
  /// comes before ReadyForQuery.
  Result<> finish_request() {
    const Baseline baseline = client_.mark().baseline();
    if (baseline.parts_done() > 0) return {};
    if (!baseline.owes_ready()) {
      client_.go_to_baseline();
      while (TRY(client_.peek()).type() == request::flush) TRY(client_.read());
      if (TRY(client_.peek()).type() != request::sync) return {};
    }
    const Status status = baseline.begin().empty() ? Status::idle : Status::in_block;
    client_.tell_aside(frame(reply::ready, std::string(1, std::to_underlying(status))));
    return {};
  }

  void hang_up(const Error& cause) {
    if (!cause.message.empty()) {
      const std::string error =
          client_.mark().has_commit()
              ? with_remark(cause, "The outcome of the last transaction's commit is unknown")
              : encode(cause);
      spdlog::warn("a session of {} has ended: {}", process_, field_of(error, Field::message));
      client_.tell_aside(end_with(error).error().message);
      drop_backend();
    }
    client_.end();
  }

  void drop_backend() {
    record_.reset();
    backend_.reset();
  }

  /// Returns once the backend that may be committing has gone. It waits while PostgreSQL is away.
  Result<> end_committer() {
    drop_backend();
    while (true) {
      backend_ = TRY(upstream_.connect(login_, mailbox_));
      Result<> ended = open_record();
      if (ended) ended = record_->end_backend(client_.mark().backend(), mailbox_);
      if (ended || ended.error().code != broken) return ended;
      drop_backend();
    }
  }

  /// A row that stays does no harm. Its removal waits for any synchronous standby, which then has
  /// the session's last commit too.
  Result<> erase_record() {
    if (client_.mark().commits() == 0 && !mailbox_.has_open_commit()) return {};
    const std::string& site = client_.mark().backend().site();
    if (!site.empty() && site != upstream_.site()) return {};
    if (backend_ && !backend_->is_ready()) drop_backend();
    mailbox_.go_on();
    if (mailbox_.has_open_commit()) TRY(end_committer());
    if (!record_) {
      backend_ = TRY(upstream_.try_to_connect(login_, mailbox_));
      TRY(open_record());
    }
    return record_->erase();
  }

  Upstream& upstream_;
  Committers& committers_;
  Mailbox& mailbox_;
  kit::Holder holder_;
  const std::string& process_;
  std::optional<calls::Prompt::Grants> grants_;
  Client client_;
  Login login_;
  std::unique_ptr<Backend> backend_;
  std::optional<CommitRecord> record_;
  Stage stage_ = Stage::logging_in;
};

}  // namespace

void run_session(Upstream& upstream, Committers& committers, Mailbox& mailbox, kit::Holder holder,
                 const std::string& name) {
  if (Result<calls::Prompt> first = mailbox.await_prompt()) {
    Session(upstream, committers, mailbox, holder, name, std::move(*first)).run();
  }
  mailbox.end();
}

}  // namespace perdure::servers::proxy
