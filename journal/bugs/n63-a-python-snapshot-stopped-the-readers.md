# N63: a Python snapshot stopped a reference's readers

**Found by** independent, model-written tests of the clients.

**How it showed.** One NaN raised only after the deletions were stored, and the reference was never closed again. So did a snapshot that left out a key with a date before 2000. And `change` waited 45 s at a paused node while the office went on closing, so a punctual cancellation came too late.

**Cause.** Python had its own copy of the difference, which checked less than the office, and sent listed times back with no unit. It tried one node at a time.

**Fix.** That copy is gone: [the office checks a whole snapshot](../the-office-keeps-a-change-until-it-is-closed.md#a-snapshot-is-staged-outside-the-log) before it stores any. A change goes to a second node after 200 ms, under the same key.

**Tests.** The three tests of Python in `ReferencesIT`.

**Cost.** A thread for each try.
