# A change before a write-off dropped the site's facts

**Found by** an independent, model-written test of the operator's tools, on real processes.

**How it showed.** A site burnt down. While it was silent, one program was edited, one got a table and one was made critical. After the write-off they lacked the alerts for parcels that were last seen there, and a state deleted that site's open cases, with no label. The same changes get 422 a second after the write-off.

**Cause.** A new run waits for each depot's history. The write-off ended that wait as if the history were empty. Only runs that began later were checked for lost facts.

**Fix.** When a write-off holds, each twin suspends the runs that follow another, read the lost facts, and were sealed less of the site than their start needs (`WrittenOffSites.missedBy`). A run that only lags, or whose history was in the shard's arrangements, goes on.

| option | why not, or why |
| --- | --- |
| Refuse a change while any depot is silent | Some depot nearly always is, and a site can also burn a second later |
| Undo the change | The old version has ended, and its state is gone |
| Go on, and label the state's rows too | Alerts would still be missing in silence |
| **Suspend it, and name the remedy** | Chosen. It is what the same change gets after the write-off |

**Test.** `RefusalsOfChangesTest.anEditWhileASiteIsSilentThatIsThenWrittenOff`, with a mutant. The simulator's judge accepts that suspension only if the site is written off and a later run of the program reads its facts.

**Cost.** Such a program gives nothing until its author acts, where it gave mostly right answers before. The runbook now says to make no change while a site may be lost.
