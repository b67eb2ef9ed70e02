// The waits of the C interface.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A receive can be canceled while another thread waits for it.
    {.name = "c_cancel_misses_awaited_request", .cases = {"one", "any", "all"}, .script = "awaited_cancel $1"},

    // A failure is reported, also if the program waits for all of its requests with a timeout, again and again.
    {.name = "c_wait_all_forgets_failure", .cases = {"-1", "0.1"}, .script = "timeout 30 sliced_wait $1"},

    // An endpoint works after a thread that waited on it was canceled.
    {.name = "canceled_waiter_crashes", .script = "timeout -s KILL 30 canceled_thread"},
};
