#include "gateway/handlers.h"

namespace perdure::gateway {
namespace {

using calls::Capability;
using calls::make_operation;
using calls::Operation;
using calls::Outcome;

// The ledger's own words would describe an entry that the token may have no right to read.
web::Response refusal_of_transfer(const Error& error) {
  if (error.code == EEXIST) return refusal({EEXIST, "that key was used for another transfer"});
  if (error.code == EDQUOT) return refusal(web::Status::conflict, "overdraft", error.message);
  if (error.code == EOVERFLOW) return refusal(web::Status::conflict, "overflow", error.message);
  return refusal(error);
}

/// A ledger lets a repeat have another memo.
void answer_repeat(const RequestPtr& request, const Capability& root, std::int64_t entry,
                   const std::string& memo) {
  request->upstream->call(
      root, make_operation(PERDURE_OP_ENTRIES, {entry - 1, 1}),
      or_refuse(request, [=](const Outcome& listed) {
        const Json entries = Json::parse(listed.strings(0), nullptr, false);
        if (entries.is_array() && !entries.empty() && entries[0]["memo"] == memo) {
          return request->answer_created({{"entry", entry}}, true);
        }
        request->respond(refusal_of_transfer({EEXIST, ""}));
      }));
}

void transfer(const RequestPtr& request, const Capability& root, const Operation& operation) {
  request->upstream->call(
      root, operation, [request, root, memo = operation.strings(2)](const Result<Outcome>& made) {
        if (!made) return request->respond(refusal_of_transfer(made.error()));
        if (made->numbers(3) != 0) return answer_repeat(request, root, made->numbers(0), memo);
        request->answer_created({{"entry", made->numbers(0)}}, false);
      });
}

}  // namespace

Result<> get_account(const RequestPtr& request) {
  const Operation operation = make_operation(PERDURE_OP_BALANCE, {}, {request->names.at(1)});
  TRY(request->connect(operation));
  const auto tell = [request](const Outcome& held) {
    request->answer({{"cents", held.numbers(0)}});
  };
  request->upstream->open_root("ledger", or_refuse(request, [=](const Capability& root) {
                                 request->upstream->call(root, operation, or_refuse(request, tell));
                               }));
  return {};
}

Result<> post_transfer(const RequestPtr& request) {
  Json json = TRY(request->json({"from", "to", "cents", "memo"}));
  json.emplace("memo", "");
  for (const char* name : {"from", "to", "memo"}) {
    if (!json[name].is_string()) return fail(EINVAL, "'{}' must be a string", name);
  }
  if (!json["cents"].is_number_unsigned() || json["cents"].get<std::int64_t>() <= 0) {
    return fail(EINVAL, "'cents' must be a whole number from 1 to {}", INT64_MAX);
  }
  const std::string key =
      fmt::format("gateway/{}/{}", request->bearer->token.client(), TRY(request->key()));
  const auto text = [&](const char* name) { return json[name].get<std::string_view>(); };
  const Operation operation =
      make_operation(PERDURE_OP_TRANSFER_ONCE, {json["cents"].get<std::int64_t>()},
                     {text("from"), text("to"), text("memo"), key});
  TRY(request->connect(operation));
  request->upstream->open_root("ledger", or_refuse(request, [=](const Capability& root) {
                                 transfer(request, root, operation);
                               }));
  return {};
}

}  // namespace perdure::gateway
