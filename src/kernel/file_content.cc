#include "kernel/file_content.h"

#include <algorithm>
#include <vector>

#include "kernel/records.h"

namespace perdure::kernel {

Result<std::string> read_content(const Syscall& call, files::File& file, files::Key key,
                                 std::uint64_t offset, std::uint64_t size) {
  files::Memo& memo = call.thread().memo;
  std::vector<const std::string*> pieces;
  for (std::uint64_t done = 0; done < size; done += files::transfer_bytes_max) {
    if (done >= copied_bytes_max) return fail(ENOMEM, "it is too large to copy into memory");
    const std::size_t wanted = std::min<std::uint64_t>(size - done, files::transfer_bytes_max);
    const files::Key piece("piece", key.value(), done);
    if (memo.note(piece) == nullptr) {
      std::string bytes = TRY(file.read(memo, wanted, offset + done));
      memo.set_note(piece, std::move(bytes));
      memo.forget_calls();
    }
    if (pieces.emplace_back(memo.note(piece))->size() < wanted) break;
  }
  std::string content;
  for (const std::string* piece : pieces) content += *piece;
  return content;
}

}  // namespace perdure::kernel
