#pragma once

#include <string>

namespace perdure::outside {

/// For the reason of a process's end. `names` are those of the first few files.
[[nodiscard]] inline std::string describe_leftovers(const std::string& names, bool are_kept) {
  return (are_kept ? "`perdure leftovers` has the files that it left in its private folders: "
                   : "files that it left in its private folders are gone: ") +
         names;
}

}  // namespace perdure::outside
