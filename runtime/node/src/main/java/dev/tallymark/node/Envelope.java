package dev.tallymark.node;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/** A message as it crosses the network, under one checksum (I3). */
public record Envelope(String from, String to, Topic topic, byte[] body) {
  private static final int VERSION = 1;
  private static final Topic[] TOPICS = Topic.values();

  public byte[] encode() {
    // A body may be many megabytes, so it is copied only once.
    var head = new Out().octet(VERSION).text(from).text(to).octet(topic.ordinal());
    byte[] frame = head.natural(body.length).followedBy(body, Integer.BYTES);
    ByteBuffer.wrap(frame).putInt(frame.length - Integer.BYTES, checksum(frame));
    return frame;
  }

  /** Empty if the frame is damaged, or of another version. */
  public static Optional<Envelope> decode(byte[] frame) {
    if (frame.length <= Integer.BYTES
        || ByteBuffer.wrap(frame).getInt(frame.length - Integer.BYTES) != checksum(frame)) {
      return Optional.empty();
    }
    try {
      var in = new In(frame);
      int version = in.octet();
      String from = in.text();
      String to = in.text();
      int topic = in.octet();
      return version == VERSION && topic < TOPICS.length
          ? Optional.of(new Envelope(from, to, TOPICS[topic], in.bytes()))
          : Optional.empty();
    } catch (In.Malformed _) {
      return Optional.empty();
    }
  }

  private static int checksum(byte[] frame) {
    var crc = new CRC32C();
    crc.update(frame, 0, frame.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
