# `apply` is a client, and goes on past a refusal

From CI, `deploy` failed for a changed program and `deploy --replace` for a new one, and neither took a folder or waited.

| option | verdict |
| --- | --- |
| One call that changes all or nothing | Each replacement agrees on its own time with the depots, and cannot be taken back once it has begun |
| Replace everything, since the same rules make no version | 3,000 programs would each be planned again, and `--plan` could say nothing |
| **Compare the texts and the versions of their imports, and change what differs** | chosen. It needs no new call, and is safe to run again |

A module is a file with no output, so there is no list to keep. A syntax error anywhere stops it before the first change.
After a refusal it goes on with what does not import that file, since one analyst's slip should not hold back the others. It then deletes nothing: the refused file may be a program under a new name.

## Times

With 300 of the benchmark's programs, on a fleet with seven million facts and an overloaded machine. These are single runs, with the command's start.

| | one file at a time | 16 at once |
| --- | ---: | ---: |
| `--plan` | 11.1 s | 3.8 s |
| all are new | 13.1 s | 5.5 s |
| none has changed | 6.4 s | 2.9 s |
| 50 have changed | | 11.5 s |

The second column ran on warmer nodes. Pruning all 300 took 9.9 s, one at a time.
