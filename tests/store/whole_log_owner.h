#pragma once

#include "store/store.h"

namespace perdure::store {

struct Record {
  LogIndex index;
  std::string payload;
};

/// An Owner that is given each shard's log in one piece.
class WholeLogOwner : public Owner {
 public:
  virtual void on_owned(ShardId shard, Ballot ballot, std::vector<Record> log) = 0;

  std::unique_ptr<Adoption> on_elected(ShardId shard, Ballot ballot) override {
    return std::make_unique<Gathering>(*this, shard, ballot);
  }

 protected:
  /// It is called for each record, before `on_owned`.
  virtual void on_read(std::string_view /*payload*/) {}

 private:
  class Gathering final : public Adoption {
   public:
    Gathering(WholeLogOwner& owner, ShardId shard, Ballot ballot)
        : owner_(owner), shard_(shard), ballot_(ballot) {}

    void read(LogIndex index, std::string_view payload) override {
      owner_.on_read(payload);
      log_.push_back({index, std::string(payload)});
    }
    bool digest() override { return true; }
    void on_owned() override { owner_.on_owned(shard_, ballot_, std::move(log_)); }

   private:
    WholeLogOwner& owner_;
    ShardId shard_;
    Ballot ballot_;
    std::vector<Record> log_;
  };
};

}  // namespace perdure::store
