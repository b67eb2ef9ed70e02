#include <arpa/inet.h>
#include <fcntl.h>
#include <immintrin.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>
#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <thread>
#include <vector>
using namespace std;
double now() { return chrono::duration<double>(chrono::steady_clock::now().time_since_epoch()).count(); }
void ns(int h) {
  string p;
  ifstream("/run/netlab/lab/h" + to_string(h) + ".pid") >> p;
  setns(open(("/proc/" + p + "/ns/net").c_str(), O_RDONLY), 0);
  cpu_set_t s;
  CPU_ZERO(&s);
  CPU_SET(16 + 2 * h, &s);
  sched_setaffinity(0, sizeof s, &s);
}
int sock() {
  int s = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), b = 4 << 20, o = 1, m = IP_PMTUDISC_DO;
  setsockopt(s, SOL_SOCKET, SO_RCVBUF, &b, 4);
  setsockopt(s, SOL_SOCKET, SO_SNDBUF, &b, 4);
  setsockopt(s, SOL_UDP, UDP_GRO, &o, 4);
  setsockopt(s, 0, IP_MTU_DISCOVER, &m, 4);
  o = 1472;
  setsockopt(s, SOL_UDP, UDP_SEGMENT, &o, 4);
  return s;
}
const size_t P = 1472, D = 1448, N = 44, G = 1 << 30;
alignas(128) atomic<long> got;
alignas(128) atomic<int> rmode;
alignas(128) double rt[32][2];
inline __m512i fold(__m512i a, __m512i b) {
  auto k = _mm512_set1_epi64(0x12345);
  return _mm512_clmulepi64_epi128(a, k, 0) ^ _mm512_clmulepi64_epi128(a, k, 17) ^ b;
}
template <int M>
inline void pf(const char* a) {
  if (M == 0) _mm_prefetch(a + 4096, _MM_HINT_T1);
  if (M == 1) _mm_prefetch(a + 16384, _MM_HINT_T1);
  if (M == 2 || M == 3 || M == 6) {
    constexpr int S = M == 2 ? 2 : M == 3 ? 3 : 4;
    uintptr_t u = (uintptr_t)a, W = 4096 << S, l = (u % W) / 64;
    _mm_prefetch((char*)((u & ~(W - 1)) + W + (l % (1 << S)) * 4096 + (l >> S) * 64), _MM_HINT_T1);
  }
  if (M == 5) _mm_prefetch(a + 2048, _MM_HINT_T0);
}
template <int M>
void build(char* to, const char* from) {
  for (size_t p = 0; p < N; p++, to += P, from += D) {
    if (M == 7) __builtin_prefetch(to + 4 * P, 1);
    memcpy(to + 24, from, 40);
    __m512i s[4] = {};
#pragma GCC unroll 22
    for (int i = 0; i < 22; i++) {
      auto v = _mm512_loadu_si512(from + 40 + i * 64);
      if (M == 7)
        _mm512_stream_si512((__m512i*)(to + 64 + i * 64), v);
      else
        _mm512_storeu_si512(to + 64 + i * 64, v);
      pf<M % 7>(from + 40 + i * 64);
      s[i % 4] = fold(s[i % 4], v);
    }
    if (M) pf<M>(from);
    auto r = fold(fold(s[0], s[1]), fold(s[2], s[3]));
    *(int*)to = _mm_crc32_u64(_mm_crc32_u64(0, r[0]), r[1]);
  }
}
char* mem(size_t n, bool h = 0) {
  char* p = (char*)aligned_alloc(2 << 20, n);
  if (h) madvise(p, n, MADV_HUGEPAGE);
  madvise(p, n, 23);
  memset(p, 1, n);
  return p;
}
int main() {
  sockaddr_in to{AF_INET, htons(5555)};
  inet_pton(AF_INET, "10.201.0.2", &to.sin_addr);
  got = -1;
  thread([&] {
    ns(1);
    int s = sock();
    bind(s, (sockaddr*)&to, 16);
    char *b = mem(2 << 20), *d = mem(G);
    size_t o = 0;
    long n = 0;
    int l = socket(AF_INET, SOCK_STREAM, 0), one = 1;
    setsockopt(l, SOL_SOCKET, SO_REUSEADDR, &one, 4);
    bind(l, (sockaddr*)&to, 16);
    listen(l, 1);
    got = 0;
    int t = accept(l, 0, 0);
    for (;;) {
      double t0 = now();
      if (int m = rmode; m == 16 || m == 21) {
        if (o + (17 << 20) > G) o = 0;
        for (long left = 256 * N * D; left;) {
          t0 = now();
          long r = recv(t, d + o, left, MSG_DONTWAIT);
          if (r > 0) o += r, left -= r, rt[m][0] += now() - t0;
        }
        rmode = 0;
        continue;
      }
      long r = recv(s, b, 65536, 0);
      if (r <= 0) {
        if (rmode == 18 || rmode == 20)
          while (now() - t0 < 40e-6);
        continue;
      }
      double t1 = now();
      int m = rmode;
      if (o + 200000 > G) o = 0;
      if (m == 19) {
        o &= ~63ul;
        for (size_t p = 0; p < N; p++)
          for (int i = 0; i < (p % 8 < 5 ? 23 : 22); i++, o += 64)
            _mm512_stream_si512((__m512i*)(d + o), _mm512_loadu_si512(b + p * P + 24 + i * 64));
        _mm_sfence();
      } else
        for (size_t p = 0; p < N; p++, o += D) {
          for (int i = 0; i < 23; i++) __builtin_prefetch(d + o + 4096 + i * 64, 1);
          memcpy(d + o, b + p * P + 24, D);
        }
      rt[m][0] += t1 - t0;
      rt[m][1] += now() - t1;
      if (++n % 4 == 0) got = n;
    }
  }).detach();
  ns(0);
  int s = sock(), c = sock();
  connect(c, (sockaddr*)&to, 16);
  char *src = mem(G), *hs = mem(G, 1), *st = mem(2 << 20), *ring = mem(4 << 20, 1);
  while (got < 0);
  int tc = socket(AF_INET, SOCK_STREAM, 0);
  connect(tc, (sockaddr*)&to, 16);
  int one = 1;
  setsockopt(tc, 6, 1, &one, 4);
  int pp[2];
  pipe(pp);
  fcntl(pp[0], F_SETPIPE_SZ, 1 << 18);
  const char* names[] = {"today",     "connected", "nopoll",  "dist16k",  "4streams",  "8streams",  "nopf",  "T0",
                         "16streams", "tlb",       "bare",    "splice",   "hugesrc",   "hugestage", "warm4", "deep4",
                         "tcp",       "splice_nt", "lazy_rx", "place_nt", "conn+lazy", "tcp64k"};
  const int V = 22;
  vector<double> T[V], B[V];
  size_t o = 0;
  long sent = 0;
  for (int r = 0; r < 41; r++)
    for (int v = 0; v < V; v++) {
      rmode = v;
      double t = now(), b = 0;
      if (v == 16 || v == 21) {
        if (o + (17 << 20) > G) o = 0;
        for (long left = 256 * N * D; left;) {
          long r = send(tc, src + o, v == 21 ? min(left, 65160l) : left, MSG_DONTWAIT);
          if (r > 0) o += r, left -= r;
        }
        while (rmode == v);
      } else
        for (int i = 0; i < 256; i++, o += N * D, sent++) {
          if (o + 400000 > G) o = 0;
          while (sent - got > 40);
          double t0 = now();
          char *f = (v == 12 ? hs : src) + o, *x = (v == 11 || v == 17) ? ring + sent % 64 * 65536
                                                   : v == 13            ? ring
                                                   : v == 15            ? st + i % 4 * 65536
                                                                        : st;
          switch (v) {
            case 3:
              build<1>(x, f);
              break;
            case 4:
              build<2>(x, f);
              break;
            case 5:
              build<3>(x, f);
              break;
            case 6:
              build<4>(x, f);
              break;
            case 7:
              build<5>(x, f);
              break;
            case 8:
              build<6>(x, f);
              break;
            case 17:
              build<7>(x, f);
              _mm_sfence();
              break;
            case 10:
              x = f;
              break;
            default:
              build<0>(x, f);
          }
          if (v == 9 || v == 14)
            for (int l = 0; l < (v == 9 ? 1 : 4); l++)
              for (int k = 1; k <= 17; k++)
                _mm_prefetch((char*)((uintptr_t)(f + N * D + k * 4096) & ~4095ul) + l * 64, _MM_HINT_T1);
          b += now() - t0;
          if ((v == 11 || v == 17)) {
            iovec io{x, N * P};
            vmsplice(pp[1], &io, 1, 0);
            if (splice(pp[0], 0, c, 0, N * P, 0) != N * P) perror("splice"), _exit(1);
          } else if (v == 15) {
            if (i % 4 == 3)
              for (int k = 0; k < 4; k++) sendto(s, st + k * 65536, N * P, 0, (sockaddr*)&to, 16);
          } else if (v == 1 || v == 20)
            send(c, x, N * P, 0);
          else
            sendto(s, x, N * P, 0, (sockaddr*)&to, 16);
          if (v != 2) recv(s, st, 100, 0);
        }
      T[v].push_back((now() - t) / 256 * 1e6);
      B[v].push_back(b / 256 * 1e6);
      while (sent > got);
    }
  for (int v = 0; v < V; v++) {
    sort(T[v].begin(), T[v].end());
    sort(B[v].begin(), B[v].end());
    printf("%-10s %.2f us (%.2f-%.2f) build %.2f  recv %.2f place %.2f\n", names[v], T[v][20], T[v][10], T[v][30],
           B[v][20], rt[v][0] / 41 / 256 * 1e6, rt[v][1] / 41 / 256 * 1e6);
  }
  fflush(stdout);
  _exit(0);
}
