! Saves to the folder "saved" until notice comes. It ends as a program does that knows of no status.
program until_notice
  use, intrinsic :: iso_fortran_env, only: output_unit
  use sennit
  implicit none (type, external)
  type(sennit_job) :: job
  type(sennit_checkpoint) :: checkpoint
  integer, volatile :: step = 0
  logical(c_bool) :: resizes = .false.

  call sennit_join(job, surviving=.true.)
  call sennit_checkpoint_open(job, checkpoint, 1, "saved")
  call sennit_checkpoint_add(checkpoint, "step", step)
  print "(a)", "joined"
  flush (output_unit)
  do while (.not. resizes)
    call sennit_should_resize(job, resizes)
    step = step + 1
    call sennit_checkpoint_save(checkpoint)
  end do
  call sennit_resize(job)
  call sennit_recover(job, 0.0_c_double)
  if (sennit_has_left(job) .and. sennit_exit_status() == SENNIT_EXIT_RUN_AGAIN) print "(a)", "run me again"
end program
