// storage ls, cat, get, put, mkdir and rm.

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "cli/clients/storage/copy.h"
#include "cli/clients/storage/pipeline.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace perdure::cli {
namespace storage {
namespace {

Result<> list(Connection& storage, const Options& options) {
  const Path top = from_root(options.path);
  const Status own = TRY(status_of(storage, top));
  Table table;
  std::string_view opening = R"({"entries":[)";
  if (!options.json) table.add({"TYPE", "BYTES", "MODIFIED (UTC)", "NAME"});
  const auto print = [&](const std::string& name, const Status& status) {
    const auto [mode, size, modified_ns] = status;
    const char* type = S_ISDIR(mode) ? "folder" : S_ISLNK(mode) ? "link" : "file";
    if (options.json) {
      fmt::print(R"({}{{"name":{},"type":"{}","size":{},"mtime_ns":{}}})",
                 std::exchange(opening, ","), json_text(name), type, size, modified_ns);
    } else {
      table.add({type, std::to_string(size),
                 fmt::format("{:%F %T}", fmt::gmtime(modified_ns / std::nano::den)), name});
    }
  };
  const auto print_all = [&](const Entries& entries) -> Result<> {
    const std::size_t skipped = top.empty() ? 0 : top.native().size() + 1;
    for (const Entry& entry : entries) print(entry.path.substr(skipped), entry);
    return {};
  };
  if (S_ISDIR(own.mode)) {
    TRY(list_entries(storage, top, options.recursive ? Depth::tree : Depth::folder, print_all));
  } else {
    print(top.filename(), own);
  }
  if (options.json) fmt::print("{}]}}\n", opening == "," ? "" : opening);
  table.flush();
  return {};
}

Result<> make_folder(Connection& storage, const Path& path, bool parents) {
  if (parents && TRY(is_folder(storage, path))) return {};
  if (parents && path.has_parent_path()) TRY(make_folder(storage, path.parent_path(), true));
  TRY(on_path(storage, PERDURE_OP_MAKE_FOLDER, ACCESSPERMS & ~own_umask(), path));
  return {};
}

Result<> remove_below(Connection& storage, const Path& top) {
  Pipeline pipeline(storage);
  std::vector<std::string> folders;
  TRY(list_entries(storage, top, Depth::tree, [&](const Entries& entries) -> Result<> {
    for (const Entry& entry : entries) {
      if (S_ISDIR(entry.mode)) {
        folders.push_back(entry.path);
      } else {
        TRY(pipeline.add_unordered(entry.path,
                                   calls::make_operation(PERDURE_OP_REMOVE, {0}, {entry.path})));
      }
    }
    return {};
  }));
  TRY(pipeline.finish());
  for (const std::string& folder : std::views::reverse(folders)) {
    TRY(pipeline.add_on_path(folder, PERDURE_OP_REMOVE, {1}));
  }
  return pipeline.finish();
}

Result<> remove_path(Connection& storage, const Options& options) {
  const Path path = from_root(options.path);
  const bool as_folder = TRY(is_folder(storage, path));
  if (as_folder && options.recursive) {
    if (path.empty()) return fail(EINVAL, "the root cannot be removed; name what is in it");
    TRY(remove_below(storage, path));
  }
  TRY(on_path(storage, PERDURE_OP_REMOVE, as_folder ? 1 : 0, path));
  return {};
}

}  // namespace
}  // namespace storage

void add_storage_commands(CLI::App& app) {
  using storage::Options;
  CLI::App& group = add_group(app, {"storage", "List, copy and remove a storage server's files",
                                    "perdure storage put depot.vrp /"});
  const auto options = std::make_shared<Options>();
  const auto add = [&](const Help& help, auto action) -> CLI::App& {
    return add_client_command(group, site::Kind::storage, help,
                              [=](Connection& storage) { return action(storage, *options); });
  };
  const auto add_path = [&](CLI::App& command) {
    return command.add_option("path", options->path,
                              "A path on the server, starting from its root");
  };

  const auto add_recursive = [&](CLI::App& command, const char* text) {
    command.add_flag("-r,-R,--recursive", options->recursive, text);
  };

  CLI::App& ls =
      add({"ls", "List a folder, or the root", "perdure storage ls /plans"}, storage::list);
  add_path(ls);
  add_recursive(ls, "List the folders below it too, one level after another");
  ls.add_flag("--json", options->json, "Print JSON");

  add_path(add({"cat", "Print a file", "perdure storage cat /plans/depot.sol"}, storage::cat))
      ->required();

  CLI::App& fetch = add(
      {"get", "Copy a file from the server", "perdure storage get /plans/depot.sol"}, storage::get);
  add_path(fetch)->required();
  fetch.add_option("local", options->local, "A file or folder. Default: the current folder");
  add_recursive(
      fetch, "Copy a folder, with its links and its files' times. `PATH/.` copies what is in it");

  CLI::App& send = add({"put", "Copy a file to the server, replacing any of that name in one step",
                        "perdure storage put depot.vrp /plans/"},
                       storage::put);
  send.add_option("local", options->local, "A file or folder, or - for standard input")->required();
  add_path(send);
  add_recursive(
      send, "Copy a folder, with its links and its files' times. `LOCAL/.` copies what is in it");

  CLI::App& mkdir =
      add({"mkdir", "Make a folder", "perdure storage mkdir -p /plans/monday"},
          [](Connection& storage, const Options& given) {
            return storage::make_folder(storage, storage::from_root(given.path), given.parents);
          });
  add_path(mkdir)->required();
  mkdir.add_flag("-p,--parents", options->parents, "Make its parents too; it may already exist");

  CLI::App& rm =
      add({"rm", "Remove a file or an empty folder", "perdure storage rm /plans/depot.sol"},
          storage::remove_path);
  add_path(rm)->required();
  add_recursive(rm, "Remove a folder with all that is in it");
}

}  // namespace perdure::cli
