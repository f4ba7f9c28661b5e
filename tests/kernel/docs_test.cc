// docs/compatibility.md ends with tables that are made here, from the kernel's own.

#include <gtest/gtest.h>

#include <cstdlib>
#include <cstring>
#include <set>

#include "base/file.h"
#include "kernel/syscalls/families.h"

namespace perdure::kernel {
namespace {

constexpr std::string_view marker = "<!-- The rest is made by tests/kernel/docs_test.cc. -->\n";
/// The emulation claims to be Linux 6.1, whose calls end here.
constexpr std::uint64_t last_linux_call = 450;

using Names = std::set<std::string>;

std::string list(const Names& names) {
  std::string text;
  for (const std::string& name : names)
    text += fmt::format("{}`{}`", text.empty() ? "" : " ", name);
  return text;
}

std::string emulated_calls() {
  std::string text = "| Family | Emulated |\n|---|---|\n";
  for (const Family& family : families()) {
    Table table;
    family.add(table);
    Names names;
    for (const auto& [number, entry] : table.entries()) {
      if (!entry.constant) names.emplace(entry.name);
    }
    text += fmt::format("| {} | {} |\n", family.title, list(names));
  }
  return text;
}

std::string other_calls() {
  std::map<std::string, Names> by_reply;
  for (const auto& [number, entry] : system_calls().entries()) {
    if (!entry.constant) continue;
    const int reply = static_cast<int>(*entry.constant);
    const std::string shown = reply < 0 ? strerrorname_np(-reply) : std::to_string(reply);
    by_reply[fmt::format("`{}`", shown)].emplace(entry.name);
  }
  for (std::uint64_t number = 0; number <= last_linux_call; ++number) {
    const std::string name = system_call_name(number);
    // Linux has left 335 to 423 free, and has begun to use them since.
    if (system_calls().find(number) == nullptr && (number < 335 || number > 423)) {
      by_reply["`ENOSYS`, and is reported by name"].insert(name);
    }
  }
  std::string text = "| Always gives | Calls |\n|---|---|\n";
  for (const auto& [reply, names] : by_reply)
    text += fmt::format("| {} | {} |\n", reply, list(names));
  return text;
}

TEST(Docs, TheTablesOfSystemCallsAreCurrent) {
  const Path path = Path(DOCS) / "compatibility.md";
  const std::string page = read_file(path).value();
  const std::size_t start = page.find(marker);
  ASSERT_NE(start, std::string::npos);
  const std::string current =
      fmt::format("{}{}\n{}\n{}", page.substr(0, start), marker, emulated_calls(), other_calls());
  if (std::getenv("PERDURE_UPDATE_DOCS") != nullptr) {
    replace_file(path, current, 0644).value();
    return;
  }
  EXPECT_TRUE(page == current)
      << "To bring " << path << " up to date, run:\n"
      << "PERDURE_UPDATE_DOCS=1 build/tests/kernel_test --gtest_filter='Docs.*'";
}

}  // namespace
}  // namespace perdure::kernel
