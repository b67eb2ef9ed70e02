// For the ranks of a job: a log that survives SIGKILL, and collectives whose results each rank can work out alone.
#pragma once

#include <cstdarg>
#include <random>
#include <sennit/checkpoint.hpp>
#include <sennit/sennit.hpp>

#include "record.hpp"

using Words = std::vector<u64>;

/// Appends one line of JSON to this process's file in $FOLDER.
[[gnu::format(printf, 2, 3)]] inline void note(const char* what, const char* format = " ", ...) {
  static const int file = [] {
    char host[64];
    gethostname(host, sizeof host);
    const std::string path = std::string(getenv("FOLDER")) + "/rank-" + (host + 1) + "-" + std::to_string(getpid());
    return open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  }();
  char fields[2000], line[2200];
  va_list arguments;
  va_start(arguments, format), std::vsnprintf(fields, sizeof fields, format, arguments), va_end(arguments);
  for (char& letter : fields) letter = letter == '\'' ? '"' : letter;
  (void)!write(
      file, line,
      std::sprintf(line, "{%s%s\"what\":\"%s\",\"at\":%lu}\n", fields, *fields == ' ' ? "" : ",", what, now()));
}

inline void note_error(const sennit::Error& error) {
  const auto* failure = dynamic_cast<const sennit::PeerFailed*>(&error);
  std::string text = std::string(error.what()).substr(0, 300);
  std::erase_if(text, [](char letter) { return letter < ' ' || std::strchr("'\"\\", letter); });
  note("failed", "'code':'%s','blames':%d,'text':'%s'", sennit::name(error.code()).data(),
       failure ? failure->rank().value_or(-1) : -1, text.c_str());
}

template <class Range>
u64 digest(const Range& range) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(range.data()), range.size() * sizeof range[0]});
}

/// Makes the collective that `seed` chooses, and logs whether its result was right.
inline void call(sennit::Group& group, u64 seed, u64 index) {
  std::mt19937_64 random(seed * 1'000'003 + index);
  const u64 me = group.rank(), size = group.size(), salt = random(), kind = random() % 9, root = random() % size;
  const u64 count = 1 + random() % (1 << random() % 15);
  const auto array = [](u64 length, auto element) {
    Words words(length);
    for (u64 i = 0; i < length; ++i) words[i] = element(i);
    return words;
  };
  const auto given = [&](u64 rank, u64 i) { return word(salt + rank, i); };
  const auto sum = [&](u64 i) {
    u64 total = 0;
    for (u64 rank = 0; rank < size; ++rank) total += given(rank, i);
    return total;
  };
  const bool blocks_in = kind >= 5 && kind <= 7, blocks_out = kind == 3 || kind == 4 || kind == 7;
  const Words in = array(count * (blocks_in ? size : 1), [&](u64 i) { return given(me, i); });
  Words out = kind == 0 && me == root ? in : Words(count * (blocks_out ? size : 1));
  std::vector<float> floats(in.begin(), in.end());
  std::function<u64(u64)> expected = sum;
  note("calls", "'index':%lu", index);
  switch (kind) {
    case 0:
      group.broadcast(out, root), expected = [&](u64 i) { return given(root, i); };
      break;
    case 1:
      group.reduce(in, out, root);
      break;
    case 2:
      group.all_reduce(in, out);
      break;
    case 3:
      group.gather(in, out, root), expected = [&](u64 i) { return given(i / count, i % count); };
      break;
    case 4:
      group.all_gather(in, out), expected = [&](u64 i) { return given(i / count, i % count); };
      break;
    case 5:
      group.scatter(in, out, root), expected = [&](u64 i) { return given(root, me * count + i); };
      break;
    case 6:
      group.reduce_scatter(in, out), expected = [&](u64 i) { return sum(me * count + i); };
      break;
    case 7:
      group.all_to_all(in, out), expected = [&](u64 i) { return given(i / count, me * count + i % count); };
      break;
    case 8:
      group.all_reduce(floats, floats), out.clear();
      break;
  }
  const bool right = ((kind == 1 || kind == 3) && me != root) || out == array(out.size(), expected);
  note("called", "'index':%lu,'kind':%lu,'right':%d,'bits':%lu", index, kind, right, kind == 8 ? digest(floats) : 0);
}
