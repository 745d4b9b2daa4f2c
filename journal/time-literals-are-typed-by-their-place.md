# A time literal is typed by its place, and a constant with no value is an error

**The problem.** `t >= "2027-01-02T00:00:00Z"` was a type error whose advice was `to_number`. That reads the digits that a text starts with,
as Soufflé's does, so it gave 2027, and a count was sealed as 0.

**The options.**

- *Every string that spells a time is a time.* It needs no inference, but `route: "2027-01-02"` could no longer name a symbol.
- *A new token or a `time("…")` functor.* It is unambiguous, but it is not what the model-written trials used.
- *`to_number` parses times.* It changes the meaning of a Soufflé functor on data, silently.
- *The literal takes the type that its place asks for,* as whole constants already do. This was chosen. It is one more set in `Slot`, no valid
  program changes its meaning, and the literal becomes a plain constant, so needs and plans are as for milliseconds.

`to_number` of a constant date has a value, but never the intended one, so it is refused together with the constants that have none.
`x / 0` is only a warning, because it is not a constant and the language says that it derives nothing and is counted.

**A wrong guess.** We expected results with no value to go uncounted at guards, in partial sums or in later stages. `UndefinedResultsTest` tries
14 places, and all were counted already. What was wrong lay elsewhere: a depot's restart set the count back to 0, a program was charged with what an
older reader of its extract had skipped, a trial that was cut short reported 0, and neither `tail` nor the console showed the count.
