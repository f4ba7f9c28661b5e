#include "files/systems/streams.h"

#include <poll.h>
#include <sys/stat.h>

#include "files/state.pb.h"
#include "files/tree/status.h"

namespace perdure::files {
namespace {

constexpr std::string_view input_kind = "input";
constexpr std::string_view output_kind = "output";
constexpr std::uint64_t unsynced_bytes_max = 4 << 20;

Status stream_status(std::string_view stream) {
  return made_up_status(stream_device, stream, S_IFIFO | S_IRUSR | S_IWUSR);
}

std::string pipe_name(std::string_view stream) {
  return fmt::format("pipe:[{}]", stream_status(stream).inode);
}

class Input final : public File {
 public:
  Input(Services& services, const SavedInput& saved)
      : File(O_RDONLY),
        services_(services),
        buffered_(saved.buffered()),
        ended_(saved.ended()),
        arrivals_(saved.arrivals()) {
    if (saved.call() != 0) call_ = CallId{saved.call()};
  }
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;
  ~Input() override {
    if (call_) services_.released_calls.push_back(*call_);
  }

  Result<std::string> read(Memo&, std::size_t size, Offset) override {
    if (!fill()) return not_ready();
    std::string bytes(unread().substr(0, size));
    consumed_ += bytes.size();
    return bytes;
  }

  int poll() override {
    if (!fill()) return 0;
    return unread().empty() ? POLLHUP : POLLIN | POLLRDNORM;
  }

  [[nodiscard]] std::optional<std::uint64_t> edges(int) const override { return arrivals_; }

  [[nodiscard]] bool has_arrival() const override {
    return call_ && services_.outside.calls.answer(*call_) != nullptr;
  }

  Result<std::uint64_t> bytes_ready(Memo&) override { return fill() ? unread().size() : 0; }
  Result<Status> stat(Memo&) override { return stream_status(stream); }
  [[nodiscard]] std::string name() const override { return pipe_name(stream); }
  [[nodiscard]] std::string_view kind() const override { return input_kind; }

  [[nodiscard]] std::string save(Saver&) const override {
    SavedInput saved;
    saved.set_buffered(std::string(unread()));
    saved.set_call(call_.value_or(CallId{}).value());
    saved.set_ended(ended_);
    saved.set_arrivals(arrivals_);
    return saved.SerializeAsString();
  }

 private:
  static constexpr std::string_view stream = "/stdin";

  [[nodiscard]] std::string_view unread() const {
    return std::string_view(buffered_).substr(consumed_);
  }

  /// True once there are bytes or the input has ended. The call belongs to the file, not to a memo,
  /// so that an interrupted read loses nothing.
  bool fill() {
    if (ended_ || !unread().empty()) return true;
    outside::Outside& outside = services_.outside;
    if (!call_) {
      const Result<CallId> call = outside.calls.read_input();
      if (!call) return ended_ = call.error().code != EAGAIN;
      call_ = *call;
    }
    const outside::Answer* answer = outside.calls.answer(*call_);
    if (answer == nullptr) return false;
    buffered_ = answer->outcome.strings().empty() ? "" : answer->outcome.strings(0);
    consumed_ = 0;
    ++arrivals_;
    ended_ = buffered_.empty();
    outside.calls.forget(*std::exchange(call_, std::nullopt));
    return true;
  }

  Services& services_;
  std::string buffered_;
  std::size_t consumed_ = 0;
  std::optional<CallId> call_;
  bool ended_;
  std::uint64_t arrivals_;
};

class Output final : public File {
 public:
  Output(Services& services, std::string_view stream)
      : File(O_WRONLY), services_(services), stream_(stream) {}

  Result<std::size_t> write(Memo& memo, std::string_view bytes, Offset) override {
    TRY(pace_long_write(services_.outside, memo));
    TRY(services_.confirm_locks_for_output(memo));
    return append_to_stream(services_.outside, stream_, bytes, memo.progress() > 0);
  }
  Result<> sync(Memo& memo) override { return sync_streams(services_.outside, memo); }
  int poll() override { return POLLOUT | POLLWRNORM; }
  /// It is never full.
  [[nodiscard]] std::optional<std::uint64_t> edges(int) const override { return 0; }
  Result<Status> stat(Memo&) override { return stream_status(stream_); }
  [[nodiscard]] std::string name() const override { return pipe_name(stream_); }
  [[nodiscard]] std::string_view kind() const override { return output_kind; }
  [[nodiscard]] std::string save(Saver&) const override { return stream_; }
  [[nodiscard]] std::string_view stream() const { return stream_; }

 private:
  Services& services_;
  std::string stream_;
};

}  // namespace

DescriptorTable open_standard_streams(Services& services) {
  SavedInput input;
  input.set_ended(!services.spec.has_input());
  DescriptorTable table;
  INVARIANT(table.add(std::make_shared<Input>(services, input), false).has_value());
  for (const std::string_view stream : {outside::standard_output, outside::standard_error}) {
    INVARIANT(table.add(std::make_shared<Output>(services, stream), false).has_value());
  }
  return table;
}

std::string_view output_stream_of(const File& file) {
  return file.kind() == output_kind ? static_cast<const Output&>(file).stream() : "";
}

void add_stream_kinds(Restorer& restorer, Services& services) {
  restorer.add_kind(input_kind, [&services](const SavedFile& saved) -> Result<FileRef> {
    return std::make_shared<Input>(services, TRY(parse_saved<SavedInput>(saved.state())));
  });
  restorer.add_kind(output_kind, [&services](const SavedFile& saved) {
    return std::make_shared<Output>(services, saved.state());
  });
}

Result<std::size_t> append_to_stream(outside::Outside& outside, std::string_view stream,
                                     std::string_view bytes, bool continues) {
  bytes = bytes.substr(0, outside::append_bytes_max);
  const Result<std::uint64_t> end =
      continues ? outside.output.append_more(stream, bytes) : outside.output.append(stream, bytes);
  if (!end && end.error().code == EAGAIN) return blocked();
  TRY(end);
  return bytes.size();
}

Result<> pace_long_write(outside::Outside& outside, Memo& memo) {
  const std::uint64_t stretch = memo.progress() / unsynced_bytes_max;
  if (stretch == 0) return {};
  TRY(memo.ask(Key("pace", stretch), [&] { return outside.calls.sync_streams(); }));
  return {};
}

Result<> sync_streams(outside::Outside& outside, Memo& memo) {
  TRY(outcome_of(
      *TRY(memo.ask(Key("sync streams"), [&] { return outside.calls.sync_streams(); }))));
  return {};
}

}  // namespace perdure::files
