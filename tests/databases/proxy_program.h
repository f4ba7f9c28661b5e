#pragma once

#include <sys/eventfd.h>

#include <regex>
#include <thread>

#include "servers/proxy/session.h"
#include "tests/databases/support.h"

namespace perdure::testing {

using namespace servers::proxy;

/// What a client sends at once. It then waits for so many messages of one type.
struct Step {
  std::string bytes;
  int count = 1;
  char until = reply::ready;
};
using Script = std::vector<Step>;

inline std::string query(std::string_view sql) { return frame(request::query, text(sql)); }
inline std::string parse(std::string_view sql, std::string_view name = "") {
  return frame(request::parse, text(name) + text(sql) + int16(0));
}
inline std::string bind_to(std::string_view name = "", const std::vector<std::string>& values = {},
                           std::string_view portal = "") {
  std::string body = text(portal) + text(name) + int16(0) + int16(values.size());
  for (const std::string& value : values) body += int32(value.size()) + value;
  return frame(request::bind, body + int16(0));
}
inline std::string execute(std::string_view portal = "", int rows = 0) {
  return frame(request::execute, text(portal) + int32(rows));
}
inline std::string extended(std::string_view sql, const std::vector<std::string>& values = {}) {
  return parse(sql) + bind_to("", values) + frame(request::describe, text("P")) + execute();
}
inline const std::string sync_message = frame(request::sync);

inline Script queries(std::initializer_list<std::string_view> texts) {
  Script script;
  for (const std::string_view sql : texts) script.push_back({query(sql)});
  return script;
}

/// A line for a message, with all of it that a client acts on.
inline std::string line_of(Message message) {
  std::string line(1, message.type());
  Fields fields(message.body());
  if (message.type() == reply::error || message.type() == reply::notice) {
    for (const Field field : {Field::severity, Field::code, Field::message, Field::position}) {
      line += fmt::format(" {}", field_of(message.whole, field));
    }
  } else if (message.type() == reply::data_row) {
    for (int count = fields.int16(); count > 0; --count) {
      line += fmt::format(" {}", fields.value().value_or("NULL"));
    }
  } else if (message.type() != reply::row_description && !message.body().empty()) {
    line += fmt::format(" {}", fields.text());
  }
  return line + "\n";
}

/// A PostgreSQL, and what a proxy before it shares.
class Proxied {
 public:
  Proxied() {
    std::smatch password;
    const std::string url = database.url();
    std::regex_search(url, password, password_);
    login.set_parameters(text("user") + text("perdure") + text("database") + text("postgres") +
                         '\0');
    login.set_password(password[1]);
  }

  /// The transcript of a direct connection.
  std::string run_direct(const Script& script) {
    Mailbox mailbox(Fd(::eventfd(0, 0)), [] {});
    const auto backend = must(upstream.connect(login, mailbox));
    std::string transcript;
    for (const Step& step : script) {
      backend->send(step.bytes);
      for (int count = step.count; count > 0;) {
        const Message message = must(backend->receive());
        transcript += line_of(message);
        count -= message.type() == step.until ? 1 : 0;
      }
    }
    return transcript;
  }
  std::string sql(std::string_view text) { return run_direct(queries({text})); }
  Upstream upstream_of(const char* site) {
    return {*must(kit::postgres::Library::load()),
            [this] { return std::regex_replace(database.url(), password_, ""); },
            [site] { return site; }};
  }
  void end_backends() {
    sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname IS NOT NULL AND "
        "pid <> pg_backend_pid()");
  }

  /// An analysis in another database is a commit, which may fail a redo.
  ScratchDatabase database{Kind::postgres, {"-c", "fsync=off", "-c", "autovacuum=off"}};
  Login login;
  Upstream upstream = upstream_of("site");

 private:
  std::regex password_{R"(\w+:(\w+)@)"};
};

/// A client that follows a script, with its kernel's end of the conversation.
class Program {
 public:
  Program(Proxied& proxied, Script script)
      : upstream_(proxied.upstream), script_(std::move(script)) {
    const std::string startup = int32(3 << 16) + proxied.login.parameters();
    script_.insert(script_.begin(),
                   {{int32(startup.size() + 4) + startup, 1, reply::authentication},
                    {frame(request::password, text(proxied.login.password()))}});
  }
  /// A backup of `original`, restored in another site.
  Program(const Program& original, Upstream& upstream)
      : upstream_(upstream), script_(original.script_), image_(original.image_) {}
  ~Program() { stop(Mailbox::Stop::for_now); }

  /// Sends the next Prompt. False if the script is over.
  bool prompt() {
    if (image_.wish == calls::Update::END) return false;
    calls::Prompt prompt;
    if (image_.awaited == 0 && (image_.wish == calls::Update::INPUT || !mailbox_)) {
      if (image_.step == script_.size()) return false;
      const Step& step = script_[image_.step++];
      image_.awaited = step.count;
      image_.kept += step.bytes;
      prompt.set_input(step.bytes);
    }
    if (!mailbox_) {
      start_session(prompt);
    } else if (image_.wish == calls::Update::CONFIRMATION) {
      logged_ = image_;
      prompt.set_is_confirmed(true);
    }
    if (outside_uses_) prompt.set_outside_uses(*outside_uses_);
    if (pause_) prompt.set_pause_ns(*pause_ / 1ns);
    mailbox_->put_prompt(prompt.SerializeAsString());
    return true;
  }

  /// Empty if the session is to start over.
  std::optional<calls::Update> await_update() {
    Result<std::string> encoded;
    while (!(encoded = mailbox_->take_update()) && encoded.error().code == EAGAIN) {
      eventfd_t ignored = 0;
      ::eventfd_read(news_.get(), &ignored);
    }
    calls::Update update;
    return encoded && update.ParseFromString(*encoded) ? std::optional(update) : std::nullopt;
  }

  void take(const calls::Update& update) {
    for (const calls::Note& note : update.notes()) image_.notes[note.key()] = note.value();
    if (update.keep_from() > image_.kept_from) {
      image_.kept.erase(0,
                        update.keep_from() - std::exchange(image_.kept_from, update.keep_from()));
    }
    image_.wish = update.wish();
    for (std::string_view rest = update.output(); !rest.empty();) {
      const Message message{rest.substr(0, *claimed_size(rest))};
      rest.remove_prefix(message.whole.size());
      if (message.type() == script_[image_.step - 1].until) --image_.awaited;
      if (message.type() == reply::key_data) image_.cancel_key = message.body();
      if (message.type() == reply::parameter_status) continue;
      if (image_.step > login_steps || message.type() == reply::error)
        image_.transcript += line_of(message);
    }
  }

  bool take_turn() {
    if (!prompt()) return false;
    const std::optional<calls::Update> update = await_update();
    update ? take(*update) : lose_proxy();
    return true;
  }

  /// Until this many of the script's steps have been answered.
  void run_steps(std::size_t count) {
    while ((image_.step < count + login_steps || image_.awaited > 0) && take_turn()) {
    }
  }
  void run_to_commit() {
    while (take_turn() && image_.wish != calls::Update::CONFIRMATION) {
    }
  }
  std::string finish() {
    run_steps(script_.size());
    return image_.transcript;
  }

  [[nodiscard]] const std::string& transcript() const { return image_.transcript; }

  /// From now on, its kernel says that the program itself took so long before each Prompt.
  void report_pause(Duration pause) { pause_ = pause; }
  /// It uses a server, a socket or another connection.
  void use_outside() { ++outside_uses_.value(); }
  /// Its kernel says nothing of that, as release 0.3.1's did not.
  void hide_outside_uses() { outside_uses_.reset(); }
  /// Between two steps, its kernel says that it has been away.
  void resume() {
    mailbox_->put_prompt({});
    take(await_update().value());
  }
  /// Its session runs on, as on a machine that is cut off.
  void lose_proxy() { mailbox_ = nullptr; }
  /// It goes back to its latest commit of the log.
  void crash() {
    image_ = logged_;
    if (mailbox_) std::exchange(mailbox_, nullptr)->stop(Mailbox::Stop::for_now);
  }
  void stop(Mailbox::Stop how) {
    for (Mailbox& mailbox : mailboxes_) mailbox.stop(how);
    threads_.clear();
    mailbox_ = nullptr;
  }
  [[nodiscard]] const std::string& cancel_key() const { return image_.cancel_key; }

 private:
  static constexpr std::size_t login_steps = 2;

  struct Image {
    std::size_t step = 0;
    int awaited = 0;
    std::string transcript;
    std::string cancel_key;
    calls::Update::Wish wish = calls::Update::INPUT;
    std::map<std::string, std::string> notes;
    std::string kept;
    std::uint64_t kept_from = 0;
  };

  void start_session(calls::Prompt& prompt) {
    mailbox_ = &mailboxes_.emplace_back(Fd(::eventfd(0, EFD_NONBLOCK)),
                                        [this] { ::eventfd_write(news_.get(), 1); });
    threads_.emplace_back(run_session, std::ref(upstream_), std::ref(committers_),
                          std::ref(*mailbox_), kit::Holder{}, "test");
    prompt.set_input(image_.kept);
    prompt.set_kept_from(image_.kept_from);
    for (const auto& [key, value] : image_.notes) calls::add_note(prompt, key, value);
  }

  Upstream& upstream_;
  /// It takes no file lock, so it has none.
  Committers committers_{{}};
  Script script_;
  Image image_;
  Image logged_;
  std::optional<Duration> pause_;
  std::optional<std::uint64_t> outside_uses_ = 0;
  Fd news_{::eventfd(0, 0)};
  std::list<Mailbox> mailboxes_;
  Mailbox* mailbox_ = nullptr;
  std::vector<std::jthread> threads_;
};

}  // namespace perdure::testing
