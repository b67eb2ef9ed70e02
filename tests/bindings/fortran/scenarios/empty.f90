! Sends itself a section up to argument 2, which is empty for any bound below 1. Argument 1 is "row" or "column".
program empty
  use sennit
  implicit none
  type cell
    integer :: a = 0, b = 0, c = 0
  end type
  type(sennit_job) :: job
  type(sennit_request) :: request
  type(sennit_completion) :: completion
  type(cell) :: cells(2)
  character(len=3) :: texts(2) = "abc"
  character(len=8) :: word
  real :: a(4, 5) = 0, fixed(-2:-1) = 0
  real, allocatable :: none(:)
  real, pointer :: some(:)
  integer :: last

  call get_command_argument(2, word)
  read (word, *) last
  call get_command_argument(1, word)
  call sennit_join(job)
  call send_assumed_sizes(a, a, a, a, cells, texts)
  allocate (none(0:-1), some(-3:-1))
  call sennit_broadcast(job, none, 0)
  call sennit_broadcast(job, some, 0)
  call sennit_broadcast(job, fixed, 0)
  if (word == "row") call sennit_send(job, 0, 1, a(2, 1:last), request)
  if (word == "column") call sennit_send(job, 0, 1, a(1:last, 2), request)
  call sennit_receive(job, 0, 1, a, completion=completion)
  call sennit_wait(request)
  if (completion%bytes /= 0) error stop "it was not empty"
  call sennit_leave(job)

contains

  subroutine send_assumed_sizes(line, plane, from_zero, with_halo, records, words)
    real :: line(*), plane(4, 3:*), from_zero(0:*), with_halo(-2:*)
    type(cell) :: records(*)
    character(len=*) :: words(*)
    integer :: errors(6)
    call sennit_send(job, 0, 2, line, request, errors(1))
    call sennit_send(job, 0, 2, plane, request, errors(2))
    call sennit_send(job, 0, 2, records, request, errors(3))
    call sennit_send(job, 0, 2, words, request, errors(4))
    call sennit_send(job, 0, 2, from_zero, request, errors(5))
    call sennit_broadcast(job, with_halo, 0, errors(6))
    if (any(errors /= SENNIT_INVALID_ARGUMENT)) error stop "an assumed size was taken"
  end subroutine
end program
