#include <cerrno>

#include "lab/check/replay/replay.h"

namespace perdure::lab::check {
namespace {

class LedgerModel final : public Model {
 public:
  using Model::Model;

  void apply(const Effect& effect, const Request& request) override {
    const std::string& account = request.strings.at(0);
    const std::int64_t cents = request.numbers.at(0);
    auto& balances = data_.balances;
    if (effect.call->issue->op == trace::Op::open_account) {
      if (expect_error(effect, balances.contains(account) ? EEXIST : 0)) balances[account] = cents;
      return;
    }

    const std::string& payee = request.strings.at(1);
    int error = ENOENT;
    if (balances.contains(account) && balances.contains(payee)) {
      error = balances[account] < cents ? EDQUOT : 0;
    }
    if (!expect_error(effect, error)) return;
    balances[account] -= cents;
    balances[payee] += cents;
    data_.entries.push_back(hash64(request.strings.at(2)));
    expect_result(effect, {effect.row->first, balances[account], balances[payee]});
  }

  ServerData finish() override { return std::move(data_); }

 private:
  ServerData data_;
};

}  // namespace

std::unique_ptr<Model> ledger_model(const Volume& volume, Findings& findings) {
  return std::make_unique<LedgerModel>(volume, findings);
}

}  // namespace perdure::lab::check
