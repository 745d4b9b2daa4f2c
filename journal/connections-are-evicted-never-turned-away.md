# Connections are evicted, never turned away

## The problem
277 connections with 60 KB of unfinished headers and no token ended a depot with a 64 MiB heap. So did three legal uploads at once. One parcel id of 10 MiB suspended `missing` everywhere.

## Connections
A cap that refuses newcomers, or a deadline for headers, would bound the memory. But a stranger could then hold every place, and lock the scanners out. So strangers have a budget of their own,
and a newcomer pushes out the oldest connection of the address that has the most. A token moves a connection to a second budget, which is shared by name in the same way, because an analyst's token is valid at depots too.
Vert.x shows a connection only after TLS, so the guard is a Netty handler on the listening socket.

The first version stopped the known attack. We then flooded it with nine kinds of connection, and it died twice:

- **15,000 headers of one letter.** We had charged 32 bytes for each byte received, and evicted the oldest heavy connection. But Netty frees a closed connection only after its pass over all ready sockets,
  so evicted memory piled up within one pass. Now the decoder gets 512 bytes at a time, lines are counted first, and the newest heavy connection goes, before it has grown.
- **Unknown tokens with large bodies.** Each request waited for the catalog, and that wait kept the buffers of its closed connection alive.

Afterwards, one run of 4 s for each kind, on a shared and busy machine, against a 64 MiB depot and a 256 MiB tally node. The flood came from other addresses than the scanner's, and every scan got 200.

| flood, without TLS | connections made | slowest ack |
| --- | --- | --- |
| idle, on the HTTP port and on the nodes' port | 37,000 and 34,000 | 0.13 s and 0.05 s |
| one-letter headers | 30,000 | 0.11 s |
| 1,800 requests sent ahead on each | 44,000 | 1.81 s |
| unknown tokens with bodies | 18,000 | 0.86 s |
| an analyst's token, then one-letter headers | 44,000 | 0.77 s |

With TLS the slowest ack was 0.11 s, since handshakes slow the flood. In an earlier run from the scanner's own address, up to two thirds of its new connections were closed. Nothing tells the two apart before a token has come.

## Bodies
The budget was 52 MiB whatever the heap. Scaling it was not enough: a refused upload's facts stayed reachable from its connection. Short lines cost more than their bytes, so facts are counted too.
With four uploads of 15 MB to both members at once, a 64 MiB owner still died, even after we removed two copies of each large entry. Heaps of 96 and 128 MiB held. That is in the known issues.

## Wide values
A limit on values was the obvious fix, but it is not the root. Each input earned 1 KiB of output whatever its size, so enough wide values would add up to the same suspension under any limit that leaves room for a note or a signature.
An input now counts again for each 128 bytes, which lets the limit be a generous 64 KiB.
