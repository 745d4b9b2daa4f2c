package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Messages between voters, each addressed to one incarnation. What was meant for an earlier one is
 * dropped: if every voter has lost its disk since, it belongs to another log with the same terms.
 */
final class Wire {
  enum Kind {
    RAFT,
    /** From a voter that has started. It cannot know who is there, so any incarnation takes it. */
    ASK,
    TELL,
    /** Corrects a sender that has the wrong incarnation. */
    HELLO,
    /** Of a frame that is too long for the network, as a log of large programs can be. */
    PART,
    /** See {@link VoteTime}. */
    PING,
    PONG
  }

  record Header(Kind kind, long from, long to) {
    static Header read(In in) {
      int kind = in.octet();
      if (kind >= Kind.values().length) {
        throw new In.Malformed("not a voter's message");
      }
      return new Header(Kind.values()[kind], in.fixed(), in.fixed());
    }
  }

  interface Listener {
    void receive(String from, Kind kind, In in);
  }

  private static final int PART_BYTES = 16 << 20;

  private record Parts(long frame, SortedMap<Integer, byte[]> held) {}

  private final Network network;
  private final Listener listener;
  private final long incarnation;
  private final Map<String, Long> lastHeard = new HashMap<>();
  private final Map<String, Parts> arriving = new HashMap<>();
  private long framesSplit;

  Wire(Host host, Listener listener) {
    network = host.network();
    incarnation = host.random().nextLong();
    this.listener = listener;
    network.listen(Topic.RAFT, this::receive);
  }

  byte[] frame(String to, Kind kind, byte[] body) {
    return new Out()
        .octet(kind.ordinal())
        .fixed(incarnation)
        .fixed(lastHeard.getOrDefault(to, 0L))
        .raw(body)
        .toBytes();
  }

  void send(String to, Kind kind, byte[] body) {
    send(to, frame(to, kind, body));
  }

  void send(String to, byte[] frame) {
    if (frame.length <= PART_BYTES) {
      network.send(to, Topic.RAFT, frame);
      return;
    }
    long name = incarnation + framesSplit++;
    int count = Math.ceilDiv(frame.length, PART_BYTES);
    for (int i = 0; i < count; i++) {
      var part =
          new Out()
              .fixed(name)
              .natural(i)
              .natural(count)
              .raw(frame, i * PART_BYTES, Math.min(PART_BYTES, frame.length - i * PART_BYTES));
      network.send(to, Topic.RAFT, frame(to, Kind.PART, part.toBytes()));
    }
  }

  private void receive(String from, byte[] frame) {
    var in = new In(frame);
    Header header = Header.read(in);
    lastHeard.put(from, header.from);
    if (header.kind != Kind.ASK && header.to != incarnation) {
      send(from, Kind.HELLO, new byte[0]);
    } else if (header.kind == Kind.PART) {
      collect(from, in);
    } else {
      listener.receive(from, header.kind, in);
    }
  }

  /** One frame at a time from each voter. Losing a part is losing the frame. */
  private void collect(String from, In in) {
    long name = in.fixed();
    int index = in.index();
    int count = in.index();
    Parts parts =
        arriving.compute(
            from,
            (_, old) -> old != null && old.frame == name ? old : new Parts(name, new TreeMap<>()));
    parts.held.put(index, in.rest());
    if (parts.held.size() == count) {
      arriving.remove(from);
      var whole = new Out();
      parts.held.values().forEach(whole::raw);
      receive(from, whole.toBytes());
    }
  }
}
