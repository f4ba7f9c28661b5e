#include "kit/sqlite/read_ahead.h"

#include <unistd.h>

#include "io/disk.h"
#include "kit/sqlite/record.h"

namespace perdure::kit::sqlite {
namespace {

/// Linux cuts a hint down to the device's read-ahead, which is seldom less.
constexpr off_t hint_bytes = 128 << 10;

}  // namespace

void read_ahead(const Path& file) {
  const Result<Fd> opened = open_file(file, O_RDONLY);
  const off_t size = opened ? ::lseek(opened->get(), 0, SEEK_END) : 0;
  for (off_t offset = 0; offset < size && size <= read_ahead_bytes_max; offset += hint_bytes)
    ::posix_fadvise(opened->get(), offset, hint_bytes, POSIX_FADV_WILLNEED);
}

void EditsReadAhead::add(std::string_view record) {
  const Result<Record> decoded = Record::decode(record);
  if (!decoded || !decoded->is_first_part || !decoded->is_last_part) return;
  const Result<Changes> changes = Changes::decode(decoded->part);
  if (!changes) return;
  std::ignore = for_each_edit(changes->edits, [this](const Edit& edit) {
    if (edit.is_allocation || edit.is_truncation()) return Result<>();
    for (const std::uint64_t offset : {edit.offset, edit.end() - 1}) {
      if (asked_.emplace(edit.object, offset / io::block_bytes_max).second)
        files_.read_ahead(edit.object, offset);
    }
    return Result<>();
  });
}

}  // namespace perdure::kit::sqlite
