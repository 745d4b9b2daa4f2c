# M4: tests that failed now and then

**Found by** the review of 08e68a77.

**How it showed.** `ProxyServerTest.faultsReachTheReceiverJustAsTheyAreCounted` failed in three ways. The wire fuzzer covered other code in each run of one seed,
and the jqwik properties drew a new seed each time, so either could meet an old defect on any commit. None of this was a fault of the product.

| test | cause | fix |
| --- | --- | --- |
| `ProxyServerTest`, "50 to be greater than 50" | It counted the places where the order falls. A flood that the proxy takes in one go has exactly 50 | It counts the messages that were overtaken, against the same limit |
| the same, a time-out | A repeated greeting of the set-up was dropped and counted by the proxy, but not by the test | It balances all that the proxy counted against all that arrived |
| the same, "Address already in use"; also `TransportTest`, `ApiTest`, and the tests' Kafka and PostgreSQL | They asked the system for a port, let it go, and bound it later. Any outgoing connection could take it meanwhile | `TestPorts` claims a port below those that the system hands out |
| `FuzzTest` | Jazzer mutates inputs with the numbers that instrumented code compares, and `Bounded` compares allocated bytes, which vary. It also read its corpus again once a second | `Bounded` is not instrumented, and the first inputs are given as a list. Runs of 100,000 inputs now have the same log, line for line |
| jqwik properties | No seed | Each has one |
| `AccessIT`, `SilentSiteIT` | A stall of 4 s outlasts a token, or makes a scan late | They take a new token or scan, at most twice, and only if the clock shows that the refusal was right |

**Left as they are.** `HostileProgramsIT`, `RunawayIT` and `DepotApiIT` demand 200 at the first try, and `MoveIT` demands a copy. A stall of some seconds could fail them,
but none has been seen to, and a retry would accept what they are meant to catch.

**What it cost.** `bin/test` no longer tries new inputs for the properties and the fuzzer on each run. `bin/fuzz` still draws a new seed.

**Review.** The changes to `AccessIT`, `SilentSiteIT` and `FuzzTest` are as strict as what they replaced. That to `ProxyServerTest` was not: it excused messages that the proxy failed to deliver, and more are overtaken than the order has falls.
It now demands that none of the flood is undelivered, that a tenth is overtaken, and the 50 falls.
