// Waits for two sends in slices of argv[1] seconds, as a program does that has a progress bar or a signal to look at.
// The first send's receive is posted after a second. The second send's peer has closed, so that one fails.
#include <pthread.h>
#include <sennit/sennit.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define MUST(call) \
  if ((call) != SENNIT_OK) puts(sennit_last_error()), exit(2)

static void* receive_late(void* endpoint) {
  int value;
  sleep(1);
  MUST(sennit_receive(endpoint, SENNIT_ANY_PEER, 1, 0, &value, sizeof value, NULL));
  MUST(sennit_next(endpoint, NULL, 20));
  return NULL;
}

int main(int argc, char** argv) {
  sennit_endpoint *self, *others[2];
  sennit_request* requests[2];
  sennit_completion completions[2];
  int value = 42, error, peer;
  MUST(sennit_open(&self, "127.0.0.1:0", NULL));
  for (int i = 0; i < 2; i++) {
    MUST(sennit_open(&others[i], "127.0.0.1:0", NULL));
    const sennit_address address = sennit_own_address(others[i]);
    MUST(sennit_insert(self, &address, &peer));
    MUST(sennit_send_with(self, peer, 1, &value, sizeof value, &(sennit_options){.request = &requests[i]}));
  }
  usleep(200000);
  sennit_close(others[1]);  // It never received anything.
  pthread_t thread;
  pthread_create(&thread, NULL, receive_late, others[0]);

  int told = 0;  // Whether any call returned the failure.
  do {
    error = sennit_request_wait_all(requests, 2, completions, atof(argv[argc - 1]));
    told |= error != SENNIT_OK && error != SENNIT_TIMED_OUT;
  } while (error == SENNIT_TIMED_OUT);
  pthread_join(thread, NULL);
  printf("wait_all returned %s; the completion of the send that nobody received says %s\n", sennit_error_name(error),
         sennit_error_name(completions[1].error));
  return !told;
}
