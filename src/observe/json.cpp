#include <fmt/core.h>

#include <utility>

#include "base/utf8.hpp"
#include "observe/fields.hpp"

namespace sennit {
namespace {

class JsonWriter {
 public:
  void write(std::uint64_t number) { text += std::to_string(number); }
  void write(Peer peer) { peer < kUnlistedPeer ? write(std::uint64_t(peer)) : void(text += "null"); }
  void write(const Address& address) { write(address.to_string()); }

  void write(const std::string& string) {
    text += '"';
    for (const unsigned char letter : valid_utf8(string)) {
      const bool plain = letter >= ' ' && letter != '"' && letter != '\\';
      text += plain ? std::string(1, static_cast<char>(letter)) : fmt::format("\\u{:04x}", letter);
    }
    text += '"';
  }

  template <class Value>
  void write(const Value& value) {
    const char* separator = "";
    if constexpr (std::ranges::range<Value>) {
      text += '[';
      for (const auto& item : value) {
        text += std::exchange(separator, ",\n");
        write(item);
      }
      text += ']';
    } else {
      text += '{';
      observe::for_each_field(value, [&](const char* name, const auto& field, const char*) {
        text += fmt::format("{}\"{}\": ", std::exchange(separator, ", "), name);
        write(field);
      });
      text += '}';
    }
  }

  std::string text;
};

}  // namespace

std::string to_json(std::span<const Inspection> endpoints) {
  JsonWriter writer;
  writer.write(endpoints);
  return writer.text + '\n';
}

std::string observe::to_json(const DomainTotals& totals) {
  JsonWriter writer;
  writer.write(totals);
  return writer.text;
}

}  // namespace sennit
