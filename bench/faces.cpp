// Two ranks time accumulates beside writes, and strided faces beside packing by hand, in turns, and check every
// element. Rank 0 prints a Markdown table of medians: sennit run -n 2 faces
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <functional>
#include <numeric>
#include <sennit/sennit.hpp>

namespace {

using namespace sennit;
using Clock = std::chrono::steady_clock;

/// The first `width` floats of each of `rows` rows, which are `pitch` floats apart.
struct Face {
  std::size_t rows, width, pitch;

  Strides strides() const { return strides_of<float>({{rows, static_cast<std::ptrdiff_t>(pitch)}, {width, 1}}); }
  std::size_t size() const { return rows * width; }
};

/// As a program would copy a face whose depth is a constant.
template <std::size_t kWidth>
void copy_rows(float* to, std::size_t to_pitch, const float* from, std::size_t from_pitch, const Face& face) {
  for (std::size_t row = 0; row < face.rows; ++row)
    std::memcpy(to + row * to_pitch, from + row * from_pitch, sizeof(float) * (kWidth != 0 ? kWidth : face.width));
}

void copy_by_hand(float* to, std::size_t to_pitch, const float* from, std::size_t from_pitch, const Face& face) {
  const auto copy = face.width == 1 ? copy_rows<1> : face.width == 4 ? copy_rows<4> : copy_rows<0>;
  copy(to, to_pitch, from, from_pitch, face);
}

class Bench {
 public:
  Bench(Job& job, double seconds)
      : job_(job), endpoint_(job.endpoint()), other_(Peer(1 - job.rank())), seconds_(seconds) {}

  void time_accumulates(std::size_t size_bytes) {
    const MemoryRegion written = job_.domain().allocate(size_bytes), summed = job_.domain().allocate(size_bytes);
    const RemoteAddress to_write = of_other(written), to_sum = of_other(summed);
    std::vector<float> values(size_bytes / sizeof(float));
    for (std::size_t i = 0; i < values.size(); ++i) values[i] = static_cast<float>(i % 3);
    int sums = 0;
    race(
        fmt::format("accumulate of {} B, beside a write", size_bytes),
        [&] { one_sided([&] { return endpoint_.write(other_, to_write, values); }); },
        [&] {
          ++sums;
          one_sided([&] { return endpoint_.accumulate(other_, to_sum, values, {.type = AtomicType::f32}); });
        });
    for (std::size_t i = 0; job_.rank() == 1 && i < values.size(); ++i)
      require(written.as<float>()[i] == values[i] && summed.as<float>()[i] == values[i] * static_cast<float>(sums));
  }

  void time_digests(std::size_t size_bytes) {
    const MemoryRegion summed = job_.domain().allocate(size_bytes), words = job_.domain().allocate(16);
    const RemoteAddress to_sum = of_other(summed), tally = of_other(words);
    const std::vector<float> values(size_bytes / sizeof(float), 1);
    const std::uint64_t zero = 0;
    int sums = 0;
    const auto add = [&](const Accumulation& how) {
      ++sums;
      one_sided([&] { return endpoint_.write(other_, tally, bytes_of(zero)); });
      one_sided([&] { return endpoint_.accumulate(other_, to_sum, values, how); });
    };
    race(
        fmt::format("tally with a digest of {} B, beside one without", size_bytes),
        [&] { add({.type = AtomicType::f32, .once = tally, .values_may_differ = true}); },
        [&] { add({.type = AtomicType::f32, .once = tally, .digest = tally + 8}); });
    for (const float sum : summed.as<float>()) require(job_.rank() == 0 || sum == static_cast<float>(sums));
  }

  void time_face(const Face& face) {
    const MemoryRegion region = job_.domain().allocate(face.rows * face.pitch * sizeof(float));
    float* const inner = region.as<float>().data();
    float* const ghost = inner + face.width;
    for (std::size_t i = 0; i < region.as<float>().size(); ++i) inner[i] = static_cast<float>(i % 9973 + job_.rank());
    const Strides strides = face.strides();
    std::vector<float> out(face.size()), in(face.size());
    const std::string name = fmt::format("{} runs of {} B", face.rows, face.width * sizeof(float));
    const auto pack = [&] { copy_by_hand(out.data(), face.width, inner, face.pitch, face); };
    const auto unpack = [&] { copy_by_hand(ghost, face.pitch, in.data(), face.width, face); };
    const auto exchange_by_hand = [&] {
      endpoint_.receive(other_, 0, in).check();
      pack();
      endpoint_.send(other_, 0, out).check();
      wait_for(2);
      unpack();
    };
    const auto check_after = [&](const std::function<void()>& fill_ghosts) {
      for (std::size_t row = 0; row < face.rows; ++row) std::fill_n(ghost + row * face.pitch, face.width, -1);
      job_.barrier();
      fill_ghosts();
      job_.barrier();
      for (std::size_t i = 0; i < face.size(); ++i) {
        const std::size_t at = i / face.width * face.pitch + i % face.width;
        require(ghost[at] == static_cast<float>(at % 9973 + 1 - job_.rank()));
      }
    };
    const auto exchange = [&] {
      endpoint_.receive(other_, 0, {ghost, strides}).check();
      endpoint_.send(other_, 0, {inner, strides}).check();
      wait_for(2);
    };
    race("exchange of " + name + ", beside packing", exchange_by_hand, exchange);
    check_after(exchange);

    const MemoryRegion outbox(job_.domain(), out), inbox(job_.domain(), in);
    const RemoteAddress theirs = of_other(region), their_outbox = of_other(outbox), their_inbox = of_other(inbox);
    const SendOptions into_face{.data = 0, .remote_strides = &strides};
    const auto write = [&] {
      endpoint_.write(other_, theirs + face.width * sizeof(float), {inner, strides}, into_face).check();
      wait_for(2);
    };
    const auto write_by_hand = [&] {
      pack();
      endpoint_.write(other_, their_inbox, out, {.data = 0}).check();
      wait_for(2);
      unpack();
    };
    race("writes of " + name + ", beside packing", write_by_hand, write);
    check_after(write);
    const auto read = [&] {
      endpoint_.read(other_, theirs, {ghost, strides}, {.remote_strides = &strides}).check();
      wait_for(1);
    };
    // A real program would also have to tell the reader that it has packed.
    const auto read_by_hand = [&] {
      pack();
      endpoint_.read(other_, their_outbox, in).check();
      wait_for(1);
      unpack();
    };
    race("reads of " + name + ", beside packing", read_by_hand, read);
    check_after(read);
  }

 private:
  static void require(bool is_right) {
    if (!is_right) throw std::runtime_error("an element is wrong");
  }

  RemoteAddress of_other(const MemoryRegion& region) { return job_.all_gather(region.remote())[1 - job_.rank()]; }

  void wait_for(int completions) {
    while (completions-- > 0) job_.queue().next(kForever).value().check();
  }

  /// Rank 1 serves rank 0's operation from within the barrier that follows.
  void one_sided(const std::function<Status()>& post) {
    if (job_.rank() != 0) return;
    post().check();
    wait_for(1);
  }

  double seconds_for(int calls, const std::function<void()>& call) {
    job_.barrier();
    const Clock::time_point began = Clock::now();
    for (int i = 0; i < calls; ++i) call();
    job_.barrier();
    return job_.all_gather(std::chrono::duration<double>(Clock::now() - began).count())[0];
  }

  void race(const std::string& name, const std::function<void()>& baseline, const std::function<void()>& contender) {
    constexpr int kRounds = 9;
    int calls = 1;
    while (seconds_for(calls, baseline) < seconds_ / kRounds / 2 || calls < 2) calls *= 2;
    seconds_for(1, contender);
    std::array<double, kRounds> old_us, new_us, speeds;
    for (int round = 0; round < kRounds; ++round) {
      old_us[round] = seconds_for(calls, baseline) * 1e6 / calls;
      new_us[round] = seconds_for(calls, contender) * 1e6 / calls;
      speeds[round] = old_us[round] / new_us[round];
    }
    for (auto* figures : {&old_us, &new_us, &speeds}) std::ranges::sort(*figures);
    if (job_.rank() != 0) return;
    fmt::print("| {} | {:.1f} | {:.1f} | {:.2f} ({:.2f} to {:.2f}) |\n", name, old_us[kRounds / 2], new_us[kRounds / 2],
               speeds[kRounds / 2], speeds.front(), speeds.back());
  }

  Job& job_;
  Endpoint& endpoint_;
  Peer other_;
  double seconds_;
};

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Accumulates and strided faces, between two ranks");
  double seconds = 0.1;
  std::vector<std::size_t> sizes{4 << 10, 64 << 10, 1 << 20, 16 << 20, 256 << 20}, widths{1, 4, 25, 256, 2048};
  std::vector<std::size_t> face_sizes{256, 8 << 10, 128 << 10, 4 << 20};
  app.add_option("--seconds", seconds, "For each contender in each row")->capture_default_str();
  app.add_option("--sizes", sizes, "Of the accumulates, in bytes; 0 for none")->delimiter(',')->capture_default_str();
  app.add_option("--faces", face_sizes, "In bytes; 0 for none")->delimiter(',')->capture_default_str();
  app.add_option("--widths", widths, "Of a face's runs, in floats")
      ->delimiter(',')
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  Job job = Job::join();
  if (job.size() != 2) throw std::runtime_error("it needs two ranks");
  Bench bench(job, seconds);
  if (job.rank() == 0) fmt::print("| | baseline, us | us | relative speed |\n|---|---|---|---|\n");
  for (const std::size_t size : sizes) {
    if (size < sizeof(float)) continue;
    bench.time_accumulates(size / sizeof(float) * sizeof(float));
    bench.time_digests(size / sizeof(float) * sizeof(float));
  }
  for (const std::size_t size : face_sizes) {
    for (const std::size_t width : widths) {
      const std::size_t rows = size / sizeof(float) / width;
      if (rows > 1) bench.time_face({rows, width, 2 * width + 66});
    }
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "faces: {}\n", error.what());
  return 1;
}
