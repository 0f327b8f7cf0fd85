# The surge on 36 machines, repeated

## The question

The surge made 17,535 deliveries per relay CPU-second [on 36 machines](surge.md), and 7,850 [on 500](thousand-machines.md) with newer code.
Did the code or the layout halve the figure? And does the newer code keep its promises at full size when no machine is starved?

One machine carries a seventieth of the event, where the fixed costs of links decide the figure, so it cannot tell.
The layout of the first run is the smallest that is known to carry the event: 19 machines of 8 cores for the users, ten of 5 for the largest nodes,
and seven of 8 for the other 296 relays.

A second question shares the cluster: how much memory and CPU time do tens of thousands of online movers need, and what fails first, when their relay
dies without notice? A tenth of that event, on 12 machines, sizes the full run. One machine holds a hundredth.
