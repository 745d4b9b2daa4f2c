# The whole target in its steady state

## The first question for more machines

[Both earlier runs](the-first-runs-of-the-whole-target.md) failed in their backfill, so nobody has seen 600 depots feed 3,011 live programs. On 32 cores, 60 depots gave a p99 of 68 and 265 ms. One machine cannot hold ten times the senders.
**With one hour of history, so that memory plays no part, where do the waits go at 600 depots, calm and at the peak, while programs are replaced?**

With 19 machines for the depots, the slowest commit came 46 ms after a close was due, only because 63 processes shared 8 cores. That would hide the rest, so this run has 39.
