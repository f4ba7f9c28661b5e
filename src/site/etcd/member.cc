#include "site/etcd/member.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/anchor.h"
#include "base/presence.h"
#include "control/etcd/certificates.h"
#include "io/disk.h"
#include "net/socket.h"
#include "site/etcd/admission.h"
#include "site/etcd/keeper.h"
#include "site/etcd/membership.h"
#include "site/etcd/own_mount.h"
#include "site/etcd/peers.h"
#include "site/etcd/program.h"
#include "site/etcd/promotion.h"
#include "site/etcd/questions.h"
#include "site/lifecycle/launch.h"
#include "site/status/roll_call.h"

namespace perdure::site {
namespace {

constexpr std::uint64_t log_file_bytes = 64'000'000;

Path log_folder(const Part& member) { return member.dir() / "data/member/wal"; }

Path address_file(const Part& member) { return member.dir() / "address"; }

/// The address that it had when its data was made, if that is noted.
Result<std::optional<io::Address>> noted_address(const Part& member) {
  const auto address = io::Address::parse(TRY(read_if_present(address_file(member))).value_or(""));
  return address ? std::optional(*address) : std::nullopt;
}

Path move_mark(const Part& member) { return member.dir() / "moved"; }

Path old_data(const Part& member) { return member.dir() / "data.old"; }

Path condemnation_file(const Part& member) { return member.dir() / "data/condemned"; }

/// What it holds for the next file of its log.
std::uint64_t spare_bytes(const Part& member) {
  std::uint64_t bytes = 0;
  for (const char* name : {"0.tmp", "1.tmp"}) {
    std::error_code error;
    const std::uint64_t size = std::filesystem::file_size(log_folder(member) / name, error);
    if (!error) bytes += size;
  }
  return bytes;
}

/// Writes the files, and gives the options that make both doors demand a certificate.
Result<std::vector<std::string>> set_up_tls(const PartContext& context) {
  const Part& self = context.part;
  // Its peers dial it by the name that their data has, though site.toml may now spell it otherwise.
  std::set<std::string> hosts{self.address.host};
  for (const io::Address& peer : recorded_peers(self).value_or(std::vector<io::Address>()))
    hosts.insert(peer.host);
  // One that was stopped just after it made its log has no list of members yet.
  const auto first = noted_address(self).value_or(std::nullopt);
  if (first) hosts.insert(first->host);
  const auto made = control::derive_certificates(context.keys.keys(), {hosts.begin(), hosts.end()});
  std::vector<std::string> options{
      "--client-cert-auth", "--peer-client-cert-auth",
      // A peer's source address need not be the one that it listens on.
      san_option_for(ask_etcd_version())};
  for (const auto& [name, text] :
       {std::pair("trusted-ca", made.authorities), std::pair("cert", made.certificate),
        std::pair("key", made.private_key)}) {
    const Path file = self.dir() / fmt::format("{}.pem", name);
    if (read_file(file).value_or("") != text) TRY(replace_file(file, text));
    options.push_back(fmt::format("--{}-file={}", name, file.string()));
    options.push_back(fmt::format("--peer-{}-file={}", name, file.string()));
  }
  return options;
}

Result<std::vector<std::string>> command_for(const PartContext& context) {
  const Part& self = context.part;
  // etcd listens only on a numeric address.
  const io::Address local = net::bound_address(TRY(net::open_listener(self.address)).get());

  std::vector<std::string> words{
      "etcd",
      "--name=" + self.name,
      // Relative, so that it never writes to a disk that is mounted over its folder.
      "--data-dir=data",
      "--listen-client-urls=" + etcd_url(local, Door::clients),
      "--advertise-client-urls=" + etcd_url(self.address, Door::clients),
      "--listen-peer-urls=" + etcd_url(local, Door::peers),
      "--initial-advertise-peer-urls=" + etcd_url(self.address, Door::peers),
      "--heartbeat-interval=100",
      "--election-timeout=500",
      "--pre-vote",
      "--auto-compaction-retention=1h",
      "--logger=zap",
      // Only a warning tells a member that it was removed. The keeper drops the rest of them.
      "--log-level=warn",
  };
  Admission admission = as_founder(context.site);
  if (!TRY(is_present(log_folder(self)))) {
    // It has never taken part. etcd makes its database before its log, and panics at a torn one.
    TRY(remove_tree(self.dir() / "data"));
    admission = TRY(await_admission(context.site, self));
    TRY(note_learner(self, admission.learner_id));
  }
  words.push_back(fmt::format("--initial-cluster={}", fmt::join(admission.cluster, ",")));
  words.push_back(fmt::format("--initial-cluster-state={}", admission.state));
  if (!admission.token.empty()) words.push_back("--initial-cluster-token=" + admission.token);
  // Last, since the keys may have changed during that wait.
  context.keys.reread();
  for (std::string& option : TRY(set_up_tls(context))) words.push_back(std::move(option));
  return words;
}

/// Free bytes do not show a want of inodes, or a quota.
bool takes_a_log_file(const Part& member) {
  const auto is_refusal = [](int code) { return code == ENOSPC || code == EDQUOT; };
  const Path probe = member.dir() / "probe";
  const Result<Fd> file = open_file(probe, O_WRONLY | O_CREAT);
  if (!file) return !is_refusal(file.error().code);
  ::unlink(anchored(probe).c_str());
  const off_t size = has_taken_its_space(member) ? 1 : log_file_bytes;
  const bool has_room = ::fallocate(file->get(), 0, 0, size) == 0 || !is_refusal(errno);
  // Some file systems free a removed file's blocks only later.
  std::ignore = ::ftruncate(file->get(), 0);
  return has_room;
}

/// etcd takes the space for the next file of its log as it starts, and dies without it.
Result<> await_room(const PartContext& context) {
  constexpr std::uint64_t needed_bytes = 72 << 20;
  if (!has_log(context.part)) return {};
  for (bool is_first = true;; is_first = false) {
    const std::uint64_t free_bytes = TRY(io::space_of(log_folder(context.part))).free_bytes;
    if (free_bytes + spare_bytes(context.part) >= needed_bytes && takes_a_log_file(context.part)) {
      return {};
    }
    if (is_first) {
      spdlog::warn("waiting until {} MiB of the disk and an inode are free", needed_bytes >> 20);
    }
    context.run_for(500ms);
  }
}

/// etcd's data names its peers' addresses, whatever site.toml says. So a copy of a site that has
/// been given other addresses would take part in the original's elections, under a member's ID.
Result<> check_is_no_copy(const PartContext& context) {
  const Part& self = context.part;
  const auto noted = noted_address(self);
  // The note stays as it is, and `leave_old_addresses` goes by the data.
  if (!noted && TRY(is_present(log_folder(self)))) return {};
  const auto first = noted.value_or(std::nullopt);
  if (!first || !TRY(is_present(log_folder(self)))) {
    note_address(self);
    return {};
  }
  if (*first == self.address) return {};
  std::vector<Attendee> original{{self, address_of(*first, Door::keeper)}};
  // A dial may start a thread that lasts as long as its loop, and the caller is about to fork.
  call_roll(TRY(Context::open(context.site, net::KeyRing::Rereads::never)), original, {}, 2s);
  if (!original.front().is_there()) return {};
  return fail(EADDRINUSE,
              "the data of {} is a copy of that of the member which runs at {}; stop that one, or "
              "give this site a key of its own and empty its etcd folders",
              self.name, first->text());
}

/// Its peers would go on dialling its old address. And it may be a copy, whose original is stopped
/// now and starts later. So such a member starts as an empty one.
Result<> leave_old_addresses(const PartContext& context) {
  const Part& self = context.part;
  if (!TRY(is_present(log_folder(self)))) return {};
  const auto first = noted_address(self).value_or(std::nullopt);
  const auto recorded = recorded_peers(self);
  // It has not moved, and if the failure lasts, etcd dies of its data and the keeper sets that
  // aside.
  if (!recorded && first && is_same_place(*first, self.address)) return {};
  const std::vector<io::Address> peers = TRY(recorded);
  const auto is_own = std::bind_front(is_same_place, address_of(self.address, Door::peers));
  // A member that is alone dials nobody, and its keeper tells it of the new address.
  if (peers.size() <= 1) return {};
  const bool is_elsewhere =
      std::ranges::none_of(peers, is_own) || (first && !is_same_place(*first, self.address));
  if (!is_elsewhere && !are_strangers(peers, context.site)) return {};
  // A resolver that fails, or a start on the wrong machine, must not cost the data.
  TRY(net::open_listener(self.address));
  TRY(replace_file(move_mark(self), ""));
  TRY(set_data_aside(self, "this member's data has other addresses than site.toml"));
  note_address(self);
  return {};
}

}  // namespace

Result<> condemn_data(const Part& member, std::string_view why) {
  return replace_file(condemnation_file(member), why);
}

Result<> set_data_aside(const Part& member, std::string_view why) {
  const Path old = old_data(member);
  std::ignore = remove_tree(old);
  if (::rename(anchored(member.dir() / "data").c_str(), anchored(old).c_str()) != 0) {
    return fail_errno("cannot set aside the old data of {}", member.name);
  }
  TRY(sync_folder(member.dir()));
  fmt::print(stderr, "perdure: {}; its data is now in {}\n", why, old.string());
  return {};
}

void note_address(const Part& member) {
  // A member must start on a full disk.
  std::ignore = replace_file(address_file(member), member.address.text());
}

bool has_moved(const Part& member) { return is_present(move_mark(member)) == true; }

void settle_move(const Part& member) {
  if (has_moved(member) && is_present(log_folder(member)) == true)
    ::unlink(anchored(move_mark(member)).c_str());
}

bool has_log(const Part& member) { return may_be_present(log_folder(member)); }

bool has_had_data(const Part& member) { return may_be_present(old_data(member)); }

bool has_taken_its_space(const Part& member) { return spare_bytes(member) >= log_file_bytes; }

bool is_healthy(const Context& context, const io::Address& member) {
  control::Gateway gateway(*context.loop, context.keys, {member});
  return context.wait_for<std::string>([&](auto done) { check_health(gateway, done); }).has_value();
}

Voters find_voters(const Context& context) {
  for (const Part& witness : context.site.parts_of(Kind::etcd)) {
    const std::optional<EtcdMembers> members = list_current_members(context, witness.address);
    if (!members) continue;
    Voters voters;
    for (const EtcdMember& member : *members) {
      if (member.is_learner) continue;
      const Part* part = find_part(context.site, member);
      part != nullptr ? voters.parts.push_back(*part)
                      : voters.unlisted.push_back(address_of(member));
    }
    return voters;
  }
  return {.parts = etcd_founders(context.site)};
}

void check_health(control::Gateway& gateway, control::Done<std::string> done) {
  gateway.request("/v3/kv/range", R"({"key": "AA=="})",
                  [&gateway, done = std::move(done)](Result<std::string> reply) mutable {
                    // An election fails the reads that have waited for it.
                    if (!reply && reply.error().message.contains("leader changed"))
                      return check_health(gateway, std::move(done));
                    done(std::move(reply));
                  });
}

Error become_etcd(const PartContext& context) {
  const Result<bool> is_condemned = is_present(condemnation_file(context.part));
  if (!is_condemned) return is_condemned.error();
  if (*is_condemned) {
    const std::string why = read_file(condemnation_file(context.part)).value_or("it is unsound");
    if (const Result<> moved = set_data_aside(context.part, why); !moved) return moved.error();
  }
  if (const Result<> own = check_is_no_copy(context); !own) return own.error();
  if (const Result<> left = leave_old_addresses(context); !left) return left.error();
  if (const Result<> room = await_room(context); !room) return room.error();
  auto words = command_for(context);
  if (!words) return words.error();
  if (::chdir(context.part.dir().c_str()) != 0)
    return fail_errno("cannot enter {}", context.part.dir().string()).error();
  if (const auto kept = start_keeper(context.site, context.part, context.keys.held()); !kept) {
    return kept.error();
  }
  // etcd opens its files by path, and would reach a new disk before its keeper could end it.
  detach_working_folder();
  ::fcntl(context.lock.get(), F_SETFD, 0);
  std::vector<std::string> environment = environment_for_etcd();
  ::execvpe("etcd", as_arguments(*words).data(), as_arguments(environment).data());
  return fail_errno("cannot run etcd, which Debian's etcd-server package holds").error();
}

}  // namespace perdure::site
