# N4: a message that did not fit a frame halted its sender

**Found by** the review of 08e68a77.

**How it showed.** A legal upload that left out a column with a long default halted the owner at every start. One call of `held` halted both twins.

**Cause.** Only a body's own bytes were counted. A preview tested its size before it added a row, and not after.

**Fix.** `FactLines` counts the rows after each line, and `DepotNode` refuses what no message could carry before anything is logged or forwarded. A preview leaves out a row that is too long, and is then incomplete.
The other senders were read too. Each cuts its messages to a size, or sends one tuple of at most 20 MiB beside less than that.

**Test.** `LargeMessagesTest` and `LongDefaultsTest`.

**Cost.** A request whose facts take over 24 MiB with their defaults gets 413. A held row of over 2 MiB is not shown. An entry that an earlier build logged, and that fits no message, is not mended.

## Attempts to break it
Those senders whose messages grow with facts, tuples or tokens were read again: shared extracts, arranged rows, derived tuples, disclosures both ways, previews, catching up, mending, copies, ledgers and pages of an audit. None was found to pass a frame, and wide rows of long blinded values halted no node of a real fleet.
