# The journal

One entry for each key decision: the problem, the options, what failed and why we chose. Each says which of its
figures were measured and which options were only reasoned about. An entry describes the code, and its paths, as they were then.
Models wrote the code and these entries, and the testers and readers that they mention were models too. [Bugs](bugs/README.md) have a list of their own.
[alternatives/](alternatives) keeps designs that were built and lost, and [one entry](internal-limits-and-missed-targets.md) lists the internal limits.

## Those that matter most
1. [Needs are symbolic upper bounds, not a matrix of differences](needs-are-symbolic-bounds.md)
2. [Rewrites never change a need, and forgetting follows the need that is there](rewrites-never-change-a-need.md)
3. [A twin keeps one engine for each program, and runs them on all cores in short phases](a-twin-runs-its-programs-in-phases.md)
4. [The look-back is derived from the outputs down, and guarded in the rules](look-back-is-derived-top-down-and-guarded-in-the-rules.md)
5. [Every sender is a log, and every receiver is idempotent](every-sender-is-a-log.md)
6. [Answers and their evidence are kept at every tally node](answers-and-evidence-at-every-node.md)
7. [A lane is a twin of its own](a-lane-is-a-twin-of-its-own.md)
8. [Programs search shared arrangements in place, and batch operators only sift](programs-search-arrangements-in-place.md)
9. [Rows stay in order of arrival, in files, and their keys lie in merged runs](rows-stay-in-order-of-arrival-and-keys-lie-in-runs.md)
10. [A runaway is known by proportion](a-runaway-is-known-by-proportion.md)
11. [A close keeps its round between the two members](a-close-keeps-its-round.md)
12. [A member is replaced on evidence, and the grace after that is short](members-are-replaced-on-evidence.md)
13. [A copy of a depot's log wins only by ancestry](a-copy-of-the-log-wins-only-by-ancestry.md)
14. [A change stops the old version, and a short run catches up](a-change-stops-the-old-version.md)
15. [A change names the state that it means](a-change-names-the-state-that-it-means.md)
16. [Blinded values are replaced by tokens as they leave a depot](blinded-values-are-replaced-as-they-leave.md)
17. [What the simulator found](what-the-simulator-found.md)
18. [Seeded bugs test the tests](seeded-bugs-test-the-tests.md)
19. [The whole target in its steady state](the-whole-target-in-its-steady-state.md)
20. [Flink and the baseline still take less CPU to evaluate](flink-and-the-baseline-still-take-less-cpu.md)
21. [Where the time goes at the full size](where-the-time-goes-at-the-full-size.md)

## Language and analysis
- [Reading rules, and lowering them to one small form](reading-and-lowering-rules.md): every construct becomes one of five literals, and no text can hang the front end.
- [Needs are symbolic upper bounds, not a matrix of differences](needs-are-symbolic-bounds.md): how a need comes out exact to the millisecond, through buckets and recursion.
- [A point enters the rules above it with the need that it has on its own](a-point-lends-its-own-need.md): why an upper negation may not wait for less than the one beneath it.
- [One number orders a temporal cycle](levels-order-a-temporal-cycle.md): which recursion through negation is accepted, and in what order it is decided.
- [Arithmetic is taken for monotone only where intervals prove it](arithmetic-is-monotone-only-where-proved.md): thresholds and needs near overflow, and NaN.
- [`substr` counts bytes, and keeps characters whole](substr-counts-bytes-and-keeps-characters-whole.md): no symbol is ill-formed.
- [A time literal is typed by its place](time-literals-are-typed-by-their-place.md): and a constant with no value is an error.
- [Compiling is bounded by counting reads](compiling-is-bounded-by-counting-reads.md): steps and not time, with no work for each pass.
- [A bounded `min` waits for the fact that it found](a-bounded-min-waits-for-the-fact-that-it-found.md). What it says of deployed programs is replaced by [one planner](one-planner-plans-every-run.md).
- [A container's scan is a sighting of its contents](a-containers-scan-is-a-sighting-of-its-contents.md)
- [A short sum is refused, and a skipped result is told](a-short-sum-is-refused-and-a-skipped-result-is-told.md). Its refusals are replaced by the next entry.
- [A sum adds up facts, and a stored text says which meaning it has](a-sum-adds-up-facts.md)
- [A program imports another as it does a module](a-program-imports-another-as-a-module.md)
- [A program keeps a copy of its modules](a-program-keeps-a-copy-of-its-modules.md)
- [Late facts are a union of two streams, which the planner splits](late-facts-are-a-union-that-the-planner-splits.md)
- [The complete alert narrows its candidates before it does anything else](the-complete-alert-narrows-first.md)

## Everyday questions
- [A plan carries the rules of its time zones](a-plan-carries-its-time-zones.md): and a local day is final at its last millisecond.
- [A minimum with no bound becomes a negation](the-next-scan-is-a-negation.md): so the data shortens the need.
- [A percentile is searched for](a-percentile-is-searched-for.md): exactly, in 32 KiB, and with steps that can pause.
- [Ranges of rows are counted apart](ranges-of-rows-are-counted-apart.md): in batches, and on all workers.
- [A top is a cutoff and a join](a-top-is-a-cutoff-and-a-join.md): so no pass meets an aggregate with several results.
- [A sliding window adds up blocks of time](a-sliding-window-adds-up-blocks-of-time.md): and two more kinds of quadratic work, found by counting steps over every shape.
- [A window moves where its parts do not add up](a-window-moves-where-its-parts-do-not-add-up.md): `count distinct` and percentiles.

## Planning
- [Two rewrites of states stay out](two-rewrites-of-states-stay-out.md)
- [Rewrites never change a need, and forgetting follows the need that is there](rewrites-never-change-a-need.md): an answer's label does not depend on the layout.
- [Placing steps on shards](placing-steps-on-shards.md): where a candidate may be, so that it meets all its witnesses.
- [Counts: ranks where an answer must stream, shares where a window closes](counting-by-rank-and-by-shares.md): exact counts, though private columns stay at home.
- [A recursion sends its inputs once](a-recursion-sends-its-inputs-once.md): what recursion really sent, once it was counted.
- [Aggregates are folded as their rows come](aggregates-are-folded-as-rows-come.md): running totals, and exact partial minima, maxima, means and panes.
- [A later row supersedes an earlier one](a-later-row-supersedes-an-earlier-one.md): what a `.state` keeps, and who remembers answers.
- [Roundabout negations become plain ones](roundabout-negations-become-plain-ones.md): a count of zero, a negated union and a negated join get the plan of `missing`.
- [Only the scans of containers are gathered](only-containers-scans-are-gathered.md): a semi-join against a chain of joins, and which shard gathers.
- [One planner plans every run, and a plan with longer waits gives way to a new version](one-planner-plans-every-run.md)
- [A plan of an untrusted planner never runs](an-untrusted-plan-never-runs.md)
- [Plans read the store, unless more would leave the depots](plans-read-the-store-unless-more-would-leave.md)
- [A plan that the store can serve is tried first](a-plan-that-the-store-can-serve-is-tried-first.md)
- [Shards total any members](shards-total-any-members.md)
- [A sparse recursion fetches its links from their shards](a-sparse-recursion-fetches-its-links.md)
- [Broad programs send shares, and keep no copies of the facts](broad-programs-send-shares-and-keep-no-copies.md)

## The engine
- [A join on a value skips blocks of time](a-join-on-a-value-skips-blocks-of-time.md)
- [The stages of a program run at once, and a row costs each of them less](the-stages-of-a-program-run-at-once.md)
- [One index for sets, ranges and hot keys](one-index-for-sets-ranges-and-hot-keys.md): one structure to find repeats and ranges, at any skew.
- [Waiting rows lie in runs](waiting-rows-lie-in-runs.md): the first engine was slower than Soufflé, from cache misses.
- [Symbols that need no dictionary](symbols-that-need-no-dictionary.md): barcodes packed into 64 bits.
- [State that outgrows memory is mapped](state-that-outgrows-memory-is-mapped.md): pages of a scratch file against rows in RocksDB, and what they cost the hot path.
- [Nothing takes as long as the state](nothing-takes-as-long-as-the-state.md): growing, sweeping, collecting and saving in slices, at 20 million parcels.
- [A hot parcel made state reads quadratic](a-hot-parcel-made-state-reads-quadratic.md): a fault that counting steps found and the benchmark did not.
- [`eval` closes its own streams](eval-closes-its-own-streams.md): how a run on files forgets as it goes.
- [A step pays before it runs](a-step-pays-before-it-runs.md): and a pattern is sized before it is compiled.
- [Equal work is shared inside the operators](equal-work-is-shared-inside-the-operators.md): counts, anti-joins and searches, but no engines.
- [`waiting` is worked out in slices](waiting-is-worked-out-in-slices.md): and why one trial named too few depots.
- [Rows share a search for their depots](rows-share-a-search-for-their-depots.md)

## Arrangements
- [Larger batches and wider merges of keys gain nothing in a fleet](larger-batches-of-keys-gain-nothing-in-a-fleet.md)
- [Programs search shared arrangements in place](programs-search-arrangements-in-place.md): memory follows the facts, and batch operators only sift. It replaces the sieve and the shelf.
- [A candidate is sifted by its own deadline](a-candidate-is-sifted-by-its-own-deadline.md): waits whose length is a column or a static value search arrangements too.
- [A twin orders its arrangements](a-twin-orders-its-arrangements.md): who decides their columns, and why each lane has its own.
- [Narrow recursions share what they gather](narrow-recursions-share-what-they-gather.md): the sum of 3,000 programs, and its largest terms.
- [A state keeps only what has held for a day](a-state-keeps-only-what-has-held-for-a-day.md): the rest is searched among the facts.
- [Rows are compressed once, room is reserved at deploy, and a full lane gives up the fewest programs](rows-are-compressed-once-and-room-is-reserved.md): where the bytes go at the full size.
- [Arranged rows are packed by the bit](arranged-rows-are-packed-by-the-bit.md): and cold keys go to disk.
- [Work that would crowd a depot is planned on the shards](large-local-state-moves-to-the-shards.md): 53 GiB of state at the hub, and who decides that more may leave.
- [Recursions and streaming counts of one subject are recomputed from its rows](steps-of-one-subject-are-recomputed.md): a scratch engine in place of state.
- [A family of programs shares the sift of its loosest member, and constants are found by an index](a-family-shares-the-sift-of-its-loosest-member.md)
- [A twin's files are its checkpoint and its copy](a-twins-files-are-its-checkpoint-and-its-copy.md)
- [Programs that differ in constants share one arrangement, a union of their filters](constants-share-a-union-of-filters.md)
- [Rows stay in order of arrival, in files, and their keys lie in merged runs](rows-stay-in-order-of-arrival-and-keys-lie-in-runs.md)
- [A fact's identity is its place in the log](a-facts-identity-is-its-place-in-the-log.md)
- [A twin pays for cache misses, so the operators are built to have few](a-twin-pays-for-cache-misses-so-operators-count-them.md)
- [A row keeps a sketch of its next row](a-row-keeps-a-sketch-of-its-next-row.md): what programs cost over history, and why the last ones are last.
- [The tail of a backfill is bookkeeping and work that was not due](the-tail-is-bookkeeping-and-work-that-was-not-due.md): and longer turns gain nothing.
- [Live rows are appended on the twin's own thread](live-rows-are-appended-on-one-thread.md)
- [A key is one record, behind a directory that is also a filter](a-key-is-one-record-behind-a-directory-that-filters.md)
- [History is gathered into large batches, and their keys are joined with the index in order](history-is-indexed-in-large-sorted-batches.md): where a backfill's time went.
- [A batch's keys are swept a block at a time, and a large store waits longer for its batches](a-sweep-takes-a-block-of-keys-at-a-time.md): what a row costs the store, step by step.
- [Runs are merged, and rows are packed, on spare threads](runs-are-merged-on-spare-threads.md)
- [When the files outgrow memory, the rows of the lanes that may wait give way](rows-give-way-when-the-files-outgrow-memory.md)

## Flows and tally nodes
- [A program is saved between any two rows](a-program-is-saved-between-any-two-rows.md)
- [Every sender is a log, and every receiver is idempotent](every-sender-is-a-log.md): one kind of recovery for all three kinds of link.
- [One scheduler shares a site's line](one-scheduler-shares-a-sites-line.md): priorities, a window that follows the round trip, and no repeat of what still waits.
- [One twin of each shard catches up first](one-twin-of-each-shard-catches-up-first.md): where the seconds go when all tally nodes return.
- [The seals for one node share a message, and so do its acknowledgements](the-seals-and-acknowledgements-of-a-node-share-a-message.md): bundles on a site's line, and the timing of a line that has become longer.
- [Routine messages wake fewer threads, and a calm fleet costs the same](routine-messages-wake-fewer-threads.md): where a calm site's CPU goes, and why it was not halved.
- [A slow lane is a place in the log](slow-lanes-are-places-in-the-log.md): slowing one program without slowing the others.
- [A twin must not stop its node, nor its twin](a-twin-must-not-stop-its-node.md): threads and checkpoints, and a wrong guess about the tail.
- [What a returning twin cost the other one](a-twin-that-returns.md): three stalls, none of them the loss itself.
- [Compressing what leaves a depot](compressing-what-leaves-a-depot.md): 3.4 times fewer bytes, and a check that nearly went blind.
- [A runaway is known by proportion](a-runaway-is-known-by-proportion.md): telling a runaway program from a busy one.
- [What unshared programs cost](what-unshared-programs-cost.md): the figures that sharing has to beat.
- [A cut wakes only whom it can move](a-cut-wakes-only-whom-it-can-move.md): 3,000 programs on a twin, under the seals of 600 depots.
- [An overloaded twin slows the pack](an-overloaded-twin-slows-the-pack.md): telling a heavy program from a busy twin, and a halt that was no bug.
- [A lane is a twin of its own](a-lane-is-a-twin-of-its-own.md): why the lanes share nothing, not even rows.
- [Lower lanes have a higher nice value](lower-lanes-have-a-higher-nice-value.md): who gets a full machine's CPU first.
- [A seal names programs in groups](seals-name-programs-in-groups.md): and repeats no list that the twin has.
- [Sharing is a filter in front of each program's engine](sharing-is-a-filter.md): why there is no engine for a whole shape.
- [Starting a program pays for its garbage](starting-a-program-pays-for-its-garbage.md): and the sifter gives up work that it cannot afford.
- [A program is blamed while its node still lives](a-program-is-blamed-while-the-node-lives.md): never for a death.
- [Every evaluation is charged to its program](every-evaluation-is-charged-to-a-program.md): six ways in which one caller ended or held up the tally nodes.
- [A change of programs amends each depot's flow, and reopens none](a-deploy-amends-the-flows.md)
- [A twin keeps one engine for each program, and runs them on all cores in short phases](a-twin-runs-its-programs-in-phases.md)
- [Rows that have no room wait at the depots, and only hoarders are suspended](rows-without-room-wait-at-the-depots.md)
- [A checkpoint writes only a program's new rows, in files](a-checkpoint-writes-only-new-rows.md)
- [A close makes a few cuts, and the cuts of backfills are level](a-close-makes-few-cuts.md)
- [A tally node inlines less, and the planner is still optimized](a-tally-node-inlines-less.md)
- [Deploying is a small part of a burst's CPU, so we left its path as it is](deploying-is-a-small-part-of-a-bursts-cpu.md)
- [A checkpoint pauses busy programs, and a restart reads no answers twice](a-checkpoint-pauses-busy-programs.md)
- [A returning tally node says what it awaits, and its checkpoint's programs run first](a-returning-tally-node-says-what-it-awaits.md): and why two closes after a kill were slow.
- [A live twin polls its programs seldom](a-live-twin-polls-seldom.md)
- [Programs forget between closes, and see new rows just before one](programs-forget-between-closes.md): a close woke 1,674 programs, and now wakes 8.
- [A close costs a tally node a few records, and not some for each depot and twin](a-close-costs-a-node-one-record-not-one-for-each-depot.md): evidence, points and outboxes, and the steps of an alert.
- [Housekeeping keeps away from the closes, and a close keeps its round at the due time](housekeeping-keeps-away-from-closes.md)
- [A tally node's heap keeps a fixed slack](the-heap-keeps-a-fixed-slack.md)
- [The heap levels off over thirty days, so nothing was changed for that](the-heap-levels-off-over-thirty-days.md)

## Backfills
- [Programs work beside a backfill's appends, and a large one gets a wider read window](programs-work-beside-a-backfills-appends.md)
- [A depot reads its history on workers, and spools extracts](history-is-read-on-workers-and-spooled.md): the hub's one thread was the limit. Partly replaced by [one spool](one-spool-reads-all-history.md).
- [A backfill has a flow of its own](a-backfill-has-a-flow-of-its-own.md): cohorts, in place of a rate.
- [A mass backfill takes few passes](a-mass-backfill-takes-few-passes.md): five reasons why 3,000 programs did not become live.
- [A burst of deploys is backfilled in one pass](a-burst-of-deploys-is-backfilled-in-one-pass.md): and history is skipped, even past a wrong clock.
- [The bookkeeping of a burst of deploys starved the fleet](the-bookkeeping-of-a-burst-starved-the-fleet.md): three more runs at 600 depots, and why a small rig could not show it.
- [A twin spends its backfill on a few programs](a-twin-spends-its-backfill-on-a-few-programs.md): not on appending; and why eight shards failed.
- [One spool reads a depot's history, and old rows have flows of their own](one-spool-reads-all-history.md)
- [The burst of 3,000 programs on the store of files: what limits it now](the-burst-of-3000-programs-on-the-store-of-files.md)
- [A burst of deploys orders each stream once, and reads each log about twice](a-burst-reads-each-log-about-twice.md)
- [One id stands for all programs that read only stored rows](depots-do-not-hear-of-readers-of-stored-rows.md)
- [A large backfill gets more of the twin's thread](a-backfill-gets-more-of-the-twins-thread.md)
- [A large depot's pass for rows gets a larger window](a-large-depots-pass-gets-a-larger-window.md)
- [A short pass waits only briefly for a crowd of deploys](a-short-pass-waits-briefly-for-a-crowd.md)
- [Backfills of rare symbols use the index of symbols](backfills-use-the-index-of-symbols.md)

## Answers and subscribers
- [Answers and their evidence are kept at every tally node](answers-and-evidence-at-every-node.md): why a subscriber can resume anywhere.
- [A cursor names the answers that ran ahead](a-cursor-names-what-ran-ahead.md): resuming without repeats from before the last `progress`.
- [Answers are written behind](answers-are-written-behind.md): what an answer and a subscriber cost a node.
- [An expired answer may leave its name](an-expired-answer-may-leave-its-name.md): forgetting answers without sending them again.
- [Answers are stored in blocks, indexed later, and encoded once](answers-are-stored-in-blocks-and-encoded-once.md)
- [Copied answers are taken whole, and indexed from the newest back](copied-answers-are-indexed-from-the-newest-back.md)
- [Subscribers stay on the first thread, and share their text outside the heap](subscribers-stay-on-the-first-thread.md)
- [Answers stay on the node's first thread, and a close does each thing once](the-first-thread-keeps-the-answers.md)
- [A program's backlog waits in the store](a-backlog-waits-in-the-store.md)
- [A subscriber that resumes waits for no election](a-resumed-subscriber-waits-for-no-election.md)
- [The identities of answers are their index](the-identities-of-answers-are-their-index.md)
- [A state's output is ordinary rules, and the answer log is its table](a-states-output-is-rules-and-the-log-is-its-table.md)

## Long life on the tally nodes
- [A twin is copied with its outboxes](a-twin-is-copied-with-its-outboxes.md): trimming, floors, and what to do when nobody has a copy.
- [A copy takes several connections](a-copy-takes-several-connections.md): one carried a fifth of what the machines could.
- [An empty twin takes a late copy](an-empty-twin-takes-a-late-copy.md): why a twin at the full size read the logs again.
- [A twin that alone suspends a program copies the other](a-twin-that-alone-suspends-copies-the-other.md): closing a gap in I8, and where lost plans were.
- [A resumed program goes on from saved progress](a-resumed-program-goes-on-from-saved-progress.md): a later start, and who must have the earlier answers.
- [Catching up does not wait for first backfills](catching-up-does-not-wait-for-first-backfills.md): 503 after a restart, and which programs count.
- [The fleet's clock is that of most depots](the-fleets-clock-is-that-of-most-depots.md): the default start after a change of clocks.
- [A fleet's size comes from the deploy's estimate](a-fleets-size-comes-from-the-deploys-estimate.md): `tallymark size`, against three runs.
- [A successor takes each run to the new shards](a-successor-takes-each-run-to-the-new-shards.md): resharding, and why the old run stays in charge.
- [A move is a third twin](a-move-is-a-third-twin.md): taking over a shard with never fewer than two copies.
- [A damaged file ends one twin, which then starts as after a crash](a-damaged-file-ends-one-twin.md)

## The depot
- [A close without the owner](alternatives/a-close-without-the-owner.md), which stays out
- [A paused member takes its place back from a slow spare at once](a-paused-member-takes-its-place-back-at-once.md)
- [Closes wait for one account of the calls that are on their way](closes-wait-for-one-account-of-calls.md)
- [The two quickest machines of a site are its pair](the-two-quickest-machines-are-the-pair.md)
- [A failover crosses the site's line twice](a-failover-crosses-the-line-twice.md)
- [A member that is back keeps its place from a slow spare](a-member-that-is-back-keeps-its-place.md)
- [The benchmark calls a site as its clients do](the-benchmark-calls-a-site-as-its-clients-do.md)
- [A close that a failover has delayed keeps its grace: skipping it refused punctual scans](an-overdue-close-skips-the-grace.md)
- [A commit keeps needing both members, and not the owner and either other](a-commit-keeps-needing-both-members.md)
- [Extracts, guards and the pack](extracts-guards-and-the-pack.md): 3,000 programs at a depot that never compiles one.
- [A hub with 3,000 programs](a-hub-with-3000-programs.md): strays that leap, a close that does not wait, and a thread for the feed.
- [A survivor must know that it is whole](a-survivor-must-know-that-it-is-whole.md): failover between two disks, when either may be an old copy.
- [Facts are indexed in pages by time](facts-are-indexed-in-pages-by-time.md): no key for each fact, and entries that are compressed once. It replaces two earlier indexes.
- [Expiry is an entry in the log](expiry-is-an-entry-in-the-log.md): dropping old facts without a race, or a state that is held once.
- [Three witnesses to the time of day](three-witnesses-to-the-time-of-day.md): closing by a clock that may jump.
- [Where a close spends its time](where-a-close-spends-its-time.md): no step was slow, and our guesses were wrong.
- [A hub without a flag](a-hub-without-a-flag.md): a busy depot without the optimizing compiler.
- [At the instant of a close, a depot does only what the critical answers wait for](only-the-critical-seal-is-sent-at-a-close.md): delayed acknowledgements, fewer wake-ups, and a slow p99 that was cold code.
- [A close keeps its round between the two members](a-close-keeps-its-round.md): closing alone under a lease, and the four holes that Spin finds in it.
- [A short pause has a short grace](a-short-pause-has-a-short-grace.md): two pauses of 2 s passed for one long outage.
- [A store counts its writes](a-store-counts-its-writes.md): two kinds of damage that RocksDB neither reported nor survived.
- [Rows from the far future move to the new end](future-rows-move-to-the-new-end.md): one scan with a wrong year kept all later ones.
- [An author's costliest extracts leave the pack](costly-extracts-leave-the-pack.md): and thousands of guards are indexed.
- [A copy of a depot's log wins only by ancestry](a-copy-of-the-log-wins-only-by-ancestry.md)
- [A scanner tries a second node after 200 ms](a-scanner-tries-a-second-node-after-200-ms.md)
- [Empty disks begin nothing without the operator's permit](empty-disks-begin-nothing-without-a-permit.md)
- [Permits, ancestry and ETags stay as they are, after fault tests from outside](permits-ancestry-and-etags-stay-after-fault-tests.md)
- [A member is replaced on evidence, and the grace after that is short](members-are-replaced-on-evidence.md)
- [The mark is synced beside the log, with a copy of the writes](the-mark-is-synced-beside-the-log.md)
- [Depots have a class cache of their own](depots-have-their-own-class-cache.md)
- [A member is also missed between two closes](members-are-missed-between-closes.md)
- [In a wave, a large fleet's sites hand over in turns](sites-hand-over-in-turns.md)

## Silent and lost sites
- [A site that is an old copy stops](an-old-copy-is-recorded-in-the-catalog.md): the catalog records a point that its log lacks; tally nodes settle a dispute of clocks.
- [A close ahead is saved by the fleet](a-close-ahead-is-saved-by-the-fleet.md): so that restarted twins and new programs do without a depot that is off.
- [A write-off chooses a checkpoint](a-write-off-chooses-a-checkpoint.md): by a random token, since a position does not name a state.
- [A join needs a quorum of sponsors](a-join-needs-a-quorum-of-sponsors.md): so answers pass silent depots though one is planned, and a successor can follow the last.
- [`held` runs a copy of the engine](held-runs-a-copy-of-the-engine.md): under the closes that are missing, so it is exact for any rule.
- [A write-off counts as an expiry](a-write-off-counts-as-an-expiry.md)
- [A site that no disk remembers counts as expired until its write-off](a-site-that-no-disk-remembers-counts-as-expired-until-its-write-off.md)
- [`held` gives all rows, from a copy that sifts on every core](held-gives-all-rows.md)
- [Questions go on beside a silent depot](questions-go-on-beside-a-silent-depot.md)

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
- [A calm site's cost is cold code, and it was not halved](a-calm-sites-cost-is-cold-code.md): each cause beside the floor, the ledger's sheets, and seven trials of the JVM.
- [What a depot process costs](what-a-depot-process-costs.md): the memory and CPU of a nearly idle JVM.
- [Metrics are read when asked for](metrics-are-read-when-asked-for.md): what a scrape costs, and why it has a role of its own.
- [Nodes come and go under fixed names](nodes-come-and-go-under-fixed-names.md): replacing a voter with no change to Raft, a spare that an empty disk has forgotten, and revocation by time.
- [A schema grows without rewriting a fact](a-schema-grows-without-rewriting-a-fact.md): rows without their defaults, programs that keep their revision, and what a new stream has closed.
- [A change names the state that it means](a-change-names-the-state-that-it-means.md)
- [A moved voter counts as away until the sites know of the move](a-moved-voter-counts-as-away-until-the-sites-know.md)
- [The upgrade to formats 4 stops the fleet, and recorded fleets guard the stores](the-upgrade-to-formats-4-stops-the-fleet.md)
- [Versions of the catalog share pages, and each page remembers its totals](the-catalog-shares-pages-between-versions.md)
- [A tally node's peers have event loops of their own](peers-sockets-have-their-own-loops.md)
- [TLS is done by BoringSSL](tls-is-done-by-boringssl.md)

## Residency and access
- [A twin has its final answers disclosed](twins-have-final-answers-disclosed.md): by two depots, and nothing ahead of the close.
- [The ledger reserves on both disks, and caps are drawn from the catalog](the-ledger-reserves-ahead.md): so neither a crash nor a delay gets a value out uncounted.
- [A depot does not hold scans back to cancel them](depots-do-not-cancel-scans.md): within a minute it would save 1.4% of them.
- [A depot's engine runs on pseudonyms](a-depot-runs-on-pseudonyms.md): the order of answers gave private values away; and a program may make 64 guesses.
- [Blinded values are replaced by tokens as they leave a depot](blinded-values-are-replaced-as-they-leave.md): the cipher, the planner, flags in arrangements, and the costs.
- [An OIDC token is rejected only on the provider's word](a-token-is-rejected-only-on-the-providers-word.md)
- [A scanner's token only appends, and only the admin ends a depot](scanners-only-append-and-only-the-admin-ends-a-depot.md)
- [The ledgers show what rules can learn, and `offsite` follows a carried value](the-ledgers-show-what-rules-can-learn.md)
- [The office's pair discloses](the-offices-pair-discloses.md)
- [One check decides who reads what](one-check-decides-who-reads-what.md)

## Deploying
- [An import is its text, and `apply` has the fleet rehearse each file](an-import-is-its-text.md)
- [The look-back is derived from the outputs down, and guarded in the rules](look-back-is-derived-top-down-and-guarded-in-the-rules.md): `start` chooses answers, never facts.
- [A twin withholds the streamed answers from before a start](answers-before-a-start-are-withheld.md): they cost more than all the others, and twins may differ in them.
- [Plans are stored in the catalog, by a codec that reads their records' declarations](plans-are-stored-by-a-reflective-codec.md): so an upgrade changes no running program.
- [Estimates come from samples of the depots' logs, and refuse only what surely cannot fit](estimates-come-from-sampled-logs-and-refuse-cautiously.md): memory, growth and backfill before a deploy.
- [A checkpoint that cannot be read is derived again](an-unreadable-checkpoint-is-derived-again.md): it once cost a depot its whole store.

## Changes of programs and tables
- [A run derives again which groups have had their total](a-run-derives-the-totals-that-came-before-it.md)
- [Finality is a state's only ruler](finality-is-a-states-only-ruler.md)
- [A report's key needs a proof, and takes nothing from the log](a-key-needs-a-proof.md)
- [A version ends behind a fence at the answers](a-version-ends-behind-a-fence.md): why not at the twins, and why stamps alone lose rows.
- [A later table is a relation of its own](a-later-table-is-a-relation-of-its-own.md): so nothing that plans share needs to know of versions.
- [A change stops the old version, and a short run catches up](a-change-stops-the-old-version.md): three runs, and what waits for the old version.
- [A new run takes over the open waits on expired facts](a-new-run-takes-over-the-waits-on-expired-facts.md): the shards list them, and the new plan holds them as rows.
- [Depots tell the deadlines of the facts that they expire](depots-tell-the-deadlines-of-the-facts-that-they-expire.md): so any reader can change, move and resume if none is still ahead.
- [An added output begins as a program does](an-added-output-begins-as-a-program-does.md): it comes last, catches up on nothing, and has a `complete_from`.
- [Four tests of one row or one fact pick what catches up](four-tests-of-one-row-or-fact-pick-the-catch-up.md)
- [A change is judged by goals, against what each version derives alone](changes-are-judged-by-goals.md)

## References
- [Readers keep their state when the office is lost](readers-keep-their-state-when-the-office-is-lost.md)
- [A purge is reported by every node](a-purge-is-reported-by-every-node.md)
- [The office keeps a change until it is closed, and works out snapshots itself](the-office-keeps-a-change-until-it-is-closed.md)
- [A lost office is a purge that keeps nothing](a-lost-office-is-a-purge-that-keeps-nothing.md)
- [References are streams of changes, at an office that no roster counts](references-are-streams-of-changes-at-an-office.md)
- [The office purges by writing its live rows again, and each twin by copying its arrangement](the-office-purges-by-writing-its-live-rows-again.md)
- [Every read of a reference searches an arrangement, and a read with no bound is checked](every-read-of-a-reference-is-arranged.md). Its check of a read with no bound is replaced by the next entry.
- [The plan bounds a late read of a reference by the retention](the-plan-bounds-a-late-read-by-the-retention.md)
- [The room's alert joins forward, and its deadlines keep the scan's time of day](the-rooms-alert-joins-forward.md)
- [The complete alert is planned once, and keeps a waiting scan only until its deadline](the-complete-alert-is-planned-once.md)
- [A snapshot is sent while it is read](a-snapshot-is-sent-while-it-is-read.md)

## Questions
- [Questions and explanations run as ordinary programs](questions-run-as-ordinary-programs.md): no second evaluator, and how a run knows that it has every fact.
- [A question about one parcel goes straight to the depots](a-question-about-one-parcel-goes-straight-to-the-depots.md)
- [A question as of a time ends every clock, and guards each bound](as-of-ends-every-clock-and-guards-each-bound.md)

## Files, connectors and tools
- [The console asks only when somebody looks](the-console-asks-only-when-somebody-looks.md): who is to blame for a wait, and what it costs to say.
- [The Kafka source closes its depot](the-source-closes-its-depot.md): a clock would overtake unread records.
- [History is sorted before it is sent](history-is-sorted-before-it-is-sent.md): and why a depot that joins cannot have any.
- [A source's offsets live in the depot's log, and every append and close names those it relies on](a-sources-offsets-live-in-the-depots-log.md)
- [A bare time must lie in this century](a-bare-time-must-lie-in-this-century.md)
- [Bad records are found at the source, a batch at a time](bad-records-are-found-at-the-source-a-batch-at-a-time.md)
- [Connectors check what holds a secret before a library can quote it](connectors-check-a-secret-before-a-library-can-quote-it.md)
- [`ingest` checks its files before it sends](ingest-checks-its-files-before-it-sends.md)
- [One reader takes files as people save them](one-reader-takes-files-as-people-save-them.md)
- [The console filters by whole values, and exports from the node](the-console-exports-from-the-node.md)
- [The PostgreSQL sink checks in each transaction what it relies on](the-postgresql-sink-checks-each-transaction.md)
- [One sink serves many programs, and none stops another](one-sink-serves-many-programs.md)
- [`apply` is a client, and goes on past a refusal](apply-is-a-client.md)

## Testing
- [Ten thousand seeds of formats 11](ten-thousand-seeds-of-formats-11.md)
- [The last checks of formats 11](the-last-checks-of-formats-11.md)
- [The long checks of formats 11, a first time](the-long-checks-of-formats-11.md)
- [Overloads are checked on real processes, against SQLite](overloads-are-checked-on-real-processes.md)
- [The checks after the first speed work of formats 10](the-checks-after-the-first-speed-work-of-formats-10.md)
- [The last checks of formats 10 found two losses, and are not all passed](the-last-checks-of-formats-10.md)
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
- [The changed fault tests stand, but for four excuses and a deletion](changed-fault-tests-stand-but-for-four-excuses-and-a-deletion.md)
- [Everyday use found mixed units of time, and a gap behind ticks](everyday-use-found-mixed-units-and-a-gap-behind-ticks.md)
- [Cliffs are measured on two sets of programs that were written blind](two-sets-of-programs-written-blind.md)
- [A merge runs the changed mutants and grouped squeezes, and real clocks go first](a-merge-runs-changed-mutants-and-grouped-squeezes.md)
- [Maven runs without the optimizing compiler, and the tests' JVMs inline less](the-builds-and-tests-compile-less-for-their-own-jvms.md)
- [Two mutants survived, and their tests grew with the heap and the program](two-mutants-survived-and-their-tests-grew.md)
- [The checks after the first changes of formats 10](the-checks-after-the-first-changes-of-formats-10.md)
- [Checks that changed with the fixes of formats 8](checks-that-changed-with-formats-8.md)
- [Checks that changed with the fixes of formats 9](checks-that-changed-with-formats-9.md)
- [The checks after the last fix of formats 9](the-checks-after-the-last-fix-of-formats-9.md)
- [Trials from outside of keys, claims, times, sums and tickets](trials-from-outside-of-keys-claims-times-sums-and-tickets.md)
- [Trials from outside of the main job and the office](trials-from-outside-of-the-main-job-and-the-office.md)
- [Trials from outside of lines, minima and the judges](trials-from-outside-of-lines-minima-and-the-judges.md)
- [Trials from outside of waits, pairs, answers, states and joins](trials-from-outside-of-waits-pairs-answers-and-joins.md)
- [The promise check and the changed tests after resharding](the-promise-check-and-the-changed-tests-after-resharding.md)
- [Six changed checks are laxer, and one was made strict again](six-changed-checks-are-laxer.md): a verdict for each file, and the promises that are weaker.
- [The promise check of formats 10 found no loss and no wrong answer, and did not pass](the-promise-check-of-formats-10.md)
- [Trials from outside of resharding, deadlines and erasing](trials-from-outside-of-resharding-deadlines-and-erasing.md)
- [Trials from outside of late reads, the room and states](trials-from-outside-of-late-reads-the-room-and-states.md)
- [Trials from outside of batches, sketches and copies](trials-from-outside-of-batches-sketches-and-copies.md)
- [Trials from outside of sweeps, rejoins and spares](trials-from-outside-of-sweeps-rejoins-and-spares.md)

## Measuring
- [The first fixes of formats 11 cost no speed that we can measure](the-first-fixes-of-formats-11-cost-no-speed.md)
- [Quiet figures after the second speed work](quiet-figures-after-the-second-speed-work.md): real alerts, faults, a slow machine and the peak.
- [Flink still takes less CPU, and twice the shards backfill only 1.3 times as fast](flink-still-takes-less-cpu-and-two-shards-gain-a-quarter.md): every run of both, on quiet cores.
- [The calm wait did not fall, and a storm of alerts is 3.5 times quicker](the-calm-wait-did-not-fall.md)
- [The baseline](baseline.md): the first commit that ran whole, on 600 depots.
- [Two billion facts](two-billion-facts.md): what only the full size showed.
- [The traffic generator remembers trailers, not parcels](traffic-remembers-trailers-not-parcels.md): full traffic from the first second, in little memory.
- [The barrier and the flood are real](the-barrier-and-the-flood-are-real.md): the two designs that we avoid, built and run.
- [Benchmarking 3,000 programs and two billion facts](benchmarking-many-programs.md): programs that differ, and checks that need no ledger.
- [The benchmark runs in real time](the-benchmark-runs-in-real-time.md): on a loaded history, with a sample checked, and the old design's figures on it.
- [The benchmark takes its lines from the proxy, and its slow disks from a preloaded library](the-benchmark-has-real-conditions.md): the real conditions, and checks after a lost machine.
- [The target of 3,000 programs is missed](what-the-full-size-showed.md): where the time goes at the full size, and two defects that it showed.
- [Five more runs at the full size](five-runs-at-the-full-size.md): what each build ran into, and why 1,208 programs still did not become live.
- [Flink is compared with a full window](against-flink.md): the same job on Flink and Kafka, and where we lose.
- [The benchmark now allows for earlier runs, and the old leads have verdicts](the-benchmarks-counts-were-right.md)
- [The figures of the single-threaded twin, with its rows on the heap](figures-of-the-single-threaded-twin.md)
- [The first runs of the whole target on the store of files](the-first-runs-of-the-whole-target.md)
- [A full-size node keeps programs' state on the heap, and may use two disks](what-a-full-size-node-holds.md)
- [What the fixes of formats 8 cost](what-the-fixes-of-formats-8-cost.md)
- [What the fixes of formats 9 cost](what-the-fixes-of-formats-9-cost.md)

## The repository
- [The modules lie in five groups, and the test suites run side by side](the-modules-lie-in-five-groups.md)
- [The manual is grouped by reader, and states each thing once](the-manual-is-grouped-by-reader.md)

## Replaced
These describe designs that are gone. Each begins by naming its successor.

- [A backfill is held to a rate](a-backfill-is-held-to-a-rate.md): why windows do not protect a twin from 600 depots.
- [A shelf for broad extracts](a-shelf-for-broad-extracts.md): a semi-join that spares a program the scans of other parcels.
- [A sieve sifts in the order of time](a-sieve-sifts-in-the-order-of-time.md): `missing` with fifty bounds in the memory of one.
- [Waits for a silent depot stay until a join has several sponsors](waits-for-a-silent-depot-stay-until-a-join-has-several-sponsors.md): replaced, but for a design for a silent depot and no room.
- [A time in another unit is refused](a-time-in-another-unit-is-refused.md)
- [Versions are judged by the facts of each derivation](versions-are-judged-by-the-facts-of-each-derivation.md)
- [Versions divide the facts, not the answers](versions-divide-the-facts-not-the-answers.md)
- [A much nearer depot discloses, and the six syncs in a row stay for now](a-much-nearer-depot-discloses.md)
- [An old version keeps the waits that the next would pass over](an-old-version-keeps-what-the-next-would-pass-over.md)
- [The mutants run without the optimizing compiler, and no suite waits for another](the-mutants-run-without-the-optimizing-compiler.md)
- [Versions overlap unless a clock is shown to divide them](versions-overlap-unless-a-clock-is-shown-to-divide-them.md)
- [A division is proved pair by pair, and an overlap compares nothing](a-division-is-proved-pair-by-pair.md)
- [Facts are stored once, and indexed by a hash](facts-are-stored-once-and-indexed-by-hash.md): knowing a retry, and counting for a close.
- [Closed facts need a smaller index](closed-facts-need-a-smaller-index.md): from 48 bytes a fact to under 30, and a start that does not read everything.
- [One pass over a depot's log serves all twins](one-pass-serves-all-twins.md): a cache, a convoy, and Zstandard.
- [What a scan costs a twin](what-a-scan-costs-a-twin.md): taking the sieve's work off the close's path, with 20 million parcels.
- [Old segments of the log get filters in idle time](old-segments-get-filters-in-idle-time.md): finding one parcel without reading the whole look-back.
