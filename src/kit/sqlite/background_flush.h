#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "kit/sqlite/database.h"

namespace perdure::kit::sqlite {

/// A flush on a second connection, so that batches can go on meanwhile. It is safe on any thread.
class BackgroundFlush {
 public:
  /// One flush after another uses it, and so finds its cache warm.
  struct Connection {
    Database::Join join;
    std::mutex mutex;
    std::unique_ptr<Database> database;
  };

  /// `fields` are StatementFields. `note` saves in the same transaction that they have been run.
  BackgroundFlush(std::shared_ptr<Connection> connection, std::string fields,
                  std::function<void(Database&)> note)
      : connection_(std::move(connection)), fields_(std::move(fields)), note_(std::move(note)) {}

  /// Commits it, or waits for the thread that does.
  const Result<>& finish();
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  /// The same, and then a checkpoint if one is due. It returns only the checkpoint's failure.
  Result<> finish_and_checkpoint();

 private:
  Result<> commit();

  std::shared_ptr<Connection> connection_;
  std::string fields_;
  std::function<void(Database&)> note_;
  std::once_flag once_;
  Result<> result_;
  std::atomic<bool> is_finished_ = false;
};

}  // namespace perdure::kit::sqlite
