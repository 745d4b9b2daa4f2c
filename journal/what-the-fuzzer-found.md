# What the fuzzer found

**Problem.** The proxy and the simulator damage messages, but the checksum stops them all, so no decoder had ever met a bad body.
A peer with a bug or a stolen certificate sends such bodies with a good checksum, and any exception but `In.Malformed` halts the node.

**Method.** Jazzer, guided by coverage, with inputs of up to 4 KiB. An input fails if it throws anything else, hangs, or allocates 32 MiB.
The wire target frames each body with a valid checksum, and starts from a simulated fleet's real traffic. Decoders alone would have missed the worst finding, so every body also goes to a running
`TallyNode`. The ingest target also requires the same outcome however the body is cut up, and the same fact from both parsers.

| found | now |
| --- | --- |
| a shard's number out of range, in five topics. **Six bytes from any depot halted a tally node** | refused |
| other positions out of range, in `Finished` and `Inquiries` | refused |
| a seal with fewer streams than the schema | refused |
| an entry of the wrong kind, cast without a check | refused |
| a million programs named by a few bytes | a set has at most 65,536, and a catalog 50,000 |

Reading found three more of those kinds: 40 MiB allocated on the word of a frame's header, the same for a compressed body, and entries that nest without end.
Frames now grow as their bytes come, and a body is padded so that it never expands more than 64 times. The ingest parser had no fault.

| long runs, on a busy machine | inputs | edges | failures |
| --- | ---: | ---: | ---: |
| `bin/fuzz ingest 10000000 7` | 10,000,000 | 2,243 | 0 |
| the wire, seed 7, before the seal's streams were checked | 10,000,000 | 3,509 | 0 |
| the wire, seeds 11 to 13, after that | 3 × 3,400,000 | 3,400 to 3,514 | 0 |

The second row missed that seal, which a run of 100,000 then met. Open flows are reached only by luck or from `found.txt`, so expect more there.

**Lies are not decoding.** We expected random names to keep the fuzzer out of open flows. It got in, and told a node things that are well formed and false:
a tuple for a program that was not ordered, and a place beyond an outbox's end. The node halts on purpose, since the same words from an honest peer mean that
something is lost. We kept that, and `WireTarget` allows those invariants by name, with the one against a seal that goes back. So a stolen depot can still halt a tally node.

**Not reached:** what depots and voters do with a message once it is decoded, tuples of the wrong shape for a running program, a stage's
canonical form inside the catalog, the contents of a copied checkpoint, and the handshake.
