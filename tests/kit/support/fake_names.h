#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

#include "calls/make_client.h"
#include "kit/server.h"

namespace perdure::testing {

/// A name service that shares one table, at once, with everyone in this process. It believes every
/// server, so that a test sees what the kit and the client find out for themselves.
class FakeNames {
 public:
  calls::Subscribe subscribe() {
    return [this](names::Subscriber::OnChange on_change) {
      return std::make_unique<Table>(*this, std::move(on_change));
    };
  }

  kit::Register registrar() {
    return [this](const names::Registration& server, names::Registrar::Events events) {
      last_registration = std::move(events);
      if (!frozen) enter(server);
      if (!frozen && testaments_.contains(server.name) && last_registration.on_testament)
        last_registration.on_testament(testaments_[server.name]);
      if (!frozen && last_registration.on_accepted) last_registration.on_accepted();
      return std::make_unique<Registrar>(*this, server);
    };
  }

  [[nodiscard]] const names::Entry& entry(const std::string& name) { return entries_[name]; }

  void publish(const names::Entry& entry) {
    entries_[entry.name()] = entry;
    for (const Table* table : tables_) table->on_change({entry.name()});
  }

  /// As an operator does. An empty volume retires the name.
  void rebind(const std::string& name, const std::string& volume) {
    names::Entry next;
    next.set_name(name);
    next.set_volume(volume);
    *next.mutable_former_volumes() = entry(name).former_volumes();
    next.add_former_volumes(entry(name).volume());
    publish(next);
  }

  /// While set, registrations are lost.
  bool frozen = false;
  names::Registrar::Events last_registration;

 private:
  struct Table final : names::Subscriber {
    Table(FakeNames& owner, OnChange on_change) : owner(owner), on_change(std::move(on_change)) {
      owner.tables_.push_back(this);
    }
    ~Table() override { owner.tables_.remove(this); }

    const names::Entry* find(const std::string& name) const override {
      const auto found = owner.entries_.find(name);
      return found == owner.entries_.end() ? nullptr : &found->second;
    }
    bool complete() const override { return true; }

    FakeNames& owner;
    OnChange on_change;
  };

  struct Registrar final : names::Registrar {
    Registrar(FakeNames& owner, names::Registration server)
        : owner(owner), server(std::move(server)) {}

    void leave(names::Testament testament) override {
      testament.set_incarnation(server.incarnation);
      testament.set_nonce(server.nonce);
      owner.testaments_[server.name] = std::move(testament);
    }

    FakeNames& owner;
    names::Registration server;
  };

  void enter(const names::Registration& server) {
    names::Entry next = entry(server.name);
    next.set_name(server.name);
    next.set_volume(server.volume.bytes());
    next.mutable_position()->set_incarnation(server.incarnation);
    next.mutable_position()->set_nonce(server.nonce);
    next.set_address(server.address.text());
    next.set_running(true);
    publish(next);
  }

  std::map<std::string, names::Entry> entries_;
  std::map<std::string, names::Testament> testaments_;
  std::list<const Table*> tables_;
};

}  // namespace perdure::testing
