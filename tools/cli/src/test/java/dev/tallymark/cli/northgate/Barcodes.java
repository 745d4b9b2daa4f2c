package dev.tallymark.cli.northgate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Finds the numbers of known parcels and containers in bytes, by their digits alone. */
record Barcodes(Set<String> known) {
  private static final int DIGITS = 14;
  private static final Pattern BARCODE = Pattern.compile("\\p{Alpha}+\\d{" + DIGITS + "}");

  /** The digits of those values that are barcodes. */
  static Set<String> among(Stream<?> values) {
    return values
        .map(String::valueOf)
        .filter(BARCODE.asMatchPredicate())
        .map(barcode -> barcode.substring(barcode.length() - DIGITS))
        .collect(Collectors.toSet());
  }

  Set<String> in(byte[] bytes) {
    var found = new HashSet<String>();
    for (int at = 0, run = 0; at < bytes.length; at++) {
      run = bytes[at] >= '0' && bytes[at] <= '9' ? run + 1 : 0;
      if (run >= DIGITS) {
        String digits = new String(bytes, at + 1 - DIGITS, DIGITS, UTF_8);
        if (known.contains(digits)) {
          found.add(digits);
        }
      }
    }
    return found;
  }

  /** In a file, or in any file beneath a directory. */
  Set<String> inFiles(Path root) throws IOException {
    var found = new HashSet<String>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        found.addAll(in(Files.readAllBytes(file)));
      }
    }
    return found;
  }

  /** Among a stopped node's keys and values, which its files may hold compressed. */
  Set<String> inStore(Path data) throws RocksDBException {
    RocksDB.loadLibrary();
    var found = new HashSet<String>();
    try (RocksDB store = RocksDB.openReadOnly(data.resolve("store").toString());
        RocksIterator entries = store.newIterator()) {
      for (entries.seekToFirst(); entries.isValid(); entries.next()) {
        found.addAll(in(entries.key()));
        found.addAll(in(entries.value()));
      }
      entries.status();
    }
    return found;
  }
}
