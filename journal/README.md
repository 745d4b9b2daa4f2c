# The journal

One entry for each key decision: the problem, the options, what failed and why we chose. Each says which of its
figures were measured and which options were only reasoned about. An entry describes the code as it was then.

## Language and analysis
- [Reading rules, and lowering them to one small form](reading-and-lowering-rules.md): every construct becomes one of five literals, and no text can hang the front end.
- [Needs are symbolic upper bounds, not a matrix of differences](needs-are-symbolic-bounds.md): how a need comes out exact to the millisecond, through buckets and recursion.
- [A point enters the rules above it with the need that it has on its own](a-point-lends-its-own-need.md): why an upper negation may not wait for less than the one beneath it.
- [One number orders a temporal cycle](levels-order-a-temporal-cycle.md): which recursion through negation is accepted, and in what order it is decided.
- [Arithmetic is taken for monotone only where intervals prove it](arithmetic-is-monotone-only-where-proved.md): thresholds and needs near overflow, and NaN.

## Planning
- [Rewrites never change a need, and forgetting follows the need that is there](rewrites-never-change-a-need.md): an answer's label does not depend on the layout.
- [Placing steps on shards](placing-steps-on-shards.md): where a candidate may be, so that it meets all its witnesses.
- [Counts: ranks where an answer must stream, shares where a window closes](counting-by-rank-and-by-shares.md): exact counts, though private columns stay at home.
- [A recursion sends its inputs once](a-recursion-sends-its-inputs-once.md): what recursion really sent, once it was counted.
- [Aggregates are folded as their rows come](aggregates-are-folded-as-rows-come.md): running totals, and exact partial minima, maxima, means and panes.
- [A later row supersedes an earlier one](a-later-row-supersedes-an-earlier-one.md): what a `.state` keeps, and who remembers answers.
- [Roundabout negations become plain ones](roundabout-negations-become-plain-ones.md): a count of zero, a negated union and a negated join get the plan of `missing`.
- [Only the scans of containers are gathered](only-containers-scans-are-gathered.md): a semi-join against a chain of joins, and which shard gathers.

## The engine
- [One index for sets, ranges and hot keys](one-index-for-sets-ranges-and-hot-keys.md): one structure to find repeats and ranges, at any skew.
- [Waiting rows lie in runs](waiting-rows-lie-in-runs.md): the first engine was slower than Soufflé, from cache misses.
- [Symbols that need no dictionary](symbols-that-need-no-dictionary.md): barcodes packed into 64 bits.
- [State that outgrows memory is mapped](state-that-outgrows-memory-is-mapped.md): pages of a scratch file against rows in RocksDB, and what they cost the hot path.
- [Nothing takes as long as the state](nothing-takes-as-long-as-the-state.md): growing, sweeping, collecting and saving in slices, at 20 million parcels.
- [A hot parcel made state reads quadratic](a-hot-parcel-made-state-reads-quadratic.md): a fault that counting steps found and the benchmark did not.
- [`eval` closes its own streams](eval-closes-its-own-streams.md): how a run on files forgets as it goes.

## Flows and tally nodes
- [Every sender is a log, and every receiver is idempotent](every-sender-is-a-log.md): one kind of recovery for all three kinds of link.
- [Answers and their evidence are kept at every tally node](answers-and-evidence-at-every-node.md): why a subscriber can resume anywhere.
- [A cursor names the answers that ran ahead](a-cursor-names-what-ran-ahead.md): resuming without repeats from before the last `progress`.
- [A slow lane is a place in the log](slow-lanes-are-places-in-the-log.md): slowing one program without slowing the others.
- [A twin must not stop its node, nor its twin](a-twin-must-not-stop-its-node.md): threads and checkpoints, and a wrong guess about the tail.
- [What a returning twin cost the other one](a-twin-that-returns.md): three stalls, none of them the loss itself.
- [Compressing what leaves a depot](compressing-what-leaves-a-depot.md): 3.4 times fewer bytes, and a check that nearly went blind.
- [A runaway is known by proportion](a-runaway-is-known-by-proportion.md): telling a runaway program from a busy one.
- [What unshared programs cost](what-unshared-programs-cost.md): the figures that sharing has to beat.
- [A cut wakes only whom it can move](a-cut-wakes-only-whom-it-can-move.md): 3,000 programs on a twin, under the seals of 600 depots.
- [An overloaded twin slows the pack](an-overloaded-twin-slows-the-pack.md): telling a heavy program from a busy twin, and a halt that was no bug.
- [Answers are written behind](answers-are-written-behind.md): what an answer and a subscriber cost a node.
- [A lane is a twin of its own](a-lane-is-a-twin-of-its-own.md): why the lanes share nothing, not even rows.
- [One pass over a depot's log serves all twins](one-pass-serves-all-twins.md): a cache, a convoy, and Zstandard.
- [A depot reads its history on workers, and spools extracts](history-is-read-on-workers-and-spooled.md): the hub's one thread was the limit.
- [Lower lanes have a higher nice value](lower-lanes-have-a-higher-nice-value.md): who gets a full machine's CPU first.
- [A backfill has a flow of its own](a-backfill-has-a-flow-of-its-own.md): cohorts, in place of a rate.
- [A seal names programs in groups](seals-name-programs-in-groups.md): and repeats no list that the twin has.
- [A mass backfill takes few passes](a-mass-backfill-takes-few-passes.md): five reasons why 3,000 programs did not become live.
- [A backfill is held to a rate](a-backfill-is-held-to-a-rate.md): why windows do not protect a twin from 600 depots.
- [Sharing is a filter in front of each program's engine](sharing-is-a-filter.md): why there is no engine for a whole shape.
- [A shelf for broad extracts](a-shelf-for-broad-extracts.md): a semi-join that spares a program the scans of other parcels.
- [A sieve sifts in the order of time](a-sieve-sifts-in-the-order-of-time.md): `missing` with fifty bounds in the memory of one.
- [What a scan costs a twin](what-a-scan-costs-a-twin.md): taking the sieve's work off the close's path, with 20 million parcels.

## Arrangements
- [Programs search shared arrangements in place](programs-search-arrangements-in-place.md): memory follows the facts, and batch operators only sift. It replaces the sieve and the shelf.
- [A candidate is sifted by its own deadline](a-candidate-is-sifted-by-its-own-deadline.md): waits whose length is a column or a static value search arrangements too.
- [A twin orders its arrangements](a-twin-orders-its-arrangements.md): who decides their columns, and why each lane has its own.
- [Narrow recursions share what they gather](narrow-recursions-share-what-they-gather.md): the sum of 3,000 programs, and its largest terms.
- [A burst of deploys is backfilled in one pass](a-burst-of-deploys-is-backfilled-in-one-pass.md): and history is skipped, even past a wrong clock.
- [A state keeps only what has held for a day](a-state-keeps-only-what-has-held-for-a-day.md): the rest is searched among the facts.
- [Rows are compressed once, room is reserved at deploy, and a full lane gives up the fewest programs](rows-are-compressed-once-and-room-is-reserved.md): where the bytes go at the full size.
- [Arranged rows are packed by the bit](arranged-rows-are-packed-by-the-bit.md): and cold keys go to disk.
- [Work that would crowd a depot is planned on the shards](large-local-state-moves-to-the-shards.md): 53 GiB of state at the hub, and who decides that more may leave.
- [Recursions and streaming counts of one subject are recomputed from its rows](steps-of-one-subject-are-recomputed.md): a scratch engine in place of state.

## The depot
- [Extracts, guards and the pack](extracts-guards-and-the-pack.md): 3,000 programs at a depot that never compiles one.
- [A hub with 3,000 programs](a-hub-with-3000-programs.md): strays that leap, a close that does not wait, and a thread for the feed.
- [A survivor must know that it is whole](a-survivor-must-know-that-it-is-whole.md): failover between two disks, when either may be an old copy.
- [Facts are stored once, and indexed by a hash](facts-are-stored-once-and-indexed-by-hash.md): knowing a retry, and counting for a close.
- [Facts are indexed in pages by time](facts-are-indexed-in-pages-by-time.md): no key for each fact, and entries that are compressed once. It replaces the index of the entries above and below.
- [Closed facts need a smaller index](closed-facts-need-a-smaller-index.md): from 48 bytes a fact to under 30, and a start that does not read everything.
- [Expiry is an entry in the log](expiry-is-an-entry-in-the-log.md): dropping old facts without a race, or a state that is held once.
- [Three witnesses to the time of day](three-witnesses-to-the-time-of-day.md): closing by a clock that may jump.
- [Where a close spends its time](where-a-close-spends-its-time.md): no step was slow, and our guesses were wrong.
- [A hub without a flag](a-hub-without-a-flag.md): a busy depot without the optimizing compiler.
- [At the instant of a close, a depot does only what the critical answers wait for](only-the-critical-seal-is-sent-at-a-close.md): delayed acknowledgements, fewer wake-ups, and a slow p99 that was cold code.
- [A close keeps its round between the two members](a-close-keeps-its-round.md): closing alone under a lease, and the four holes that Spin finds in it.
- [A short pause has a short grace](a-short-pause-has-a-short-grace.md): two pauses of 2 s passed for one long outage.
- [A store counts its writes](a-store-counts-its-writes.md): two kinds of damage that RocksDB neither reported nor survived.
- [Old segments of the log get filters in idle time](old-segments-get-filters-in-idle-time.md): finding one parcel without reading the whole look-back.

## Silent and lost sites
- [A site that is an old copy stops](an-old-copy-is-recorded-in-the-catalog.md): the catalog records a point that its log lacks; tally nodes settle a dispute of clocks.
- [A close ahead is saved by the fleet](a-close-ahead-is-saved-by-the-fleet.md): so that restarted twins and new programs do without a depot that is off.
- [A write-off chooses a checkpoint](a-write-off-chooses-a-checkpoint.md): by a random token, since a position does not name a state.
- [`held` runs a copy of the engine](held-runs-a-copy-of-the-engine.md): under the closes that are missing, so it is exact for any rule.

## Long life on the tally nodes
- [A twin is copied with its outboxes](a-twin-is-copied-with-its-outboxes.md): trimming, floors, and what to do when nobody has a copy.
- [An empty twin takes a late copy](an-empty-twin-takes-a-late-copy.md): why a twin at the full size read the logs again.
- [A twin that alone suspends a program copies the other](a-twin-that-alone-suspends-copies-the-other.md): closing a gap in I8, and where lost plans were.
- [A resumed program goes on from saved progress](a-resumed-program-goes-on-from-saved-progress.md): a later start, and who must have the earlier answers.
- [Catching up does not wait for first backfills](catching-up-does-not-wait-for-first-backfills.md): 503 after a restart, and which programs count.
- [The fleet's clock is that of most depots](the-fleets-clock-is-that-of-most-depots.md): the default start after a change of clocks.
- [A move is a third twin](a-move-is-a-third-twin.md): taking over a shard with never fewer than two copies.
- [An expired answer may leave its name](an-expired-answer-may-leave-its-name.md): forgetting answers without sending them again.

## The catalog and the server
- [A voter rejoins at every start](a-voter-rejoins-at-every-start.md): Raft on disks that may forget.
- [A program's id can be used twice](an-id-can-be-used-twice.md): when the catalog loses a change, check what an id means.
- [News is pushed, and proposals have a basis](news-is-pushed-and-proposals-have-a-basis.md): reaching 1,200 nodes, and refusing a stale change.
- [The real host: one thread, and one way in](one-thread-and-one-way-in.md): real sockets and disks, with no second path of recovery.
- [Connections between nodes](connections-between-nodes.md): bounded queues, and noticing a dead peer cheaply.
- [TLS, and who may say what](tls-and-who-may-say-what.md): a proved name must also limit what is said.
- [A token is checked where its call takes effect](a-token-is-checked-where-its-call-takes-effect.md): in the catalog too, and 503 while a node cannot tell.
- [Connections are evicted, never turned away](connections-are-evicted-never-turned-away.md): budgets for strangers, bodies and wide values.
- [The catalog bounds the retention's floor and each author](the-catalog-bounds-the-floor-and-each-author.md): what one depot or analyst cannot do to all.
- [What a depot process costs](what-a-depot-process-costs.md): the memory and CPU of a nearly idle JVM.
- [The console asks only when somebody looks](the-console-asks-only-when-somebody-looks.md): who is to blame for a wait, and what it costs to say.
- [Metrics are read when asked for](metrics-are-read-when-asked-for.md): what a scrape costs, and why it has a role of its own.
- [The Kafka source closes its depot](the-source-closes-its-depot.md): a clock would overtake unread records.
- [Nodes come and go under fixed names](nodes-come-and-go-under-fixed-names.md): replacing a voter with no change to Raft, a spare that an empty disk has forgotten, and revocation by time.
- [History is sorted before it is sent](history-is-sorted-before-it-is-sent.md): and why a depot that joins cannot have any.
- [A schema grows without rewriting a fact](a-schema-grows-without-rewriting-a-fact.md): rows without their defaults, programs that keep their revision, and what a new stream has closed.

## Residency

- [A twin has its final answers disclosed](twins-have-final-answers-disclosed.md): by two depots, and nothing ahead of the close.
- [The ledger reserves on both disks, and caps are drawn from the catalog](the-ledger-reserves-ahead.md): so neither a crash nor a delay gets a value out uncounted.
- [A depot does not hold scans back to cancel them](depots-do-not-cancel-scans.md): within a minute it would save 1.4% of them.

## Testing
- [Judging the engine with random programs](judging-the-engine-with-random-programs.md): an oracle that shares only the parser.
- [Programs written from the reference](programs-written-from-the-reference.md): what random programs cannot show.
- [What the simulator found](what-the-simulator-found.md): how it judges a run, and the bugs.
- [A seed that would not end](a-seed-that-would-not-end.md): no livelock, but buckets that nest at each lap of a cycle.
- [A witness reaches out of nested aggregates](a-witness-reaches-out-of-nested-aggregates.md): Soufflé's rule by experiment, and a mistake on each side.
- [What the fuzzer found](what-the-fuzzer-found.md): bad bodies with good checksums.
- [Seeded bugs test the tests](seeded-bugs-test-the-tests.md): a check that cannot fail looks like a system without bugs.
- [Chaos keeps a record, and judges it afterwards](chaos-keeps-a-record-and-judges-it-afterwards.md): holding real processes to each promise.
- [A seal is verified by counting again](a-seal-is-verified-by-counting-again.md): at the depot, from the entries, and what expiry leaves of that.
- [An analyst's test says what is new](an-analysts-test-says-what-is-new.md): so that "not yet" can fail.

## Everyday questions
- [A plan carries the rules of its time zones](a-plan-carries-its-time-zones.md): and a local day is final at its last millisecond.
- [A minimum with no bound becomes a negation](the-next-scan-is-a-negation.md): so the data shortens the need.
- [A percentile is searched for](a-percentile-is-searched-for.md): exactly, in 32 KiB, and with steps that can pause.

## Deploying
- [The look-back is derived from the outputs down, and guarded in the rules](look-back-is-derived-top-down-and-guarded-in-the-rules.md): `start` chooses answers, never facts.
- [A twin withholds the streamed answers from before a start](answers-before-a-start-are-withheld.md): they cost more than all the others, and twins may differ in them.
- [Plans are stored in the catalog, by a codec that reads their records' declarations](plans-are-stored-by-a-reflective-codec.md): so an upgrade changes no running program.
- [Estimates come from samples of the depots' logs, and refuse only what surely cannot fit](estimates-come-from-sampled-logs-and-refuse-cautiously.md): memory, growth and backfill before a deploy.
- [A checkpoint that cannot be read is derived again](an-unreadable-checkpoint-is-derived-again.md): it once cost a depot its whole store.

## Questions
- [Questions and explanations run as ordinary programs](questions-run-as-ordinary-programs.md): no second evaluator, and how a run knows that it has every fact.

## Measuring
- [The baseline](baseline.md): the first commit that ran whole, on 600 depots.
- [Two billion facts](two-billion-facts.md): what only the full size showed.
- [The traffic generator remembers trailers, not parcels](traffic-remembers-trailers-not-parcels.md): full traffic from the first second, in little memory.
- [The barrier and the flood are real](the-barrier-and-the-flood-are-real.md): the two designs that we avoid, built and run.
- [Benchmarking 3,000 programs and two billion facts](benchmarking-many-programs.md): programs that differ, and checks that need no ledger.
- [`substr` counts bytes, and keeps characters whole](substr-counts-bytes-and-keeps-characters-whole.md): no symbol is ill-formed.
- [A time literal is typed by its place](time-literals-are-typed-by-their-place.md): and a constant with no value is an error.
- [A depot's engine runs on pseudonyms](a-depot-runs-on-pseudonyms.md): the order of answers gave private values away; and a program may make 64 guesses.
- [Compiling is bounded by counting reads](compiling-is-bounded-by-counting-reads.md): steps and not time, with no work for each pass.
- [A step pays before it runs](a-step-pays-before-it-runs.md): and a pattern is sized before it is compiled.
- [Starting a program pays for its garbage](starting-a-program-pays-for-its-garbage.md): and the sifter gives up work that it cannot afford.
- [A program is blamed while its node still lives](a-program-is-blamed-while-the-node-lives.md): never for a death.
- [The benchmark runs in real time](the-benchmark-runs-in-real-time.md): on a loaded history, with a sample checked, and the old design's figures on it.
- [Rows from the far future move to the new end](future-rows-move-to-the-new-end.md): one scan with a wrong year kept all later ones.
- [The target of 3,000 programs is missed](what-the-full-size-showed.md): where the time goes at the full size, and two defects that it showed.
- [Five more runs at the full size](five-runs-at-the-full-size.md): what each build ran into, and why 1,208 programs still did not become live.
- [The bookkeeping of a burst of deploys starved the fleet](the-bookkeeping-of-a-burst-starved-the-fleet.md): three more runs at 600 depots, and why a small rig could not show it.
- [A twin spends its backfill on a few programs](a-twin-spends-its-backfill-on-a-few-programs.md): not on appending; and why eight shards failed.
- [Equal work is shared inside the operators](equal-work-is-shared-inside-the-operators.md): counts, anti-joins and searches, but no engines.
- [An author's costliest extracts leave the pack](costly-extracts-leave-the-pack.md): and thousands of guards are indexed.
- [`waiting` is worked out in slices](waiting-is-worked-out-in-slices.md): and why one trial named too few depots.
- [Every evaluation is charged to its program](every-evaluation-is-charged-to-a-program.md): six ways in which one caller ended or held up the tally nodes.
- [Flink is compared with a full window](against-flink.md): the same job on Flink and Kafka, and where we lose.
- [A version ends behind a fence at the answers](a-version-ends-behind-a-fence.md): why not at the twins, and why stamps alone lose rows.
- [A later table is a relation of its own](a-later-table-is-a-relation-of-its-own.md): so nothing that plans share needs to know of versions.
- [Blinded values are replaced by tokens as they leave a depot](blinded-values-are-replaced-as-they-leave.md): the cipher, the planner, flags in arrangements, and the costs.

[alternatives/](alternatives) keeps designs that were built and lost, as patches with their base commits.

## Bugs
Each entry says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost.

- [`export` ended at a node that was behind](export-ended-at-a-node-that-was-behind.md): a node's last page passed for the end of the answers.
- [Four fleet commands reported what they had not done](four-faults-of-the-fleet-commands.md): a restore went to the wrong disk, among others.
- [`ingest` stores a row again once a column is added (open)](ingest-stores-a-row-again-after-a-new-column.md)
- [A batch that got 413 was never split](a-batch-that-got-413-was-never-split.md)
- [W1: the plans of an earlier build kept its faults](w1-old-plans-kept-their-faults.md)
- [W3: a shorter window lost alerts](w3-a-shorter-window-lost-alerts.md)
- [W3: rows were given up after eight versions](w3-rows-were-given-up-after-eight-versions.md)
- [W3: a start after a shorter table lost alerts](w3-a-start-after-a-shorter-table-lost-alerts.md)
- [Many tables barred a reader with a start](many-tables-barred-a-reader-with-a-start.md)
- [Rows from before a start came again after two tables](rows-from-before-a-start-came-again-after-two-tables.md)
- [Rows from before a start came after a new text](rows-from-before-a-start-came-after-a-new-text.md)
- [A fixed window was refused just after a table](a-fixed-window-was-refused-just-after-a-table.md)
- [A founding table that was an output handed nothing over](a-founding-table-that-was-an-output-handed-nothing-over.md)
- [The simulator excused rows for tables that a program does not read](the-simulator-excused-rows-for-unread-tables.md)
- [A question skipped answers after a table](a-question-skipped-answers-after-a-table.md)
- [A row with no time barred every new table](a-row-with-no-time-barred-every-new-table.md)
- [Replacing a runaway did not cure it](replacing-a-runaway-did-not-cure-it.md)
- [Blinded programs could not be planned again](blinded-programs-could-not-be-planned-again.md)
- [`why` ruled a row out while its probe waited](why-ruled-a-row-out-while-its-probe-waited.md)
- [W11: the order of arrival showed around a replacement](w11-order-showed-around-a-replacement.md)
- [The Kafka source closed while Kafka took no records](the-kafka-source-closed-while-kafka-took-no-records.md)
- [The Kafka source used another fleet's offsets](the-kafka-source-used-another-fleets-offsets.md)
- [The Kafka source passed what a restored depot lacked](the-kafka-source-passed-what-a-restored-depot-lacked.md)
- [A try that had been given up undid a later change](an-abandoned-try-undid-a-later-change.md)
- [The clock took a depot from its Kafka source](the-clock-took-a-depot-from-its-kafka-source.md)
- [The Kafka source passed records that compaction had deleted](the-kafka-source-passed-compacted-records.md)
- [The PostgreSQL sink advanced the table of a deleted program](the-postgresql-sink-advanced-a-dead-table.md)
- [A new sink skipped answers that expired while it ran](a-new-sink-skipped-answers-that-expired.md)
- [A filter took NaN for the largest number](a-filter-took-nan-for-large.md)
- [W16: `why` and `held` guessed](w16-why-and-held-guessed.md)
- [K25: a resumed subscriber can get a repeat (fixed in part)](k25-a-resumed-subscriber-can-get-a-repeat.md)
- [N15: A rolling upgrade stopped at its first node, and one plan stopped a lane](n15-a-rolling-upgrade-stopped-at-its-first-node.md)
- [N15: old nodes were sent what they cannot read](n15-old-nodes-were-sent-what-they-cannot-read.md): such changes wait for the upgrade, and a node that slept gets no news of them.
- [N15: a node that had joined could lend a twin to an old build](n15-a-node-that-had-joined-lent-a-twin-to-an-old-build.md): the request itself now shows the build.
- [A table held its readers back while they were planned](a-table-held-its-readers-back.md): the fence stands for 5 s of planning.
- [K10: The upgrade from version 1 guessed how far answers had come](k10-the-upgrade-from-version-1-guessed-progress.md)
- [D10: The old machine of a moved node took its name over](d10-a-moved-nodes-old-machine-returned.md)
- [D9: Backups failed when they were needed](d9-backups-failed-when-they-were-needed.md)
- [D8: One bad block at each member stopped a site for good](d8-two-bad-blocks-stopped-a-site.md)
- [An old disk erased the facts of a site that had been restored](an-old-disk-erased-a-restored-sites-facts.md)
- [A resumed history load left a new column out](a-resumed-history-load-left-a-new-column-out.md)
- [A depot took twice its deadline](a-depot-took-twice-its-deadline.md)
- [A depot that the catalog had lost never had its log registered again](a-lost-depots-log-was-not-registered-again.md)
- [A step went on before its verdict was written](a-step-went-on-before-its-verdict-was-written.md)
- [D7: A restored site acknowledged facts that broke its closes](d7-a-restored-site-acknowledged-facts.md)
- [`why` judged by the next tick, and was refused for mixed columns (K35)](why-judged-by-the-next-tick.md)
- [M3: suspicions about the language, the engine and long lives](m3-meaning.md)
- [Waits that were too short](waits-that-were-too-short.md)
- [Blinding shortened a wait](blinding-shortened-a-wait.md)
- [A guard halted old depots](a-guard-halted-old-depots.md)
- [B7: waits that a rule does not need](b7-two-waits-that-a-rule-does-not-need.md)
- [A start lost rows that wait for nobody](a-start-lost-rows-that-wait-for-nobody.md)
- [A9: `waiting` missed a depot, or names one too many](a9-waiting-missed-a-depot.md)
- [`why` was refused for some rules with ticks](why-was-refused-around-ticks.md)
- [A small program was too costly to plan again](a-small-program-was-too-costly-to-plan-again.md)
- [Each start of a tally node planned costly runs again](each-start-planned-costly-runs-again.md)
- [K37: a count was forgotten, and `explain` accepted too much](k37-a-count-was-forgotten.md)
- [W1: a withheld derivation hid a later one](w1-a-withheld-derivation-hid-a-later-one.md)
- [W4: the guards of an end dropped answers](w4-the-guards-of-an-end-dropped-answers.md)
- [M4: tests that failed now and then](m4-tests-that-failed-now-and-then.md)
- [D11: `salvage` reported success for output that it could not write](d11-salvage-hid-a-full-disk.md)
- [M1: A power cut erased lines of the audit log](m1-a-power-cut-erased-the-audit-log.md)
- [N10: After a power cut soon after `up`, no node started](n10-a-power-cut-after-up-emptied-the-runtime.md)
- [N9: A disk that hung stopped its depot beside an idle spare](n9-a-hung-disk-looked-healthy.md)
- [D2: Damage in a write-ahead log passed for a torn end](d2-damage-passed-for-a-torn-end.md)
- [N16: a depot forgot to go on after a costly entry](n16-a-depot-forgot-to-go-on.md)
- [N17: one silent depot and one deploy stopped running programs](n17-a-silent-depot-stopped-running-programs.md)
- [N7: facts that expired during a backfill stopped a lane](n7-expiry-during-a-backfill-stopped-a-lane.md)
- [N18: work began again sooner than it could finish](n18-work-began-again-too-soon.md)
- [N12: `may_switch_off` was true before the twins had saved the close](n12-may-switch-off-came-too-soon.md)
- [D6: one scanner's wrong year expired the facts of another depot](d6-one-wrong-year-expired-the-facts-of-others.md)
- [N6: one wrong or early time was believed by the whole fleet](n6-one-wrong-time-was-believed.md)
- [N13: a new depot never closed, or was never admitted](n13-a-new-depot-never-closed-or-joined.md)
- [N5: the snapshot before expiry ended a depot's owner](n5-a-snapshot-ended-a-depot.md)
- [D1: One passing I/O error condemned an intact store](d1-one-io-error-condemned-a-store.md)
- [W18: a full watch missed the later rows of some keys](w18-a-full-watch-missed-later-rows.md): one Bloom filter was asked, and two had to agree.
- [W2: a scan that was dated ahead lost another depot's count](w2-a-future-scan-lost-counts.md): a moved window had no partition to fall due.
- [W6: a static relation that was an output kept its founding rows](w6-an-output-kept-its-founding-rows.md): tables were loaded by name alone.
- [W13: answers were delivered before they were synced](w13-answers-were-delivered-before-their-sync.md): a power cut could take back an answer, and the close behind it.
- [A write-off chose the twin that had less](a-write-off-chose-the-twin-that-had-less.md): long after it had gone back to a kept checkpoint.
- [The catalog waited for no site once the founding ones were written off](the-catalog-waited-for-no-site.md)
- [A planned removal could take a shard's last copy](a-planned-removal-could-take-the-last-copy.md)
- [An upgrade was reported as silent depots](an-upgrade-was-reported-as-silent-depots.md)
- [A change of priority stopped a program for a holiday](a-change-of-priority-stopped-a-program-for-a-holiday.md): four ways of ending the run that was answering.
- [Steady changes kept a twin from being whole](steady-changes-kept-a-twin-from-being-whole.md): and so a shard's move did not end.
- [W12: a write-off changed what subscribers had had](w12-a-write-off-changed-the-past.md): only the twins' states were reconciled, and not the answer logs.
- [N14: a fence outlived the catalog's quorum](n14-a-fence-outlived-the-quorum.md): mended unless the change itself is in doubt.
- [N6: an answer of the far future put off every change](n6-a-future-scan-put-off-every-change.md): the fleet chose its time in silence.
- [N12: a new table stopped its readers while a depot was off](n12-a-new-version-waited-for-a-depot-that-was-off.md): a look-back was checked against the retention alone.
- [A change of priority left the answering version in its old lane](a-change-of-priority-left-a-version-behind.md): only the newest run was moved.
- [K28 and K29: two limits that stay, and one that went](k28-k29-limits-that-stay.md): each of the two would need facts that are gone, or would take an answer back.
- [K36: trials and descriptions were not of what runs](k36-trials-and-descriptions-were-not-of-what-runs.md): each compiled the bare source.
- [V4: a call that was cut short did not say so](v4-a-call-cut-short-did-not-say-so.md): its 503 now says that it may have taken effect.
- [P2: a stale node described programs](p2-a-stale-node-described-programs.md): only answers are served without a quorum.
- [P2: evidence outlived its program](p2-evidence-outlived-its-program.md): a lookup first reads the catalog.
- [P2: a cut-off node served the earlier program of a name](p2-a-name-passed-to-another-program.md): a name is used again only once enough nodes know that it was given up.
- [W9, K27: holidays and stalled programs held changes up](w9-holidays-and-stalled-programs-held-changes-up.md): a depot's promise stands in for its reply.
- [M3: Suspicions about versions, tables and promises](m3-versions.md)
- [W10: a node on an old disk gave the answers of replaced rules](w10-an-old-disk-gave-replaced-rules.md): with no quorum it trusted its own copy of the catalog.
- [W9: a change began behind a subscriber](w9-a-change-began-behind-a-subscriber.md): one node vouched for what another had delivered and forgotten.
- [W5: answers came from a table that was not in force](w5-answers-of-a-table-that-was-not-in-force.md): an answer with no stamp belonged to any time, and only deployed readers guarded the past.
- [N3: a table with an added column suspended the relation's older readers](n3-a-wider-table-suspended-its-readers.md): rows were cut to size only for plans of a later schema.
- [X3: A stranger ended a tally node through the console](x3-a-stranger-ended-a-node-through-the-console.md)
- [N1: A node refused its own cursors and seal ids](n1-a-node-refused-its-own-cursor.md)
- [D3: A history load skipped rows, and closed their time](d3-a-history-load-skipped-rows.md)
- [D4: `ingest` stored a default in place of a value](d4-ingest-dropped-a-new-column.md)
- [D5: The Kafka source skipped records after a power cut](d5-the-source-skipped-records-after-a-power-cut.md)
- [W8: The Kafka source closed over scans that were still to come](w8-the-source-closed-over-scans-to-come.md)
- [W15: Clients passed a part off as the whole](w15-clients-passed-a-part-off-as-the-whole.md)
- [`programs compare` missed what an added column changes](compare-missed-what-an-added-column-changes.md)
- [D11: Success was reported for what was not written](d11-success-was-reported-for-what-was-not-written.md)
- [W17: A byte order mark changed a table's first row](w17-a-byte-order-mark-changed-a-tables-first-row.md)
- [An edited or missing founding file gave false answers](an-edited-founding-file-gave-false-answers.md)
- [The catalog waited for nodes that had been removed](the-catalog-waited-for-removed-founders.md)
- [A depot that the catalog had lost halted](a-depot-that-the-catalog-had-lost-halted.md)
- [X2, X4: long symbols and unread audits ended a small depot](x2-long-symbols-ended-a-small-depot.md)
- [N4: long defaults ended a tally node](n4-long-defaults-ended-a-tally-node.md)
- [Variants that were tried from outside](variants-tried-from-outside.md)
- [W17: The locale, the console and the Java client changed values](w17-clients-changed-values.md)
- [N11: Clients stalled in silence](n11-clients-stalled-in-silence.md)
- [X1: an empty program froze the catalog](x1-an-empty-program-froze-the-catalog.md)
- [W14: voters did not wait for a tally node that had joined later](w14-a-joined-node-was-not-waited-for.md)
- [D13: changes were confirmed and not made](d13-changes-were-confirmed-and-not-made.md)
- [N4: a change of the catalog was larger than a message](n4-a-change-larger-than-a-message.md)
- [D14: answers could not be derived again after 64 versions](d14-old-versions-were-forgotten.md)
- [N20: age wore the fleet out](n20-age-wore-the-fleet-out.md)
- [M2: lesser promises that are still broken](m2-lesser-broken-promises.md): none is fixed, and most have a test that is expected to fail.
- [M4: what the simulator let through](m4-the-simulators-excuses.md)
- [The simulator's campaigns after the fixes](simulator-campaigns-after-the-fixes.md)
- [M4: the simulator did what no node would](m4-three-faults-of-the-simulator.md)
- [An answer that needed no close waited for one](a-streamed-answer-waited-for-its-tick.md)
- [A replacement waited for the rest of a log that was written off](a-replacement-waited-for-a-lost-log.md)
- [A replacement waited for closes that a newcomer had never made](a-replacement-waited-for-a-newcomers-closes.md)
- [A backup can lack facts that streamed ahead of their seal](a-backup-can-lack-facts-that-streamed.md)
- [Voters on old disks waited for a node that had been removed](old-voters-waited-for-a-removed-node.md)
- [W17: `eval` and `^` changed or dropped values](w17-eval-and-whole-powers-changed-values.md): old facts, whole powers, and tabs in symbols.
- [W7: a constant relation that recursed through a negation was derived late](w7-a-constant-cycle-was-derived-late.md): needs asked it for their depots while it was empty.
- [X2: one wide row ended depots and twins](x2-one-wide-row-ended-nodes.md): a symbol is one word in an engine, and was written out in full for each column.
- [N4: a message that did not fit a frame halted its sender](n4-messages-that-did-not-fit.md): defaults and held rows were not measured.
- [X4: replies had no bound in bytes](x4-replies-had-no-bound-in-bytes.md): they were made whole, on the first thread, and nothing counted them.
- [N5: two large bodies ended both members of a small depot](n5-two-large-bodies.md): each member counted its own bodies, but not their copies or its peer's.
- [N2: a crowded lane waited for the wrong depot](n2-the-slowest-depot-was-made-to-wait.md): depots are now paced by the streams that a program reads.
- [A wait with no value hid the other waits of its rule](a-wait-with-no-value-hid-others.md): a division by zero in one window made a whole need empty.
- [N5: the answers of one close filled both twins](n5-one-close-filled-the-heap-with-answers.md): held answers lie in pages, and count against the quota.
- [N8: ordinary programs were suspended, or stayed so](n8-ordinary-programs-were-suspended.md): four causes: filters, savings, lone suspensions and copied progress.
- [A removal and a write-off waited for each other](a-removal-and-a-write-off-waited-for-each-other.md): a lost node can now be removed in the middle of a move.
- [A rebuild after a write-off gives other answers](a-rebuild-after-a-write-off-gives-other-answers.md): open. No disk is left that has the earlier ones.
- [A backup from after a close ahead was taken for an old copy](a-backup-after-a-close-ahead-was-an-old-copy.md): a depot that rests leaves its log as it is, and the catalog keeps what it must write.
- [N8: twins that kept a checkpoint saved no other](n8-twins-that-kept-a-checkpoint-saved-no-other.md): they now keep a copy of it, and go back to that one at a time.
- [N19: state was counted at a fraction of its heap](n19-state-was-weighed-too-lightly.md): indexes of hot keys, needs, and runs of waiting rows.
- [N19: rules and emptied tables ended depots](n19-rules-and-empty-tables-ended-depots.md): small arrays, compiled rules, guards and restored state.
- [P8: one wide batch got programs suspended that keep nothing](p8-a-wide-batch-suspended-its-readers.md): they take turns at it, and give its room back.
- [X5: answers and the audit log filled disks](x5-answers-filled-every-disk.md): nothing looked at the free space.
- [X6: protected values were read by guessing](x6-protected-values-were-read-by-guessing.md): guesses were bounded for one program only, and a cap saw only whole values.
- [X7: `why` used up the critical program's cap](x7-why-used-up-a-programs-cap.md): a question was charged to the program that it was about.
- [X8: a scanner could end its depot, and a depot could halt tally nodes](x8-a-depot-could-end-itself-and-the-tally-nodes.md): a close for ever needed no more than any close, and a peer's lie broke an invariant.
- [D12: lost changes forked the catalog](d12-lost-changes-forked-the-catalog.md)
- [M3: Smaller faults of the commands and connectors](m3-smaller-faults-at-the-edges.md)
- [M3: Smaller points about disks and backups](m3-durability.md)
- [M3: Smaller faults in security](m3-smaller-faults-in-security.md)
- [K32: strangers could close a scanner's new connections](k32-strangers-closed-scanners-connections.md): fixed for idle strangers, and not for a flood.
- [K33: `why` disclosed more than it showed](k33-why-disclosed-more-than-it-showed.md): its probes now keep their tokens.
- [K34: depots ran a forged plan](k34-depots-ran-a-forged-plan.md): each now checks it by its own schema.
- [K35: `waiting` named no depot while disclosure was stuck](k35-waiting-named-nobody-for-a-disclosure.md)
- [K38: a tally node that was cut off looked healthy](k38-a-cut-off-tally-node-looked-healthy.md)
- [A finished `ingest --history` could not be run again](a-finished-history-could-not-be-run-again.md)
- [K17: plans were outside every quota of memory](k17-plans-outside-every-quota.md): the catalog counted them compressed. Partly fixed.
- [What the fixes cost in speed](what-the-fixes-cost.md)
- [The checks from outside, after the fixes](promise-check-after-the-fixes.md)
- [The checks from outside, a second time](checks-from-outside-a-second-time.md)
- [The checks from outside, a third time](checks-from-outside-a-third-time.md): what the promise check had let pass, and writers that race closes.
- [The checks from outside, a fourth time](checks-from-outside-a-fourth-time.md): tables before a start, and columns that need not leave a depot.
- [The long checks at the end of the round](long-checks-at-the-end-of-the-round.md): power cuts, the differential comparison and 20 scenarios, on a new seed.
- [Q1: a question was done without its answers](q1-a-question-was-done-without-its-answers.md): a stream that a depot's log does not mention is closed as far as its others.
- [Q1: a question was empty while a depot joined](q1-a-question-was-empty-while-a-depot-joined.md)
- [Where the known bugs stand](where-the-known-bugs-stand.md)
- [A subscriber that changed nodes often never got through a burst](a-restless-subscriber-never-got-through.md)
- [R2: a new fleet refused programs for facts that it had never had](r2-a-new-fleet-refused-programs-for-expired-facts.md)
- [K27: a twin refused a receiver for ever](k27-a-twin-refused-a-receiver-for-ever.md)
- [Two twins erased their states to copy each other](two-twins-erased-their-states-to-copy-each-other.md)
- [A lost addition to the schema lent its values to the next one](a-lost-addition-to-the-schema-lent-its-values.md)
- [A depot that its clients close began to close by the clock](a-listed-depot-closed-by-the-clock.md)
- [With TLS, one clock that was years wrong stopped a site](a-clock-that-went-back-stopped-a-site-with-tls.md)
- [`why` derived a row that a lost fact had refuted](why-derived-a-row-that-a-lost-fact-had-refuted.md)
- [The Kafka source believed a leader that had been deposed](the-kafka-source-believed-a-deposed-leader.md)
- [A stand-in put both twins of a shard on one machine](a-stand-in-put-both-twins-on-one-machine.md)
- [A move that kept a dead twin did not end (open)](a-move-that-kept-a-dead-twin-did-not-end.md)
- [K33: a new disk served without the ledger](k33-a-new-disk-served-without-the-ledger.md)
- [K30: a capped program held up its twin's checkpoint](k30-a-capped-program-held-up-checkpoints.md)
- [M5: heavy programs held up light ones that caught up beside them](m5-heavy-programs-held-up-light-ones.md)
- [M3: the suspicions about recovery and load](m3-recovery-and-load.md)
- [M3: the suspicions about a fleet's size and age](m3-node-size.md)
