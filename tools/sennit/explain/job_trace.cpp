#include "job_trace.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <tuple>

#include "base/naming.hpp"

namespace sennit::tool {
namespace {

// A large job's trace has tens of millions of lines, which a general JSON parser would take minutes to read. The
// library writes one event on each line, and never escapes a character.

/// What follows `key`, up to the next quotation mark.
std::string_view text_after(std::string_view line, std::string_view key) {
  const std::size_t found = line.find(key);
  if (found == std::string_view::npos) return {};
  line.remove_prefix(found + key.size());
  return line.substr(0, line.find('"'));
}

std::uint64_t number_after(std::string_view line, std::string_view key, int base = 10) {
  const std::string_view text = text_after(line, key);
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, base);
  return number;
}

Micros time_of(std::string_view line) { return static_cast<Micros>(number_after(line, R"("ts":)")); }

std::optional<Operation> operation_named(std::string_view name) {
  using enum Operation;
  for (const Operation operation : {send, receive, read, write, atomic}) {
    if (phrase_of(operation).starts_with(name)) return operation;
  }
  return std::nullopt;
}

}  // namespace

std::string TracedProcess::name() const {
  if (numbers.empty()) return address.to_string();
  const auto commonest = std::ranges::max_element(numbers, {}, [](const auto& entry) { return entry.second; });
  return fmt::format("rank {}", commonest->first);
}

EndpointId JobTrace::endpoint_at(std::string_view text) {
  const auto [known, is_new] = endpoint_by_address_.try_emplace(std::string(text), endpoints.size());
  if (!is_new) return known->second;
  const Address address = Address::parse(text).value_or(Address{});
  const std::string host(text.substr(0, text.rfind(':')));
  endpoints.push_back({address, machine_by_host_.try_emplace(host, machines()).first->second});
  of_endpoint_.push_back({.address = address});
  process_ids_.push_back(0);
  return known->second;
}

EndpointId JobTrace::peer_named(std::string_view name) {
  const EndpointId peer = endpoint_at(text_after(name, " at "));
  if (name.starts_with("peer ")) ++of_endpoint_[peer].numbers[static_cast<int>(number_after(name, "peer "))];
  return peer;
}

void JobTrace::take_heading(std::string_view line) {
  const std::string_view title = text_after(line, R"("args":{"name":")");
  const EndpointId self = endpoint_at(title.substr(0, title.find(' ')));
  endpoint_by_viewer_id_[number_after(line, R"("pid":)")] = self;
  process_ids_[self] = number_after(title, "(process ");
}

void JobTrace::take_event(std::string_view line, EndpointId self) {
  using enum TracedEvent::Kind;
  static const std::map<std::string_view, TracedEvent::Kind> kKinds{{"session opened", session_opened},
                                                                    {"grant", grant},
                                                                    {"retransmission", retransmission},
                                                                    {"read late", read_late}};
  const EndpointId peer = peer_named(text_after(line, R"("peer":")"));
  if (const auto kind = kKinds.find(text_after(line, R"("name":")")); kind != kKinds.end()) {
    const auto late_by = static_cast<Micros>(number_after(line, R"("us":)"));
    endpoints[self].events.push_back({time_of(line), late_by, peer, kind->second});
  }
  const std::string_view reason = text_after(line, R"("reason":")");
  if (!reason.empty() && reason != name(Errc::closed) && reason != name(Errc::peer_closed)) {
    failures.push_back({time_of(line), self, peer, std::string(reason)});
  }
}

void JobTrace::read(std::istream& file) {
  for (std::string line, ending; std::getline(file, line);) {
    const std::string_view phase = text_after(line, R"({"ph":")");
    if (phase == "M") take_heading(line);
    const auto writer = endpoint_by_viewer_id_.find(number_after(line, R"("pid":)"));
    if (writer == endpoint_by_viewer_id_.end()) continue;
    const EndpointId self = writer->second;
    if (phase == "i") take_event(line, self);
    if (phase != "b" || !std::getline(file, ending)) continue;
    const auto operation = operation_named(text_after(line, R"("name":")"));
    if (!operation || text_after(line, R"("status":")") != name(Errc::ok)) continue;
    const EndpointId peer = peer_named(text_after(line, R"("peer":")"));
    of_endpoint_[self].operations.push_back({time_of(line), time_of(ending), number_after(line, R"("tag":"0x)", 16),
                                             number_after(line, R"("bytes":)"), self, peer, *operation});
  }
}

void JobTrace::link() {
  for (EndpointId id = 0; id < endpoints.size(); ++id) {
    TracedEndpoint& endpoint = endpoints[id];
    std::ranges::sort(endpoint.events, {}, &TracedEvent::at);
    const std::pair key(endpoint.machine, process_ids_[id] != 0 ? process_ids_[id] : ~std::uint64_t{id});
    endpoint.process = process_by_machine_and_id_.try_emplace(key, processes.size()).first->second;
    if (endpoint.process == processes.size()) processes.push_back({.address = endpoint.address});
    TracedProcess& process = processes[endpoint.process];
    const TracedProcess part = std::move(of_endpoint_[id]);
    for (const auto& [number, count] : part.numbers) process.numbers[number] += count;
    process.operations.insert(process.operations.end(), part.operations.begin(), part.operations.end());
  }

  // Between two endpoints, messages with one tag match in order (P2). They are paired from the last backwards, because
  // a trace that has overflowed lacks its beginning.
  std::vector<TracedOperation*> sends, receives;
  for (TracedProcess& process : processes) {
    std::ranges::stable_sort(process.operations, {}, &TracedOperation::end);
    for (TracedOperation& operation : process.operations) {
      if (operation.operation == Operation::send) sends.push_back(&operation);
      if (operation.operation == Operation::receive) receives.push_back(&operation);
    }
  }
  const auto envelope = [](const TracedOperation* operation) {
    return operation->operation == Operation::send ? std::tuple(operation->self, operation->peer, operation->tag)
                                                   : std::tuple(operation->peer, operation->self, operation->tag);
  };
  const auto order = [&](const TracedOperation* operation) {
    return std::pair(envelope(operation), -operation->begin);
  };
  std::ranges::sort(sends, {}, order);
  std::ranges::sort(receives, {}, order);
  for (auto send = sends.begin(), receive = receives.begin(); send != sends.end() && receive != receives.end();) {
    if (envelope(*send) != envelope(*receive)) {
      ++(envelope(*send) < envelope(*receive) ? send : receive);
      continue;
    }
    (*send)->match = *receive;
    (*receive++)->match = *send++;
  }
}

}  // namespace sennit::tool
