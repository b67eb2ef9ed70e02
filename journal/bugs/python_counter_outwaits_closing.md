# A wait for a Python counter went on after its endpoint had closed

A model that tested 5f690077 gave it as a lead.

**Cause.** In C++ a counter belongs to a domain, which outlives an endpoint. In Python each endpoint has its own, and nothing counts after it has closed.

**Fix.** `wait` and `reached` raise `Closed` once the endpoint has closed and its last results cannot reach the threshold.

**Test.** `test_closing_ends_the_waits_for_a_counter`.
