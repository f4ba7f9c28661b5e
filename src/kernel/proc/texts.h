#pragma once

#include <map>
#include <string>

#include "kernel/system.h"

/// The texts in /proc and /sys, in the forms of proc(5).
namespace perdure::kernel {

/// Whom a folder in /proc is about.
struct Subject {
  System& system;
  Process& process;
  /// Null once it has ended.
  Thread* thread;
  /// The folder is the thread's own, under task/.
  bool is_task;
  int id;
};

/// By name.
using SubjectTexts = std::map<std::string_view, std::string (*)(const Subject&)>;
[[nodiscard]] const SubjectTexts& subject_texts();
/// False for the arguments and environment of a program that release 0.1.0 loaded, unless they are
/// those of the Spec.
[[nodiscard]] bool has_text(const Subject& subject, std::string_view name);

/// By path.
using MachineTexts = std::map<std::string_view, std::string (*)(System&)>;
[[nodiscard]] const MachineTexts& machine_texts();

/// Such as "0-3,6".
[[nodiscard]] std::string core_list(std::uint64_t mask);

}  // namespace perdure::kernel
