#include "servers/ledger/ledger.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "kit/external/open.h"
#include "kit/sqlite/open.h"
#include "servers/ledger/books.h"

namespace perdure::servers {
namespace {

using kit::Call;
using kit::Outcome;
using kit::success;

constexpr kit::Object root{.id = 1};
constexpr std::size_t account_bytes_max = 255;
constexpr std::size_t memo_bytes_max = 64 << 10;
constexpr std::size_t key_bytes_max = 255;
constexpr std::int64_t entries_per_call_max = 1000;
/// So many fit in a reply, whatever their names.
constexpr std::int64_t openings_per_call_max = 250;

/// A listing reads so many rows, or bytes, and then lets other callers have a turn.
constexpr std::int64_t slice_rows = 100;
constexpr std::size_t slice_bytes = 128 << 10;

/// How far one has come.
struct Listing {
  /// The last entry or account that it has read.
  std::int64_t after = 0;
  std::string last;
  /// What it has found, as JSON without the brackets, and the last account among that.
  std::string items;
  std::int64_t count = 0;
  std::string last_found;

  void add(const std::string& item) { items.append(count++ == 0 ? "" : ",").append(item); }
  [[nodiscard]] std::string array() const { return "[" + items + "]"; }
};

Listing& listing_of(const Call& call, const Listing& start) {
  std::any& progress = call.context.progress();
  return progress.has_value() ? std::any_cast<Listing&>(progress)
                              : progress.emplace<Listing>(start);
}

Outcome continue_later(const Call& call) {
  call.context.continue_later();
  return {};
}

using Json = nlohmann::ordered_json;

/// JSON holds only text, so any other value is also given in hex.
std::string text_of(Json fields) {
  const auto dump = [](const Json& json) {
    return json.dump(-1, ' ', false, Json::error_handler_t::replace);
  };
  for (const std::string name : {"from", "to", "memo", "key"}) {
    const std::string bytes = fields.value(name, "");
    const bool is_ascii = std::ranges::all_of(bytes, [](unsigned char one) { return one < 0x80; });
    if (!is_ascii && Json::parse(dump(bytes)) != bytes) fields[name + "_hex"] = to_hex(bytes);
  }
  return dump(fields);
}

std::string describe(std::int64_t id, const Books::Entry& entry) {
  const auto& [process, handle] = entry.holder;
  Json fields = {
      {"id", id},
      {"from", entry.source},
      {"to", entry.target},
      {"cents", entry.cents},
      {"memo", entry.memo},
      {"time_ns", entry.wall_time.count()},
      {"process", entry.process_name},
      {"request", fmt::format("{}/{}/{}", process.hex(), handle.value(), entry.sequence)}};
  if (!entry.key.empty()) fields["key"] = entry.key;
  return text_of(fields);
}

class Ledger final : public kit::Service {
 public:
  explicit Ledger(std::unique_ptr<Books> books) : books_(std::move(books)) {}

  Result<> start(kit::Context&) override { return books_->open(); }

  Result<kit::Object> attach(kit::Context&, std::string_view folder) override {
    if (!folder.empty()) return fail(ENOTDIR, "a ledger has no folders");
    return root;
  }

  Result<Outcome> perform(const Call& call) override {
    switch (call.code()) {
      case PERDURE_OP_OPEN_ACCOUNT:
        return open_account(call);
      case PERDURE_OP_TRANSFER:
        return transfer(call, {});
      case PERDURE_OP_TRANSFER_ONCE:
        return transfer_once(call);
      case PERDURE_OP_OPENINGS:
        return openings(call);
      case PERDURE_OP_BALANCE:
        return success({TRY(balance_of(call.string(0)))});
      case PERDURE_OP_ENTRIES:
        return entries(call);
      default:
        return kit::unsupported(call);
    }
  }

  bool must_follow_commit(const Call& call) override {
    return (call.code() == PERDURE_OP_ENTRIES || call.code() == PERDURE_OP_OPENINGS) &&
           books_->holds_entries_back();
  }

  bool is_unaffected(const Call& read) override {
    const std::optional<std::uint64_t> account = subject_of(read);
    return account && std::ranges::count(changed_, *account) == 0;
  }

  std::optional<std::uint64_t> subject_of(const Call& read) override {
    if (read.code() != PERDURE_OP_BALANCE) return std::nullopt;
    return hash64(read.string(0));
  }

  void list_changed_subjects(std::vector<std::uint64_t>& subjects) const override {
    subjects.insert(subjects.end(), changed_.begin(), changed_.end());
  }

  Result<> before_commit() override {
    books_->flush();
    return {};
  }

  Result<> after_commit() override {
    changed_.clear();
    books_->on_committed();
    return {};
  }

 private:
  Result<Outcome> open_account(const Call& call) {
    const std::string_view account = call.string(0);
    const std::int64_t cents = call.number(0);
    if (account.empty() || account.size() > account_bytes_max) {
      return fail(EINVAL, "an account's name holds 1 to {} bytes", account_bytes_max);
    }
    if (cents < 0) return fail(EINVAL, "an opening balance cannot be negative");
    if (books_->balance(account)) return fail(EEXIST, "account '{}' is already open", account);
    changed_.push_back(hash64(account));
    books_->add_account({account, cents, call.process_name, call.context.wall_time()});
    return success();
  }

  Result<std::int64_t> balance_of(std::string_view account) {
    const auto cents = books_->balance(account);
    if (!cents)
      return fail(ENOENT, "no account is named '{}'", account.substr(0, account_bytes_max));
    return *cents;
  }

  Result<Outcome> transfer(const Call& call, std::string_view key) {
    const std::int64_t cents = call.number(0);
    const std::string_view source = call.string(0);
    const std::string_view target = call.string(1);
    const std::string_view memo = call.string(2);
    if (cents <= 0) return fail(EINVAL, "a transfer moves at least one cent");
    if (memo.size() > memo_bytes_max) {
      return fail(EMSGSIZE, "a memo holds at most {} bytes", memo_bytes_max);
    }
    // Nothing changes before the last refusal, since an undo empties the books' memory.
    const std::int64_t held = TRY(balance_of(source));
    if (held < cents) return fail(EDQUOT, "account '{}' holds only {} cents", source, held);
    const std::int64_t left = held - cents;
    std::int64_t reached = source == target ? left : TRY(balance_of(target));
    if (__builtin_add_overflow(reached, cents, &reached)) {
      return fail(EOVERFLOW, "the balance of '{}' would not fit in 63 bits", target);
    }
    changed_.insert(changed_.end(), {hash64(source), hash64(target)});
    books_->set_balance(source, left);
    books_->set_balance(target, reached);
    const std::int64_t id =
        books_->append({call.holder, call.sequence, call.process_name, call.context.wall_time(),
                        source, target, cents, memo, key});
    return success({id, source == target ? reached : left, reached});
  }

  Result<Outcome> transfer_once(const Call& call) {
    const std::string_view key = call.string(3);
    if (key.empty() || key.size() > key_bytes_max) {
      return fail(EINVAL, "a transfer's key holds 1 to {} bytes", key_bytes_max);
    }
    const std::optional<Books::Keyed> first = books_->find_key(key);
    if (!first) {
      Outcome outcome = TRY(transfer(call, key));
      outcome.add_numbers(0);
      return outcome;
    }
    // A program may read the entries of an account that it pays from, and perhaps of no other.
    if (first->source != call.string(0) && !call.is_command)
      return fail(EEXIST, "the key '{}' is that of entry {}, which is from another account", key,
                  first->id);
    if (first->source != call.string(0) || first->target != call.string(1) ||
        first->cents != call.number(0)) {
      return fail(EEXIST,
                  "the key '{}' is that of entry {}, which moved {} cents from '{}' to '{}'", key,
                  first->id, first->cents, first->source, first->target);
    }
    const std::int64_t left = TRY(balance_of(first->source));
    const std::int64_t reached = TRY(balance_of(first->target));
    return success({first->id, left, reached, 1});
  }

  Result<Outcome> openings(const Call& call) {
    Listing& listing = listing_of(call, {.last = std::string(call.string(0))});
    const std::string_view process = call.string(2);
    const std::int64_t most = std::min(slice_rows, openings_per_call_max - listing.count);
    std::int64_t rows = 0;
    books_->find_openings(
        std::string(listing.last), call.string(1), most,
        [&](std::int64_t after, const Books::Opening& opening) {
          ++rows;
          listing.last = opening.account;
          if (opening.cents == 0 || (!process.empty() && opening.process_name != process)) return;
          listing.last_found = opening.account;
          listing.add(text_of({{"after_id", after},
                               {"to", opening.account},
                               {"cents", opening.cents},
                               {"time_ns", opening.wall_time.count()},
                               {"process", opening.process_name}}));
        });
    if (rows == most && listing.count < openings_per_call_max) return continue_later(call);
    return success({}, {listing.array(), listing.last_found});
  }

  /// Gives fewer than it is asked for if they would not fit in one reply, but never none while more
  /// follow.
  Result<Outcome> entries(const Call& call) {
    Listing& listing = listing_of(call, {.after = call.number(0)});
    const std::int64_t wanted =
        call.number(1) <= 0 ? entries_per_call_max : std::min(call.number(1), entries_per_call_max);
    const std::string_view account = call.string(0);
    const std::int64_t most = std::min(slice_rows, wanted - listing.count);
    std::int64_t rows = 0;
    std::size_t bytes = 0;
    bool fits = true;
    books_->find({listing.after, most, account, call.string(1)},
                 [&](std::int64_t id, const Books::Entry& entry) {
                   if (account.empty() || entry.source == account || entry.target == account) {
                     const std::string text = describe(id, entry);
                     fits = listing.items.size() + text.size() + 3 <= PERDURE_BYTES_MAX;
                     if (!fits) return false;
                     listing.add(text);
                   }
                   listing.after = id;
                   ++rows;
                   return (bytes += entry.memo.size()) < slice_bytes;
                 });
    const bool may_follow = rows == most || bytes >= slice_bytes;
    if (fits && may_follow && listing.count < wanted) return continue_later(call);
    return success({}, {listing.array()});
  }

  /// The hashes of the accounts that this batch has changed.
  std::vector<std::uint64_t> changed_;
  std::unique_ptr<Books> books_;
};

constexpr const char* kind = "ledger";
constexpr auto make_ledger = [](auto& database) {
  return std::make_unique<Ledger>(make_books(database));
};

}  // namespace

Result<kit::Program> open_ledger(const Path& folder) {
  return kit::sqlite::open_program(folder, kind, make_ledger);
}

Result<kit::Program> open_postgres_ledger(const std::string& url, kit::external::Claim& claim) {
  return kit::external::open_program<kit::postgres::Database>(url, claim, kind, postgres_format,
                                                              make_ledger);
}

}  // namespace perdure::servers
