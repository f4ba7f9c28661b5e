#include "kernel/objects/pipe.h"

#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <climits>

#include "files/mounts/pending_changes.h"
#include "kernel/objects/objects.pb.h"
#include "kernel/objects/traffic.h"
#include "kernel/syscall.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {

/// Bytes on their way from one end to the other. No descriptor refers to it: it is a File so that
/// a checkpoint holds it once for both ends.
class Pipe final : public files::File, public std::enable_shared_from_this<Pipe> {
 public:
  Pipe(SavedPipe state, Pipes& all) : File(O_RDWR), state_(std::move(state)), all_(all) {
    all_.capacity += state_.capacity();
    if (state_.named()) all_.named.emplace(state_.inode(), this);
  }
  ~Pipe() override {
    all_.capacity -= state_.capacity();
    if (state_.named()) all_.named.erase(state_.inode());
  }

  static Result<std::shared_ptr<Pipe>> make(Pipes& all, std::uint64_t inode, bool named) {
    SavedPipe state;
    state.set_inode(inode);
    state.set_named(named);
    auto pipe = std::make_shared<Pipe>(std::move(state), all);
    if (!pipe->resize(pipe_bytes_default)) return fail(ENFILE);
    return pipe;
  }

  Result<> resize(std::size_t capacity) {
    const std::uint64_t total = all_.capacity - state_.capacity() + capacity;
    if (total > all_pipes_bytes_max) return fail(EPERM);
    all_.capacity = total;
    change().set_capacity(capacity);
    return {};
  }

  [[nodiscard]] const SavedPipe& state() const { return state_; }
  [[nodiscard]] std::size_t room() const { return state_.capacity() - state_.bytes().size(); }
  SavedPipe& change() {
    state_.set_changes(state_.changes() + 1);
    return state_;
  }

  void note_reader() { note_read(*all_.system, *state_.mutable_traffic()); }
  void note_writer() { note_write(*all_.system, *state_.mutable_traffic()); }

  void consume(std::size_t size) {
    const bool was_full = room() < PIPE_BUF;
    change().mutable_bytes()->erase(0, size);
    SavedEdges& edges = *state_.mutable_edges();
    if (was_full) {
      edges.set_output(edges.output() + 1);
    } else {
      edges.set_silent(edges.silent() + 1);
    }
  }

  [[nodiscard]] std::string_view kind() const override { return "pipe"; }
  [[nodiscard]] std::string save(files::Saver&) const override {
    return state_.SerializeAsString();
  }

  /// The ends that are open.
  std::size_t readers = 0;
  std::size_t writers = 0;
  /// It has a PipeHold.
  bool is_held = false;

 private:
  SavedPipe state_;
  Pipes& all_;
};

namespace {

constexpr std::string_view pipe_hold_kind = "pipe-hold";

class PipeHold final : public files::WriteSource {
 public:
  explicit PipeHold(std::shared_ptr<Pipe> pipe) : pipe_(std::move(pipe)) { pipe_->is_held = true; }
  ~PipeHold() override { pipe_->is_held = false; }

  void consume(std::size_t size) override { pipe_->consume(size); }
  [[nodiscard]] std::string_view kind() const override { return pipe_hold_kind; }
  [[nodiscard]] std::string save(files::Saver& saver) const override {
    SavedPipeHold saved;
    saved.set_pipe(saver.add(*pipe_));
    return saved.SerializeAsString();
  }

 private:
  std::shared_ptr<Pipe> pipe_;
};

Result<std::shared_ptr<Pipe>> restore_pipe(files::Restorer& restorer, std::uint32_t index) {
  auto pipe = std::dynamic_pointer_cast<Pipe>(TRY(restorer.file(index)));
  if (!pipe) return fail(EBADMSG, "a pipe in the checkpoint is damaged");
  return pipe;
}

}  // namespace

Result<std::pair<files::FileRef, files::FileRef>> PipeEnd::make_pipe(const Syscall& call,
                                                                     int flags) {
  const auto pipe = TRY(Pipe::make(call.system().pipes, call.system().new_serial(), false));
  const files::FileRef reader = open(pipe, O_RDONLY | (flags & O_NONBLOCK));
  return std::pair{reader, open(pipe, O_WRONLY | (flags & O_NONBLOCK))};
}

Result<files::FileRef> PipeEnd::open_named(const Syscall& call, const files::FileRef& node,
                                           int flags) {
  const std::uint64_t inode = *node->named_pipe();
  files::Memo& memo = call.thread().memo;
  const files::Key key("pipe end");
  if (!memo.held(key)) {
    Pipes& all = call.system().pipes;
    const auto pipe = all.named.contains(inode) ? all.named.at(inode)->shared_from_this()
                                                : TRY(Pipe::make(all, inode, true));
    flags &= O_ACCMODE | O_NONBLOCK;
    if (flags == (O_WRONLY | O_NONBLOCK) && pipe->readers == 0) return fail(ENXIO);
    const std::shared_ptr<PipeEnd> opened = open(pipe, flags);
    if (!call.has(quirk::paths_by_name)) opened->node_ = node;
    memo.hold(key, opened);
  }
  auto end = std::dynamic_pointer_cast<PipeEnd>(memo.held(key));
  if ((flags & O_NONBLOCK) == 0 && !end->has_met_peer()) return files::waiting();
  return end;
}

std::shared_ptr<PipeEnd> PipeEnd::open(const std::shared_ptr<Pipe>& pipe, int flags) {
  auto end = std::make_shared<PipeEnd>(pipe, flags);
  SavedPipe& state = pipe->change();
  state.mutable_edges()->set_silent(state.edges().silent() + 1);
  if (end->readable()) state.set_readers_ever(state.readers_ever() + 1);
  if (end->writable()) state.set_writers_ever(state.writers_ever() + 1);
  end->peers_missed_ =
      end->readable() ? state.writers_ever() - pipe->writers : state.readers_ever() - pipe->readers;
  return end;
}

files::FileRef PipeEnd::reopen(int flags) const {
  const std::shared_ptr<PipeEnd> end = open(pipe_, flags & (O_ACCMODE | O_NONBLOCK));
  end->node_ = node_;
  // Unlike a named pipe, it does not wait for a peer that has gone.
  end->peers_missed_ = peers_missed_;
  return end;
}

void PipeEnd::add_kinds(files::Restorer& restorer, Pipes& pipes) {
  restorer.add_kind("pipe", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    return std::make_shared<Pipe>(TRY(files::parse_saved<SavedPipe>(file.state())), pipes);
  });
  restorer.add_kind("pipe-end", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedPipeEnd>(file.state()));
    auto end = std::make_shared<PipeEnd>(TRY(restore_pipe(restorer, saved.pipe())), file.flags());
    end->peers_missed_ = saved.peers_missed();
    if (saved.has_node()) end->node_ = TRY(restorer.file(saved.node()));
    return end;
  });
  restorer.add_kind(pipe_hold_kind, [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedPipeHold>(file.state()));
    return std::make_shared<PipeHold>(TRY(restore_pipe(restorer, saved.pipe())));
  });
}

PipeEnd::PipeEnd(std::shared_ptr<Pipe> pipe, int flags) : File(flags), pipe_(std::move(pipe)) {
  if (readable()) ++pipe_->readers;
  if (writable()) ++pipe_->writers;
}

PipeEnd::~PipeEnd() {
  if (readable()) --pipe_->readers;
  if (writable()) --pipe_->writers;
  SavedEdges& edges = *pipe_->change().mutable_edges();
  if (pipe_->readers > 0 && pipe_->writers > 0) edges.set_silent(edges.silent() + 1);
}

bool PipeEnd::has_met_peer() const {
  const SavedPipe& state = pipe_->state();
  return (readable() ? state.writers_ever() : state.readers_ever()) > peers_missed_;
}

std::size_t PipeEnd::capacity() const { return pipe_->state().capacity(); }

Result<> PipeEnd::set_capacity(std::size_t size) {
  if (size > pipe_bytes_max) return fail(EPERM);
  size = std::bit_ceil(std::max<std::size_t>(size, PIPE_BUF));
  if (size < pipe_->state().bytes().size()) return fail(EBUSY);
  return pipe_->resize(size);
}

Result<std::string> PipeEnd::peek(std::size_t size) const {
  if (pipe_->is_held) return files::blocked();
  const SavedPipe& state = pipe_->state();
  if (state.bytes().empty() && pipe_->writers > 0) return not_ready();
  return state.bytes().substr(0, size);
}

Result<std::string> PipeEnd::read(files::Memo&, std::size_t size, files::Offset) {
  std::string bytes = TRY(peek(size));
  if (bytes.empty()) return bytes;
  pipe_->note_reader();
  pipe_->consume(size);
  return bytes;
}

std::shared_ptr<files::WriteSource> PipeEnd::hold() const {
  pipe_->note_reader();
  return std::make_shared<PipeHold>(pipe_);
}

Result<std::size_t> PipeEnd::write(files::Memo&, std::string_view bytes, files::Offset) {
  if (bytes.empty()) return 0;
  if (pipe_->readers == 0) return fail(EPIPE);
  // POSIX keeps a small write in one piece.
  const std::size_t least = bytes.size() <= PIPE_BUF ? bytes.size() : 1;
  if (pipe_->room() < least) return not_ready();
  const std::size_t taken = std::min(bytes.size(), pipe_->room());
  SavedPipe& state = pipe_->change();
  state.mutable_bytes()->append(bytes.substr(0, taken));
  state.mutable_edges()->set_input(state.edges().input() + 1);
  pipe_->note_writer();
  return taken;
}

Result<files::Status> PipeEnd::stat(files::Memo& memo) {
  if (node_) return node_->stat(memo);
  return files::Status{.inode = pipe_->state().inode(), .mode = S_IFIFO | S_IRUSR | S_IWUSR};
}

Result<> PipeEnd::change(files::Memo& memo, const files::Change& change) {
  return node_ ? node_->change(memo, change) : File::change(memo, change);
}

std::optional<std::uint64_t> PipeEnd::edges(int events) const {
  if (!readable()) events &= ~(POLLIN | POLLRDNORM);
  if (!writable()) events &= ~(POLLOUT | POLLWRNORM);
  return edges_among(changes(), pipe_->state().edges(), events);
}

int PipeEnd::poll() {
  int events = 0;
  if (readable() && !pipe_->state().bytes().empty()) events |= POLLIN | POLLRDNORM;
  if (readable() && pipe_->writers == 0 && has_met_peer()) events |= POLLHUP;
  if (writable() && pipe_->room() >= PIPE_BUF) events |= POLLOUT | POLLWRNORM;
  if (writable() && pipe_->readers == 0) events |= POLLERR;
  return events;
}

const SavedPipe& PipeEnd::state() const { return pipe_->state(); }

Result<std::uint64_t> PipeEnd::bytes_ready(files::Memo&) { return state().bytes().size(); }

std::uint64_t PipeEnd::changes() const { return pipe_->state().changes(); }

std::string PipeEnd::name() const {
  return node_ ? node_->name() : fmt::format("pipe:[{}]", pipe_->state().inode());
}

std::string PipeEnd::save(files::Saver& saver) const {
  SavedPipeEnd saved;
  saved.set_pipe(saver.add(*pipe_));
  saved.set_peers_missed(peers_missed_);
  if (node_) saved.set_node(saver.add(*node_));
  return saved.SerializeAsString();
}

}  // namespace perdure::kernel
