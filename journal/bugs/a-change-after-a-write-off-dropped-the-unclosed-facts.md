# A change after a write-off dropped the unclosed facts

**Found by** an independent, model-written test of the operator's tools, on real processes. So were the two stops below.

**How it showed.** A site had closed through 12 h and taken a scan of 30 h, which the shards had, when it burnt down. After the write-off a priority, an edit, a table and a resharding were all accepted at 34 h. Two alerts never came, and states deleted that scan's tuple early or never, with no label. Programs that were left alone were right.

**Cause.** The lost facts were taken to end at the site's last close. But running programs keep what the site sent above it.

**Fix.** Each data message of a depot already names the end of its log. It now also has the newest clock in that log. A twin keeps the greatest in its checkpoint and reports it in the write-off's round. For a program that was running, the lost facts end there, so every check of a new run has the same bound.

| option | why not |
| --- | --- |
| The twins read the clocks from what they get | That parses every row on the path of each scan, and a tuple's stamp is not its fact's clock |
| The close plus the allowance | A manual clock or a lagging source has no such bound |
| The same bound for new programs | They never had those facts, and each answer that needs them is labeled |

**A regression.** An independent, model-written attack showed that one fact with a wrong year barred every change until that year, even in a stream that no program read. The message now names each stream that has facts above its close (`NewestFacts`), and a twin counts only those that its lane reads. In a stream that is read, such a fact still bars all programs, which is a known issue. The catalog would need a bound for each stream, and each check of a new run its streams.

**Cost.** About 7 bytes for each data message, and as many for each stream that it names. A write-off of an earlier build keeps its old bound.

**A checker changed.** The simulator's judge took a refusal for right only if the run reached a close of the site. It now also counts the newest fact that its own scanner had sent there, for programs from before the write-off.

## Two stops

| how it showed | cause | fix |
| --- | --- | --- |
| A write-off suspended programs that read only other depots, if they had been changed while the site was silent | [The fix for such changes](a-change-before-a-write-off-dropped-the-sites-facts.md) never asked which depots a program reads | `DepotsRead` asks what questions ask, for every version and its tables. If it cannot tell, the program is suspended |
| The write-off of a depot whose nodes had never started barred every reader of all history | "All facts" reaches "no close", since both are the least time | A site has lost nothing if the catalog has no log of it, and cannot have forgotten one |

**Still open.** The same test found that a state which the write-off has suspended refuses every replacement, and each refusal named a later start that was refused in turn. A new version must also give the difference that the suspended one owes (`StateStart.overdue`), and that reads the lost facts from any start. The refusal now says so. To leave that difference out under `--no-handover` would need each log to stop waiting for it, and was not built.

**Tests.** `ChangesBesideALostSiteTest`, each fix with a mutant, but for the refusal of the suspended state. Without that fix, `aStateThatWasEditedMeanwhile…` fails on a refusal that names a later start.
