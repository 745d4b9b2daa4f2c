# `export` ended at a node that was behind

**Found by** a tester of the clients.

**How it showed.** One tally node was cut off, and another was killed after the first page of an export. The command went on at the first, printed 5,000 of 20,000 rows, and exited with 0. Python's `answers` did the same.

**Cause.** `"more": false` ends only what one node has. The clients took it for the end of the answers, and a page said nothing that would have told them apart.

**Fix.** A page that has more after it names its node's progress (`node_through`), and a last page says if its node is `cut_off`. A reading is whole only if it ends at a node that is not cut off, with a `through` that reaches all the progress that it has been shown.
Otherwise it goes on at the other nodes for up to 10 s, and then `export` exits with 5 and Python warns. If it has changed nodes, it reads every node to its end in any case, since one that was cut off in the last 15 s does not know it. `AnswerPages` does this for Java, and `_Pages` for Python.

**Relatives.** A node that restarts on an old or empty disk answers 503 until it has caught up, and after that its `through` is checked like any other's. `programs compare` uses questions, which end with their own line. The console exports the rows that it shows, beside their progress. The PostgreSQL sink never ends, and leaves a node that has no news.

**Tests.** `NodeThatIsBehindIT` and `CutOffPagesIT`.

**Cost.** Pages have two more members. After a change of node, a reading makes a call at each node, and waits 10 s for each that hangs. An export from a node that is cut off exits with 5 if no other replies, even when nothing is missing.

**Tried by a tester.** That fix did not count the answers that stream ahead of progress: with progress standing still, and the first node killed 9 s after the other was cut off, `export` and Python gave 11,000 of 12,000 answers with no warning. So they did when a third node had them all but was paused, since its timeout is passed over. They gave every answer, or warned, when progress covered the answers, when the node knew that it was cut off, when a third node replied, and when the next node had been paused and was 120,000 answers behind.

**The second fix.** Every page says how many answers its node has had (`node_answers`). A reading is whole only if it ends at a node with as many as any that had more to give. The test is `NodeThatIsBehindIT.itSaysSoIfNoNodeHasStreamedAsManyAsTheFirst`. It costs a third member, and a needless warning if the first node is lost and those that are left have shorter logs for another reason, such as having begun after answers expired.

**The third fix.** A count does not show which answers a node has: the next one could have as many, and lack some that streamed ahead of progress. So a page with more after it has a `node_summary`, with its log's length, the sum of its rows' hashes, and a time that covers them all (`LogSummary`). The reader sends that back as `reach`. A last page lists it as `reached` if its log is the same one, begins with the same rows in any order, or has a progress through that time. A reading is whole only once each summary is reached.
The tests are `AnswerSummaryTest` and two cases of `NodeThatIsBehindIT`, of which one was a known bug. After a lost node, a reading may now wait up to 10 s for progress. It warns needlessly if progress stands still and the other nodes got later answers before the lost one's last, or are of an earlier build. A reading that begins at a node of 08e68a77 has no such check, since its pages have none of these members.

**Tried by a tester.** With the second fix, the case of 11,000 of 12,000 answers was run again on separate processes: `export` exited with 5, and Python warned. The case with a paused third node was not run again.

**Tried by a tester.** With the summaries, `export` and Python's `answers` gave all of 25,000 answers, and no false warning, when a priority, a replacement, a table, a restart or the loss of their node came after the first page. So they did at nodes of commit 08e68a77.
