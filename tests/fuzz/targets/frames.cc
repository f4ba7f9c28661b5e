// Framing of a few bytes. What is taken must encode to exactly the bytes that it was taken from.

#include "host/entries.h"
#include "net/framing.h"
#include "process/history/output_frames.h"
#include "tests/fuzz/target.h"

namespace perdure::fuzz {
namespace {

using process::OutputFrame;

std::string link_frame(std::string_view message) {
  const auto size = static_cast<std::uint32_t>(message.size());
  return std::string(reinterpret_cast<const char*>(&size), sizeof size).append(message);
}

bool read_link(std::string_view input) {
  std::string again;
  std::string_view rest = input;
  while (const auto message = net::take_message(rest).value_or(std::nullopt)) {
    again += link_frame(*message);
  }
  INVARIANT(again.append(rest) == input);
  return rest.empty();
}

Seeds link_seeds() { return {link_frame("calls/2") + link_frame("") + link_frame("hello")}; }

const Registration link_framing("link_framing", {read_link, link_seeds});

bool read_output(std::string_view input) {
  std::string again;
  std::string_view rest = input;
  while (const auto frame = OutputFrame::take(rest)) again += frame->encode();
  INVARIANT(again.append(rest) == input);
  return rest.empty();
}

Seeds output_seeds() {
  return {OutputFrame{false, "out"}.encode() + OutputFrame{true, "!"}.encode()};
}

const Registration output_frames("output_frames", {read_output, output_seeds});

bool read_entries(std::string_view input) {
  const auto entries = host::parse_entries(input);
  if (!entries) return false;
  std::string again;
  for (const host::Entry& entry : *entries) host::append_entry(again, entry);
  INVARIANT(again == input);
  return true;
}

Seeds entry_seeds() {
  std::string list;
  host::append_entry(list, {"plans", 4, 17});
  host::append_entry(list, {"tour.txt", 8, 1 << 20});
  return {list};
}

const Registration folder_entries("folder_entries", {read_entries, entry_seeds});

}  // namespace
}  // namespace perdure::fuzz
