#include "site/diagnosis/stack.h"

#include <backtrace.h>
#include <dlfcn.h>
#include <link.h>

#include <boost/core/demangle.hpp>
#include <span>

#include "site/diagnosis/raw_log.h"

namespace perdure::site {
namespace {

void ignore_error(void* /*context*/, const char* /*message*/, int /*code*/) {}

/// The file that runs, even if an upgrade has taken its name.
backtrace_state* symbols() {
  static backtrace_state* const state =
      ::backtrace_create_state("/proc/self/exe", 1, ignore_error, nullptr);
  return state;
}

std::string_view last_name(std::string_view path) { return path.substr(path.rfind('/') + 1); }

struct Place {
  /// Empty for the program itself.
  std::string_view library;
  std::uintptr_t offset = 0;
};

Place place_of(std::uintptr_t address) {
  dl_find_object found{};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (::_dl_find_object(reinterpret_cast<void*>(address), &found) != 0) return {"?", address};
  return {last_name(found.dlfo_link_map->l_name), address - found.dlfo_link_map->l_addr};
}

/// It is also called for each function that was inlined there.
int log_call(void* is_logged, std::uintptr_t /*address*/, const char* file, int line,
             const char* function) {
  if (file == nullptr || function == nullptr) return 0;
  *static_cast<bool*>(is_logged) = true;
  // The standard library's wrappers around each callback would hide all else.
  if (std::string_view(file).contains("/include/c++/")) return 0;
  log_line("    {}:{} {:.160}", last_name(file), line, boost::core::demangle(function));
  return 0;
}

void note_symbol(void* found, std::uintptr_t /*address*/, const char* name,
                 std::uintptr_t /*start*/, std::uintptr_t /*size*/) {
  if (name != nullptr) *static_cast<const char**>(found) = name;
}

}  // namespace

[[gnu::noinline]] Stack Stack::interrupted() {
  Stack stack;
  const auto add = [](void* context, std::uintptr_t address) {
    Stack& found = *static_cast<Stack*>(context);
    if (address == UINTPTR_MAX) return 1;
    found.addresses_.at(found.size_++) = address;
    return found.size_ == found.addresses_.size() ? 1 : 0;
  };
  // This function, the handler, and the C library's way back from it.
  constexpr int own_calls = 3;
  ::backtrace_simple(symbols(), own_calls, add, ignore_error, &stack);
  return stack;
}

void Stack::log_addresses() const {
  std::array<char, 900> line{};
  char* end = line.data();
  for (const std::uintptr_t address : std::span(addresses_).first(size_)) {
    const auto [library, offset] = place_of(address);
    end = fmt::format_to_n(end, line.end() - end, " {}{}{:#x}", library, library.empty() ? "" : "+",
                           offset)
              .out;
  }
  log_line("    at{}", std::string_view(line.data(), end));
}

void Stack::log_calls() const {
  for (const std::uintptr_t address : std::span(addresses_).first(size_)) {
    bool is_logged = false;
    ::backtrace_pcinfo(symbols(), address, log_call, ignore_error, &is_logged);
    if (is_logged) continue;
    const char* symbol = "";
    ::backtrace_syminfo(symbols(), address, note_symbol, ignore_error, static_cast<void*>(&symbol));
    const auto [library, offset] = place_of(address);
    log_line("    {}{}{:#x} {:.160}", library, library.empty() ? "" : "+", offset,
             boost::core::demangle(symbol));
  }
}

}  // namespace perdure::site
