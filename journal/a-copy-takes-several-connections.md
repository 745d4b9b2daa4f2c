# A copy takes several connections

**The problem.** At the full size an emptied tally node copied 55 MiB a second, and was no full copy after six minutes. The target of two minutes needs 140 and more. On loopback the same code copied 320 MB a second, with TLS.

**Wrong guesses:** TLS, the window of 4 MiB, and the copies that a chunk goes through. Plain TCP between two of those virtual machines showed the cause. **One connection carried 66 MB a second,** four between the same pair 301, and five senders 351. Their disks synced 325.

| option | verdict |
| --- | --- |
| Copy from several nodes | Only one other has the shard |
| A connection for each lane | The normal lane has five sixths of the bytes |
| Compress the files | Tokens and bit-packed columns do not compress |
| **Large messages of copies take turns on six further connections** | Chosen. The protocols already allow any order |

The sender opens them when it first has such a message, and its greeting says what they are for, so the peer does not take one for its usual route. Until one is open the usual connection serves, so nothing depends on them.
They lie on different event loops, and the lender's answers no longer wait behind a chunk. The window is now 16 MiB. Through the fault proxy there is still one connection.

## Measured

We capped every socket of a fleet on loopback at 66 MB a second, with `SO_MAX_PACING_RATE` from a preloaded library. The kernel had no `netem`, so there was no delay. Then we killed `t0`, and deleted its data before it started again:

```sh
bin/tallymark bench --seed 7 --depots 4 --rate 120 --analysts 30 --depots-named 600 --tls --up=--tally-heap=3g --incident=kill:t0@12+2
```

| one run each, at a load of 100 to 150 on 32 cores | before | after |
| --- | ---: | ---: |
| MB copied, of both lanes | 827 | 611 |
| seconds for that | 14.8 | 3.8 |
| MB a second | 56 | 162, and about 240 once the connections were open |

The first figure is what the full size had shown. In the first run some files were merged away while they were fetched. All 1,344 sampled answers of the second were right.
At 240 MB a second, 16 GiB take 72 s. **That was not measured at the full size,** where the node must also sync them, and then open its programs' state.
