// Switches and counts for experiments. XV lists variants, as "-/A=1,B=2/C=3". All processes of a machine change between
// them together, by the clock. A variant's speed is the number of posts in its time slots.
#pragma once
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <string>
#include <array>
#include <sstream>
#include <vector>
struct Trial {
  using Row = std::array<long, 32>;
  static inline std::atomic<int> variant = 0;
  static inline long slot = 0, posts = 0;
  std::vector<std::string> variants;
  std::vector<std::array<long, 3>> slots;
  std::deque<std::pair<const char*, Row>> all;
  std::mutex mutex;
  Trial() {
    std::stringstream s(std::getenv("XV") ? std::getenv("XV") : "-");
    for (std::string v; std::getline(s, v, '/');) variants.push_back("," + v + "," + (std::getenv("XALL") ? std::getenv("XALL") : ""));
  }
  static Trial& get() {
    static Trial* const counts = (std::atexit([] {
      if (const char* path = std::getenv("XOUT")) {
        FILE* f = std::fopen(path, "a");
        setvbuf(f, new char[1 << 20], _IOFBF, 1 << 20);
        for (auto& [n, v] : get().all) for (size_t i = 0; i < get().variants.size(); ++i) std::fprintf(f, "%s %zu %ld\n", n, i, v[i]);
        for (auto& s : get().slots) std::fprintf(f, "%ld %ld %ld\n", s[0], s[1], s[2]);
        std::fclose(f);
      } }), new Trial);
    return *counts;
  }
  [[gnu::noinline]] static Row row(std::string name, long fallback) {
    Row r{}; int i = 0;
    for (auto& v : get().variants) { auto at = v.find("," + name + "="); r[i++] = at == v.npos ? fallback : std::atol(&v[at + name.size() + 2]); }
    return r;
  }
  [[gnu::noinline]] static void turn(long s) {
    std::lock_guard l(get().mutex);
    if (s <= slot) return;
    get().slots.push_back({slot, variant, posts});
    const unsigned long n = get().variants.size(), h = (s / n) * 0x9E3779B97F4A7C15ul >> 40;
    slot = s; posts = 0; variant = (h & 1 ? h / 2 + s % n : h / 2 + n - s % n) % n;
  }
  static void tick(long ns) { if ((ns >> 25) > slot) turn(ns >> 25); }
  [[gnu::noinline]] static Row& add(const char* name) { std::lock_guard l(get().mutex); return get().all.emplace_back(name, Row{}).second; }
};
#define X(name, fallback) ([] { static const Trial::Row r = Trial::row(#name, fallback); return r[Trial::variant]; }())
#define COUNT(name) ([]() -> long& { static Trial::Row& c = Trial::add(#name); return c[Trial::variant]; }())
