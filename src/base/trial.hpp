// Switches and counts for experiments.
#pragma once
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <string>
#define X(name, fallback) ([] { static const long v = std::getenv("X" #name) ? std::atol(std::getenv("X" #name)) : (fallback); return v; }())
struct TrialCounts {
  std::deque<std::pair<const char*, long>> all;
  std::mutex mutex;
  static TrialCounts& get() {
    static TrialCounts* const counts = (std::atexit([] {
      if (const char* path = std::getenv("XOUT")) {
        FILE* f = std::fopen(path, "a");
        for (auto& [n, v] : get().all) std::fprintf(f, "%s %ld\n", n, v);
        std::fclose(f);
      } }), new TrialCounts);
    return *counts;
  }
  long& add(const char* name) { std::lock_guard l(mutex); return all.emplace_back(name, 0).second; }
};
#define COUNT(name) ([]() -> long& { static long& c = TrialCounts::get().add(#name); return c; }())
