#pragma once

#include <nlohmann/json.hpp>

#include "observe/fields.hpp"

namespace sennit::tool {

/// Reads a part of a process's report. A field that its version of the library lacks keeps its default.
template <class Value>
void read_fields(const nlohmann::json& from, Value& value) {
  if (from.is_null()) return;
  if constexpr (std::is_same_v<Value, Address>) {
    value = Address::parse(from.get<std::string>()).value_or(Address{});
  } else if constexpr (requires { value.emplace_back(); }) {
    for (const nlohmann::json& item : from) read_fields(item, value.emplace_back());
  } else if constexpr (std::is_scalar_v<Value> || std::ranges::range<Value>) {
    from.get_to(value);
  } else {
    observe::for_each_field(value, [&](const char* name, auto& field, auto) {
      if (from.contains(name)) read_fields(from[name], field);
    });
  }
}

}  // namespace sennit::tool
