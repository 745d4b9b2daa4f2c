# Live rows are appended on the twin's own thread

A live message has a few thousand rows at most. From 16 KiB on, its three phases each woke the workers, which cost more than it saved.
Raising that limit for all appends would have left the smaller arrangements of a backfill on one core. So the caller says how the rows come, and live ones are shared out only from 512 KiB on.

```sh
bin/tallymark bench --seed=41 --history=10 --programs=missing --depots=4 --speed=375 --rate=55560 --replace=0 --analysts=0 --warmup=20 --seconds=25
```

These are a node's twins and workers, at 51,000 facts a second, in three runs each in turn on a busy machine. The runs' sample had no answer to check.

| | before | after |
| --- | --- | --- |
| ms of CPU a second | 65, 67, 67 | 54, 58, 62 |
| times on a core, a second | 248, 251, 237 | 103, 113, 116 |

A depot that catches up on its live flow now has its rows appended by one core. We did not measure that.
