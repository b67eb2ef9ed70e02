// ending CASE. A thread calls `exit`, and the process must end with status 0.
//
// ended     an exit handler ends that thread, and `main` returns
// canceled  the thread has been canceled, but meets no cancellation point of the program's
#include <pthread.h>

#include <cstdlib>
#include <sennit/sennit.hpp>

// As in C, nothing tells the compiler that it cannot be unwound.
static void (*volatile leave)(int) = std::exit;

static void* ended(void*) {
  std::atexit([] { pthread_exit(nullptr); });
  return leave(1), nullptr;
}

static void* canceled(void*) {
  pthread_cancel(pthread_self());
  return leave(0), nullptr;
}

int main(int, char** arguments) {
  const bool is_ended = std::string_view(arguments[1]) == "ended";
  new sennit::Domain(*new sennit::Fabric);
  pthread_t thread;
  pthread_create(&thread, nullptr, is_ended ? ended : canceled, nullptr);
  pthread_join(thread, nullptr);
  return is_ended ? 0 : 1;
}
