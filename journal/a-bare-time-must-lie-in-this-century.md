# A bare time must lie in this century

**Problem.** Four classes of 498 lines guessed whether a number in a `time` was really seconds, a spreadsheet's date or a date without its hyphens. They listed the wrong readings, and weighed a file's other rows as evidence.
Each fix added a reading or an excuse, and the next tester found one that was not listed: days since 1970, `260104093000`, seconds in `through`. See [the entry that this replaces](a-time-in-another-unit-is-refused.md).

The options were reasoned about, not built.

| option | against it |
| --- | --- |
| List more wrong readings | there is no end to them, and `260104093000` is valid both ways |
| Demand a unit for every number | breaks every scanner that sends today's milliseconds, which are in no doubt |
| Have the fleet declare its earliest time | one more setting, which a file that is read before founding does not have |
| **List the one right reading: milliseconds of 2000 to 2099** | chosen. Times of 1970 and lengths now need `ms` |

Those years are 9.5 × 10^11 to 4.1 × 10^12 ms. Days, seconds and dates of up to 12 digits lie below that, and microseconds, nanoseconds and dates of 14 digits above. The exception is a date of 12 digits with a two-digit year from 94 on, such as `991231235900`.
The rule is `TimeRule.read`. It needs no other row and keeps no state, so a file, a pipe and a topic are read alike, and a restart changes nothing.

## A time is judged once

A command that has read `1990-01-04` holds a number that a node on a wall clock would refuse. So whatever has settled a time says so: `ingest` and the Kafka source send `?time_unit=ms`, and options, Python's dates and the console put `ms` after the number.
Only a number that was typed bare, and lies outside those years, is sent bare, since the node knows the fleet's clock and the command does not. `tail --through` and Python's `subscribe` send their time to no node, so they ask for the clock themselves.

We considered writing each settled time as a string with `ms`, which needs no parameter. But strings leave the depot's fast parser, and under a manual clock that would be every line.

`static` sends the file's text, and the rule must hold for it under either clock. So it always names a unit, and `unknown` is one of the names.

## What it gives up

- A `.facts` file in Soufflé's form is milliseconds, whatever its numbers. Seconds there used to be refused, but so were a lone length of 14 days and many a small clock. A `.facts` file with a header, commas or JSON follows the rule, since a founding table must have that name.
- Under a manual clock, HTTP takes any number. `where` used to look at the program's progress to guess whether the clock was real.
- With `--time-unit s`, `2701040930` is a time in 2055. The caller has said that it is seconds.
