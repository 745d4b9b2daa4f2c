# A fleet's size comes from the deploy's estimate

**Problem.** Nothing said how many machines some programs need before there was a fleet to deploy them on.

`tallymark size` makes up the reports that the depots would send, and gives them to the estimator and the choice of `LocalWork` that a deploy uses. Rows that the programs of a lane share count once.
`CostConstants.Nodes` has what a node takes beside them.

## Which estimate of a program's state

| state of the benchmark's 3,011 programs at the full size | GB |
| --- | ---: |
| what the estimator finds likely | 56 |
| the same with the example's `missing_unless_contained`, in place of the benchmark's | 398 |
| what it is sure of, and a deploy reserves | 0 |
| the twins' bills over 9.8 million facts, times 205 | 18 at most |

So the likely figure is no use in a sum. Only the sure one counts, with 6 bytes of heap for each stored row, and a program whose likely state is large is named.
The same held at the hub: 2.6 GB of likely state, where the whole process had 0.9. It is left out there too.

## Against runs

Memory is PSS, and the mean over the nodes of a kind. Each run had 50 hours of facts. The constants were chosen with the first two runs in view. The third was made afterwards, with other programs and a later build.

| run | node | memory: estimate, used | disk: estimate, used |
| --- | --- | --- | --- |
| 600 depots, 2 billion facts, 3,011 programs, 4 shards | tally | 23.0, 22.3 GiB | 17.9, 17.9 GiB |
| | hub | 874, 817 MiB | 3.4, 3.3 GiB |
| | other depot | 122, 128 MiB | 66, about 67 MiB |
| 8 depots, 9.8 million facts, 3,011 programs, 2 shards | tally | 1.3, 1.3 to 1.4 GiB | 179, 194 to 199 MiB |
| | depot | 115, 98 to 111 MiB | 36, 33 to 37 MiB |
| 12 depots, 42 million facts, 111 programs, 1 shard | tally | 2.5, 2.6 to 3.1 GiB | 1.6, 1.3 GiB |
| | hub | 127, 111 MiB | 92, 94 MiB |
| | other depot | 124, 99 MiB | 78, 71 MiB |

For the first it chooses 5 shards of 32 GiB, since it fills 70% at most. The run had 4, at 72 to 77%. It plans 3,011 programs in 25 s on six busy cores.

All three runs have the benchmark's schema and traffic, so the bytes for a row and for a fact are Northgate's. Wider facts take more. The estimate knows nothing of cores.
