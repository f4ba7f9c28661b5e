#pragma once

#include "tests/databases/proxy_program.h"

namespace perdure::testing {

using ::testing::ContainsRegex;
using ::testing::EndsWith;
using ::testing::Not;

class Proxy : public ::testing::Test, public Proxied {
 protected:
  Proxy() { sql("CREATE TABLE t (n serial)"); }

  std::string run(const Script& script) { return Program(*this, script).finish(); }
  /// Its proxy is lost after that many steps, and another client then runs `meanwhile`.
  std::string run_with_break(std::size_t steps, const Script& script,
                             const std::string& meanwhile = "") {
    Program program(*this, script);
    program.run_steps(steps);
    if (!meanwhile.empty()) {
      program.stop(Mailbox::Stop::for_now);
      EXPECT_THAT(sql(meanwhile), Not(HasSubstr("ERROR")));
    }
    program.lose_proxy();
    return program.finish();
  }
  /// `far` stands for `t`.
  void add_foreign_table() {
    sql(fmt::format(R"(
      CREATE EXTENSION postgres_fdw;
      DO $$ BEGIN EXECUTE format(
          'CREATE SERVER self FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host %L, port %L, dbname %L)',
          '127.0.0.1', current_setting('port'), 'postgres'); END $$;
      CREATE USER MAPPING FOR perdure SERVER self OPTIONS (user 'perdure', password '{}');
      CREATE FOREIGN TABLE far (n int) SERVER self OPTIONS (table_name 't'))",
                    login.password()));
  }
  /// From now on, as a new role with no rights but to make its record of commits.
  void log_in_as_clerk() {
    sql(fmt::format(
        "CREATE ROLE clerk LOGIN PASSWORD '{}'; GRANT CREATE ON DATABASE postgres TO clerk",
        login.password()));
    login.set_parameters(text("user") + text("clerk") + text("database") + text("postgres") + '\0');
  }
  std::int64_t count(const std::string& what) {
    return database.sql("SELECT count(*) FROM " + what).at(0).number(0);
  }
  void await_one(const std::string& what) {
    while (count(what) == 0) std::this_thread::yield();
  }
  /// With a fault at any turn, it adds one row to `effects`, or none and fails.
  void expect_once(const Script& script, const std::string& effects) {
    for (const auto strike : {&Program::crash, &Program::lose_proxy}) {
      for (int turns = 0, has_ended = 0; has_ended == 0; ++turns) {
        const std::int64_t before = count(effects);
        Program program(*this, script);
        for (int turn = 0; turn < turns; ++turn) program.take_turn();
        if (program.prompt()) {
          program.await_update();
          (program.*strike)();
        } else {
          has_ended = 1;
        }
        const std::string transcript = program.finish();
        const std::int64_t times = count(effects) - before;
        EXPECT_THAT(transcript, EndsWith("Z I\n"));
        EXPECT_TRUE(times == 1 || (times == 0 && has_ended == 0 && transcript.contains("40001")))
            << times << " times after turn " << turns << ":\n"
            << transcript;
      }
    }
  }

  const std::string copy = "COPY (SELECT 1) TO PROGRAM 'cat >> lines'";
  const std::string lines = R"(string_to_table(pg_read_file('lines'), E'\n'))";
};

}  // namespace perdure::testing
