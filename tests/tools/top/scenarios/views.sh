# view_of HOSTS RANKS PROGRAM...: starts a job, and logs a view that has all its ranks.
view_of() {
  lab $1 clean
  machines $1 7000 90 -n $2 -- "${@:3}"
  control within 30 sees "$2 ranks on $1 machines"
}
sees() { logged netlab on 0 sennit top --once; (($(count "$1") == 1)); }
