#include "kernel/objects/pipe.h"

#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <climits>

#include "kernel/objects/objects.pb.h"
#include "kernel/system.h"

namespace perdure::kernel {

/// Bytes on their way from one end to the other. No descriptor refers to it: it is a File so that
/// a checkpoint holds it once for both ends.
class Pipe final : public files::File {
 public:
  Pipe(SavedPipe state, std::uint64_t& total_capacity)
      : File(O_RDWR), state_(std::move(state)), total_capacity_(total_capacity) {
    total_capacity_ += state_.capacity();
  }
  ~Pipe() override { total_capacity_ -= state_.capacity(); }

  Result<> resize(std::size_t capacity) {
    const std::uint64_t total = total_capacity_ - state_.capacity() + capacity;
    if (total > all_pipes_bytes_max) return fail(EPERM);
    total_capacity_ = total;
    change().set_capacity(capacity);
    return {};
  }

  [[nodiscard]] const SavedPipe& state() const { return state_; }
  [[nodiscard]] std::size_t room() const { return state_.capacity() - state_.bytes().size(); }
  SavedPipe& change() {
    state_.set_changes(state_.changes() + 1);
    return state_;
  }

  [[nodiscard]] std::string_view kind() const override { return "pipe"; }
  [[nodiscard]] std::string save(files::Saver&) const override {
    return state_.SerializeAsString();
  }

 private:
  SavedPipe state_;
  std::uint64_t& total_capacity_;
};

Result<std::pair<files::FileRef, files::FileRef>> PipeEnd::make_pipe(System& system, int flags) {
  SavedPipe state;
  state.set_inode(system.new_serial());
  const auto pipe = std::make_shared<Pipe>(std::move(state), system.pipe_capacity);
  if (!pipe->resize(pipe_bytes_default)) return fail(ENFILE);
  return std::pair{std::make_shared<PipeEnd>(pipe, O_RDONLY | (flags & O_NONBLOCK)),
                   std::make_shared<PipeEnd>(pipe, O_WRONLY | (flags & O_NONBLOCK))};
}

void PipeEnd::add_kinds(files::Restorer& restorer, System& system) {
  restorer.add_kind("pipe", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    return std::make_shared<Pipe>(TRY(files::parse_saved<SavedPipe>(file.state())),
                                  system.pipe_capacity);
  });
  restorer.add_kind("pipe-end", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedPipeEnd>(file.state()));
    auto pipe = std::dynamic_pointer_cast<Pipe>(TRY(restorer.file(saved.pipe())));
    if (!pipe) return fail(EBADMSG, "a pipe in the checkpoint is damaged");
    return std::make_shared<PipeEnd>(std::move(pipe), file.flags());
  });
}

PipeEnd::~PipeEnd() { pipe_->change().set_shut(true); }

std::size_t PipeEnd::capacity() const { return pipe_->state().capacity(); }

Result<> PipeEnd::set_capacity(std::size_t size) {
  if (size > pipe_bytes_max) return fail(EPERM);
  size = std::bit_ceil(std::max<std::size_t>(size, PIPE_BUF));
  if (size < pipe_->state().bytes().size()) return fail(EBUSY);
  return pipe_->resize(size);
}

Result<std::string> PipeEnd::peek(std::size_t size) const {
  const SavedPipe& state = pipe_->state();
  if (state.bytes().empty() && !state.shut()) return not_ready();
  return state.bytes().substr(0, size);
}

Result<std::string> PipeEnd::read(files::Memo&, std::size_t size, files::Offset) {
  std::string bytes = TRY(peek(size));
  if (!bytes.empty()) pipe_->change().mutable_bytes()->erase(0, size);
  return bytes;
}

Result<std::size_t> PipeEnd::write(files::Memo&, std::string_view bytes, files::Offset) {
  if (bytes.empty()) return 0;
  if (pipe_->state().shut()) return fail(EPIPE);
  // POSIX keeps a small write in one piece.
  const std::size_t least = bytes.size() <= PIPE_BUF ? bytes.size() : 1;
  if (pipe_->room() < least) return not_ready();
  const std::size_t taken = std::min(bytes.size(), pipe_->room());
  pipe_->change().mutable_bytes()->append(bytes.substr(0, taken));
  return taken;
}

Result<files::Status> PipeEnd::stat(files::Memo&) {
  return files::Status{.inode = pipe_->state().inode(), .mode = S_IFIFO | S_IRUSR | S_IWUSR};
}

int PipeEnd::poll() {
  const SavedPipe& state = pipe_->state();
  if (readable()) {
    return (state.bytes().empty() ? 0 : POLLIN | POLLRDNORM) | (state.shut() ? POLLHUP : 0);
  }
  return (pipe_->room() < PIPE_BUF ? 0 : POLLOUT | POLLWRNORM) | (state.shut() ? POLLERR : 0);
}

Result<std::uint64_t> PipeEnd::bytes_ready(files::Memo&) { return pipe_->state().bytes().size(); }

std::uint64_t PipeEnd::changes() const { return pipe_->state().changes(); }

std::string PipeEnd::name() const { return fmt::format("pipe:[{}]", pipe_->state().inode()); }

std::string PipeEnd::save(files::Saver& saver) const {
  SavedPipeEnd saved;
  saved.set_pipe(saver.add(*pipe_));
  return saved.SerializeAsString();
}

}  // namespace perdure::kernel
