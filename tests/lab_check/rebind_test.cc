// A queue's folder may keep a dequeued message only if a rebind has set it aside.

#include <gmock/gmock.h>

#include "kit/audit.h"
#include "kit/sqlite/open.h"
#include "kit/sqlite/sqlite_backend.h"
#include "lab/check/evidence/load.h"
#include "tests/base/scratch_folder.h"
#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using kit::sqlite::Database;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using trace::Op;

constexpr std::string_view rebinds_reason =
    "its server was rebound, and its dequeuer may have been given it already";

/// One message, with the ID 1, has been enqueued. Its row is still in the folder.
class KeptMessage : public ::testing::Test, public Stage {
 public:
  KeptMessage() : Stage(1), actor_(start(0)) {
    call(actor_, {.op = Op::open_queue, .server = queue, .handle = 4, .opens = 5}, {.opened = 2});
    const trace::Issue enqueue{.op = Op::enqueue, .server = queue, .handle = 5, .size = 20};
    body_ = call(actor_, enqueue, {.numbers = {1}, .object = 2}).payload();

    auto file =
        Database::open(kit::sqlite::database_file(folder_.path()), Database::Mode::read_write);
    tables_ = file.value().get();
    backend_ = kit::sqlite::make_backend(std::move(file).value()).value();
    backend_->begin();
    tables_->script(
        "CREATE TABLE queues (id, name); INSERT INTO queues VALUES (1, 'shared-0');"
        "CREATE TABLE messages (id, queue, body); CREATE TABLE dequeued (id);"
        "CREATE TABLE waiting (id); CREATE TABLE aside (id PRIMARY KEY, reason)");
    tables_->run("INSERT INTO messages VALUES (1, 1, ?)", kit::sqlite::Blob{body_});
    start_server("first volume");
  }

  void dequeue() {
    call(actor_, {.op = Op::dequeue, .server = queue, .handle = 5}, {{1}, body_, 0, 2});
    audit(kit::audit_kind::write);
  }

  void start_server(std::string_view volume) { audit(kit::audit_kind::start, volume); }

  void set_aside(std::string_view reason) {
    tables_->run("REPLACE INTO aside VALUES (1, ?)", reason);
    audit("set_aside", reason);
  }

  void leave_waiting() { tables_->run("INSERT INTO waiting VALUES (1)"); }

  std::set<std::string> verdict() {
    EXPECT_TRUE(backend_->commit());
    backend_.reset();
    Disk loaded{queue};
    EXPECT_TRUE(load_server_folder(folder_.path(), loaded));
    disk(queue).data = loaded.data;
    step(actor_, {.flags = trace::Step::drained});
    return broken();
  }

 private:
  void audit(std::string_view kind, std::string_view text = {}) {
    kit::AuditRow row{.position = ++rows_, .kind = std::string(kind)};
    row.results.add_numbers(1);
    kit::set_digest(*row.results.add_strings(), text);
    backend_->append(row);
  }

  Actor actor_;
  std::string body_;
  perdure::testing::ScratchFolder folder_;
  std::unique_ptr<kit::Backend> backend_;
  Database* tables_ = nullptr;
  std::uint64_t rows_ = 0;
};

TEST_F(KeptMessage, IsExcusedIfARebindSetItAsideAfterItsDequeue) {
  dequeue();
  start_server("second volume");
  set_aside(rebinds_reason);
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(KeptMessage, ButNotAfterAPlainRestart) {
  dequeue();
  start_server("first volume");
  set_aside(rebinds_reason);
  EXPECT_THAT(verdict(), ElementsAre("P5"));
}

TEST_F(KeptMessage, NorIfItWasSetAsideForAnotherReason) {
  dequeue();
  start_server("second volume");
  set_aside("its server was rebound, and its taker may have changed something");
  EXPECT_THAT(verdict(), ElementsAre("P5"));
}

TEST_F(KeptMessage, NorIfItWaitsAsWell) {
  dequeue();
  start_server("second volume");
  set_aside(rebinds_reason);
  leave_waiting();
  EXPECT_THAT(verdict(), ElementsAre("P5"));
}

TEST_F(KeptMessage, NorIfTheRebindCameBeforeItsDequeue) {
  start_server("second volume");
  dequeue();
  start_server("second volume");
  set_aside(rebinds_reason);
  EXPECT_THAT(verdict(), ElementsAre("P5"));
}

TEST_F(KeptMessage, NorIfNoCallDequeuedIt) {
  start_server("second volume");
  set_aside(rebinds_reason);
  EXPECT_THAT(verdict(), ElementsAre("P5"));
}

}  // namespace
}  // namespace perdure::lab::check
