#pragma once

#include <string>
#include <vector>

namespace sennit::tool::doctor {

enum class Grade {
  ok,
  note,     ///< Jobs run, but slower than they might, or not at every size.
  problem,  ///< Jobs are likely to fail or to crawl.
};

struct Finding {
  std::string subject;
  Grade grade = Grade::ok;
  std::string text;
  std::string remedy;  ///< Empty only if the grade is ok.
};

using Findings = std::vector<Finding>;

}  // namespace sennit::tool::doctor
