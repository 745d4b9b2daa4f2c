# TLS is done by BoringSSL

## The problem
Depots run without the optimizing compiler, and only that compiler uses the processor's AES and carry-less multiplication.
[An earlier trial](tls-and-who-may-say-what.md) found no gain from a native library, but it had no backfill. In a burst, about 76 bytes leave a depot for each stored fact, all on its first thread.

A loop over records of 16 KiB, under `-XX:TieredStopAtLevel=1` on a busy machine, one run:

| the JDK's cipher | ns a byte | so for the hub's 200 million facts |
| --- | ---: | ---: |
| AES-256-GCM | 35.5 | 540 s |
| ChaCha20-Poly1305 | 8.9 | 135 s |

That is 2.7 µs a fact, twice the whole pass that makes the rows, on the thread that also takes scans and closes. The target for the burst is 600 s.
No run on one machine showed it, since those have no TLS unless asked. Profiles of 600 depots did: 12% to 32% of a depot's samples were in TLS.

## Options
| | verdict |
| --- | --- |
| Prefer ChaCha20 | Needs no library, but is still 0.7 µs a fact. |
| The optimizing compiler for the cipher alone | The JVM cannot keep other methods from being profiled, which is the memory that depots save. |
| `--busy-depots` at the hub | An operator must know of it, and every other depot still pays. |
| **BoringSSL, through netty-tcnative** | Chosen. It is one line in `Tls`. Certificates are still judged by `PeerCheck`. |

It costs a native library of under 3 MB, which the fleet's image unpacks once for all processes.
