#include "tests/files/process.h"

#include "files/tree/named_file.h"

namespace perdure::testing {

using files::Caller;

Process::Life::Life(Process& process)
    : vfs(std::make_unique<files::Vfs>(
          process.outside, process.spec,
          [&process](std::uint64_t) { return process.memory_bytes(); })),
      context(vfs->first_context()),
      descriptors(vfs->first_descriptors()),
      memo(process.outside),
      other_memo(process.outside) {}

Process::Process(const std::vector<std::string>& mount_paths, std::uint64_t seed)
    : outside(scratch.path(), seed) {
  std::filesystem::create_directory(shared());
  constexpr std::string_view program = "the uploaded program";
  spec.set_executable(outside.pin(program).bytes());
  spec.set_executable_size(program.size());
  spec.set_executable_path("/no/such/folder/program");
  spec.set_working_folder("/");
  spec.set_umask(022);
  spec.set_memory_bytes_max(64 << 20);
  spec.set_has_input(true);
  for (const std::string& path : mount_paths) {
    outside::Mount& mount = *spec.add_mounts();
    mount.set_path(path);
    mount.set_server("storage-0");
    mount.set_folder("shared");
  }
  life_ = std::make_unique<Life>(*this);
}

Caller Process::caller() { return {life_->memo, life_->context, life_->descriptors, *this}; }

void Process::end_step(bool call_is_done) {
  if (call_is_done) life_->memo.clear();
  vfs().tidy();
  if (crashes_at_each_step) crash();
}

void Process::answer_all() {
  while (outside.answer_one()) vfs().tidy();
}

void Process::rot() {
  for (const auto& [id, bytes] : std::exchange(blobs_, {})) lost_.insert(id);
}

std::size_t Process::checkpoint() {
  image::Snapshot snapshot{.lost = std::exchange(lost_, {})};
  files::Saver saver(snapshot);
  last_ = {life_->context.save(saver), life_->descriptors.save(saver), life_->memo.save(saver),
           life_->other_memo.save(saver), vfs().save(saver)};

  for (const BlobId id : snapshot.kept) INVARIANT(blobs_.contains(id));
  std::erase_if(blobs_, [&](const auto& blob) { return !snapshot.kept.contains(blob.first); });
  const std::size_t kept_bytes = stored_bytes();
  for (auto& [id, bytes] : snapshot.added) blobs_[id] = std::move(bytes);
  return stored_bytes() - kept_bytes;
}

std::size_t Process::stored_bytes() const {
  std::size_t size = 0;
  for (const auto& [id, bytes] : blobs_) size += bytes.size();
  return size;
}

void Process::crash() {
  checkpoint();
  life_ = std::make_unique<Life>(*this);
  vfs().set_emulation(emulation);
  files::Restorer restorer(last_.files, *this);
  vfs().restore(restorer).value();
  life_->context = vfs().restore_context(last_.context, restorer).value();
  life_->descriptors.restore(last_.descriptors, restorer).value();
  life_->memo.restore(last_.memo, restorer).value();
  life_->other_memo.restore(last_.other_memo, restorer).value();
}

Result<int> Process::open(const std::string& path, int flags, int folder) {
  return run([&](const Caller& caller) -> Result<int> {
    return caller.descriptors.add(TRY(vfs().open(caller, {path, folder}, flags, 0666)), false);
  });
}

Result<> Process::close(int descriptor) {
  return run([&](const Caller& caller) -> Result<> {
    const files::FileRef file = TRY(caller.file(descriptor));
    std::ignore = caller.descriptors.remove(descriptor);
    return file->flush(caller.memo, files::Closing::last);
  });
}

Result<std::string> Process::read(int descriptor, std::size_t size, files::Offset at) {
  return run([&](const Caller& caller) -> Result<std::string> {
    const files::FileRef file = TRY(caller.file(descriptor));
    return file->readable() ? file->read(caller.memo, size, at) : fail(EBADF);
  });
}

Result<> Process::write(int descriptor, std::string_view bytes, files::Offset at) {
  return run([&](const Caller& caller) -> Result<> {
    const files::FileRef file = TRY(caller.file(descriptor));
    if (!file->writable()) return fail(EBADF);
    for (std::size_t done = 0; (done = caller.memo.progress()) < bytes.size();) {
      const files::Offset place = at ? files::Offset(*at + done) : at;
      caller.memo.advance(TRY(file->write(caller.memo, bytes.substr(done), place)));
    }
    return {};
  });
}

Result<std::uint64_t> Process::seek(int descriptor, std::int64_t offset, int whence) {
  return run([&](const Caller& caller) -> Result<std::uint64_t> {
    return TRY(caller.file(descriptor))->seek(caller.memo, offset, whence);
  });
}

Result<> Process::sync(int descriptor) {
  return run([&](const Caller& caller) -> Result<> {
    return TRY(caller.file(descriptor))->sync(caller.memo);
  });
}

Result<files::Status> Process::stat(int descriptor) {
  return run([&](const Caller& caller) -> Result<files::Status> {
    return TRY(caller.file(descriptor))->stat(caller.memo);
  });
}

Result<> Process::truncate(int descriptor, std::uint64_t size) {
  return run([&](const Caller& caller) -> Result<> {
    const files::FileRef file = TRY(caller.file(descriptor));
    return file->writable() ? file->change(caller.memo, {.size = size}) : fail(EINVAL);
  });
}

Result<files::Status> Process::stat(const std::string& path, bool follow) {
  return run([&](const Caller& caller) { return vfs().stat(caller, {path, AT_FDCWD, follow}); });
}

Result<std::string> Process::read_link(const std::string& path) {
  return run([&](const Caller& caller) { return vfs().read_link(caller, {path}); });
}

Result<> Process::make_folder(const std::string& path) {
  return run([&](const Caller& caller) { return vfs().make_folder(caller, {path}, 0777); });
}

Result<> Process::make_symlink(const std::string& path, const std::string& target) {
  return run([&](const Caller& caller) { return vfs().make_symlink(caller, {path}, target); });
}

Result<> Process::remove(const std::string& path, bool folder) {
  return run([&](const Caller& caller) { return vfs().remove(caller, {path}, folder); });
}

Result<> Process::rename(const std::string& from, const std::string& to, unsigned flags) {
  return run([&](const Caller& caller) { return vfs().rename(caller, {from}, {to}, flags); });
}

Result<> Process::link(const std::string& from, const std::string& to, bool follow) {
  return run(
      [&](const Caller& caller) { return vfs().link(caller, {from, AT_FDCWD, follow}, {to}); });
}

Result<> Process::enter(const std::string& path) {
  return run([&](const Caller& caller) { return vfs().enter(caller, {path}); });
}

Result<std::string> Process::read_whole(const std::string& path) {
  const int descriptor = TRY(open(path, O_RDONLY));
  Result<std::string> bytes = read(descriptor, files::transfer_bytes_max);
  TRY(close(descriptor));
  return bytes;
}

Result<> Process::write_whole(const std::string& path, std::string_view bytes) {
  const int descriptor = TRY(open(path, O_WRONLY | O_CREAT | O_TRUNC));
  const Result<> written = write(descriptor, bytes);
  TRY(close(descriptor));
  return written;
}

Result<std::vector<std::string>> Process::list(const std::string& path) {
  const int descriptor = TRY(open(path, O_RDONLY | O_DIRECTORY));
  const auto next_name = [&](const Caller& caller) -> Result<std::string> {
    auto& folder = dynamic_cast<files::NamedFile&>(*TRY(caller.file(descriptor)));
    const host::Entry* entry = TRY(folder.peek_entry(caller.memo));
    if (entry == nullptr) return "";
    std::string name = entry->name;
    folder.skip_entry();
    return name;
  };
  std::vector<std::string> names;
  for (std::string name; !(name = TRY(run(next_name))).empty();) {
    if (name != "." && name != "..") names.push_back(name);
  }
  TRY(close(descriptor));
  return names;
}

}  // namespace perdure::testing
