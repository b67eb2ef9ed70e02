#include "recovery/report.hpp"

#include <algorithm>
#include <type_traits>

#include "base/byte_order.hpp"

namespace sennit::recovery {
namespace {

template <class T>
concept Plain = std::has_unique_object_representations_v<T> && !std::is_same_v<T, bool>;

class Writer {
 public:
  template <Plain T>
  void operator()(const T& value) {
    bytes.resize(bytes.size() + sizeof value);
    store(&bytes[bytes.size() - sizeof value], value);
  }
  void operator()(bool value) { (*this)(std::uint8_t{value}); }
  template <class T>
  void operator()(const std::vector<T>& values) {
    (*this)(static_cast<std::uint32_t>(values.size()));
    for (const T& value : values) (*this)(value);
  }

  std::vector<std::byte> bytes;
};

class Reader {
 public:
  explicit Reader(ConstBytes bytes) : rest_(bytes) {}

  template <Plain T>
  void operator()(T& value) {
    sound_ = sound_ && rest_.size() >= sizeof value;
    if (!sound_) return;
    value = load<T>(rest_.data());
    rest_ = rest_.subspan(sizeof value);
  }
  void operator()(bool& value) {
    std::uint8_t byte = 0;
    (*this)(byte);
    value = byte != 0;
  }
  template <class T>
  void operator()(std::vector<T>& values) {
    std::uint32_t count = 0;
    (*this)(count);
    sound_ = sound_ && count <= rest_.size() / sizeof(T);
    values.resize(sound_ ? count : 0);
    for (T& value : values) (*this)(value);
  }

  bool has_more() const { return sound_ && !rest_.empty(); }
  bool read_exactly() const { return sound_ && rest_.empty(); }

 private:
  ConstBytes rest_;
  bool sound_ = true;
};

// Each lists the fields once, for both directions.

void transfer(auto& stream, auto&... fields) { (stream(fields), ...); }

void transfer_change(auto& stream, auto& change) { transfer(stream, change.phase, change.lost, change.admitted); }

void transfer_view(auto& stream, auto& view) {
  transfer(stream, view.job, view.number, view.epoch, view.phase, view.members, view.vacant);
}

void transfer_all_but_view(auto& stream, auto& report) {
  transfer(stream, report.sender, report.job, report.sequence, report.view_number, report.is_member, report.revoked,
           report.failed, report.suspicions, report.vote.wish, report.vote.promised, report.vote.accepted);
  transfer_change(stream, report.vote.change);
  transfer_change(stream, report.last_change);
}

bool is_valid(const Change& change) { return change.phase <= Phase::finished && std::ranges::is_sorted(change.lost); }

bool is_valid(const View& view) {
  return view.phase <= Phase::finished && !view.members.empty() && std::ranges::is_sorted(view.members) &&
         std::ranges::is_sorted(view.vacant);
}

}  // namespace

std::vector<std::byte> encode(const Report& report) {
  Writer writer;
  transfer_all_but_view(writer, report);
  if (report.view) transfer_view(writer, *report.view);
  return std::move(writer.bytes);
}

std::optional<Report> decode_report(ConstBytes bytes) {
  Reader reader(bytes);
  Report report;
  transfer_all_but_view(reader, report);
  if (reader.has_more()) transfer_view(reader, report.view.emplace());
  const bool valid = reader.read_exactly() && report.vote.wish <= Wish::shrink && is_valid(report.vote.change) &&
                     is_valid(report.last_change) && (!report.view || is_valid(*report.view));
  return valid ? std::optional(std::move(report)) : std::nullopt;
}

}  // namespace sennit::recovery
