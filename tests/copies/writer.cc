#include "tests/copies/writer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

namespace {

constexpr off_t sector_bytes = 4096;
std::atomic<ino_t> bad_file = 0;
off_t bad_offset = 0;

bool meets_bad_sector(int fd, off_t start, size_t size, bool is_write) {
  struct stat status{};
  if (bad_file == 0 || ::fstat(fd, &status) != 0 || status.st_ino != bad_file) return false;
  const off_t overlap = std::min(start + static_cast<off_t>(size), bad_offset + sector_bytes) -
                        std::max(start, bad_offset);
  if (status.st_size <= bad_offset || (is_write && overlap == sector_bytes)) bad_file = 0;
  errno = EIO;
  return bad_file != 0 && overlap > 0;
}

}  // namespace

extern "C" ssize_t pread(int fd, void* data, size_t size, off_t offset) {
  return meets_bad_sector(fd, offset, size, false) ? -1 : pread64(fd, data, size, offset);
}

// So that the fake disk is full for objects, and not only for SQLite.
extern "C" ssize_t pwrite(int fd, const void* data, size_t size, off_t offset) {
  return meets_bad_sector(fd, offset, size, true) ? -1 : pwrite64(fd, data, size, offset);
}

namespace perdure::testing {

namespace fs = std::filesystem;

Data Data::of(Database& database) {
  Data data;
  if (!database.has_table("counters")) return data;
  database.each<std::int64_t, std::int64_t>(
      "SELECT * FROM counters", [&](auto key, auto value) { data.counters[key] = value; });
  for (std::uint64_t object = 0; object < object_count; ++object) {
    const auto bytes = database.objects().read(object, 0, object_bytes);
    EXPECT_THAT(bytes, IsOk());
    data.objects[object] = bytes.value_or("");
  }
  return data;
}

Data Data::in(const Path& folder) {
  return of(*Database::open(kit::sqlite::database_file(folder), Database::Mode::read_only).value());
}

Writer::Writer(const Path& folder, std::uint64_t seed) : random_(seed) {
  const auto keep_database = [&](Database& database) {
    db_ = &database;
    std::ignore = database.objects();
    return nullptr;
  };
  auto program = kit::sqlite::open_program(folder, "", keep_database);
  EXPECT_THAT(program, IsOk());
  backend_ = std::move(program.value().backend);
  db_->on_undo([this] { rows_.clear(); });
  backend_->begin();
  EXPECT_THAT(
      db_->declare("test", 2, "CREATE TABLE counters (key INTEGER PRIMARY KEY); -- So far.",
                   {"ALTER TABLE counters ADD value INT; CREATE INDEX i ON counters (value)"}),
      IsOk());
  data = Data::of(*db_);
  EXPECT_THAT(backend_->commit(), IsOk());
}

void Writer::run_random_batch() {
  const Data before_batch = data;
  backend_->begin();
  for (auto operations = draw(4); operations > 0; --operations) {
    const Data before = data;
    backend_->begin_operation();
    for (auto left = draw(4); left > 0; --left) draw(2) == 0 ? change_counter() : change_object();
    const bool keep = draw(5) > 0;
    backend_->end_operation(keep);
    if (!keep) data = before;
  }
  const Result<> committed = backend_->commit();
  if (committed) return;
  EXPECT_TRUE(fake_disk().full) << committed.error().message;
  backend_->roll_back();
  data = before_batch;
}

void Writer::change_counter() {
  constexpr const char* add =
      "INSERT INTO counters VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = value + ?2";
  const auto key = static_cast<std::int64_t>(draw(5));
  const auto number = static_cast<std::int64_t>(draw(100));
  if (number < 45) {
    db_->replace(rows_[key], db_->defer("REPLACE INTO counters VALUES (?, ?)", key, number));
    data.counters[key] = number;
  } else if (number < 90) {
    number < 80 ? void(db_->defer(add, key, number)) : void(db_->run(add, key, number));
    data.counters[key] += number;
  } else if (number < 95) {
    db_->run(
        "INSERT INTO counters SELECT -1, value FROM counters WHERE key = ? "
        "ON CONFLICT DO UPDATE SET value = value + excluded.value",
        key);
    if (data.counters.contains(key)) data.counters[-1] += data.counters[key];
  } else {
    EXPECT_TRUE(Data::of(*db_) == data);
  }
}

void Writer::change_object() {
  // Most of the edges fall on a block's or a span's, or next to one.
  const auto place = [&] {
    const std::uint64_t unit = std::array{1, 4096, 128 << 10}[draw(3)];
    return std::min<std::uint64_t>(draw(Data::object_bytes) / unit * unit + draw(3) / 2,
                                   Data::object_bytes);
  };
  const std::uint64_t object = draw(Data::object_count);
  const auto [start, end] = std::minmax({place(), place()});
  std::string& model = data.objects[object];
  const auto fill = [&](std::size_t from, std::size_t to, char byte) {
    return std::string_view(model.replace(from, to - from, to - from, byte))
        .substr(from, to - from);
  };
  kit::sqlite::Objects& objects = db_->objects();
  const std::uint64_t kind = draw(20);
  if (kind < 12) {
    const std::uint64_t short_end = kind < 6 ? std::min(end, start + 100) : end;
    const auto byte = static_cast<char>(draw(256));
    EXPECT_THAT(objects.write(object, start, fill(start, short_end, byte)), IsOk());
  } else if (kind < 14) {
    EXPECT_THAT(objects.clear(object, start, fill(start, end, 0).size()), IsOk());
  } else if (kind < 16) {
    fill(start, model.size(), 0);
    EXPECT_THAT(objects.truncate(object, start), IsOk());
  } else if (kind < 17) {
    fill(0, model.size(), 0);
    objects.remove(object);
  } else if (kind < 18) {
    EXPECT_THAT(objects.allocate(object, start, end - start), IsOk());
  } else {
    EXPECT_TRUE(objects.read(object, start, end - start) == model.substr(start, end - start));
  }
}

Result<> Writer::run(const std::function<Result<>(Database&)>& operation) const {
  backend_->begin();
  backend_->begin_operation();
  Result<> done = operation(*db_);
  if (done) done = backend_->check_operation();
  backend_->end_operation(done.has_value());
  TRY(backend_->commit());
  return done;
}

void Writer::send(std::vector<kit::Replication::Record>& log) const {
  std::ranges::move(std::exchange(replication().records(), {}), std::back_inserter(log));
}

ObjectDisk::ObjectDisk() {
  fake_disk() = {.sync = [this](int fd) {
    const Path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", fd));
    // A sync ahead may come after its file's removal.
    if (path.parent_path().filename() == "objects" && fs::exists(path)) {
      synced_[path] = read_file(path).value();
    }
    std::erase_if(synced_, [&](const auto& file) {
      return file.first.parent_path() == path && !fs::exists(file.first);
    });
    return 0;
  }};
}

void ObjectDisk::cut_power(const Path& folder) const {
  const Path objects = fs::canonical(folder) / "objects";
  fs::remove_all(objects);
  for (const auto& [path, bytes] : synced_) {
    if (path.parent_path() != objects) continue;
    fs::create_directory(objects);
    EXPECT_TRUE(write_all(open_file(path, O_WRONLY | O_CREAT).value().get(), bytes));
  }
}

Hold spoil_sector(const Path& file, std::int64_t offset) {
  struct stat status{};
  EXPECT_EQ(::stat(file.c_str(), &status), 0);
  bad_offset = offset;
  bad_file = status.st_ino;
  return Hold([] { bad_file = 0; });
}

void rot(const Path& file, std::uint64_t offset) {
  EXPECT_TRUE(write_at(open_file(file, O_WRONLY).value().get(), offset, "rotten"));
}

}  // namespace perdure::testing
