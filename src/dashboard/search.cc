#include "dashboard/search.h"

#include <boost/algorithm/string.hpp>

namespace perdure::dashboard {

Search::Search(std::string typed) {
  boost::trim(typed);
  if (typed.find_first_of("*?[") == std::string::npos) typed = "*" + typed + "*";
  const auto in_both_cases = [](const std::string& letters) {
    const std::string members = boost::trim_left_copy_if(letters, boost::is_any_of("!^"));
    return "[" + boost::to_lower_copy(letters) + boost::to_upper_copy(members) + "]";
  };
  for (std::size_t at = 0; at < typed.size(); ++at) {
    if (const std::size_t end = typed.find(']', at); typed[at] == '[' && end != std::string::npos) {
      pattern_ += in_both_cases(typed.substr(at + 1, end - at - 1));
      at = end;
    } else {
      const std::string one(1, typed[at]);
      pattern_ += boost::is_alpha()(typed[at]) ? in_both_cases(one) : one;
    }
  }
}

}  // namespace perdure::dashboard
