#include "chaos/check/digest.hpp"

#include <algorithm>
#include <fstream>
#include <future>

#include "chaos/check/history.hpp"

namespace sennit::chaos {
namespace {

constexpr std::size_t kThreads = 6;
/// For taking the last completions, and for the worker's own checks of them.
constexpr Instant kAfterClose = 200 * kMillisecond;

void report_flaw(const Entry& entry, Digest& digest) {
  constexpr std::array<std::pair<Check, std::string_view>, 10> kMeanings = {{
      {},
      {Check::delivered, "its buffer does not hold a whole message"},
      {Check::true_reports, "its completion's peer, tag, size or outcome is wrong"},
      {Check::delivered, "the message cannot have fitted its receive"},
      {Check::visible, "the memory does not hold the write that completed"},
      {Check::once, "the target's value is not what the atomics before it left"},
      {Check::true_reports, "the target should have refused it"},
      {Check::buffers_untouched, "memory was written while it was not the library's"},
      {Check::one_completion, "it completed twice"},
      {Check::one_completion, "the counter disagrees with the completions"},
  }};
  const auto& [check, meaning] = kMeanings[static_cast<std::size_t>(entry.flaw)];
  digest.verdict.violation(check, "{}: {}", describe(digest.incarnation(), entry), meaning);
}

void count(const Entry& entry, Digest& digest) {
  Digest::Totals& totals = digest.totals;
  const auto kind = static_cast<std::size_t>(entry.kind);
  ++totals.posted[kind];
  totals.succeeded[kind] += entry.succeeded();
  if (entry.succeeded() && (is_send(entry.kind) || entry.kind == Kind::write || entry.kind == Kind::read)) {
    totals.bytes += entry.size;
    totals.tiny += entry.size < kSmallestPayload;
    totals.huge += entry.size > kLargePayload;
  }
  totals.facts.last_sign = std::max({totals.facts.last_sign, entry.posted, entry.ended});
  if (entry.flaw != Flaw::none) report_flaw(entry, digest);
  if (totals.facts.closed && entry.ended == 0 && entry.kind != Kind::inject) {
    digest.verdict.violation(Check::one_completion, "{} after the endpoint closed",
                             describe(digest.incarnation(), entry));
  }
}

/// Times the library's call alone, and then all from the first step of winding down to the last completion.
void check_close(Digest& digest) {
  const IncarnationFacts& facts = digest.totals.facts;
  const auto check = [&](Span span, const Spans& not_counted, Instant limit, std::string_view what) {
    if (span.begin == 0 || span.end <= not_counted.advance(span.begin, limit)) return;
    digest.verdict.violation(Check::bounded, "incarnation {} took {:.3f} s to {}",
                             incarnation_text(digest.incarnation()), seconds(span.length()), what);
  };
  check({facts.close_called, facts.close_returned != 0 ? facts.close_returned : facts.last_sign},
        digest.noted({Note::Topic::frozen}), kDeadline, "close");
  for (const Note& note : digest.notes) {
    if (note.topic != Note::Topic::computing || note.begin != facts.closing) continue;
    check({note.begin, note.end}, digest.noted({Note::Topic::frozen, Note::Topic::starved}), kDeadline + kAfterClose,
          "wind down, close and take its last completions");
  }
}

template <class AnyDigest, class Visit>
void for_each_table(AnyDigest& digest, Visit visit) {
  std::apply([&](auto&... tables) { (visit(tables), ...); },
             std::tie(digest.verdict.examples, digest.notes, digest.runs, digest.scraps, digest.times, digest.waits,
                      digest.sources, digest.last_deliveries, digest.targets, digest.remains, digest.traffic));
}

}  // namespace

Digest Digest::of(const Record& record, std::uint32_t sample) {
  Digest digest{.totals = {.facts = record.facts()}, .notes = {record.notes().begin(), record.notes().end()}};
  for (const Entry& entry : record.entries()) count(entry, digest);
  if (const IncarnationFacts& facts = digest.totals.facts; facts.closing != 0 && !facts.closed) {
    digest.notes.push_back({facts.closing, facts.last_sign, Note::Topic::computing});  // It ended inside its close.
  }
  if (const int signal = record.facts().crash_signal) {
    digest.verdict.violation(Check::no_crash, "incarnation {} died of signal {}",
                             incarnation_text(digest.incarnation()), signal);
  }
  check_close(digest);
  digest_messages(record, sample, digest);
  digest_sources(record, digest);
  digest_accesses(record, digest);
  digest_waits(record, digest);
  digest_fences(record, digest);
  return digest;
}

void Digest::save(const std::filesystem::path& folder) const {
  std::ofstream file(folder / (incarnation_text(incarnation()) + std::string(kExtension)), std::ios::binary);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  const auto put = [&](const auto* data, std::size_t count) {
    file.write(reinterpret_cast<const char*>(data), count * sizeof *data);
  };
  put(&totals, 1);
  put(&verdict.counts, 1);
  for_each_table(*this, [&](const auto& table) {
    const std::uint64_t rows = table.size();
    put(&rows, 1);
    put(table.data(), rows);
  });
}

Digest Digest::load(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  const auto get = [&](auto* data, std::size_t count) {
    if (!file.read(reinterpret_cast<char*>(data), count * sizeof *data)) {
      throw std::runtime_error(path.string() + " is cut short");
    }
  };
  Digest digest;
  get(&digest.totals, 1);
  get(&digest.verdict.counts, 1);
  for_each_table(digest, [&](auto& table) {
    std::uint64_t rows = 0;
    get(&rows, 1);
    table.resize(rows);
    get(table.data(), rows);
  });
  return digest;
}

Spans Digest::noted(std::initializer_list<Note::Topic> topics) const {
  Spans spans;
  for (const Note& note : notes) {
    if (std::ranges::count(topics, note.topic) != 0) spans.add({note.begin, note.end});
  }
  return spans;
}

std::vector<std::filesystem::path> files_under(std::span<const std::string> folders, std::string_view extension) {
  std::vector<std::filesystem::path> files;
  for (const std::string& folder : folders) {
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder)) {
      if (file.path().extension() == extension) files.push_back(file.path());
    }
  }
  std::ranges::sort(files);
  return files;
}

void digest_all(std::span<const std::string> folders, const std::filesystem::path& destination, std::uint32_t sample) {
  const std::vector<std::filesystem::path> files = files_under(folders, Record::kExtension);
  std::filesystem::create_directories(destination);
  std::atomic<std::size_t> next = 0;
  std::array<std::future<void>, kThreads> threads;
  for (std::future<void>& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (std::size_t index = next++; index < files.size(); index = next++) {
        const Record record(files[index]);
        if (record.facts().incarnation != 0) Digest::of(record, sample).save(destination);
      }
    });
  }
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace sennit::chaos
