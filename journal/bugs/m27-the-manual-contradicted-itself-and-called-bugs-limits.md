# M27: the manual contradicted itself, and called bugs limits

**Found by** an independent, model-written list of what the documents of 9e5374a43 promise. It named 21 contradictions (C) and 34 bugs that were described as limits (L).

**Cause.** Where a fix failed or was not tried, a sentence beside the promise described what happened. Nothing tested those sentences.

**Fix.** Each has one of four verdicts. *Fixed* means in the product, by the entry that is linked. *Reworded* means that the product was right and a sentence was not. *Design* stays in the manual, for the reason given. *Open* is in [the known issues](../../docs/known-issues.md), and its test is marked `@KnownBug`.
The open ones with a test were run. The others were read against the code and the entries of their fixes.

| id | what | verdict |
| --- | --- | --- |
| C1 | Rows leave a depot, although its data may not be moved | Design: a join across sites needs rows, and `--local-work depots` and `offsite` bound them. The needless columns are [fixed](x26-a-fact-left-with-a-column-that-nobody-needed.md) |
| C2 | A `written_off` answer can be untrue | Design: only an operator can choose that over waiting for ever, and the seal says so |
| C3 | A late read left true rows out | [Fixed](w62-a-late-read-dropped-true-rows.md) |
| C4 | The deletions of a state's difference have no seal | Open: `SealsOfTuplesTest.theDeletionOfATuple…`. The example's dashboard tells such deletions by that, so a fix must change it too |
| C5 | "One loss is known" | Reworded. The known issues count no losses, and link to those that no node can notice |
| C6 | No row comes twice, but one can get two totals | [Fixed](w67-edits-that-could-not-be-handed-over.md). The forms that are left are known issues |
| C7 | No answer waits for more than it needs, but some do | Open: `NeedlessWaitsTest`. The bounded minima have moved out of the limits, and the planned depot in a fleet of two had a test but no entry. Reworded: a read of a reference waits |
| C8 | A fleet heals by itself, but a lost office could not | [Fixed](d39-a-lost-office-never-returned.md). The other stops are known issues |
| C9 | Twins never share a host, but the HTTP call places them in turn | Open, by reading, with no test: only a fleet on several hosts shows it |
| C10 | A resharding makes no version, but a resume during it does | Reworded. One that could never end is [refused](n62-a-resharding-never-ended.md) |
| C11 | A table began before the end of a question | [Fixed](w68-a-table-began-before-the-end-of-a-question.md) |
| C12 | A table needed twice the `retention_for_changes` | Open, with no test. With 16 days kept in the simulator, a table passed a day after an edit of the room's alert. But one passed on 9e5374a43 too, so we have not found the trigger |
| C13 | The same text keeps an earlier build's plan | Open: `NeedlessWaitsTest.orByTheSameText`. It does take the newest schema and modules |
| C14 | A held fact is acknowledged again, but not always without its key | Reworded: the table names the key. See L5 |
| C15 | Seconds are never misread, but are unchecked under a manual clock | Design, and the pages say where the rule holds: played traffic begins in 1970, and Soufflé's files have no dates |
| C16 | 422 if "the outputs differ" | Reworded: one may be added |
| C17 | Only depots have the blinding key | Reworded: the office has it too, so it shares no host with a tally node |
| C18 | A backup guards against a loss, but can seldom be restored | Reworded: it saves the facts. See L22 |
| C19 | A cut-off site "does not wait" after a reboot | Reworded: 1.4 s, or 15 s |
| C20 | A silent depot only delays a program, but a full disk suspends it | Reworded: the delay takes room |
| C21 | A ledger is never too low, but a rolled-back site lacks counts | Reworded: it has them again once it has reached each tally node |
| L1 | An alert is lost if the versions rest it on different scans | [Fixed](w67-edits-that-could-not-be-handed-over.md) |
| L2 | A hidden group gets two totals | [Fixed](w67-edits-that-could-not-be-handed-over.md): it keeps its first, or the change gets 422 |
| L3 | A wrong manual close expires facts | [Fixed](d36-a-wrong-close-and-a-late-retention-deleted-facts.md) for facts within the retention. Design for older ones: a right close has the same bytes |
| L4 | A site is rolled back past what one dead tally node saw | Design: to the others that is a power cut and one dead node, which must not stop a site |
| L5 | A retry with no key can be called late | [Design](d32-an-honest-retry-passed-for-a-guess.md): it has the bytes of a guess at a private value |
| L6 | Nodes may give a row different versions | Design, [with a proof](m15-an-answer-changed-its-version.md#why-nodes-may-still-differ-for-a-streamed-row) |
| L7 | A deployed sum stays short | [Fixed](w61-sums-were-short.md). The same text is C13 |
| L8 | A change loses a state's tuples | [Fixed](w59-a-state-lost-the-changes-that-waited.md) |
| L9 | A longer window leaves facts uncounted | [Fixed](w67-edits-that-could-not-be-handed-over.md) |
| L10 | A table's wait among expired facts does not catch up | Design: the facts that decide it are gone, and the reply says so |
| L11 | Rows catch up that nothing waited on | [Fixed](w66-an-edit-gave-rows-that-were-long-finished.md) beside an unbounded join and before the start. Open for tangled rules: `FinishedRowsTest.norOneOfItsOwn…`. Design for a moved deadline, which is another row |
| L12 | A late read drops a true row | [Fixed](w62-a-late-read-dropped-true-rows.md) |
| L13 | Other totals after every tally disk is lost | Design: only those disks showed what was delivered |
| L14 | A table begins before a question's end | [Fixed](w68-a-table-began-before-the-end-of-a-question.md) |
| L15 | `94001100.0` is stored | [Design](m21-valid-codes-and-dates-were-refused.md): real codes look so. Damaged dates are [fixed](w72-damaged-dates-were-stored.md) |
| L16 | Imported rules can give other rows than their program | [Fixed](w61-sums-were-short.md) for sums. Design otherwise: an import is a text, and runs with its importer's `since` |
| L17 | A fact leaves with other programs' columns | [Fixed](x26-a-fact-left-with-a-column-that-nobody-needed.md) |
| L18 | The latest value of each `time` column goes to the catalog | Open, as a leak: `OrdinaryWorkAfterExpiryTest.aDeadlineThatNoProgramReads…`. To tell only the columns that programs read would bar an edit that comes to read another |
| L19 | Importers show a restricted program | [Fixed](x24-importers-showed-a-restricted-programs-rules.md). Design that an importer's author may open it: they could as well copy the text |
| L20 | An erased customer stays | [Fixed](x25-erased-customers-stayed-in-files.md) for a join with no bound. Design that a node which is down puts the report off: its files still have her |
| L21 | A lost office never returns | [Fixed](d39-a-lost-office-never-returned.md) |
| L22 | A backup on a wall clock is too old to restore | Design: the site would take back closes that answers rest on |
| L23 | A rebooted site waits while two tally nodes are down | Design: they alone might know that it was rolled back. The [paused ones](n57-paused-tally-nodes-kept-a-rebooted-site-down.md) are open in part |
| L24 | A missing snapshot or history holds closes without limit | Design: no timeout stands in for a close. A snapshot that is broken off is [fixed](w63-a-snapshot-was-not-one-change.md) |
| L25 | Changes get 422 for an expired fact's deadline | [Fixed](n61-a-finished-pickup-barred-a-reader-of-a-reference.md) for a finished wait beside a reference. Open at the depots, for an open wait beside a reference, and for states: `RefusalsOfChangesTest.butAFinishedPickup…`, `WaitsBesideReferencesTest.althoughItsWait…` and `OrdinaryWorkAfterExpiryTest.aStateWhoseTuples…` |
| L26 | A table suspends a resumed program | [Fixed](n61-one-program-barred-ordinary-changes.md). Its 422 is C12 |
| L27 | A resharding never ends | [Fixed](n62-a-resharding-never-ended.md) by a refusal. Design that it needs each depot, whose log the new shards read |
| L28 | A runaway keeps a twin from saving | [Fixed](n55-one-busy-program-stopped-every-checkpoint.md) |
| L29 | A join needs up to 11 depots | [Design](../a-join-needs-a-quorum-of-sponsors.md): each silent depot that an answer may pass is one more that a join needs |
| L30 | A reader with no bound bars a retention | Design: its rows cannot be both erased and read. The reply names it, and the admin may delete it. It has left the known issues |
| L31 | `why` is refused for the room's alert | [Fixed](n64-why-refused-a-parcel-with-no-alert.md) |
| L32 | `held` uses up the share of a cap that `why` needs | [Design](x27-questions-used-up-the-caps.md): a cap must stop something, and it stops questions before programs |
| L33 | A lookup takes a slow depot for silent | Open: `QuestionsBesideASilentDepotTest.andIfTheLineIsOnlySlow` |
| L34 | Under `offsite`, a damaged store is deleted | [Design](x23-more-left-a-site-under-offsite.md): it cannot be rewritten without its rows, and the operator has set the limit |

## What formats 11 had added to the manual

| sentence | what became of it |
| --- | --- |
| `why` can say `waiting` for another scan of the same days | A known issue: `WhyOfTheRoomsAlertTest.norForThoseOfTheSameDays` |
| An open wait beside a reference cannot be handed over | A known issue. See L25 |
| Three fixes in the changelog that ask nothing of anybody | Deleted |

The changelog lacked the new query of the example's dashboard, and no page named the column `written_off` of `export`.
The known issue of a late read beside a count with no bound is deleted, since a retention now refuses that read by itself.

## Known issues that had no test

These have one now, beside those above. Each was seen to fail for its reason, and counts steps or virtual time. Unless a module is named, it is the simulator's.

| known issue | test |
| --- | --- |
| Entries of format 1 have no salt | the depot's `OldLogTest.noDigestConfirmsAGuess…` |
| A catalog that goes back forgets disclosures | `WhoseCapTest.whatWasDisclosedCounts…` |
| Old disks count for nothing after `accept-loss` | the catalog's `EmptyVotersTest.andThoseThatComeBackLater…` |
| A busy line becomes thin | `ThinLineTest.theAlertGoesOnWhen…`: 3,173 ms, where 310 is calm |
| A slow spare; slow voters | the depot's `SlowSpareTest.andThatTakesOne…`; `LastingFaultsTest.andThatTakesOnly…` |
| A scanner with no key is always refused | the depot's `PunctualScansTest.aScannerWithNoKey…` |
| Two kinds of state meet each pair of scans | two in `WorkOfBusyKeysTest`: 8.7 and 14 times the work for four times the scans |
| `lost.dl` works at full hours | `FullHoursTest.evenAtFullHours` |
| A row with no time waits for other streams | `CatchUpTest.evenIfItShowsNoTime` |
| A name, an addition or a moved member waits after a removal or a reboot | `NameWithoutVotersTest.andSoMayThose…`, `LostAdditionTest.norAfterTheVoters…` and `MovedNewcomerTest.andAfterTheirReboot` |
| Three forms of rules are refused | `RefusedFormsTest`. The `offsite` one was found again in 2 of 272 random programs |
| Undefined results and estimates are inexact | `UndefinedResultsTest.andOneThatComes…` and `EstimateTest.aFilterOnARare…` |

These still have none.

| known issue | why |
| --- | --- |
| A returning node, gigabytes of state and planning are slow | They show only in seconds of real time, or at the full size |
| A program can be deployed, but not replaced | We did not find one. Both examples that the journal had pinned now pass, and so did 164 random blinded programs with a start |
| An edit evaluates the old version again, and waits for a silent depot | Three scripted tries passed |
| A catch-up that lost every tally disk is suspended; a version comes unasked; nodes differ in a version | Only seeds and the promise check have shown them. One scripted try of the first passed |
| A deploy's retry gets 409 for a changed module; a late fact of formats 5; the ledgers before formats 4 | Not tried. The last two need stores of those builds with such data |
