# Packages, versions and other runtimes

## Telling two wire versions apart

The version was already part of a hello's signature, so two versions refused each other, but with "another key". Three ways to say more:

| way | against it |
|---|---|
| A version byte in the hello | It tells the answerer, which has no operation to fail. The initiator needs an answer anyway, and 0.1 would give the old one. |
| A new kind of packet, as QUIC's version negotiation | 0.1 never sends it, so the one mismatch that exists today would stay obscure. |
| The version, less one, in four spare bits of the refusal | Only 16 versions, after which a mismatch reads as another key again. |

The third was chosen: it costs no byte, and 0.1's zeros already mean version 1. Tried against a real build of 0.1, over udp and shm: a 0.2
rank that joins a 0.1 job gets `version_mismatch` at once, and a 0.1 rank that joins a 0.2 job gets its old text about keys. The bits are
unsigned, as the whole refusal is, so a forger who could cause one error can now choose between two.

The soname was `libsennit.so.0` while CMake's package matched on the minor version. Both now come from `packaging/cmake/Version.cmake`.

## Proving that Open MPI used the plug-in

Flags alone prove nothing, since a script around the ranks can overrule them: the job then runs over TCP and exits with 0. A file of
evidence needs a shared file system, a datagram to the launcher needs a route to it, and a wrapper around each rank needs the `sennit`
command on every machine. Standard error is the one channel that mpirun already carries from every rank, so the plug-in writes a line there,
and `sennit mpirun` removes it. The price is a false alarm for a job whose every rank redirects that stream, and a verdict only at the end.

## The wheel

Debian 12 has no scikit-build-core, and any backend named in `requires` makes pip fetch it from an index. The backend is therefore 90 lines
in the tree, and requires nothing. mypy's first reading of the package found two wrong annotations.

## Links

66 of the installed documents' 130 links were broken, nearly all to the journal and to sources. The journal and the examples are now
installed in the tree's own layout. Installing every source file that a page names would have needed a list to keep up, so the installation
rewrites those links as text. It leaves alone a link that is broken in the tree too, and the test caught two of those in its first minutes.

## arm64

Nothing in the library needed a change. Of the conformance suite's 882 cases 872 pass under qemu-user 7.2, and 10 skip, as they do natively.
The arm64 libraries are unpacked under the build folder, because enabling a second architecture ties the versions of the machine's own
libraries to it. The emulator inherits x86's strong ordering of memory, so this says nothing about a missing fence.

## Other runtimes

[docs/libfabric.md](../docs/libfabric.md#cost-and-conformance) has the counts. None needed a change to the plug-in. Mercury's test of a killed server hung, and the
first guess was a lost entry in our queue of errors; `sennit stat` showed nothing pending, and Mercury's log showed the entry. Mercury drops
the failure of an operation that it has asked to cancel. The plug-in could report such a failure as `FI_ECANCELED`, but only by remembering
contexts that it would have to forget on every successful completion, and by calling cancelled a send that may have been delivered.

The plug-in, built against libfabric 1.17, also passes its 97 tests of the API when libfabric 2.6.0 loads it.

## The runtimes on version 0.5

All suites of the manual's table ran again on 7ab461e3, on busy cores, and so did torch's (90 passed, 195 skipped themselves).

- **ADIOS2 did not.** conda-forge's build lacks libfabric, and it was not built from source. With Sennit 0.2 and libfabric 1.17, version 2.12.1 passed all 22 of the SST staging tests that need no MPI.
- **mpi4py's `test_ulfm`** revokes without `--with-ft`, which `pml/ob1` honours and `pml/cm` ignores. The same three cases fail on libfabric's `tcp`, and all 24 pass on Sennit under `ob1`. That is not the default, since it gives up P1.
  With `--with-ft ulfm` the 16 cases on intracommunicators pass, and the shrink of an intercommunicator hangs, as it does over `btl tcp`.
- **Its `test_spawn`** aborts between two hosts, also over `btl tcp`. In a second run of mpi4py's suites, on 4dfa1f09 and otherwise alike, a daemon of Open MPI died in it, and the command's status was 0.
  Plain `mpirun` over `btl tcp` also gave 0 when its daemon was killed.
- **Its `test_toplevel`** passes but never opens the plug-in, so `sennit mpirun` says that the job did not run on Sennit, and exits with 1.
- **Mercury's** blocking `hg_bw_write`, in a debug build that checks every byte, reached the 40 s that the first trial allowed while at its last size. Given longer, and with Mercury mended, it passed in 54 s.
