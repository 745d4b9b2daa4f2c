package dev.tallymark.flink.job;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.Predicate;

/** One row of an entry, read in place. A depot and a route are known by their numbers. */
record Scan(ByteBuffer entry, int row) {
  /** Flink sends a job's functions to its workers. */
  interface To<T> extends Function<Scan, T>, Serializable {}

  interface Test extends Predicate<Scan>, Serializable {}

  long parcel() {
    return Entries.parcel(entry, row);
  }

  String barcode() {
    return Barcodes.unpack(parcel());
  }

  int depot() {
    return Entries.depot(entry);
  }

  long at() {
    return Entries.at(entry, row);
  }

  int route() {
    return Entries.route(entry, row);
  }

  int status() {
    return Entries.status(entry, row);
  }

  long due() {
    return Entries.due(entry, row);
  }

  long bucket(long width) {
    return at() - at() % width;
  }
}
