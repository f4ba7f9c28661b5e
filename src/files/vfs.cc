// How a Vfs is put together, tidied, saved and restored. vfs_paths.cc has its operations.
#include "files/vfs.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "files/mounts/mounted_file.h"
#include "files/mounts/wal_index_file.h"
#include "files/private/leftovers.h"
#include "files/private/private_file.h"
#include "files/systems/devices.h"
#include "files/systems/kernel_file.h"
#include "files/systems/streams.h"
#include "files/tree/fixed_file.h"
#include "files/vfs_parts.h"
#include "outside/quirks.h"

namespace perdure::files {
namespace {

constexpr std::uint32_t format_version = 2;
constexpr std::array made_up_folders{"/proc", "/sys", "/dev", "/perdure"};

}  // namespace

Vfs::Parts::Parts(outside::Outside& outside, const outside::Spec& spec, MemoryGauge memory_bytes)
    : services{outside, spec}, private_files(services, std::move(memory_bytes)) {
  services.early_writes = &early_writes;
  services.read_ahead = &read_ahead;
  services.locked_work = &locked_work;
  services.recent_names = &recent_names;
  services.snapshots = &snapshots;
  services.confirm_locks = [this](Memo& memo) -> Result<> {
    for (auto& [server, held] : locks) TRY(held.confirm_for_elsewhere(memo));
    return {};
  };
  services.confirm_locks_for_output = [this](Memo& memo) -> Result<> {
    for (auto& [server, held] : locks) TRY(held.confirm_for_output(memo));
    return {};
  };
  for (int index = 0; index < spec.mounts_size(); ++index) {
    const std::uint64_t device = Mount::device_of(spec, index);
    auto& shared = locks.try_emplace(spec.mounts(index).server(), services, changes, locks, device)
                       .first->second;
    mounts.push_back(std::make_unique<Mount>(services, changes, shared, index));
  }
  lay_out_tree();
  prepare_private_folders();
}

void Vfs::Parts::keep_write_behind() {
  if (!write_behind) services.write_behind = &write_behind.emplace(services.outside);
}

/// Where two are at the very same path, the later one wins.
void Vfs::Parts::lay_out_tree() {
  MountTable& table = services.mounts;
  table.add("/", host);
  for (const char* path : made_up_folders) table.add(path, made_up);
  for (const char* path : private_folders) table.add(path, private_files);
  table.add(std::string(journal_folder), journals);
  for (const auto& mount : mounts) {
    const std::string& path = mount->spec().path();
    if (mount->spec().has_private_temporaries() && std::ranges::count(private_folders, path) > 0) {
      table.add(path, *shared_tmps.emplace_back(
                          std::make_unique<SharedTmp>(services, *mount, private_files)));
    } else {
      table.add(path, *mount);
    }
  }
  for (const auto& root : services.spec.bundles().roots()) {
    table.add(root.name(), bundles, S_ISDIR(root.mode()));
  }
  if (const std::string& path = services.spec.executable_path(); path.size() > 1) {
    table.add(path, executable, false);
  }
}

/// The private folders above a mount point are real, so that files can be made in them.
void Vfs::Parts::prepare_private_folders() {
  for (const char* path : private_folders) private_files.prepare_folder(path, 01777);
  const auto prepare = [&](std::string_view path) {
    if (&services.mounts.system_at(path) == &private_files)
      private_files.prepare_folder(path, 0755);
  };
  for (const std::string_view point : services.mounts.points()) {
    prepare(point.substr(0, point.rfind('/')));
  }
  prepare(services.spec.working_folder());
}

Vfs::Vfs(outside::Outside& outside, const outside::Spec& spec, MemoryGauge memory_bytes)
    : parts_(std::make_unique<Parts>(outside, spec, std::move(memory_bytes))) {}

Vfs::~Vfs() = default;

outside::Outside& Vfs::outside() const { return parts_->services.outside; }
const outside::Spec& Vfs::spec() const { return parts_->services.spec; }
outside::Emulation Vfs::emulation() const { return parts_->services.emulation; }
std::uint64_t Vfs::private_bytes() const { return parts_->private_files.held_bytes(); }

void Vfs::set_emulation(outside::Emulation emulation) {
  parts_->services.emulation = emulation;
  if (has(quirk::writes_behind)) parts_->keep_write_behind();
}

void Vfs::show(KernelTree& tree) { parts_->services.kernel_tree = &tree; }

void Vfs::cover_host_file(const std::string& path) {
  MountTable& table = parts_->services.mounts;
  if (&table.system_at(path) == &parts_->host) table.add(path, parts_->made_up, false);
}

void Vfs::show_script_link() {
  const std::string& link = spec().circumstances().link();
  if (link.size() > 1 && link.starts_with('/') && link != spec().executable_path()) {
    parts_->services.mounts.add(link, parts_->script_link, false);
  }
}

Context Vfs::first_context() {
  const std::string& folder = spec().working_folder();
  return {TrackedPath(parts_->services.paths, folder.empty() ? "/" : folder), spec().umask(),
          spec().executable_path()};
}

DescriptorTable Vfs::first_descriptors() { return open_standard_streams(parts_->services); }
FileRef Vfs::open_executable() { return parts_->executable.open_executable(O_RDONLY); }

Result<FileRef> Vfs::open_unnamed(std::string_view name) {
  return parts_->private_files.open_unnamed(fmt::format("{}{}", memfd_prefix, name),
                                            O_RDWR | O_EXCL, 0777);
}

void Vfs::release(HandleId handle) { parts_->services.released_handles.push_back(handle); }
void Vfs::release(CallId call) { parts_->services.released_calls.push_back(call); }

void Vfs::tidy() {
  Services& services = parts_->services;
  if (WriteBehind* old = write_behind()) old->reap();
  parts_->changes.reap();
  early_writes().tidy();
  for (const auto& folder : parts_->shared_tmps) folder->advance_departures();
  WalIndexFile::release_unused(services);
  for (auto& [server, locks] : parts_->locks) locks.tidy();
  parts_->host.locks().tidy();
  for (const CallId call : std::exchange(services.released_calls, {})) outside().calls.forget(call);
  for (const HandleId handle : std::exchange(services.released_handles, {})) {
    const auto unlocks_by_it = [&](const auto& entry) { return entry.second.uses(handle); };
    // A death closes handles amid a burst, and a queue's would hand on a message.
    if (std::ranges::any_of(parts_->locks, unlocks_by_it) || !early_writes().are_answered()) {
      release(handle);
      continue;
    }
    if (WriteBehind* old = write_behind()) old->on_closed(handle);
    locked_work().forget(handle.value());
    outside().calls.close(handle);
  }
}

std::vector<Duration> Vfs::lock_deadlines() const {
  std::vector<Duration> deadlines;
  for (const auto& [server, locks] : parts_->locks) {
    if (const Duration at = locks.awaited_until(); at != Duration{}) deadlines.push_back(at);
  }
  return deadlines;
}

Result<> Vfs::confirm_locks(Memo& memo) { return parts_->services.confirm_locks(memo); }

Result<> Vfs::confirm_locks_for_output(Memo& memo) {
  return parts_->services.confirm_locks_for_output(memo);
}

std::uint64_t Vfs::lock_token(const std::string& server) const {
  const auto found = parts_->locks.find(server);
  return found == parts_->locks.end() ? 0 : found->second.token();
}

void Vfs::on_lease_ended(const std::string& server, std::uint64_t token) {
  if (const auto found = parts_->locks.find(server); found != parts_->locks.end())
    found->second.on_lease_ended(token);
}

const std::string* Vfs::server_of_lost_locks() const {
  for (const auto& [server, locks] : parts_->locks) {
    if (locks.is_lost()) return &server;
  }
  return nullptr;
}

void Vfs::guard(calls::Operation& operation) const {
  for (const auto& [server, locks] : parts_->locks) locks.guard(operation);
}

bool Vfs::has_unconfirmed_locks() const {
  return std::ranges::any_of(parts_->locks,
                             [](const auto& one) { return one.second.needs_confirming(); });
}

bool Vfs::holds_server_locks() const {
  return std::ranges::any_of(parts_->locks, [](const auto& one) { return one.second.holds_any(); });
}

bool Vfs::holds_host_locks() const { return parts_->host.locks().holds_any(); }

std::vector<std::string> Vfs::servers_with_locks() const {
  std::vector<std::string> servers;
  for (const auto& [server, locks] : parts_->locks) {
    if (locks.holds_any()) servers.push_back(server);
  }
  return servers;
}

Result<> Vfs::sync(Memo& memo) {
  if (WriteBehind* old = write_behind()) TRY(old->wait_for_all(memo));
  for (const auto& mount : parts_->mounts) {
    // sync(2) reports no error.
    Result<> synced = mount->sync(memo, std::nullopt, Mount::Extent::server);
    if (!synced && must_run_again(synced.error())) return synced;
  }
  return sync_streams(outside(), memo);
}

Result<> Vfs::sync(Memo& memo, const File& file) {
  if (WriteBehind* old = write_behind()) TRY(old->wait_for_all(memo));
  TRY(sync_streams(outside(), memo));
  const auto* mounted = dynamic_cast<const MountedFile*>(&file);
  if (mounted == nullptr || has(quirk::no_sync_calls)) return {};
  TRY(mounted->mount().sync(memo, mounted->handle(), Mount::Extent::server));
  WriteBehind* old = write_behind();
  if (old == nullptr) return {};
  return old->lost().confirm_server(MountedInode::of(mounted->first_status()), old->author());
}

void Vfs::set_author(Author author) {
  parts_->services.author = has(quirk::authorless_writes) ? Author{} : author;
  if (WriteBehind* old = write_behind()) old->set_author(parts_->services.author);
  parts_->host.locks().set_author(author);
}

void Vfs::on_thread_ended(Author author, Memo& memo) {
  WriteBehind* old = write_behind();
  if (old != nullptr && memo.is_last_holder()) old->on_heard(author.process);
  parts_->changes.adopt(memo);
  memo.clear();
  if (old != nullptr) old->on_thread_ended(author.thread);
  parts_->host.locks().on_thread_ended(author.thread);
  locked_work().on_thread_ended(author.thread);
}

bool Vfs::has_writes_in_flight(int process) const {
  return parts_->changes.has_writes_by(process) ||
         (write_behind() != nullptr && write_behind()->has_writes_by(process));
}

Result<> Vfs::wait_for_writes(Memo& memo, int process) {
  if (WriteBehind* old = write_behind()) TRY(old->wait_for_unheard(memo));
  if (parts_->changes.has_writes_by(process)) return blocked();
  return {};
}

EarlyWrites& Vfs::early_writes() const { return parts_->early_writes; }
ReadAhead& Vfs::read_ahead() const { return parts_->read_ahead; }
LockedWork& Vfs::locked_work() const { return parts_->locked_work; }
HeldSnapshots& Vfs::snapshots() const { return parts_->snapshots; }
WriteBehind* Vfs::write_behind() const { return parts_->services.write_behind; }

bool Vfs::is_releasing_locks() const {
  // An abandoned write keeps its file open, and so locked.
  return parts_->changes.has_abandoned() ||
         std::ranges::any_of(parts_->locks,
                             [](const auto& entry) { return entry.second.is_releasing(); });
}

ReleaseId Vfs::last_release() const { return parts_->services.last_release; }

void Vfs::move_out_closed_files() {
  if (has(quirk::moves_only_at_close)) return;
  for (const std::uint64_t number : parts_->private_files.inodes().take_leavers()) {
    for (const auto& folder : parts_->shared_tmps) folder->depart_if_unused(number);
  }
}

bool Vfs::is_moving_files_out() const {
  const Releases all{.last = last_release()};
  return std::ranges::any_of(parts_->shared_tmps,
                             [&](const auto& one) { return one->has_departure(all); });
}

bool Vfs::has_released(Releases releases) const {
  if (releases.last <= releases.after) return true;
  return std::ranges::none_of(parts_->locks,
                              [&](const auto& one) { return one.second.is_releasing(releases); }) &&
         std::ranges::none_of(parts_->shared_tmps,
                              [&](const auto& one) { return one->has_departure(releases); });
}

bool Vfs::is_in_stand_in(const File& file) const {
  const auto* own = dynamic_cast<const PrivateFile*>(&file);
  return own != nullptr && !own->path().removed() &&
         std::ranges::any_of(parts_->shared_tmps, [&](const auto& folder) {
           return folder->is_in_stand_in(own->path().text());
         });
}

Result<> Vfs::before_close(Memo& memo, File& file, bool is_last) {
  const auto* own = dynamic_cast<PrivateFile*>(&file);
  if (own == nullptr || own->inode().stay == Stay::for_good || own->is_folder()) return {};
  if (memo.first(Key("is last close"), is_last && own->inode().opens == 1 ? 1 : 0) == 0) return {};
  for (const auto& folder : parts_->shared_tmps) {
    // One that cannot go now goes at the end.
    Result<> moved = folder->move_out_closed(memo, own->inode());
    if (!moved && must_run_again(moved.error())) return moved;
  }
  return {};
}

Result<> Vfs::drain(Memo& memo, bool has_failed) {
  set_author({});
  if (WriteBehind* old = write_behind()) TRY(old->wait_for_all(memo));
  if (parts_->changes.has_writes() || !early_writes().are_answered() || is_moving_files_out())
    return blocked();
  // So that whoever sees the process exit finds its locks free.
  for (auto& [server, locks] : parts_->locks) TRY(locks.wait_for_releases(memo));
  if (const int error = early_writes().error()) return fail(error);
  // To move its files out would be a change, after which the old program of an upgrade could not
  // carry on.
  const Key key("fails on trial");
  const bool fails_on_trial =
      has_failed && has_shared_tmp() && !parts_->services.has(quirk::failed_trial_hands_over) &&
      memo.first(key, memo.note(key) == nullptr && outside().control.read_is_on_trial()) != 0;
  if (!fails_on_trial && server_of_lost_locks() == nullptr) {
    for (const auto& folder : parts_->shared_tmps) TRY(folder->hand_over(memo, outside()));
  }
  return write_behind() != nullptr ? write_behind()->check_none_lost() : Result<>{};
}

Result<> Vfs::keep_leftovers(Memo& memo) {
  return archive_leftovers(memo, parts_->private_files.inodes(), parts_->services);
}

std::string Vfs::name_leftovers() {
  return files::name_leftovers(parts_->private_files.inodes(), parts_->services);
}

std::uint64_t Vfs::weigh_leftovers() {
  return files::weigh_leftovers(parts_->private_files.inodes());
}

void Vfs::pack_leftovers(std::string& archive, std::uint64_t size) {
  files::pack_leftovers(parts_->private_files.inodes(), archive, size);
}

bool Vfs::has_private_files() const { return has_files(parts_->private_files.inodes()); }

bool Vfs::has_private_folders() const {
  // A prepared one has no time of access.
  return std::ranges::any_of(parts_->private_files.inodes().all(), [](const auto& entry) {
    return S_ISDIR(entry.second.status.mode) && entry.second.status.accessed != Duration{};
  });
}

std::uint64_t Vfs::private_revision() const { return parts_->private_files.inodes().revision(); }

bool Vfs::has_shared_tmp() const { return !parts_->shared_tmps.empty(); }

bool Vfs::has_untold_failure() const {
  return write_behind() != nullptr && write_behind()->has_untold_failure();
}

image::SharedPages& Vfs::shared_pages() const { return parts_->private_files.shared_pages(); }

std::uint32_t Vfs::saved_version() { return format_version; }

SavedFiles Vfs::save(Saver& saver) {
  SavedVfs state;
  for (const auto& mount : parts_->mounts) *state.add_mounts() = mount->save();
  for (const auto& [server, locks] : parts_->locks) *state.add_locks() = locks.save();
  for (const auto& folder : parts_->shared_tmps) *state.add_shared_tmps() = folder->save(saver);
  if (const WriteBehind* old = write_behind()) *state.mutable_writes() = old->save();
  parts_->changes.save(state, saver);
  *state.mutable_early_writes() = early_writes().save();
  for (const std::string& name : parts_->recent_names.all()) state.add_recent_names(name);
  if (read_ahead().has_reader()) *state.mutable_read_ahead() = read_ahead().save();
  if (!snapshots().empty()) *state.mutable_snapshots() = snapshots().save();
  if (locked_work().is_in_use()) *state.mutable_locked_work() = locked_work().save();
  *state.mutable_host_locks() = parts_->host.locks().save();
  const Services& services = parts_->services;
  state.set_last_release(services.last_release.value());
  for (const HandleId id : services.released_handles) state.add_released_handles(id.value());
  for (const CallId id : services.released_calls) state.add_released_calls(id.value());
  *state.mutable_private_files() = parts_->private_files.save(saver.snapshot());

  SavedFiles saved = saver.take();
  saved.set_version(format_version);
  saved.set_vfs(state.SerializeAsString());
  return saved;
}

Result<> Vfs::restore(Restorer& restorer) {
  const SavedFiles& saved = restorer.saved();
  if (saved.version() != format_version) {
    return fail(ENOTSUP, "the checkpoint's files are in format {}, not {}: upgrade Perdure",
                saved.version(), format_version);
  }
  const auto state = TRY(parse_saved<SavedVfs>(saved.vfs()));
  if (state.mounts_size() != spec().mounts_size() ||
      state.locks_size() != std::ssize(parts_->locks)) {
    return fail(EBADMSG, "the checkpoint's mounts are not those of the process");
  }
  for (const auto& mount : parts_->mounts) mount->restore(state.mounts(mount->index()));
  for (int index = 0; auto& [server, locks] : parts_->locks) locks.restore(state.locks(index++));
  if (state.has_writes()) {
    parts_->keep_write_behind();
    write_behind()->restore(state.writes());
  }
  early_writes().restore(state.early_writes());
  for (const std::string& name : state.recent_names()) parts_->recent_names.add(name);
  read_ahead().restore(state.read_ahead());
  snapshots().restore(state.snapshots());
  locked_work().restore(state.locked_work());
  parts_->host.locks().restore(state.host_locks());
  for (const std::uint64_t handle : state.released_handles()) release(HandleId{handle});
  for (const std::uint64_t call : state.released_calls()) release(CallId{call});

  Services& services = parts_->services;
  add_stream_kinds(restorer, services);
  add_device_kinds(restorer, services);
  FixedFile::add_kind(restorer, services);
  KernelFile::add_kind(restorer, services);
  MountedFile::add_kind(restorer, services, parts_->mounts);
  SharedTmp::add_kind(restorer, parts_->shared_tmps);
  parts_->host.add_kinds(restorer);
  parts_->bundles.add_kind(restorer);
  parts_->journals.add_kinds(restorer);
  PendingWrite::add_kind(restorer);
  TRY(parts_->private_files.restore(state.private_files(), restorer));
  services.last_release = ReleaseId{state.last_release()};
  for (int index = 0; const auto& folder : parts_->shared_tmps) {
    if (index < state.shared_tmps_size())
      TRY(folder->restore(state.shared_tmps(index++), restorer));
  }
  return parts_->changes.restore(state, restorer);
}

Result<Context> Vfs::restore_context(const SavedContext& saved, Restorer& restorer) {
  const SavedPath& folder = saved.working_folder();
  Context context{TrackedPath(parts_->services.paths, folder.text(), folder.removed()),
                  saved.umask(), saved.executable()};
  if (saved.has_folder()) context.folder = TRY(restorer.file(saved.folder()));
  if (saved.has_program()) note_program(context, TRY(restorer.file(saved.program())));
  return context;
}

void Vfs::note_program(Context& context, FileRef file) {
  if (auto* named = dynamic_cast<NamedFile*>(file.get())) named->note_running();
  context.program = std::move(file);
}

}  // namespace perdure::files
