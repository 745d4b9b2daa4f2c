# False alarms, refused versions and slow seeds of the simulator

A campaign of 3,277 seeds had 18 failures. Those that were faults of the fleet have entries of their own. These are the rest. A second model read each change to the judge.

| seeds | what was wrong | now |
| --- | --- | --- |
| 60710144, 60700125, 60700222, 60720041 | A voter was silenced while a program that a write-off had stranded still needed the quorum, or the judge awaited a removed program's progress | Such programs must go on or be removed first, and a removed one's stream must end |
| 60700158 | The operator resumed a program that it had removed as stranded | Any other missing program is a violation |
| 700220 | A row came from a new tick with no need. Another rule, which was still waiting, gave it too, so it seemed overdue | It is overdue unless one engine needs the later tick for it too |
| 10228046 | A refusal was judged by the newest catalog, but a write-off's bound can fall during its round | It is judged by the versions since the call |
| 20380037 | One version's run had lost its state and gone on, and the other's was then taken for stranded | A program that no node shows as suspended must keep every promise |
| 10700015, 60700154 | A divided version may take 24 drafts' steps, but had one draft's bytes. One plan had 2.3 MB | The product allows it 6 MiB (`PlanConventionsTest`) |
| 20700165, 10710023, 10710088 | They passed two minutes on a loaded machine | Unchanged. Alone they pass, in 77, 8 and 27 CPU-seconds |
| 1700133 | A version is refused, since an aggregate reads a relation with both listed and blinded values, and that cannot be split | **Still fails.** It is a known limit, and nothing is lost |

## An open bug

In seed 10500026 a depot can speak but not hear, and its flows are open. It never takes a twin's amendment, yet is neither silent nor without a flow. So the restarted tally nodes said `catching up` until it was mended, though every answer that did not need it came.
The seed passes if `Inlink.unservedMillis` also counts an amendment that has had no reply. We did not keep that, since pacing reads the same figure, and we could not try it at the full size.

## The last campaigns

The aim was 20,000 new seeds on the last commit of the product, and we missed it for want of CPU. Each seed had 120 seconds of its thread's CPU time, and not of the clock, since the machine was overloaded. Half were blinded.

| commit | passed | failed |
| --- | ---: | --- |
| 4ad56fa23 | 2,349 | 10500026, above. 1500460, [since mended](a-threshold-waited-because-its-copy-did.md). 1500279, a version that is too complex to plan. 20500103, which spends 97% of its time planning restarts, and had not ended after seven minutes |
| c532d9b99, the last | 3,340 | 60600054, 900600148 and 950600203 |

In the first two of those, both machines of a site went back to older disks and then served, so its ledger had lost two disclosures.
In the third, a replacement was refused since answers had expired, in a fleet with no retention. It had a write-off and a tally disk that was put back, which can give answers up. We did not confirm that this was the cause.

## What a seed costs

A cold JVM needs 5 to 25 CPU-seconds for an ordinary seed, and a warm one under 2. So a long campaign should be one JVM with many threads.
A third of the rest is the product's planner, and no method has over 2.5% of the samples. We found nothing in the simulator itself that was worth removing.
