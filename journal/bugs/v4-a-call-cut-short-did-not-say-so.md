# V4: a call that was cut short did not say so

**Found by** the promise check, in `disks` with seed 816.

**How it showed.** A sync failed at a tally node during a replacement. The caller got a 503 which said only that the node could not serve, and the replacement took effect. The interface promises that such a 503 has changed nothing, unless it says that it may have.

**The cause.** When a node drops its state machines, `Session` refused the calls that were under way in the same words as those that had not begun.

**The fix.** A call that was under way, and is not a `GET`, is told that it may or may not have taken effect.

**The test.** `ApiTest#aCallThatIsOpenWhenTheDiskFailsGets503`.

**What it cost.** Nothing.
