# Compressing what leaves a depot

## The problem
Bytes leaving depots are part of the cost. At the baseline, 11,112 facts/s made 3.8 MB/s: 345 bytes a
fact, for eleven programs and two twins. Five programs each send their own cut of the same scan, with
the same barcode and time, and each tuple has a stamp that mostly repeats its clock.

## Options
- **Share the projections between programs.** The real cure, since it saves the twins' work too. It
  needs one dataflow for all programs, which is not built.
- **A dictionary of our own for each message.** Not built: it would be a worse Deflate.
- **Deflate each message, at its fastest setting.** Built. A message holds what all programs derive
  from the same entries, so the repeats are within reach. Messages stay independent, so loss and
  reordering cost nothing more.

Three alternating runs on a quiet machine, 150 depots, 11,112 facts/s (the candidate also has a thread
for each twin):

| | as they are | deflated |
| --- | --- | --- |
| MB/s leaving sites | 3.57, 3.70, 3.65 | 1.07, 1.08, 1.05 |
| cores, all depots | 3.74, 3.33, 3.19 | 3.69, 3.28, 3.37 |
| cores, both tally nodes | 0.68, 0.55, 0.53 | 0.74, 0.58, 0.61 |

3.4 times fewer bytes, at no cost that shows at the depots. Inflating is about 3% of a tally node's
profile. At 600 depots it is 3.81 against 1.11 MB/s. A busy hub pays about 5% of its time.

## What it nearly cost
The simulator looked for private values in the raw bytes of messages. Compression would have made
that check blind, and it would have gone on passing. It now reads messages decoded, as the proxy's
tap does.

The loser is `alternatives/send-tuples-uncompressed.patch`.

Zstandard [later replaced Deflate](one-pass-serves-all-twins.md#compression).
