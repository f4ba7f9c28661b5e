#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "control/etcd/etcd_store.h"
#include "net/key_file.h"
#include "site/config/layout.h"
#include "site/context.h"
#include "tests/base/scratch_folder.h"

namespace perdure::control {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;

/// The control store of a one-node site, which is local, or of a two-node one, with one etcd.
class Stores : public ::testing::TestWithParam<int> {
 protected:
  Stores() {
    if (GetParam() == 1) return;
    const pid_t pid = ::fork();
    if (pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      ::execl(PERDURE_BINARY, "perdure", "etcd", "--dir", scratch.path().c_str(), nullptr);
      ::_exit(1);
    }
    etcd = Hold([pid] {
      ::kill(pid, SIGKILL);
      ::waitpid(pid, nullptr, 0);
    });
    for (int tries = 0; tries < 3000 && !get(*store, "any"); ++tries) context.run_for(20ms);
  }

  static site::Context open_site(const Path& folder) {
    const auto site = site::read_or_make_site(folder / "site.toml", {.nodes = GetParam()}).value();
    net::make_key_file(site.key_file).value();
    return site::Context::open(site).value();
  }

  Result<std::optional<Item>> get(Store& from, const std::string& key) const {
    return context.wait_for<std::optional<Item>>([&](auto done) { from.get(key, done); });
  }
  bool put(const std::string& key, Revision expected, const std::string& value) const {
    return context
        .wait_for<bool>([&](auto done) { store->compare_and_put(key, expected, value, done); })
        .value();
  }
  bool lease(Store& through, const std::string& holder, Duration term) const {
    return context.wait_for<bool>([&](auto done) { through.lease("chair", holder, term, done); })
        .value();
  }

  testing::ScratchFolder scratch;
  site::Context context = open_site(scratch.path());
  std::unique_ptr<Store> store = context.control_store();
  Hold etcd;
};

TEST_P(Stores, AWriteSucceedsOnlyAtTheExpectedRevision) {
  const std::string binary("\0\xff\0=", 4);
  EXPECT_FALSE(get(*store, "key").value());
  ASSERT_TRUE(put("key", Revision{0}, "first"));
  const Revision first = get(*store, "key").value()->revision;

  EXPECT_FALSE(put("key", Revision{0}, "usurper"));
  EXPECT_TRUE(put("key", first, binary));
  EXPECT_FALSE(put("key", first, "latecomer"));

  EXPECT_EQ(get(*context.control_store(), "key").value()->value, binary);
}

TEST_P(Stores, AListHoldsOnlyItsOwnFolderInOrder) {
  for (const char* key : {"a/2", "a/1", "a/deep/3", "a0", "b/1"}) {
    ASSERT_TRUE(put(key, Revision{0}, ""));
  }

  const auto items =
      context.wait_for<std::vector<Item>>([&](auto done) { store->list("a/", done); });

  EXPECT_THAT(items.value(), ElementsAre(Field(&Item::key, "a/1"), Field(&Item::key, "a/2")));
}

TEST_P(Stores, ALeaseHasOneHolderAtATime) {
  const auto rival = context.control_store();

  EXPECT_TRUE(lease(*store, "one", 10min));
  EXPECT_FALSE(lease(*rival, "other", 10min));
  EXPECT_TRUE(lease(*store, "one", 10min));
}

TEST_P(Stores, ALeasePassesOnOnceItsHolderIsGone) {
  ASSERT_TRUE(lease(*store, "one", 1s));
  store = context.control_store();

  for (int tries = 0; tries < 1000 && !lease(*store, "other", 10min); ++tries)
    context.run_for(50ms);

  EXPECT_TRUE(lease(*store, "other", 10min));
}

TEST_P(Stores, AHolderThatHasRestartedHasItsLeaseAtOnce) {
  ASSERT_TRUE(lease(*store, "one", 10min));
  store = context.control_store();

  EXPECT_TRUE(lease(*store, "one", 10min));
}

INSTANTIATE_TEST_SUITE_P(Control, Stores, ::testing::Values(1, 2),
                         [](const auto& nodes) { return nodes.param == 1 ? "Local" : "Etcd"; });

class Local : public Stores {};

TEST_P(Local, RefusesAValueThatItsDiskHasChanged) {
  ASSERT_TRUE(put("key", Revision{0}, "number 1"));
  const Path file = context.site.control_folder() / "key.item";
  std::string bytes = read_file(file).value();
  ASSERT_TRUE(replace_file(file, bytes.replace(bytes.find("number 1"), 8, "number 3")));

  EXPECT_FALSE(get(*store, "key"));
}

INSTANTIATE_TEST_SUITE_P(Control, Local, ::testing::Values(1));

class Etcd : public Stores {};

TEST_P(Etcd, RefusesAClientWithAnotherKeyAndAcceptsAnOverlappingOne) {
  const net::Key other(std::string(net::Key::secret_bytes, 'x'));
  const auto open = [&](const net::Keys& keys) {
    return open_etcd_store(*context.loop, keys, context.site.addresses_of(site::Kind::etcd));
  };

  // This one trusts etcd, so it is etcd that refuses.
  EXPECT_FALSE(get(*open({other, context.keys.keys().front()}), "key"));
  EXPECT_TRUE(get(*open({context.keys.keys().front(), other}), "key"));
}

INSTANTIATE_TEST_SUITE_P(Control, Etcd, ::testing::Values(2));

}  // namespace
}  // namespace perdure::control
