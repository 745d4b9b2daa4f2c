# M19: the PostgreSQL sink hid suspensions under repeatable read

**Found by** an independent, model-written test of the connectors.

**How it showed.** Where the database's default was `repeatable read`, a sink of several programs left `_progress.suspended` empty for some of them.

**Cause.** At a first start, each program took its snapshot and then waited for the lock under which another made `_progress`. It could then find the table, but not its columns or its owner, and went on as with an old table that lacks the column.

**Fix.** Every transaction sets `read committed` for itself, which also holds behind a pool.

**Test.** `PostgresSinkIT.sinksThatStartTogetherUnderRepeatableReadSeeEachOthersTables`.

**Cost.** One more round trip for each transaction.
