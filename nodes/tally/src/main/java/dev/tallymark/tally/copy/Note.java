package dev.tallymark.tally.copy;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.FileRange;
import dev.tallymark.storage.StoredFile;
import java.util.List;

/** What tally nodes say to each other about copies. Any of it may be lost or repeated. */
public sealed interface Note {
  /** "What do you have?" */
  record Ask(long name) implements Note {}

  /**
   * @param version of the catalog at the node that offers
   * @param good whether it runs a twin that has caught up and saved, and lacks nothing
   * @param summary of what a copy would give, or no bytes if it has nothing
   * @param servesAll whether it runs a twin that refuses no receiver
   * @param goesBack whether that twin claims the turn to go back to a kept checkpoint
   * @param lacksNothing whether it has run for a while and no sender refuses it, though some may be
   *     silent
   * @param straining the programs that may be running away at that twin
   */
  record Offer(
      long name,
      long version,
      boolean good,
      byte[] summary,
      boolean servesAll,
      boolean goesBack,
      boolean lacksNothing,
      List<Long> straining)
      implements Note {}

  /** In place of an offer: what it has cannot be copied now, but may be the last copy. */
  record Damaged(long name) implements Note {}

  /** Asks for the piece at a cursor. The first is at the cursor of no bytes. */
  record Pull(long name, byte[] cursor) implements Note {}

  /** {@code next} has no bytes after the last piece. */
  record Piece(long name, byte[] body, byte[] next) implements Note {}

  /** What was being copied has changed, so the pieces would not fit together. */
  record Withdrawn(long name) implements Note {}

  /** These concern a twin's files. The answers have none. */
  sealed interface AboutFiles extends Note {}

  /** "Which files would a copy have now?" */
  record ListFiles(long name) implements AboutFiles {}

  record FileList(long name, List<StoredFile> files) implements AboutFiles {}

  /** {@code freezes}: whether the loan of the checkpoint that names them is to go on. */
  record PullBytes(long name, List<FileRange> ranges, boolean freezes) implements AboutFiles {
    long bytes() {
      return ranges.stream().mapToLong(FileRange::length).sum();
    }
  }

  record Bytes(long name, byte[] body) implements AboutFiles {}

  /** "What you sent for this file fails its checksum." */
  record Doubt(StoredFile file) implements AboutFiles {}

  default void send(Host host, String to, LaneShard part) {
    Out out = part.write(new Out());
    switch (this) {
      case Ask(long name) -> out.octet(0).fixed(name);
      case Offer(
              long name,
              long version,
              boolean good,
              byte[] summary,
              boolean servesAll,
              boolean goesBack,
              boolean lacksNothing,
              List<Long> straining) ->
          out.octet(1)
              .fixed(name)
              .natural(version)
              .flag(good)
              .bytes(summary)
              .flag(servesAll)
              .flag(goesBack)
              .flag(lacksNothing)
              .list(straining, (program, o) -> o.natural(program));
      case Pull(long name, byte[] cursor) -> out.octet(2).fixed(name).bytes(cursor);
      case Piece(long name, byte[] body, byte[] next) ->
          out.octet(3).fixed(name).bytes(body).bytes(next);
      case Withdrawn(long name) -> out.octet(4).fixed(name);
      case ListFiles(long name) -> out.octet(5).fixed(name);
      case FileList(long name, List<StoredFile> files) ->
          out.octet(6).fixed(name).list(files, StoredFile::write);
      case PullBytes(long name, List<FileRange> ranges, boolean freezes) ->
          out.octet(7).fixed(name).list(ranges, FileRange::write).flag(freezes);
      case Bytes(long name, byte[] body) -> out.octet(8).fixed(name).bytes(body);
      case Doubt(StoredFile file) -> file.write(out.octet(9));
      case Damaged(long name) -> out.octet(10).fixed(name);
    }
    host.network().send(to, Topic.COPY, out.toBytes());
  }

  /** After the part. */
  static Note read(In in) {
    return switch (in.octet()) {
      case 0 -> new Ask(in.fixed());
      case 1 ->
          new Offer(
              in.fixed(),
              in.natural(),
              in.flag(),
              in.bytes(),
              in.flag(),
              in.flag(),
              in.flag(),
              in.list(In::natural));
      case 2 -> new Pull(in.fixed(), in.bytes());
      case 3 -> new Piece(in.fixed(), in.bytes(), in.bytes());
      case 4 -> new Withdrawn(in.fixed());
      case 5 -> new ListFiles(in.fixed());
      case 6 -> new FileList(in.fixed(), in.list(StoredFile::read));
      case 7 -> new PullBytes(in.fixed(), in.list(FileRange::read), in.flag());
      case 8 -> new Bytes(in.fixed(), in.bytes());
      case 9 -> new Doubt(StoredFile.read(in));
      case 10 -> new Damaged(in.fixed());
      default -> throw new In.Malformed("not about a copy");
    };
  }
}
