#pragma once

#include "files/file.h"
#include "files/saving.h"
#include "kernel/objects/edge_source.h"
#include "kernel/objects/objects.pb.h"

namespace perdure::kernel {

/// eventfd(2).
class EventCounter final : public files::File, public EdgeSource {
 public:
  static void add_kind(files::Restorer& restorer);

  /// `flags` may hold O_NONBLOCK.
  EventCounter(SavedEventCounter state, int flags);

  Result<std::string> read(files::Memo& memo, std::size_t size, files::Offset at) override;
  Result<std::size_t> write(files::Memo& memo, std::string_view bytes, files::Offset at) override;
  int poll() override;
  [[nodiscard]] std::optional<std::uint64_t> edges(int events) const override {
    return edges_among(changes(), state_.edges(), events);
  }
  [[nodiscard]] std::uint64_t changes() const override { return state_.changes(); }
  [[nodiscard]] std::string_view kind() const override { return "eventfd"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  void set_count(std::uint64_t count);

  SavedEventCounter state_;
};

}  // namespace perdure::kernel
