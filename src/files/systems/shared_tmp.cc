#include "files/systems/shared_tmp.h"

#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <ranges>

#include "files/mounts/early_writes.h"
#include "files/mounts/mounted_file.h"
#include "files/private/copy_out.h"
#include "files/private/private_file.h"
#include "files/saving.h"
#include "host/paths.h"
#include "host/query.h"
#include "outside/quirks.h"
#include "perdure/ops.h"

namespace perdure::files {
namespace {

/// Every Java maps a file there that is named by its process ID, and removes those of processes
/// that it cannot see. So the host's folder would be of no use to it, and it would do harm there.
bool is_always_private(std::string_view name) { return name.starts_with("hsperfdata_"); }

/// A lock is asked for just as a temporary file is, but excludes nobody unless others see it.
bool names_a_lock(std::string_view name) {
  constexpr std::array words{"lock", "Lock", "LOCK", ".lck", ".pid", "mutex"};
  return std::ranges::any_of(words, [&](const char* word) { return name.contains(word); });
}

Key reservation_key(std::uint32_t query, std::string_view folder, std::string_view name) {
  return Key("reservation", query, folder, name);
}

constexpr std::string_view mirror_name = "nested";
constexpr std::size_t misses_max = 64;
constexpr std::string_view move_kind = "temporary-move";

/// A folder and all that it holds, each before its entries.
std::vector<Inode*> tree_of(Inodes& inodes, Inode& folder) {
  std::vector<Inode*> tree{&folder};
  for (std::size_t next = 0; next < tree.size(); ++next) {
    for (const auto& [name, number] : tree[next]->names) tree.push_back(inodes.find(number));
  }
  return tree;
}

bool is_special(const Inode* inode) {
  return S_ISFIFO(inode->status.mode) || S_ISSOCK(inode->status.mode);
}

/// It has no file that has a name elsewhere too.
bool can_be_copied(const std::vector<Inode*>& tree, const Services& services) {
  std::map<const Inode*, std::uint64_t> names;
  for (const Inode* inode : tree) {
    if (!S_ISDIR(inode->status.mode) && !is_special(inode) && inode->status.links > 1)
      ++names[inode];
  }
  if (services.has(quirk::moves_only_at_close))
    return names.empty() && std::ranges::none_of(tree, is_special);
  return std::ranges::all_of(names,
                             [](const auto& one) { return one.first->status.links == one.second; });
}

}  // namespace

/// It is a file only so that the mover's Memo can hold it. So it is saved with that system call,
/// and ends with it.
class SharedTmp::Move final : public File {
 public:
  explicit Move(std::string_view from) : File(O_PATH), from_(from) {}

  [[nodiscard]] const std::string& from() const { return from_; }
  [[nodiscard]] std::string_view kind() const override { return move_kind; }
  [[nodiscard]] std::string save(Saver&) const override { return from_; }

 private:
  std::string from_;
};

void SharedTmp::add_kind(Restorer& restorer, const std::vector<std::unique_ptr<SharedTmp>>& all) {
  restorer.add_kind(move_kind, [&all](const SavedFile& saved) -> Result<FileRef> {
    for (const auto& folder : all) {
      if (host::is_within(saved.state(), folder->path())) return folder->make_move(saved.state());
    }
    return fail(EBADMSG, "{} is in no shared temporary folder", saved.state());
  });
}

FileRef SharedTmp::make_move(std::string_view from) {
  std::erase_if(moves_, [](const auto& move) { return move.expired(); });
  const auto move = std::make_shared<Move>(from);
  moves_.push_back(move);
  return move;
}

template <typename Steps>
Result<> SharedTmp::as_move(Memo& memo, std::string_view from, Steps steps) {
  const Key key(move_kind);
  if (!memo.held(key)) memo.hold(key, make_move(from));
  Result<> moved = steps();
  if (moved || !must_run_again(moved.error())) memo.drop(key);
  return moved;
}

Result<> SharedTmp::wait_for_moves(Place& place, bool or_below) const {
  const auto is_in_the_way = [&](const auto& weak) {
    const std::shared_ptr<const Move> move = weak.lock();
    return move && (host::is_within(place.path, move->from()) ||
                    (or_below && host::is_within(move->from(), place.path)));
  };
  // A mover waits for nobody, so no two wait for each other.
  if (std::ranges::none_of(moves_, is_in_the_way) || place.caller.memo.held(Key(move_kind)))
    return {};
  return blocked();
}

std::uint64_t SharedTmp::fingerprint(Inode& folder) const {
  const std::vector<Inode*> tree = tree_of(own_.inodes(), folder);
  std::uint64_t hash = 1;
  for (const Inode* inode : tree) {
    const Status& status = inode->status;
    if (inode->opens > 0) return 0;
    hash = Key("tree", hash, status.inode, status.size, status.changed.count()).value();
  }
  return can_be_copied(tree, services_) ? hash : 0;
}

std::string_view SharedTmp::rest_of(const Place& place) const {
  return std::string_view(place.path).substr(std::min(place.path.size(), path().size() + 1));
}

bool SharedTmp::is_own(Place& place) const {
  if (place.anchor && place.anchor_size > path().size()) {
    return dynamic_cast<PrivateFile*>(place.anchor.get()) != nullptr;
  }
  const std::string_view name = rest_of(place).substr(0, rest_of(place).find('/'));
  // A call that has gone to the server must be found again, whatever is made here meanwhile.
  const bool exists = top().names.contains(name) || is_always_private(name);
  return place.caller.memo.first(Key("is own", path(), name), exists ? 1 : 0) != 0;
}

Place SharedTmp::mirror_of(const Place& place) const {
  return {place.caller, place.walk, own_, fmt::format("/{}{}", mirror_name, place.path), false};
}

std::optional<Place> SharedTmp::find_nested(const Place& place) const {
  Place mirror = mirror_of(place);
  const Result<Status> status = own_.stat(mirror);
  if (!status || S_ISDIR(status->mode)) return std::nullopt;
  return mirror;
}

Result<Place> SharedTmp::prepare_nested(Place& place) {
  const Result<Status> taken = mount_.stat(place);
  if (taken) return fail(EEXIST);
  if (taken.error().code != ENOENT) return std::unexpected(taken.error());
  const auto mode_up_to = [&](std::size_t size) -> Result<std::uint32_t> {
    Place folder{place.caller, place.walk, *this, place.path.substr(0, size), false};
    return TRY(mount_.stat(folder)).mode;
  };
  TRY(mode_up_to(place.path.rfind('/')));
  if ((TRY(mode_up_to(place.path.find('/', path().size() + 1))) & (S_IRWXG | S_IRWXO)) != 0) {
    if (!std::exchange(has_refused_nested_, true)) {
      services_.outside.control.report(fmt::format(
          "{} was refused: the host cannot have a program's named pipe or socket, so its folder "
          "there must have mode 0700",
          place.path));
    }
    return fail(EPERM);
  }
  Place mirror = mirror_of(place);
  own_.prepare_folder(std::string_view(mirror.path).substr(0, mirror.path.rfind('/')), S_IRWXU);
  return mirror;
}

void SharedTmp::nest(Inode& special, const std::string& place) {
  Inodes& inodes = own_.inodes();
  const std::string above = fmt::format("/{}{}", mirror_name, place.substr(0, place.rfind('/')));
  const std::string name = place.substr(place.rfind('/') + 1);
  own_.prepare_folder(above, S_IRWXU);
  Inode* folder = &inodes.root();
  for (const std::string_view next : host::split(above, '/')) {
    folder = inodes.child(*folder, next);
    if (folder == nullptr || !S_ISDIR(folder->status.mode)) return;
  }
  // The host may have removed an earlier folder of that name, and so left its mirror behind.
  if (Inode* stale = inodes.child(*folder, name)) {
    if (S_ISDIR(stale->status.mode)) return;
    inodes.unlink(*folder, name, services_.now());
    inodes.collect(*stale);
  }
  inodes.link(*folder, name, special, services_.now());
}

void SharedTmp::empty_folder(Memo& memo, Inode& folder, const std::string& copy) {
  Inodes& inodes = own_.inodes();
  std::vector<std::pair<Inode*, std::string>> folders{{&folder, copy}};
  for (std::size_t next = 0; next < folders.size(); ++next) {
    for (const auto& [name, number] : folders[next].first->names) {
      Inode* inode = inodes.find(number);
      const std::string place = fmt::format("{}/{}", folders[next].second, name);
      if (is_special(inode)) nest(*inode, place);
      if (!inode->names.empty()) folders.emplace_back(inode, place);
    }
  }
  for (Inode* next : folders | std::views::keys | std::views::reverse) {
    while (!next->names.empty())
      finish_moving_out(memo, inodes, *next, std::string(next->names.begin()->first));
  }
}

void SharedTmp::prune(Place mirror) {
  for (; !mirror.path.empty(); mirror.path.resize(mirror.path.rfind('/'))) {
    const Result<> removed = own_.remove(mirror, true);
    if (!removed && removed.error().code != ENOENT) return;
  }
}

FileSystem& SharedTmp::system_for(Place& place) const {
  return is_own(place) ? static_cast<FileSystem&>(own_) : mount_;
}

Result<bool> SharedTmp::is_free_at_top(Place& place) const {
  if (rest_of(place).empty() || rest_of(place).contains('/')) return false;
  const Result<Status> status = mount_.stat(place);
  if (!status && status.error().code != ENOENT) return std::unexpected(status.error());
  return !status;
}

Result<int> SharedTmp::ask_host(Memo& memo, std::uint32_t query, std::string_view name) const {
  // The answer must outlast Memo::forget_calls.
  const Key key = reservation_key(query, path(), name);
  if (memo.note(key) != nullptr) return static_cast<int>(memo.first(key, 0));
  const outside::Answer* answer = TRY(memo.ask(key, [&] {
    const std::string on_host = fmt::format("/{}/{}", mount_.spec().folder(), name);
    return services_.outside.calls.ask_host(make_operation(query, {}, {on_host}));
  }));
  return static_cast<int>(memo.first(key, answer->outcome.error()));
}

Result<bool> SharedTmp::claim_at_top(Place& place) const {
  if (services_.has(quirk::unreserved_temporaries)) return is_free_at_top(place);
  if (rest_of(place).empty() || rest_of(place).contains('/')) return false;
  const int error = TRY(ask_host(place.caller.memo, host::query_reserve, rest_of(place)));
  // A full folder, which takes nobody else's file either, must not stop a private one.
  return error == 0 || error == EEXIST || error == EBUSY ? error == 0 : is_free_at_top(place);
}

bool SharedTmp::is_empty_stand_in(std::string_view name) const {
  const Inode* folder = own_.inodes().child(top(), name);
  return folder != nullptr && folder->is_stand_in && folder->names.empty();
}

bool SharedTmp::is_in_stand_in(std::string_view file) const {
  if (file.size() <= path().size() || !host::is_within(file, path())) return false;
  file.remove_prefix(path().size() + 1);
  const Inode* folder = own_.inodes().child(top(), file.substr(0, file.find('/')));
  return folder != nullptr && folder->is_stand_in;
}

Result<> SharedTmp::unreserve(Memo& memo, std::string_view name) const {
  if (!services_.has(quirk::unreserved_temporaries))
    TRY(ask_host(memo, host::query_unreserve, name));
  return {};
}

template <typename Step>
Result<> SharedTmp::then_unreserve(Place& place, Step step) {
  const std::string_view name = rest_of(place);
  if (services_.has(quirk::unreserved_temporaries) || name.empty() || name.contains('/') ||
      !is_own(place)) {
    return step();
  }
  Memo& memo = place.caller.memo;
  const Key key("has given up", place.path);
  if (memo.note(key) == nullptr) {
    TRY(step());
    if (top().names.contains(name)) return {};
    memo.set_note(key, "");
  }
  return as_move(memo, place.path, [&] { return unreserve(memo, name); });
}

Result<FileSystem*> SharedTmp::system_to_add(Place& place) const {
  if (is_own(place) || TRY(claim_at_top(place))) return &own_;
  return &mount_;
}

Result<FileSystem*> SharedTmp::system_to_make(Place& place) const {
  if (place.is_temporary && !names_a_lock(rest_of(place))) return system_to_add(place);
  return &system_for(place);
}

std::uint64_t SharedTmp::miss_of(const Place& place, std::string_view call) const {
  return Key(call, services_.author.thread, rest_of(place)).value();
}

void SharedTmp::note_miss(const Place& place, std::string_view call) {
  if (rest_of(place).contains('/')) return;
  std::erase(misses_, miss_of(place, call));
  misses_.push_back(miss_of(place, call));
  if (misses_.size() > misses_max) misses_.pop_front();
}

bool SharedTmp::has_missed(const Place& place, std::string_view call) const {
  const auto count = std::ranges::count(misses_, miss_of(place, call));
  return place.caller.memo.first(Key("has missed", call, place.path), count) != 0;
}

Result<Status> SharedTmp::stat(Place& place) {
  TRY(wait_for_moves(place));
  if (auto nested = find_nested(place)) return own_.stat(*nested);
  Result<Status> status = system_for(place).stat(place);
  if (!status && status.error().code == ENOENT) note_miss(place, "stat");
  return status;
}

SavedVfs::SharedTmp SharedTmp::save(Saver& saver) const {
  SavedVfs::SharedTmp saved;
  saved.mutable_misses()->Assign(misses_.begin(), misses_.end());
  for (const Departure& departure : departures_) {
    SavedVfs::SharedTmp::Departure& one = *saved.add_departures();
    one.set_release(departure.release.value());
    one.set_name(departure.name);
    *one.mutable_memo() = departure.memo.save(saver);
  }
  return saved;
}

Result<> SharedTmp::restore(const SavedVfs::SharedTmp& saved, Restorer& restorer) {
  misses_.assign(saved.misses().begin(), saved.misses().end());
  for (const auto& one : saved.departures()) {
    departures_.push_back({ReleaseId{one.release()}, one.name(), Memo(services_.outside)});
    TRY(departures_.back().memo.restore(one.memo(), restorer));
  }
  return {};
}

Result<FileRef> SharedTmp::open(Place& place, int flags, std::uint32_t mode) {
  TRY(wait_for_moves(place));
  if (auto nested = find_nested(place)) return own_.open(*nested, flags, mode);
  if ((flags & O_TMPFILE) == O_TMPFILE && place.path == path())
    return own_.open(place, flags, mode);
  // One that can never get a name is nobody else's, whichever folder it is made in.
  constexpr int nameless = O_TMPFILE | O_EXCL;
  if ((flags & nameless) == nameless && !services_.has(quirk::temporary_by_mode) &&
      !is_own(place)) {
    if (!S_ISDIR(TRY(mount_.stat(place)).mode)) return fail(ENOTDIR);
    TRY(mount_.access(place, W_OK | X_OK));
    return own_.open_unnamed(fmt::format("{}/#{}", place.path, own_.inodes().next_number()), flags,
                             mode);
  }
  return TRY(system_to_make(place))->open(place, flags, mode);
}

std::vector<host::Entry> SharedTmp::extra_entries(std::string_view folder) {
  std::vector<host::Entry> entries;
  Inodes& inodes = own_.inodes();
  const bool is_top = folder == path();
  const Inode* holder = is_top ? &inodes.root() : inodes.child(inodes.root(), mirror_name);
  for (const std::string_view name : host::split(folder, '/')) {
    if (holder != nullptr) holder = inodes.child(*holder, name);
  }
  if (holder == nullptr) return entries;
  for (const auto& [name, number] : holder->names) {
    const std::uint32_t mode = inodes.find(number)->status.mode;
    if (!is_top && S_ISDIR(mode)) continue;
    entries.push_back({name, static_cast<std::uint8_t>(IFTODT(mode)), number});
  }
  return entries;
}

Result<> SharedTmp::access(Place& place, int mode) {
  TRY(wait_for_moves(place));
  if (auto nested = find_nested(place)) return own_.access(*nested, mode);
  return system_for(place).access(place, mode);
}

Result<std::string> SharedTmp::read_link(Place& place) {
  TRY(wait_for_moves(place));
  if (auto nested = find_nested(place)) return own_.read_link(*nested);
  return system_for(place).read_link(place);
}

Result<> SharedTmp::change(Place& place, const Change& change) {
  TRY(wait_for_moves(place));
  if (auto nested = find_nested(place)) return own_.change(*nested, change);
  // `cp -a` looks for a name first, which mkdtemp(3) never does, and ends by setting its time.
  if (!change.modified || !is_own(place) || !has_missed(place, "stat")) {
    return system_for(place).change(place, change);
  }
  Memo& memo = place.caller.memo;
  Inode& inode = *own_.inodes().find(TRY(own_.stat(place)).inode);
  const Key key("copy moves out");
  if (memo.note(key) == nullptr) {
    TRY(own_.change(place, change));
    const bool is_copy = S_ISDIR(inode.status.mode) && !inode.names.empty();
    std::ignore = memo.first(key, is_copy ? fingerprint(inode) : 0);
  }
  const std::uint64_t found = memo.first(key, 0);
  if (found == 0) return {};
  TRY(unreserve(memo, rest_of(place)));
  if (!TRY(is_free_at_top(place))) return {};
  return as_move(memo, place.path,
                 [&] { return move_folder_out(place, inode, found, place, RENAME_NOREPLACE); });
}

Result<> SharedTmp::make_folder(Place& place, std::uint32_t mode) {
  TRY(wait_for_moves(place));
  if (find_nested(place)) return fail(EEXIST);
  // mv(1) asks as mkdtemp(3) does.
  if (has_missed(place, "rename")) place.is_temporary = false;
  const std::string_view name = rest_of(place);
  if (is_empty_stand_in(name) && is_own(place) && TRY(claim_at_top(place)))
    TRY(own_.remove(place, true));
  FileSystem* system = TRY(system_to_make(place));
  const Key asked = reservation_key(host::query_reserve, path(), name);
  Memo& memo = place.caller.memo;
  if (memo.note(asked) == nullptr || memo.first(asked, 0) != EBUSY)
    return system->make_folder(place, mode);
  TRY(own_.make_folder(place, mode));
  own_.inodes().child(top(), name)->is_stand_in = true;
  return fail(EEXIST);
}

Result<> SharedTmp::make_symlink(Place& place, std::string_view target) {
  TRY(wait_for_moves(place));
  if (find_nested(place)) return fail(EEXIST);
  return system_for(place).make_symlink(place, target);
}

Result<Status> SharedTmp::make_special(Place& place, std::uint32_t mode) {
  TRY(wait_for_moves(place));
  // Each image has its own pipes and sockets, so their names are not reserved.
  FileSystem* system = &mount_;
  if (is_own(place) || TRY(is_free_at_top(place))) system = &own_;
  if (system == &own_ || services_.has(quirk::temporary_by_mode))
    return system->make_special(place, mode);
  Place nested = TRY(prepare_nested(place));
  return own_.make_special(nested, mode);
}

Result<> SharedTmp::remove(Place& place, bool folder) {
  TRY(wait_for_moves(place));
  // The mirror has a folder only while something is nested in it.
  if (Place mirror = mirror_of(place); own_.stat(mirror)) {
    TRY(own_.remove(mirror, folder));
    prune(mirror);
    return {};
  }
  return then_unreserve(place, [&] { return system_for(place).remove(place, folder); });
}

Result<> SharedTmp::rename_on_server(Place& from, Place& to, unsigned flags) {
  Place source = mirror_of(from);
  Place target = mirror_of(to);
  if (find_nested(from)) {
    if (!rest_of(to).contains('/')) return fail(EXDEV);
    TRY(prepare_nested(to));
  } else {
    if (own_.stat(target)) return fail(EXDEV);
    TRY(mount_.rename(from, to, flags));
    if (!own_.stat(source)) return {};
    own_.prepare_folder(target.path, S_IRWXU);
    flags = 0;
  }
  const Result<> renamed = own_.rename(source, target, flags);
  prune(renamed ? source : target);
  return renamed;
}

Result<> SharedTmp::rename(Place& from, Place& to, unsigned flags) {
  TRY(wait_for_moves(from, true));
  TRY(wait_for_moves(to, true));
  return then_unreserve(from, [&] { return rename_now(from, to, flags); });
}

Result<> SharedTmp::rename_own(Place& from, Place& to, unsigned flags) {
  if (services_.has(quirk::moves_only_at_close)) return own_.rename(from, to, flags);
  Inodes& inodes = own_.inodes();
  const auto stay_at = [&](const Place& place) {
    const Inode* inode = inodes.child(top(), rest_of(place));
    return inode == nullptr || inode->stay == Stay::for_good ? Stay::for_good : Stay::until_closed;
  };
  const std::array stays{std::pair{&from, stay_at(from)}, std::pair{&to, stay_at(to)}};
  TRY(own_.rename(from, to, flags));
  // It is the name that is due on the host, whatever has it now.
  for (const auto& [place, stay] : stays) {
    if (const Result<Status> status = own_.stat(*place))
      inodes.set_stay(*inodes.find(status->inode), stay);
  }
  return {};
}

Result<> SharedTmp::rename_now(Place& from, Place& to, unsigned flags) {
  if (is_own(from) == is_own(to))
    return is_own(from) ? rename_own(from, to, flags) : rename_on_server(from, to, flags);
  // Links may yet lead either elsewhere.
  const Status source = TRY(stat(from));
  if (const Result<Status> target = stat(to); !target && target.error().code != ENOENT) {
    return std::unexpected(target.error());
  }
  if (is_own(to) || (flags & RENAME_EXCHANGE) != 0) return fail(EXDEV);

  Inode& inode = *own_.inodes().find(source.inode);
  const bool is_closed_file = S_ISREG(source.mode) && inode.opens == 0;
  if (from.caller.memo.first(Key("moves out"), is_closed_file ? 1 : 0) != 0) {
    return as_move(from.caller.memo, from.path, [&] { return move_out(from, inode, to, flags); });
  }
  if (S_ISDIR(source.mode)) {
    Memo& memo = from.caller.memo;
    const Key key("folder moves out");
    const std::uint64_t found = memo.first(key, memo.note(key) ? 0 : fingerprint(inode));
    if (found != 0 && TRY(is_free_at_top(to))) {
      return as_move(memo, from.path,
                     [&] { return move_folder_out(from, inode, found, to, flags); });
    }
  }
  // A copy would not get what is written through its descriptors.
  const bool may_depart = S_ISDIR(source.mode) && !services_.has(quirk::moves_only_at_close);
  if ((!may_depart || can_be_copied(tree_of(own_.inodes(), inode), services_)) &&
      TRY((flags & RENAME_NOREPLACE) != 0 ? claim_at_top(to) : is_free_at_top(to))) {
    TRY(own_.rename(from, to, flags));
    if (may_depart || S_ISREG(source.mode)) own_.inodes().set_stay(inode, Stay::until_closed);
    return {};
  }
  own_.inodes().note_could_not_move(inode);
  return fail(EXDEV);
}

Result<> SharedTmp::move_out(Place& from, Inode& file, Place& to, unsigned flags) {
  Memo& memo = from.caller.memo;
  const std::string name =
      TRY(copy_out_to_free_name(memo, mount_, own_.inodes(), file, ".perdure"));
  TRY(rename_draft(from, name, to, flags));
  return own_.remove(from, false);
}

Result<> SharedTmp::move_folder_out(Place& from, Inode& folder, std::uint64_t found, Place& to,
                                    unsigned flags) {
  Memo& memo = from.caller.memo;
  Inodes& inodes = own_.inodes();
  const std::string name =
      TRY(copy_out_to_free_name(memo, mount_, inodes, folder, ".perdure", Original::stays));
  if (memo.first(Key("is unchanged"), fingerprint(folder) == found ? 1 : 0) == 0) {
    return fail(EBUSY);
  }
  TRY(rename_draft(from, name, to, flags));
  // What has come there during that last call is not in the copy.
  if (fingerprint(folder) != found) return {};
  empty_folder(memo, folder, to.path);
  return own_.remove(from, true);
}

Result<> SharedTmp::rename_draft(Place& from, const std::string& name, Place& to, unsigned flags) {
  Place draft{from.caller, from.walk, *this, fmt::format("{}/{}", path(), name), false};
  Result<> renamed = mount_.rename(draft, to, flags);
  if (!renamed && !must_run_again(renamed.error())) {
    const Result<> removed = mount_.remove(draft, false);
    if (!removed && must_run_again(removed.error())) return removed;
  }
  return renamed;
}

const std::string* SharedTmp::name_of(std::uint64_t number) const {
  const auto entry =
      std::ranges::find(top().names, number, [](const auto& named) { return named.second; });
  return entry == top().names.end() ? nullptr : &entry->first;
}

void SharedTmp::depart_if_unused(std::uint64_t number) {
  Inode* inode = own_.inodes().find(number);
  const std::string* name = inode == nullptr || inode->opens > 0 ? nullptr : name_of(number);
  if (name == nullptr || fingerprint(*inode) == 0) return;
  const std::string from = fmt::format("{}/{}", path(), *name);
  const auto has_it = [&](const auto& weak) {
    const std::shared_ptr<const Move> move = weak.lock();
    return move && host::is_within(move->from(), from);
  };
  // That is how it ends up unless it goes, whether by a departure or by a move that has begun.
  own_.inodes().set_stay(*inode, Stay::stranded);
  if (std::ranges::any_of(moves_, has_it)) return;
  services_.last_release = services_.last_release.next();
  departures_.push_back({services_.last_release, *name, Memo(services_.outside)});
  departures_.back().memo.hold(Key(move_kind), make_move(from));
  if (advance(departures_.back())) departures_.pop_back();
}

void SharedTmp::advance_departures() {
  std::erase_if(departures_, [this](Departure& departure) { return advance(departure); });
}

bool SharedTmp::has_departure(Releases releases) const {
  return std::ranges::any_of(departures_,
                             [&](const Departure& one) { return releases.has(one.release); });
}

bool SharedTmp::advance(Departure& departure) {
  Inode* inode = own_.inodes().child(top(), departure.name);
  const Author author = std::exchange(services_.author, {});
  const Result<> moved =
      inode != nullptr ? depart(departure.memo, *inode, departure.name) : Result<>{};
  services_.author = author;
  if (!moved && must_run_again(moved.error())) return false;
  departure.memo.clear();
  if (top().names.contains(departure.name)) {
    services_.outside.control.report(
        fmt::format("{}/{} stays private for now: {}", path(), departure.name,
                    moved ? "the host would not take that name"
                          : std::generic_category().message(moved.error().code)));
  }
  return true;
}

Result<> SharedTmp::depart(Memo& memo, Inode& inode, const std::string& name) {
  // The host may see it only after the writes that have returned.
  TRY(services_.early_writes->interrupt());
  // A folder's copy would be hard to take back.
  const Key is_free("name is free");
  if (S_ISDIR(inode.status.mode) && memo.note(is_free) == nullptr) {
    TRY(unreserve(memo, name));
    const auto found = mount_.ask_folder(memo, make_operation(PERDURE_OP_STAT, {0}, {name}));
    if (found) return fail(EEXIST);
    if (found.error().code != ENOENT) return std::unexpected(found.error());
    memo.set_note(is_free, {});
  }
  return replace_with_copy(memo, inode, name);
}

Result<> SharedTmp::move_out_closed(Memo& memo, Inode& file) {
  const std::string* found = name_of(file.status.inode);
  // A mapping may still write to it.
  if (found == nullptr || file.status.links != 1 || file.window) return {};
  const std::string name = *found;
  return as_move(memo, fmt::format("{}/{}", path(), name),
                 [&] { return replace_with_copy(memo, file, name); });
}

Result<> SharedTmp::replace_with_copy(Memo& memo, Inode& file, const std::string& name) {
  Inodes& inodes = own_.inodes();
  const std::uint64_t state =
      Key("file", name, file.opens, file.status.size, file.status.changed.count()).value();
  const bool is_unchanged = memo.first(Key("state at close"), state) == state;
  const std::string draft =
      TRY(copy_out_to_free_name(memo, mount_, inodes, file, ".perdure", Original::stays));
  if (is_unchanged) TRY(unreserve(memo, name));
  const auto rename = make_operation(PERDURE_OP_RENAME, {RENAME_NOREPLACE}, {draft, name});
  const auto renamed = is_unchanged ? mount_.ask_folder(memo, rename) : fail(EBUSY);
  if (renamed) {
    empty_folder(memo, file, fmt::format("{}/{}", path(), name));
    finish_moving_out(memo, inodes, top(), name);
  } else if (must_run_again(renamed.error())) {
    return std::unexpected(renamed.error());
  } else {
    TRY(mount_.ask_folder(memo, make_operation(PERDURE_OP_REMOVE, {0}, {draft})));
  }
  return {};
}

Result<> SharedTmp::link(Place& from, Place& to) {
  TRY(wait_for_moves(from));
  TRY(wait_for_moves(to));
  if (find_nested(to)) return fail(EEXIST);
  if (auto nested = find_nested(from)) {
    if (is_own(to) || !rest_of(to).contains('/')) return fail(EXDEV);
    Place target = TRY(prepare_nested(to));
    return own_.link(*nested, target);
  }
  if (is_own(from) == is_own(to)) return system_for(from).link(from, to);
  TRY(stat(from));
  return fail(EXDEV);
}

Result<> SharedTmp::link_open_file(File& file, Place& to) {
  TRY(wait_for_moves(to));
  const bool is_for_host = !is_own(to) && !services_.has(quirk::moves_only_at_close);
  const auto* own = dynamic_cast<PrivateFile*>(&file);
  // As for a link by its name.
  if (is_for_host && own != nullptr && own->inode().status.links > 0) return fail(EXDEV);
  TRY(TRY(system_to_add(to))->link_open_file(file, to));
  if (is_for_host && own != nullptr) own_.inodes().set_stay(own->inode(), Stay::until_closed);
  return {};
}

Result<> SharedTmp::hand_over(Memo& memo, outside::Outside& outside) {
  Inodes& inodes = own_.inodes();
  for (auto next = top().names.begin(); next != top().names.end();) {
    const std::string name = (next++)->first;
    if (is_always_private(name)) continue;
    if (is_empty_stand_in(name)) {
      finish_moving_out(memo, inodes, top(), name);
      continue;
    }
    Inode& inode = *inodes.child(top(), name);
    TRY(unreserve(memo, name));
    const std::string taken = TRY(copy_out_to_free_name(memo, mount_, inodes, inode, name));
    if (taken != name) {
      outside.control.report(
          fmt::format("{0}/{1} was taken, so its own is left as {0}/{2}", path(), name, taken));
    }
    finish_moving_out(memo, inodes, top(), name);
  }
  return {};
}

}  // namespace perdure::files
