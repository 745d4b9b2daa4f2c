# Narrow recursions share what they gather, and see only the rows of their own keys

**Problem.** We had measured the broad programs one by one, on plans for one shard. So we added up all 3,000 as four shards would plan them (`SharingCosts`, 750,000 facts, all answers wanted).
They came to **94 µs and 900 bytes a fact**, which is 13 hours and 450 GB for one twin's history.

**A wrong guess.** We expected the broad shapes to dominate. But 83% of the bytes belonged to three narrow ones, which are cheap on one shard.
Their recursions change keys, so on four shards each copy gathered every packing for itself.

| shape | copies | ns a fact in all, before | after | MiB before | after |
| --- | ---: | ---: | ---: | ---: | ---: |
| `missing_unless_contained` | 28 | 24,261 | 106 | 175 | 1 |
| `follow_containers` | 72 | 14,755 | 53 | 254 | under 1 |
| `manifest` | 44 | 1,460 | 17 | 107 | under 1 |
| `downstream` | 44 | 2,676 | 150 | 1 | 3 |

These are single runs on a busy machine, in CPU time. They leave out the arrangements, to which the key watches below add roughly 1 ns a row for each program.

## What a recursion gathers is an arrangement

1. **Run the recursion across the shards.** It needs a cycle of exchanges, and so termination detection among twins that agree on nothing. Not built.
2. **Gather only the packings of containers,** by a semi-join. Each program would still keep some millions of rows, and compute the semi-join itself. Not built.
3. **Gather once for all programs. Chosen.** An arrangement may have a *home*, the one shard that gets all its rows. The home follows from the stream and the key, so programs meet there.

The price is skew. One shard holds every packing by item, and another by container. Their rows and keys are seldom read, so they are the first to go to disk.

## A table that is joined with the engine's is sifted only for searched keys

Every scan used to be handed to each `follow_containers`, to be joined with its few containers. But a new tuple of the engine searches the arrangement anyway, so a later row matters only if its key has been searched.

- **A set of key ids** fails, since a key may have no id yet, and ids are used again.
- **Asking the engine for each row** costs a cache miss or two for each row and program.
- **One exact map from hashes to programs** was written first. By our estimate it would take 600 MB for `downstream`, so it was never run.
- **A Bloom filter for each program, tried as rows are appended. Chosen** (`JoinedKeys`). The hash is at hand there. When the filter is full it is made anew from the engine's tables.

The smallest filter first took 64 KB. Those of 204 programs then missed the cache, and the shared cost was 1,876 ns a fact. With filters that start at 256 bytes it is 699.

## Only survivors follow their containers

`missing_unless_contained` computed `inside` for every parcel. `RecursionOnDemand` joins the base case with the survivors of the first negation.
A chain from the survivors [flooded the network once](only-containers-scans-are-gathered.md), so no tuple of `inside` travels: only distinct containers do. The recursion runs twice instead, before and after their scans are fetched.

A survivor's own questions are sure to have been answered only under a cut that covers the survivor. So the rewrite applies only if the earlier negation has waited for that much already.
