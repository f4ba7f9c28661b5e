#pragma once

#include <memory>
#include <string>
#include <utility>

#include "files/file.h"
#include "files/saving.h"
#include "kernel/objects/edge_source.h"

namespace perdure::kernel {

inline constexpr std::size_t channel_bytes_max = 64 << 10;

class Channel;

/// One end of a pipe, which has an input or an output, or of a socket pair, which has both.
class ChannelEnd final : public files::File, public EdgeSource {
 public:
  using Pair = std::pair<std::shared_ptr<ChannelEnd>, std::shared_ptr<ChannelEnd>>;

  /// The end to read, and the end to write. `flags` may hold O_NONBLOCK.
  [[nodiscard]] static Pair make_pipe(std::uint64_t inode, int flags);
  [[nodiscard]] static Pair make_socket_pair(std::uint64_t inode, int flags);
  static void add_kinds(files::Restorer& restorer);

  ChannelEnd(std::shared_ptr<Channel> input, std::shared_ptr<Channel> output, int flags);
  ~ChannelEnd() override;

  [[nodiscard]] bool is_socket() const { return input_ && output_; }
  /// What `read` would give, without taking it.
  [[nodiscard]] Result<std::string> peek(std::size_t size) const;
  /// shutdown(2), for a socket.
  void shut(bool input, bool output);

  Result<std::string> read(files::Memo& memo, std::size_t size, files::Offset at) override;
  Result<std::size_t> write(files::Memo& memo, std::string_view bytes, files::Offset at) override;
  Result<files::Status> stat(files::Memo& memo) override;
  int poll() override;
  Result<std::uint64_t> bytes_ready(files::Memo& memo) override;
  [[nodiscard]] std::uint64_t changes() const override;
  [[nodiscard]] std::string name() const override;
  [[nodiscard]] std::string_view kind() const override { return "channel-end"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  [[nodiscard]] std::uint64_t inode() const;

  std::shared_ptr<Channel> input_;
  std::shared_ptr<Channel> output_;
};

}  // namespace perdure::kernel
