# A fact's identity is its place in the log

## The problem

`count : { scan{parcel: p, at: u} }` counts facts, and two facts may differ only in a private column. Stored rows are a set, and lack that column.
So each such program took an engine at every depot, and 3 to 11 µs a fact. It is the most obvious way to write a count.

What tells two rows apart must be the same after a failover, a resending and an expiry, and must not depend on a private value.

## Options

We built only the last.

| option | why not, or why |
| --- | --- |
| the ordinal among facts that agree in every public column | It needs a second index, and a lookup for every upload, whether or not anybody counts |
| a multiplicity in the store | A row that is sent again must change nothing, so the store would need the identities anyway |
| a keyed hash of the private values | It sends a function of private values, does not compress, and can collide |
| a second relation of the surplus facts | It needs the same lookup as the ordinal, and doubles each rule |
| **the fact's first place in its depot's log** | Chosen. Both members agree on it already, and an upload pays nothing |

A place says more than an ordinal does: the order in which a depot took its facts, and so roughly how many lay between two. No private value affects it, and no program can read it.

## How it works

`NumberFacts` replaces the columns that only the count reads by a rank among the facts that agree in the rest. That is an ordinary plan, which the privacy checks and an engine accept as they are.
Nothing reads the rank but to tell facts apart, so an arrangement may supply any other numbering. It supplies the place, as one more flag of the row.

We had [rejected places](plans-read-the-store-unless-more-would-leave.md#what-we-could-not-do), because a fact that outlives an expiry is copied forward. Such a copy now carries its first place.

## A wrong guess

We forgot that a schema grows. Two facts that differ only in an added column are one fact to an older program, and had two places.
The upload index of a grown stream now holds the fingerprints of its founding columns, and the log marks such a repeat. Forbidding the growth would have been simpler, and would have broken a promise.

At first only streams with a private column were indexed so, since no other needs the marks. But a stream can gain its first private column late. Its fingerprints then changed under the index, and a retry was taken for a new fact.
Now every grown stream pays for a second search of the index. We have not measured that.

## Costs

The first program that needs places has the history sent once more, with that column. We have not measured its bytes on the wire.
[The counter](shards-total-any-members.md) has the gain.
