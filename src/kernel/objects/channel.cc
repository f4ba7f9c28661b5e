#include "kernel/objects/channel.h"

#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>

#include "kernel/objects/objects.pb.h"

namespace perdure::kernel {

/// Bytes on their way from one end to the other. No descriptor refers to it: it is a File so that
/// a checkpoint holds it once for both ends.
class Channel final : public files::File {
 public:
  explicit Channel(SavedChannel state) : File(O_RDWR), state_(std::move(state)) {}

  [[nodiscard]] static std::shared_ptr<Channel> make(std::uint64_t inode) {
    SavedChannel state;
    state.set_inode(inode);
    return std::make_shared<Channel>(std::move(state));
  }

  [[nodiscard]] const SavedChannel& state() const { return state_; }
  [[nodiscard]] std::size_t room() const { return channel_bytes_max - state_.bytes().size(); }

  void put(std::string_view bytes) { change().mutable_bytes()->append(bytes); }
  void drop(std::size_t size) { change().mutable_bytes()->erase(0, size); }
  /// One end has gone. What was written can still be read.
  void shut() { change().set_shut(true); }

  [[nodiscard]] std::string_view kind() const override { return "channel"; }
  [[nodiscard]] std::string save(files::Saver&) const override {
    return state_.SerializeAsString();
  }

 private:
  SavedChannel& change() {
    state_.set_changes(state_.changes() + 1);
    return state_;
  }

  SavedChannel state_;
};

namespace {

int access_mode(bool reads, bool writes) {
  if (reads && writes) return O_RDWR;
  return reads ? O_RDONLY : O_WRONLY;
}

Result<std::shared_ptr<Channel>> restore_channel(files::Restorer& restorer, std::uint32_t index) {
  auto channel = std::dynamic_pointer_cast<Channel>(TRY(restorer.file(index)));
  if (!channel) return fail(EBADMSG, "a pipe in the checkpoint is damaged");
  return channel;
}

}  // namespace

ChannelEnd::Pair ChannelEnd::make_pipe(std::uint64_t inode, int flags) {
  const auto channel = Channel::make(inode);
  return {std::make_shared<ChannelEnd>(channel, nullptr, flags),
          std::make_shared<ChannelEnd>(nullptr, channel, flags)};
}

ChannelEnd::Pair ChannelEnd::make_socket_pair(std::uint64_t inode, int flags) {
  const auto forth = Channel::make(inode);
  const auto back = Channel::make(inode);
  return {std::make_shared<ChannelEnd>(back, forth, flags),
          std::make_shared<ChannelEnd>(forth, back, flags)};
}

void ChannelEnd::add_kinds(files::Restorer& restorer) {
  restorer.add_kind("channel", [](const files::SavedFile& file) -> Result<files::FileRef> {
    return std::make_shared<Channel>(TRY(files::parse_saved<SavedChannel>(file.state())));
  });
  restorer.add_kind("channel-end", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedChannelEnd>(file.state()));
    std::shared_ptr<Channel> input;
    std::shared_ptr<Channel> output;
    if (saved.has_input()) input = TRY(restore_channel(restorer, saved.input()));
    if (saved.has_output()) output = TRY(restore_channel(restorer, saved.output()));
    return std::make_shared<ChannelEnd>(input, output, file.flags());
  });
}

ChannelEnd::ChannelEnd(std::shared_ptr<Channel> input, std::shared_ptr<Channel> output, int flags)
    : File(access_mode(input != nullptr, output != nullptr) | (flags & O_NONBLOCK)),
      input_(std::move(input)),
      output_(std::move(output)) {}

ChannelEnd::~ChannelEnd() { shut(true, true); }

void ChannelEnd::shut(bool input, bool output) {
  if (input && input_) input_->shut();
  if (output && output_) output_->shut();
}

Result<std::string> ChannelEnd::peek(std::size_t size) const {
  const SavedChannel& state = input_->state();
  if (size > 0 && state.bytes().empty() && !state.shut()) return not_ready();
  return state.bytes().substr(0, size);
}

Result<std::string> ChannelEnd::read(files::Memo&, std::size_t size, files::Offset) {
  std::string bytes = TRY(peek(size));
  if (!bytes.empty()) input_->drop(bytes.size());
  return bytes;
}

Result<std::size_t> ChannelEnd::write(files::Memo&, std::string_view bytes, files::Offset) {
  if (bytes.empty()) return 0;
  if (output_->state().shut()) return fail(EPIPE);
  // POSIX keeps a small write in one piece.
  const std::size_t least = bytes.size() <= PIPE_BUF ? bytes.size() : 1;
  if (output_->room() < least) return not_ready();
  const std::size_t taken = std::min(bytes.size(), output_->room());
  output_->put(bytes.substr(0, taken));
  return taken;
}

Result<files::Status> ChannelEnd::stat(files::Memo&) {
  const std::uint32_t type = is_socket() ? S_IFSOCK : S_IFIFO;
  return files::Status{.inode = inode(), .mode = type | S_IRUSR | S_IWUSR};
}

int ChannelEnd::poll() {
  const bool input_shut = input_ && input_->state().shut();
  const bool output_shut = output_ && output_->state().shut();
  int events = 0;
  if (input_ && !input_->state().bytes().empty()) events |= POLLIN | POLLRDNORM;
  if (output_ && output_->room() >= PIPE_BUF) events |= POLLOUT | POLLWRNORM;
  if (is_socket()) {
    if (input_shut) events |= POLLIN | POLLRDNORM | POLLRDHUP;
    if (input_shut && output_shut) events |= POLLHUP;
  } else {
    if (input_shut) events |= POLLHUP;
    if (output_shut) events |= POLLERR;
  }
  return events;
}

Result<std::uint64_t> ChannelEnd::bytes_ready(files::Memo&) {
  return (input_ ? input_ : output_)->state().bytes().size();
}

std::uint64_t ChannelEnd::changes() const {
  return (input_ ? input_->state().changes() : 0) + (output_ ? output_->state().changes() : 0);
}

std::uint64_t ChannelEnd::inode() const { return (input_ ? input_ : output_)->state().inode(); }

std::string ChannelEnd::name() const {
  return fmt::format("{}:[{}]", is_socket() ? "socket" : "pipe", inode());
}

std::string ChannelEnd::save(files::Saver& saver) const {
  SavedChannelEnd saved;
  if (input_) saved.set_input(saver.add(*input_));
  if (output_) saved.set_output(saver.add(*output_));
  return saved.SerializeAsString();
}

}  // namespace perdure::kernel
