#pragma once

#include <locale>
#include <string>
#include <string_view>

namespace sennit {

/// The text, with a replacement character for each byte that is no part of a UTF-8 sequence.
inline std::string valid_utf8(std::string_view text) {
  const auto& decoder = std::use_facet<std::codecvt<char32_t, char8_t, std::mbstate_t>>(std::locale::classic());
  const std::u8string units(text.begin(), text.end());
  std::string valid;
  for (std::size_t at = 0; at < text.size(); ++at) {
    std::mbstate_t state{};
    const int length = decoder.length(state, &units[at], units.data() + units.size(), units.size());
    valid += text.substr(at, length);
    at += length;
    if (at < text.size()) valid += "\uFFFD";
  }
  return valid;
}

}  // namespace sennit
