#include "guest/memory/lazy_mappings.h"

#include <sys/mman.h>

#include "guest/host/host_process.h"
#include "image/file_faults.h"
#include "image/pager.h"

namespace perdure::guest {
namespace {

using image::Range;
using Kind = stub::Command::Kind;

Range range_of(const stub::Command& command) {
  return {command.address, command.address + command.size};
}

bool is_writable(const stub::Command& command) { return (command.protection & PROT_WRITE) != 0; }

}  // namespace

void LazyMappings::detach() {
  watching_ = {};
  if (faults_) faults_->detach();
}

Result<> LazyMappings::pass(const stub::Command& command, int file,
                            const std::shared_ptr<image::LazyFile>& lazy) {
  if (lazy) return map(command, file, lazy);
  const Range range = range_of(command);
  const Kind kind = command.kind;
  if (kind == Kind::move && overlaps(range)) return move(command);
  if (faults_ && kind == Kind::grow) {
    for (auto last : faults_->within(image::page_at(range.start - image::page_bytes))) {
      last.range.end = range.end;
      faults_->insert(last);
    }
  }
  // The stub would otherwise register it for writes alone, which ends the guard.
  if (faults_ && kind == Kind::protect && is_writable(command)) {
    for (const auto& view : faults_->within(range)) TRY(faults_->guard(view.range, true));
  }
  send_(command, file);
  if ((kind == Kind::map || kind == Kind::share || kind == Kind::unmap) && overlaps(range)) {
    TRY(host_.flush());
    faults_->erase(range);
  }
  return {};
}

Result<> LazyMappings::map(stub::Command command, int file,
                           const std::shared_ptr<image::LazyFile>& lazy) {
  if (!faults_) {
    faults_ = std::make_shared<image::FileFaults>(host_.pid(), TRY(host_.borrow(stub::tracker_fd)));
    pager_ = &lazy->pager();
    TRY(watch());
  }
  const stub::Command wanted = command;
  command.protection = PROT_NONE;
  send_(command, file);
  TRY(host_.flush());
  faults_->insert({range_of(command), lazy, command.argument});
  TRY(faults_->guard(range_of(command), is_writable(wanted)));
  protect(range_of(command), wanted.protection);
  return {};
}

// The pages are unguarded on their way.
Result<> LazyMappings::move(const stub::Command& command) {
  const Range from = range_of(command);
  const Range to{command.argument, command.argument + command.size};
  image::FileFaults::View view = faults_->within(from).front();
  view.range = to;
  faults_->insert(view);
  protect(from, PROT_NONE);
  send_(command, -1);
  TRY(host_.flush());
  faults_->erase(from);
  TRY(faults_->guard(to, true));
  protect(to, command.protection);
  return {};
}

void LazyMappings::protect(Range range, std::uint8_t protection) {
  send_({.kind = Kind::protect,
         .protection = protection,
         .address = range.start,
         .size = range.size()},
        -1);
}

bool LazyMappings::overlaps(Range range) const {
  return faults_ && !faults_->within(range).empty();
}

// A restore writes whole pages, and so never waits for a file's server.
Result<> LazyMappings::reach(Range rest, const char* written) {
  if (!overlaps({rest.start, rest.start + 1}))
    return fail(EFAULT, "cannot reach the program's memory");
  const image::FileFaults::View view = faults_->within(rest).front();
  const Range pages{image::page_ceil(rest.start), image::page_floor(view.range.end)};
  if (written != nullptr && pages.start == rest.start && pages.end > pages.start)
    return faults_->overlay(pages, written);
  TRY(view.file->fetch(view.offset));
  faults_->show(image::page_floor(rest.start));
  return {};
}

Result<> LazyMappings::share_faults_with(std::shared_ptr<image::AbsentPages> absent) {
  absent_ = std::move(absent);
  return faults_ ? watch() : Result<>();
}

Result<> LazyMappings::watch() {
  watching_ = {};
  if (absent_) {
    absent_->pass_faults_to(faults_);
  } else {
    watching_ = TRY(pager_->serve(faults_));
  }
  return {};
}

std::optional<Error> LazyMappings::failure() const {
  return faults_ ? faults_->failure() : std::nullopt;
}

}  // namespace perdure::guest
