# A twin has its final answers disclosed, by two depots, and nothing ahead of the close

**The problem.** The shards work on tokens, and only depots have the key. An alert must name its parcel. So somewhere between the engine and the subscriber
a depot has to be asked. That must survive every fault, wait for no particular depot, and add at most 10 ms to the p99 wait.

## Where

| option | a value is asked for | what else changes |
| --- | --- | --- |
| for each subscriber | once for each connection, with no bound | no value is stored at a tally node, but every reconnection needs a depot and counts again |
| at each node's answer log | once for each tally node: 8 at the full size | the log must hold back places in the outboxes, and copies of logs must carry undisclosed answers |
| **at the twin, before its outbox** | once for each of two twins | nothing downstream: outboxes, logs and their identities are of plain rows, as before |

We judged the first two from the code, and did not build them. The notary already held answers back, limited `progress` meanwhile, and saved them with the checkpoint.
An undisclosed answer is one more of those. When 2 MiB of one program's wait, it gets no more turns.

**That showed an older bug.** A checkpoint saves programs one at a time, and the notary's answers last. A program that was suspended in between had its held answers dropped,
yet it ran again from that checkpoint after a restart, and never derived them again. A cap makes just that sequence likely. Such answers are now kept until the next checkpoint.

## Whom to ask

Asking two of 600 depots by the hash of each token spreads the load, but a close with 190 alerts would then send some 380 messages from the twins that have them, twice over. One depot can decrypt far more than the fleet's answers.
So every twin asks the same two, chosen by the author and the lane. A depot remembers its last 50,000 to 100,000 tokens, so the second twin and a retry are not counted.
The fleet's count is then twice the values, whatever the number of shards and tally nodes. In `BlindingIT` it was exactly that for `reached` with no faults (13,280 for 6,640 parcels).

Asking one depot, and a second only after a few milliseconds, would make the count exact. But it puts that timer on the wait whenever the first is slow, and the count would depend on the weather.

## Not ahead of the close

The design was to ask for likely alerts just before their close, which takes the round trip off the wait. It needs a preview of each program every second,
and it discloses parcels that are scanned in the last moment, or at a depot that is behind. We first measured what it could gain.

`bench/disclosure_wait.py` runs two programs on one fleet of four depots, which differ only in whether they output the parcel. Each run had about 100 closes.

| answers a second | load on the machine's 32 cores | p99 without disclosure | with it | median added, close by close |
| ---: | ---: | ---: | ---: | ---: |
| 200 | 25 to 147 | 68 ms | 73 ms | 3.9 ms |
| 200 | 58 to 124 | 43 ms | 50 ms | 3.1 ms |
| 2,000 | 147 to 186 | 144 ms | 145 ms | 1.0 ms |

The machine was overloaded, so the tails are rough: in single closes the two differed by up to 49 ms.

So we did not build it, and the promise is simpler: **only final answers are disclosed,** and rows that somebody asks for.
These runs were on loopback. The cost is one round trip to the nearer of two depots, so a wide-area network will miss the 10 ms. Preferring near depots would be the next step, before any guessing.

## What left

`BlindingIT` with `-Dblinding.long=true` plays 72 hours on 12 depots through a storm of network faults, and kills six nodes. It runs all of Northgate's programs but `reached`.

| parcel numbers found, of 21,683 | blinded | the control |
| --- | ---: | ---: |
| on the wire between sites | 4,120 | 21,683 |
| in the tally nodes' heaps, garbage included | 4,120 | 13,431 |
| in one tally node's store, at most | 4,120 | 5,800 |
| in the logs | 0 | 0 |

The 4,120 are exactly the parcels in the answers, so none was disclosed in vain. The ledgers counted 10,587. The control's disks and heaps lack the scans whose windows had passed.
The share is high because several of these programs name many parcels. With `missing` and one count, on three depots, it was 549 of 13,732.
