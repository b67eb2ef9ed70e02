# A further flow could keep a restarting process from its port

**How it showed.** It was suspected from the source. An endpoint that binds the port of another's further flow failed with "is in use". Flows take ephemeral ports, and a restarted rank wants its old ephemeral port back.

**Cause.** A flow's socket held its port exclusively, though it receives nothing.

**Fix.** It lets an endpoint of the same user bind beside it, as a witness's stand-in does, under the same lock. A one-instruction program (`SO_ATTACH_REUSEPORT_CBPF`) makes the kernel give every arrival to the endpoint.
Any other program of the machine, or a new endpoint, can still be given a free ephemeral port.

**Test.** `UdpSocket.ARestartedEndpointGetsItsPortAndAllItsPacketsThoughAFlowHasTakenIt`, in both IP versions.

**Cost.** Two system calls for each further flow. While a flow shares its port, its bounces go to the endpoint.
