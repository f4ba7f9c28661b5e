#pragma once

#include <map>

#include "control/store.h"
#include "io/loop.h"

namespace perdure::testing {

/// What the clients of a simulated control store share.
struct ControlData {
  std::map<std::string, control::Item> items;
  /// By key: who holds the lease, and until when.
  std::map<std::string, std::pair<int, Instant>> leases;
  int clients_made = 0;
  bool available = true;
  /// How long a reply takes, after its operation has had its effect.
  Duration latency = 1ms;
};

class MemoryStore final : public control::Store {
 public:
  MemoryStore(io::Loop& loop, ControlData& data) : loop_(loop), data_(data) {}

  void get(const std::string& key, control::Done<std::optional<control::Item>> done) override {
    answer(std::move(done), [&] {
      return data_.items.contains(key) ? std::optional(data_.items[key]) : std::nullopt;
    });
  }

  void list(const std::string& folder, control::Done<std::vector<control::Item>> done) override {
    answer(std::move(done), [&] {
      std::vector<control::Item> items;
      for (const auto& [key, item] : data_.items) {
        if (key.starts_with(folder)) items.push_back(item);
      }
      return items;
    });
  }

  void compare_and_put(const std::string& key, control::Revision expected, std::string value,
                       control::Done<bool> done) override {
    answer(std::move(done), [&] {
      const auto found = data_.items.find(key);
      if (expected != (found == data_.items.end() ? control::Revision{} : found->second.revision)) {
        return false;
      }
      data_.items[key] = {key, value, expected.next()};
      return true;
    });
  }

  void lease(const std::string& key, const std::string& /*holder*/, Duration term,
             control::Done<bool> done) override {
    answer(std::move(done), [&] {
      auto& [holder, end] = data_.leases[key];
      if (holder != number_ && end > loop_.now()) return false;
      holder = number_;
      end = loop_.now() + term;
      return true;
    });
  }

 private:
  template <typename T>
  void answer(control::Done<T> done, auto operation) {
    Result<T> result = fail(EIO, "the control store is down");
    if (data_.available) result = operation();
    const int number = ++asked_;
    replies_[number] = loop_.after(data_.latency, [this, number, result = std::move(result),
                                                   done = std::move(done)]() mutable {
      replies_.erase(number);
      done(std::move(result));
    });
  }

  io::Loop& loop_;
  ControlData& data_;
  /// Not its address, which a later client may or may not be given again.
  int number_ = ++data_.clients_made;
  int asked_ = 0;
  std::map<int, Hold> replies_;
};

}  // namespace perdure::testing
