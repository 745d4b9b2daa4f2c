# The catalog bounds the retention's floor, and each author

All options here were reasoned, and only the chosen ones were built.

## One close in microseconds
Any depot may raise the retention's floor, which never falls, and no program may read below it. One close in microseconds put it 57,000 years ahead, and no program could be added again.

- **Refuse such a close.** Tests and history loads close far ahead on purpose, and it would not help against a wrong clock or a stolen depot key.
- **Raise the floor only when a second depot agrees.** It needs no clock. But a fleet with one depot, or with one that is not silent, would never expire anything.
- **Cut the floor down to the time of day.** In a fleet that plays traffic from 1970, that is as bad as the original.
- **The catalog's members ignore an implausible request.** Chosen. Under a wall clock the floor stays behind their own time of day. Under a manual clock benchmarks run years ahead, so the bound is a century.
  The check comes before the log, since applying an entry must not depend on a clock.

The same close had a second way to spread: a new depot starts closed through its sponsor's closes. A depot that is so far ahead now lets the others sponsor first.

## One analyst fills the catalog
Equal shares for 3,000 analysts would be under 3,000 characters each, yet one token must be able to deploy 3,000 programs. So an author may have most of the room, 7 Mi characters,
and the rest is released in steps: to any author up to 9 Mi in all, to small authors up to 10 Mi, and to admins up to 11 Mi. At three bytes a character, that still fits one message.

The quota applies to changes that name their caller. Entries in older logs name none and keep the old limit, because a replay with other outcomes would give versions a second meaning.
