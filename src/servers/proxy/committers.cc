#include "servers/proxy/committers.h"

#include <unistd.h>

#include "base/anchor.h"
#include "base/back_off.h"
#include "base/formats.h"
#include "base/hash.h"
#include "servers/proxy/commit_record.h"
#include "servers/proxy/login.h"

namespace perdure::servers::proxy {
namespace {

constexpr const char* extension = ".login";

// The program keeps these notes, so they are not trusted to make a file's name.
std::string start_of_name(ProcessId process, const Login& login, const Mark::Backend& backend) {
  const std::uint64_t hash =
      hash64(fmt::format("{} {} {}", login.session(), backend.pid(), backend.started()));
  return fmt::format("{}-{:016x}", process.hex(), hash);
}

std::string end_of_name(const kit::Holder& holder) {
  return fmt::format("+{}{}", holder.handle.value(), extension);
}

Result<> try_to_end(const Path& file, const std::string& process, Upstream& upstream,
                    Mailbox& mailbox) {
  Committer committer;
  if (!committer.ParseFromString(TRY(read_file(file)))) return fail(EBADMSG, "it is damaged");
  TRY(check_format("it", committer.login().version(), notes_version));
  // This folder is a copy, and the original site may still be serving that session.
  const std::string& site = committer.backend().site();
  if (!site.empty() && site != upstream.site()) return {};
  const std::unique_ptr<Backend> backend = TRY(upstream.try_to_connect(committer.login(), mailbox));
  CommitRecord record =
      TRY(CommitRecord::open(*backend, committer.login().session(), process, upstream));
  TRY(record.end_backend(committer.backend(), mailbox));
  return record.can_be_written() ? record.erase() : Result<>{};
}

}  // namespace

Result<> Committers::load() {
  TRY(make_folders(folder_));
  const std::scoped_lock lock(mutex_);
  std::error_code error;
  for (std::filesystem::directory_iterator next(folder_, error), end; next != end;
       next.increment(error)) {
    // Any other was never finished, so its commit was never sent.
    if (next->path().extension() == extension) {
      files_.insert(next->path());
    } else {
      ::unlink(anchored(next->path()).c_str());
    }
  }
  if (error) return fail(error.value(), "cannot list {}: {}", folder_.string(), error.message());
  return {};
}

Result<> Committers::add(const kit::Holder& holder, const Login& login,
                         const Mark::Backend& backend) {
  const Path file = folder_ / (start_of_name(holder.process, login, backend) + end_of_name(holder));
  if (const std::scoped_lock lock(mutex_); files_.contains(file)) return {};
  Committer committer;
  *committer.mutable_login() = login;
  *committer.mutable_backend() = backend;
  TRY(replace_file(file, committer.SerializeAsString()));
  const std::scoped_lock lock(mutex_);
  files_.insert(file);
  return {};
}

void Committers::remove(ProcessId process, const Login& login, const Mark::Backend& backend) {
  for (const Path& file : files_starting(start_of_name(process, login, backend))) remove(file);
}

void Committers::remove(const Path& file) {
  std::unique_lock lock(mutex_);
  if (files_.erase(file) == 0) return;
  lock.unlock();
  ::unlink(anchored(file).c_str());
  // After a power cut, it would wait for an end that the proxy has already been told of.
  std::ignore = sync_folder(folder_);
}

std::vector<Path> Committers::files_starting(const std::string& start) const {
  const std::scoped_lock lock(mutex_);
  return {files_.lower_bound(folder_ / start), files_.lower_bound(folder_ / (start + "~"))};
}

std::vector<Path> Committers::files_of(ProcessId process) const {
  return files_starting(process.hex() + "-");
}

std::vector<Path> Committers::files_of(const kit::Holder& holder) const {
  std::vector<Path> files = files_of(holder.process);
  std::erase_if(files,
                [&](const Path& file) { return !file.native().ends_with(end_of_name(holder)); });
  return files;
}

void Committers::end_all(const std::vector<Path>& files, const std::string& name,
                         Upstream& upstream, Mailbox& mailbox) {
  for (const Path& file : files) {
    Hold counted;
    for (Duration waited{};;) {
      const Result<> ended = try_to_end(file, name, upstream, mailbox);
      // An operator may remove the file, to give up.
      if (ended || (::access(file.c_str(), F_OK) != 0 && errno == ENOENT)) break;
      if (mailbox.stop_order() != Mailbox::Stop::none) return;
      const Error& error = ended.error();
      const bool is_encoded = error.code == fatal || error.code == rejected;
      counted = upstream.note_wait(
          mailbox,
          fmt::format("the file locks of an ended process wait for the commit in committers/{}: {}",
                      file.filename().string(),
                      is_encoded ? field_of(error.message, Field::message)
                                 : std::string_view(error.message)),
          waited);
      const Duration pause = back_off(waited, 20ms, 1s);
      if (!mailbox.sleep(pause)) return;
      waited += pause;
    }
    remove(file);
  }
}

}  // namespace perdure::servers::proxy
