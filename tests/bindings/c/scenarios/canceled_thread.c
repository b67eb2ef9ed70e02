/* A C program stops its completion thread with pthread_cancel, and goes on to use the endpoint. */
#include <pthread.h>
#include <sennit/sennit.h>
#include <stdio.h>
#include <unistd.h>

static sennit_endpoint* endpoint;

static void* take_completions(void* unused) {
  for (;;) {
    sennit_next(endpoint, NULL, 0.5);
    pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, NULL);
    pthread_testcancel();
  }
  return unused;
}

int main(void) {
  int self = 0, out = 7, in = 0;
  if (sennit_open(&endpoint, "127.0.0.1:0", NULL) != SENNIT_OK) return 2;
  const sennit_address address = sennit_own_address(endpoint);
  pthread_t thread;
  if (sennit_insert(endpoint, &address, &self) != SENNIT_OK || pthread_create(&thread, NULL, take_completions, NULL))
    return 2;
  usleep(200000);
  pthread_cancel(thread);
  pthread_join(thread, NULL);

  const int failed = sennit_receive(endpoint, self, 1, 0, &in, sizeof in, NULL) ||
                     sennit_send(endpoint, self, 1, &out, sizeof out, NULL) || sennit_next(endpoint, NULL, 5) ||
                     sennit_next(endpoint, NULL, 5) || in != out;
  sennit_close(endpoint);
  return failed;
}
