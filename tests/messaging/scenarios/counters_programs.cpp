#include <sennit/sennit.h>

#include "scenario/parts.hpp"

// counted_sends COUNT: rank 0 posts so many sends through the C interface, each with a request and with one counter.
// Rank 1 begins to receive a second later. Each post that was accepted must be counted, as a success or an error.
SENNIT_PROGRAM(counted_sends) {
  const std::size_t count = std::stoul(argv[1]);
  sennit_job* job = nullptr;
  sennit_counter* counter = nullptr;
  std::int64_t word = 0;
  bool is_right = true;
  if (sennit_join(&job, 20) != SENNIT_OK || sennit_counter_open(job, &counter) != SENNIT_OK) return 2;
  if (sennit_rank(job) == 1) {
    sleep(1);
    while (sennit_receive(job, 0, 1, 0, &word, sizeof word, nullptr) == SENNIT_OK &&
           sennit_next(job, nullptr, 2) == SENNIT_OK) {
    }
  } else {
    std::vector<sennit_request*> requests(count);
    for (std::size_t i = 0; i < count;) {
      sennit_options options{};
      options.counter = counter;
      options.request = &requests[i];
      const int error = sennit_send_with(job, 1, 1, &word, sizeof word, &options);
      if (error != SENNIT_OK && error != SENNIT_TRY_AGAIN) return 2;
      i += error == SENNIT_OK;
    }
    sennit_counter_wait(counter, count, 8);
    sennit_request_wait_all(requests.data(), count, nullptr, 8);
    is_right = sennit_counter_value(counter) + sennit_counter_errors(counter) == count;
  }
  sennit_barrier(job);
  sennit_leave(job);
  return is_right ? 0 : 1;
}
