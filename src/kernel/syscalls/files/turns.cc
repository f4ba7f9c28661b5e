#include "kernel/syscalls/files/turns.h"

#include <algorithm>

#include "files/systems/journal_system.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

using Stage = FileTurn::Stage;

/// Under this a thread's memo holds the file that its ticket is for.
const files::Key turns_file("file of a turn");

bool conflict(const files::File& file, FileUse use, const files::File& other, FileUse its_use) {
  const auto disturbs = [](FileUse one, FileUse two) {
    return one.needs_cursor && (two.needs_cursor || two.moves_cursor_to_end);
  };
  const bool shares_cursor = &file == &other;
  if (shares_cursor && (disturbs(use, its_use) || disturbs(its_use, use))) return true;
  const std::uint64_t domain = file.lock_domain();
  const bool shares_inode = shares_cursor || (domain != 0 && domain == other.lock_domain());
  return shares_inode && use.writes && its_use.writes && (use.has_pieces || its_use.has_pieces);
}

void hold_ticket(const Syscall& call, const files::FileRef& file, FileUse use, Stage stage) {
  if (!file->seekable() || call.has(quirk::writes_behind)) return;
  std::optional<FileTurn>& own = call.thread().progress->turn;
  if (!own) {
    std::uint64_t last = 0;
    for (const auto& [id, thread] : call.system().threads()) {
      if (thread.progress && thread.progress->turn) {
        last = std::max(last, thread.progress->turn->ticket);
      }
    }
    own = FileTurn{last + 1};
    call.thread().memo.hold(turns_file, file);
  }
  own->use = use;
  own->stage = stage;
}

bool goes_before(const FileTurn& other, const std::optional<FileTurn>& own) {
  return other.stage == Stage::active ||
         (other.stage == Stage::in_line && (!own || other.ticket < own->ticket));
}

}  // namespace

Result<> await_turn(const Syscall& call, const files::FileRef& file, FileUse use) {
  const std::optional<FileTurn>& own = call.thread().progress->turn;
  if (!file->seekable() || (own && own->stage == Stage::active)) return {};
  for (const auto& [id, thread] : call.system().threads()) {
    if (!thread.progress || !thread.progress->turn) continue;
    const FileTurn& turn = *thread.progress->turn;
    if (!goes_before(turn, own)) continue;
    if (!conflict(*file, use, *thread.memo.held(turns_file), turn.use)) continue;
    hold_ticket(call, file, use, Stage::in_line);
    return files::blocked();
  }
  return {};
}

Result<> await_journal(const Syscall& call, std::string_view journal) {
  if (journal.empty()) return {};
  for (const auto& [id, thread] : call.system().threads()) {
    if (id != call.thread().id && thread.progress &&
        files::is_amid_long_write(thread.memo, journal))
      return files::blocked();
  }
  return {};
}

void keep_turn(const Syscall& call, const files::FileRef& file, FileUse use) {
  hold_ticket(call, file, use, Stage::active);
}

void step_aside(const Syscall& call, const files::FileRef& file, FileUse use) {
  hold_ticket(call, file, use, Stage::aside);
}

void end_turn(const Syscall& call) { call.thread().progress->turn.reset(); }

}  // namespace perdure::kernel
