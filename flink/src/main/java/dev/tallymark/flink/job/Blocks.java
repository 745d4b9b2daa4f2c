package dev.tallymark.flink.job;

import java.nio.ByteBuffer;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.streaming.api.datastream.DataStream;

/** The dataflows that the analysts' questions come down to. Each filters before it shuffles. */
record Blocks(DataStream<byte[]> entries) {
  /** Each row once. */
  DataStream<String> distinct(Scan.Test wanted, Scan.To<String> row) {
    return members(wanted, scan -> Tuple3.of(row.apply(scan), 0L, 0L), 1);
  }

  /** Each group, once it has this many parcels. */
  DataStream<String> atLeast(Scan.Test wanted, Scan.To<String> group, int least) {
    return members(wanted, scan -> Tuple3.of(group.apply(scan), scan.parcel(), 0L), least);
  }

  /** Each group with its window and its number of parcels, when the window is closed. */
  DataStream<String> count(Scan.Test wanted, Scan.To<String> group, long width) {
    return members(
        wanted,
        scan ->
            Tuple3.of(
                group.apply(scan) + scan.bucket(width),
                scan.parcel(),
                scan.bucket(width) + width - 1),
        Parcels.AT_THE_END);
  }

  /** Each candidate whose parcel is not scanned again in time. Every candidate is a witness too. */
  DataStream<String> silent(
      Scan.Test witness, Scan.Test candidate, Scan.To<String> row, long quiet) {
    return pick(
            witness,
            scan ->
                Tuple3.of(candidate.test(scan) ? row.apply(scan) : "", scan.parcel(), scan.at()))
        .keyBy(seen -> seen.f1, Types.LONG)
        .process(new Silence(quiet));
  }

  private DataStream<String> members(
      Scan.Test wanted, Scan.To<Tuple3<String, Long, Long>> member, int least) {
    return pick(wanted, member).keyBy(one -> one.f0, Types.STRING).process(new Parcels(least));
  }

  /** A text, a parcel and a time for each scan that is wanted. */
  private DataStream<Tuple3<String, Long, Long>> pick(
      Scan.Test wanted, Scan.To<Tuple3<String, Long, Long>> tuple) {
    TypeInformation<Tuple3<String, Long, Long>> type =
        Types.TUPLE(Types.STRING, Types.LONG, Types.LONG);
    return entries.flatMap(
        (bytes, out) -> {
          var entry = ByteBuffer.wrap(bytes);
          for (int row = 0; row < Entries.rows(entry); row++) {
            var scan = new Scan(entry, row);
            if (wanted.test(scan)) {
              out.collect(tuple.apply(scan));
            }
          }
        },
        type);
  }
}
