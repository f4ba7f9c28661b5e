#include <cerrno>
#include <deque>

#include "lab/check/replay/file.h"

namespace perdure::lab::check {
namespace {

using trace::Op;

class StorageModel final : public Model {
 public:
  StorageModel(const Volume& volume, const ReadsByOpen& reads, Findings& findings)
      : Model(volume, findings), reads_(reads) {}

  void apply(const Effect& effect, const Request& request) override {
    const Op op = effect.call->issue->op;
    if (op == Op::append || op == Op::overwrite) return write(effect);
    const std::string& name = request.strings.at(0);
    if (op == Op::create || op == Op::open_file) return open(effect, name);

    auto entry = names_.find(name);
    if (!expect_error(effect, entry == names_.end() ? ENOENT : 0) || entry == names_.end()) return;
    File* file = entry->second;
    names_.erase(entry);
    if (op == Op::rotate) names_[request.strings.at(1)] = file;
  }

  ServerData finish() override {
    std::unordered_map<const File*, FileImage> images;
    for (File& file : files_) images[&file] = replay_file(file, findings_);
    ServerData data;
    for (const auto& [name, file] : names_) data.files[name] = images[file];
    return data;
  }

 private:
  void open(const Effect& effect, const std::string& name) {
    const Call& call = *effect.call;
    const bool clashes = call.issue->op == Op::create && names_.contains(name);
    if (!expect_error(effect, clashes ? EEXIST : 0)) return;
    File*& file = names_[name];
    if (file == nullptr) file = &files_.emplace_back();
    expect_object(effect, file->object);
    handles_[key(call, call.issue->opens)] = file;
    if (const auto found = reads_.find(&effect); found != reads_.end()) {
      file->reads.insert(file->reads.end(), found->second.begin(), found->second.end());
    }
  }

  void write(const Effect& effect) {
    const trace::Issue& issue = *effect.call->issue;
    const auto found = handles_.find(key(*effect.call, issue.handle));
    if (!expect_error(effect, found == handles_.end() ? ESTALE : 0) || found == handles_.end()) {
      return;
    }
    File& file = *found->second;
    const std::int64_t offset = issue.op == Op::append ? file.size : issue.number;
    file.size = std::max(file.size, offset + issue.size);
    file.changes.push_back({&effect, offset});
    expect_result(effect, {issue.op == Op::append ? offset : file.size});
  }

  const ReadsByOpen& reads_;
  std::deque<File> files_;
  std::unordered_map<std::string, File*> names_;
  /// Handles are followed by the planner's own numbers, so the server's object IDs are not trusted.
  std::unordered_map<std::uint64_t, File*> handles_;
};

}  // namespace

std::unique_ptr<Model> storage_model(const Volume& volume, const ReadsByOpen& reads,
                                     Findings& findings) {
  return std::make_unique<StorageModel>(volume, reads, findings);
}

}  // namespace perdure::lab::check
