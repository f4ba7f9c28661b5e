#include "kit/sqlite/seal_vfs.h"

#include <spdlog/spdlog.h>
#include <sqlite3.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <climits>
#include <cstring>
#include <optional>
#include <set>
#include <utility>

#include "base/hash.h"
#include "kit/sqlite/log_vfs.h"
#include "kit/sqlite/reset_guard.h"
#include "kit/sqlite/seal_table.h"

namespace perdure::kit::sqlite {
namespace {

using Offset = sqlite3_int64;
using Methods = sqlite3_io_methods;

// These are from SQLite's file format.
constexpr int header_bytes = 100;
constexpr int write_version_at = 18;
constexpr int read_version_at = 19;
constexpr int reserved_bytes_at = 20;
constexpr int change_count_at = 24;
constexpr int size_valid_for_at = 92;
constexpr int user_version_at = 60;
constexpr int log_header_bytes = 32;
constexpr int log_salt_at = 16;
constexpr int frame_header_bytes = 24;
constexpr int frame_salt_at = 8;
constexpr int frame_bytes = frame_header_bytes + sealed_page_bytes;
/// Both kinds of header end with SQLite's two sums.
constexpr int sums_bytes = 8;
constexpr int index_region_bytes = 32 << 10;
constexpr int index_frame_count_word = 4;
constexpr int write_lock = 0;
/// SQLite locks bytes of this page, and never reads or writes it.
constexpr std::uint32_t lock_byte_page = (1 << 30) / sealed_page_bytes + 1;
/// The header's counters and versions, which a backup rewrites.
constexpr std::array<std::pair<int, int>, 4> unsealed_ranges{{{18, 2}, {24, 4}, {40, 4}, {92, 8}}};

/// What `warm_cache` reads at a time, and how often at most.
constexpr Offset span_bytes = 512 << 10;
constexpr std::size_t spans_max = 128;

using Frame = std::array<char, frame_bytes>;

struct Page {
  std::array<char, sealed_page_bytes - seal_bytes> body;
  std::array<std::uint32_t, 2> checksum;
  std::array<std::uint32_t, 2> balance;

  [[nodiscard]] static Page of(const void* bytes) {
    Page page;
    std::memcpy(&page, bytes, sizeof page);
    return page;
  }

  /// It is never 0.
  [[nodiscard]] std::array<std::uint32_t, 2> checksum_as(std::uint32_t number) const {
    auto covered = body;
    if (number == 1) {
      for (const auto& [start, size] : unsealed_ranges) std::fill_n(&covered[start], size, 0);
    }
    const std::uint64_t hash = hash64({covered.data(), covered.size()}, number);
    return {static_cast<std::uint32_t>(hash | 1), static_cast<std::uint32_t>(hash >> 32)};
  }

  /// SQLite has summed a frame before it writes it, with `s0 += x + s1; s1 += y + s0` for each two
  /// words. The last two make up for the change to those before, so that its sums stay true.
  void seal(std::uint32_t number) {
    const auto old = std::exchange(checksum, checksum_as(number));
    const std::uint32_t x = checksum[0] - old[0];
    const std::uint32_t y = checksum[1] - old[1];
    balance[0] -= 2 * x + y;
    balance[1] -= x + y;
  }

  [[nodiscard]] bool passes_as(std::uint32_t number) const {
    return checksum == checksum_as(number);
  }

  /// Finds a lone flipped bit by trying each. A wrong one would pass once in 2^50 pages.
  bool mend(std::uint32_t number) {
    auto* bytes = reinterpret_cast<unsigned char*>(this);
    for (std::size_t bit = 0; bit < offsetof(Page, balance) * CHAR_BIT; ++bit) {
      const auto flip = [&] { bytes[bit / CHAR_BIT] ^= 1U << bit % CHAR_BIT; };
      flip();
      if (passes_as(number)) return true;
      flip();
    }
    return false;
  }

  /// Of a first page.
  [[nodiscard]] bool has_seal() const { return body[reserved_bytes_at] != 0 && checksum[0] != 0; }

  /// Of a first page.
  [[nodiscard]] SealTable::Commit commit() const {
    Page mended = *this;
    mended.mend_header();
    return {hash64({mended.body.data(), mended.body.size()}),
            boost::endian::load_big_u32(
                reinterpret_cast<const unsigned char*>(&body[user_version_at]))};
  }

  /// Of a first page: puts right a flipped bit that hides the seal, or that the seal leaves out.
  void mend_header() {
    if (body[reserved_bytes_at] == 0) {
      body[reserved_bytes_at] = seal_bytes;
      if (!passes_as(1)) body[reserved_bytes_at] = 0;
    }
    if (!has_seal()) return;
    // The two are 1 and 1, or 2 and 2.
    const auto is_version = [&](int at) { return body[at] == 1 || body[at] == 2; };
    if (!is_version(write_version_at)) body[write_version_at] = body[read_version_at];
    if (!is_version(read_version_at)) body[read_version_at] = body[write_version_at];
    // Unless these agree, SQLite takes the file's spare room for pages.
    std::copy_n(&body[change_count_at], 4, &body[size_valid_for_at]);
  }
};
static_assert(sizeof(Page) == sealed_page_bytes);

/// A main file or its write-ahead log. The lower VFS's file follows it in memory.
class alignas(8) File : public sqlite3_file {
 public:
  /// `main` is null for a main file.
  File(File* main, const char* path) : main_(main == nullptr ? this : main), table_(path) {}

  static File& of(sqlite3_file* file) { return *static_cast<File*>(file); }
  sqlite3_file* inner() { return reinterpret_cast<sqlite3_file*>(this + 1); }
  [[nodiscard]] bool is_sealed() const { return main_->is_sealed_; }

  void leave_commits_unsynced(bool leaves) { leaves_unsynced_ = leaves; }
  void seal_all_writes(bool seals) { seals_all_writes_ = seals; }

  // A failure comes again when that page is wanted.
  void cache(Offset offset, Offset size) {
    std::string unused(size, '\0');
    inner()->pMethods->xRead(inner(), unused.data(), static_cast<int>(size), offset);
  }
  void cache_spans() { spans_.emplace(); }

  [[nodiscard]] bool lacks_table() const {
    return is_sealed() && table_.reached() != table_.sought();
  }

  int lock(int first, int count, int flags) {
    if (first == write_lock) transaction_ = {};
    is_table_synced_ = false;
    log_salt_.reset();
    return resets_.lock(inner(), first, count, flags);
  }

  // `log_vfs` holds a commit's last frame back until now.
  int sync(int flags) {
    const Transaction ending = is_log() ? std::exchange(main_->transaction_, {}) : Transaction();
    if (ending.changes.empty()) return inner()->pMethods->xSync(inner(), flags);
    SealTable& table = main_->table_;
    table.prepare(ending.commit, ending.changes);
    const int code =
        inner()->pMethods->xSync(inner(), main_->leaves_unsynced_ ? only_write : flags);
    code == SQLITE_OK&& ending.commit ? table.seek(*ending.commit) : table.retract();
    return code;
  }

  bool recover_table(File& log, std::uint32_t pages, bool may_go_back) {
    const auto reached = table_.reached();
    if (!is_sealed() || reached == table_.sought()) {
      if (is_sealed()) table_.retract();
      return true;
    }
    bool meets_table = false;
    std::vector<SealTable::Change> changes;
    const auto note = [&](File& file, Offset offset, std::uint32_t number) {
      Page page;
      const bool is_sound =
          file.get(&page, sizeof page, offset) == SQLITE_OK && page.passes_as(number);
      changes.push_back({number, is_sound ? page.checksum[0] : 0});
      meets_table |= is_sound && number == 1 && page.commit() == reached;
    };
    const auto note_log = [&] {
      const auto frames = count_frames();
      for (Offset frame = 0; frame < frames; ++frame) {
        const Offset at = log_header_bytes + frame * (frame_header_bytes + sealed_page_bytes) +
                          frame_header_bytes;
        const auto number = log.number_in_frame(at);
        if (!number) return false;
        if (*number <= pages) note(log, at, *number);
      }
      return frames.has_value();
    };
    note(*this, 0, 1);
    if (!note_log()) return true;
    if (!meets_table) {
      const bool went_back =
          reached && static_cast<std::int32_t>(reached->count - table_.sought().count) > 0;
      if (went_back && !may_go_back) return false;
      changes.clear();
      for (std::uint32_t page = 0; page < pages; ++page)
        note(*this, Offset{page} * sealed_page_bytes, page + 1);
      if (!note_log()) return true;
    }
    table_.rebuild(changes);
    return true;
  }

  int read(void* bytes, int size, Offset offset) {
    if (is_log() && size == sealed_page_bytes) return read_frame(bytes, offset);
    const int code = get(bytes, size, offset);
    if (is_log() || (code != SQLITE_OK && code != SQLITE_IOERR_SHORT_READ)) return code;
    if (offset + size <= header_bytes) {
      mend_header_fields(bytes, size, offset);
      return code;
    }
    const Offset start = offset - offset % sealed_page_bytes;
    int checked = SQLITE_OK;
    if (offset == start && size >= sealed_page_bytes) {
      checked = check(bytes, number_at(start));
    } else if (std::array<char, sealed_page_bytes> page{}; is_sealed()) {
      checked = get(page.data(), page.size(), start);
      if (checked == SQLITE_OK) checked = check(page.data(), number_at(start));
      std::memcpy(bytes, &page[offset - start],
                  std::min<Offset>(size, start + sealed_page_bytes - offset));
    }
    return checked == SQLITE_OK ? code : checked;
  }

  int write(const void* bytes, int size, Offset offset) {
    if (is_log() && offset == 0) main_->log_salt_.reset();
    // A frame's page follows its header, unless it replaces a page of the same transaction.
    auto number = std::exchange(announced_, std::nullopt);
    if (is_log() && size == frame_header_bytes) announced_ = number_in(bytes);
    if (size != sealed_page_bytes) return put(bytes, size, offset);
    if (!is_log()) {
      number = number_at(offset);
      if (!std::exchange(is_table_synced_, true)) table_.sync();
    } else if (!number || offset != end_of_write_) {
      number = number_in_frame(offset);
    }
    if (!number) return SQLITE_IOERR_WRITE;
    Page page = Page::of(bytes);
    if (*number == 1 && page.has_seal()) main_->is_sealed_ = true;
    const bool seals = is_sealed() || main_->seals_all_writes_;
    if (seals) page.seal(*number);
    if (seals && is_log()) {
      main_->transaction_.changes.push_back({*number, page.checksum[0]});
      if (*number == 1) main_->transaction_.commit = page.commit();
    }
    return put(&page, size, offset);
  }

 private:
  struct Transaction {
    std::optional<SealTable::Commit> commit;
    std::vector<SealTable::Change> changes;
  };

  [[nodiscard]] bool is_log() const { return main_ != this; }

  /// Those of the log that are committed, by its index.
  std::optional<std::uint32_t> count_frames() {
    volatile void* index = nullptr;
    inner()->pMethods->xShmMap(inner(), 0, index_region_bytes, 0, &index);
    if (index == nullptr) return std::nullopt;
    return std::uint32_t{static_cast<volatile std::uint32_t*>(index)[index_frame_count_word]};
  }

  /// The log is reused, so a write that the disk has dropped leaves a sound frame of another time.
  bool is_of_earlier_log(const char* frame_header) {
    std::uint64_t of_frame = 0;
    std::memcpy(&of_frame, frame_header + frame_salt_at, sizeof of_frame);
    if (main_->log_salt_ == of_frame) return false;
    std::uint64_t of_log = 0;
    if (get(&of_log, sizeof of_log, log_salt_at) != SQLITE_OK) return false;
    main_->log_salt_ = of_log;
    return std::popcount(of_log ^ of_frame) > 1;
  }

  /// Gives its page, and reads its header in the same system call.
  int read_frame(void* page, Offset page_offset) {
    Frame frame;
    const int code = get(frame.data(), frame.size(), page_offset - frame_header_bytes);
    if (code != SQLITE_OK && code != SQLITE_IOERR_SHORT_READ) return code;
    std::memcpy(page, &frame[frame_header_bytes], sealed_page_bytes);
    if (code != SQLITE_OK) return code;
    if (is_of_earlier_log(frame.data())) return SQLITE_IOERR_DATA;
    const std::uint32_t number = number_in(frame.data());
    const int checked = check(page, number);
    if (checked != SQLITE_IOERR_DATA || !has_torn_seal(frame, page_offset)) return checked;
    Page resealed = Page::of(page);
    resealed.seal(number);
    std::memcpy(page, &resealed, sizeof resealed);
    return check(page, number);
  }

  /// All seals add the same to SQLite's sums. So if a power cut has lost a frame's last sector, and
  /// only the seal in that was new, SQLite takes the frame for whole, and its page is right.
  /// Another program's change passes those sums too, but keeps the seal that the page had. If it
  /// adds a page, which has none, it changes the first page as well.
  bool has_torn_seal(const Frame& frame, Offset page_offset) {
    if (!passes_sums(frame, page_offset)) return false;
    const std::uint32_t number = number_in(frame.data());
    const Page page = Page::of(&frame[frame_header_bytes]);
    if (page.checksum == decltype(page.checksum){}) return true;
    Offset earlier = page_offset - frame_bytes;
    for (; earlier > 0; earlier -= frame_bytes) {
      const auto found = number_in_frame(earlier);
      if (!found) return false;
      if (found == number) break;
    }
    Page before{};
    const int code = earlier > 0
                         ? get(&before, sizeof before, earlier)
                         : main_->get(&before, sizeof before, (number - 1) * Offset{sizeof before});
    return (code == SQLITE_OK || code == SQLITE_IOERR_SHORT_READ) &&
           before.checksum != page.checksum;
  }

  /// They carry on from those in the header before.
  bool passes_sums(const Frame& frame, Offset page_offset) {
    const Offset before_end = std::max<Offset>(page_offset - frame_bytes, log_header_bytes);
    std::array<char, sums_bytes> before{};
    if (get(before.data(), sums_bytes, before_end - sums_bytes) != SQLITE_OK) return false;
    const auto sums_at = [](const char* at) { return std::pair(number_in(at), number_in(at + 4)); };
    auto [first, second] = sums_at(before.data());
    for (int at = 0; at < frame_bytes; at += 8) {
      if (at >= frame_salt_at && at < frame_header_bytes) continue;
      std::array<std::uint32_t, 2> words{};
      std::memcpy(words.data(), &frame[at], sizeof words);
      first += words[0] + second;
      second += words[1] + first;
    }
    return std::pair(first, second) == sums_at(&frame[frame_header_bytes - sums_bytes]);
  }

  static std::uint32_t number_at(Offset offset) { return offset / sealed_page_bytes + 1; }
  static std::uint32_t number_in(const void* frame_header) {
    return boost::endian::load_big_u32(static_cast<const unsigned char*>(frame_header));
  }
  std::optional<std::uint32_t> number_in_frame(Offset page_offset) {
    std::array<char, 4> number{};
    if (get(number.data(), number.size(), page_offset - frame_header_bytes) != SQLITE_OK) return {};
    return number_in(number.data());
  }

  /// The header is read with no lock, and the log may replace its page. So damage is no error yet.
  void mend_header_fields(void* bytes, int size, Offset offset) {
    Page page;
    if (get(&page, sizeof page, 0) != SQLITE_OK) return;
    page.mend_header();
    if (page.has_seal() && (page.passes_as(1) || page.mend(1))) {
      std::memcpy(bytes, &page.body[offset], size);
    }
  }

  int check(void* bytes, std::uint32_t number) {
    Page page = Page::of(bytes);
    // SQLite reads it before any other, whenever the database may have changed.
    if (number == 1) {
      page.mend_header();
      std::memcpy(bytes, &page, header_bytes);
      main_->is_sealed_ = page.has_seal();
    }
    if (!is_sealed() || number == lock_byte_page) return SQLITE_OK;
    if (!page.passes_as(number)) {
      if (!page.mend(number)) return SQLITE_IOERR_DATA;
      std::memcpy(bytes, &page, sizeof page);
      warn_of_flip(number);
    }
    if (number == 1) main_->table_.seek(page.commit());
    // A checkpoint reads frames of other commits than the one that its connection sees.
    return is_log() || table_.allows({number, page.checksum[0]}) ? SQLITE_OK : SQLITE_IOERR_DATA;
  }

  void warn_of_flip(std::uint32_t number) {
    if (std::exchange(has_warned_, true)) return;
    spdlog::warn(
        "page {} of the database has a flipped bit, which is put right as it is read. Check the "
        "disk",
        number);
  }

  int get(void* bytes, int size, Offset offset) {
    if (spans_ && spans_->insert(offset / span_bytes).second) {
      cache(offset - offset % span_bytes, span_bytes);
      if (spans_->size() == spans_max) spans_.reset();
    }
    return inner()->pMethods->xRead(inner(), bytes, size, offset);
  }
  int put(const void* bytes, int size, Offset offset) {
    end_of_write_ = offset + size;
    return inner()->pMethods->xWrite(inner(), bytes, size, offset);
  }

  File* main_;
  /// An empty database is.
  bool is_sealed_ = true;
  bool has_warned_ = false;
  /// The page number in the last write, if that was a frame's header.
  std::optional<std::uint32_t> announced_;
  Offset end_of_write_ = 0;
  ResetGuard resets_;
  /// The rest are a main file's.
  SealTable table_;
  Transaction transaction_;
  bool is_table_synced_ = false;
  bool leaves_unsynced_ = false;
  bool seals_all_writes_ = false;
  /// Those that it has cached, while it does so.
  std::optional<std::set<Offset>> spans_;
  /// As last read. No other connection can start the log over until this one changes its locks.
  std::optional<std::uint64_t> log_salt_;
};

template <auto method, typename... Args>
auto pass(sqlite3_file* file, Args... args) {
  sqlite3_file* inner = File::of(file).inner();
  return (inner->pMethods->*method)(inner, args...);
}

// Version 3 would let SQLite map pages into memory, unchecked.
constexpr Methods methods{
    .iVersion = 2,
    .xClose =
        [](sqlite3_file* file) {
          const int code = pass<&Methods::xClose>(file);
          std::destroy_at(&File::of(file));
          return code;
        },
    .xRead = [](sqlite3_file* file, void* bytes, int size,
                Offset offset) { return File::of(file).read(bytes, size, offset); },
    .xWrite = [](sqlite3_file* file, const void* bytes, int size,
                 Offset offset) { return File::of(file).write(bytes, size, offset); },
    .xTruncate = pass<&Methods::xTruncate>,
    .xSync = [](sqlite3_file* file, int flags) { return File::of(file).sync(flags); },
    .xFileSize = pass<&Methods::xFileSize>,
    .xLock = pass<&Methods::xLock>,
    .xUnlock = pass<&Methods::xUnlock>,
    .xCheckReservedLock = pass<&Methods::xCheckReservedLock>,
    .xFileControl = pass<&Methods::xFileControl>,
    .xSectorSize = pass<&Methods::xSectorSize>,
    .xDeviceCharacteristics = pass<&Methods::xDeviceCharacteristics>,
    .xShmMap = pass<&Methods::xShmMap>,
    .xShmLock = [](sqlite3_file* file, int first, int count,
                   int flags) { return File::of(file).lock(first, count, flags); },
    .xShmBarrier = pass<&Methods::xShmBarrier>,
    .xShmUnmap = pass<&Methods::xShmUnmap>,
};

sqlite3_vfs* lower_vfs = nullptr;

int open(sqlite3_vfs* /*vfs*/, const char* path, sqlite3_file* file, int flags, int* flags_used) {
  const bool is_log = (flags & SQLITE_OPEN_WAL) != 0;
  if (!is_log && (flags & SQLITE_OPEN_MAIN_DB) == 0) {
    return lower_vfs->xOpen(lower_vfs, path, file, flags, flags_used);
  }
  auto* opened =
      new (file) File(is_log ? &File::of(sqlite3_database_file_object(path)) : nullptr, path);
  const int code = lower_vfs->xOpen(lower_vfs, path, opened->inner(), flags, flags_used);
  if (code != SQLITE_OK) std::destroy_at(opened);
  file->pMethods = code == SQLITE_OK ? &methods : nullptr;
  return code;
}

}  // namespace

const char* seal_vfs() {
  static sqlite3_vfs vfs;
  [[maybe_unused]] static const int registered = [] {
    lower_vfs = sqlite3_vfs_find(log_vfs());
    vfs = *lower_vfs;
    vfs.zName = "perdure-seal";
    vfs.szOsFile += sizeof(File);
    vfs.xOpen = open;
    return sqlite3_vfs_register(&vfs, 0);
  }();
  return vfs.zName;
}

bool is_sealed(sqlite3_file* main) { return File::of(main).is_sealed(); }

void leave_commits_unsynced(sqlite3_file* main, bool leaves) {
  File::of(main).leave_commits_unsynced(leaves);
}

void seal_all_writes(sqlite3_file* main, bool seals) { File::of(main).seal_all_writes(seals); }

void warm_cache(sqlite3_file* main, std::int64_t bytes_max) {
  File& file = File::of(main);
  Offset size = 0;
  if (file.inner()->pMethods->xFileSize(file.inner(), &size) != SQLITE_OK || size == 0) return;
  size <= bytes_max ? file.cache(0, size) : file.cache_spans();
}

bool lacks_seal_table(sqlite3_file* main) { return File::of(main).lacks_table(); }

bool recover_seal_table(sqlite3_file* main, sqlite3_file* log, std::uint32_t pages,
                        bool may_go_back) {
  return File::of(main).recover_table(File::of(log), pages, may_go_back);
}

}  // namespace perdure::kit::sqlite
