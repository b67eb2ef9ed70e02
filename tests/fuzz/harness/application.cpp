#include "harness/application.hpp"

#include "messaging/records.hpp"

namespace sennit::fuzz {
namespace {

using messaging::RecordKind;

constexpr std::uint64_t kForgedLoan = ~std::uint64_t{0};
constexpr std::array<std::byte, 1 << 16> kZeroes{};

/// The widths of each record's and each control message's fields, so that a forgery is mostly well-formed.
constexpr std::string_view kRecordFields[] = {"",     "48",      "4884", "",  "4",  "",    "4888",
                                              "4888", "4881112", "",     "4", "48", "4884"};
constexpr std::string_view kControlMessageFields[] = {"4", "411", "41",   "4448", "1", "4",
                                                      "4", "1",   "8811", "2",    "1", ""};

void append_fields(Data& header, std::string_view widths, Input& input) {
  for (const char width : widths) {
    const std::uint64_t value = input.number();
    header.insert(header.end(), bytes_of(value).begin(), bytes_of(value).begin() + (width - '0'));
  }
}

Data forge_header(Input& input) {
  const unsigned first = input.get(), kind = first & messaging::kKindMask;
  Data header{std::byte(first)};
  if (kind < std::size(kRecordFields)) append_fields(header, kRecordFields[kind], input);
  if (RecordKind(kind) == RecordKind::control_messages) {
    const unsigned control_kind = input.below(std::size(kControlMessageFields));
    header.push_back(std::byte(control_kind));
    append_fields(header, kControlMessageFields[control_kind], input);
  }
  const unsigned change = input.get();
  if (change >= 192) header.resize(std::clamp<std::size_t>(header.size() + change - 200, 1, kMaxRecordHeader));
  return header;
}

}  // namespace

Application::Application(const Settings& settings, bool trusting)
    : operations_(trusting), messenger_(settings, statistics_, regions_, *this) {
  open_region(0, Rights::read_write);
  open_region(1, Rights::read);
  open_region(2, Rights::none);
}

Application::~Application() {
  messenger_.abandon();
  for (const Data& memory : std::span(memory_).subspan(1)) {
    require(std::memcmp(memory.data(), kZeroes.data(), memory.size()) == 0, "no write lands without the right");
  }
}

void Application::open_region(std::uint64_t key, Rights rights) {
  memory_[key] = Data(kZeroes.begin(), kZeroes.begin() + kRegionBytes);
  regions_.open(RegionKey{key}, memory_[key], {.rights = rights}).check();
}

void Application::attach(TransportNotes& transport) {
  transport_ = &transport;
  messenger_.attach(transport);
}

void Application::forge(Input& input) {
  Data header = forge_header(input);
  forgeries_.push_back({std::move(header), ConstBytes(kZeroes).first(input.number() % kZeroes.size())});
  transport_->request_send(kPeer);
}

Backlog Application::backlog(PeerIndex peer) const {
  const Backlog backlog = messenger_.backlog(peer);
  if (peer != kPeer || forgeries_.empty()) return backlog;
  return {backlog.bytes + kMaxRecordHeader + forgeries_.front().payload.size()};
}

bool Application::next_record(PeerIndex peer, std::size_t room, OutRecord& record) {
  if (peer != kPeer || forgeries_.empty()) return messenger_.next_record(peer, room, record);
  if (room == 0) return false;
  const Forgery& forgery = forgeries_.front();
  std::ranges::copy(forgery.header, record.header);
  record.header_size = forgery.header.size();
  record.payload = forgery.payload.first(std::min(forgery.payload.size(), room));
  record.loan = kForgedLoan;
  forgeries_.erase(forgeries_.begin());
  return true;
}

void Application::released(std::uint64_t loan) {
  if (loan != kForgedLoan) messenger_.released(loan);
}

// Through a copy of exactly the header's size, so that reading past its end shows.
void Application::record_arrived(PeerIndex peer, ConstBytes header, std::size_t size, ConstBytes first) {
  messenger_.record_arrived(peer, Data(header.begin(), header.end()), size, first);
}

void Application::session_ended(PeerIndex peer, Errc reason) {
  ++sessions_ended_;
  forgeries_.clear();
  messenger_.session_ended(peer, reason);
}

}  // namespace sennit::fuzz
