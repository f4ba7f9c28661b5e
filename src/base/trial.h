#pragma once

#include <cstdlib>
#include <string_view>

/// Whether PERDURE_TRIAL has this letter. Only for measuring changes one by one.
#define TRIAL(letter)                                                          \
  ([] {                                                                        \
    static const bool is_on = [] {                                             \
      const char* letters = std::getenv("PERDURE_TRIAL");                      \
      return letters != nullptr && std::string_view(letters).contains(letter); \
    }();                                                                       \
    return is_on;                                                              \
  }())
