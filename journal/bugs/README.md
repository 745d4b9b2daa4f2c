# Bugs

Each entry says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost. They are sorted by the subject that their titles name.

## Changes to programs and tables

- [Rows past a suspension stayed at some nodes](rows-past-a-suspension-stayed-at-some-nodes.md)
- [Guards ran out after four tables](guards-ran-out-after-four-tables.md)
- [An edit gave every past `top` again](an-edit-gave-every-past-top-again.md)
- [An edit dropped a table's guard](an-edit-dropped-a-tables-guard.md)
- [A table gave a top a second value](a-table-gave-a-top-a-second-value.md)
- [A report by shift was suspended by a table](a-report-by-shift-was-suspended-by-a-table.md)
- [A lost plan was blamed on another build](a-lost-plan-was-blamed-on-another-build.md)
- [A later version forgot that it reads a reference](a-later-version-forgot-that-it-reads-a-reference.md)
- [A key held a total](a-key-held-a-total.md)
- [A change after a write-off dropped the unclosed facts](a-change-after-a-write-off-dropped-the-unclosed-facts.md)
- [Tables gave second totals in silence](tables-gave-second-totals-in-silence.md)
- [Rows caught up that nobody was waiting on, and one that was owed did not](rows-caught-up-that-nobody-waited-on.md)
- [N61: more ordinary changes were refused, or had their program suspended](n61-one-program-barred-ordinary-changes.md)
- [A state under a lateness read back to its start](a-state-under-a-lateness-read-back-to-its-start.md)
- [A change from before the upgrade kept its old catch-up](a-change-from-before-the-upgrade-kept-its-old-catch-up.md)
- [A change before a write-off dropped the site's facts](a-change-before-a-write-off-dropped-the-sites-facts.md)
- [Rows that catch up at any age met what had expired](rows-that-catch-up-at-any-age-met-what-had-expired.md)
- [`apply` gave up while an edit was planned](n64-apply-gave-up-while-an-edit-was-planned.md)
- [N61: a write-off barred every edit, and a count of a state was refused](n61-a-write-off-and-a-count-of-a-state-were-refused.md)
- [N61: a finished pickup that was due next year barred every change](n61-a-finished-pickup-barred-a-reader-of-a-reference.md)
- [An upgraded state lost its first tuples](an-upgraded-state-lost-its-first-tuples.md)
- [A table gave a group two totals, or left part of a window uncounted](a-table-gave-a-hidden-group-two-totals.md)
- [Edits that could not be handed over passed in silence](w67-edits-that-could-not-be-handed-over.md)
- [An edit gave rows that were long finished](w66-an-edit-gave-rows-that-were-long-finished.md)
- [W60: expired answers came again after a change](w60-expired-answers-came-again-after-a-change.md)
- [W59: a state lost the changes that waited at an edit or at its start](w59-a-state-lost-the-changes-that-waited.md)
- [A change lost or doubled a local day](w58-a-change-lost-or-doubled-a-local-day.md)
- [An edit silenced rows beside a minimum](w56-an-edit-silenced-rows-beside-a-minimum.md)
- [N61: a zone from a table made a daily report read all history](n61-a-zone-from-a-table-made-a-report-read-all-history.md)
- [One report barred every table, and a resume got 412](n61-a-report-barred-tables-and-a-resume-got-412.md)
- [An edit read over a write-off without anybody's consent](an-edit-read-over-a-write-off.md)
- [One rule with no bound widens the catch-up of its whole output](one-unbounded-rule-widens-an-outputs-catch-up.md): open. Seed 1410493 gives true rows that are not owed.
- [W3: rows were given up after eight versions](w3-rows-were-given-up-after-eight-versions.md)
- [W3: a start after a shorter table lost alerts](w3-a-start-after-a-shorter-table-lost-alerts.md)
- [Many tables barred a reader with a start](many-tables-barred-a-reader-with-a-start.md)
- [Rows from before a start came again after two tables](rows-from-before-a-start-came-again-after-two-tables.md)
- [Rows from before a start came after a new text](rows-from-before-a-start-came-after-a-new-text.md)
- [A fixed window was refused just after a table](a-fixed-window-was-refused-just-after-a-table.md)
- [A founding table that was an output handed nothing over](a-founding-table-that-was-an-output-handed-nothing-over.md)
- [A row with no time barred every new table](a-row-with-no-time-barred-every-new-table.md)
- [Replacing a runaway did not cure it](replacing-a-runaway-did-not-cure-it.md)
- [W11: the order of arrival showed around a replacement](w11-order-showed-around-a-replacement.md)
- [K25: a resumed subscriber can get a repeat (fixed in part)](k25-a-resumed-subscriber-can-get-a-repeat.md)
- [A table held its readers back while they were planned](a-table-held-its-readers-back.md): the fence stands for 5 s of planning.
- [K10: The upgrade from version 1 guessed how far answers had come](k10-the-upgrade-from-version-1-guessed-progress.md)
- [A resumed history load left a new column out](a-resumed-history-load-left-a-new-column-out.md)
- [A start lost rows that wait for nobody](a-start-lost-rows-that-wait-for-nobody.md)
- [A change of priority stopped a program for a holiday](a-change-of-priority-stopped-a-program-for-a-holiday.md): four ways of ending the run that was answering.
- [N12: a new table stopped its readers while a depot was off](n12-a-new-version-waited-for-a-depot-that-was-off.md): a look-back was checked against the retention alone.
- [A change of priority left the answering version in its old lane](a-change-of-priority-left-a-version-behind.md): only the newest run was moved.
- [M3: Suspicions about versions, tables and promises](m3-versions.md)
- [W10: a node on an old disk gave the answers of replaced rules](w10-an-old-disk-gave-replaced-rules.md): with no quorum it trusted its own copy of the catalog.
- [W9: a change began behind a subscriber](w9-a-change-began-behind-a-subscriber.md): one node vouched for what another had delivered and forgotten.
- [W5: answers came from a table that was not in force](w5-answers-of-a-table-that-was-not-in-force.md): an answer with no stamp belonged to any time, and only deployed readers guarded the past.
- [N3: a table with an added column suspended the relation's older readers](n3-a-wider-table-suspended-its-readers.md): rows were cut to size only for plans of a later schema.
- [W17: A byte order mark changed a table's first row](w17-a-byte-order-mark-changed-a-tables-first-row.md)
- [An edited or missing founding file gave false answers](an-edited-founding-file-gave-false-answers.md)
- [N4: a change of the catalog was larger than a message](n4-a-change-larger-than-a-message.md)
- [D14: answers could not be derived again after 64 versions](d14-old-versions-were-forgotten.md)
- [A replacement waited for the rest of a log that was written off](a-replacement-waited-for-a-lost-log.md)
- [A replacement waited for closes that a newcomer had never made](a-replacement-waited-for-a-newcomers-closes.md)
- [N19: rules and emptied tables ended depots](n19-rules-and-empty-tables-ended-depots.md): small arrays, compiled rules, guards and restored state.
- [The promise check misread a replacement at a program's start](the-promise-check-misread-a-replacement-at-the-start.md)
- [A plan that was made again lacked the tables before its start](w28-a-new-plan-lacked-the-tables-before-its-start.md)
- [A lost removal and a change of lane cut a depot off from the catalog](a-lost-removal-and-a-change-of-lane-stopped-a-depot.md)
- [A table inherited what an overridden version had given up](a-table-inherited-what-an-overridden-version-gave-up.md)
- [Three divisions between versions that the analysis alone got wrong](three-divisions-that-the-analysis-alone-got-wrong.md)
- [A tally node's fast clock began programs and tables too late](a-fast-tally-clock-began-programs-too-late.md)
- [A late scan lost its alert after a change](a-late-scan-lost-its-alert-after-a-change.md)
- [A replacement by the same text kept its schema](a-replacement-by-the-same-text-kept-its-schema.md)
- [A row with no time falls between two versions](a-row-with-no-time-falls-between-versions.md)
- [One reader barred a table for everybody](one-reader-barred-a-table.md)
- [Rows with no fact were lost, or false, after a change](rows-with-no-fact-were-lost-or-false-after-a-change.md)
- [W37 and W36 again: more spellings, and tables of one column](w37-more-spellings-and-tables-of-one-column.md)
- [A version left its old lane too soon](a-version-left-its-old-lane-too-soon.md)
- [N38: a table suspended sound readers, and a suspended reader barred tables](n38-a-table-suspended-sound-readers.md)
- [W32 to W34: rows that were open at a change](w32-w34-rows-that-were-open-at-a-change.md)
- [An overlap sent rows from before the program's start](an-overlap-sent-rows-from-before-the-start.md)
- [A count by `due` got a total from each version](a-count-by-due-got-two-totals.md)
- [An open window kept a replaced table](an-open-window-kept-a-replaced-table.md)
- [N44: a depot took no more news after the catalog had lost a change](n44-a-depot-took-no-news-after-a-lost-change.md)
- [A change of values lost open rows](a-change-of-values-lost-open-rows.md)
- [A rebuild lost the open rows of a version of format 3](a-rebuild-lost-the-open-rows-of-a-format-3-version.md)
- [A `since` did not accept a write-off once a table had changed](a-since-did-not-accept-a-write-off-after-a-table.md)
- [An empty file wiped a table, with `--no-header`](an-empty-file-wiped-a-table-with-no-header.md)
- [Open deadlines were paired wrongly at a change](deadlines-that-were-open-at-a-change.md)
- [Progress stalls after edits of a sliding threshold](progress-stalls-after-edits-of-a-sliding-threshold.md)
- [N51: under a start, a threshold joined each candidate with each member](n51-a-threshold-joined-each-candidate-with-each-member.md)
- [W49: a replaced table went on raising alerts](w49-a-replaced-table-went-on-alerting.md)
- [Edits were refused for facts that they did not need](edits-were-refused-for-facts-that-they-did-not-need.md)
- [A row waited at the gate for another rule's stream](a-row-waited-for-another-rules-stream.md), with a false alarm and three inexact replies
- [A change deleted the tuples of a state whose key has a time](a-change-deleted-the-tuples-that-were-settled.md)
- [A change loses a state's rows that were still waiting](a-change-loses-a-states-waiting-rows.md)
- [An emptied node lost the rows that follow from tables alone](an-emptied-node-lost-rows-of-tables-alone.md)
- [An edit lost a wait for the tick after a deadline](an-edit-lost-a-wait-for-a-tick.md)
- [A change lost the waits on expired facts](a-change-lost-the-waits-on-expired-facts.md)
- [An added rule stood in for an edited one](an-added-rule-stood-in-for-an-edited-one.md)
- [A scan after a change's time hid an open wait](a-scan-after-a-change-hid-an-open-wait.md)
- [W50: a change lost rows that both versions derive, or gave two totals](w50-a-change-lost-rows-or-gave-two-totals.md)
- [M15: an answer changed its version](m15-an-answer-changed-its-version.md)
- [A tangled program's catch-up took seconds to fall back](a-tangled-catch-up-took-seconds-to-fall-back.md)
- [A table made a version of a text that was never in force](a-table-made-a-version-of-a-text-that-was-never-in-force.md)
- [The console's list of versions closed by itself](the-list-of-versions-closed-by-itself.md)
- [A row of an overridden version came from a peer](a-row-of-an-overridden-version-came-from-a-peer.md)

## Rules and plans

- [M25: two rules that are nearly always slips got no warning](m25-two-slips-got-no-warning.md)
- [A read as of a tick was refused](a-read-at-a-tick-was-refused.md)
- [One busy barcode held up every alert](n60-one-busy-barcode-held-up-every-alert.md)
- [W62: a late read of a reference dropped true rows](w62-a-late-read-dropped-true-rows.md)
- [W61: sums were short, beside a reference and after an upgrade](w61-sums-were-short.md)
- [W57: a wait with no value was given a least length](w57-a-wait-with-no-value-was-given-a-least-length.md)
- [Two passes made up the same variable](two-passes-made-up-the-same-variable.md)
- [`eval` crashed on a minimum that reads a reference](eval-crashed-on-a-minimum-with-a-reference.md)
- [An added column made a running sum short](an-added-column-made-a-running-sum-short.md)
- [W1: the plans of an earlier build kept its faults](w1-old-plans-kept-their-faults.md)
- [W3: a shorter window lost alerts](w3-a-shorter-window-lost-alerts.md)
- [A filter took NaN for the largest number](a-filter-took-nan-for-large.md)
- [M3: suspicions about the language, the engine and long lives](m3-meaning.md)
- [Waits that were too short](waits-that-were-too-short.md)
- [B7: waits that a rule does not need](b7-two-waits-that-a-rule-does-not-need.md)
- [A small program was too costly to plan again](a-small-program-was-too-costly-to-plan-again.md)
- [K37: a count was forgotten, and `explain` accepted too much](k37-a-count-was-forgotten.md)
- [W1: a withheld derivation hid a later one](w1-a-withheld-derivation-hid-a-later-one.md)
- [W18: a full watch missed the later rows of some keys](w18-a-full-watch-missed-later-rows.md): one Bloom filter was asked, and two had to agree.
- [W6: a static relation that was an output kept its founding rows](w6-an-output-kept-its-founding-rows.md): tables were loaded by name alone.
- [P2: evidence outlived its program](p2-evidence-outlived-its-program.md): a lookup first reads the catalog.
- [`programs compare` missed what an added column changes](compare-missed-what-an-added-column-changes.md)
- [A wait with no value hid the other waits of its rule](a-wait-with-no-value-hid-others.md): a division by zero in one window made a whole need empty.
- [R2: a new fleet refused programs for facts that it had never had](r2-a-new-fleet-refused-programs-for-expired-facts.md)
- [M5: heavy programs held up light ones that caught up beside them](m5-heavy-programs-held-up-light-ones.md)
- [A row carries only the columns of the filters that it meets](a-row-kept-the-columns-of-other-rows.md)
- [A `bucket` of unknown width passed for a rounded time](a-bucket-of-unknown-width-passed-for-a-rounded-time.md)
- [A program that could not run was never weighed](a-program-that-could-not-run-was-never-weighed.md)
- [A count that was planned again could tell old repeats apart](a-replanned-count-could-tell-old-repeats-apart.md)
- [A window was divided in its middle](a-day-written-with-a-remainder-was-divided.md)
- [A program that reads no stream made no progress](n39-a-program-of-tables-made-no-progress.md)
- [A bounded `min` waited for its whole bound](n40-a-bounded-min-waited-for-its-bound.md)
- [A flat fee was added once](w38-a-flat-fee-was-added-once.md)
- [W38 again: any variable passed for a key](w38-any-variable-passed-for-a-key.md)
- [The rules of an input were taken for its whole definition](w40-rules-were-taken-for-all-of-an-input.md)
- [A recursion was taken for a report on windows](a-recursion-was-taken-for-a-report-on-windows.md)
- [M13 again: refused rules used up guesses](m13-refused-rules-used-up-guesses.md)
- [W37 and W38: guesses became plain rules](w37-w38-guesses-became-plain-rules.md)
- [A recursion with a constant parcel was split without end](a-recursion-was-split-without-end.md)
- [A stray comma shifted a row](a-stray-comma-shifted-a-row.md)
- [Open alerts were lost when the scan that counts was swapped](open-alerts-were-lost-when-the-scan-was-swapped.md)
- [N46: the complete alert stalls at full hours](n46-the-complete-alert-stalls-at-full-hours.md)
- [A new program took old modules](a-new-program-took-old-modules.md)
- [A second header became a row](a-second-header-became-a-row.md)
- [W54: a semicolon cut a filter short](w54-a-semicolon-cut-a-filter-short.md)
- [One rule's use for open waits excused the loss of another's](one-rule-excused-the-loss-of-anothers-waits.md)
- [W53: two sales of 250 added up to 250](w53-two-sales-of-250-added-up-to-250.md)
- [W51: the complete alert reported parcels that were bagged after a weekend](w51-the-complete-alert-reported-bagged-parcels.md)
- [The last ticks were lost while the office lagged](ticks-were-lost-while-the-office-lagged.md)
- [An importer showed restricted rules](an-importer-showed-restricted-rules.md)
- [A lateness changed an imported program](a-lateness-changed-an-imported-program.md)
- [`apply --prune` deleted a program whose file was empty](apply-pruned-a-program-whose-file-was-empty.md)

## Questions, `why` and `held`

- [One `why` during a resharding halted the twins](why-during-a-resharding-halted-the-twins.md)
- [`why` derived a state's change that never came](why-derived-a-change-that-never-came.md)
- [N64: `why` refused a parcel with no alert](n64-why-refused-a-parcel-with-no-alert.md)
- [W69: listings passed for whole when they were stale, empty or wrong](w69-listings-passed-for-whole.md)
- [W68: a table began before the end of an answered question](w68-a-table-began-before-the-end-of-a-question.md)
- [Questions failed, or mixed two sets of rules, when a node was lost](questions-failed-or-mixed-rules-when-a-node-was-lost.md)
- [A question skipped answers after a table](a-question-skipped-answers-after-a-table.md)
- [`why` ruled a row out while its probe waited](why-ruled-a-row-out-while-its-probe-waited.md)
- [W16: `why` and `held` guessed](w16-why-and-held-guessed.md)
- [`why` was refused for some rules with ticks](why-was-refused-around-ticks.md)
- [X7: `why` used up the critical program's cap](x7-why-used-up-a-programs-cap.md): a question was charged to the program that it was about.
- [K33: `why` disclosed more than it showed](k33-why-disclosed-more-than-it-showed.md): its probes now keep their tokens.
- [Q1: a question was done without its answers](q1-a-question-was-done-without-its-answers.md): a stream that a depot's log does not mention is closed as far as its others.
- [Q1: a question was empty while a depot joined](q1-a-question-was-empty-while-a-depot-joined.md)
- [`why` derived a row that a lost fact had refuted](why-derived-a-row-that-a-lost-fact-had-refuted.md)
- [A lookup waited for a busy depot, and its links were not charged](a-lookup-waited-for-a-busy-depot-and-its-links-were-free.md)
- [M14: sound questions were refused](m14-sound-questions-were-refused.md)
- [W41: `held` listed wrong counts, and rows that would never be answers](w41-held-listed-rows-that-would-never-come.md)
- [W42: `why` refuted an alert that was given, and left out a scan that came too late](w42-why-refuted-an-alert-that-was-given.md)
- [W44: a date in a question counted as consent to a write-off](w44-a-date-counted-as-consent-to-a-write-off.md)
- [W46: a question with a tick began in 1970](w46-a-question-with-a-tick-began-in-1970.md)
- [X14: one `why` sent most of a depot's facts off site](x14-why-sent-whole-facts-off-site.md)
- [X16: `held` passed a program's cap](x16-held-passed-a-programs-cap.md)
- [W42 again: `why` denied rows that span an earlier table](w42-why-denied-rows-that-span-an-earlier-table.md)
- [X14 again: `why` sent a joined column of every fact](x14-why-sent-a-joined-column-of-every-fact.md)
- [`why` showed second totals, and candidates of another version's time](why-showed-second-totals-and-other-versions-candidates.md)
- [`why` read all facts for a window that ends at another relation's column](why-read-all-facts-for-a-window-that-ends-at-a-column.md)
- [`held` showed a second total](held-showed-a-second-total.md)
- [N52: a lookup at one depot needed all of them](n52-a-lookup-at-one-depot-needed-all.md)

## Depots, closes and lines

- [Repeated requests kept a thin line full](repeated-requests-kept-a-thin-line-full.md)
- [A close ahead waited for newer programs](a-close-ahead-waited-for-newer-programs.md)
- [Stuck clocks held a depot's closes without bound](stuck-clocks-held-the-closes-without-bound.md)
- [N57: tally nodes that had only paused kept a rebooted site down](n57-paused-tally-nodes-kept-a-rebooted-site-down.md)
- [N54: one window served every tally node, and took jitter for a queue](n54-one-window-served-every-node-and-took-jitter-for-a-queue.md)
- [Facts expired while the office was lost](facts-expired-while-the-office-was-lost.md)
- [A burst stopped a lone program for good](a-burst-stopped-a-lone-program-for-good.md): an empty pack moved on without a seal.
- [W64: closes passed scans that were on their way, and one 429 held them for ever](w64-closes-passed-scans-that-were-on-their-way.md)
- [W63: a snapshot was not one change](w63-a-snapshot-was-not-one-change.md)
- [N63: a Python snapshot stopped a reference's readers](n63-a-python-snapshot-stopped-the-readers.md)
- [N59: the office expired facts that were still stored, and held up real expiry](n59-the-office-expired-facts-and-held-up-expiry.md)
- [N57: three ways in which a spare stopped a healthy site](n57-a-spare-stopped-a-healthy-site.md)
- [D37: a retry undid a later change](d37-a-retry-undid-a-later-change.md)
- [D36: a wrong year in a close, and a retention that landed late, deleted facts](d36-a-wrong-close-and-a-late-retention-deleted-facts.md)
- [A reference stopped all expiry at depots that are closed by name](a-reference-stopped-expiry-at-the-depots.md)
- [A new depot took a retired depot's clock](a-new-depot-took-a-retired-depots-clock.md)
- [A fleet that was founded for its history forgot how it was to go live](a-history-load-forgot-the-fleets-clock.md)
- [A depot took twice its deadline](a-depot-took-twice-its-deadline.md)
- [A depot that the catalog had lost never had its log registered again](a-lost-depots-log-was-not-registered-again.md)
- [A guard halted old depots](a-guard-halted-old-depots.md)
- [A9: `waiting` missed a depot, or names one too many](a9-waiting-missed-a-depot.md)
- [N16: a depot forgot to go on after a costly entry](n16-a-depot-forgot-to-go-on.md)
- [N17: one silent depot and one deploy stopped running programs](n17-a-silent-depot-stopped-running-programs.md)
- [N12: `may_switch_off` was true before the twins had saved the close](n12-may-switch-off-came-too-soon.md)
- [N13: a new depot never closed, or was never admitted](n13-a-new-depot-never-closed-or-joined.md)
- [N5: the snapshot before expiry ended a depot's owner](n5-a-snapshot-ended-a-depot.md)
- [W2: a scan that was dated ahead lost another depot's count](w2-a-future-scan-lost-counts.md): a moved window had no partition to fall due.
- [A write-off chose the twin that had less](a-write-off-chose-the-twin-that-had-less.md): long after it had gone back to a kept checkpoint.
- [The catalog waited for no site once the founding ones were written off](the-catalog-waited-for-no-site.md)
- [W12: a write-off changed what subscribers had had](w12-a-write-off-changed-the-past.md): only the twins' states were reconciled, and not the answer logs.
- [W9, K27: holidays and stalled programs held changes up](w9-holidays-and-stalled-programs-held-changes-up.md): a depot's promise stands in for its reply.
- [A depot that the catalog had lost halted](a-depot-that-the-catalog-had-lost-halted.md)
- [An answer that needed no close waited for one](a-streamed-answer-waited-for-its-tick.md)
- [W7: a constant relation that recursed through a negation was derived late](w7-a-constant-cycle-was-derived-late.md): needs asked it for their depots while it was empty.
- [N5: two large bodies ended both members of a small depot](n5-two-large-bodies.md): each member counted its own bodies, but not their copies or its peer's.
- [N2: a crowded lane waited for the wrong depot](n2-the-slowest-depot-was-made-to-wait.md): depots are now paced by the streams that a program reads.
- [N5: the answers of one close filled both twins](n5-one-close-filled-the-heap-with-answers.md): held answers lie in pages, and count against the quota.
- [A removal and a write-off waited for each other](a-removal-and-a-write-off-waited-for-each-other.md): a lost node can now be removed in the middle of a move.
- [A rebuild after a write-off gives other answers](a-rebuild-after-a-write-off-gives-other-answers.md): open. No disk is left that has the earlier ones.
- [A backfill kept in step with depots that owed it nothing](a-backfill-kept-in-step-with-depots-that-owed-it-nothing.md)
- [A late try could set a source's offsets again](a-late-try-could-set-a-sources-offsets-again.md)
- [The guard against a late answer only sampled](d24-the-guard-sampled-answers.md)
- [Loosely filled pages counted as room, so a silent depot cost a program](loose-pages-counted-as-room.md)
- [N28: two large uploads halted a site's owner at every start](n28-two-large-uploads-halted-the-owner.md)
- [A silent depot stopped the ticks of every region](n29-a-silent-depot-stopped-all-ticks.md)
- [N32: a small call deposed each owner in turn](n32-a-small-call-deposed-each-owner.md)
- [N34: no spare stood in for an owner without its uplink](n34-no-spare-stood-in.md)
- [A depot that has not joined makes its group wait for all](n41-a-planned-depot-makes-its-group-wait.md)
- [N44: no depot could join after the last was written off](n44-no-depot-could-join-after-the-last.md)
- [N43: a site stayed fenced while the catalog could not commit](n43-a-site-stayed-fenced.md)
- [N44: a site waited after a move before its first start](n44-a-site-waited-after-a-move-before-its-first-start.md)
- [N47: the write-off of a retired site barred changes of programs](n47-a-retired-sites-write-off-barred-changes.md)
- [An owner that was cut from its twins kept its place](an-owner-cut-from-its-twins-kept-its-place.md)
- [M15: a kept late fact was refused when it was sent again](m15-a-kept-late-fact-was-refused-when-sent-again.md)
- [Slow voters stopped a failover](slow-voters-stopped-a-failover.md)
- [A spare that heard nothing was recruited for ever](a-deaf-spare-was-recruited-for-ever.md)
- [An emptied spare is not sent its only chunk again](an-emptied-spare-was-not-sent-its-only-chunk-again.md), which is open
- [A depot's holiday puts off changes of reports on ticks](a-holiday-puts-off-changes-of-tick-reports.md)
- [On a slow line, a depot never learned what the twins had saved](a-slow-line-voided-what-twins-had-saved.md)
- [A write-off had a program planned over and over](a-write-off-had-a-program-planned-over-and-over.md)
- [A clock cut a window of a report](a-clock-cut-a-window-of-a-report.md)
- [N49: a backfill filled a thin line with itself](n49-a-backfill-filled-a-thin-line-with-itself.md)
- [A lane without programs called every depot each second](an-idle-lane-called-every-depot.md)
- [A row that waited at the gate was taken for late](a-row-at-the-gate-was-taken-for-late.md)

## Tally nodes and the catalog
- [A second write-off takes a state for lost](a-second-write-off-takes-a-state-for-lost.md)
- [Twins copied a runaway back and forth](twins-copied-a-runaway-back-and-forth.md)
- [Readers stayed suspended after a lost office](readers-stayed-suspended-after-a-lost-office.md)
- [A restarted node waited for the close of a lost site](a-restarted-node-waited-for-a-lost-sites-close.md)
- [A restart let a runaway finish](a-restart-let-a-runaway-finish.md)
- [A resharding beside a silent depot kept every fact](a-resharding-beside-a-silent-depot-kept-every-fact.md)
- [`why` and `held` missed what the office had](why-and-held-missed-what-the-office-had.md)
- [An election timed out before it had asked](an-election-timed-out-before-it-had-asked.md)
- [`whole` went by missing or old reports](whole-went-by-missing-or-old-reports.md)
- [Old repeats filled every node's first thread](old-repeats-filled-every-nodes-first-thread.md)
- [N62: reshardings that never ended, or left a progress behind](n62-a-resharding-never-ended.md)
- [N62: a later wave stopped both twins of a shard](n62-a-later-wave-stopped-both-twins.md)
- [Live programs lag beside a mass backfill](live-programs-lag-beside-a-mass-backfill.md)
- [A returning twin is slow among thousands of programs](a-returning-twin-is-slow-among-thousands-of-programs.md)
- [A restart took away what a program had earned](a-restart-took-what-a-program-had-earned.md)
- [A reader at a returning node kept deleted tuples](a-reader-at-a-returning-node-kept-deleted-tuples.md)
- [A program waited for an outbox that others filled](a-program-waited-for-an-outbox-that-others-filled.md)
- [A busy tuple's expiry ended every tally node](a-busy-tuples-expiry-ended-every-tally-node.md)
- [A node that lacked nothing copied every answer](n56-a-node-that-lacked-nothing-copied-every-answer.md)
- [N55: one busy program stopped every checkpoint](n55-one-busy-program-stopped-every-checkpoint.md)
- [N53: a returning node ran out of memory at every start](n53-a-returning-node-ran-out-of-memory.md)
- [A slow twin took a program's later stages back to its own pace](a-slow-twin-took-the-later-stages-back-to-its-pace.md)
- [A node with no room stood in, and its shard kept one copy](a-node-with-no-room-stood-in.md)
- [`status` showed no backfill while rows were still being sent](status-showed-no-backfill-of-rows.md)

- [N15: old nodes were sent what they cannot read](n15-old-nodes-were-sent-what-they-cannot-read.md): such changes wait for the upgrade, and a node that slept gets no news of them.
- [N15: a node that had joined could lend a twin to an old build](n15-a-node-that-had-joined-lent-a-twin-to-an-old-build.md): the request itself now shows the build.
- [Each start of a tally node planned costly runs again](each-start-planned-costly-runs-again.md)
- [W4: the guards of an end dropped answers](w4-the-guards-of-an-end-dropped-answers.md)
- [N7: facts that expired during a backfill stopped a lane](n7-expiry-during-a-backfill-stopped-a-lane.md)
- [Steady changes kept a twin from being whole](steady-changes-kept-a-twin-from-being-whole.md): and so a shard's move did not end.
- [N14: a fence outlived the catalog's quorum](n14-a-fence-outlived-the-quorum.md): mended unless the change itself is in doubt.
- [P2: a stale node described programs](p2-a-stale-node-described-programs.md): only answers are served without a quorum.
- [P2: a cut-off node served the earlier program of a name](p2-a-name-passed-to-another-program.md): a name is used again only once enough nodes know that it was given up.
- [N1: A node refused its own cursors and seal ids](n1-a-node-refused-its-own-cursor.md)
- [The catalog waited for nodes that had been removed](the-catalog-waited-for-removed-founders.md)
- [N4: long defaults ended a tally node](n4-long-defaults-ended-a-tally-node.md)
- [W14: voters did not wait for a tally node that had joined later](w14-a-joined-node-was-not-waited-for.md)
- [N8: ordinary programs were suspended, or stayed so](n8-ordinary-programs-were-suspended.md): four causes: filters, savings, lone suspensions and copied progress.
- [N19: state was counted at a fraction of its heap](n19-state-was-weighed-too-lightly.md): indexes of hot keys, needs, and runs of waiting rows.
- [P8: one wide batch got programs suspended that keep nothing](p8-a-wide-batch-suspended-its-readers.md): they take turns at it, and give its room back.
- [K38: a tally node that was cut off looked healthy](k38-a-cut-off-tally-node-looked-healthy.md)
- [K17: plans were outside every quota of memory](k17-plans-outside-every-quota.md): the catalog counted them compressed. Partly fixed.
- [A subscriber that changed nodes often never got through a burst](a-restless-subscriber-never-got-through.md)
- [K27: a twin refused a receiver for ever](k27-a-twin-refused-a-receiver-for-ever.md)
- [A stand-in put both twins of a shard on one machine](a-stand-in-put-both-twins-on-one-machine.md)
- [A move that kept a dead twin did not end (open)](a-move-that-kept-a-dead-twin-did-not-end.md)
- [A renamed variable suspended a stored program](a-renamed-variable-suspended-a-stored-program.md)
- [A twin refused a true seal when a reader of stored rows came back](a-twin-refused-a-true-seal-when-a-store-reader-came-back.md)
- [A suspended program could keep its heap](a-suspended-program-kept-its-heap.md)
- [A few slow programs stopped a whole lane](a-few-slow-programs-stopped-a-whole-lane.md)
- [A lagging twin's answers swamped every node](a-lagging-twins-answers-swamped-every-node.md)
- [The last page of answers had an old progress](the-last-page-had-an-old-progress.md)
- [Emptied twins were whole without the answers](d23-emptied-twins-were-whole-without-the-answers.md)
- [N33: wide rows, or a burst for many subscribers, ran tally nodes out of heap](n33-batches-of-wide-rows-and-of-answers-ended-tally-nodes.md)
- [N35: sound programs were suspended](n35-sound-programs-were-suspended.md)
- [N36: one bit in a list of moves retired another node](n36-one-bit-in-a-list-of-moves-retired-a-node.md)
- [N37: a large catalog, or a fleet with many shards, never started](n37-a-large-catalog-or-many-shards-never-started.md)
- [N44: a move with a dead twin never ended](n44-a-move-with-a-dead-twin-never-ended.md)
- [A neighbour took answers away where a sum wraps around](w39-a-neighbour-took-answers-away.md)
- [A voter that could not rejoin looked healthy](a-voter-that-could-not-rejoin-looked-healthy.md)
- [N33: subscribers that had stopped reading ended a tally node](n33-subscribers-that-stopped-reading-ended-a-node.md)
- [N42: a suspended program could not be mended](n42-a-suspended-program-could-not-be-mended.md)
- [A lagging voter let the last two stores go](a-lagging-voter-let-the-last-stores-go.md)
- [Each repeat of a request brought the catalog again](each-repeat-of-a-request-brought-the-catalog-again.md)

## Disks, backups and upgrades

- [Answers that the release had erased came again](answers-that-the-release-had-erased-came-again.md)
- [An upgrade misjudged old purges and write-offs](an-upgrade-misjudged-old-purges-and-write-offs.md)
- [An upgrade beside a holiday gives no new version](an-upgrade-beside-a-holiday-gives-no-new-version.md)
- [Overload on nearly full disks](overload-on-nearly-full-disks.md)
- [An upgraded fleet had purged through 1970](an-upgraded-fleet-had-purged-through-1970.md)
- [N65: a purge filled the disks, and a full disk leaked the heap](n65-a-purge-filled-the-disks.md)
- [A backfill's writes held up the log's sync](a-backfills-writes-held-up-the-logs-sync.md)
- [Salvaged facts counted twice under a lateness](salvaged-facts-counted-twice-under-a-lateness.md)
- [D39: `ingest` refused what `salvage` printed](d39-ingest-refused-what-salvage-printed.md)
- [D39: a lost office never returned, and good backups were refused](d39-a-lost-office-never-returned.md)
- [An office that loses both disks cannot come back](an-office-that-loses-both-disks-cannot-come-back.md): open.
- [N15: A rolling upgrade stopped at its first node, and one plan stopped a lane](n15-a-rolling-upgrade-stopped-at-its-first-node.md)
- [D10: The old machine of a moved node took its name over](d10-a-moved-nodes-old-machine-returned.md)
- [D9: Backups failed when they were needed](d9-backups-failed-when-they-were-needed.md)
- [D8: One bad block at each member stopped a site for good](d8-two-bad-blocks-stopped-a-site.md)
- [An old disk erased the facts of a site that had been restored](an-old-disk-erased-a-restored-sites-facts.md)
- [D7: A restored site acknowledged facts that broke its closes](d7-a-restored-site-acknowledged-facts.md)
- [D11: `salvage` reported success for output that it could not write](d11-salvage-hid-a-full-disk.md)
- [M1: A power cut erased lines of the audit log](m1-a-power-cut-erased-the-audit-log.md)
- [N9: A disk that hung stopped its depot beside an idle spare](n9-a-hung-disk-looked-healthy.md)
- [D2: Damage in a write-ahead log passed for a torn end](d2-damage-passed-for-a-torn-end.md)
- [D6: one scanner's wrong year expired the facts of another depot](d6-one-wrong-year-expired-the-facts-of-others.md)
- [D1: One passing I/O error condemned an intact store](d1-one-io-error-condemned-a-store.md)
- [W13: answers were delivered before they were synced](w13-answers-were-delivered-before-their-sync.md): a power cut could take back an answer, and the close behind it.
- [A planned removal could take a shard's last copy](a-planned-removal-could-take-the-last-copy.md)
- [An upgrade was reported as silent depots](an-upgrade-was-reported-as-silent-depots.md)
- [D11: Success was reported for what was not written](d11-success-was-reported-for-what-was-not-written.md)
- [D13: changes were confirmed and not made](d13-changes-were-confirmed-and-not-made.md)
- [A backup can lack facts that streamed ahead of their seal](a-backup-can-lack-facts-that-streamed.md)
- [Voters on old disks waited for a node that had been removed](old-voters-waited-for-a-removed-node.md)
- [A backup from after a close ahead was taken for an old copy](a-backup-after-a-close-ahead-was-an-old-copy.md): a depot that rests leaves its log as it is, and the catalog keeps what it must write.
- [N8: twins that kept a checkpoint saved no other](n8-twins-that-kept-a-checkpoint-saved-no-other.md): they now keep a copy of it, and go back to that one at a time.
- [D12: lost changes forked the catalog](d12-lost-changes-forked-the-catalog.md)
- [M3: Smaller points about disks and backups](m3-durability.md)
- [Two twins erased their states to copy each other](two-twins-erased-their-states-to-copy-each-other.md)
- [K30: a capped program held up its twin's checkpoint](k30-a-capped-program-held-up-checkpoints.md)
- [A write-off forgot disks that were lost meanwhile, and waited for a damaged twin](a-write-off-forgot-disks-that-were-lost-meanwhile.md)
- [A threshold waited because its copy did](a-threshold-waited-because-its-copy-did.md)
- [D20: the claims had holes](d20-the-claims-had-holes.md)
- [D21: punctual scans were refused as late](d21-punctual-scans-were-refused-as-late.md)
- [D22: a node opened another fleet's store](d22-a-node-opened-another-fleets-store.md)
- [D25: a new depot took on another's shutdown](d25-a-new-depot-took-on-anothers-shutdown.md)
- [D26: intact facts could not be had back](d26-intact-facts-could-not-be-had-back.md)
- [D27: a lone depot's wrong close expired the fleet's facts](d27-a-lone-depots-wrong-close-expired-facts.md)
- [D28: a site and the catalog that both go back](d28-a-site-and-the-catalog-that-both-go-back.md)
- [D29: a holiday expired fresh answers](d29-a-holiday-expired-fresh-answers.md)
- [M12: operators were told that all was well, and of damage that was none](m12-operators-were-told-the-wrong-thing.md)
- [N30: a program that filled the disk was never suspended, and stopped a higher lane](n30-a-program-that-filled-the-disk-was-never-suspended.md)
- [N36: two damaged twins stopped their lane, and told only the log](n36-two-damaged-twins-told-nobody.md)
- [W35: damaged scratch pages became final answers](w35-damaged-scratch-pages-became-answers.md)
- [W48: new twins accepted a stale backup](w48-new-twins-accepted-a-stale-backup.md)
- [What the fixes of formats 8 left open](what-the-fixes-of-formats-8-left-open.md)
- [A restore from damaged stores stopped searching once the site served](a-restore-from-damaged-stores-stopped-searching.md)
- [D27, D29: retention inferred what time it was](d29-retention-inferred-what-time-it-was.md)
- [What the fixes of formats 9 left open](what-the-fixes-of-formats-9-left-open.md)
- [An ordinary restart passed for a rollback](an-ordinary-restart-passed-for-a-rollback.md)
- [D26: a spare's damaged store was not searched](d26-a-spares-damaged-store-was-not-searched.md)
- [D27: the only depot's played traffic was kept, and what is left](d27-the-only-depots-played-traffic-was-kept.md)
- [Two damaged twins said only that they were catching up](damaged-twins-said-only-catching-up.md)
- [N44: waits that guard a last copy](n44-waits-that-guard-a-last-copy.md)
- [Copies of long messages filled a slow line](copies-filled-a-slow-line.md)
- [A rolled-back site on a thin line took itself for cut off](a-rolled-back-site-on-a-thin-line-took-itself-for-cut-off.md)
- [D32: an honest retry passed for a guess](d32-an-honest-retry-passed-for-a-guess.md): receipts under an `Idempotency-Key`.
- [D33: empty and old sites passed for whole ones](d33-empty-and-old-sites-passed-for-whole.md): founding tickets, the wait after two reboots, and no adoption without a record.
- [D27: a wrong close at most depots expired fresh facts](d27-a-wrong-close-at-most-depots-expired-fresh-facts.md)
- [Rows that streamed past a suspension go with the last tally disk](rows-streamed-before-a-suspension-go-with-the-last-tally-disk.md)

## Privacy and access

- [X25: a damaged store and a join kept erased customers](x25-a-damaged-store-and-a-join-kept-erased-customers.md)
- [X27: questions used up the caps, and alerts were suspended](x27-questions-used-up-the-caps.md)
- [X26: a fact leaves with a column that nobody needs of it (open)](x26-a-fact-left-with-a-column-that-nobody-needed.md)
- [X25: erased customers stayed in the files](x25-erased-customers-stayed-in-files.md)
- [X24: importers showed a restricted program's rules](x24-importers-showed-a-restricted-programs-rules.md)
- [A host that a depot had left kept the blinding key](a-reused-host-kept-the-blinding-key.md)
- [Blinded programs could not be planned again](blinded-programs-could-not-be-planned-again.md)
- [Blinding shortened a wait](blinding-shortened-a-wait.md)
- [X3: A stranger ended a tally node through the console](x3-a-stranger-ended-a-node-through-the-console.md)
- [X2, X4: long symbols and unread audits ended a small depot](x2-long-symbols-ended-a-small-depot.md)
- [X1: an empty program froze the catalog](x1-an-empty-program-froze-the-catalog.md)
- [X2: one wide row ended depots and twins](x2-one-wide-row-ended-nodes.md): a symbol is one word in an engine, and was written out in full for each column.
- [X4: replies had no bound in bytes](x4-replies-had-no-bound-in-bytes.md): they were made whole, on the first thread, and nothing counted them.
- [X5: answers and the audit log filled disks](x5-answers-filled-every-disk.md): nothing looked at the free space.
- [X6: protected values were read by guessing](x6-protected-values-were-read-by-guessing.md): guesses were bounded for one program only, and a cap saw only whole values.
- [X8: a scanner could end its depot, and a depot could halt tally nodes](x8-a-depot-could-end-itself-and-the-tally-nodes.md): a close for ever needed no more than any close, and a peer's lie broke an invariant.
- [M3: Smaller faults in security](m3-smaller-faults-in-security.md)
- [K32: strangers could close a scanner's new connections](k32-strangers-closed-scanners-connections.md): fixed for idle strangers, and not for a flood.
- [K34: depots ran a forged plan](k34-depots-ran-a-forged-plan.md): each now checks it by its own schema.
- [K35: `waiting` named no depot while disclosure was stuck](k35-waiting-named-nobody-for-a-disclosure.md)
- [With TLS, one clock that was years wrong stopped a site](a-clock-that-went-back-stopped-a-site-with-tls.md)
- [K33: a new disk served without the ledger](k33-a-new-disk-served-without-the-ledger.md)
- [The answers of backfills stopped a live program at the disclosure queue](backfills-stopped-a-live-programs-disclosures.md)
- [M13: grants, guesses and caps locked out those who had done nothing wrong](m13-guards-locked-out-the-innocent.md)
- [X13: a replacement, or its dry run, forgot `local_work=depots`](x13-a-replacement-forgot-local-work.md)
- [X15: `move-node` revoked nothing, or the live node](x15-move-node-revoked-nothing-or-the-live-node.md)
- [X17: the console showed or opened restricted programs](x17-the-console-opened-restricted-programs.md)
- [X18: rows, or their times, outstayed `offsite`](x18-rows-and-times-outstayed-offsite.md)
- [X19: the audit log held parcel numbers, and missed refused calls](x19-the-audit-log-held-values-and-missed-refusals.md)
- [X20: a ledger went back with its site's disks](x20-a-ledger-went-back-with-old-disks.md)
- [X20: some guards let a call through if they failed](x20-guards-that-failed-let-a-call-through.md)
- [X18 again: a median passed the `offsite` limit](x18-a-median-passed-the-offsite-limit.md)
- [An overlap sent the new rules' past rows off site](an-overlap-sent-the-new-rules-past-rows.md)
- [X18 and X20: what stays open, and why](x18-x20-what-stays-open.md)
- [X20: a scanner guessed at private values without limit](x20-a-scanner-guessed-without-limit.md)
- [An overlap sent rows off site against `local_work=depots`](an-overlap-sent-rows-against-local-work.md)
- [M20: four sign-ins failed](m20-four-sign-ins-failed.md)
- [X21: a stale tag passed for an unknown node](x21-a-stale-tag-passed-for-an-unknown-node.md)
- [X22: overlapping versions sent rows off site that never became answers](x22-overlaps-sent-rows-that-were-no-answers.md)
- [X23: under `offsite`, more left a site than a program needs, and copies outlasted the limit](x23-more-left-a-site-under-offsite.md)
- [A purge brought a deleted customer's row back](a-purge-brought-a-deleted-row-back.md)
- [An expired deletion left its values](an-expired-deletion-left-its-values.md)
- [A computed wait kept an expired tuple](a-computed-wait-kept-an-expired-tuple.md)
- [A reader with no bound kept deleted customers](a-reader-with-no-bound-kept-deleted-customers.md)
- [Three real files kept a purged customer](three-real-files-kept-a-purged-customer.md)

## Files, times and commands

- [W72: damaged dates were stored, and the zone MST gave no rows](w72-damaged-dates-were-stored.md)
- [W71: the example's dashboard said that lost parcels had turned up](w71-the-dashboard-miscounted.md)
- [W70: the console and `status` were green while no alert could come](w70-all-was-green-while-no-alert-could-come.md)
- [W65: importers ran rules that no file had](w65-importers-ran-rules-that-no-file-had.md)
- [In a pipe, one silent depot made the other depots' scans late](one-silent-depot-made-the-others-scans-late.md)
- [D35: `apply --prune` deleted a program that had a file](d35-apply-pruned-a-program-that-had-a-file.md)
- [D34: an empty file deleted every key](d34-an-empty-file-deleted-every-key.md)
- [A misnamed file passed for an empty table](a-misnamed-file-passed-for-an-empty-table.md)
- [`export` ended at a node that was behind](export-ended-at-a-node-that-was-behind.md): a node's last page passed for the end of the answers.
- [Four fleet commands reported what they had not done](four-faults-of-the-fleet-commands.md): a restore went to the wrong disk, among others.
- [`ingest` stores a row again once a column is added](ingest-stores-a-row-again-after-a-new-column.md)
- [N10: After a power cut soon after `up`, no node started](n10-a-power-cut-after-up-emptied-the-runtime.md)
- [D3: A history load skipped rows, and closed their time](d3-a-history-load-skipped-rows.md)
- [D4: `ingest` stored a default in place of a value](d4-ingest-dropped-a-new-column.md)
- [W17: `eval` and `^` changed or dropped values](w17-eval-and-whole-powers-changed-values.md): old facts, whole powers, and tabs in symbols.
- [A finished `ingest --history` could not be run again](a-finished-history-could-not-be-run-again.md)
- [M15: reports were out of date](m15-reports-were-out-of-date.md)
- [M16: the console lost drafts, and said that all was well](m16-the-console-lost-drafts-and-said-all-was-well.md)
- [W36: two stray quotes swallowed the scans between them](w36-two-stray-quotes-swallowed-scans.md)
- [W37: files were misread in silence](w37-files-were-misread-in-silence.md)
- [W37 again: stray dates vouched for seconds](w37-stray-dates-vouched-for-seconds.md)
- [A copy in the console lost its readers and its place of work](a-copy-in-the-console-lost-its-guards.md)
- [M15: `status` hid facts that were set aside](m15-status-hid-facts-that-were-set-aside.md)
- [A slip in `where` matched nothing](a-slip-in-where-matched-nothing.md)
- [A spreadsheet's error was stored as a parcel](a-spreadsheets-error-was-stored-as-a-parcel.md)
- [A unit of time turned off the check for dates](a-unit-of-time-turned-off-the-check-for-dates.md)
- [A history was closed before one of its rows was refused](a-history-was-closed-before-a-row-was-refused.md)
- [W52: days, short dates and seconds were taken for milliseconds](w52-days-and-seconds-were-taken-for-milliseconds.md)
- [M21: valid codes and dates were refused](m21-valid-codes-and-dates-were-refused.md)
- [Rounded seconds were stored](rounded-seconds-were-stored.md)
- [W37 again: short dates, seconds of other years, and `where`](w37-short-dates-and-seconds-of-other-years.md)
- [D30: sources closed over a history](d30-sources-closed-over-a-history.md): a depot is founded with the claim, and only success withdraws it.
- [W55: the console dropped warnings and called an open span complete, and forgotten quotes passed](w55-the-console-misled.md)
- [M22: alarms blinked, stayed on, or stayed green, and `status` took silence for refusal](m22-alarms-blinked-or-stayed-green.md)
- [A fleet with a history took seconds for milliseconds](a-fleet-with-a-history-took-seconds-for-milliseconds.md)
- [A reader of a reference passed for a reader of all history](a-reader-of-a-reference-passed-for-a-reader-of-all-history.md)

## Kafka, PostgreSQL and the clients

- [Rows that could be read once emptied a reference](rows-that-could-be-read-once-emptied-a-reference.md)
- [One sink renamed the table of another](one-sink-renamed-the-table-of-another.md)
- [Late copies of a snapshot undid a later one](late-copies-of-a-snapshot-undid-a-later-one.md)
- [A source of two references skipped records](a-source-of-two-references-skipped-records.md)
- [A merge of many partitions fell behind](a-merge-of-many-partitions-fell-behind.md)
- [A first load missed a tombstone](a-first-load-missed-a-tombstone.md)
- [M24: a tuple's seal got 410, and `versions` named the wrong table](m24-a-tuples-seal-and-a-versions-table.md)
- [A running source did not merge partitions](a-running-source-did-not-merge-partitions.md)
- [M24: an append that was stored got 412](m24-a-stored-append-got-412.md)
- [A reference's source read changes twice](a-references-source-read-changes-twice.md)
- [Python's `ask` said that facts had expired, with no retention](pythons-ask-said-that-facts-had-expired.md)
- [N58: a subscriber with short connections got the same answers for ever](n58-short-connections-got-the-same-answers.md)
- [D38: an ordinary change feed could not keep a reference](d38-a-change-feed-could-not-keep-a-reference.md)
- [The Kafka source closed while Kafka took no records](the-kafka-source-closed-while-kafka-took-no-records.md)
- [The Kafka source used another fleet's offsets](the-kafka-source-used-another-fleets-offsets.md)
- [The Kafka source passed what a restored depot lacked](the-kafka-source-passed-what-a-restored-depot-lacked.md)
- [The clock took a depot from its Kafka source](the-clock-took-a-depot-from-its-kafka-source.md)
- [The Kafka source passed records that compaction had deleted](the-kafka-source-passed-compacted-records.md)
- [The PostgreSQL sink advanced the table of a deleted program](the-postgresql-sink-advanced-a-dead-table.md)
- [A new sink skipped answers that expired while it ran](a-new-sink-skipped-answers-that-expired.md)
- [D5: The Kafka source skipped records after a power cut](d5-the-source-skipped-records-after-a-power-cut.md)
- [W8: The Kafka source closed over scans that were still to come](w8-the-source-closed-over-scans-to-come.md)
- [W15: Clients passed a part off as the whole](w15-clients-passed-a-part-off-as-the-whole.md)
- [W17: The locale, the console and the Java client changed values](w17-clients-changed-values.md)
- [N11: Clients stalled in silence](n11-clients-stalled-in-silence.md)
- [M3: Smaller faults of the commands and connectors](m3-smaller-faults-at-the-edges.md)
- [A depot that its clients close began to close by the clock](a-listed-depot-closed-by-the-clock.md)
- [The Kafka source believed a leader that had been deposed](the-kafka-source-believed-a-deposed-leader.md)
- [D19: the Kafka source forgot epochs](d19-the-kafka-source-forgot-epochs.md)
- [D20: one Kafka source closed over another, and a standby stored records twice](d20-one-kafka-source-closed-over-another.md)
- [M10: sinks stood still, and looked well](m10-sinks-stood-still-and-looked-well.md)
- [M11: pages never ended, and Python repeated answers](m11-pages-never-ended-and-python-repeated-answers.md)
- [M18: Python's `subscribe` gave no `Caveat`](m18-pythons-subscribe-gave-no-caveat.md)
- [M19: the PostgreSQL sink hid suspensions under repeatable read](m19-the-postgres-sink-hid-suspensions.md)
- [The Kafka source trusted epochs that repeat](the-kafka-source-trusted-epochs-that-repeat.md)
- [The Kafka source waited for its group](the-kafka-source-waited-for-its-group.md)
- [W37: the Kafka source took seconds for milliseconds](w37-the-kafka-source-took-seconds-for-milliseconds.md)
- [The Kafka source stopped for records that it had read](the-kafka-source-stopped-for-records-that-it-had-read.md)
- [An old record's reject was deleted at once](an-old-records-reject-was-deleted-at-once.md)
- [Java's ask hid that facts had expired](javas-ask-hid-that-facts-had-expired.md)
- [The Kafka sink never forgot a failure](the-kafka-sink-never-forgot-a-failure.md)
- [The Kafka source trusted a position in a lost log](the-kafka-source-trusted-a-position-in-a-lost-log.md)
- [A far mark stopped the Kafka source at every start](a-far-mark-stopped-the-kafka-source.md)
- [A Kafka source closed over a history that was being loaded](a-kafka-source-closed-over-a-history.md)
- [A stray clock vouched for seconds in Kafka](a-stray-clock-vouched-for-kafkas-seconds.md)
- [D31: exact times were rejected as rounded](d31-exact-times-were-rejected-as-rounded.md)
- [N50: a fetch quota stopped the Kafka source](n50-a-fetch-quota-stopped-the-kafka-source.md)
- [N50: a missing topic held a connector up in silence](n50-a-missing-topic-held-a-connector-up.md)
- [A `_held` table came only with the first look](a-held-table-came-only-with-the-first-look.md)

## Checks and tests
- [M27: the manual contradicted itself, and called bugs limits](m27-the-manual-contradicted-itself-and-called-bugs-limits.md)
- [Two false alarms about lost sites](two-false-alarms-about-lost-sites.md)
- [Some seeds spend minutes in the planner (open)](seeds-spend-minutes-in-the-planner.md)
- [Seven mutants had lost their tests, and a merge's run saw one of them](seven-mutants-had-lost-their-tests.md)

- [The simulator removed a program whose lane it was changing](the-simulator-removed-a-program-whose-lane-it-was-changing.md)
- [M26: the benchmark's check of the complete alert spilled 50 GB](m26-the-check-of-the-complete-alert-spilled.md)
- [A test of the console took a site's first pair for granted](a-test-of-the-console-took-the-first-pair-for-granted.md)
- [A browser test raced the console's redirect](a-browser-test-raced-the-consoles-redirect.md)
- [The simulator excused rows for tables that a program does not read](the-simulator-excused-rows-for-unread-tables.md)
- [`why` judged by the next tick, and was refused for mixed columns (K35)](why-judged-by-the-next-tick.md)
- [M4: tests that failed now and then](m4-tests-that-failed-now-and-then.md)
- [Variants that were tried from outside](variants-tried-from-outside.md)
- [M4: what the simulator let through](m4-the-simulators-excuses.md)
- [The simulator's campaigns after the fixes](simulator-campaigns-after-the-fixes.md)
- [M4: the simulator did what no node would](m4-three-faults-of-the-simulator.md)
- [What the fixes cost in speed](what-the-fixes-cost.md)
- [The checks from outside, after the fixes](promise-check-after-the-fixes.md)
- [The checks from outside, a second time](checks-from-outside-a-second-time.md)
- [The checks from outside, a third time](checks-from-outside-a-third-time.md): what the promise check had let pass, and writers that race closes.
- [The checks from outside, a fourth time](checks-from-outside-a-fourth-time.md): tables before a start, and columns that need not leave a depot.
- [The long checks at the end of the round](long-checks-at-the-end-of-the-round.md): power cuts, the differential comparison and 20 scenarios, on a new seed.
- [Where the known bugs stand](where-the-known-bugs-stand.md)
- [What the scripted check found, run by run](what-the-scripted-check-found.md)
- [Checks from outside found a stalled lane and two leaks in the store of files](checks-from-outside-on-the-store-of-files.md)
- [False alarms, refused versions and slow seeds of the simulator](false-alarms-and-slow-seeds-of-the-simulator.md)
- [The last checks from outside found no lost fact and no wrong answer, and left a part undone](the-last-checks-from-outside.md)
- [N45: nodes ran the compiler pass that the tests avoid](n45-nodes-ran-the-compiler-pass-that-the-tests-avoid.md)
- [W47: the judge misread runs that were cut short](w47-the-judge-misread-runs-that-were-cut-short.md)
- [A seed's replay depended on the collector](a-seed-depended-on-the-collector.md)
- [The judge of late facts was too mild, and had a false alarm](m17-the-judge-of-late-facts.md)
- [A busy machine looked like a hung seed](m17-a-busy-machine-looked-like-a-hung-seed.md)
- [`why` judged candidates by the wrong version](why-judged-candidates-by-the-wrong-version.md)
- [A test waited for a process id that had been reused](a-test-waited-for-a-reused-process-id.md)
- [A test took a node for paused too soon](a-test-took-a-node-for-paused-too-soon.md)
- [A test subscribed at every step, and time stood still](a-test-subscribed-at-every-step.md)

## Others

- [What is open in formats 11](what-is-open-in-formats-11.md)
- [A test of copies failed now and then, by two faults of its own relay](a-test-of-copies-took-a-slow-relay-for-a-lost-piece.md)
- [A batch that got 413 was never split](a-batch-that-got-413-was-never-split.md)
- [A try that had been given up undid a later change](an-abandoned-try-undid-a-later-change.md)
- [A step went on before its verdict was written](a-step-went-on-before-its-verdict-was-written.md)
- [N18: work began again sooner than it could finish](n18-work-began-again-too-soon.md)
- [N6: one wrong or early time was believed by the whole fleet](n6-one-wrong-time-was-believed.md)
- [N6: an answer of the far future put off every change](n6-a-future-scan-put-off-every-change.md): the fleet chose its time in silence.
- [K28 and K29: two limits that stay, and one that went](k28-k29-limits-that-stay.md): each of the two would need facts that are gone, or would take an answer back.
- [K36: trials and descriptions were not of what runs](k36-trials-and-descriptions-were-not-of-what-runs.md): each compiled the bare source.
- [V4: a call that was cut short did not say so](v4-a-call-cut-short-did-not-say-so.md): its 503 now says that it may have taken effect.
- [N20: age wore the fleet out](n20-age-wore-the-fleet-out.md)
- [M2: lesser promises that are still broken](m2-lesser-broken-promises.md): none is fixed, and most have a test that is expected to fail.
- [N4: a message that did not fit a frame halted its sender](n4-messages-that-did-not-fit.md): defaults and held rows were not measured.
- [A lost addition to the schema lent its values to the next one](a-lost-addition-to-the-schema-lent-its-values.md)
- [M3: the suspicions about recovery and load](m3-recovery-and-load.md)
- [M3: the suspicions about a fleet's size and age](m3-node-size.md)
- [N31: slow was taken for dead, while every health was 200](n31-slow-was-taken-for-dead.md)
- [N44: stops that needed an operator](n44-stops-that-needed-an-operator.md)
- [N48: lost messages were sent again at every acknowledgement](n48-lost-messages-were-sent-again-at-every-acknowledgement.md)
- [A reference's reader could not catch up once facts had expired](a-references-reader-could-not-catch-up-after-expiry.md)
