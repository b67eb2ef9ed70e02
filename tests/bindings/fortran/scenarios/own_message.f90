! Receives a message from itself, with a request.
use sennit
type(sennit_job) :: job
type(sennit_request) :: request
integer, asynchronous :: got(2)
call sennit_join(job)
call sennit_receive(job, 0, 1, got, request)
call sennit_send(job, 0, 1, [1, 2])
call sennit_wait(request)
if (any(got /= [1, 2])) error stop
end
