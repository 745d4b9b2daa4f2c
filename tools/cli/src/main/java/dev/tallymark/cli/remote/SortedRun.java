package dev.tallymark.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Rows in the order of their clocks, merged from the files that {@link #write} has made. */
final class SortedRun implements Closeable {
  record Dated(long clock, String stream, FactRow row) {}

  @FunctionalInterface
  interface Source {
    /** Null at the end. */
    @Nullable Dated next() throws IOException;
  }

  private record Head(Dated row, DataInputStream rest) {}

  private final List<DataInputStream> files = new ArrayList<>();
  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(Comparator.comparingLong(head -> head.row.clock));

  SortedRun(List<Path> runs) throws IOException {
    for (Path run : runs) {
      files.add(
          new DataInputStream(
              new BufferedInputStream(new ZstdInputStream(Files.newInputStream(run)))));
      advance(files.getLast());
    }
  }

  /** The file is durable when this returns. */
  static void write(Path file, Source sorted) throws IOException {
    try (var raw = new FileOutputStream(file.toFile());
        var packed = new ZstdOutputStream(raw, 1).setChecksum(true).setCloseFrameOnFlush(true)) {
      var out = new DataOutputStream(new BufferedOutputStream(packed));
      for (Dated next = sorted.next(); next != null; next = sorted.next()) {
        out.writeBoolean(true);
        out.writeLong(next.clock);
        out.writeLong(next.row.line());
        for (String text :
            List.of(next.stream, next.row.file(), next.row.depot(), next.row.fact())) {
          byte[] bytes = text.getBytes(UTF_8);
          out.writeInt(bytes.length);
          out.write(bytes);
        }
      }
      out.writeBoolean(false);
      out.flush();
      raw.getFD().sync();
    }
  }

  /** Null at the end. */
  @Nullable Dated next() throws IOException {
    Head head = heads.poll();
    if (head == null) {
      return null;
    }
    advance(head.rest);
    return head.row;
  }

  private void advance(DataInputStream in) throws IOException {
    if (in.readBoolean()) {
      long clock = in.readLong();
      long line = in.readLong();
      heads.add(
          new Head(
              new Dated(clock, text(in), new FactRow(text(in), line, text(in), text(in))), in));
    }
  }

  private static String text(DataInputStream in) throws IOException {
    return new String(in.readNBytes(in.readInt()), UTF_8);
  }

  @Override
  public void close() throws IOException {
    for (DataInputStream file : files) {
      file.close();
    }
  }
}
