#include "control/etcd/etcd_store.h"

#include <openssl/evp.h>

#include <list>
#include <map>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "control/etcd/gateway.h"
#include "control/etcd/seal.h"

namespace perdure::control {
namespace {

using Json = nlohmann::json;

constexpr std::string_view key_prefix = "perdure/";

// The gateway writes bytes in base64 and 64-bit numbers as strings, and leaves out zero values.

std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  return text;
}

std::string from_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  const int size =
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), text.size());
  const int padding =
      static_cast<int>(text.ends_with("=")) + static_cast<int>(text.ends_with("=="));
  bytes.resize(size - padding);
  return bytes;
}

std::string encode_key(const std::string& key) { return to_base64(std::string(key_prefix) + key); }

std::vector<Item> items_of(const Json& range) {
  std::vector<Item> items;
  for (const Json& pair : range.value("kvs", Json::array())) {
    items.push_back({.key = from_base64(pair.at("key")).substr(key_prefix.size()),
                     .value = from_base64(pair.value("value", "")),
                     .revision = Revision{std::stoull(pair.value("mod_revision", ""))}});
  }
  return items;
}

/// A transaction that does `put` if its key is at `expected`.
Json conditional_put(const Json& put, Revision expected) {
  const Json condition = {{"key", put.at("key")},
                          {"target", "MOD"},
                          {"mod_revision", std::to_string(expected.value())}};
  return {{"compare", Json::array({condition})},
          {"success", Json::array({Json{{"request_put", put}}})}};
}

class EtcdStore final : public Store {
 public:
  EtcdStore(net::Loop& loop, net::KeyRing keys, std::vector<io::Address> members,
            FindMoves find_moves)
      : loop_(loop),
        keys_(std::move(keys)),
        members_(std::move(members)),
        find_moves_(std::move(find_moves)) {
    gateways_.emplace_back(loop_, keys_, members_);
  }

  void get(const std::string& key, Done<std::optional<Item>> done) override {
    read_range({{"key", encode_key(key)}}, members_.size(),
               [done = std::move(done)](Result<std::vector<Item>> items) mutable {
                 if (!items) return done(std::unexpected(items.error()));
                 done(items->empty() ? std::nullopt : std::optional(items->front()));
               });
  }

  void list(const std::string& folder, Done<std::vector<Item>> done) override {
    std::string end = folder;
    ++end.back();
    const auto is_deeper = [depth = folder.size()](const Item& item) {
      return item.key.find('/', depth) != std::string::npos;
    };
    read_range({{"key", encode_key(folder)}, {"range_end", encode_key(end)}}, members_.size(),
               [is_deeper, done = std::move(done)](Result<std::vector<Item>> items) mutable {
                 if (items) std::erase_if(*items, is_deeper);
                 done(std::move(items));
               });
  }

  void compare_and_put(const std::string& key, Revision expected, std::string value,
                       Done<bool> done) override {
    const Json put = {{"key", encode_key(key)}, {"value", to_base64(seal(key, value))}};
    call("/v3/kv/txn", conditional_put(put, expected), std::move(done),
         [](const Json& reply) { return reply.value("succeeded", false); });
  }

  /// Etcd gives each lease a whole new term when it restarts. So a lease's ID follows from its
  /// holder, which can then carry on with it.
  void lease(const std::string& key, const std::string& holder, Duration term,
             Done<bool> done) override {
    const std::string id = std::to_string(hash64(holder, hash64(key)) >> 1 | 1);
    Done<bool> then_claim = [=, this, done = std::move(done)](Result<bool> is_alive) mutable {
      if (!is_alive) return done(std::move(is_alive));
      if (*is_alive) return claim(key, id, std::move(done));
      grant(key, id, term, std::move(done));
    };
    call("/v3/lease/keepalive", {{"ID", id}}, std::move(then_claim),
         [](const Json& reply) { return reply.at("result").contains("TTL"); });
  }

 private:
  /// A damaged value is asked for again, of the next member.
  void read_range(const Json& range, std::size_t tries, Done<std::vector<Item>> done) {
    Done<std::vector<Item>> check =
        [this, range, tries, done = std::move(done)](Result<std::vector<Item>> items) mutable {
          if (!items) return done(std::move(items));
          for (Item& item : *items) {
            if (std::optional<std::string> value = unseal(item.key, item.value)) {
              item.value = *std::move(value);
              continue;
            }
            gateways_.back().leave_member();
            if (tries > 1) return read_range(range, tries - 1, std::move(done));
            return done(fail(EPROTO, "{} in etcd is damaged", item.key));
          }
          done(std::move(items));
        };
    call("/v3/kv/range", range, std::move(check), &items_of);
  }

  void follow_moves() {
    std::vector<io::Address> members = find_moves_ ? find_moves_() : members_;
    if (members.empty() || members == members_) return;
    members_ = std::move(members);
    gateways_.emplace_back(loop_, keys_, members_);
  }

  void grant(const std::string& key, const std::string& id, Duration term, Done<bool> done) {
    Done<bool> then_claim = [=, this, done = std::move(done)](Result<bool> is_alive) mutable {
      is_alive.value_or(false) ? claim(key, id, std::move(done)) : done(std::move(is_alive));
    };
    call("/v3/lease/grant",
         {{"ID", id}, {"TTL", std::chrono::ceil<std::chrono::seconds>(term).count()}},
         std::move(then_claim), [](const Json& reply) { return reply.contains("TTL"); });
  }

  /// Ties the key to the lease, unless it exists.
  void claim(const std::string& key, const std::string& id, Done<bool> done) {
    Json request = conditional_put({{"key", encode_key(key)}, {"lease", id}}, Revision{0});
    request["failure"][0]["request_range"]["key"] = encode_key(key);
    call("/v3/kv/txn", request, std::move(done), [id](const Json& reply) {
      return reply.value("succeeded", false) ||
             reply.value("/responses/0/response_range/kvs/0/lease"_json_pointer, "") == id;
    });
  }

  /// `read` turns the reply into a result, and may throw.
  template <typename T>
  void call(std::string path, const Json& request, Done<T> done, const auto& read) {
    gateways_.back().request(
        std::move(path), request.dump(),
        [this, read, done = std::move(done)](Result<std::string> body) mutable {
          if (!body) follow_moves();
          done(read_reply<T>(std::move(body), read));
        });
  }

  template <typename T>
  static Result<T> read_reply(Result<std::string> body, const auto& read) {
    const std::string text = TRY(std::move(body));
    try {
      return read(Json::parse(text));
    } catch (const std::exception& error) {
      return fail(EPROTO, "etcd gave an unexpected reply: {}", error.what());
    }
  }

  net::Loop& loop_;
  net::KeyRing keys_;
  std::vector<io::Address> members_;
  FindMoves find_moves_;
  /// The last is for `members_`. The others may still have requests to finish.
  std::list<Gateway> gateways_;
};

}  // namespace

std::unique_ptr<Store> open_etcd_store(net::Loop& loop, const net::KeyRing& keys,
                                       std::vector<io::Address> members, FindMoves find_moves) {
  return std::make_unique<EtcdStore>(loop, keys, std::move(members), std::move(find_moves));
}

}  // namespace perdure::control
