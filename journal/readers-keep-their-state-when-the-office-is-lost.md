# Readers keep their state when the office is lost

## The problem
After [an office had begun anew](a-lost-office-is-a-purge-that-keeps-nothing.md), each reader was run again from its progress C. That left two bugs of D39, both found by the model that wrote it and shown by `LostOfficeTest`. A fact at C + 1 got a second final row. And the new run needed the facts of the outage, which had expired if no member had been there to hold expiry.

## Options
| option | verdict |
| --- | --- |
| Withhold the new run's rows stamped C + 1 whose need of the office ends at C | A fact of that time may come before the loss or after it, and only the first was answered |
| Close the old log one millisecond further | The same doubt, a millisecond later |
| Hold expiry whenever the office is silent | That was N59: an office that is off stops all expiry |
| Move each reader to a new, empty arrangement once it is done with the old times | A reader that waits a day for a scan needs both for that day |
| **Let the arrangement go on, and have the twin delete its keys** | chosen |

## How it works
The new log begins with the closes and counts that the lost one ended with, so each snapshot comes just after its own reference's close. The office still refuses a twin that has a part of the old log, but says where the new one begins.
An arrangement whose count of closed changes is that very count appends a deletion of every key at the snapshot's time (`LostKeys`), and takes its place at the new log's start. Both go into one checkpoint.

We had thought that the twin must wait for the snapshot, to delete only the keys that it lacks. It need not. Every read is planned as "the latest time of the key, and then the rows of that time that are no deletion", so a row and a deletion of one time leave the row. The purge treats them the same way.

A twin with another count, or with rows beyond its close, is refused as before and copies its partner. If no twin has the last close that a tally node remembers, the new log leaves out an era of positions (`LostLog`), and none goes on.

**A regression.** An independent, model-written attack killed the tally nodes together with the office, while one reference was closed further than another. The twins came back with older closes, and the furthest still matched what their nodes remembered. So the other reference's close was taken back, and 7 of 22 bookings got a second row. The twins must now also be at the furthest position that any node remembers.

**A wrong guess.** The office was meant to learn the twins' closes by greeting them. It never had: a twin whose flow is still open only acknowledges a greeting. It now ends that flow first, as a restored site does.

## What it gains and costs
Readers that look back, such as the alert that waits for a scan, now go on too, where they were suspended. Expiry no longer waits for a lost office, and that mechanism is deleted.
A program that tests a blinded column has its own copy of the rows, which nothing deletes. It is now suspended, with a remedy, where some such programs went on with the risk of a second row. The twin writes all its deletions in one turn, which we did not time.

Most of those suspensions have since been [mended](bugs/readers-stayed-suspended-after-a-lost-office.md).

**Tests.** `LostOfficeCampaignTest` holds every shape of reader against the oracle across a loss. `LostOfficeTest` has the two bugs, and two new mutants.
