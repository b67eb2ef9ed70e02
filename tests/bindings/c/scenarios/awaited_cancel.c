// One thread waits for an unmatched receive in the way that argv[1] names, and another cancels it.
#include <pthread.h>
#include <sennit/sennit.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int canceled;

static void* cancel_later(void* request) {
  sleep(1);
  canceled = sennit_request_cancel(request);
  return NULL;
}

int main(int argc, char** argv) {
  sennit_endpoint* endpoint;
  sennit_request* request;
  const sennit_options options = {.request = &request};
  pthread_t thread;
  int value, index;
  if (argc != 2 || sennit_open(&endpoint, "127.0.0.1:0", NULL) ||
      sennit_receive_with(endpoint, SENNIT_ANY_PEER, 1, &value, sizeof value, &options))
    return 2;
  pthread_create(&thread, NULL, cancel_later, request);
  const int error = strcmp(argv[1], "any") == 0   ? sennit_request_wait_any(&request, 1, &index, NULL, 4)
                    : strcmp(argv[1], "all") == 0 ? sennit_request_wait_all(&request, 1, NULL, 4)
                                                  : sennit_request_wait(&request, NULL, 4);
  pthread_join(thread, NULL);
  printf("%s: cancel returned %d, and the wait %s\n", argv[1], canceled, sennit_error_name(error));
  return !canceled || error != SENNIT_CANCELED;
}
