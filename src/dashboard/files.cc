#include "dashboard/files.h"

#define EMBED(symbol, file)                                                        \
  asm(".pushsection .rodata\n" #symbol ": .incbin \"" PERDURE_PAGE_FOLDER "/" file \
      "\"\n"                                                                       \
      ".byte 0\n.popsection");                                                     \
  extern "C"                                                                       \
      [[gnu::visibility("hidden")]] const char symbol[]  // NOLINT(bugprone-macro-parentheses)

EMBED(perdure_page_index, "index.html");
EMBED(perdure_page_icon, "icon.svg");
EMBED(perdure_page_style, "style.css");
EMBED(perdure_page_app, "app.js");
EMBED(perdure_page_charts, "charts.js");
EMBED(perdure_page_elements, "elements.js");
EMBED(perdure_page_lists, "lists.js");
EMBED(perdure_page_overview, "overview.js");
EMBED(perdure_page_process, "process.js");
EMBED(perdure_page_work, "work.js");

namespace perdure::dashboard {

std::optional<web::Response> file_at(std::string_view path) {
  constexpr std::string_view script = "text/javascript; charset=utf-8";
  const std::tuple<std::string_view, const char*, std::string_view> files[] = {
      {"/", perdure_page_index, "text/html; charset=utf-8"},
      {"/icon.svg", perdure_page_icon, "image/svg+xml"},
      {"/style.css", perdure_page_style, "text/css; charset=utf-8"},
      {"/app.js", perdure_page_app, script},
      {"/charts.js", perdure_page_charts, script},
      {"/elements.js", perdure_page_elements, script},
      {"/lists.js", perdure_page_lists, script},
      {"/overview.js", perdure_page_overview, script},
      {"/process.js", perdure_page_process, script},
      {"/work.js", perdure_page_work, script}};
  for (const auto& [name, text, type] : files) {
    if (name == path) return web::Response{.body = text, .type = type};
  }
  return std::nullopt;
}

}  // namespace perdure::dashboard
