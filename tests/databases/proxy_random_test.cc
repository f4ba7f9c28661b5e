// Seeded sessions of random messages must give through a proxy what they give on a direct
// connection, with faults and without. PERDURE_PROXY_SEEDS=N tries N seeds in each test.

#include <random>

#include "tests/databases/proxy_program.h"

namespace perdure::testing {
namespace {

constexpr int steps_per_session = 14;
constexpr int usual_seeds = 40;

class Generator {
 public:
  explicit Generator(std::uint64_t seed) : random_(seed) {}

  std::size_t below(std::size_t bound) { return random_() % bound; }

  Script session() {
    Script script{{query("SET app.x = 0")}};
    for (int step = 0; step < steps_per_session; ++step) {
      Step& next = script.emplace_back("", pick({1, 1, 3}));
      for (int count = 0; count < next.count; ++count) next.bytes += request();
    }
    script.push_back({query("ROLLBACK")});
    return script;
  }

 private:
  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  std::string statement() {
    const std::size_t number = below(40);
    const char name = pick({'a', 'b'});
    const char* const common =
        pick({"INSERT INTO t VALUES ({0})", "INSERT INTO late VALUES ({0} % 4)",
              "SELECT n FROM t ORDER BY n", "BEGIN", "COMMIT",
              R"(SELECT current_setting('app.x'), current_setting('work_mem'), current_user,
                   current_setting('transaction_isolation'), current_setting('timezone'))"});
    const char* const rare = pick({"ROLLBACK",
                                   "ROLLBACK",
                                   "ROLLBACK",
                                   "COMMIT AND CHAIN",
                                   "ROLLBACK AND CHAIN",
                                   "BEGIN ISOLATION LEVEL REPEATABLE READ",
                                   "SAVEPOINT {1}",
                                   "SAVEPOINT {1}",
                                   "ROLLBACK TO {1}",
                                   "RELEASE {1}",
                                   "SELECT 1 / (n - 1) FROM generate_series(0, 1) AS n",
                                   "SET app.x = {0}",
                                   "SET work_mem = 10{0}",
                                   "SET TIME ZONE {0}",
                                   "SET ROLE clerk",
                                   "RESET ROLE",
                                   "RESET ALL",
                                   "PREPARE {1} AS INSERT INTO t VALUES (10{0})",
                                   "EXECUTE {1}",
                                   "DEALLOCATE {1}",
                                   "",
                                   "SELCT",
                                   "TABLE none",
                                   "DELETE FROM t WHERE n < {0}",
                                   "INSERT INTO t SELECT max(n) + 1000 FROM t",
                                   "LOCK t",
                                   "DECLARE {1} CURSOR FOR SELECT generate_series(1, 3)",
                                   "FETCH {1}",
                                   "SET default_transaction_isolation = serializable"});
    return fmt::format(fmt::runtime(pick({common, rare})), number, name);
  }

  /// Its answer ends with one ReadyForQuery.
  std::string request() {
    const std::size_t kind = below(100);
    if (kind < 3) return query(pick({"DEALLOCATE ALL", "DISCARD ALL"}));
    if (kind < 10) {
      const std::string row = frame(request::copy_data, fmt::format("{}\n", below(99)));
      return query("COPY t FROM STDIN") + row +
             (below(3) > 0 ? frame(request::copy_done) : frame(request::copy_fail, text("no")));
    }
    std::string bytes;
    for (int count = pick({1, 1, 2, 4}); count > 0; --count)
      bytes += kind < 50 ? statement() + ";" : extended_messages();
    return kind < 50 ? query(bytes) : bytes + sync_message;
  }

  std::string extended_messages() {
    const std::string_view name = pick({"", "", "", "s1", "s2"});
    const char* const portal = pick({"", "", "", "p1"});
    const std::size_t kind = below(100);
    std::string close = frame(request::close, 'S' + text(name));
    if (kind < 8) return close;
    if (kind < 14) return execute("p1", 1);
    if (kind < 30) return bind_to(name, {}, portal) + execute(portal);
    const int rows = pick({0, 0, 1});
    return (name.empty() ? "" : close) + parse(statement(), name) + bind_to(name, {}, portal) +
           frame(request::describe, 'P' + text(portal)) + execute(portal, rows);
  }

  std::mt19937_64 random_;
};

/// A few faults, each at a random turn.
void disturb(Proxied& proxied, Program& program, Generator& generator) {
  for (int faults = 0; faults < 4; ++faults) {
    for (std::size_t turns = 1 + generator.below(10); turns > 0; --turns) program.take_turn();
    const std::size_t kind = generator.below(3);
    if (kind == 0) {
      proxied.end_backends();
    } else if (program.prompt()) {
      program.await_update();
      kind == 1 ? program.crash() : program.lose_proxy();
    }
  }
}

std::string readable(const Script& script) {
  std::string all;
  for (const Step& step : script)
    all += std::regex_replace(step.bytes, std::regex("[^ -~]+"), "~") + "\n";
  return all;
}

void compare(int first_seed, bool has_faults) {
  const char* const wanted = std::getenv("PERDURE_PROXY_SEEDS");
  const int seeds = wanted != nullptr ? std::stoi(wanted) : usual_seeds;
  const char* const take_rows =
      "TABLE t ORDER BY n; TABLE late ORDER BY n; DELETE FROM t; DELETE FROM late";
  Proxied proxied;
  proxied.sql(R"(CREATE TABLE t (n int UNIQUE); CREATE TABLE late (n int UNIQUE INITIALLY DEFERRED);
                 CREATE ROLE clerk; GRANT ALL ON t, late TO clerk)");
  for (int seed = first_seed; seed < first_seed + seeds; ++seed) {
    Generator generator(seed);
    const Script script = generator.session();
    SCOPED_TRACE(fmt::format("seed {}:\n{}", seed, readable(script)));
    const std::string transcript = proxied.run_direct(script);
    const std::string rows = proxied.sql(take_rows);
    Program program(proxied, script);
    if (has_faults) disturb(proxied, program, generator);
    EXPECT_EQ(program.finish(), transcript);
    EXPECT_EQ(proxied.sql(take_rows), rows);
  }
  EXPECT_GE(proxied.upstream.rebuilds, has_faults ? 2 * seeds : 0);
}

TEST(ProxyRandom, SessionsAreAsDirectOnes) { compare(0, false); }

TEST(ProxyRandom, AndSoAreThoseThatMeetFaults) { compare(1'000'000, true); }

}  // namespace
}  // namespace perdure::testing
