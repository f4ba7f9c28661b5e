#include "servers/storage/pinned/holders/lock_loans.h"

#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/anchor.h"
#include "base/hash.h"
#include "base/random.h"
#include "base/threads.h"
#include "servers/storage/files/inode.h"
#include "servers/storage/pinned/holders/local_socket.h"

namespace perdure::servers::storage {
namespace {

// These two double with each refusal, so that a slow host or a wrong clock only costs time.
/// How long a borrower's other callers wait for a frozen lender.
constexpr Duration lender_patience = 50ms;
/// No descriptor can come from another host, so its proof counts only while it is this fresh.
constexpr Duration distant_proof_age_max = 250ms;
constexpr Duration wait_max = 1s;

Duration wall_time() { return std::chrono::system_clock::now().time_since_epoch(); }

std::uint64_t this_host() {
  static const std::uint64_t host = []() -> std::uint64_t {
    struct stat network{};
    const Result<std::string> boot = read_file("/proc/sys/kernel/random/boot_id");
    if (!boot || ::stat("/proc/self/ns/net", &network) != 0) return 0;
    return hash64(fmt::format("{} {} {}", *boot, network.st_ino, ::geteuid()));
  }();
  return host;
}

std::string address_of(std::uint64_t lender) {
  return fmt::format("perdure-locks-{:016x}", lender);
}

bool is_closed(const std::shared_ptr<const Fd>& connection) { return has_hung_up(*connection); }

bool is_on_loan(const Fd& sign) {
  return ::flock(sign.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

/// Empty unless there is such a sign, and it is on loan.
Result<Fd> open_if_on_loan(const Path& path) {
  Result<Fd> sign = open_file(path, O_RDWR);
  if (sign ? !is_on_loan(*sign) : sign.error().code == ENOENT) return Fd();
  return sign;
}

Result<> await_loans(const Path& path) {
  const Fd sign = TRY(open_if_on_loan(path));
  if (!sign) return {};
  spdlog::info("waiting for another storage server to finish a change under this one's locks");
  return checked(TEMP_FAILURE_RETRY(::flock(sign.get(), LOCK_EX)));
}

}  // namespace

void Borrowers::add(std::shared_ptr<const Fd> connection) {
  std::erase_if(connections_, is_closed);
  connections_.push_back(std::move(connection));
}

bool Borrowers::are_any_left() {
  std::erase_if(connections_, is_closed);
  return !connections_.empty() || (old_sign_ && is_on_loan(*old_sign_));
}

LockLender::~LockLender() {
  if (listener_) ::shutdown(listener_.get(), SHUT_RDWR);
}

Result<> LockLender::await_old_loans() const {
  TRY(await_loans(old_sign_path()));
  return await_loans(sign_);
}

Result<> LockLender::adopt_old_loans() {
  if (TRY(open_if_on_loan(sign_))) {
    // New loans need a sign of their own, and there is room for only one old one.
    TRY(await_loans(old_sign_path()));
    if (std::rename(anchored(sign_).c_str(), anchored(old_sign_path()).c_str()) != 0)
      TRY(await_loans(sign_));
  }
  if (Fd sign = TRY(open_if_on_loan(old_sign_path())))
    old_sign_ = std::make_shared<const Fd>(std::move(sign));
  return {};
}

std::string LockLender::offer(ProcessId holder, Files files) {
  LockProof proof;
  proof.set_confirmed_ns(wall_time().count());
  if (!listener_ && !listen()) return proof.SerializeAsString();
  std::uint64_t& ticket = tickets_[holder];
  if (ticket == 0) ticket = ++last_ticket_;
  proof.set_host(this_host());
  proof.set_lender(name_);
  proof.set_ticket(ticket);
  // Its further locks are known to stand when its change is logged, and no later.
  files.resize(std::min(files.size(), descriptors_max - signs_.size()));
  const std::lock_guard guard(mutex_);
  Offer& offer = offers_[ticket];
  const auto is_same = [](const auto& one, const auto& other) {
    return !one.owner_before(other) && !other.owner_before(one);
  };
  if (!std::ranges::equal(offer.files, files, is_same)) ++offer.revision;
  offer.files = std::move(files);
  proof.set_revision(offer.revision);
  return proof.SerializeAsString();
}

Borrowers LockLender::withdraw(ProcessId holder) {
  Borrowers borrowers;
  if (const auto ticket = tickets_.extract(holder)) {
    const std::lock_guard guard(mutex_);
    borrowers = std::move(offers_.extract(ticket.mapped()).mapped().borrowers);
  }
  borrowers.add_old(old_sign_);
  return borrowers;
}

Result<> LockLender::listen() {
  for (Fd& sign : signs_) {
    sign = TRY(open_file(sign_, O_RDONLY));
    if (::flock(sign.get(), LOCK_SH | LOCK_NB) != 0) return fail(errno);
  }
  name_ = hash64(random_bytes(sizeof name_));
  listener_ = TRY(listen_at(address_of(name_)));
  thread_ = std::jthread([this] { serve(); });
  return {};
}

void LockLender::serve() {
  block_signals();
  ::pthread_setname_np(::pthread_self(), "lend");
  while (true) {
    Fd borrower(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (borrower) {
      lend(std::make_shared<const Fd>(std::move(borrower)));
    } else if (errno == EINVAL) {
      return;  // It has been shut down.
    } else {
      std::this_thread::sleep_for(lender_patience);
    }
  }
}

void LockLender::lend(const std::shared_ptr<const Fd>& borrower) {
  std::uint64_t ticket = 0;
  limit_waits(*borrower, lender_patience);
  if (!leads_to_own_user(*borrower) ||
      ::recv(borrower->get(), &ticket, sizeof ticket, 0) != sizeof ticket) {
    return;
  }
  std::vector<std::shared_ptr<const Fd>> open;
  {
    const std::lock_guard guard(mutex_);
    const auto offer = offers_.find(ticket);
    if (offer == offers_.end()) return;
    for (const auto& file : offer->second.files) open.push_back(file.lock());
    offer->second.borrowers.add(borrower);
  }
  std::vector<int> numbers{signs_.front().get()};
  for (const auto& file : open) {
    if (file) numbers.push_back(file->get());
  }
  numbers.push_back(signs_.back().get());
  std::ignore = send_parcel(*borrower, char{}, numbers);
}

bool LockBorrower::borrow(const kit::Call& call) {
  const calls::Operation::Locks& locks = call.operation.locks();
  const std::int64_t times = std::int64_t{1} << std::min(locks.refusals(), 34U);
  return std::ranges::all_of(locks.proofs(), [&](const std::string& bytes) {
    LockProof proof;
    if (!proof.ParseFromString(bytes)) return false;
    if (proof.host() == 0 || proof.host() != this_host())
      return Duration(proof.confirmed_ns()) > wall_time() - distant_proof_age_max * times;
    const Key key{call.holder.process, proof.lender(), proof.ticket(), proof.revision()};
    if (loans_.contains(key)) return true;
    if (silent_.contains(proof.lender())) return false;
    Result<std::vector<Fd>> files = ask(proof, std::min(lender_patience * times, wait_max));
    if (files) loans_[key] = std::move(*files);
    if (!files && files.error().code == EAGAIN) silent_.insert(proof.lender());
    return files.has_value();
  });
}

Result<std::vector<Fd>> LockBorrower::ask(const LockProof& proof, Duration patience) {
  Fd socket = TRY(connect_to(address_of(proof.lender()), patience));
  if (!leads_to_own_user(socket)) return fail(EPERM);
  const std::uint64_t ticket = proof.ticket();
  if (::send(socket.get(), &ticket, sizeof ticket, MSG_NOSIGNAL) < 0) return fail(errno);
  char unused = 0;
  std::vector<Fd> loan = TRY(receive_parcel(socket, unused));
  if (loan.empty()) return fail(ENOLCK);
  loan.push_back(std::move(socket));
  return loan;
}

void LockBorrower::give_back(const std::function<bool(ProcessId)>& is_still_changing) {
  silent_.clear();
  std::erase_if(loans_, [&](const auto& loan) { return !is_still_changing(get<0>(loan.first)); });
}

}  // namespace perdure::servers::storage
