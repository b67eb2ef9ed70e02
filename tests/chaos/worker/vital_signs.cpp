#include "chaos/worker/vital_signs.hpp"

#include <csignal>
#include <fstream>

namespace sennit::chaos {
namespace {

constexpr auto kHeartbeat = std::chrono::milliseconds(20);
constexpr Instant kShortestStall = 100 * kMillisecond;
constexpr Instant kFootprintInterval = 10 * kSecond;

IncarnationFacts* facts_for_crash = nullptr;

void note_crash(int signal) {
  facts_for_crash->crash_signal = signal;
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

Instant time_on_run_queue() {
  Instant running = 0, waiting = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running >> waiting;
  return waiting;
}

Note footprint(Instant now) {
  Note note{now, now, Note::Topic::footprint};
  std::ifstream mappings("/proc/self/smaps");
  bool in_record = false;
  for (std::string line; std::getline(mappings, line);) {
    if (line.ends_with(Record::kExtension)) in_record = true;
    if (!line.starts_with("Rss:")) continue;
    if (!in_record) note.resident_bytes += std::stoull(line.substr(4)) << 10;
    in_record = false;
  }
  note.descriptors = std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  return note;
}

}  // namespace

VitalSigns::VitalSigns(Record& record)
    : record_(record), last_turn_(wall_clock()), watcher_([this](const std::stop_token& stop) { keep_watch(stop); }) {
  facts_for_crash = &record.facts();
  for (const int signal : {SIGSEGV, SIGBUS, SIGABRT, SIGFPE, SIGILL, SIGPIPE}) std::signal(signal, note_crash);
}

void VitalSigns::keep_watch(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(kHeartbeat);
    const Instant due = record_.facts().last_sign + Instant(kHeartbeat / std::chrono::nanoseconds(1));
    const Instant now = wall_clock();
    if (now - due >= kShortestStall) record_.add(Note{due, now, Note::Topic::frozen});
    record_.facts().last_sign = now;
  }
}

void VitalSigns::forget_waits() { waited_for_processor_ = time_on_run_queue(); }

void VitalSigns::turn(Instant now) {
  if (now - last_reading_ >= kShortestStall) {
    const Instant waited = time_on_run_queue();
    const Instant starved = std::min(waited - waited_for_processor_, now - last_turn_);
    if (starved >= kShortestStall) record_.add(Note{now - starved, now, Note::Topic::starved});
    waited_for_processor_ = waited;
    last_reading_ = now;
  }
  last_turn_ = now;
  if (now < next_footprint_) return;
  record_.add(footprint(now));
  next_footprint_ = now + kFootprintInterval;
}

}  // namespace sennit::chaos
