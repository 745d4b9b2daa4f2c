# The PostgreSQL sink checks in each transaction what it relies on

**The problem.** A reader added a unique index on `parcel`. The sink's `on conflict do nothing` named no key, so the second alert of a parcel vanished while `complete_through` moved on. That breaks C3, and was reproduced on a real server.
Two stops were reproduced too. At a write-off the sink ran `alter table`, which only the owner may, though the column was there. And behind PgBouncer 1.18 a restarted sink met its own named statement.

**The decision.** All three come from assuming that the database is the sink's alone, on one session. So it assumes less:

- The conflict names `_id`. Any other constraint is an error, and the sink stops.
- It counts the page's rows after inserting them. Naming the key was the obvious fix, but a trigger that returns null drops a row just as silently.
- It locks its rows of `_progress`, and compares the cursor with the last that it wrote. Making PgBouncer work would otherwise have opened a new loss, found by reading: the sink took up the database's cursor only on a new connection, and a pool's connection outlives a server that loses its last commits.
- It names no statement (`prepareThreshold=0`), and runs DDL only for what is missing. Even `create table if not exists` takes the right to create.

That is one more query for each transaction, and one for each table that gains rows. The cost was not measured.

**`_version`** is added to an earlier table if the sink's role owns it, and the older rows have null. Reading all answers again would fill it in, but would also bring back rows that a reader has deleted, and set `expired_through` though nothing was missed. A role that does not own the table goes on without the column, and logs the statement that adds it.

**The check** is `PostgresSinkIT`, model-written. It needs no PgBouncer: a column's default counts the named statements in the sink's session.
