! Broadcasts a dummy allocatable of assumed rank, whose upper bound is argument 1. With a second, it selects the rank.
program assumed_rank
  use sennit
  implicit none
  type(sennit_job) :: job
  real, allocatable :: a(:)
  character(len=8) :: word
  integer :: last

  call get_command_argument(1, word)
  read (word, *) last
  allocate (a(-4:last), source=0.0)
  call sennit_join(job)
  call broadcast(a)
  call sennit_leave(job)

contains

  subroutine broadcast(values)
    real, allocatable, intent(inout) :: values(..)
    if (command_argument_count() == 1) then
      call sennit_broadcast(job, values, 0)
    else
      select rank (values)
      rank (1)
        call sennit_broadcast(job, values(:), 0)
      end select
    end if
  end subroutine
end program
