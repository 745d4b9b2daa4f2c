package dev.tallymark.flink.job;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.jspecify.annotations.Nullable;

/**
 * The dataflows that the analysts' questions come down to. Each filters before it shuffles. Ask all
 * questions before getting any stream, since some share an operator.
 */
final class Blocks {
  private final DataStream<byte[]> entries;
  private final List<DataStream<Tuple3<String, Long, Long>>> candidates = new ArrayList<>();
  private final List<Long> quiets = new ArrayList<>();
  private @Nullable SingleOutputStreamOperator<String> sharedSilence;

  Blocks(DataStream<byte[]> entries) {
    this.entries = entries;
  }

  /** Each row once. */
  Supplier<DataStream<String>> distinct(Scan.Test wanted, Scan.To<String> row) {
    return members(wanted, scan -> Tuple3.of(row.apply(scan), 0L, 0L), 1);
  }

  /** Each group, once it has this many parcels. */
  Supplier<DataStream<String>> atLeast(Scan.Test wanted, Scan.To<String> group, int least) {
    return members(wanted, scan -> Tuple3.of(group.apply(scan), scan.parcel(), 0L), least);
  }

  /** Each group with its window and its number of parcels, when the window is closed. */
  Supplier<DataStream<String>> count(Scan.Test wanted, Scan.To<String> group, long width) {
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
  Supplier<DataStream<String>> silent(
      Scan.Test witness, Scan.Test candidate, Scan.To<String> row, long quiet) {
    return () ->
        pick(
                witness,
                scan ->
                    Tuple3.of(
                        candidate.test(scan) ? Silence.row(0, row.apply(scan)) : "",
                        scan.parcel(),
                        scan.at()))
            .keyBy(seen -> seen.f1, Types.LONG)
            .process(new Silence(List.of(quiet)))
            .getSideOutput(Silence.output(0));
  }

  /** The same where every scan is a witness. All such questions shuffle and keep the scans once. */
  Supplier<DataStream<String>> silentAnywhere(
      Scan.Test candidate, Scan.To<String> row, long quiet) {
    int question = quiets.size();
    quiets.add(quiet);
    candidates.add(
        pick(
            candidate,
            scan -> Tuple3.of(Silence.row(question, row.apply(scan)), scan.parcel(), scan.at())));
    return () -> sharedSilence().getSideOutput(Silence.output(question));
  }

  @SuppressWarnings("unchecked") // Flink's union takes generic varargs.
  private SingleOutputStreamOperator<String> sharedSilence() {
    if (sharedSilence == null) {
      DataStream<Tuple3<String, Long, Long>> all =
          pick(_ -> true, scan -> Tuple3.of("", scan.parcel(), scan.at()));
      for (DataStream<Tuple3<String, Long, Long>> some : candidates) {
        all = all.union(some);
      }
      sharedSilence = all.keyBy(seen -> seen.f1, Types.LONG).process(new Silence(quiets));
    }
    return sharedSilence;
  }

  private Supplier<DataStream<String>> members(
      Scan.Test wanted, Scan.To<Tuple3<String, Long, Long>> member, int least) {
    return () ->
        pick(wanted, member).keyBy(one -> one.f0, Types.STRING).process(new Parcels(least));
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
